//! Serves a gateway as `/dev/nbdN`. This module uses the operating system directly, and does not
//! run in the simulator.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod device;
mod device_node;
mod device_path;
mod error;
mod idle_monitor;
mod inventory;
mod mapped_file;
mod netlink;
mod operation;
mod readahead;
mod request_load;
mod request_sampler;
mod scheduler;
mod sector_size;
mod socket;
mod socket_clients;
mod socket_io;
mod write_back;

use rustix::io::Errno;
use rustix::mm::{MlockAllFlags, mlockall};
use rustix::process::{Resource, Rlimit, configure_io_flusher_behavior, setrlimit};
use rustix::thread::{CapabilitySet, capabilities};

pub use device::{
    CommandFactory, Device, DeviceIdentity, DeviceOperation, Driver, PendingDevice, SocketProbe,
    get_max_reconnect_delay, get_socket_check_interval,
};
pub use device_path::{DevicePath, InvalidDevicePath};
pub use error::DeviceError;
pub use inventory::{ConnectedDevice, list_connected_devices};
pub use mapped_file::MappedFile;
pub use operation::run_device_operation;
pub use sector_size::{SectorEvidence, inspect_content, select_sector_size};
pub use snapdisk_format::manifest::SectorSize;
pub use socket::{STOP_TIMEOUT, is_peer_closed};
pub use socket_clients::SocketClients;

/// Keeps the process from waiting, in memory reclaim, for writeback to the device that it serves.
///
/// Call it before starting a thread: the first setting is per thread, and is inherited. Without
/// a capability it applies the other setting, and returns an error.
pub fn protect_from_memory_reclaim() -> Result<(), DeviceError> {
    let mut result = Ok(());
    match configure_io_flusher_behavior(true) {
        Ok(()) => {}
        Err(Errno::PERM) => result = Err(DeviceError::MissingCapability("CAP_SYS_RESOURCE")),
        Err(error) => tracing::warn!(%error, "PR_SET_IO_FLUSHER failed"),
    }
    // Under a limit, `mlockall` succeeds, and later allocations that exceed the limit fail.
    let is_unlimited = capabilities(None)
        .is_ok_and(|sets| sets.effective.contains(CapabilitySet::IPC_LOCK))
        || setrlimit(Resource::Memlock, Rlimit { current: None, maximum: None }).is_ok();
    if !is_unlimited {
        return Err(DeviceError::MissingCapability("CAP_IPC_LOCK"));
    }
    // ONFAULT locks only the pages in use, so an idle attachment stays small.
    let flags = MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT;
    if let Err(error) = mlockall(flags) {
        tracing::warn!(%error, "mlockall failed");
    }
    result
}
