# An unused incoming gateway took the volume from the migrated guest

**Found by** an independent test, by a model.

**How it showed.** The incoming gateway of a failed attempt was still running. A second attempt completed, its guest had only read, and the source detached.
Then 3 to 5 of 10 guests lost their disks.

**Cause.** Each incoming gateway took over at the source's detach, since its link ended there and it needed an attachment to read.

| Option | Verdict |
|---|---|
| A new incoming gateway ends the earlier ones | The manual lets several wait. |
| Only a gateway with a client takes over | Necessary, but a forgotten QEMU is a client too, and a kernel device cannot tell whether it has one. |
| The first read takes over | A reload reads too, and so does udev. |
| A gateway without a client polls for the end, without a link | It could answer no read, so it could neither reload nor resume. |
| **A link that outlasts the detach** | Chosen, and the only one built. It is valid exactly as long as the handover is possible. |

**Fix.** Without a write, a gateway takes over only if it has a client, and the owner saw no second incoming gateway at the detach. An owner that did not see the detach defers too.
A deferred gateway reads from the detached volume, and its first write takes over.

The same record closes a known race, in which another client took the volume in the two round trips between the detach and the handover. If an incoming gateway was connected at a clean detach,
attaches and plain connections wait 3 s. The first test of that wait found that a bare name was then refused because of its own earlier registration, since the time for its end had been used up.

**Cost.** Those 3 s. A deferred gateway does not hold the volume, so another client can take it before the first write.

**Not fixable in the gateway.** A hit in the destination's page cache never reaches the gateway, and an invalidation after each write of the source would still come too late, so a kernel device needs `cache=none`.
The write with which QEMU activates a qcow2 image comes from an open client, and has no mark that differs from a guest's write, so that needs `late-block-activate`.

**Tests.** `gateway_without_a_client_does_not_follow_the_detach`, `only_a_write_selects_one_of_several_gateways_after_the_detach`, `deferred_gateway_reads_no_write_of_another_client`
and `other_clients_do_not_overtake_the_handover_after_a_detach`.
