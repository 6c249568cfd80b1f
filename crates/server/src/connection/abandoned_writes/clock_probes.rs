//! Sends the requests that read other clocks for this server's [`snapdisk_clock::ClockMonitor`].

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::{FuturesUnordered, unfold};
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_clock::{PEER_COUNT, PeerClock, PeerClockSample};
use snapdisk_cluster::{Cluster, Membership, Node, Peers, ServerRequest, iterate_ring};
use snapdisk_format::LogId;
use snapdisk_format::keys::get_log_state_key;
use snapdisk_format::manifest::Incarnation;
use snapdisk_runtime::Instant;
use snapdisk_store::StoreError;

use super::volume_order::WriteHistories;

/// The sampling period while a volume of this server has several plain connections.
const SHORT_INTERVAL: Duration = Duration::from_millis(250);
/// The sampling period otherwise. It bounds the drift that can hide a stop.
const LONG_INTERVAL: Duration = Duration::from_secs(2);
/// After this time without a date of the store, a peer's clock can complete a clock check.
const STORE_DATE_TIMEOUT: Duration = Duration::from_millis(250);
/// A connection that follows a move waits at most this long for a peer's clock.
const PEER_CLOCK_TIMEOUT: Duration = Duration::from_millis(250);
/// A prefetch waits this long, so that it also covers the other writes of a commit.
const PREFETCH_DELAY: Duration = Duration::from_millis(1);
/// With that delay, it limits a server to 50 prefetches a second.
const PREFETCH_INTERVAL: Duration = Duration::from_millis(19);
const MAX_CONCURRENT_PREFETCH_COUNT: usize = 8;

/// Returns the time of the recipient's monotonic clock.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadClock;

impl ServerRequest for ReadClock {
    const NAME: &str = "ReadClock";
    type Handler = Arc<Node>;
    type Response = Duration;

    async fn execute(self, node: &Arc<Node>) -> Result<Duration, ApiError> {
        Ok(node.runtime.now().0)
    }
}

pub(in crate::connection) struct ClockProbes {
    node: Arc<Node>,
    membership: Arc<Membership>,
    peers: Arc<Peers>,
}

impl ClockProbes {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            node: cluster.node.clone(),
            membership: cluster.membership.clone(),
            peers: cluster.peers.clone(),
        }
    }

    /// Never returns.
    pub async fn sample_clocks(self: Arc<Self>, histories: Arc<WriteHistories>) {
        join_all((0..PEER_COUNT).map(|index| self.sample_clock(index, &histories))).await;
    }

    async fn sample_clock(&self, index: usize, histories: &WriteHistories) {
        let runtime = &self.node.runtime;
        let mut due_at = Instant::default();
        loop {
            let own_log = self.node.get_latest_engine().get_incarnation().log;
            let peer = iterate_ring(&self.membership.get_members(), own_log).nth(index).cloned();
            if let Some(peer) = peer
                && peer.address != self.node.nbd_address
                && self.membership.is_compatible(&peer)
                && (runtime.now() >= due_at || histories.has_shared_volume())
            {
                due_at = runtime.now() + LONG_INTERVAL;
                self.read_clock(index, peer).await;
            }
            runtime.sleep(SHORT_INTERVAL).await;
        }
    }

    /// Returns the time since which all stops before this call are known, or `None` without an answer.
    async fn read_clock(&self, index: usize, peer: Incarnation) -> Option<Instant> {
        let Node { runtime, engine_config, clock_monitor, .. } = &*self.node;
        let sent_at = runtime.now();
        let has_lease = self.node.get_latest_engine().get_lease_start().is_some();
        let peer_time = Instant(self.peers.query_peer(&peer, ReadClock).await?);
        let sample = PeerClockSample { sent_at, received_at: runtime.now(), peer_time };
        let lease_duration = has_lease.then_some(engine_config.lease_duration);
        Some(clock_monitor.record_peer_sample(index, peer, sample, lease_duration))
    }

    /// Sends the GETs that [`snapdisk_clock::DateRequests`] needs. Never returns.
    pub async fn fetch_dates(self: Arc<Self>) {
        futures::join!(self.fetch_awaited_dates(), self.prefetch_dates());
    }

    async fn fetch_awaited_dates(&self) {
        let Node { runtime, clock_monitor, config, .. } = &*self.node;
        loop {
            clock_monitor.date_requests.wait_for_request().await;
            let sent_at = runtime.now();
            match self.fetch_date().await {
                Ok(()) => clock_monitor.date_requests.record_response(sent_at),
                Err(_) => runtime.sleep(config.monitor_interval).await,
            }
        }
    }

    async fn prefetch_dates(&self) {
        let (runtime, requests) = (&self.node.runtime, &self.node.clock_monitor.date_requests);
        let start_times = unfold((), |()| async move {
            runtime.sleep(PREFETCH_INTERVAL).await;
            requests.wait_for_prefetch_request().await;
            runtime.sleep(PREFETCH_DELAY).await;
            Some((requests.start_prefetch(), ()))
        });
        let prefetch_date = |sent_at| async move {
            if self.fetch_date().await.is_ok() {
                requests.record_prefetch_response(sent_at);
            }
        };
        start_times.for_each_concurrent(MAX_CONCURRENT_PREFETCH_COUNT, prefetch_date).await;
    }

    /// The shard of this server's log has a recent date, from a lease renewal, to compare with.
    async fn fetch_date(&self) -> Result<(), StoreError> {
        let key = get_log_state_key(self.node.get_latest_engine().get_incarnation().log);
        self.node.store.get(&key).await.map(drop)
    }

    /// Waits for a date of the shard of this server's `log`, which is the one with a recent date to
    /// compare with, or else for a peer's clock. Afterwards the monitor knows the stops between
    /// `since` and this call.
    pub async fn check_clock(&self, log: LogId, since: Instant) -> Result<(), StoreError> {
        let Node { runtime, store, .. } = &*self.node;
        let key = get_log_state_key(log);
        // The store is preferred, since a peer's clock can have stopped together with this one.
        let check_peers = async {
            loop {
                runtime.sleep(STORE_DATE_TIMEOUT).await;
                if self.check_peer_clocks(since).await {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            result = store.get(&key) => result.map(drop),
            () = check_peers => Ok(()),
        }
    }

    /// Lets the monitor find the stops so far that are too short for the store's dates, without the delay
    /// of the periodic samples. Returns whether a peer has answered in time.
    pub async fn detect_short_stops(&self) -> bool {
        let runtime = &self.node.runtime;
        runtime.timeout(PEER_CLOCK_TIMEOUT, self.check_peer_clocks(runtime.now())).await == Ok(true)
    }

    /// Reads the peers' clocks. Returns true once the monitor knows the stops between `since` and
    /// this call.
    async fn check_peer_clocks(&self, since: Instant) -> bool {
        let peers = self.node.clock_monitor.list_peers(|clock| clock.covered_since <= since);
        let reads = peers.into_iter().map(|(index, peer)| self.read_clock(index, peer));
        FuturesUnordered::from_iter(reads)
            .any(|covered_since| ready(covered_since.is_some_and(|time| time <= since)))
            .await
    }

    /// Reads the clock of `peer` if its periodic sample is overdue, as right after a partition.
    pub async fn refresh_overdue_sample(&self, peer: &Incarnation) {
        let now = self.node.runtime.now();
        let is_overdue = |clock: &PeerClock| {
            clock.peer.address == peer.address && now - clock.latest.sent_at > SHORT_INTERVAL * 2
        };
        for (index, peer) in self.node.clock_monitor.list_peers(is_overdue) {
            Box::pin(self.read_clock(index, peer)).await;
        }
    }
}
