# Import and export

## Formats

Import recognized only qcow2, and copied any other container into a volume that looked normal. It now
refuses them. Decoding would need a parser for each container, and a second pass over a compressed
stream to learn its size; `qemu-img` and the compressors already do that.

The `file-format` crate (0.29) covers archives and compression. For disks it has gaps, which a table
fills: it expects `connectix` where VHD has `conectix`, identifies VDI by a vendor's comment that QEMU does
not write, lacks QED, Parallels and VMDK descriptors, and reads no footer. It calls ISO 9660 a disk and
SquashFS an archive, but both are valid raw content.

## Killed commands

| Option | Result |
|---|---|
| Clean up in a signal handler or a child process | Misses SIGKILL or the loss of the host |
| An "importing" flag and an expiry time in the manifest | A server of 0.1.0 drops both during an upgrade, and every way to open a volume must check the flag. |
| Write under a reserved name, fork to the final name, and let GC expire reserved names | Chosen: the name appears atomically, and the format is unchanged. The volume's data counts as inherited. |

A running import is protected by its connection. An export's connection to a snapshot is unknown to the
owner, so the snapshot's lifetime allows for a copy at 1 MiB/s.
