//! Assigns each ownerless volume to one available member, by rendezvous hashing.
//!
//! The member list is not enough: a dead server stays in it while any volume needs its log. The
//! assignment only spreads the work, so two servers that disagree may safely maintain one volume.

use std::collections::BTreeMap;

use snapdisk_cluster::{Membership, Node, Placer};
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{LogId, VolumeId};

/// Both identifiers are random, so one multiplication mixes them well enough.
pub(super) fn compute_weight(volume: VolumeId, log: LogId) -> u64 {
    (volume.0 ^ log.0).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// Lasts for one listing of the index, in which it queries each member at most once.
pub(super) struct Assignment<'a> {
    node: &'a Node,
    membership: &'a Membership,
    placer: &'a Placer,
    availability: BTreeMap<LogId, bool>,
}

impl<'a> Assignment<'a> {
    pub fn new(node: &'a Node, membership: &'a Membership, placer: &'a Placer) -> Self {
        Self { node, membership, placer, availability: BTreeMap::new() }
    }

    /// A member is queried only if none that is known to be available outranks this server. So `n`
    /// volumes need about `sqrt(2n)` queries, however large the cluster is.
    pub async fn is_assigned(&mut self, volume: VolumeId) -> bool {
        let own_weight =
            compute_weight(volume, self.node.get_latest_engine().get_incarnation().log);
        let is_preferred = |log| compute_weight(volume, log) > own_weight;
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

    async fn is_available(&mut self, member: &Incarnation) -> bool {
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
}
