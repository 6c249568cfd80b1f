//! The operations that open a gateway's device, and therefore run in a child process.
//!
//! `open`, `close` and `BLKFLSBUF` can wait uninterruptibly for the device's requests. In the
//! gateway, such a thread would keep a killed process from exiting, and so prevent its resume.

use std::fs::{self, File};
use std::io;

use rustix::fs::OFlags;
use rustix::ioctl::{NoArg, Opcode, ioctl, opcode};

use super::device::{CommandFactory, DeviceIdentity, DeviceOperation, Driver};
use super::device_node::{find_device_node, open_device};
use super::error::{DeviceError, describe_error};
use super::readahead::raise_readahead;
use super::scheduler::disable_scheduler;
use super::write_back::{flush_device, list_partitions, write_back_device};

/// `BLKRRPART` of `<linux/fs.h>`.
const REREAD_PARTITIONS: Opcode = opcode::none(0x12, 95);

/// Does nothing if the device no longer has `identity`.
pub async fn run_device_operation(
    identity: &DeviceIdentity,
    operation: DeviceOperation,
    create_command: CommandFactory,
) -> Result<(), DeviceError> {
    let path = identity.get_path();
    let create_flush_command =
        |name: &str| create_command(identity, DeviceOperation::Flush(name.to_owned()));
    let (ioctl_name, run): (_, &dyn Fn(&File, &str) -> _) = match operation {
        DeviceOperation::DisableScheduler => {
            return disable_scheduler(&path.get_name()).map_err(describe_error("writing to sysfs"));
        }
        DeviceOperation::ScanPartitions => {
            // The gateway is about to announce this path.
            find_device_node(&path.get_name()).map_err(describe_error("opening the device"))?;
            // A container's sysfs is read-only, and the device then works with the kernel's default.
            _ = raise_readahead(&path.get_name());
            ("BLKRRPART", &complete_partition_scan)
        }
        DeviceOperation::WriteBack => {
            ("BLKFLSBUF", &|_, name| write_back_device(name, create_flush_command))
        }
        DeviceOperation::Flush(name) => {
            return flush_device(&name).map_err(describe_error("BLKFLSBUF"));
        }
        DeviceOperation::Disconnect => {
            let driver = Driver::open()?;
            return driver.disconnect_backend(path, &identity.backend_identifier, true).await;
        }
    };
    // While the device is open, the driver does not reassign it.
    let device = open_device(&path.get_name(), OFlags::empty())
        .map_err(describe_error("opening the device"));
    if !identity.is_configured()? {
        return Ok(());
    }
    run(&device?, &path.get_name()).map_err(describe_error(ioctl_name))
}

/// `open` has scanned the partitions, unless the driver was loaded with `max_part=0`.
#[allow(unsafe_code)]
fn complete_partition_scan(device: &File, name: &str) -> io::Result<()> {
    let max_part = fs::read_to_string("/sys/module/nbd/parameters/max_part");
    if max_part.is_ok_and(|it| it.trim() == "0") && !list_partitions(name)?.is_empty() {
        // SAFETY: BLKRRPART takes no argument, and accesses no memory of this process.
        unsafe { ioctl(device, NoArg::<REREAD_PARTITIONS>::new()) }?;
    }
    Ok(())
}
