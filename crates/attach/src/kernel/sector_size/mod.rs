//! The logical block size of a device, and its detection from the volume's content.
//!
//! A partition table counts in sectors, and a filesystem cannot be mounted if its own unit is
//! smaller than a sector. Everything else gets 4 KiB sectors, with which no write has to read.

mod lvm;

use std::str::FromStr;

use bytes::{Buf, Bytes};
use snapdisk_format::manifest::SectorSizeRecord;

use super::error::DeviceError;
use crate::nbd_gateway::NbdGateway;

/// Covers every signature below.
const HEADER_BYTES: u64 = 68 << 10;

/// A magic number and its offset from the start of a volume or partition.
type Signature = (usize, &'static [u8]);

/// Ends an MBR, an extended partition's table, and the boot sector of FAT, exFAT and NTFS.
const BOOT_SECTOR: Signature = (510, &[0x55, 0xaa]);
const BTRFS: Signature = (0x10040, b"_BHRfS_M");
const EXT: Signature = (1080, &[0x53, 0xef]);
const ISO_9660: Signature = (0x8001, b"CD001");
const LUKS: Signature = (0, b"LUKS\xba\xbe");
const LVM: Signature = (512, b"LABELONE");
const RAID: Signature = (4096, &[0xfc, 0x4e, 0x2b, 0xa9]);
const SWAP: Signature = (4086, b"SWAPSPACE2");
const XFS: Signature = (0, b"XFSB");
const SIGNATURES: [Signature; 9] = [BOOT_SECTOR, BTRFS, EXT, ISO_9660, LUKS, LVM, RAID, SWAP, XFS];

const GPT_MAGIC: &[u8] = b"EFI PART";
const GPT_PROTECTIVE_TYPE: u8 = 0xee;
const MBR_ENTRIES_OFFSET: usize = 446;
const MBR_ENTRY_BYTES: usize = 16;
/// `s_log_block_size`: the block size is 1 KiB shifted left by this field.
const EXT_BLOCK_SHIFT_OFFSET: usize = 1048;
/// `sb_sectsize`.
const XFS_SECTOR_SIZE_OFFSET: usize = 102;
/// `BPB_BytsPerSec` of FAT and NTFS.
const BOOT_SECTOR_SIZE_OFFSET: usize = 11;
/// `level` and `data_offset`, in 512-byte units, of `struct mdp_superblock_1`.
const RAID_LEVEL_OFFSET: usize = RAID.0 + 72;
const RAID_DATA_SECTOR_OFFSET: usize = RAID.0 + 128;
const RAID_MIRROR_LEVEL: u32 = 1;
/// Part of a segment in the JSON metadata of LUKS2.
const LUKS_LARGE_SECTOR_FIELD: &[u8] = br#""sector_size":4096"#;
/// Part of a thin logical volume in the metadata of LVM.
const LVM_THIN_SEGMENT_FIELD: &str = r#"type = "thin""#;
/// Where partitioning tools start the first partition.
const DEFAULT_PARTITION_OFFSET: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum SectorSize {
    Bytes512 = 512,
    Bytes4096 = 4096,
}

/// The sector size that a volume's content indicates.
#[derive(Clone, Copy)]
enum Detection {
    Certain(SectorSize),
    /// A partition table may count in the other size.
    Probable(SectorSize),
}

use Detection::{Certain, Probable};
use SectorSize::{Bytes512, Bytes4096};

impl FromStr for SectorSize {
    type Err = DeviceError;

    fn from_str(text: &str) -> Result<Self, DeviceError> {
        match text {
            "512" => Ok(Bytes512),
            "4096" => Ok(Bytes4096),
            _ => Err(DeviceError::InvalidSectorSize(text.to_owned())),
        }
    }
}

impl SectorSize {
    pub fn get_bytes(self) -> u64 {
        self as u64
    }

    /// The kernel cannot address a partial last sector, so a device ends before it.
    pub(super) fn get_device_size_bytes(self, volume_size_bytes: u64) -> u64 {
        let sector_bytes = self.get_bytes();
        let excluded_bytes = volume_size_bytes % sector_bytes;
        if excluded_bytes > 0 {
            tracing::warn!(
                volume_size_bytes,
                sector_bytes,
                excluded_bytes,
                "the device excludes the volume's partial last sector"
            );
        }
        volume_size_bytes - excluded_bytes
    }
}

/// Returns `requested_size`, or else the sector size that the content of `gateway` was made for. The
/// volume records it before the device can write a container that hides it. Also returns the
/// replaced record, which the caller must restore if it connects no device.
pub async fn select_sector_size(
    gateway: &NbdGateway,
    requested_size: Option<SectorSize>,
) -> Result<(SectorSize, Option<SectorSizeRecord>), DeviceError> {
    let read = async |offset, length| {
        let result = gateway.read_data(offset, length).await;
        result.map_err(|cause| DeviceError::UnreadableHeader { offset, cause })
    };
    let previous = gateway.read_sector_size().await.map_err(DeviceError::SectorSizeRecord)?;
    let (sector_size, is_requested) = match requested_size {
        Some(sector_size) => (sector_size, true),
        None => {
            let detection = probe_content(gateway.get_export_info().size_bytes, read).await?;
            resolve_detection(detection, previous.unwrap_or_default())?
        }
    };
    let record = create_record(sector_size, is_requested);
    let replaced_record = previous.filter(|&previous| previous != record);
    if replaced_record.is_some() {
        gateway.record_sector_size(record).await.map_err(DeviceError::SectorSizeRecord)?;
    }
    Ok((sector_size, replaced_record))
}

fn create_record(sector_size: SectorSize, is_requested: bool) -> SectorSizeRecord {
    match (sector_size, is_requested) {
        (Bytes512, false) => SectorSizeRecord::Detected512,
        (Bytes4096, false) => SectorSizeRecord::Detected4096,
        (Bytes512, true) => SectorSizeRecord::Requested512,
        (Bytes4096, true) => SectorSizeRecord::Requested4096,
    }
}

/// Also returns whether the result is a size that the user has requested earlier.
fn resolve_detection(
    detection: Detection,
    previous: SectorSizeRecord,
) -> Result<(SectorSize, bool), DeviceError> {
    match (detection, previous) {
        (Certain(size), _) | (Probable(size), SectorSizeRecord::Unknown) => Ok((size, false)),
        (Probable(_), SectorSizeRecord::Requested512) => Ok((Bytes512, true)),
        (Probable(_), SectorSizeRecord::Requested4096) => Ok((Bytes4096, true)),
        (Probable(size), _) if previous == create_record(size, false) => Ok((size, false)),
        // The content was either created on the previous device, or copied to it from an image.
        (Probable(Bytes512), _) => {
            Err(DeviceError::UncertainSectorSize { previous_bytes: 4096, other_bytes: 512 })
        }
        (Probable(Bytes4096), _) => {
            Err(DeviceError::UncertainSectorSize { previous_bytes: 512, other_bytes: 4096 })
        }
    }
}

/// `read` takes an offset and a length.
async fn probe_content(
    size_bytes: u64,
    read: impl AsyncFn(u64, u32) -> Result<Bytes, DeviceError>,
) -> Result<Detection, DeviceError> {
    let read_header = async |offset: u64| {
        let length = HEADER_BYTES.min(size_bytes - offset) as u32;
        let mut bytes = Vec::from(read(offset, length).await?);
        bytes.resize(HEADER_BYTES as usize, 0);
        Ok::<_, DeviceError>(Header(bytes))
    };
    let header = read_header(0).await?;
    // dm-crypt refuses a device that ends within one of its sectors.
    if header.has_large_encryption_sectors() {
        return Ok(Certain(Bytes4096));
    }
    let mut is_opaque = header.has_signature(LUKS);
    let mut table_size = probe_table(&header, size_bytes, true, &read_header).await?;
    // An array has the largest sectors of its members, and the kernel reads its table in that unit.
    if table_size.is_none()
        && let Some((data_offset, is_mirror)) = header.locate_raid_data()
        && data_offset < size_bytes
    {
        let read_array = async |offset| read_header(data_offset + offset).await;
        let array_header = read_array(0).await?;
        is_opaque |= array_header.is_container();
        table_size =
            probe_table(&array_header, size_bytes - data_offset, is_mirror, &read_array).await?;
    }
    // Its other logical volumes may need small sectors.
    if table_size.is_none() && header.has_signature(LVM) {
        let mut text = Vec::new();
        for (offset, length) in lvm::locate_metadata(&header.0, size_bytes) {
            text.extend_from_slice(&read(offset, length).await?);
        }
        let check_volume = async |start| {
            let read_volume = async |offset| read_header(start + offset).await;
            let volume_header = read_volume(0).await?;
            match probe_table(&volume_header, size_bytes - start, true, &read_volume).await {
                Ok(Some(Certain(Bytes4096) | Probable(Bytes4096))) => {
                    Err(DeviceError::LogicalVolumeTable { offset: start })
                }
                Ok(Some(Probable(_))) | Err(DeviceError::AmbiguousSectorSize { .. }) => Ok(true),
                Ok(_) => Ok(volume_header.is_container()),
                Err(error) => Err(error),
            }
        };
        let text = String::from_utf8_lossy(&text);
        let checks = lvm::list_volume_offsets(&text, size_bytes).into_iter().map(check_volume);
        is_opaque |= futures::future::try_join_all(checks).await?.contains(&true)
            || text.contains(LVM_THIN_SEGMENT_FIELD);
    }
    let is_aligned = size_bytes.is_multiple_of(4096) && !header.may_need_small_sectors();
    let size = if is_aligned { Bytes4096 } else { Bytes512 };
    Ok(table_size.unwrap_or(if is_opaque { Probable(size) } else { Certain(size) }))
}

/// Returns the unit of the partition table in `header`, if there is one. Unless `is_contiguous`, the
/// partitions are spread over several volumes.
async fn probe_table(
    header: &Header,
    size_bytes: u64,
    is_contiguous: bool,
    read_header: &impl AsyncFn(u64) -> Result<Header, DeviceError>,
) -> Result<Option<Detection>, DeviceError> {
    let partitions = header.list_partitions();
    if partitions.iter().any(|partition| partition.kind == GPT_PROTECTIVE_TYPE) {
        // The entries of a table for 512-byte sectors overwrite an older header at offset 4096.
        let has_large_sectors = header.has_signature((4096, GPT_MAGIC));
        return Ok(Some(Certain(if has_large_sectors { Bytes4096 } else { Bytes512 })));
    }
    let is_within_volume = |sector_size: SectorSize| {
        partitions.iter().all(|it| it.end_sector * sector_size.get_bytes() <= size_bytes)
    };
    let Some(first_sector) = partitions.iter().map(|partition| partition.start_sector).min() else {
        return Ok(None);
    };
    if !is_contiguous {
        return Err(DeviceError::AmbiguousSectorSize { first_sector });
    } else if !is_within_volume(Bytes4096) {
        return Ok(Some(Certain(Bytes512)));
    }
    // An MBR does not record its unit. Partitions with known content show it, or else alignment.
    let collect_evidence = async |sector_size: SectorSize| {
        let mut known_count = 0;
        for partition in &partitions {
            let header = read_header(partition.start_sector * sector_size.get_bytes()).await?;
            known_count += usize::from(SIGNATURES.into_iter().any(|it| header.has_signature(it)));
        }
        let first_offset = first_sector * sector_size.get_bytes();
        Ok::<_, DeviceError>((known_count, first_offset == DEFAULT_PARTITION_OFFSET))
    };
    match (collect_evidence(Bytes512).await?, collect_evidence(Bytes4096).await?) {
        ((1.., _), (0, _)) => Ok(Some(Certain(Bytes512))),
        ((0, _), (1.., _)) => Ok(Some(Certain(Bytes4096))),
        ((0, true), (0, _)) => Ok(Some(Probable(Bytes512))),
        ((0, _), (0, true)) => Ok(Some(Probable(Bytes4096))),
        _ => Err(DeviceError::AmbiguousSectorSize { first_sector }),
    }
}

/// The first [`HEADER_BYTES`] of a volume or partition, padded with zeros.
struct Header(Vec<u8>);

struct Partition {
    kind: u8,
    start_sector: u64,
    end_sector: u64,
}

impl Header {
    fn has_signature(&self, (offset, magic): Signature) -> bool {
        self.0[offset..].starts_with(magic)
    }

    fn has_large_encryption_sectors(&self) -> bool {
        let mut fields = self.0.windows(LUKS_LARGE_SECTOR_FIELD.len());
        self.has_signature(LUKS) && fields.any(|it| it == LUKS_LARGE_SECTOR_FIELD)
    }

    /// Reports whether it holds block devices that inherit its sector size.
    fn is_container(&self) -> bool {
        [LUKS, LVM, RAID].into_iter().any(|it| self.has_signature(it))
            && !self.has_large_encryption_sectors()
    }

    /// Returns the entries of an MBR that are in use.
    fn list_partitions(&self) -> Vec<Partition> {
        let entries = self.0[MBR_ENTRIES_OFFSET..BOOT_SECTOR.0].chunks(MBR_ENTRY_BYTES);
        // As in the kernel, the boot indicators distinguish a table from a filesystem's boot code.
        let is_table = self.has_signature(BOOT_SECTOR)
            && entries.clone().all(|entry| matches!(entry[0], 0 | 0x80));
        let partitions = entries.map(|entry| {
            let start_sector = u64::from((&entry[8..]).get_u32_le());
            let sector_count = u64::from((&entry[12..]).get_u32_le());
            Partition { kind: entry[4], start_sector, end_sector: start_sector + sector_count }
        });
        // `mkfs.vfat` describes a whole disk by an entry that starts at sector 0.
        partitions.filter(|it| is_table && (1..it.end_sector).contains(&it.start_sector)).collect()
    }

    /// Returns the offset of a RAID member's data, and whether that is the whole array's content.
    fn locate_raid_data(&self) -> Option<(u64, bool)> {
        let data_sector = (&self.0[RAID_DATA_SECTOR_OFFSET..]).get_u64_le();
        let is_mirror = (&self.0[RAID_LEVEL_OFFSET..]).get_u32_le() == RAID_MIRROR_LEVEL;
        self.has_signature(RAID).then_some((data_sector.saturating_mul(512), is_mirror))
    }

    /// A filesystem that was made for 4 KiB sectors also works with smaller ones, so a container, whose
    /// filesystems are not visible here, counts.
    fn may_need_small_sectors(&self) -> bool {
        [ISO_9660, LUKS, LVM, RAID].into_iter().any(|it| self.has_signature(it))
            || self.has_signature(BOOT_SECTOR)
                && (&self.0[BOOT_SECTOR_SIZE_OFFSET..]).get_u16_le() != 4096
            || self.has_signature(EXT) && (&self.0[EXT_BLOCK_SHIFT_OFFSET..]).get_u32_le() < 2
            || self.has_signature(XFS) && (&self.0[XFS_SECTOR_SIZE_OFFSET..]).get_u16() < 4096
    }
}

#[cfg(test)]
mod tests;
