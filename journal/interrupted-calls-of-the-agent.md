# A restart of the agent guessed how an attachment had ended

**Found by** an independent test of [the agent](host-agent.md), by a model, and by its reading of the code.

The test ran eight clients that forked, attached, wrote, verified and detached sockets, and three that did so with ext4 in a Linux guest. Every second or so it killed, paused,
stopped or reloaded the agent, killed a server, or paused the store. No read was wrong, and no filesystem was damaged. Forks also read correctly beside a
[home](peer-fetches.md) whose disk cache was overwritten, truncated or stale, or that was paused or killed.

| Fault | Wrong result | Rule now |
|---|---|---|
| The agent is killed during a `DELETE`, the owner loses the unflushed writes, and the attachment is ended by force. | After the restart, the `DELETE` returned 204, which promises durable writes. The agent took any ended attachment with a pending `DELETE` for its own detach. | The agent saves a clean end before it removes the state. A resume reports a completed detach or a handover as such. Any other end is a failure. |
| A handover takes place while the agent is down. | The attachment became `failed`. | The same rule. |
| The agent is killed between a detach and its cleanup. | `host list` showed a dead gateway for ever: 8 times in about 200 attachments. | A clean end that a resume finds also frees the status and the record. |
| A process is killed in the second attempt of an attach, which follows a change of the volume's token. | The next `PUT` or `attach` was refused as in use by its own host, 3 times in about 200. Only the first attempt's identifier was saved. | The host repeats the attempt, and saves each identifier first. |
| The agent is killed during a `PUT` that has a `DELETE` pending. | The restart dropped the `PUT`, and the cluster kept the attachment until its expiry. | The `PUT` completes first, as a resume does. |
| A source is paused during two handovers. | It exited with an error, since the manifest had only the last one. | The manifest keeps 16. |
| The sector size changes between a source's detach and the handover, or by the incoming gateway's own `--sector-size`. | A device continued with another size than the volume's. | The handover requires the size that the incoming gateway has seen, and that gateway may only set a missing one. |
| A process is killed between the creation of its state directory and its first record. | The directory stayed: 6 times in 216 attachments with 40 kills and stops. | The next attach of that target removes its unlocked directories that have no record. It skips other targets, since each attach would then examine every directory of the host. |
| A process is killed while the owner commits its attach, and the next attach arrives before that commit ends. | That attach was refused as in use by its own host. The owner had compared the dead attachments with the manifest before the commit. | The owner answers that the token has changed, and the next attempt replaces the attachment. A first fix also required an outdated token, and still failed 2 of 24 runs: the caller can read the new token from the store before the owner has the result of its PUT. |
| A `reload` directly follows another, on a busy host. | It reported 4 of the agent's 7 attachments, or was refused. The agent had confirmed the first reload before its threads had bound their control sockets, by which `reload` identifies their process. | The agent confirms a reload once those sockets are bound. It does not wait for the resumes, which a stalled device could delay. |

Repeating an attach with the same identifier would have been shorter. It was rejected on paper, since a delayed call of the first attempt would then look like the second.

## Stalled attachments stopped large requests

With a limit of 16 MiB, 20 clients that did not read their replies stopped a healthy attachment's requests of 1 MiB, although those of 4 KiB completed. By the same arithmetic,
about 140 stalled volumes do that at the default limit, as when one shard fails under 1,000 attachments.

No rule can keep both the limit and the isolation once the attachments' requests add up to more than the limit. Splitting requests to the size of a share would, but a write would then no longer be one numbered unit.
An attachment that holds no memory now gets one request of up to 2 MiB outside the limit, which covers the 1,280 KiB of Linux. The price is up to 4 MiB for each stalled attachment.

## Left open

- A reload treats an unfinished `PUT` as a crash does. The next program waits for the absence of that gateway and ends its attachment uncleanly, although no client has used it. The export name changed in 2 of 128
  attachments with reloads, and in none of 228 without reloads or kills. A reload could wait for such calls.
