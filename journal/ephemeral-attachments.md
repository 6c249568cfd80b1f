# Mounting a snapshot

## Problem
The manual said to mount a snapshot with `ro,noload` or `ro,norecovery`. Of 20 files that were fsynced before
the snapshot, such a mount showed none: they were only in the journal, and replaying it takes writes.

## Options
Only the last was built, so there are no comparative figures.

| Option | Why not, or why |
|---|---|
| A temporary fork | It needs write access, and after SIGKILL only a server's timer could delete it. |
| An overlay in memory | A journal can hold gigabytes, and a kernel device's gateway locks its memory. |
| A sparse file of the snapshot's size | ext4 limits a file to 16 TiB, and a volume can have 1 PiB. |
| An unnamed, densely filled file with an index of byte ranges | The kernel frees it at any exit. No write has to read, and the servers need no change. |

A range keeps its file offset when it is trimmed, so a loop of writes and trims does not grow the file.

The overlay sits behind a request queue of its own, where a link would be, and reads through an ordinary read-only
gateway. A branch in the frontend would have had to repeat the write buffer and the check for abandoned writes.

A snapshot stays read-only by default: a user who takes it for a volume gets an error instead of losing writes.

## Limits
A read of overwritten blocks still fetches them from the snapshot. A block status request that overlaps any write
is answered as data throughout. Both are correct, and cost little for a replayed journal.
