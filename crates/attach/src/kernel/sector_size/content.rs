//! What the content of a volume or image shows about the sector size that it was made for.
//!
//! A partition table counts in sectors, and a filesystem cannot be mounted if its own unit is
//! smaller than a sector.

use bytes::Buf;
use snapdisk_format::manifest::SectorSize::{self, Bytes512, Bytes4096};

/// Covers every signature below.
pub(super) const HEADER_BYTES: u64 = 68 << 10;

/// A magic number and its offset from the start of a volume or partition.
pub(super) type Signature = (usize, &'static [u8]);

/// Ends an MBR, an extended partition's table, and the boot sector of FAT, exFAT and NTFS.
pub(super) const BOOT_SECTOR: Signature = (510, &[0x55, 0xaa]);
const BTRFS: Signature = (0x10040, b"_BHRfS_M");
const EXFAT: Signature = (3, b"EXFAT   ");
pub(super) const EXT: Signature = (1080, &[0x53, 0xef]);
const ISO_9660: Signature = (0x8001, b"CD001");
pub(super) const LUKS: Signature = (0, b"LUKS\xba\xbe");
pub(super) const LVM: Signature = (512, b"LABELONE");
pub(super) const RAID_MAGIC: &[u8] = &[0xfc, 0x4e, 0x2b, 0xa9];
const SWAP: Signature = (4086, b"SWAPSPACE2");
const XFS: Signature = (0, b"XFSB");
const FILESYSTEMS: [Signature; 6] = [BOOT_SECTOR, BTRFS, EXT, ISO_9660, SWAP, XFS];
/// These hold block devices that inherit their sector size. With RAID metadata other than 1.1 and
/// 1.2, the array's content starts at offset 0.
pub(super) const CONTAINERS: [Signature; 4] = [LUKS, LVM, (0, RAID_MAGIC), (4096, RAID_MAGIC)];

pub(super) const GPT_MAGIC: &[u8] = b"EFI PART";
pub(super) const GPT_PROTECTIVE_TYPE: u8 = 0xee;
const MBR_ENTRIES_OFFSET: usize = 446;
const MBR_ENTRY_BYTES: usize = 16;
/// Where partitioning tools start the first partition by default.
const DEFAULT_PARTITION_OFFSET: u64 = 1 << 20;
/// `s_log_block_size`: the block size is 1 KiB shifted left by this field.
const EXT_BLOCK_SHIFT_OFFSET: usize = 1048;
/// `BytesPerSectorShift`.
const EXFAT_SECTOR_SHIFT_OFFSET: usize = 108;
/// `sb_sectsize`.
const XFS_SECTOR_SIZE_OFFSET: usize = 102;
/// `BPB_BytsPerSec` of FAT and NTFS.
const BOOT_SECTOR_SIZE_OFFSET: usize = 11;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SectorEvidence {
    /// No known structure depends on the sector size.
    Independent,
    Required(SectorSize),
    /// An MBR fits with both sizes, or a container may hide a partition table. [`inspect_content`] gives
    /// only an MBR a `likely_size`, which is wrong after a leftover signature or with an unusual alignment.
    Ambiguous {
        likely_size: Option<SectorSize>,
    },
}

use SectorEvidence::{Ambiguous, Independent, Required};

impl SectorEvidence {
    /// Returns the sector size for content of `size_bytes` that has none, or `None` if the content
    /// may depend on a size that it does not prove.
    pub fn select_initial_size(self, size_bytes: u64) -> Option<SectorSize> {
        match self {
            Independent => Some(SectorSize::get_default(size_bytes)),
            Required(sector_size) => Some(sector_size),
            Ambiguous { .. } => None,
        }
    }
}

/// `read` takes an offset and a length within `size_bytes`.
pub async fn inspect_content<E, F: Future<Output = Result<Vec<u8>, E>>>(
    size_bytes: u64,
    read: impl Fn(u64, u32) -> F,
) -> Result<SectorEvidence, E> {
    let read_header = async |offset: u64| {
        let mut bytes = read(offset, HEADER_BYTES.min(size_bytes - offset) as u32).await?;
        bytes.resize(HEADER_BYTES as usize, 0);
        Ok(Header(bytes))
    };
    let header = read_header(0).await?;
    let partitions = header.list_partitions();
    if partitions.is_empty() {
        return Ok(header.inspect_unpartitioned_content());
    } else if partitions.iter().any(|partition| partition.kind == GPT_PROTECTIVE_TYPE) {
        // The entries of a table for 512-byte sectors overwrite an older header at offset 4096.
        let has_large_sectors = header.has_signature((4096, GPT_MAGIC));
        return Ok(Required(if has_large_sectors { Bytes4096 } else { Bytes512 }));
    } else if partitions.iter().any(|it| it.end_sector * Bytes4096.get_bytes() > size_bytes) {
        return Ok(Required(Bytes512));
    }
    let mut likely_sizes = Vec::new();
    for size in [Bytes512, Bytes4096] {
        for partition in &partitions {
            let header = read_header(partition.start_sector * size.get_bytes()).await?;
            if FILESYSTEMS.into_iter().chain(CONTAINERS).any(|it| header.has_signature(it)) {
                likely_sizes.push(size);
                break;
            }
        }
    }
    let has_default_offset =
        |it: &Partition| it.start_sector * Bytes4096.get_bytes() == DEFAULT_PARTITION_OFFSET;
    let likely_size = match likely_sizes[..] {
        [size] => size,
        _ if partitions.iter().any(has_default_offset) => Bytes4096,
        // Nearly all disk images are made for 512-byte sectors.
        _ => Bytes512,
    };
    Ok(Ambiguous { likely_size: Some(likely_size) })
}

/// The first [`HEADER_BYTES`] of a volume or partition, padded with zeros.
pub(super) struct Header(pub Vec<u8>);

struct Partition {
    kind: u8,
    start_sector: u64,
    end_sector: u64,
}

impl Header {
    pub fn has_signature(&self, (offset, magic): Signature) -> bool {
        self.0[offset..].starts_with(magic)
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

    fn inspect_unpartitioned_content(&self) -> SectorEvidence {
        if CONTAINERS.into_iter().any(|it| self.has_signature(it)) {
            return Ambiguous { likely_size: None };
        }
        let has_small_units = self.has_signature(ISO_9660)
            || self.has_signature(BOOT_SECTOR)
                && matches!((&self.0[BOOT_SECTOR_SIZE_OFFSET..]).get_u16_le(), 512 | 1024 | 2048)
            || self.has_signature(EXFAT) && self.0[EXFAT_SECTOR_SHIFT_OFFSET] < 12
            || self.has_signature(EXT) && (&self.0[EXT_BLOCK_SHIFT_OFFSET..]).get_u32_le() < 2
            || self.has_signature(XFS) && (&self.0[XFS_SECTOR_SIZE_OFFSET..]).get_u16() < 4096;
        if has_small_units { Required(Bytes512) } else { Independent }
    }
}
