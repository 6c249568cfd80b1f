# A server of an older release returns after an upgrade

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A server of 0.1.0 was paused before an upgrade began, and resumed after the activation. At the next stop of
any server, 2 of 8 gateways returned EIO and exited. After a kill they also lost an acknowledged write.

**Cause.** The activation waits only for older servers that an upgraded one has seen, and this one had left the member
list before. It rejoined, and owners reported its address to their gateways. Asked for a volume's new owner, it could not
read the manifest, and the gateway took that refusal as final.

**Fix.** No activation can wait for every paused process, so the cluster must tolerate one.

- A member whose entry lacks the active version is *incompatible*. Gateways do not get its address, and it does not count
  as one of a member's three monitored successors. `status` names it.
- The same mistake was in three more places. Only the placement of volumes looked at a member's version, so it was still
  chosen for replica sets, for the maintenance of idle volumes, and for shares of `gc` and `check`.
- The released servers cannot be changed, but this one shuts down and exits when the cluster record has a newer version.
- A gateway that has the address from its own options tries the other servers after such a refusal.

Making the refusal retryable on the server was rejected: it would not help with the released servers, and a volume whose
manifest no running server can read would stall instead of naming the cause.

**Cost.** None on the I/O path. A gateway of an earlier release that already knows the address can still fail, until it is reloaded.

**Tests.** `old_server_that_returns_after_the_activation_is_reported_and_gets_no_gateway` and
`exits_when_a_later_release_has_activated_its_format`.

## The window before the idle manifests are rewritten

An older server that returns just after the activation can acquire a volume whose manifest still has the older frame. Three rules were considered for format version 4,
and none was built, so this remains a known issue.

| Rule | Why not |
|---|---|
| Rewrite the manifests before the activation | A server that reads any frame of the new version takes it as proof of the activation. So the first rewritten manifest would activate the features. |
| Write the new frames first, and activate the features after the rewrite | The store would need two versions, at about 30 checks. One manifest that the store refuses would also block all features. |
| No timeout for an unreachable older server | An upgrade would need an operator after the loss of a machine. |

An independent test, by a model, paused the last server of commit `1360de2b` under checked load, and resumed it just after the activation. It did so once with the real
timeout of 15 minutes, and once with a firewall that refused the server's connections. The server refused three commands with "upgrade snapdisk", and exited after 2 s and 10 s.
No read was wrong. Those clusters had few volumes, so the window was short.
