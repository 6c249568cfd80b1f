# Clients that reconnect by themselves

## The problem

NBD has no session identifier. QEMU with `reconnect-delay` repeats its handshake with the same export
name, and continues with its guest's cache. `NAME+TOKEN` was safe, but four other names were not:

| Name | Reached other content after |
|---|---|
| `NAME` | a restore, an attachment, or a new volume of that name |
| `NAME@SNAPSHOT` | a new snapshot of that name |
| A gateway's printed name | another host, or a plain client, had written between two gateways |
| A socket's default name | two clean restarts, since the second deleted `PATH.export` |

## The rule

A name either identifies its content, or has a record of the clients that have not ended with DISC.
Such a name is refused when its content differs from what those clients saw.

A server cannot tell a returning client from a new one. So a later DISC never cancels an earlier
connection's missing one. The gateway used to assume that it did, and a test asserted it: one `nbdinfo`
on the socket freed the path while a guest still had it mounted.

## Where the record of a plain name lives

Only the last option was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| No record: refuse the name after any change | Breaks `nbdcopy`, restore, `nbdcopy`, which is ordinary use. |
| Expire a lost client after a timeout | QEMU reconnects at its next request, which can be days later. |
| A field of the manifest | Each snapshot reader would need the volume's owner, and would rewrite a manifest of up to 10,000 snapshots twice. A server of format version 1 drops the field, and a discarded manifest loses it. |
| An empty object for each connection | No contention, but admission would rest on a key's absence from a LIST. Each killed client leaves an object, and a hedged PUT recreates one after its DELETE. |
| **A CAS record for each export name** | Independent of owners and of the volume's lifetime. Bounded. |

A server's concurrent connections share one registration: a test opens and ends 600 connections on three
servers with fewer than 30 PUTs, lease renewals included. The record's GET runs beside the lookup of the
name, and its PUT beside the acquisition of the volume. So a handshake gains at most one round trip
without contention, and a name with a token gains none.

QEMU exits right after sending DISC, so the next client can arrive before the registration is removed.
A handshake therefore waits 1 s for a registration of other content to disappear.

## A gateway's printed name

It must survive a restart of its gateway, and change after any other writer.

| Option | Result |
|---|---|
| A new name for each attachment | A guest would not survive the upgrade of its gateway. |
| A random identifier in a file beside the socket | `/run` is empty after a reboot, so a configured URI would break. |
| **The manifest keeps the last attachment's endpoint and final write number** | Chosen. The endpoint is a digest of the machine identifier, the host name and the socket's path. |

## What remains

- A bucket that is returned to an earlier copy takes its records and tokens with it. Nothing outside the
  bucket is state, so its clients must be stopped first.
- Writes of other plain clients do not change the content token of `NAME`, since any number may write at once.
