# Second reading of the fixes after 0.1.0

A reviewer who wrote none of the changes read the diff from 0.1.0. All findings are from reading.

## Defects between the fixes

- The loss guard's clock started after a call's wait for memory, so a queued snapshot could again succeed without a write.
- NBD handshakes decoded manifests outside that memory budget.
- A joining server with default settings could turn on a disabled schedule, and with it expiry.
- `volume recover` relied on a field that a server of 0.1.0 drops.
- `volume export` used a name without a token, which leaves a record and can be refused.

## Existing tests that changed

| Change | Verdict |
|---|---|
| The fault test's refusals, the replay control, the checker's intact cache, a socket's default name | Stricter. |
| Clients send DISC, use a token, or reset a refused name | Required by the new refusal; the data checks are unchanged. |
| Snapshot identifiers, segment sequences, the prefix of log listings, the index's end key | They follow the format; as strict. |
| A partial last block needs no `--sector-size` | The intended default; the block is still verified. |
| A collection's failed read is reported or repeated | As strict: exactly one of the two must happen. |
| The simulator's `check` ignores rejected reads | Only during faults; the final `check` accepts no problem. |
| The simulator accepts refused snapshots | `LimitExceeded` is accepted in any seed with a small limit, without counting the snapshots. |
| The store's invariants exempt `Discarded` manifests and rebuilt logs | Weaker as first written: the exemptions did not require damage. |
