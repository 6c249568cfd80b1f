//! Serves a gateway as `/dev/nbdN`. This module uses the operating system directly, and does not
//! run in the simulator.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod device;
mod device_path;
mod error;
mod inventory;
mod mapped_file;
mod netlink;
mod sector_size;
mod socket;
mod socket_clients;
mod write_back;

use rustix::mm::{MlockAllFlags, mlockall};
use rustix::process::{Resource, Rlimit, configure_io_flusher_behavior, setrlimit};
use rustix::thread::{CapabilitySet, capabilities};

pub use device::{Device, DeviceIdentity, Driver};
pub use device_path::{DevicePath, InvalidDevicePath};
pub use error::DeviceError;
pub use inventory::{ConnectedDevice, list_connected_devices};
pub use mapped_file::MappedFile;
pub use sector_size::{SectorSize, detect_sector_size};
pub use socket_clients::SocketClients;
pub use write_back::write_back_device;

/// Keeps the process from waiting, in memory reclaim, for writeback to the device that it serves.
///
/// Call it before starting a thread: the first setting is per thread, and is inherited. Without
/// the capabilities it only warns, because the gateway then works until memory is exhausted.
pub fn protect_from_memory_reclaim() {
    if let Err(error) = configure_io_flusher_behavior(true) {
        tracing::warn!(%error, "PR_SET_IO_FLUSHER failed: grant CAP_SYS_RESOURCE to the gateway");
    }
    // Under a limit, `mlockall` succeeds, and later allocations that exceed the limit fail.
    let is_unlimited = capabilities(None)
        .is_ok_and(|sets| sets.effective.contains(CapabilitySet::IPC_LOCK))
        || setrlimit(Resource::Memlock, Rlimit { current: None, maximum: None }).is_ok();
    if !is_unlimited {
        tracing::warn!("RLIMIT_MEMLOCK prevents locking memory: grant CAP_IPC_LOCK to the gateway");
        return;
    }
    // ONFAULT locks only the pages in use, so an idle attachment stays small.
    let flags = MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT;
    if let Err(error) = mlockall(flags) {
        tracing::warn!(%error, "mlockall failed");
    }
}
