//! Assigns each ownerless volume to one available member, by rendezvous hashing.
//!
//! The member list is not enough: a dead server stays in it while any volume needs its log. The
//! assignment only spreads the work, so two servers that disagree may safely maintain one volume.

use std::collections::BTreeMap;
use std::time::Duration;

use snapdisk_cluster::{Membership, Node, Placer};
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{LogId, VolumeId};
use snapdisk_runtime::Instant;

pub(super) struct Assignment<'a> {
    node: &'a Node,
    membership: &'a Membership,
    placer: &'a Placer,
    scan_interval: Duration,
    /// The results of the queries since `cleared_at`, which are kept for one scan interval.
    availability: BTreeMap<LogId, bool>,
    cleared_at: Instant,
}

impl<'a> Assignment<'a> {
    pub fn new(
        node: &'a Node,
        membership: &'a Membership,
        placer: &'a Placer,
        scan_interval: Duration,
    ) -> Self {
        Self {
            node,
            membership,
            placer,
            scan_interval,
            availability: BTreeMap::new(),
            cleared_at: node.runtime.now(),
        }
    }

    /// A member is queried only if none that is known to be available outranks this server. So `n`
    /// volumes need about `sqrt(2n)` queries, however large the cluster is.
    pub async fn is_assigned(&mut self, volume: VolumeId) -> bool {
        self.clear_outdated_results();
        // Both identifiers are random, so one multiplication mixes them well enough.
        let compute_weight = |log: LogId| (volume.0 ^ log.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let own_weight = compute_weight(self.node.get_latest_engine().get_incarnation().log);
        let is_preferred = |log| compute_weight(log) > own_weight;
        if self.availability.iter().any(|(&log, &is_available)| is_available && is_preferred(log)) {
            return false;
        }
        for member in self.membership.get_members().iter() {
            if is_preferred(member.log) && self.is_available(member).await {
                return false;
            }
        }
        true
    }

    pub async fn is_available(&mut self, member: &Incarnation) -> bool {
        if let Some(&is_available) = self.availability.get(&member.log) {
            return is_available;
        }
        let is_available = self.placer.is_taking_volumes(member).await;
        if !is_available {
            self.node.runtime.mark_coverage("maintenance_member_unavailable");
        }
        self.availability.insert(member.log, is_available);
        is_available
    }

    fn clear_outdated_results(&mut self) {
        let now = self.node.runtime.now();
        if now - self.cleared_at >= self.scan_interval {
            self.availability.clear();
            self.cleared_at = now;
        }
    }
}
