# A replacement took its running predecessor for an ended process

**Found by** an independent test of the [opposite case's fix](replacement-taken-for-an-earlier-incarnation.md), by a model.

**How it showed.** A server started with the name and the advertised address of one that still served its open connections, as after the move of
a DNS name. The first server crashed during a snapshot request to the second. The snapshot succeeded without an acknowledged write.

**Cause.** The same name and address counted as proof that the earlier process had ended, so its loss was dated before the request.

**Fix.** A starting server observes the lease of every member with its name, and refuses to start if one is renewed. It then revokes the leases
of those at its address, so that a paused one cannot resume.

**Tests.** `server_with_the_name_and_address_of_a_running_one_is_refused` and
`paused_server_acknowledges_no_write_after_its_replacement_has_started` fail without the fix.

**Cost.** A start after a crash takes up to one `lease_duration` longer, unless a peer has already taken over. So the volumes of a single server
stall for 1.5 s longer.

**Corrections.** An independent test of this fix, by a model, found two more cases. Each test fails without its correction.

| Case | Correction | Test |
|---|---|---|
| A refused log state blocked the start for ever. | Each step waits for 10 s. The earlier process then does not count as ended. | `server_starts_although_the_store_refuses_its_earlier_log_state` |
| An owner of `replicated` volumes that is cut off from the store renews nothing, yet acknowledges writes. | It does not count as ended while its replicated log is open, so a snapshot is refused as in any failover. | `replacement_does_not_take_a_replicated_owner_without_the_store_for_ended` |
