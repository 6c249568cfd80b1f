//! Identifies this host and its current boot.

use std::{fs, io};

use serde::{Deserialize, Serialize};

pub const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostIdentity {
    boot_id: Option<String>,
    /// The value of `--host-id`. Nothing that the host can read by itself distinguishes it from a clone.
    host_id: Option<String>,
}

impl HostIdentity {
    /// A blank `host_id` counts as none, since every host whose lookup has failed would share it.
    pub fn read_current(host_id: Option<&str>) -> Self {
        let normalize = |text: &str| Some(text.trim().to_owned()).filter(|it| !it.is_empty());
        Self {
            boot_id: read_boot_id().ok().as_deref().and_then(normalize),
            host_id: host_id.and_then(normalize),
        }
    }

    pub fn has_host_id(&self) -> bool {
        self.host_id.is_some()
    }

    pub fn is_other_boot(&self, other: &Self) -> bool {
        self.boot_id.as_ref().zip(other.boot_id.as_ref()).is_some_and(|(own, other)| own != other)
    }

    pub fn is_later_boot_of(&self, other: &Self) -> bool {
        self.has_host_id() && self.host_id == other.host_id && self.is_other_boot(other)
    }
}

pub fn read_boot_id() -> io::Result<String> {
    fs::read_to_string(BOOT_ID_PATH)
}

pub fn get_host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_host_id_makes_a_later_boot() {
        let create_identity = |boot_id: &str, host_id| HostIdentity {
            boot_id: Some(boot_id.to_owned()),
            ..HostIdentity::read_current(host_id)
        };
        for (recorded_id, boot_id, host_id, expected) in [
            (Some("a"), "2", Some("a"), true),
            (Some("a"), "2", Some("a\r\n"), true),
            (Some("a"), "1", Some("a"), false),
            (Some("a"), "2", Some("b"), false),
            (Some("a"), "2", None, false),
            (None, "2", Some("a"), false),
            (None, "2", None, false),
            (Some(" "), "2", Some(" "), false),
        ] {
            let (current, recorded) =
                (create_identity(boot_id, host_id), create_identity("1", recorded_id));
            assert_eq!(
                current.is_later_boot_of(&recorded),
                expected,
                "{recorded_id:?} {host_id:?}"
            );
        }
    }
}
