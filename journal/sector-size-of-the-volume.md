# The sector size is a property of the volume

## Problem
An independent test, by a model, moved a partition without any fault. A volume that was attached with `--sector-size 4096` got XFS in a partition at
1 MiB, and was then partitioned again from sector 2048, which is 8 MiB. The next `attach` found the old superblock at 2048 × 512, took that as proof of
512-byte sectors, and replaced the recorded size.

Three earlier fixes had each extended the detection: to RAID members, LVM metadata, LUKS2 and a record that ranked below "certain" content. No
extension can succeed, because this volume is byte for byte a valid 512-byte image in a larger volume. Two other bugs had the same root: a killed
`attach` left its size in the record, and a container without a record got a guess.

## Decision
`create` or `import` sets the size, and `volume set` changes it. Content can only supply a missing size or cause a refusal, and passing the volume's size overrides each refusal.
The stored record is that of format 3. Its distinction between a default and a requested size is still useful: weak evidence refuses only a default,
so a leftover signature costs at most one refusal.

The owner checks `attach --sector-size` in the commit that would record it, so the rule also binds gateways of the previous release. It applies from the
activation of format 4, as does `volume set --sector-size`, since an older owner would ignore that setting and report success.
The first tests of the refusal hung, because an attached gateway retried every rejection. A gateway of the previous release still does: it logs the
reason until its stall timeout. The only answer that it takes as final is the end of its attachment, which would hide that reason.
`gateway_of_format_3_exits_at_the_refusal_of_its_sector_size` is expected to fail.

## Options
| Question | Option | Result |
|---|---|---|
| `create`, then `attach --sector-size 512`, as the previous manual had it | Refuse | Safe, but breaks those scripts. This was the first plan. |
| | Use the size without recording it | The next `attach` without the option moves a raw partition, which the previous release did not. |
| | Record it if the volume has the default and no mapped block | Chosen: no partition exists that could move. |
| A volume without a record | Keep the detection | Keeps the bug and all of its code. |
| | Always refuse | Stops every fork of every imported template. |
| | 512, and refuse a container or an MBR that fits both sizes | The first choice, since every filesystem mounts with 512. It was not recorded, so an MBR that the device wrote refused the next `attach`, and a gateway of the previous release moved a raw partition at sector 256. |
| | The same, and record 512 | A gateway of the previous release selects 4096 for ext4, so the owner would refuse it. |
| | Apply the rule of `import` once, and record the result | Chosen: both releases then agree for empty volumes, partition tables and ext4. |
| `import` of such a container or MBR without the option | Refuse | Breaks imports for virtual machines, which never need the size. |
| | Leave the size unset | Chosen: the first kernel device asks for it. |
| Signatures inside partitions | Ignore them | A small 512-byte image that `qemu-img` wrote to a new volume would silently get wrong partitions. |
| | Refuse on them | Chosen. |
| An MBR whose signatures do not decide | Accept the default | The first choice. An independent test, by a model, copied a 16 MiB image with an unknown filesystem to a new volume, and its partition moved from 1 MiB to 8 MiB. |
| | Assume 512 unless a partition starts at sector 256, and refuse the other default | Chosen: it costs one refusal for an unusual layout. |

`import` tests an MBR against the image's size and not the volume's. Any table that covers more than an eighth of its image thus proves 512.

## Cost
A 512-byte image that is copied to a volume with the default size needs `volume set`. An older volume with LVM, LUKS or RAID and no record needs the option
once. The metadata of such a container can [only cause a refusal](sector-size-of-a-copied-container.md).
The restore of a record after a failed `attach` is gone.
