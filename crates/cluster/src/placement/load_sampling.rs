//! Samples the load of a few random members, so that the cost of choosing a server does not grow
//! with the cluster.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use snapdisk_format::LogId;
use snapdisk_format::manifest::{Durability, Incarnation};

use crate::membership::Membership;
use crate::node::{Node, Phase, has_replica_disk};
use crate::peers::Peers;
use crate::placement::scoring::{Target, score_target};
use crate::probes::GetStatus;

/// Servers that take volumes.
pub(crate) struct Targets {
    pub loads: Vec<Target>,
    /// Less than a third of the other members in the sample answered.
    pub is_isolated: bool,
    /// A member has answered without a lease.
    pub has_member_without_lease: bool,
}

impl Targets {
    pub const SINGLE_SAMPLE_COUNT: usize = 3;
    pub const BATCH_SAMPLE_COUNT: usize = 16;

    pub fn supports_class(&self, class: Durability) -> bool {
        self.loads.iter().any(|target| target.supports_class(class))
    }

    /// Returns the first target with the lowest score.
    pub fn select_best_target(&mut self, class: Durability) -> Option<&mut Target> {
        self.loads.iter_mut().min_by_key(|target| score_target(target, class))
    }

    /// Returns the server with the lowest score, and counts one more volume for it.
    pub fn assign_volume(&mut self, class: Durability) -> Option<Incarnation> {
        let target = self.select_best_target(class)?;
        target.volume_count += 1;
        Some(target.server.clone())
    }
}

/// Asks members for their load.
pub(crate) struct LoadSampler {
    node: Arc<Node>,
    membership: Arc<Membership>,
    peers: Arc<Peers>,
}

impl LoadSampler {
    pub(crate) fn new(
        node: &Arc<Node>,
        membership: &Arc<Membership>,
        peers: &Arc<Peers>,
    ) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), membership: membership.clone(), peers: peers.clone() })
    }

    /// Asks this server and up to `sample_count` others for their load, except `excluded_log`. If none
    /// supports `class`, a small sample is followed by a large one.
    pub(crate) async fn sample_targets(
        &self,
        class: Durability,
        sample_count: usize,
        excluded_log: Option<LogId>,
    ) -> Targets {
        let targets = self.query_random_targets(sample_count, excluded_log).await;
        let has_unsampled_members = sample_count + 1 < self.membership.get_members().len();
        // Without a target, a draining server would have to keep or acquire the volume.
        if targets.loads.is_empty()
            && has_unsampled_members
            && self.node.is_draining()
            && self.node.get_phase() < Phase::Stopping
        {
            return self.query_random_targets(usize::MAX, excluded_log).await;
        }
        let max_count =
            Targets::BATCH_SAMPLE_COUNT.min(self.membership.get_members().len().saturating_sub(1));
        if class == Durability::Store || targets.supports_class(class) || sample_count >= max_count
        {
            return targets;
        }
        self.query_random_targets(max_count, excluded_log).await
    }

    async fn query_random_targets(
        &self,
        sample_count: usize,
        excluded_log: Option<LogId>,
    ) -> Targets {
        let members = self.membership.get_members();
        let own_member = self.node.get_latest_engine().get_incarnation().clone();
        let mut others: Vec<&Incarnation> = members
            .iter()
            .filter(|member| member.address != own_member.address)
            .filter(|member| Some(member.log) != excluded_log)
            .collect();
        // This server comes first, so it wins a tie.
        let mut sample =
            Vec::from_iter((Some(own_member.log) != excluded_log).then_some(&own_member));
        for _ in 0..sample_count.min(others.len()) {
            let index = self.node.runtime.random_u64() % others.len() as u64;
            sample.push(others.swap_remove(index as usize));
        }
        self.query_targets(sample).await
    }

    /// Returns the servers in the order of their answers, this one first.
    pub(crate) async fn query_targets(&self, sample: Vec<&Incarnation>) -> Targets {
        let is_peer = |member: &Incarnation| member.address != self.node.nbd_address;
        let peer_count = sample.iter().filter(|member| is_peer(member)).count();
        let (mut loads, mut answer_count) = (Vec::new(), 0);
        let query =
            |member| async move { (member, self.peers.query_peer(member, GetStatus).await) };
        let mut queries: FuturesUnordered<_> = sample.into_iter().map(query).collect();
        let (mut deadline, mut has_member_without_lease) = (None, false);
        loop {
            let answer = match deadline {
                Some(deadline) => {
                    let remaining = deadline - self.node.runtime.now();
                    self.node.runtime.timeout(remaining, queries.next()).await.unwrap_or(None)
                }
                None => queries.next().await,
            };
            let Some((member, status)) = answer else { break };
            has_member_without_lease |= status.as_ref().is_some_and(|status| !status.has_lease);
            answer_count += usize::from(status.is_some() && is_peer(member));
            if let Some(status) =
                status.filter(|status| status.is_taking_volumes(member, &self.node.store))
            {
                let replication = status.summary.replication.unwrap_or_default();
                loads.push(Target {
                    server: member.clone(),
                    volume_count: status.summary.volume_count,
                    has_replica_disk: has_replica_disk(&replication),
                });
                if is_peer(member) {
                    // There is a target now, so a dead member is not worth its whole timeout.
                    deadline
                        .get_or_insert(self.node.runtime.now() + self.node.config.peer_timeout / 8);
                }
            }
        }
        Targets { loads, is_isolated: answer_count * 3 < peer_count, has_member_without_lease }
    }

    /// Samples the servers that this one can move volumes to.
    pub(crate) async fn sample_move_targets(
        &self,
        class: Durability,
        sample_count: usize,
    ) -> Targets {
        self.sample_targets(
            class,
            sample_count,
            Some(self.node.get_latest_engine().get_incarnation().log),
        )
        .await
    }
}
