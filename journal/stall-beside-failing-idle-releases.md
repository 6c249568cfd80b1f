# A damaged volume stalled beside its failing idle releases

**Found by** seed 109171 of a development build, one of 5,672: its recovery from damage exceeded 300 s. It is not fixed.

**How it showed.** An idle volume had lost a segment. With the seed's short `idle_release_timeout`, its owner began a release every 102 ms,
and each one failed. Meanwhile `gc` of that volume took 40 s, and the next reads and `check` 227 s together.

**Attempt.** The guess was that the releases starve new connections. A directed test with a timeout of 200 ms and a lost page
did not confirm it: 150 connections and their reads each took under 2 s. A backoff after a failed release was therefore not added.
The default timeout permits one attempt in 30 s.
