# A client reconnected to another volume after its socket's directory was removed

## How it showed
An independent test of the gateway, by a model, removed the directory, as systemd does with a `RuntimeDirectory`, and attached another
volume at the same path. QEMU reconnected by the default name, and wrote to it.

## Cause
Only `PATH.export`, in that directory, recorded what a client of the default name had mounted.

## Fix
`--record-dir` holds a copy, with the directory's inode number and creation time. If the file is missing and the directory is another
one, the gateway restores the file. Deleting only the file is still the reset.

## Test
`client_of_a_removed_socket_reaches_no_other_volume`.

## Cost and limits
Two `fsync` calls at each start. The record of a socket in `/run` now outlives a reboot. Emptying the directory counts as the reset, and
so does a new directory with the same inode number on a filesystem without creation times. An unwritable `--record-dir` only warns.

## Open: a clone with the same hardware identifiers
It replaces a paused gateway. The owner sees the same requests as after a reboot of the original, which must replace the attachment
without `--force`. `clone_does_not_replace_a_paused_gateway` is expected to fail.
