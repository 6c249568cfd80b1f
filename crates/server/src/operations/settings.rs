//! The settings of one volume.

use snapdisk_api::{
    ApiError, DurabilityClass, ErrorCode, RequestId, UpdateVolumeRequest, VolumeInfo,
};
use snapdisk_catalog::{NewVolume, UserEdit, VolumeSettings};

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

impl VolumeOperations {
    /// A change of the durability class stalls the volume's clients like a move.
    pub async fn update_volume(
        &self,
        request_id: RequestId,
        name: &str,
        request: UpdateVolumeRequest,
    ) -> Result<VolumeInfo, ApiError> {
        self.require_current_format(request_id, name, "a change of a volume's settings").await?;
        let UpdateVolumeRequest { durability, max_iops, max_bandwidth } = request;
        validate_limit("max_iops", max_iops, MIN_IOPS_LIMIT)?;
        validate_limit("max_bandwidth", max_bandwidth, MIN_BANDWIDTH_LIMIT)?;
        let settings = VolumeSettings {
            durability: durability.map(decode_durability),
            max_iops,
            max_bandwidth,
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
            self.require_current_format(request_id, name, "durability `replicated`").await?;
        }
        let mut volume = NewVolume::from(name);
        volume.settings.durability = durability.map(decode_durability);
        Ok(volume)
    }

    /// A server of format version 1 would drop the settings from a manifest that it rewrites.
    async fn require_current_format(
        &self,
        request_id: RequestId,
        name: &str,
        feature: &str,
    ) -> Result<(), ApiError> {
        let store = &self.node.store;
        let check = || async {
            if !store.is_format_active(2) {
                // Another server may have seen the activation, and executed an earlier attempt.
                self.cluster_settings.get_settings().await?;
            }
            if store.is_format_active(2) {
                return Ok(());
            }
            let message = format!(
                "{feature} needs format version 2, but version {} is active; `snapdisk status` \
                 names the servers to upgrade",
                store.get_format_version()
            );
            Err(ApiError::new(ErrorCode::FailedPrecondition, message))
        };
        self.creator.run_attempt(&self.edit_router, request_id, name, check).await
    }
}
