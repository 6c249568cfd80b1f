//! The settings of one volume.

use snapdisk_api::{
    ApiError, DurabilityClass, ErrorCode, RequestId, UpdateVolumeRequest, VolumeInfo,
};
use snapdisk_catalog::{NewVolume, UserEdit, VolumeSettings};
use snapdisk_format::Feature;
use snapdisk_format::manifest::{SectorSize, SectorSizeRecord};

use super::VolumeOperations;
use crate::durability::decode_durability;

/// Lower limits could make a gateway's queue outlast its default stall timeout.
const MIN_IOPS_LIMIT: u64 = 50;
const MIN_BANDWIDTH_LIMIT: u64 = 1 << 20;

fn validate_limit(name: &str, value: Option<u64>, minimum: u64) -> Result<(), ApiError> {
    let Some(value) = value.filter(|value| (1..minimum).contains(value)) else { return Ok(()) };
    let message = format!("{name} is {value}, but must be at least {minimum}, or 0 for no limit");
    Err(ApiError::new(ErrorCode::InvalidArgument, message))
}

pub(super) fn decode_sector_size(bytes: Option<u64>) -> Result<Option<SectorSizeRecord>, ApiError> {
    match bytes.map(SectorSize::from_bytes).transpose() {
        Ok(size) => Ok(size.map(|size| SectorSizeRecord::new(size, true))),
        Err(error) => Err(ApiError::new(ErrorCode::InvalidArgument, error.to_string())),
    }
}

impl VolumeOperations {
    /// A change of the durability class stalls the volume's clients like a move.
    pub async fn update_volume(
        &self,
        request_id: RequestId,
        name: &str,
        request: UpdateVolumeRequest,
    ) -> Result<VolumeInfo, ApiError> {
        let UpdateVolumeRequest {
            durability,
            sector_size_bytes,
            max_iops,
            max_bandwidth,
            single_writer,
        } = request;
        let sector_size = decode_sector_size(sector_size_bytes)?;
        self.require_format(request_id, name, 2, "a change of a volume's settings").await?;
        if sector_size.is_some() {
            let version = Feature::FixedSectorSize.get_format_version();
            self.require_format(request_id, name, version, "a change of the sector size").await?;
        }
        if single_writer == Some(true) {
            let version = Feature::SingleWriter.get_format_version();
            self.require_format(request_id, name, version, "a single-writer volume").await?;
        }
        validate_limit("max_iops", max_iops, MIN_IOPS_LIMIT)?;
        validate_limit("max_bandwidth", max_bandwidth, MIN_BANDWIDTH_LIMIT)?;
        let settings = VolumeSettings {
            durability: durability.map(decode_durability),
            sector_size,
            max_iops,
            max_bandwidth,
            is_single_writer: single_writer,
        };
        self.edit_and_describe(request_id, name, UserEdit::Configure(settings)).await
    }

    pub(super) async fn define_new_volume<'a>(
        &self,
        request_id: RequestId,
        name: &'a str,
        durability: Option<DurabilityClass>,
    ) -> Result<NewVolume<'a>, ApiError> {
        if durability == Some(DurabilityClass::Replicated) {
            self.require_format(request_id, name, 2, "durability `replicated`").await?;
        }
        let mut volume = NewVolume::from(name);
        volume.settings.durability = durability.map(decode_durability);
        Ok(volume)
    }

    /// A server of a format before `version` would ignore or drop the setting `feature`.
    async fn require_format(
        &self,
        request_id: RequestId,
        name: &str,
        version: u16,
        feature: &str,
    ) -> Result<(), ApiError> {
        let store = &self.node.store;
        let check = || async {
            if store.get_format_version() < version {
                // Another server may have seen the activation, and executed an earlier attempt.
                self.cluster_settings.get_settings().await?;
            }
            if store.get_format_version() >= version {
                return Ok(());
            }
            let message = format!(
                "{feature} needs format version {version}, but version {} is active; \
                 `snapdisk status` names the servers to upgrade",
                store.get_format_version()
            );
            Err(ApiError::new(ErrorCode::FailedPrecondition, message))
        };
        self.creator.run_attempt(&self.edit_router, request_id, name, check).await
    }
}
