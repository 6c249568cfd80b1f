//! The settings that users choose for each volume.

use serde::{Deserialize, Serialize};
use snapdisk_format::manifest::{Durability, Manifest};

/// `None` keeps the volume's value: in a new volume the default, and in a fork its source's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeSettings {
    pub durability: Option<Durability>,
}

impl VolumeSettings {
    pub(crate) fn apply(self, manifest: &mut Manifest) {
        manifest.durability = self.durability.unwrap_or(manifest.durability);
    }
}

/// The volume that a creation or a fork makes.
#[derive(Clone, Copy, Debug)]
pub struct NewVolume<'a> {
    pub name: &'a str,
    pub settings: VolumeSettings,
}

impl<'a> From<&'a str> for NewVolume<'a> {
    fn from(name: &'a str) -> Self {
        Self { name, settings: VolumeSettings::default() }
    }
}
