# A starved server loses its lease

**Found by** a reading of the threads' priorities, and a [benchmark on a saturated disk](early-takeover.md). This is still open.

**Symptom.** A server that gets no processor for a lease is replaced, and its plain connections close. A killed server whose threads wait for
a saturated disk keeps its sockets, so it is replaced only when its lease expires.

**What was done.** Renewals have [their own thread](load-fenced-healthy-server.md), and need no volume's lock.

**Why the rest remains.** Take a server that has been silent for 2 s. In one history it runs again a moment later, and in the other never.
The other servers see the same, and the second history requires a takeover within seconds. A longer `lease_duration` moves that boundary.

**Test.** `starved_server_keeps_its_connections` is expected to fail.
