//! The hold that keeps a gateway's snapshot from garbage collection.

use snapdisk_format::AttachmentId;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::snapshot_hold::SnapshotHold;
use snapdisk_protocol::gateway::{Call, Export, Opened, Refusal};
use snapdisk_runtime::{Connection, Runtime, Watch};

use crate::cluster::Cluster;
use crate::config::GatewayConfig;

/// The hold of one gateway process.
pub(crate) struct HoldState {
    hold: SnapshotHold,
    /// A server has stored the hold, and has then found that the snapshot is not deleted.
    is_confirmed: Watch<bool>,
    /// The confirmed hold of the process that this one resumes.
    previous_id: Option<AttachmentId>,
}

impl HoldState {
    /// Registers a new hold before any server can store it. Returns `None` for a volume.
    pub fn register_hold(
        runtime: &Runtime,
        config: &GatewayConfig,
        export: Export,
        previous_id: Option<AttachmentId>,
    ) -> Option<Self> {
        let Export::Snapshot { volume, snapshot } = export else { return None };
        let hold = SnapshotHold { volume, snapshot, id: AttachmentId(runtime.random_u64()) };
        if let Some(registry) = &config.hold_registry {
            registry.add_hold(hold);
        }
        Some(Self { hold, is_confirmed: Watch::new(false), previous_id })
    }

    pub fn is_confirmed(&self) -> bool {
        *self.is_confirmed.lock()
    }

    /// Returns the hold that lets this gateway open its snapshot after a deletion.
    pub fn get_confirmed_id(&self) -> Option<AttachmentId> {
        self.is_confirmed().then_some(self.hold.id).or(self.previous_id)
    }

    /// Returns `None` if `server` has format version 3.
    pub async fn open_link(
        &self,
        cluster: &Cluster,
        config: &GatewayConfig,
        server: &Incarnation,
    ) -> Result<Option<(Opened, Connection)>, Refusal> {
        let (holder, confirmed_id) = (config.holder.clone(), self.get_confirmed_id());
        let call = Call::OpenSnapshot { hold: self.hold, holder, confirmed_id };
        let link = cluster.call_server_if_supported(server, &call).await?;
        self.is_confirmed.update(|is_confirmed| *is_confirmed |= link.is_some());
        Ok(link)
    }

    /// Releases the holds that dead gateways of this host have left on the same volume. One of them
    /// may protect this gateway's snapshot, so it first waits until its own hold is confirmed.
    pub async fn release_dead_holds(&self, cluster: &Cluster, config: &GatewayConfig) {
        let Some(registry) = &config.hold_registry else { return };
        self.is_confirmed.wait_until(|is_confirmed| *is_confirmed).await;
        for hold in registry.list_dead_holds(self.hold.volume) {
            release_hold(cluster, config, hold).await;
        }
    }

    /// Call it after the end of the last link. It sets no timeout.
    pub async fn release_all_holds(&self, cluster: &Cluster, config: &GatewayConfig) {
        // Otherwise all servers may have format version 3, and reject the call.
        if self.is_confirmed() {
            release_hold(cluster, config, self.hold).await;
            self.release_dead_holds(cluster, config).await;
        }
    }
}

async fn release_hold(cluster: &Cluster, config: &GatewayConfig, hold: SnapshotHold) {
    let (servers, call) = (cluster.list_servers(None), Call::ReleaseHold(hold));
    match (cluster.call_any_server(&servers, &call).await, &config.hold_registry) {
        (Ok(()), Some(registry)) => registry.remove_hold(hold),
        (Ok(()), None) => {}
        (Err(error), _) => tracing::warn!(?hold, %error, "cannot release the hold of a snapshot"),
    }
}
