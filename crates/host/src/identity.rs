//! Distinguishes this host from one that was cloned from its disk.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use serde::{Deserialize, Serialize};

/// The `addr_assign_type` of an address that the hardware or the hypervisor has assigned.
const PERMANENT_ADDRESS_TYPE: &str = "0";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HostIdentity {
    boot_id: Option<String>,
    host_name: String,
    machine_id: Option<String>,
    /// Like the addresses, it is not part of a disk image.
    product_uuid: Option<String>,
    mac_addresses: BTreeSet<String>,
}

impl HostIdentity {
    pub fn read_current() -> Self {
        let interfaces = fs::read_dir("/sys/class/net").into_iter().flatten().flatten();
        Self {
            boot_id: read_value("/proc/sys/kernel/random/boot_id"),
            host_name: get_host_name(),
            machine_id: read_value("/etc/machine-id"),
            product_uuid: read_value("/sys/class/dmi/id/product_uuid"),
            mac_addresses: interfaces.filter_map(|it| read_permanent_address(&it.path())).collect(),
        }
    }

    /// A host may gain and lose network interfaces, so one common address suffices.
    pub fn is_same_host(&self, other: &Self) -> bool {
        (&self.host_name, &self.machine_id, &self.product_uuid)
            == (&other.host_name, &other.machine_id, &other.product_uuid)
            && (self.mac_addresses == other.mac_addresses
                || !self.mac_addresses.is_disjoint(&other.mac_addresses))
    }

    pub fn is_same_boot(&self, other: &Self) -> bool {
        self.boot_id == other.boot_id
    }

    /// Without a hardware identifier, a reboot cannot be distinguished from the boot of a clone.
    pub fn is_later_boot_of(&self, other: &Self) -> bool {
        let has_hardware_id = self.product_uuid.is_some() || !self.mac_addresses.is_empty();
        has_hardware_id && self.is_same_host(other) && !self.is_same_boot(other)
    }
}

pub fn get_host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

fn read_permanent_address(interface: &Path) -> Option<String> {
    let is_permanent = read_value(interface.join("addr_assign_type"))? == PERMANENT_ADDRESS_TYPE;
    read_value(interface.join("address"))
        .filter(|_| is_permanent && interface.join("device").exists())
}

fn read_value(path: impl AsRef<Path>) -> Option<String> {
    Some(fs::read_to_string(path).ok()?.trim().to_owned()).filter(|value| !value.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_identity(boot_id: &str, uuid: Option<&str>, addresses: &[&str]) -> HostIdentity {
        HostIdentity {
            boot_id: Some(boot_id.to_owned()),
            product_uuid: uuid.map(str::to_owned),
            mac_addresses: addresses.iter().map(|&address| address.to_owned()).collect(),
            ..HostIdentity::default()
        }
    }

    #[test]
    fn only_the_same_hardware_is_a_later_boot() {
        let original = create_identity("1", Some("uuid"), &["a", "b"]);
        for (boot_id, uuid, address, expected) in [
            ("2", Some("uuid"), "a", true),
            ("1", Some("uuid"), "a", false),
            ("2", Some("uuid"), "c", false),
            ("2", Some("other"), "a", false),
            ("2", None, "a", false),
        ] {
            let identity = create_identity(boot_id, uuid, &[address]);
            assert_eq!(identity.is_later_boot_of(&original), expected, "{uuid:?} {address}");
        }
        assert!(!create_identity("2", None, &[]).is_later_boot_of(&create_identity(
            "1",
            None,
            &[]
        )));
    }
}
