# A paused owner was not replaced while the store was slow

**Found by** a reading of the failure detector, by a model.

**Symptom.** With store requests of 0.8 s, a paused owner still had its volumes after 120 s.

**Cause.** A renewal that takes over half a lease leaves a short gap in the monitor's own lease, and each gap restarted its observation.

**Fix.** Only a renewal that is sent without a lease, or takes a whole lease, restarts it. A short gap still gives a server that answers its grace period.

**Tests.** `paused_owner_is_replaced_while_the_store_is_slow` and `slow_store_delays_a_failover_but_fences_no_healthy_server`.

**Cost.** None. If every request outlasts a lease, no server has one, and none is replaced.
