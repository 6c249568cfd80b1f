//! Chooses the peers of this server's replica set, and takes the server out of all sets.

mod ranking;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use snapdisk_api::ServerState;
use snapdisk_format::ReplicaId;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::replication::ReplicaMember;
use snapdisk_log::replication::{ReplicaCandidate, ReplicaProvider};
use snapdisk_replica::ReplicaClient;
use snapdisk_runtime::Instant;
use snapdisk_volume::Engine;

use self::ranking::{PeerLoad, choose_peers, sum_excess_load};
use crate::membership::{Membership, iterate_ring};
use crate::node::Node;
use crate::peers::Peers;
use crate::probes::GetStatus;

/// The number of ring successors, and also of random members, that one choice queries.
const SAMPLE_COUNT: usize = 8;
/// A server that has failed in a set is chosen last for this long.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(60);
/// The mean time between two searches for less loaded peers.
const REBALANCE_INTERVAL: Duration = Duration::from_secs(30);
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(10);
const DEPARTURE_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct ReplicaSets {
    node: Arc<Node>,
    membership: Arc<Membership>,
    peers: Arc<Peers>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The replicas of the current set whose servers drain or are overloaded.
    unusable_replicas: BTreeSet<ReplicaId>,
    /// The latest choice, which the next sample includes.
    chosen_peers: Vec<Incarnation>,
    /// By server name.
    failure_times: BTreeMap<String, Instant>,
}

impl ReplicaSets {
    pub fn new(node: &Arc<Node>, membership: &Arc<Membership>, peers: &Arc<Peers>) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            membership: membership.clone(),
            peers: peers.clone(),
            state: Mutex::default(),
        })
    }

    pub fn install_provider(self: &Arc<Self>, engine: &Engine) {
        let provider = Provider { client: self.node.replicas.clone(), sets: Arc::downgrade(self) };
        engine.set_replica_provider(Arc::new(provider));
    }

    /// Finds the peers to replace although their replicas work. The log detects all others.
    pub async fn monitor_peers(self: Arc<Self>) {
        let runtime = &self.node.runtime;
        // The jitter keeps several owners from moving to the same server at once.
        let draw_rebalance_time = || {
            runtime.now() + REBALANCE_INTERVAL * (50 + (runtime.random_u64() % 100) as u32) / 100
        };
        let mut rebalance_time = None;
        loop {
            runtime.sleep(self.node.config.monitor_interval).await;
            let members = self.node.list_replica_peers();
            if members.is_empty() {
                continue;
            }
            let is_current = |id: &ReplicaId| members.iter().any(|member| member.replica == *id);
            self.state.lock().unusable_replicas.retain(is_current);
            join_all(members.iter().map(|member| self.check_for_drain(member))).await;
            if runtime.now() >= *rebalance_time.get_or_insert_with(draw_rebalance_time) {
                rebalance_time = None;
                self.check_for_overload(&members).await;
            }
        }
    }

    /// Clears this server's set, and waits until no log needs its replicas. Returns the number of
    /// replicas that remain after the timeout.
    pub async fn leave_sets(&self) -> u64 {
        let Node { runtime, replicas, .. } = &*self.node;
        replicas.refuse_new_replicas();
        let departure = async {
            let engine = self.node.get_latest_engine();
            tokio::select! {
                biased;
                () = engine.wait_until_fenced() => {}
                _ = engine.clear_replica_set() => {}
            }
            while replicas.get_statistics().replica_count > 0 {
                runtime.sleep(DEPARTURE_POLL_INTERVAL).await;
            }
        };
        let result = runtime.timeout(DEPARTURE_TIMEOUT, departure).await;
        let replica_count = replicas.get_statistics().replica_count as u64;
        if result.is_err() {
            tracing::warn!(replica_count, "logs may still need this server's replica directory");
        }
        replica_count
    }

    async fn check_for_drain(&self, member: &ReplicaMember) {
        let status = self.peers.query_peer(&member.server, GetStatus).await;
        if status.is_some_and(|status| status.summary.state == ServerState::Draining) {
            self.node.runtime.mark_coverage("replica_peer_drains");
            self.state.lock().unusable_replicas.insert(member.replica);
        }
    }

    async fn check_for_overload(&self, members: &[ReplicaMember]) {
        let servers: Vec<_> = members.iter().map(|member| member.server.clone()).collect();
        let excess_load = sum_excess_load(&self.query_loads(&servers).await);
        if excess_load > 0
            && let Some(peers) = self.find_peers().await
            && sum_excess_load(&peers) < excess_load
            && peers.iter().all(|peer| !peer.is_avoided)
        {
            self.node.runtime.mark_coverage("replica_set_rebalanced");
            self.state.lock().unusable_replicas.extend(members.iter().map(|member| member.replica));
        }
    }

    async fn choose_members(&self, avoided_servers: Vec<String>) -> Option<Vec<ReplicaCandidate>> {
        if !self.node.replicas.get_statistics().can_create {
            return None;
        }
        let now = self.node.runtime.now();
        self.state.lock().failure_times.extend(avoided_servers.into_iter().map(|name| (name, now)));
        let owner = ReplicaCandidate {
            server: self.node.get_latest_engine().get_incarnation().clone(),
            failure_domain: self.node.get_failure_domain().to_owned(),
        };
        let peers = self.find_peers().await?.map(|peer| peer.candidate);
        Some([owner].into_iter().chain(peers).collect())
    }

    async fn find_peers(&self) -> Option<[PeerLoad; 2]> {
        let loads = self.query_loads(&self.sample_members()).await;
        let peers = choose_peers(self.node.get_failure_domain(), loads)?;
        self.state.lock().chosen_peers =
            peers.iter().map(|peer| peer.candidate.server.clone()).collect();
        Some(peers)
    }

    /// The ring successors come first and win ties, so owners that choose at the same time give
    /// each server two replicas. The random members find idle servers and small failure domains.
    fn sample_members(&self) -> Vec<Incarnation> {
        let members = self.membership.get_members();
        let own_log = self.node.get_latest_engine().get_incarnation().log;
        let mut sample: Vec<_> = iterate_ring(&members, own_log).collect();
        let mut others = sample.split_off(SAMPLE_COUNT.min(sample.len()));
        let chosen_peers = self.state.lock().chosen_peers.clone();
        sample.extend(others.extract_if(.., |member| chosen_peers.contains(member)));
        for _ in 0..SAMPLE_COUNT.min(others.len()) {
            let index = self.node.runtime.random_u64() % others.len() as u64;
            sample.push(others.swap_remove(index as usize));
        }
        sample.into_iter().cloned().collect()
    }

    /// Keeps the order of `servers`, and omits those that take no replica.
    async fn query_loads(&self, servers: &[Incarnation]) -> Vec<PeerLoad> {
        let queries = servers.iter().map(|server| self.peers.query_peer(server, GetStatus));
        let statuses = join_all(queries).await;
        let (now, current_peers) = (self.node.runtime.now(), self.node.list_replica_peers());
        let failure_times = &mut self.state.lock().failure_times;
        failure_times.retain(|_, time| now - *time < AVOIDANCE_DURATION);
        let loads = servers.iter().zip(statuses).filter_map(|(server, status)| {
            let status = status.filter(|status| status.is_taking_volumes(server))?;
            let status = status.summary.replication.filter(|status| status.accepts_replicas)?;
            let is_current = current_peers.iter().any(|peer| peer.server.address == server.address);
            Some(PeerLoad {
                is_avoided: failure_times.contains_key(&server.name),
                replica_count: status.peer_replica_count.saturating_sub(is_current.into()),
                candidate: ReplicaCandidate {
                    server: server.clone(),
                    failure_domain: status.failure_domain,
                },
            })
        });
        loads.collect()
    }
}

/// The engine holds it, and [`ReplicaSets`] holds the engine, so the reference is weak.
struct Provider {
    client: ReplicaClient,
    sets: Weak<ReplicaSets>,
}

impl ReplicaProvider for Provider {
    fn get_client(&self) -> ReplicaClient {
        self.client.clone()
    }

    fn choose_members(
        &self,
        avoided_servers: Vec<String>,
    ) -> BoxFuture<'_, Option<Vec<ReplicaCandidate>>> {
        Box::pin(async move { self.sets.upgrade()?.choose_members(avoided_servers).await })
    }

    fn is_member_usable(&self, member: &ReplicaMember) -> bool {
        let sets = self.sets.upgrade();
        sets.is_some_and(|sets| !sets.state.lock().unusable_replicas.contains(&member.replica))
    }
}
