# A write behind a closed receive window lost its age

**Found by** an independent test of clients' histories, by a model.

**Symptom.** A server stopped reading a connection for 6 s, with the end of a 2 MiB write in the client's kernel. The client saved newer data on another
connection. At 100 Mbit/s the old write then replaced it in 3 of 3 runs, and on plain loopback in none.

**Cause.** An empty socket counted as proof that everything older arrives within 0.1 s. On a real network it is empty between the packets of a backlog.
The write's age was also taken only after its payload.

**Fix.** A write's age is taken before its payload. After a stall of 1 s, or one of 0.2 s that ends with an empty socket within a payload, an empty socket counts
only once one of these holds:

- 0.4 s have passed with under 64 KiB of payloads.
- The reader has waited between requests for as long as the stall, or for 1 s.
- It has read 16 MiB more than the socket held.

**Two bugs of the first version**, which had only the first condition and the stall of 1 s. An independent test of it, by a model, found both.

- A steady writer was never quiet, so it lagged by 16 MiB for ever. It was closed 46 s after a pause, or delayed each write of another connection by 0.8 s.
  The guess that the delay of acknowledgements would silence it was wrong: a client with free queue slots outlasts that delay.
- Fourteen stalls of 0.4 s hid a write that was 4 s old.

**Tests.** `write_that_waited_behind_a_closed_window_is_refused_on_a_slow_network`, `age_of_a_write_includes_the_transfer_of_its_payload`,
`steady_writer_does_not_lag_after_a_pause` and `write_behind_many_short_stalls_is_refused_on_a_slow_network`.

**Cost.** A busy connection lags for up to 1 s longer after a stall. With overlapping writes in flight, it can be closed after a stall of 1 s instead of 2.

**Limits.** TLS delivers a small request at once, so a backlog of those looks like waits between requests. What remains of it after 1 s counts as delayed in the network.
