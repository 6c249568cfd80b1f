//! Activates this release's format version once no server of an older release is left.
//!
//! An older server reads `store/layout` only when its process starts, and rejoins after a fence
//! before it reads the cluster record. So it has left only when its log is closed and its process
//! has ended.
//!
//! One that has been unreachable for long may still return. So the version is first *announced*: the servers
//! write its frames, which an older one refuses, and rewrite the idle manifests. Its features follow that.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use snapdisk_catalog::list_complete_index;
use snapdisk_format::cluster::{CLUSTER_RECORD_KEY, ClusterRecord};
use snapdisk_format::envelope::FrameVersion;
use snapdisk_format::log::LogPhase;
use snapdisk_format::manifest::VolumeState;
use snapdisk_format::{FORMAT_VERSION, VolumeId};
use snapdisk_log::takeover::read_log_state;
use snapdisk_records::{ObjectError, read_manifest, swap_manifest};
use snapdisk_runtime::{Backoff, Instant, Watch};
use snapdisk_store::{StartupFailure, raise_layout_version};

use crate::membership::{Member, Membership};
use crate::node::Node;
use crate::peers::Peers;
use crate::settings::SettingsManager;
use crate::settings::record::ClusterRecordCache;

const MAX_CONCURRENT_REWRITE_COUNT: usize = 32;
/// A manifest that the store withholds delays the activation for this long, and is rewritten later.
const REWRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// After a store outage, a running server has this long to rejoin, however long it was absent before.
const REJOIN_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_REWRITE_BACKOFF: Duration = Duration::from_secs(3600);

#[derive(Debug, thiserror::Error)]
enum UpgradeError {
    #[error(transparent)]
    Object(#[from] ObjectError),
    #[error(transparent)]
    Layout(#[from] StartupFailure),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum OutdatedServers {
    /// At least one has a log that is not closed.
    Running,
    /// All are fenced, but at least one may only be paused or partitioned.
    Unreachable,
    Stopped,
}

/// The time with a lease since an outdated server last ran. None can rejoin during a store outage.
struct AbsenceTimer {
    elapsed: Duration,
    updated_at: Instant,
}

/// Polls the cluster record, and activates the format version.
pub(crate) struct FormatUpgrader {
    node: Arc<Node>,
    membership: Arc<Membership>,
    peers: Arc<Peers>,
    cluster_record: Arc<ClusterRecordCache>,
    settings: Arc<SettingsManager>,
    newer_format: Watch<Option<ObjectError>>,
}

impl FormatUpgrader {
    pub(crate) fn new(
        node: &Arc<Node>,
        membership: &Arc<Membership>,
        peers: &Arc<Peers>,
        cluster_record: &Arc<ClusterRecordCache>,
        settings: &Arc<SettingsManager>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            membership: membership.clone(),
            peers: peers.clone(),
            cluster_record: cluster_record.clone(),
            settings: settings.clone(),
            newer_format: Watch::default(),
        })
    }

    /// Keeps this server's copy of the cluster record current, and upgrades the format.
    pub(crate) async fn follow_cluster_record(self: Arc<Self>) {
        let mut absence =
            AbsenceTimer { elapsed: Duration::ZERO, updated_at: self.node.runtime.now() };
        loop {
            let record = self.cluster_record.get_latest();
            let result = if record.format_version < FORMAT_VERSION && !is_announced(&record) {
                self.try_upgrade(&mut absence).await
            } else {
                self.cluster_record.refresh().await.map(drop).map_err(Into::into)
            };
            // An activation writes the record in the frame version that precedes it.
            let version = self.cluster_record.get_latest().format_version;
            let result = match version > FORMAT_VERSION {
                true => {
                    Err(ObjectError::NewerFormat { key: CLUSTER_RECORD_KEY.to_owned(), version }
                        .into())
                }
                false => result,
            };
            if let Err(error) = result {
                tracing::error!(%error, "cannot update the cluster record");
                if let UpgradeError::Object(error @ ObjectError::NewerFormat { .. }) = error {
                    self.newer_format.update(|newer_format| *newer_format = Some(error));
                }
            }
            self.settings.apply_settings();
            self.node.runtime.sleep(self.node.config.member_refresh_interval).await;
        }
    }

    pub(crate) async fn wait_for_newer_format(&self) -> ObjectError {
        self.newer_format.wait_for(|error| error.clone()).await
    }

    async fn try_upgrade(&self, absence: &mut AbsenceTimer) -> Result<(), UpgradeError> {
        if !self.have_outdated_servers_left(absence).await? {
            return Ok(());
        }
        raise_layout_version(&self.node.store, FORMAT_VERSION).await?;
        // No older server can start from here on. One that has just read the layout joins now.
        self.node.runtime.sleep(self.node.config.member_refresh_interval).await;
        if self.have_outdated_servers_left(absence).await? {
            let version = FrameVersion { number: FORMAT_VERSION, is_announced: true };
            self.node.store.raise_frame_version(version);
            let announce = |record: &mut ClusterRecord| {
                record.announced_format_version =
                    (record.format_version < FORMAT_VERSION).then_some(FORMAT_VERSION);
            };
            self.cluster_record.update(announce).await?;
        }
        Ok(())
    }

    /// Activates the announced version, even if a manifest cannot be rewritten.
    async fn activate_version(&self) -> Result<(), ObjectError> {
        // Each server has then read the announcement, so none releases a volume with an older frame.
        self.node.runtime.sleep(self.node.config.member_refresh_interval).await;
        let result = rewrite_idle_manifests(&self.node).await;
        self.cluster_record.update(|record| record.activate_format_version(FORMAT_VERSION)).await?;
        tracing::info!(format_version = FORMAT_VERSION, "activated the format version");
        self.settings.apply_settings();
        result.map(drop)
    }

    /// Covers the manifests that the first rewrite has missed, or that a paused server has written since.
    async fn repeat_rewrite(&self) -> Result<bool, ObjectError> {
        let is_complete = rewrite_idle_manifests(&self.node).await?;
        if is_complete {
            self.cluster_record.update(|record| record.has_outdated_manifests = false).await?;
        }
        Ok(is_complete)
    }

    /// The first member that answers finishes an activation, whichever server began it.
    pub(crate) async fn finish_activation(self: Arc<Self>) {
        let Node { runtime, config, .. } = &*self.node;
        let mut backoff = Backoff::new(config.request_timeout, MAX_REWRITE_BACKOFF);
        loop {
            runtime.sleep(config.monitor_interval).await;
            let record = self.cluster_record.get_latest();
            if !(is_announced(&record) || record.has_outdated_manifests)
                || !Box::pin(self.is_first_reachable_member()).await
            {
                continue;
            }
            if is_announced(&record) {
                if let Err(error) = Box::pin(self.activate_version()).await {
                    tracing::warn!(%error, "cannot complete the activation");
                }
            } else if let result @ (Ok(false) | Err(_)) = Box::pin(self.repeat_rewrite()).await {
                tracing::warn!(?result, "cannot rewrite the idle manifests");
                runtime.sleep(backoff.take_delay()).await;
            }
        }
    }

    async fn is_first_reachable_member(&self) -> bool {
        for member in self.membership.get_members().iter() {
            if self.membership.is_compatible(member) && self.peers.is_reachable(member).await {
                return self.node.is_self(member);
            }
        }
        false
    }

    async fn have_outdated_servers_left(
        &self,
        absence: &mut AbsenceTimer,
    ) -> Result<bool, ObjectError> {
        let started_at = self.node.runtime.now();
        let servers = self.find_outdated_servers().await?;
        let lease_start = self.node.get_latest_engine().get_lease_start();
        if servers == OutdatedServers::Running {
            *absence =
                AbsenceTimer { elapsed: Duration::ZERO, updated_at: self.node.runtime.now() };
        } else if let Some(lease_start) = lease_start {
            absence.elapsed += started_at - lease_start.max(absence.updated_at);
            absence.updated_at = started_at;
        }
        let timeout = self.node.config.outdated_server_timeout;
        let has_timed_out = absence.elapsed >= timeout
            && lease_start.is_some_and(|start| start + timeout.min(REJOIN_TIMEOUT) <= started_at);
        Ok(servers == OutdatedServers::Stopped || has_timed_out)
    }

    async fn find_outdated_servers(&self) -> Result<OutdatedServers, ObjectError> {
        let (outdated, current): (Vec<_>, Vec<_>) =
            self.membership.list_members().await?.into_iter().partition(Member::is_outdated);
        if current.is_empty() {
            // A listing without this server does not prove the absence of another.
            return Ok(OutdatedServers::Running);
        }
        let registration = self.cluster_record.update(|record| {
            if record.format_version < FORMAT_VERSION {
                let addresses = outdated.iter().map(|member| member.incarnation.address.clone());
                record.outdated_servers.extend(addresses);
            }
        });
        let addresses = registration.await?.outdated_servers;
        for member in &outdated {
            match read_log_state(&self.node.store, member.incarnation.log)
                .await
                .map(|state| state.phase)
            {
                // A server cannot renew its lease on a damaged state.
                Ok(LogPhase::Closed { .. } | LogPhase::Reclaimed)
                | Err(ObjectError::Missing { .. } | ObjectError::Corrupt { .. }) => {}
                result => return result.map(|_| OutdatedServers::Running),
            }
        }
        for address in &addresses {
            let is_replaced = current.iter().any(|member| member.incarnation.address == *address);
            if !is_replaced && !self.is_connection_refused(address).await {
                return Ok(OutdatedServers::Unreachable);
            }
        }
        Ok(OutdatedServers::Stopped)
    }

    /// Returns the addresses of the older servers that no server of this release has replaced.
    pub(crate) async fn list_outdated_servers(&self) -> Result<Vec<String>, ObjectError> {
        let mut addresses = self.cluster_record.get_latest().outdated_servers.clone();
        let members = self.membership.get_members();
        let incompatible = members.iter().filter(|member| !self.membership.is_compatible(member));
        addresses.extend(incompatible.map(|member| member.address.clone()));
        if !addresses.is_empty() {
            for member in
                self.membership.list_members().await?.iter().filter(|member| !member.is_outdated())
            {
                addresses.remove(&member.incarnation.address);
            }
        }
        Ok(addresses.into_iter().collect())
    }

    async fn is_connection_refused(&self, address: &str) -> bool {
        let connection = self.node.network.connect(address);
        let result = self.node.runtime.timeout(self.node.config.peer_timeout, connection).await;
        matches!(result, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
    }
}

fn is_announced(record: &ClusterRecord) -> bool {
    record.announced_format_version == Some(FORMAT_VERSION)
}

/// An older server that returns could acquire or collect any volume whose manifest has an older frame.
/// Returns whether no manifest has failed.
async fn rewrite_idle_manifests(node: &Node) -> Result<bool, ObjectError> {
    let volumes = list_complete_index(&node.store).await?.into_iter().map(|entry| entry.volume);
    let rewrite = |volume| async move {
        let result =
            node.runtime.timeout(REWRITE_TIMEOUT, rewrite_idle_manifest(node, volume)).await;
        let is_rewritten = matches!(result, Ok(Ok(())));
        if !is_rewritten {
            tracing::warn!(%volume, ?result, "cannot rewrite an idle manifest");
        }
        is_rewritten
    };
    let results = stream::iter(Vec::from_iter(volumes)).map(rewrite);
    let results: Vec<_> = results.buffer_unordered(MAX_CONCURRENT_REWRITE_COUNT).collect().await;
    Ok(!results.contains(&false))
}

async fn rewrite_idle_manifest(node: &Node, volume: VolumeId) -> Result<(), ObjectError> {
    let manifest = match read_manifest(&node.store, volume).await {
        // No server can acquire it.
        Err(error) if error.is_damage() => return Ok(()),
        result => result?,
    };
    // The snapshots of a deleted volume can still have holds. A draft's creator expects its ETag.
    let has_roots = !matches!(manifest.state, VolumeState::Creating | VolumeState::Tombstone);
    if manifest.owner.is_none() && has_roots {
        swap_manifest(&node.runtime, &node.store, &manifest, manifest.value.clone()).await?;
    }
    Ok(())
}
