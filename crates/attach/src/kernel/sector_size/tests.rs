use futures::executor::block_on;
use proptest::prelude::*;

use super::*;

const SIZE_BYTES: usize = 16 << 20;
const LINUX_TYPE: u8 = 0x83;

struct Image(Vec<u8>);

impl Image {
    fn new(size_bytes: usize) -> Self {
        Self(vec![0; size_bytes])
    }

    fn with_bytes(mut self, offset: usize, bytes: &[u8]) -> Self {
        self.0[offset..][..bytes.len()].copy_from_slice(bytes);
        self
    }

    fn with_signature(self, start: usize, (offset, magic): Signature) -> Self {
        self.with_bytes(start + offset, magic)
    }

    fn with_partition(kind: u8, start_sector: u32, sector_count: u32) -> Self {
        Self::new(SIZE_BYTES)
            .with_signature(0, BOOT_SECTOR)
            .with_bytes(450, &[kind])
            .with_bytes(454, &start_sector.to_le_bytes())
            .with_bytes(458, &sector_count.to_le_bytes())
    }

    /// Returns `None` if the size is ambiguous.
    fn detect_sector_size(&self) -> Option<SectorSize> {
        let record = self.select_record(SectorSizeRecord::default())?;
        Some(if record == SectorSizeRecord::Detected512 { Bytes512 } else { Bytes4096 })
    }

    fn select_record(&self, previous: SectorSizeRecord) -> Option<SectorSizeRecord> {
        let read = async |offset: u64, length: u32| {
            Ok(Bytes::copy_from_slice(&self.0[offset as usize..][..length as usize]))
        };
        let detection = block_on(probe_content(self.0.len() as u64, read)).ok()?;
        let (sector_size, is_requested) = resolve_detection(detection, previous).ok()?;
        Some(create_record(sector_size, is_requested))
    }
}

#[test]
fn empty_volume_gets_the_largest_sectors_that_reach_its_end() {
    for (size_bytes, expected) in [(512, Bytes512), (4096, Bytes4096), (1049088, Bytes512)] {
        assert_eq!(Image::new(size_bytes).detect_sector_size(), Some(expected));
    }
}

#[test]
fn gpt_header_is_in_the_second_sector() {
    for expected in [Bytes512, Bytes4096] {
        let mut image = Image::with_partition(GPT_PROTECTIVE_TYPE, 1, u32::MAX)
            .with_bytes(expected as usize, GPT_MAGIC);
        assert_eq!(image.detect_sector_size(), Some(expected));
        image.0.resize(SIZE_BYTES + 512, 0);
        assert_eq!(image.detect_sector_size(), Some(expected));
    }
}

#[test]
fn mbr_unit_follows_from_extent_then_content_then_alignment() {
    for (start_sector, sector_count, filesystem_offsets, expected) in [
        (63, 30_000, &[][..], Some(Bytes512)),
        (63, 100, &[63 * 512], Some(Bytes512)),
        (63, 100, &[63 * 4096], Some(Bytes4096)),
        (2048, 100, &[2048 * 4096], Some(Bytes4096)),
        (256, 100, &[256 * 512], Some(Bytes512)),
        (2048, 100, &[], Some(Bytes512)),
        (256, 100, &[], Some(Bytes4096)),
        (63, 100, &[], None),
        (2048, 100, &[2048 * 512, 2048 * 4096], None),
    ] {
        let image = Image::with_partition(LINUX_TYPE, start_sector, sector_count);
        let image =
            filesystem_offsets.iter().fold(image, |it, start| it.with_signature(*start, EXT));
        assert_eq!(image.detect_sector_size(), expected, "{start_sector} {filesystem_offsets:?}");
    }
}

#[test]
fn alignment_of_an_mbr_does_not_override_the_last_sector_size() {
    use SectorSizeRecord::{Detected512, Detected4096, Requested512, Requested4096};
    for (start_sector, previous, expected) in [
        (2048, Detected512, Some(Detected512)),
        (2048, Detected4096, None),
        (2048, Requested4096, Some(Requested4096)),
        (256, Detected4096, Some(Detected4096)),
        (256, Detected512, None),
        (256, Requested512, Some(Requested512)),
    ] {
        let image = Image::with_partition(LINUX_TYPE, start_sector, 100);
        assert_eq!(image.select_record(previous), expected, "{start_sector} {previous:?}");
        assert_eq!(create_raid_member(1, &image).select_record(previous), expected);
    }
    let image = create_physical_volume(512, &Image::with_partition(LINUX_TYPE, 2048, 100));
    assert_eq!(image.select_record(Detected4096), None);
}

#[test]
fn fat_with_an_entry_for_the_whole_disk_keeps_its_sector_size() {
    for expected in [Bytes512, Bytes4096] {
        let sector_count = (SIZE_BYTES / expected as usize) as u32;
        let image = Image::with_partition(0x0e, 0, sector_count)
            .with_bytes(11, &(expected as u16).to_le_bytes());
        assert_eq!(image.detect_sector_size(), Some(expected));
    }
}

#[test]
fn luks2_gets_the_size_of_its_encryption_sectors_after_any_resize() {
    for expected in [Bytes512, Bytes4096] {
        let json = format!(r#"{{"segments":{{"0":{{"sector_size":{}}}}}}}"#, expected.get_bytes());
        let image = Image::new(SIZE_BYTES + 512).with_signature(0, LUKS);
        assert_eq!(image.with_bytes(4096, json.as_bytes()).detect_sector_size(), Some(expected));
    }
}

/// Returns a member with metadata of version 1.2, whose data starts with `array`.
fn create_raid_member(level: u32, array: &Image) -> Image {
    Image::new(SIZE_BYTES + (1 << 20))
        .with_signature(0, RAID)
        .with_bytes(4096 + 72, &level.to_le_bytes())
        .with_bytes(4096 + 128, &2048u64.to_le_bytes())
        .with_bytes(1 << 20, &array.0)
}

#[test]
fn raid_member_gets_the_unit_of_its_arrays_partition_table() {
    let create_mbr = |start_sector| Image::with_partition(LINUX_TYPE, start_sector, 100);
    let gpt = Image::with_partition(GPT_PROTECTIVE_TYPE, 1, u32::MAX).with_bytes(4096, GPT_MAGIC);
    for (level, array, expected) in [
        (1, &create_mbr(256), Some(Bytes4096)),
        (1, &create_mbr(2048), Some(Bytes512)),
        (1, &create_mbr(2048).with_signature(2048 * 4096, EXT), Some(Bytes4096)),
        (1, &Image::new(SIZE_BYTES), Some(Bytes512)),
        (0, &create_mbr(256), None),
        (0, &gpt, Some(Bytes4096)),
    ] {
        assert_eq!(create_raid_member(level, array).detect_sector_size(), expected, "{level}");
    }
}

/// Returns a physical volume whose second logical volume starts with `content`.
fn create_physical_volume(text_offset: usize, content: &Image) -> Image {
    const AREA_BYTES: usize = (1 << 20) - 4096;
    let describe_volume =
        |extent| format!("segment1 {{\nstart_extent = 0\nstripes = [\n\"pv0\", {extent}\n]\n}}\n");
    let volumes = [0, 2].map(describe_volume).concat();
    let text = format!("group {{\nextent_size = 8192\npv0 {{\npe_start = 2048\n}}\n{volumes}}}");
    let (head, tail) = text.as_bytes().split_at(text.len().min(AREA_BYTES - text_offset));
    let location = [AREA_BYTES, text_offset, text.len()].map(|it| (it as u64).to_le_bytes());
    Image::new(SIZE_BYTES + (9 << 20))
        .with_signature(0, LVM)
        .with_bytes(4096 + 32, location.as_flattened())
        .with_bytes(4096 + text_offset, head)
        .with_bytes(4096 + 512, tail)
        .with_bytes(9 << 20, &content.0)
}

#[test]
fn logical_volume_with_a_table_for_large_sectors_needs_the_option() {
    let gpt = || Image::with_partition(GPT_PROTECTIVE_TYPE, 1, u32::MAX);
    for (content, expected) in [
        (Image::with_partition(LINUX_TYPE, 256, 100), None),
        (gpt().with_bytes(4096, GPT_MAGIC), None),
        (Image::with_partition(LINUX_TYPE, 2048, 100), Some(Bytes512)),
        (gpt(), Some(Bytes512)),
        (Image::new(SIZE_BYTES), Some(Bytes512)),
    ] {
        for text_offset in [512, (1 << 20) - 4096 - 60] {
            let image = create_physical_volume(text_offset, &content);
            assert_eq!(image.detect_sector_size(), expected);
        }
    }
}

/// The container was made on the empty volume, and may hold a table that counts in its sectors.
#[test]
fn opaque_container_keeps_the_sector_size_of_the_empty_volume() {
    use SectorSizeRecord::{Detected4096, Requested4096};
    let create_image = |signature| Image::new(SIZE_BYTES).with_signature(0, signature);
    assert_eq!(Image::new(SIZE_BYTES).select_record(Default::default()), Some(Detected4096));
    for container in [
        create_image(LUKS),
        create_physical_volume(512, &create_image(EXT))
            .with_bytes(4096 + 512, b"type = \"thin\"\n"),
        create_physical_volume(512, &create_image(LUKS)),
        create_raid_member(1, &create_image(LVM)),
    ] {
        assert_eq!(
            container.select_record(Detected4096),
            None,
            "the container changed the sector size"
        );
        assert_eq!(container.select_record(Requested4096), Some(Requested4096));
        assert_eq!(container.detect_sector_size(), Some(Bytes512));
    }
    for content in [
        create_image(EXT),
        create_physical_volume(512, &create_image(EXT)),
        create_raid_member(1, &create_image(EXT)),
    ] {
        assert_eq!(content.select_record(Detected4096), Some(SectorSizeRecord::Detected512));
    }
}

/// An open bug: a device with 4 KiB sectors may have made it before the upgrade, or before an export.
#[test]
#[should_panic(expected = "the container changed the sector size")]
fn opaque_container_without_a_record_keeps_its_sector_size() {
    let detected = Image::new(SIZE_BYTES).with_signature(0, LUKS).detect_sector_size();
    assert!(detected != Some(Bytes512), "the container changed the sector size");
}

proptest! {
    #[test]
    fn no_partition_entry_causes_a_read_past_the_end(
        start_sector in prop_oneof![0..5000u32, any::<u32>()],
        sector_count in prop_oneof![0..20u32, any::<u32>()],
    ) {
        let detected = Image::with_partition(LINUX_TYPE, start_sector, sector_count).detect_sector_size();
        prop_assert!(sector_count == 0 || start_sector < 4096 || detected == Some(Bytes512));
    }
}
