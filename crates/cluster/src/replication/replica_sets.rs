//! Chooses the peers of this server's replica set, and takes the server out of all sets.

mod avoidance;
mod ranking;

use std::collections::BTreeSet;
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

use self::avoidance::Avoidance;
use self::ranking::{PEER_COUNT, PeerLoad, Rank, StallLimits, choose_peers, prefer_successors};
use crate::membership::{Membership, iterate_ring};
use crate::node::Node;
use crate::peers::Peers;
use crate::probes::{GetStatus, MemberStatus};

/// The number of ring successors, and also of random members, that one choice queries.
const SAMPLE_COUNT: usize = 8;
/// The mean time between two searches for better peers.
const SEARCH_INTERVAL: Duration = Duration::from_millis(750);
/// A search that changes the set delays the next one by this long.
const MIN_CHANGE_INTERVAL: Duration = Duration::from_secs(2);
/// One search in this many may choose a server without a free slot. No order decides between the
/// owners that do so, and so they must seldom do it at the same time.
const SEARCHES_PER_LOAD_COMPARISON: u64 = 30;
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(10);
const DEPARTURE_POLL_INTERVAL: Duration = Duration::from_millis(50);

type Response<'a> = (&'a Incarnation, MemberStatus);

pub(crate) struct ReplicaSets {
    node: Arc<Node>,
    membership: Arc<Membership>,
    peers: Arc<Peers>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The replicas of the current set whose servers drain or have better replacements.
    unusable_replicas: BTreeSet<ReplicaId>,
    /// The result of the latest search, which the next sample includes.
    best_peers: Vec<Incarnation>,
    /// The peers that the log was last given.
    chosen_peers: Vec<Incarnation>,
    last_choice_time: Option<Instant>,
    avoidance: Avoidance,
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
        let mut search_time = Instant::default();
        loop {
            runtime.sleep(self.node.config.monitor_interval).await;
            let members = self.node.list_replica_peers();
            if members.is_empty() {
                continue;
            }
            let is_current = |id: &ReplicaId| members.iter().any(|member| member.replica == *id);
            self.state.lock().unusable_replicas.retain(is_current);
            let results = join_all(members.iter().map(|member| self.poll_peer(member))).await;
            let is_optimal = self.are_closest_successors(&members)
                && results.into_iter().flatten().all(|is_suitable| is_suitable);
            if !is_optimal && runtime.now() >= search_time {
                let is_changing = self.rebalance_set(&members).await;
                // The jitter keeps several owners from moving to the same server at once. After such
                // a collision, equal delays would repeat it for ever.
                let delay = SEARCH_INTERVAL * (50 + (runtime.random_u64() % 100) as u32) / 100;
                search_time = runtime.now() + delay + MIN_CHANGE_INTERVAL * u32::from(is_changing);
            }
        }
    }

    /// Clears this server's set, and waits until no log needs its replicas. Returns the number of
    /// replicas that remain after the timeout. A file whose scan has not ended counts as one.
    pub async fn leave_sets(&self) -> u64 {
        let Node { runtime, replicas, .. } = &*self.node;
        replicas.refuse_new_replicas();
        let count_replicas = || {
            let statistics = replicas.get_statistics();
            statistics.replica_count as u64 + u64::from(statistics.is_scanning)
        };
        let departure = async {
            let engine = self.node.get_latest_engine();
            tokio::select! {
                biased;
                () = engine.wait_until_fenced() => {}
                _ = engine.clear_replica_set() => {}
            }
            while count_replicas() > 0 {
                runtime.sleep(DEPARTURE_POLL_INTERVAL).await;
            }
        };
        let result = runtime.timeout(DEPARTURE_TIMEOUT, departure).await;
        let replica_count = count_replicas();
        if result.is_err() {
            tracing::warn!(replica_count, "logs may still need this server's replica directory");
        }
        replica_count
    }

    /// Marks `member` as unusable if its server drains. Returns `false` if that server has too many
    /// replicas, or may have too many stalls.
    async fn poll_peer(&self, member: &ReplicaMember) -> Option<bool> {
        let status = self.peers.query_peer(&member.server, GetStatus).await?;
        let may_stall = get_stall_fraction(&status) > Some(StallLimits::MIN.current_peer);
        if status.summary.state == ServerState::Draining {
            self.node.runtime.mark_coverage("replica_peer_drains");
            self.state.lock().unusable_replicas.insert(member.replica);
        }
        Some(status.summary.replication?.peer_replica_count <= PEER_COUNT as u64 && !may_stall)
    }

    /// Marks `members` as unusable if there are better peers, and returns whether it did.
    async fn rebalance_set(&self, members: &[ReplicaMember]) -> bool {
        if !self.node.replicas.get_statistics().can_create {
            return false;
        }
        let compares_loads =
            self.node.runtime.random_u64().is_multiple_of(SEARCHES_PER_LOAD_COMPARISON);
        let loads = self.sample_loads(&[]).await;
        let Some(peers) = self.select_peers(&loads) else { return false };
        let has_stalling_peer = loads.iter().any(|load| load.is_current && load.is_stalling);
        let accepts_full_peer = compares_loads || has_stalling_peer;
        // A current peer wins a tie, so each new one is better. One that has not responded has no rank.
        let is_better = loads.iter().filter(|load| load.is_current).count() == PEER_COUNT
            && peers
                .iter()
                .any(|peer| !peer.is_current && (peer.rank.has_slot() || accepts_full_peer))
            && peers.iter().all(|peer| peer.rank != Rank::Avoided);
        if is_better {
            self.node.runtime.mark_coverage("replica_set_rebalanced");
            self.state.lock().unusable_replicas.extend(members.iter().map(|member| member.replica));
        }
        is_better
    }

    /// Returns whether healthy servers can replace `slow_peers`, which are then avoided.
    async fn exclude_slow_peers(&self, slow_peers: Vec<Incarnation>) -> bool {
        let runtime = &self.node.runtime;
        if slow_peers.is_empty()
            || !self.node.replicas.get_statistics().can_create
            || !self.state.lock().avoidance.admit_search(runtime.now())
        {
            return false;
        }
        let loads = self.sample_loads(&slow_peers).await;
        let has_replacement = self
            .select_peers(&loads)
            .is_some_and(|peers| peers.iter().all(|peer| peer.rank != Rank::Avoided));
        if has_replacement {
            let servers = Vec::from_iter(slow_peers.iter().map(|peer| &peer.name));
            tracing::warn!(?servers, "replacing peers whose responses are repeatedly late");
            runtime.record_event(&crate::events::SLOW_PEER_REPLACED);
            let logs = slow_peers.iter().map(|peer| peer.log);
            self.state.lock().avoidance.record_replacement(logs, runtime.now());
        }
        has_replacement
    }

    async fn choose_members(&self, avoided_servers: Vec<String>) -> Option<Vec<ReplicaCandidate>> {
        if !self.node.replicas.get_statistics().can_create {
            return None;
        }
        self.record_failures(&avoided_servers);
        self.refresh_members_for_first_set().await;
        let owner = ReplicaCandidate {
            server: self.node.get_latest_engine().get_incarnation().clone(),
            failure_domain: self.node.get_failure_domain().to_owned(),
        };
        let peers =
            self.select_peers(&self.sample_loads(&[]).await)?.map(|peer| peer.candidate.clone());
        let State { chosen_peers, avoidance, .. } = &mut *self.state.lock();
        *chosen_peers = peers.iter().map(|peer| peer.server.clone()).collect();
        for peer in chosen_peers {
            avoidance.record_choice(peer.log, self.node.runtime.now());
        }
        Some([owner].into_iter().chain(peers).collect())
    }

    /// The member list of a new server can lack all its peers. Retries use the periodic refresh.
    async fn refresh_members_for_first_set(&self) {
        let Node { runtime, config, .. } = &*self.node;
        let previous_time = self.state.lock().last_choice_time.replace(runtime.now());
        if self.node.list_replica_peers().is_empty()
            && previous_time
                .is_none_or(|time| runtime.now() - time > config.member_refresh_interval)
        {
            drop(runtime.timeout(config.peer_timeout, self.membership.refresh_members()).await);
        }
    }

    fn record_failures(&self, server_names: &[String]) {
        let State { chosen_peers, avoidance, .. } = &mut *self.state.lock();
        for peer in chosen_peers.iter().filter(|peer| server_names.contains(&peer.name)) {
            avoidance.record_failure(peer.log, self.node.runtime.now());
        }
    }

    fn select_peers<'a>(&self, loads: &'a [PeerLoad]) -> Option<[&'a PeerLoad; PEER_COUNT]> {
        let peers = choose_peers(self.node.get_failure_domain(), loads)?;
        self.state.lock().best_peers = peers.map(|peer| peer.candidate.server.clone()).into();
        Some(peers)
    }

    fn are_closest_successors(&self, peers: &[ReplicaMember]) -> bool {
        let own_log = self.node.get_latest_engine().get_incarnation().log;
        iterate_ring(&self.membership.get_members(), own_log)
            .take(PEER_COUNT)
            .all(|successor| peers.iter().any(|peer| peer.server.address == successor.address))
    }

    /// Random members, which find free slots and small failure domains, are queried only if needed.
    /// So are slow servers, whose responses would delay the choice. `excluded_servers` never are.
    async fn sample_loads(&self, excluded_servers: &[Incarnation]) -> Vec<PeerLoad> {
        let members = self.membership.get_members();
        let own_log = self.node.get_latest_engine().get_incarnation().log;
        let now = self.node.runtime.now();
        let (mut slow_servers, mut successors): (Vec<_>, Vec<_>) = iterate_ring(&members, own_log)
            .filter(|member| excluded_servers.iter().all(|excluded| excluded.log != member.log))
            .partition(|member| self.state.lock().avoidance.is_slow(member.log, now));
        let mut others = successors.split_off(SAMPLE_COUNT.min(successors.len()));
        let mut known_peers = self.state.lock().best_peers.clone();
        known_peers.extend(self.node.list_replica_peers().into_iter().map(|peer| peer.server));
        let is_known = |member: &mut &Incarnation| {
            known_peers.iter().any(|peer| peer.address == member.address)
        };
        let mut sample: Vec<_> = others.extract_if(.., is_known).collect();
        let (statuses, other_statuses) =
            futures::join!(self.query_statuses(&successors), self.query_statuses(&sample));
        let limits =
            StallLimits::compute(statuses.iter().filter_map(|(_, it)| get_stall_fraction(it)));
        let mut loads = self.rank_servers(statuses, limits);
        prefer_successors(self.node.get_failure_domain(), &mut loads);
        loads.extend(self.rank_servers(other_statuses, limits));
        let peers = choose_peers(self.node.get_failure_domain(), &loads);
        if !peers.is_some_and(|peers| peers.iter().all(|peer| peer.rank.has_slot())) {
            sample.clear();
            for _ in 0..SAMPLE_COUNT.min(others.len()) {
                let index = self.node.runtime.random_u64() % others.len() as u64;
                sample.push(others.swap_remove(index as usize));
            }
            loads.extend(self.rank_servers(self.query_statuses(&sample).await, limits));
        }
        match choose_peers(self.node.get_failure_domain(), &loads) {
            Some(peers) if peers.iter().all(|peer| peer.rank != Rank::Avoided) => return loads,
            Some(_) => {
                slow_servers.retain(|it| !self.state.lock().avoidance.is_avoided(it.log, now))
            }
            None => {}
        }
        slow_servers.truncate(SAMPLE_COUNT);
        loads.extend(self.rank_servers(self.query_statuses(&slow_servers).await, limits));
        loads
    }

    /// Keeps the order of `servers`, and omits those that do not answer.
    async fn query_statuses<'a>(&self, servers: &[&'a Incarnation]) -> Vec<Response<'a>> {
        let queries = servers.iter().map(|server| self.peers.query_peer(server, GetStatus));
        let statuses = servers.iter().zip(join_all(queries).await);
        statuses.filter_map(|(&server, status)| Some((server, status?))).collect()
    }

    /// Omits the servers that take no replica. One that reports more stalls than `limits` allow is a
    /// last resort: the owners that have left it must not be replaced by others that find its free slots.
    fn rank_servers(&self, statuses: Vec<Response<'_>>, limits: StallLimits) -> Vec<PeerLoad> {
        let (now, current_peers) = (self.node.runtime.now(), self.node.list_replica_peers());
        let avoidance = &self.state.lock().avoidance;
        let loads = statuses.into_iter().filter_map(|(server, status)| {
            if !status.is_taking_volumes(server, &self.node.store) {
                return None;
            }
            let stall_fraction = get_stall_fraction(&status);
            let status = status.summary.replication.filter(|status| status.accepts_replicas)?;
            if server.name == self.node.name {
                return None;
            }
            let is_current = current_peers.iter().any(|peer| peer.server.address == server.address);
            let limit = if is_current { limits.current_peer } else { limits.new_peer };
            let is_stalling = stall_fraction > Some(limit);
            let rank = if is_stalling || avoidance.is_avoided(server.log, now) {
                Rank::Avoided
            } else if avoidance.is_slow(server.log, now) {
                Rank::FormerlySlow
            } else {
                Rank::from_replica_count(
                    status.peer_replica_count.saturating_sub(is_current.into()),
                )
            };
            let candidate =
                ReplicaCandidate { server: server.clone(), failure_domain: status.failure_domain };
            Some(PeerLoad { candidate, is_current, rank, is_stalling })
        });
        loads.collect()
    }
}

/// Returns `None` for a server that does not measure its load.
fn get_stall_fraction(status: &MemberStatus) -> Option<f64> {
    status.load.map(|load| load.usual_lateness.stall_fraction)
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

    fn exclude_slow_peers(&self, slow_peers: Vec<Incarnation>) -> BoxFuture<'_, bool> {
        Box::pin(async move {
            let Some(sets) = self.sets.upgrade() else { return false };
            sets.exclude_slow_peers(slow_peers).await
        })
    }

    fn is_member_usable(&self, member: &ReplicaMember) -> bool {
        let sets = self.sets.upgrade();
        sets.is_some_and(|sets| !sets.state.lock().unusable_replicas.contains(&member.replica))
    }
}
