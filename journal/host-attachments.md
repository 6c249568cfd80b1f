# A host's own attachments and credentials

## Problem

A killed gateway kept its `/dev/nbdN` until the next reboot. The only way to free it was
`attach --force --device`, which ends the volume's attachment even if another host has it by then. After a power
failure a host needed `--force` for its own volumes, so its units had to displace anyone. And a credential that could
attach could also delete every volume.

Only the chosen options were built. The others were rejected on paper, and nothing here was timed.

## Recognizing an earlier boot

Superseded by [A rebooted host proves its identity with an option](host-id.md).

| Option | Fault |
|---|---|
| The host's name and `/etc/machine-id` in the manifest, with the boot's identifier | Two hosts from one image have the same name and identifier, and different boots. Each would displace the other. |
| Replace any attachment whose gateway is absent | It destroys the retained writes of a gateway that is only partitioned or restarting. |
| A file on the host with the attachment's random identifier | An image that was taken during the attachment has the file too. |
| **All of: that file, equal hardware identifiers, and 3 s of absence at the owner** | Chosen. It needs no change of the stored format. |

The DMI product UUID and the permanent MAC addresses are not part of a disk image. A host with neither, such as
some containers, never replaces an attachment by itself. A clone that has copied those too is still refused while
the original's gateway is connected. The owner counts absence only under its lease, and for longer than a gateway's
longest retry delay, because every gateway is absent for a moment after a move or a takeover.

## Metrics

| Option | Fault |
|---|---|
| An HTTP port in each gateway | A host has hundreds of gateways, which come and go. An upgrade must hand the port over, and a dead gateway disappears instead of being reported. |
| Reports through the servers | They stop exactly when the gateway is stalled or its certificate has expired. |
| **A status file for each gateway, and one exporter for the host** | Chosen. `host list` reads the same files. |

## Credentials

- **Renewal.** A signal would have to reach each of a host's gateways, and inotify misses a replaced parent
  directory. So a process rereads three small files, at most once a second. It accepts them only if the key fits
  the certificate and the authority verifies it, which makes a plain `cp` safe.
- **Revocation** drops the connection's task, as any transport error does. That task is separate from the one that
  waits for the revocation, so no request polls the shared list.
- **`--force`** from an attach-only credential is not refused, but has no effect on other hosts. A refusal would
  have kept a host from replacing its own failed gateway.
