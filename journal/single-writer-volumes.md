# Single-writer volumes

**Problem.** With several writing connections, a write without a reply [cannot be told from a later one](limits-of-abandoned-writes.md).
Four expected-failure tests show that. The manual's remedy was `snapdisk attach`, and it was wrong for sockets: an independent test, by a model,
paused a gateway for 1 s, and the abandoned write replaced the newer one in 10 of 10 runs.

## The rule

| Option | Result |
|---|---|
| Shorter timeouts | They move the boundary, and close more healthy connections. |
| A connection's first write fences the previous writer | Unsafe. The delayed write can be the first of its connection, and then fences the live one. |
| Each handshake fences all earlier connections | Safe, but `nbdinfo` or a backup reader would stop the writer. NBD does not say whether a client will write. |
| **Apply a write only if no other connection has written since its own handshake** | Chosen. Every applied write of another connection then precedes the handshake, and so the sending of this write. |

It is a setting because it closes the connections of `nbd-client -C 4` and of fio with several jobs.

A refusal closes the connection. `EPERM` would be clearer, but the refused connection can be the live one, if the delayed write
is applied first. A client that reconnects then recovers by itself, while an error would reach its filesystem.

## Where the state is

`WriteCounter` has three numbers for each volume, and each connection has its position at the handshake. Between processes, one bit for each connection is enough.

| Event | Mechanism |
|---|---|
| Move or shutdown | The release already stored that bit in the manifest, [to avoid false refusals](sole-writer-counted-as-abandoned.md). A connection can regain it by a clock, but only with an applied write, which on these volumes needs the bit. |
| Idle release | It follows only after the owner has forgotten the absent connections. A forgotten connection lacks the bit. |
| Failover | The token changes, which closes every plain connection. A gateway keeps its own counter. |
| Reload | The bit is passed with the socket. |
| Resume | The sockets were closed, and the resume state has the setting. |

Two alternatives were rejected on paper. A write sequence in the link request would spare a sole writer that was absent for over 60 s, but needs
the last writer in every manifest, and an owner closes a link after 60 s of silence anyway. The gateway's write numbers would
need no counter, but a resume can add empty writes, and they are sampled at the accept instead of the handshake.

## Changing the setting

| Option | Result |
|---|---|
| Apply it to open connections | They were promised `CAN_MULTI_CONN`. A running gateway would need a new message and an acknowledgement, and the previous release has neither. |
| Replace the token | It closes healthy clients, invalidates the URI that `volume create` has just printed, and does not reach a gateway's socket. |
| **Refuse it while the volume is in use** | Chosen. The edit commits with a release of the unused volume, as a restore does. |

So the setting is constant within an epoch and an attachment. An attach reads it once, and refuses a gateway that does not declare its support.

## Tests

`crates/server/tests/cluster/single_writer.rs` repeats the four histories with the setting. A simulator round holds writes for any time, moves the
volume and kills gateways; its mutations are in `single-writer.toml`.
