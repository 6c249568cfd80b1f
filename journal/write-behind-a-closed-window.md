# A write behind a closed receive window lost its age

**Found by** an independent test of clients' histories, by a model.

**Symptom.** A server stopped reading a connection for 6 s, with the end of a 2 MiB write in the client's kernel. The client saved newer data on another
connection. At 100 Mbit/s the old write then replaced it in 3 of 3 runs, and on plain loopback in none.

**Cause.** An empty socket counted as proof that everything older arrives within 0.1 s. On a real network it is empty between the packets of a backlog.
The write's age was also taken only after its payload.

**Fix.** After a stall of 1 s, an empty socket counts only once 0.4 s have passed with under 64 KiB of payloads. A write's age is taken before its payload.
A healthy client that never pauses is made to by the delay of acknowledgements, once its bound is 2 s old.

**Rejected on paper.** Requiring silence at all times would give every steady writer below 8 MiB/s a bound of over 2 s.

**Tests.** `write_that_waited_behind_a_closed_window_is_refused_on_a_slow_network` and `age_of_a_write_includes_the_transfer_of_its_payload`.

**Cost.** After a stall of 1 s, a volume with several plain writers can stall once more, until that quiet period has passed.

**Limits.** Requests that a shorter stall has left in the client's kernel count as delayed in the network.
