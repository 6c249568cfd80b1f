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

## The window before the idle manifests were rewritten

**Found by** a reading of the code, by a model. An older server that returned just after the activation could acquire a volume whose manifest still had the older frame, while the others
used the new features. The rewrite also skipped deleted volumes, whose holds a collector of format version 3 ignores.

A released server reads nothing when it rejoins, so only the frame of the manifest itself can stop it.

| Rule | Verdict |
|---|---|
| Rewrite the manifests before the activation | A server takes any frame of the new version as proof of the activation. So the first rewritten manifest would activate the features. |
| Stop taking a frame as that proof | A server could then read a field of a feature that it believes inactive. |
| An unknown codec in the rewritten frames | An older server would take them for damage, which a forced deletion or a repair acts on. |
| No timeout for an unreachable older server | An upgrade would need an operator after the loss of a machine. |
| **Frames of the new version with a flag that denies the activation** | Chosen. The flag is the header's unused byte, so an older server sees only a newer version. |

I had rejected two phases for version 4, expecting about 30 checks to need two versions. But only two functions write the frames.

**Fix.** The version is announced in the cluster record, and by each flagged frame. One interval of 2 s later, the first reachable member rewrites all ownerless manifests that have a root, and then activates the version.
The earlier rewrite after the activation stays, for a manifest that the store has withheld for 5 s, and for one that a paused server has written meanwhile. Only those still have the window.

**Cost.** The activation comes 2.5 s and one rewrite later, and each idle manifest is written twice in an upgrade.

**Tests.** `idle_manifests_are_unreadable_for_old_servers_from_the_activation_on` and `announced_version_activates_no_feature_and_survives_a_restart`.
