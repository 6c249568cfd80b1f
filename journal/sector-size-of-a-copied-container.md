# A copied container silently got the wrong sector size

**Found by** an independent review of the journal, by a model, and reproduced with a LUKS header.

**How it showed.** An image of LVM, LUKS or RAID for 512-byte sectors was copied to a volume with the default size. `attach` gave it 4,096-byte sectors without a word, which moves the
partitions of an MBR inside it.

**Cause.** [Content can refuse a default size](sector-size-of-the-volume.md), but the check did not look into containers.

## Options

| Option | Result |
|---|---|
| Refuse every container on a default volume once | Every user of `pvcreate` or `luksFormat` on a device would find the next attach refused, usually at a boot. |
| Record whether a kernel device has written the container | Existing volumes lack that record, and `dd` of an image through a device looks like `pvcreate`. |
| Apply the same check to what the container holds | Chosen. It refuses only content that depends on the size. |

**Fix.** For a volume with the default size, `attach` inspects the start of a RAID array and of up to 64 logical volumes, three levels deep. LUKS hides its content, so its unit of encryption
decides: cryptsetup has selected the disk's sector size since version 2.4. This evidence never changes the size, which is what made the earlier parsers of these formats unsafe.

**Cost.** Such an attach reads 68 KiB of each inner device. A volume needs `--sector-size 4096` once if it has LUKS1, LUKS2 of an older cryptsetup, or a virtual machine's disk in a logical volume.

**Limit.** Content that no signature identifies, or in a logical volume beyond the first 64, is not checked.

**Tests.** `container_for_small_sectors_is_refused_on_a_default_volume` and `content_of_a_container_shows_its_likely_size`.
