//! The content of the fixtures' volumes. The stored fixtures depend on every value in this file.

use Fill::{Counter, Incompressible, Trim};
use snapdisk_format::manifest::SectorSizeRecord;

pub const VOLUME_SIZE_BYTES: u32 = (2 << 20) + 512;
pub const GATEWAY_HOLDER: &str = "gateway";
const BLOCK: u32 = 4096;

/// One write or trim.
pub struct Patch {
    pub offset: u32,
    pub length: u32,
    pub fill: Fill,
}

pub enum Fill {
    /// Compressible, and different in each 512 bytes.
    Counter(u8),
    Incompressible,
    Trim,
}

pub const FIRST: &[Patch] = &[
    Patch::new(0, 20 * BLOCK, Counter(1)),
    Patch::new(70 * BLOCK, 2 * BLOCK, Incompressible),
    Patch::new(300 * BLOCK + 100, 5000, Counter(2)),
    Patch::new(512 * BLOCK, 512, Counter(3)),
];
pub const SECOND: &[Patch] =
    &[Patch::new(5 * BLOCK, 3 * BLOCK, Counter(4)), Patch::new(BLOCK, 2 * BLOCK, Trim)];
pub const THIRD: &[Patch] = &[Patch::new(200 * BLOCK, 4 * BLOCK, Counter(5))];
pub const FORK_CHECKPOINTED: &[Patch] = &[Patch::new(10 * BLOCK, 2 * BLOCK, Counter(6))];
/// Each is flushed by itself, and so takes one log entry. The third is a bulk write.
pub const FORK_LOGGED: &[Patch] = &[
    Patch::new(11 * BLOCK, BLOCK, Counter(7)),
    Patch::new(12 * BLOCK + 7, 9, Counter(8)),
    Patch::new(400 * BLOCK, 16 * BLOCK, Counter(9)),
    Patch::new(401 * BLOCK, BLOCK, Incompressible),
    Patch::new(15 * BLOCK, 3 * BLOCK, Trim),
    Patch::new(11 * BLOCK, BLOCK, Counter(10)),
    Patch::new(450 * BLOCK, BLOCK, Counter(11)),
    Patch::new(451 * BLOCK, BLOCK, Counter(12)),
];
pub const ATTACHED_LOGGED: &[Patch] =
    &[Patch::new(0, BLOCK, Counter(13)), Patch::new(512, 512, Counter(14))];
/// Leaves most of the segments of `FIRST` without a live block, and one partly live.
pub const SPARSE: &[Patch] = &[Patch::new(BLOCK, 18 * BLOCK, Trim)];
pub const PATCH_AFTER_UPGRADE: &[Patch] = &[Patch::new(6 * BLOCK + 512, 2 * BLOCK, Counter(15))];

/// Each export, with the writes that make up its content.
pub const EXPORTS: [(&str, &[&[Patch]]); 6] = [
    ("base@first", &[FIRST]),
    ("base", &[FIRST, SECOND, THIRD]),
    ("fork-of-deleted-snapshot", &[FIRST, SECOND]),
    ("fork@checkpointed", &[FIRST, FORK_CHECKPOINTED]),
    ("fork", &[FIRST, FORK_CHECKPOINTED, FORK_LOGGED]),
    ("attached", &[FIRST, SECOND, THIRD, ATTACHED_LOGGED]),
];

/// From version 2. The writes of `SECOND` are only in the tail of a replicated log.
pub const REPLICATED_EXPORT: (&str, &[&[Patch]]) = ("replicated", &[FIRST, SECOND]);

/// From version 4.
pub const VERSION_4_EXPORTS: [(&str, &[&[Patch]]); 3] = [
    (COMPACTED_VOLUME, &[FIRST, SPARSE]),
    (TENANT_VOLUME, &[FIRST, THIRD]),
    (WORKSPACE_VOLUME, &[FIRST, SECOND, THIRD]),
];
pub const COMPACTED_VOLUME: &str = "compacted";
pub const TENANT_VOLUME: &str = "labelled";
pub const WORKSPACE_VOLUME: &str = "workspace";
/// From version 4: `FIRST`, the snapshot `first` and `SECOND`, from another cluster's backup.
pub const RESTORED_VOLUME: &str = "restored";

/// From version 4: a deleted volume, with a held snapshot of `FIRST`.
pub const HELD_VOLUME: &str = "held";
/// From version 3: deleted volumes, each with a leased snapshot of `FIRST`.
pub const LEASED_VOLUME: &str = "leased";
pub const FORCE_DELETED_VOLUME: &str = "force-deleted";
/// From version 3: a volume, and a snapshot of it from before a change of its sector size.
pub const SECTOR_SIZES: [(&str, SectorSizeRecord); 2] =
    [("device", SectorSizeRecord::Requested512), ("device@first", SectorSizeRecord::Detected4096)];

impl Patch {
    const fn new(offset: u32, length: u32, fill: Fill) -> Self {
        Self { offset, length, fill }
    }

    pub fn generate_bytes(&self) -> Vec<u8> {
        let Self { offset, length, fill } = self;
        let generate_byte = |position: u32| match fill {
            Counter(tag) if position.is_multiple_of(2) => *tag,
            Counter(_) => (position / 512) as u8,
            // A CRC alone is linear, so its bytes would repeat often enough to compress.
            Incompressible => {
                crc_fast::crc32_iscsi(&u64::from(position).pow(3).to_le_bytes()) as u8
            }
            Trim => 0,
        };
        (*offset..offset + length).map(generate_byte).collect()
    }
}

/// Returns the content of an empty volume after the writes.
pub fn apply_patches(groups: &[&[Patch]]) -> Vec<u8> {
    let mut content = vec![0; VOLUME_SIZE_BYTES as usize];
    for patch in groups.iter().copied().flatten() {
        let bytes = patch.generate_bytes();
        content[patch.offset as usize..][..bytes.len()].copy_from_slice(&bytes);
    }
    content
}
