# A short stop of a clock in a slow move hid an abandoned write

**Found by** a model, which turned off each part of the [fix for slow moves](slow-move-closes-a-connection.md) in turn. That fix had caused it, and no release has it.

**Symptom.** Without the next owner's wait for older requests, an abandoned write replaced a later one in `stop_of_a_clock_in_a_slow_move_hides_no_abandoned_write`. That wait has a timeout, and skips a connection that has yet to write, so no safety may rest on it.

**Cause.** A server's clock stopped for 0.9 s while it held the abandoned write, which then looked that much newer. The clock check of a new link reads the store's date, which shows only a stop of 2 s, and a forwarder reads its peers' clocks only every 2 s.
The late application of the other write had hidden that gap. Its arrival time no longer did.

**Fix.** Each writable connection that has followed a move reads a peer's clock before it submits a write. An owner also does that before it trusts a link's ages, and ignores them if no peer answers.

**Test.** `short_stop_of_a_forwarders_clock_is_detected_before_its_first_write_follows_a_slow_move` fails without the fix. With it, no write is replaced in these tests even without the wait.

**Cost.** Two calls to peers for each such connection, and one round trip between servers in each move, or 250 ms if neither peer answers. A stop of under 2 s then stays undetected, as the [limits](../docs/promises.md#limits-of-the-fault-model) state.
