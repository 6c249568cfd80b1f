//! The sector size for which the block devices inside LUKS, LVM or RAID appear to be made.

use bytes::Buf;
use futures::future::try_join_all;
use snapdisk_format::manifest::SectorSize;

use super::content::{
    HEADER_BYTES, Header, LUKS, LVM, RAID_MAGIC, SectorEvidence, inspect_content,
};
use super::lvm;

/// Covers LUKS in a logical volume on RAID.
const MAX_NESTING_DEPTH: usize = 3;
/// The inner devices that are inspected at each level.
const MAX_DEVICE_COUNT: usize = 64;
/// `data_offset` of a RAID superblock of version 1, in units of 512 bytes.
const RAID_DATA_OFFSET: usize = 128;
/// In the JSON area of LUKS2. LUKS1 always encrypts in units of 512 bytes.
const LUKS_LARGE_SECTORS: &[u8] = br#""sector_size":4096"#;

/// `read` takes an offset and a length within `size_bytes`. Returns `None` if no content that it can
/// find depends on the sector size.
pub(super) async fn infer_container_size<E, F: Future<Output = Result<Vec<u8>, E>>>(
    size_bytes: u64,
    read: impl Fn(u64, u32) -> F,
) -> Result<Option<SectorSize>, E> {
    // An inner device can continue on other volumes.
    let read_padded = async |offset: u64, length: u32| {
        let mut bytes = match size_bytes.saturating_sub(offset).min(length.into()) {
            0 => Vec::new(),
            available_bytes => read(offset, available_bytes as u32).await?,
        };
        bytes.resize(length as usize, 0);
        Ok(bytes)
    };
    let mut containers = vec![0_u64];
    for _ in 0..MAX_NESTING_DEPTH {
        let mut devices = Vec::new();
        for start in std::mem::take(&mut containers) {
            let header = Header(read_padded(start, HEADER_BYTES as u32).await?);
            if header.has_signature(LUKS) {
                // Its content is hidden. cryptsetup selects the sector size of the disk below it.
                if !header.0.windows(LUKS_LARGE_SECTORS.len()).any(|it| it == LUKS_LARGE_SECTORS) {
                    return Ok(Some(SectorSize::Bytes512));
                }
            } else if header.has_signature(LVM) {
                let mut text = Vec::new();
                for (offset, length) in lvm::locate_metadata(&header.0, size_bytes - start) {
                    text.extend(read_padded(start + offset, length).await?);
                }
                let text = String::from_utf8_lossy(&text);
                let offsets = lvm::list_volume_offsets(&text, size_bytes - start);
                devices.extend(offsets.into_iter().map(|offset| start + offset));
            } else {
                let offset = find_raid_data(&header).filter(|it| *it < size_bytes - start);
                devices.extend(offset.map(|offset| start + offset));
            }
        }
        devices.truncate(MAX_DEVICE_COUNT);
        let inspect_device = |&start: &u64| {
            inspect_content(u64::MAX, move |offset, length| read_padded(start + offset, length))
        };
        let results = try_join_all(devices.iter().map(inspect_device)).await?;
        for (start, evidence) in devices.into_iter().zip(results) {
            match evidence {
                SectorEvidence::Independent => {}
                SectorEvidence::Ambiguous { likely_size: None } => containers.push(start),
                SectorEvidence::Ambiguous { likely_size: Some(size) }
                | SectorEvidence::Required(size) => return Ok(Some(size)),
            }
        }
    }
    Ok(None)
}

/// Returns the offset at which a member has the start of its array, if it is a mirror or the first one.
fn find_raid_data(header: &Header) -> Option<u64> {
    let superblock = [0, 4096].into_iter().find(|it| header.has_signature((*it, RAID_MAGIC)))?;
    (&header.0[superblock + RAID_DATA_OFFSET..]).get_u64_le().checked_mul(512)
}
