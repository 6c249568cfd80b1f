# Waits for the store's date closed healthy connections

**Found by** an independent test of the fix for a [stop of all members' clocks](stop-of-all-members-clocks.md), by a model. That fix had caused it.

**Symptom.** With 8 or 16 plain connections that wrote one block of a `replicated` volume, the server closed 1 to 6 of them as abandoned, with or without a store outage.

**Cause.** A write holds its range while it waits up to 0.4 s for the store's date. A write that lagged by 1 s started no such wait, but still waited for the holds of
other connections, in no order. Several of those in a row took it past its resend time.

**Fix.** Once a write lags by 1 s, it ignores the holders that are waiting for the date. It still waits for those that await a forwarder's confirmation.
The conditions for applying a write are unchanged, and an overtaken holder checks them again.

**Tests.** `waits_for_the_stores_date_close_no_direct_connection` and `waits_for_the_stores_date_close_no_forwarded_connection` failed before.

**Limits.** Waits for the date can still delay such a write until it lags by 1.4 s.
With debug builds on an overloaded host, the finder's script saw a closed connection in 3 of 10 runs before the fix, and in 1 of 10 after it.
That one is not diagnosed. A pause of the server by the host would explain it, which is a known issue (`delayed_connection_survives_beside_another_writer`).

## Dozens of connections

Superseded by [Tests that passed only with their seeds](seed-dependent-tests.md).

An independent test of this fix, by a model, still had a connection closed in 4 of 11 runs with 16 to 48 writers, and in none of 4 without the wait.
The probable cause is that a wait can start just before the deadline, and a stall of 1 s makes the connection's next write count as old.
The wait stays, since the bug that it prevents replaces a saved write. `waits_for_the_stores_date_close_none_of_dozens_of_connections` is expected to fail.
