# A new reader failed a correct migration

**Found by** an independent test, by a model. It was a regression of [the times of all clients](unread-writes-of-an-incoming-gateway.md), and no release has it.

**How it showed.** A second client connected to an incoming gateway's socket, and sent reads 5 ms before the first write. Without a fault, 148 of 650 handovers were refused, and that write got EIO.

**Cause.** A handover is dated by the earliest time at which a client had no write. A connection with unread input that no sample covered reported the host's boot, until it had been idle once.
Every connection also had that time between its registration and its first report.

**Fix.** Such input has arrived after the last sample of its socket, or after the accept, which the order of abandoned writes already assumes. A connection reports that bound, from its registration on.
A kernel device keeps the boot, since its requests can be older than its socket.

**Cost.** One more lock of the sockets' state for each connection.

**Test.** `unsampled_input_of_a_new_connection_has_arrived_after_its_accept`. A test of a whole handover in virtual time passed without the fix too, for a reason that was not found, and was dropped.
