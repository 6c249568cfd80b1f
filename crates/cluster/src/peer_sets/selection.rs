//! Chooses this server's peers, and replaces those that fail.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use snapdisk_format::LogId;
use snapdisk_format::log::peer_set::SetMember;
use snapdisk_format::manifest::Incarnation;
use snapdisk_log::takeover::read_log_state;
use snapdisk_runtime::Instant;
use snapdisk_volume::Engine;

use super::streams::{JoinPeerSet, JoinedPeer, PeerHeartbeat};
use crate::membership::Membership;
use crate::node::Node;
use crate::peers::Peers;

/// An owner without requests sends heartbeats at this interval, to find failed peers.
const IDLE_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(4);
/// With peers in this many other failure domains, an owner stops searching for further domains.
const SUFFICIENT_DOMAIN_COUNT: usize = 2;
const MAX_CONCURRENT_JOIN_COUNT: usize = 4;
/// Multiplication by this odd number permutes the logs. So a server's peers are not its neighbours in
/// the ring of monitors.
const RING_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// Maintains the peer set of one incarnation.
pub(crate) struct PeerSelector {
    node: Arc<Node>,
    membership: Arc<Membership>,
    peers: Arc<Peers>,
    engine: Engine,
    /// Of the members that have answered. It spares them calls that cannot improve the set.
    failure_domains: Mutex<BTreeMap<LogId, String>>,
    /// When the peers have to be checked, unless all answer a round before that.
    next_check_time: Mutex<Instant>,
}

impl PeerSelector {
    pub async fn maintain_sets(node: Arc<Node>, membership: Arc<Membership>, peers: Arc<Peers>) {
        loop {
            let selector = Self {
                engine: node.get_engine().await,
                node: node.clone(),
                membership: membership.clone(),
                peers: peers.clone(),
                failure_domains: Mutex::default(),
                next_check_time: Mutex::default(),
            };
            tokio::select! {
                biased;
                () = selector.engine.wait_until_fenced() => {}
                never = selector.maintain_set() => match never {},
            }
        }
    }

    async fn maintain_set(&self) -> Infallible {
        let Node { runtime, config, .. } = &*self.node;
        while runtime
            .timeout(config.monitor_interval, self.engine.wait_for_peer_set_request())
            .await
            .is_err()
        {
            self.engine.mark_used_volumes();
        }
        self.engine.mark_used_volumes();
        // The member list of a new server can lack all other servers.
        if self.membership.get_members().len() <= config.confirming_peer_count {
            drop(self.membership.refresh_members().await);
        }
        let mut peers = loop {
            match self.choose_peers(Vec::new(), &[]).await {
                Some(peers) => break peers,
                None => runtime.sleep(config.monitor_interval).await,
            }
        };
        loop {
            let server = self.engine.get_incarnation().clone();
            let owner = SetMember { server, process: runtime.describe_process() };
            let members = Vec::from_iter(peers.iter().map(|peer| peer.member.clone()));
            let names = Vec::from_iter(members.iter().map(|member| member.server.name.clone()));
            tracing::info!(peers = ?names, "changing the peer set");
            let send_heartbeats = || async { self.list_answering_peers(&peers).await.len() };
            let ownership = self.engine.get_ownership();
            peers = tokio::select! {
                biased;
                never = ownership.use_peer_set(owner, members, send_heartbeats) => match never {},
                next_peers = self.wait_for_replacement(&peers) => next_peers,
            };
            runtime.mark_coverage("peer_set_replaced");
        }
    }

    async fn list_answering_peers<'a>(&self, peers: &'a [JoinedPeer]) -> Vec<&'a JoinedPeer> {
        let log = self.engine.get_incarnation().log;
        let heartbeats = peers.iter().map(|peer| {
            self.peers
                .query_peer(&peer.member.server, PeerHeartbeat { log, stream_id: peer.stream_id })
        });
        let answers = join_all(heartbeats).await;
        let has_failure = answers.iter().any(|&answer| answer != Some(true));
        let delay = if has_failure { Duration::ZERO } else { IDLE_HEARTBEAT_INTERVAL };
        *self.next_check_time.lock() = self.node.runtime.now() + delay;
        peers.iter().zip(answers).filter_map(|(peer, answer)| answer?.then_some(peer)).collect()
    }

    /// Returns other peers once one of `peers` has failed, or a new member improves the set.
    async fn wait_for_replacement(&self, peers: &[JoinedPeer]) -> Vec<JoinedPeer> {
        loop {
            self.node.runtime.sleep(self.node.config.monitor_interval).await;
            let is_check_due = self.node.runtime.now() >= *self.next_check_time.lock();
            let answering_peers = match is_check_due {
                true => self.list_answering_peers(peers).await,
                false => peers.iter().collect(),
            };
            // A set cannot change without the store.
            if self.engine.get_lease_start().is_some()
                && let answering_peers = answering_peers.into_iter().cloned().collect()
                && let Some(next_peers) = self.choose_peers(answering_peers, peers).await
                && (next_peers.len() != peers.len()
                    || next_peers.iter().any(|it| !peers.contains(it)))
            {
                return next_peers;
            }
        }
    }

    /// Adds to or improves `chosen`. Returns `None` if the loss of this server's failure domain would
    /// silence the whole set, although another domain may have a running server.
    async fn choose_peers(
        &self,
        mut chosen: Vec<JoinedPeer>,
        previous_peers: &[JoinedPeer],
    ) -> Option<Vec<JoinedPeer>> {
        let (log, own_domain) = (self.engine.get_incarnation().log, self.node.get_failure_domain());
        let join_set = |server: Incarnation| async move {
            (server.log, self.peers.query_peer(&server, JoinPeerSet(log)).await)
        };
        let candidates = self.list_candidates(&chosen, previous_peers);
        let mut responses =
            stream::iter(candidates).map(join_set).buffered(MAX_CONCURRENT_JOIN_COUNT);
        let mut silent_logs = Vec::new();
        let peer_count = self.node.config.confirming_peer_count;
        while (chosen.len() < peer_count
            || count_other_domains(own_domain, &chosen) < SUFFICIENT_DOMAIN_COUNT.min(peer_count))
            && let Some((candidate_log, response)) = responses.next().await
        {
            match response {
                Some(peer) => {
                    self.failure_domains.lock().insert(candidate_log, peer.failure_domain.clone());
                    add_peer(own_domain, &mut chosen, peer, peer_count);
                }
                None => silent_logs.push(candidate_log),
            }
        }
        if count_other_domains(own_domain, &chosen) == 0 {
            for log in silent_logs {
                let is_redundant = !chosen.is_empty()
                    && self.failure_domains.lock().get(&log).is_some_and(|it| it == own_domain);
                if !is_redundant && !read_log_state(&self.node.store, log).await.ok()?.is_closed() {
                    return None;
                }
            }
        }
        Some(chosen)
    }

    /// Returns the members that may improve `chosen`, in ring order, but `previous_peers` last.
    fn list_candidates(
        &self,
        chosen: &[JoinedPeer],
        previous_peers: &[JoinedPeer],
    ) -> Vec<Incarnation> {
        let (members, mut domains) = (self.membership.get_members(), self.failure_domains.lock());
        domains.retain(|log, _| members.binary_search_by_key(log, |member| member.log).is_ok());
        let is_new_domain = |domain: &String| {
            domain != self.node.get_failure_domain()
                && chosen.iter().all(|peer| peer.failure_domain != *domain)
        };
        let may_improve_set = |member: &&Incarnation| {
            member.name != self.node.name
                && self.membership.is_compatible(member)
                && chosen.iter().all(|peer| peer.member.server.name != member.name)
                && (chosen.len() < self.node.config.confirming_peer_count
                    || domains.get(&member.log).is_none_or(is_new_domain))
        };
        let mut candidates = Vec::from_iter(members.iter().filter(may_improve_set).cloned());
        let own_log = self.engine.get_incarnation().log;
        candidates.sort_by_key(|member| {
            let has_failed = previous_peers.iter().any(|peer| peer.member.server.log == member.log);
            (has_failed, member.log.0.wrapping_sub(own_log.0).wrapping_mul(RING_MULTIPLIER))
        });
        candidates
    }
}

fn count_other_domains(own_domain: &str, peers: &[JoinedPeer]) -> usize {
    let domains = peers.iter().map(|peer| peer.failure_domain.as_str());
    BTreeSet::from_iter(domains.filter(|&domain| domain != own_domain)).len()
}

/// If that exceeds `peer_count`, removes the last peer that adds no failure domain.
fn add_peer(own_domain: &str, peers: &mut Vec<JoinedPeer>, peer: JoinedPeer, peer_count: usize) {
    if peers.iter().all(|other| other.member.server.name != peer.member.server.name) {
        peers.push(peer);
    }
    if peers.len() > peer_count {
        let count_domains = |end: usize| count_other_domains(own_domain, &peers[..end]);
        let index =
            (0..peers.len()).rfind(|&index| count_domains(index) == count_domains(index + 1));
        peers.remove(index.unwrap_or(peer_count));
    }
}
