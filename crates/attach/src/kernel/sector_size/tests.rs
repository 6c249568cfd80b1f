use futures::executor::block_on;
use proptest::prelude::*;
use snapdisk_format::manifest::SectorSize::{Bytes512, Bytes4096};

use super::SectorEvidence::{Ambiguous, Independent, Required};
use super::content::{
    BOOT_SECTOR, CONTAINERS, EXT, GPT_MAGIC, GPT_PROTECTIVE_TYPE, LUKS, LVM, RAID_MAGIC, Signature,
};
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

    async fn read_bytes(&self, offset: u64, length: u32) -> Result<Vec<u8>, ()> {
        Ok(self.0[offset as usize..][..length as usize].to_vec())
    }

    fn inspect_content(&self) -> SectorEvidence {
        let read = |offset, length| self.read_bytes(offset, length);
        block_on(inspect_content(self.0.len() as u64, read)).unwrap()
    }

    fn infer_container_size(&self) -> Option<SectorSize> {
        let read = |offset, length| self.read_bytes(offset, length);
        block_on(infer_container_size(self.0.len() as u64, read)).unwrap()
    }

    /// Returns a member with metadata of version 1.2, whose array starts with this image.
    fn wrap_in_raid(&self) -> Self {
        Self::new(self.0.len() + (1 << 20))
            .with_bytes(4096, RAID_MAGIC)
            .with_bytes(4096 + 128, &2048u64.to_le_bytes())
            .with_bytes(1 << 20, &self.0)
    }

    /// Returns a physical volume whose second logical volume starts with this image. Its description
    /// wraps around the end of the metadata area.
    fn wrap_in_lvm(&self) -> Self {
        const AREA_BYTES: usize = (1 << 20) - 4096;
        const TEXT_OFFSET: usize = AREA_BYTES - 50;
        let describe_volume = |extent| {
            format!("segment1 {{\nstart_extent = 0\nstripes = [\n\"pv0\", {extent}\n]\n}}\n")
        };
        let volumes = [0, 2].map(describe_volume).concat();
        let text =
            format!("group {{\nextent_size = 8192\npv0 {{\npe_start = 2048\n}}\n{volumes}}}");
        let (head, tail) = text.as_bytes().split_at(AREA_BYTES - TEXT_OFFSET);
        let location = [AREA_BYTES, TEXT_OFFSET, text.len()].map(|it| (it as u64).to_le_bytes());
        Self::new(self.0.len() + (9 << 20))
            .with_signature(0, LVM)
            .with_bytes(4096 + 32, location.as_flattened())
            .with_bytes(4096 + TEXT_OFFSET, head)
            .with_bytes(4096 + 512, tail)
            .with_bytes(9 << 20, &self.0)
    }
}

#[test]
fn empty_volume_and_empty_mbr_work_with_both_sizes() {
    for image in [Image::new(512), Image::new(1049088), Image::with_partition(0, 0, 0)] {
        assert_eq!(image.inspect_content(), Independent);
    }
}

#[test]
fn gpt_header_is_in_the_second_sector() {
    for expected in [Bytes512, Bytes4096] {
        let image = Image::with_partition(GPT_PROTECTIVE_TYPE, 1, u32::MAX)
            .with_bytes(expected as usize, GPT_MAGIC);
        assert_eq!(image.inspect_content(), Required(expected));
    }
}

#[test]
fn only_the_extent_of_an_mbr_proves_its_unit() {
    for (start_sector, sector_count, filesystem_offsets, expected) in [
        (63, 30_000, &[][..], Required(Bytes512)),
        (63, 100, &[63 * 512], Ambiguous { likely_size: Some(Bytes512) }),
        (2048, 100, &[2048 * 4096], Ambiguous { likely_size: Some(Bytes4096) }),
        (2048, 100, &[], Ambiguous { likely_size: Some(Bytes512) }),
        (256, 100, &[], Ambiguous { likely_size: Some(Bytes4096) }),
        (2048, 100, &[2048 * 512, 2048 * 4096], Ambiguous { likely_size: Some(Bytes512) }),
    ] {
        let image = Image::with_partition(LINUX_TYPE, start_sector, sector_count);
        let image =
            filesystem_offsets.iter().fold(image, |it, start| it.with_signature(*start, EXT));
        assert_eq!(image.inspect_content(), expected, "{start_sector} {filesystem_offsets:?}");
    }
}

#[test]
fn fat_with_an_entry_for_the_whole_disk_is_no_partition_table() {
    for (sector_bytes, expected) in [(512u16, Required(Bytes512)), (4096, Independent)] {
        let image = Image::with_partition(0x0e, 0, SIZE_BYTES as u32 / u32::from(sector_bytes))
            .with_bytes(11, &sector_bytes.to_le_bytes());
        assert_eq!(image.inspect_content(), expected);
    }
}

#[test]
fn content_can_refuse_a_record_but_never_changes_its_size() {
    use SectorSizeRecord::{Detected512, Detected4096, Requested512, Requested4096, Unknown};
    const REFUSED: u64 = 0;
    let records = [Unknown, Detected512, Requested512, Detected4096, Requested4096];
    for (evidence, expected) in [
        (Independent, [4096, 512, 512, 4096, 4096]),
        (Required(Bytes512), [512, 512, 512, REFUSED, REFUSED]),
        (Required(Bytes4096), [4096, REFUSED, REFUSED, 4096, 4096]),
        (Ambiguous { likely_size: None }, [REFUSED, 512, 512, 4096, 4096]),
        (Ambiguous { likely_size: Some(Bytes512) }, [REFUSED, 512, 512, REFUSED, 4096]),
        (Ambiguous { likely_size: Some(Bytes4096) }, [REFUSED, REFUSED, 512, 4096, 4096]),
    ] {
        let get_bytes = |it| {
            check_record(it, evidence, SIZE_BYTES as u64).map_or(REFUSED, SectorSize::get_bytes)
        };
        assert_eq!(records.map(get_bytes), expected, "{evidence:?}");
    }
}

#[test]
fn container_without_a_record_is_refused() {
    for signature in CONTAINERS {
        let evidence = Image::new(SIZE_BYTES).with_signature(0, signature).inspect_content();
        let result = check_record(SectorSizeRecord::Unknown, evidence, SIZE_BYTES as u64);
        assert!(matches!(result, Err(DeviceError::UnknownSectorSize)), "{result:?}");
    }
}

#[test]
fn content_of_a_container_shows_its_likely_size() {
    let create_luks = |json: &str| {
        Image::new(SIZE_BYTES).with_signature(0, LUKS).with_bytes(4096, json.as_bytes())
    };
    for (image, expected) in [
        (Image::new(SIZE_BYTES), None),
        (Image::with_partition(LINUX_TYPE, 2048, 100), Some(Bytes512)),
        // The array or logical volume is larger than this member.
        (Image::with_partition(LINUX_TYPE, 256, 1 << 20), Some(Bytes4096)),
        (create_luks(""), Some(Bytes512)),
        (create_luks(r#"{"sector_size":512}"#), Some(Bytes512)),
        (create_luks(r#"{"sector_size":4096}"#), None),
    ] {
        let physical_volume = image.wrap_in_lvm();
        for container in [&image.wrap_in_raid(), &physical_volume, &physical_volume.wrap_in_raid()]
        {
            assert_eq!(container.infer_container_size(), expected);
        }
    }
}

proptest! {
    #[test]
    fn no_container_field_causes_a_read_past_the_end(
        signature_index in 0..CONTAINERS.len(),
        fields in prop::array::uniform16(prop_oneof![0..5000u64, 0..1u64 << 21, any::<u64>()]),
    ) {
        let image = Image::new(1 << 20)
            .with_bytes(4096 + 8, fields.map(u64::to_le_bytes).as_flattened())
            .with_signature(0, CONTAINERS[signature_index]);
        prop_assert!(image.infer_container_size() != Some(Bytes4096));
    }

    #[test]
    fn no_partition_entry_causes_a_read_past_the_end(
        start_sector in prop_oneof![0..5000u32, any::<u32>()],
        sector_count in prop_oneof![0..20u32, any::<u32>()],
    ) {
        let evidence = Image::with_partition(LINUX_TYPE, start_sector, sector_count).inspect_content();
        prop_assert!(sector_count == 0 || start_sector < 4096 || evidence == Required(Bytes512));
    }
}
