# A server with outdated revocations accepted a deleted tenant's credential

**Found by** an independent test, by a model.

**How it showed.** A server was paused for 20 s, while a tenant was deleted and its name went to another customer. The former customer's DELETE, sent 15 s later, deleted the new customer's volume, in 4 of 4 runs.
A server that could not reach the shard of the cluster record served that credential NBD reads of the new data.

**Cause.** `tenant create` waits 2.5 s for the servers' next read of the revoked names, but a server used a list of any age.

| Option | Result |
|---|---|
| **A tenant's API call needs a list that is younger than that wait, and otherwise reads it first** | Chosen. Without the store it gets `unavailable`. |
| The same for NBD handshakes and gateways | Rejected on paper: the outage of one shard would stop every tenant's reconnections and failovers. |
| Refuse only the volumes that are newer than the list | Not built. It compares two servers' wall clocks, and a restored volume keeps an old time. |
| Store the tenant's time of creation in each manifest, and compare it with the credential's time of issue | Not built, for lack of time. It needs no request and no wait, and is the fix to try for the rest. |

**Test.** `server_with_outdated_revocations_refuses_a_tenants_api_call`.

**Cost.** While the shard of the cluster record is down, the API calls of tenants' credentials fail, except for the status and the addresses. Otherwise a call makes one more request only if the periodic read is late.

**Open.** NBD clients and gateways are still judged by the old list (`server_with_outdated_revocations_refuses_a_tenants_nbd_client`, expected to fail). By reading, so is an API call that passed the check before a pause, or whose server's clock stopped.
