//! The holds that keep a gateway's snapshot from garbage collection.
//!
//! Each link has its own hold. A link opens under the hold of an earlier one, so neither a
//! reconnection nor a resume waits for a PUT. The gateway then stores the link's hold, and releases
//! the earlier ones. A copy of the gateway's memory needs a new link, and so gets its own hold.

use std::convert::Infallible;
use std::time::Duration;

use snapdisk_format::AttachmentId;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::snapshot_hold::SnapshotHold;
use snapdisk_protocol::gateway::{Call, Export, Opened, OpenedSnapshot, Refusal};
use snapdisk_runtime::{Connection, Runtime, Watch};

use crate::cluster::Cluster;
use crate::config::GatewayConfig;

/// A server keeps the hold of an open link. Within this delay, it receives the close of a replaced
/// link, even after retransmissions.
const RELEASE_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, PartialEq)]
struct LinkHold {
    hold: SnapshotHold,
    /// Only this server knows whether another copy of the gateway still uses the link.
    server_address: String,
}

struct Holds {
    /// The next link opens under this hold.
    current: SnapshotHold,
    /// False until the first link of the attachment has stored `current`.
    is_confirmed: bool,
    /// The hold of the latest link. While it is `None`, all servers may have format version 3.
    latest: Option<LinkHold>,
    /// The holds of this process that may exist in the store, oldest first.
    unreleased: Vec<LinkHold>,
    /// The server that has reported the end of the snapshot to a call with `current`.
    refusing_server: Option<Incarnation>,
}

pub(crate) struct HoldState {
    runtime: Runtime,
    holds: Watch<Holds>,
}

impl HoldState {
    /// `saved_id` is the hold of the process that this one resumes. Returns `None` for a volume.
    pub fn new(
        runtime: &Runtime,
        config: &GatewayConfig,
        export: Export,
        is_resumed: bool,
        saved_id: Option<AttachmentId>,
    ) -> Option<Self> {
        let Export::Snapshot { volume, snapshot } = export else { return None };
        // A resumed gateway of format version 3 has a lease instead of `saved_id`.
        let id = saved_id.unwrap_or_else(|| AttachmentId(runtime.random_u64()));
        let current = SnapshotHold { volume, snapshot, id };
        if let Some(registry) = config.hold_registry.as_ref().filter(|_| !is_resumed) {
            registry.add_hold(current);
        }
        let holds = Holds {
            current,
            is_confirmed: is_resumed,
            latest: None,
            unreleased: Vec::new(),
            refusing_server: None,
        };
        Some(Self { runtime: runtime.clone(), holds: Watch::new(holds) })
    }

    pub fn is_confirmed(&self) -> bool {
        self.holds.lock().is_confirmed
    }

    /// Returns the hold that lets this gateway open its snapshot after a deletion.
    pub fn get_confirmed_id(&self) -> Option<AttachmentId> {
        let holds = self.holds.lock();
        holds.is_confirmed.then_some(holds.current.id)
    }

    /// Returns `None` if `server` has format version 3.
    pub async fn open_link(
        &self,
        cluster: &Cluster,
        config: &GatewayConfig,
        server: &Incarnation,
    ) -> Result<Option<(Opened, Connection)>, Refusal> {
        let (hold, is_confirmed) = self.holds.update(|holds| (holds.current, holds.is_confirmed));
        let call = Call::OpenSnapshot { hold, holder: config.holder.clone(), is_confirmed };
        let result = cluster.call_server_if_supported(server, &call).await;
        if matches!(result, Err(Refusal::AttachmentEnded)) {
            self.holds.lock().refusing_server = Some(server.clone());
        }
        let link = result?;
        let Some((OpenedSnapshot { opened, hold }, connection)) = link else { return Ok(None) };
        let latest = LinkHold { hold, server_address: server.address.clone() };
        self.holds.update(|holds| {
            holds.unreleased.extend((!is_confirmed).then(|| latest.clone()));
            (holds.is_confirmed, holds.latest) = (true, Some(latest));
        });
        Ok(Some((opened, connection)))
    }

    /// Stores the hold of each new link, and then releases the holds that it replaces.
    pub async fn replace_holds(&self, cluster: &Cluster, config: &GatewayConfig) -> Infallible {
        let mut previous = None;
        loop {
            let find_new_hold =
                |holds: &mut Holds| holds.latest.clone().filter(|_| holds.latest != previous);
            let latest = self.holds.wait_for(find_new_hold).await;
            if self.store_hold(cluster, config, &latest).await {
                self.runtime.sleep(RELEASE_DELAY).await;
                self.release_holds(cluster, config, Some(latest.hold)).await;
            }
            previous = Some(latest);
        }
    }

    /// Call it after the end of the last link. It sets no timeout.
    pub async fn release_all_holds(&self, cluster: &Cluster, config: &GatewayConfig) {
        let Some(newest) = self.holds.lock().unreleased.last().cloned() else { return };
        // Otherwise the PUT of a cancelled call could follow the release.
        self.store_hold(cluster, config, &newest).await;
        self.release_holds(cluster, config, None).await;
    }

    /// Deletes the hold of a refused call. Only this gateway knows that no other attempt of that call
    /// has succeeded. Call it after the end of the last link.
    pub async fn discard_refused_hold(&self, cluster: &Cluster, config: &GatewayConfig) {
        let (hold, server) = self.holds.update(|it| (it.current, it.refusing_server.take()));
        let Some(server) = server else { return };
        let result =
            cluster.call_server_if_supported::<()>(&server, &Call::DiscardHold(hold)).await;
        forget_released_hold(config, hold, result.map(drop));
    }

    /// Makes `link` the current hold. Returns false if the cluster refuses it.
    async fn store_hold(&self, cluster: &Cluster, config: &GatewayConfig, link: &LinkHold) -> bool {
        let hold = link.hold;
        if self.holds.lock().current == hold {
            return true;
        }
        if !self.holds.lock().unreleased.contains(link) {
            self.holds.lock().unreleased.push(link.clone());
            if let Some(registry) = config.hold_registry.clone() {
                // Its fsync must not delay reads.
                self.runtime.spawn_auxiliary(async move { registry.add_hold(hold) }).await;
            }
        }
        let call = Call::StoreHold { hold, holder: config.holder.clone() };
        let servers = cluster.list_servers_from(Some(&link.server_address));
        let result = cluster.call_any_server(&servers, &call).await;
        match &result {
            Ok(()) => self.holds.lock().current = hold,
            Err(error) => tracing::warn!(?hold, %error, "cannot store the hold of a snapshot"),
        }
        result.is_ok()
    }

    /// Releases the holds of this process except `kept`, and those that dead gateways of this host
    /// have left on the same volume.
    async fn release_holds(
        &self,
        cluster: &Cluster,
        config: &GatewayConfig,
        kept: Option<SnapshotHold>,
    ) {
        let (volume, links) = self.holds.update(|it| (it.current.volume, it.unreleased.clone()));
        for link in links.into_iter().filter(|link| Some(link.hold) != kept) {
            release_hold(cluster, config, link.hold, Some(&link.server_address)).await;
            self.holds.lock().unreleased.retain(|other| *other != link);
        }
        for hold in config.hold_registry.iter().flat_map(|it| it.list_dead_holds(volume)) {
            release_hold(cluster, config, hold, None).await;
        }
    }
}

async fn release_hold(
    cluster: &Cluster,
    config: &GatewayConfig,
    hold: SnapshotHold,
    server_address: Option<&str>,
) {
    let (servers, call) = (cluster.list_servers_from(server_address), Call::ReleaseHold(hold));
    forget_released_hold(config, hold, cluster.call_any_server(&servers, &call).await);
}

fn forget_released_hold(config: &GatewayConfig, hold: SnapshotHold, result: Result<(), Refusal>) {
    match (result, &config.hold_registry) {
        (Ok(()), Some(registry)) => registry.remove_hold(hold),
        (Ok(()), None) => {}
        (Err(error), _) => tracing::warn!(?hold, %error, "cannot release the hold of a snapshot"),
    }
}
