# A long store outage closed forwarded connections

**Found by** an independent test of store outages, by a model.

**Symptom.** After 10 minutes of an outage, a forwarded connection with writes in flight closed. A direct one only stalled.

**Cause.** The owner had stopped reading the link. Linux applies `TCP_USER_TIMEOUT` also to a peer that answers every probe but keeps its window closed.

**Fix.** Outgoing connections have no such timeout. They end after 120 unanswered keepalive probes, 5 s apart, or at the kernel's limit
on retransmissions. A forwarder learns of a lost owner from the failure detector long before either. Accepted connections keep the timeout.

**Tests.** `forwarded_connection_survives_a_long_outage`, which shortens the timeout of real processes to 10 s, and
`outgoing_connection_has_no_timeout_for_a_closed_window`.

**Cost.** Unacknowledged data to a vanished host now times out after about 15 minutes instead of 10.
