//! Samples the load of a few random members, so that the cost of choosing a server does not grow
//! with the cluster.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use snapdisk_format::LogId;
use snapdisk_format::keys::get_log_state_key;
use snapdisk_format::manifest::{Durability, Incarnation};
use snapdisk_volume::volume::Volume;

use crate::delays::{DelayLimits, DelayReport, Signal};
use crate::lateness::compute_target_limit;
use crate::load::{VolumeLoad, VolumeMeasurement};
use crate::membership::Membership;
use crate::node::{Node, Phase, has_replica_disk};
use crate::peers::Peers;
use crate::placement::scoring::{Affinity, Target, score_target};
use crate::probes::{GetStatus, MemberStatus};
use crate::quarantine::Admission;

/// A server with this score is about to lose its own volumes, so it gets no others.
const MAX_TARGET_SCORE: f32 = 0.5;

/// Servers that take volumes.
pub(crate) struct Targets {
    pub loads: Vec<Target>,
    /// Less than a third of the other members in the sample answered.
    pub is_isolated: bool,
    /// A member has answered without a lease.
    pub has_member_without_lease: bool,
    /// What the delays of the other members among `loads` allow.
    pub delay_limits: Option<DelayLimits>,
}

impl Targets {
    pub const SINGLE_SAMPLE_COUNT: usize = 3;
    pub const BATCH_SAMPLE_COUNT: usize = 16;

    pub fn supports_class(&self, class: Durability) -> bool {
        self.loads.iter().any(|target| target.supports_class(class))
    }

    /// Returns the first target with the lowest score.
    pub fn select_best_target(
        &mut self,
        class: Durability,
        load: &VolumeLoad,
    ) -> Option<&mut Target> {
        self.loads.iter_mut().min_by_key(|target| score_target(target, class, load))
    }

    /// Returns the best server for a `volume` of `node`, and adds the volume to that server's load.
    pub fn assign_volume(&mut self, node: &Node, volume: &Volume) -> Option<Incarnation> {
        let VolumeMeasurement { load, cost, .. } =
            node.load_meter.get_volume_measurement(volume.get_id());
        let target = self.select_best_target(volume.get_manifest().settings.durability, &load)?;
        target.add_volume(cost);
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

    /// Asks this server, the members in `included` and up to `sample_count` others for their load,
    /// except `excluded_log`. If none supports `class`, a small sample is followed by a large one.
    pub(crate) async fn sample_targets(
        &self,
        class: Durability,
        sample_count: usize,
        excluded_log: Option<LogId>,
        included: &[Incarnation],
    ) -> Targets {
        let targets = self.query_random_targets(sample_count, excluded_log, included).await;
        let has_unsampled_members = sample_count + 1 < self.membership.get_members().len();
        // Without a target, a draining server would have to keep or acquire the volume.
        if targets.loads.is_empty()
            && has_unsampled_members
            && self.node.is_draining()
            && self.node.get_phase() < Phase::Stopping
        {
            return self.query_random_targets(usize::MAX, excluded_log, included).await;
        }
        let max_count =
            Targets::BATCH_SAMPLE_COUNT.min(self.membership.get_members().len().saturating_sub(1));
        if class == Durability::Store || targets.supports_class(class) || sample_count >= max_count
        {
            return targets;
        }
        self.query_random_targets(max_count, excluded_log, included).await
    }

    async fn query_random_targets(
        &self,
        sample_count: usize,
        excluded_log: Option<LogId>,
        included: &[Incarnation],
    ) -> Targets {
        let own_member = self.node.get_latest_engine().get_incarnation().clone();
        let is_eligible = |member: &Incarnation| Some(member.log) != excluded_log;
        let is_unselected =
            |member: &Incarnation| is_eligible(member) && !included.contains(member);
        let others = self.select_random_members(sample_count, is_unselected);
        // This server comes first, so it wins a tie.
        let sample = [&own_member].into_iter().chain(included).chain(&others);
        self.query_targets(sample.filter(|member| is_eligible(member)).collect()).await
    }

    /// Returns up to `count` other members that `predicate` accepts.
    fn select_random_members(
        &self,
        count: usize,
        predicate: impl Fn(&Incarnation) -> bool,
    ) -> Vec<Incarnation> {
        let members = self.membership.get_members();
        let others = members.iter().filter(|member| member.address != self.node.nbd_address);
        let mut others = Vec::from_iter(others.filter(|member| predicate(member)));
        let count = count.min(others.len());
        let select_member = |_| {
            let index = self.node.runtime.random_u64() % others.len() as u64;
            others.swap_remove(index as usize).clone()
        };
        (0..count).map(select_member).collect()
    }

    /// Returns up to `count` other members for which one of `volumes` has an affinity. A random
    /// sample of a large cluster would rarely contain them.
    pub(crate) fn select_preferred_members<'a>(
        &self,
        volumes: impl IntoIterator<Item = &'a VolumeLoad> + Clone,
        count: usize,
    ) -> Vec<Incarnation> {
        self.select_random_members(count, |member| {
            volumes.clone().into_iter().any(|it| Affinity::compute(it, member) != Affinity::None)
        })
    }

    pub(crate) fn get_member_count(&self) -> usize {
        self.membership.get_members().len()
    }

    /// Returns the servers in the order of their answers, this one first.
    pub(crate) async fn query_targets(&self, sample: Vec<&Incarnation>) -> Targets {
        let is_peer = |member: &Incarnation| member.address != self.node.nbd_address;
        let peer_count = sample.iter().filter(|member| is_peer(member)).count();
        let (mut loads, mut reports, mut answer_count) = (Vec::new(), Vec::new(), 0);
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
            if let Some(mut status) =
                status.filter(|status| status.is_taking_volumes(member, &self.node.store))
            {
                let report = status.delays.take();
                let admission = report.as_ref().map(|it| it.admission).unwrap_or_default();
                loads.push(self.create_target(member, status, admission));
                reports.push(report);
                if is_peer(member) {
                    // There is a target now, so a dead member is not worth its whole timeout.
                    deadline
                        .get_or_insert(self.node.runtime.now() + self.node.config.peer_timeout / 8);
                }
            }
        }
        let peers = loads.iter().zip(&reports).filter(|(target, _)| is_peer(&target.server));
        let peers = peers.filter_map(|(peer, report)| Some((peer.load.as_ref()?, report.as_ref())));
        let delay_limits = DelayLimits::compute(&Vec::from_iter(peers));
        self.mark_slow_targets(&mut loads, &reports, delay_limits.as_ref());
        Targets {
            loads,
            is_isolated: answer_count * 3 < peer_count,
            has_member_without_lease,
            delay_limits,
        }
    }

    fn create_target(
        &self,
        member: &Incarnation,
        status: MemberStatus,
        admission: Admission,
    ) -> Target {
        Target {
            server: member.clone(),
            volume_count: status.summary.volume_count + status.acquisition_count,
            has_replica_disk: has_replica_disk(&status.summary.replication.unwrap_or_default()),
            log_shard_index: self.node.store.get_shard_index(&get_log_state_key(member.log)),
            load: status.load,
            is_slow: false,
            admission,
        }
    }

    /// This server's own lateness counts towards the median, even if it is no target.
    fn mark_slow_targets(
        &self,
        targets: &mut [Target],
        reports: &[Option<DelayReport>],
        delay_limits: Option<&DelayLimits>,
    ) {
        let peers = targets.iter().filter(|target| !self.node.is_self(&target.server));
        let loads =
            peers.filter_map(|peer| peer.load).chain(self.node.load_meter.get_server_load());
        let Some(limit) = compute_target_limit(loads) else { return };
        for (target, report) in targets.iter_mut().zip(reports) {
            let has_delays = delay_limits.zip(report.as_ref()).is_some_and(|(limits, report)| {
                Signal::ALL.iter().any(|&it| limits.compute_score(report, it) > MAX_TARGET_SCORE)
            });
            target.is_slow = has_delays
                || target.admission == Admission::Refused
                || target.load.is_some_and(|load| load.usual_lateness.exceeds(limit));
        }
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
            &[],
        )
        .await
    }
}
