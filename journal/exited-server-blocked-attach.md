# The connections of a stopped machine blocked an attach

**Found by** an independent review of [the check for absent connections](use-checked-only-on-current-owner.md), by a model. No release has it.

**Symptom.** After SIGTERM and a power-off of the owner, an attach failed as "may be in use".

**Cause.** The release listed that server's own connections, and only a refused connection proved its exit.

**Fix.** A stopping server marks its own connections. They count as ended if it does not answer and its log is closed.

**Test.** `connection_of_a_server_that_has_shut_down_and_lost_power_does_not_count`.

**Cost.** One more field for each listed connection.
