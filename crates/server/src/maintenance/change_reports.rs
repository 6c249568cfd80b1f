//! Tells the server that maintains an ownerless volume about a release or an edit of that volume.
//!
//! A lost report only delays maintenance, by at most `max_visit_interval`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_cluster::{Cluster, Membership, Node, Peers, ServerRequest};
use snapdisk_format::Feature;
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::manifest::Incarnation;
use snapdisk_maintenance::Maintainer;

use super::assignment::compute_weight;
use super::config::MaintenanceConfig;
use super::visit_queue::VisitQueue;

/// Keeps a request below the size limit of a call.
const MAX_ENTRIES_PER_REQUEST: usize = 1024;
const MAX_CONCURRENT_REQUESTS: usize = 32;
/// The members that are tried for one volume, in the order of their weights.
const MAX_RECIPIENT_COUNT: usize = 4;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReportChanges(Vec<IndexEntry>);

impl ServerRequest for ReportChanges {
    const NAME: &str = "ReportChanges";
    type Handler = ChangeReporter;
    /// False if the recipient has no share of the volumes.
    type Response = bool;

    async fn execute(self, reporter: &ChangeReporter) -> Result<bool, ApiError> {
        let ChangeReporter { node, visits, visit_delay, .. } = reporter;
        let is_accepted = !node.is_draining();
        if is_accepted {
            self.0.into_iter().for_each(|entry| visits.add_changed_volume(entry, *visit_delay));
        }
        Ok(is_accepted)
    }
}

#[derive(Clone)]
pub(crate) struct ChangeReporter {
    node: Arc<Node>,
    sender: ChangeSender,
    maintainer: Arc<Maintainer>,
    visits: Arc<VisitQueue>,
    report_interval: Duration,
    /// One visit covers all changes in this time.
    visit_delay: Duration,
}

impl ChangeReporter {
    pub(super) fn new(
        cluster: &Cluster,
        maintainer: Arc<Maintainer>,
        visits: Arc<VisitQueue>,
        config: &MaintenanceConfig,
    ) -> Self {
        Self {
            node: cluster.node.clone(),
            sender: ChangeSender::new(cluster),
            maintainer,
            visits,
            report_interval: config.owned_scan_interval,
            visit_delay: config.scan_interval / 2,
        }
    }

    pub(super) async fn report_changes(&self) {
        loop {
            self.node.runtime.sleep(self.report_interval).await;
            self.sender.send_changes(self.maintainer.changes.take_changes()).await;
        }
    }
}

#[derive(Clone)]
pub(crate) struct ChangeSender {
    node: Arc<Node>,
    membership: Arc<Membership>,
    peers: Arc<Peers>,
}

impl ChangeSender {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            node: cluster.node.clone(),
            membership: cluster.membership.clone(),
            peers: cluster.peers.clone(),
        }
    }

    /// Offers each of `entries` to at most [`MAX_RECIPIENT_COUNT`] members, until one accepts it.
    pub async fn send_changes(&self, mut entries: Vec<IndexEntry>) {
        if entries.is_empty() || !self.node.store.is_feature_active(Feature::ChangeReports) {
            return;
        }
        let mut members = self.membership.get_members().to_vec();
        members.retain(|member| self.membership.is_compatible(member));
        for _ in 0..MAX_RECIPIENT_COUNT {
            entries = self.send_reports(entries, &mut members).await;
        }
    }

    /// Returns the entries that were not accepted, and removes their recipients from `members`.
    async fn send_reports(
        &self,
        entries: Vec<IndexEntry>,
        members: &mut Vec<Incarnation>,
    ) -> Vec<IndexEntry> {
        let mut groups = BTreeMap::<usize, Vec<IndexEntry>>::new();
        for entry in entries {
            let get_weight = |&index: &usize| compute_weight(entry.volume, members[index].log);
            if let Some(index) = (0..members.len()).max_by_key(get_weight) {
                groups.entry(index).or_default().push(entry);
            }
        }
        let groups: Vec<_> =
            groups.into_iter().map(|(index, group)| (members[index].clone(), group)).collect();
        let send_group = |(member, group): (Incarnation, Vec<IndexEntry>)| async move {
            for chunk in group.chunks(MAX_ENTRIES_PER_REQUEST) {
                if self.peers.query_peer(&member, ReportChanges(chunk.to_vec())).await != Some(true)
                {
                    return Some((member.log, group));
                }
            }
            None
        };
        let sends = stream::iter(groups).map(send_group).buffer_unordered(MAX_CONCURRENT_REQUESTS);
        let mut refused_entries = Vec::new();
        for (log, group) in sends.collect::<Vec<_>>().await.into_iter().flatten() {
            members.retain(|member| member.log != log);
            refused_entries.extend(group);
        }
        refused_entries
    }
}
