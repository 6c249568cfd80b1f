//! The properties of a volume that its user chooses.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use super::is_default;

/// The settings that a fork copies from its source. The copy of the snapshots and the stored result
/// of a request also contain them. Each field is stored as a field of the enclosing record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct InheritedSettings {
    /// The class that the next acquisition uses.
    #[serde(skip_serializing_if = "is_default")]
    pub durability: Durability,
    #[serde(skip_serializing_if = "is_default")]
    pub limits: IoLimits,
    /// A write is applied only if no other connection has written since its connection's handshake.
    /// Needs [`crate::Feature::SingleWriter`]. It changes only between two epochs, without an attachment.
    #[serde(skip_serializing_if = "is_default")]
    pub is_single_writer: bool,
}

/// Where a write must be before its flush is acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Durability {
    /// In the object store.
    #[default]
    Store,
    /// On the disks of all members of a replica set, or in the object store.
    Replicated,
}

/// A volume's rate limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IoLimits {
    pub max_iops: Option<NonZeroU64>,
    /// In bytes per second.
    pub max_bandwidth: Option<NonZeroU64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// Zero disables the creation and the expiry of scheduled snapshots.
    pub interval_seconds: u64,
    pub retention_seconds: u64,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::VolumeId;
    use crate::envelope::Record;
    use crate::manifest::{Manifest, VolumeState};

    #[test]
    fn inherited_settings_are_stored_as_top_level_fields() {
        #[derive(Serialize, Deserialize)]
        struct StoredFields {
            durability: String,
            limits: std::collections::BTreeMap<String, Option<u64>>,
        }
        impl Record for StoredFields {
            const MAGIC: [u8; 4] = Manifest::MAGIC;
        }
        let mut manifest = Manifest::new(VolumeId(1), "disk", VolumeState::Ready);
        manifest.settings.durability = Durability::Replicated;
        manifest.settings.limits.max_iops = NonZeroU64::new(500);
        let bytes = manifest.encode("key");
        let stored = StoredFields::decode("key", &bytes).unwrap();
        assert_eq!((&*stored.durability, stored.limits["max_iops"]), ("Replicated", Some(500)));
        assert_eq!(Manifest::decode("key", &bytes), Ok(manifest));
    }
}
