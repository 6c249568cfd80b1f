# An MBR partition with unknown content moved

Superseded by [The sector size is a property of the volume](sector-size-of-the-volume.md).

**Found by** an independent test of the clients, by a model.

**How it showed.** A new volume got a partition at sector 2048, with raw data. At the next attach it started at 1 MiB instead of 8 MiB, and read as zeros.

**Cause.** Without a known filesystem, the detection chose the sector size with which the first partition starts at 1 MiB. That is a guess.

**Fix.** Such a guess follows the rule for [containers that hide their table](sector-size-changed-between-attachments.md): a recorded request overrides it, and
`attach` asks for `--sector-size` if the last device had the other size. That also holds for an MBR in a RAID array or a logical volume.

**Tests.** `partition_with_unknown_content_does_not_move` fails without the fix. `alignment_of_an_mbr_does_not_override_the_last_sector_size` has the other cases.

**Cost.** One refusal, also after an image with such a table has been copied to a new volume's device.

**Limits.** Content without a record still gets the guess.
