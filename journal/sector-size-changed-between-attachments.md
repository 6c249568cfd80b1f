# A volume's sector size changed between two attachments

Superseded by [The sector size is a property of the volume](sector-size-of-the-volume.md).

## How it showed
An independent test of the clients, by a model, used no fault and no option.

1. The partitions in a RAID array moved at the second attach, and a write to one destroyed a file in another.
2. LUKS2 no longer opened after `volume resize --size 35GB` and the next attach.
3. After `mkfs.vfat` on the whole device, `attach` asked for `--sector-size`, which the packaged unit could not pass.

## Cause
An empty volume gets 4 KiB sectors, and a container got 512-byte ones, on the assumption that smaller sectors always work. A partition table counts in sectors,
and dm-crypt refuses a device that ends within one of its own. `mkfs.vfat` writes an MBR entry that starts at sector 0, which fits both sizes.

## Fix
The detection reads the table at a RAID member's data offset, and refuses an MBR whose partitions are spread over several members. It reads the sector size
of LUKS2, FAT and NTFS, and ignores entries at sector 0. `SNAPDISK_SECTOR_SIZE` sets the option for the unit.
It also reads the start of up to 256 logical volumes of LVM, and asks for the option if one has a table for 4 KiB sectors. It does not choose
that size, since the table may be a virtual machine's. The parser was checked once against a volume group of LVM 2.03.16.

## Tests
`raid_member_gets_the_unit_of_its_arrays_partition_table` and `fat_with_an_entry_for_the_whole_disk_keeps_its_sector_size` failed before the fix.
`luks2_gets_the_size_of_its_encryption_sectors_after_any_resize` and `logical_volume_with_a_table_for_large_sectors_needs_the_option` were added with it.

## Cost
More reads at the attach of a RAID or LVM member. The first member of a striped array with an MBR needs `--sector-size`.

## Containers that hide their table
A table inside LUKS1 is encrypted. A container that was made on the empty volume then needs 4096, and an identical header in an image that was written to the
volume needs 512. The same holds for a thin logical volume, and for containers inside each other. Using the last size would be wrong for that image, and refusing
every container would stop every existing mount. A model that reviewed this argument proposed to combine the two.

**Fix.** Before it connects a device, a gateway records the sector size in the manifest, and whether the user chose it. Snapshots, forks and restores copy the record.
Such a container is refused after a detected size of 4096, and otherwise keeps the recorded size.

**Tests.** `opaque_container_of_a_new_volume_needs_the_option_once` fails without the fix. `opaque_container_keeps_the_sector_size_of_the_empty_volume` covers each kind
of container. Both use constructed headers.

**Cost.** One refusal for each such volume, even if it hides no table. Each new device takes one more call, which reads the manifest, and a CAS if the record changes.

**What remains.** Imported content, and that of an earlier format version, has no record and gets 512-byte sectors as before:
`opaque_container_without_a_record_keeps_its_sector_size` is expected to fail.
