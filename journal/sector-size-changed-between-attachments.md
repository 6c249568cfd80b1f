# A volume's sector size changed between two attachments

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

## What remains
A table inside LUKS1 is encrypted. A container that was made on the empty volume then needs 4096, and an identical header in an image that was written to the
volume needs 512. Storing the last size with the volume would be wrong for that image. Refusing every container without the option would be safe, but would stop
every existing mount of LUKS1 or LVM, for a layout that needs `kpartx`. The same holds for a thin logical volume, and for containers
inside each other.

## Tests
`raid_member_gets_the_unit_of_its_arrays_partition_table` and `fat_with_an_entry_for_the_whole_disk_keeps_its_sector_size` failed before the fix.
`luks2_gets_the_size_of_its_encryption_sectors_after_any_resize` and `logical_volume_with_a_table_for_large_sectors_needs_the_option` were added with it. `opaque_container_keeps_the_sector_size_of_the_empty_volume` is expected to fail.

## Cost
More reads at the attach of a RAID or LVM member. The first member of a striped array with an MBR needs `--sector-size`.
