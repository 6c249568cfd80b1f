//! The settings of one volume.

use snapdisk_api::{
    ApiError, DurabilityClass, ErrorCode, RequestId, UpdateVolumeRequest, VolumeInfo,
};
use snapdisk_catalog::{NewVolume, UserEdit, VolumeSettings};
use snapdisk_cluster::durability::decode_durability;
use snapdisk_format::Feature;
use snapdisk_format::manifest::{SectorSize, SectorSizeRecord};

use super::VolumeOperations;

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
            labels,
        } = request;
        if !labels.is_empty() {
            Box::pin(self.check_label_changes(request_id, name, &labels)).await?;
        }
        let sector_size = decode_sector_size(sector_size_bytes)?;
        if sector_size.is_some() {
            self.require_feature(
                request_id,
                name,
                Feature::FixedSectorSize,
                "a change of the sector size",
            )
            .await?;
        }
        if single_writer == Some(true) {
            self.require_feature(request_id, name, Feature::SingleWriter, "a single-writer volume")
                .await?;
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
        if labels.is_empty() {
            return self.edit_and_describe(request_id, name, UserEdit::Configure(settings)).await;
        }
        Box::pin(self.set_labels(request_id, name, labels, settings)).await
    }

    /// Refuses the request until `feature` is active. `description` names it in the error.
    pub(super) async fn require_feature(
        &self,
        request_id: RequestId,
        name: &str,
        feature: Feature,
        description: &str,
    ) -> Result<(), ApiError> {
        let store = &self.node.store;
        let check = || async {
            if !store.is_feature_active(feature) {
                // Another server may have seen the activation, and executed an earlier attempt.
                self.cluster_settings.get_settings().await?;
            }
            feature
                .require_version(store.get_format_version(), description)
                .map_err(|error| ApiError::new(ErrorCode::FailedPrecondition, error.to_string()))
        };
        self.creator.run_attempt(&self.edit_router, request_id, name, check).await
    }
}

pub(super) fn define_new_volume(name: &str, durability: Option<DurabilityClass>) -> NewVolume<'_> {
    let mut volume = NewVolume::from(name);
    volume.settings.durability = durability.map(decode_durability);
    volume
}
