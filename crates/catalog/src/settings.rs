//! The settings that users choose for each volume.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use snapdisk_format::manifest::{Durability, Label, Manifest, SectorSizeRecord};
use snapdisk_model::{CatalogError, Labels};

use crate::first_owner::FirstOwner;

/// `None` keeps the volume's value: in a new volume the default, and in a fork its source's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeSettings {
    pub durability: Option<Durability>,
    pub sector_size: Option<SectorSizeRecord>,
    /// Zero removes the limit.
    pub max_iops: Option<u64>,
    /// In bytes a second. Zero removes the limit.
    pub max_bandwidth: Option<u64>,
    pub is_single_writer: Option<bool>,
}

impl VolumeSettings {
    /// A connected device cannot change its sector size.
    pub(crate) fn check_attachment(self, manifest: &Manifest) -> Result<(), CatalogError> {
        if self.sector_size.is_some() && manifest.attachment.is_some() {
            let name = &manifest.name;
            let message = format!("volume {name} is attached; detach it to set its sector size");
            return Err(CatalogError::InUse(message));
        }
        Ok(())
    }

    pub(crate) fn changes_single_writer(self, manifest: &Manifest) -> bool {
        self.is_single_writer.is_some_and(|value| value != manifest.settings.is_single_writer)
    }

    pub(crate) fn apply(self, manifest: &mut Manifest) {
        manifest.settings.durability = self.durability.unwrap_or(manifest.settings.durability);
        manifest.sector_size = self.sector_size.unwrap_or(manifest.sector_size);
        manifest.settings.is_single_writer =
            self.is_single_writer.unwrap_or(manifest.settings.is_single_writer);
        let limits = &mut manifest.settings.limits;
        limits.max_iops = self.max_iops.map_or(limits.max_iops, NonZeroU64::new);
        limits.max_bandwidth = self.max_bandwidth.map_or(limits.max_bandwidth, NonZeroU64::new);
    }
}

/// The volume that a creation or a fork makes.
#[derive(Clone, Copy)]
pub struct NewVolume<'a> {
    pub name: &'a str,
    pub settings: VolumeSettings,
    /// See [`Manifest::is_temporary`].
    pub is_temporary: bool,
    /// `None` creates the volume without an owner.
    pub first_owner: Option<&'a dyn FirstOwner>,
    /// In a fork, `None` stands for the source's tenant.
    pub tenant: Option<&'a str>,
    /// In Unix seconds. If set, a tenant of that name with another time of creation is refused.
    pub tenant_creation_time: Option<u64>,
    pub labels: &'a Labels,
}

impl NewVolume<'_> {
    /// The draft names the index entries, so that a collector finds those of an abandoned creation.
    pub(crate) fn apply_to_draft(self, draft: &mut Manifest, source_tenant: Option<&str>) {
        draft.tenant = self.tenant.or(source_tenant).map(str::to_owned);
        for (key, value) in self.labels {
            draft.labels.insert(key.clone(), Label { value: value.clone(), tag: 0 });
        }
    }

    pub(crate) fn apply(self, manifest: &mut Manifest) {
        self.settings.apply(manifest);
        manifest.is_temporary = self.is_temporary;
        manifest.creating_command = self.first_owner.map(FirstOwner::get_command_digest);
    }
}

impl<'a> From<&'a str> for NewVolume<'a> {
    fn from(name: &'a str) -> Self {
        static NO_LABELS: Labels = Labels::new();
        Self {
            name,
            settings: VolumeSettings::default(),
            is_temporary: false,
            first_owner: None,
            tenant: None,
            tenant_creation_time: None,
            labels: &NO_LABELS,
        }
    }
}
