//! Frees the device of the gateway that `attach --force` has replaced.

use snapdisk_attach::kernel::{DeviceError, DevicePath, Driver, list_connected_devices};
use snapdisk_protocol::gateway::Export;

use crate::error::Result;
use crate::record::RecordDirectory;
use crate::status::{GatewayStatus, get_status_directory, is_status_in_use};

/// Disconnects `path` only if its status proves that it served the volume or snapshot of `export`.
/// A name proves nothing, since another cluster may have it too.
pub(super) async fn free_replaced_device(
    driver: &Driver,
    records: &RecordDirectory,
    path: DevicePath,
    export: Export,
) -> Result<()> {
    let directory = get_status_directory(&records.get_status_path(), &path.to_string());
    let Some(status) = GatewayStatus::read_from(&directory) else { return Ok(()) };
    let is_dead = !is_status_in_use(&directory)?;
    let is_replaced = match (status.export, export) {
        (Export::Volume { volume: previous, .. }, Export::Volume { volume, .. }) => {
            previous == volume
        }
        // The attachments of a snapshot do not end each other.
        (previous, _) => is_dead && previous == export,
    };
    let devices = list_connected_devices()?;
    let device = devices.iter().find(|it| status.has_device(it));
    let Some(device) = device.filter(|_| is_replaced) else { return Ok(()) };
    // A clone of the cluster has the same identifiers, so a running gateway keeps its mount. If it
    // has been fenced, it disconnects the device itself.
    match driver.free_device(device, is_dead).await {
        Err(DeviceError::Mounted(_) | DeviceError::InaccessibleLoop { .. }) => Ok(()),
        result => Ok(result?),
    }
}
