//! The logical block size of a device.
//!
//! It is a property of the volume. The content never changes it, since a leftover signature would
//! then move the partitions: it can only supply a missing size, or cause a refusal.

mod containers;
mod content;
mod lvm;

use snapdisk_format::manifest::{SectorSize, SectorSizeRecord};

use self::containers::infer_container_size;
pub use self::content::{SectorEvidence, inspect_content};
use super::error::DeviceError;
use crate::nbd_gateway::NbdGateway;

/// Returns the sector size for a new device. The volume's owner refuses a `requested_size` that
/// would change the size of existing content. A snapshot accepts any, since nothing can write to it.
pub async fn select_sector_size(
    gateway: &NbdGateway,
    requested_size: Option<SectorSize>,
) -> Result<SectorSize, DeviceError> {
    let record = gateway.read_sector_size().await.map_err(DeviceError::SectorSizeRecord)?;
    let record = record.unwrap_or_default();
    if let Some(sector_size) = requested_size {
        let request = SectorSizeRecord::new(sector_size, true);
        if request != record {
            gateway.record_sector_size(request).await.map_err(DeviceError::SectorSizeRecord)?;
        }
        return Ok(sector_size);
    }
    let read = |offset, length| async move {
        let result = gateway.read_data(offset, length).await;
        result.map(Vec::from).map_err(|cause| DeviceError::UnreadableHeader { offset, cause })
    };
    let size_bytes = gateway.get_export_info().size_bytes;
    let mut evidence = inspect_content(size_bytes, read).await?;
    // Only a default size can be refused for the content of a container.
    if let SectorEvidence::Ambiguous { likely_size: likely_size @ None } = &mut evidence
        && record.get_size().is_some()
        && !record.is_requested()
    {
        *likely_size = infer_container_size(size_bytes, read).await?;
    }
    let sector_size = check_record(record, evidence, size_bytes)?;
    if record == SectorSizeRecord::Unknown {
        // The device may write an MBR or a container, which does not show its sector size.
        let request = SectorSizeRecord::new(sector_size, false);
        gateway.record_sector_size(request).await.map_err(DeviceError::SectorSizeRecord)?;
    }
    Ok(sector_size)
}

/// Returns the size of `record` unless `evidence` contradicts it, or the initial size if it has none.
fn check_record(
    record: SectorSizeRecord,
    evidence: SectorEvidence,
    volume_size_bytes: u64,
) -> Result<SectorSize, DeviceError> {
    let Some(volume_size) = record.get_size() else {
        return evidence
            .select_initial_size(volume_size_bytes)
            .ok_or(DeviceError::UnknownSectorSize);
    };
    let content_size = match evidence {
        SectorEvidence::Required(size) => size,
        SectorEvidence::Ambiguous { likely_size: Some(size) } if !record.is_requested() => size,
        _ => volume_size,
    };
    if content_size != volume_size {
        let [volume_bytes, content_bytes] = [volume_size, content_size].map(SectorSize::get_bytes);
        return Err(DeviceError::SectorSizeMismatch { volume_bytes, content_bytes });
    }
    Ok(volume_size)
}

/// The kernel cannot address a partial last sector, so a device ends before it.
pub(super) fn get_device_size_bytes(sector_size: SectorSize, volume_size_bytes: u64) -> u64 {
    let sector_bytes = sector_size.get_bytes();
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

#[cfg(test)]
mod tests;
