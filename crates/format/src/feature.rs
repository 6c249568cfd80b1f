//! The features that a server may use only after the cluster has activated a format version.

/// A stored field, an object or a message that a server of the previous release would drop, ignore
/// or reject. Query it with `Store::is_feature_active`.
///
/// A variant is removed, with its checks, when rolling upgrades from the releases without it end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// The tasks of backups, and [`crate::manifest::Manifest::restored_from`].
    Backups,
    /// The source of a move checks its target until the release.
    MoveTargetChecks,
    /// A forwarder tells the next owner how long a move has delayed each write.
    MovedWriteAges,
    /// [`crate::manifest::ClientConnection::is_write_through`].
    WriteThroughConnections,
    /// A forced deletion asks each server to repair the damaged manifest of a volume that it owns.
    OwnerRepair,
    /// Every collector keeps a snapshot that has a hold, so its gateway needs no lease.
    SnapshotHolds,
    /// A sharded cluster that is created with this feature keeps all objects of a name on one shard.
    ColocatedNames,
    /// Each fork writes a [child entry](crate::catalog::Pin::get_child_entry_key) with its pin.
    ChildEntries,
    /// [`crate::manifest::CollectionRecord`] and [`crate::manifest::CompactionBound`].
    MaintenanceRecords,
    /// Servers report the changes of an ownerless volume to the server that maintains it.
    ChangeReports,
    /// A [`crate::Generation`] other than zero.
    ClusterGeneration,
    /// [`crate::cluster::Settings::default_durability`].
    DefaultDurability,
    /// A server reads inherited segments through the caches of the others.
    PeerFetches,
    /// `volume set` changes a volume's sector size, and a gateway cannot.
    FixedSectorSize,
    /// [`crate::manifest::InheritedSettings::is_single_writer`].
    SingleWriter,
    /// Peer sets, their fence, and [`crate::manifest::Manifest::confirming_log`].
    PeerConfirmation,
    /// [`crate::manifest::Manifest::creating_command`].
    AttachedForks,
    /// Tenants, labels and [`crate::manifest::Manifest::io_totals`].
    Tenants,
    /// The edit that changes the settings and the labels of a volume in one commit.
    LabeledUpdates,
    /// The calls of an incoming gateway, and a change of the attachment without a checkpoint.
    Handover,
    /// [`crate::manifest::CleanEnds::earlier_handovers`].
    EarlierHandovers,
    /// [`crate::manifest::Manifest::expired_attachment`].
    ReversibleExpiry,
    /// [`crate::manifest::Manifest::gateway_idle_milliseconds`].
    GatewayIdleTime,
    /// The export name of an incoming gateway has the digest of its attachment's identifier.
    HandoverNameDigest,
    /// [`crate::manifest::LatestAttachment::content_salt`].
    ContentSalt,
    /// [`crate::manifest::Attachment::reported_flush_count`].
    FlushReports,
    /// [`crate::log::LogState::uses_secondary_shard`].
    SecondaryShard,
    /// A takeover raises [`crate::log::LogState::acknowledged_end`] before it replaces a seal.
    RecordedRestores,
    /// The task that restores a volume only into the tenant with a given time of creation.
    TenantRestores,
}

/// A request needs a [`Feature`] whose format version the cluster has not activated.
#[derive(Debug, thiserror::Error)]
#[error(
    "{description} needs format version {required_version}, but version {active_version} is \
     active; `snapdisk status` names the servers to upgrade"
)]
pub struct InactiveFeatureError {
    description: String,
    required_version: u16,
    active_version: u16,
}

impl Feature {
    /// Fails if `active_version` lacks the feature. `description` names the feature in the error.
    pub fn require_version(
        self,
        active_version: u16,
        description: &str,
    ) -> Result<(), InactiveFeatureError> {
        let required_version = self.get_format_version();
        if active_version >= required_version {
            return Ok(());
        }
        Err(InactiveFeatureError {
            description: description.to_owned(),
            required_version,
            active_version,
        })
    }

    /// Returns the first format version whose servers all support the feature.
    pub fn get_format_version(self) -> u16 {
        match self {
            Self::Backups => 4,
            Self::MoveTargetChecks | Self::OwnerRepair => 5,
            Self::MovedWriteAges | Self::WriteThroughConnections => 5,
            Self::SnapshotHolds => 4,
            Self::ColocatedNames => 4,
            Self::ChildEntries | Self::MaintenanceRecords | Self::ChangeReports => 4,
            Self::ClusterGeneration => 4,
            Self::DefaultDurability => 4,
            Self::PeerFetches => 4,
            Self::FixedSectorSize => 4,
            Self::SingleWriter => 4,
            Self::PeerConfirmation => 4,
            Self::AttachedForks => 4,
            Self::Tenants => 4,
            Self::LabeledUpdates | Self::TenantRestores => 5,
            Self::SecondaryShard | Self::RecordedRestores => 5,
            Self::Handover => 4,
            Self::GatewayIdleTime | Self::ContentSalt | Self::FlushReports => 5,
            Self::EarlierHandovers | Self::ReversibleExpiry | Self::HandoverNameDigest => 5,
        }
    }
}
