# A server applied a write that a stalled proxy delivered just before its close

**Found by** a review of the [remaining cases](limits-of-abandoned-writes.md), by a model. Gateways already had this rule.

**Symptom.** A client closed its connection to a stalled proxy, and saved newer data on another. The proxy then delivered the old write, and the
close 10 ms later. The write replaced the newer data.

**Cause.** The write looked new, and the connection still looked open.

**Fix.** After 2 s without a write, a write to a range that another connection has since written waits 25 ms, and is refused if the close arrives.
A gateway's 0.1 s was not adopted, since a kernel client with several connections meets this wait in ordinary use.

**Test.** `write_that_a_stalled_proxy_delivers_to_a_server_just_before_its_close_is_refused`.

**Cost.** That wait, at most once in 2 s for each connection.

**Limits.** A server does not read ahead, so a backlog above its socket buffer still hides the close. So does a move in the last 2 s of the stall.
