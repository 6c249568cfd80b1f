//! The features that a server may use only after the cluster has activated a format version.

/// A stored field, an object or a message that a server of the previous release would drop, ignore
/// or reject. Query it with `Store::is_feature_active`.
///
/// A variant is removed, with its checks, when rolling upgrades from the releases without it end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// Every collector keeps a snapshot that has a hold, so its gateway needs no lease.
    SnapshotHolds,
    /// A [`crate::Generation`] other than zero.
    ClusterGeneration,
    /// `volume set` changes a volume's sector size, and a gateway cannot.
    FixedSectorSize,
    /// [`crate::manifest::InheritedSettings::is_single_writer`].
    SingleWriter,
}

impl Feature {
    /// Returns the first format version whose servers all support the feature.
    pub fn get_format_version(self) -> u16 {
        match self {
            Self::SnapshotHolds => 4,
            Self::ClusterGeneration => 4,
            Self::FixedSectorSize => 4,
            Self::SingleWriter => 4,
        }
    }
}
