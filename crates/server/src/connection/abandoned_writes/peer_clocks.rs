//! Detects pauses that have stopped this server's clock, from the clocks of other servers.
//!
//! Unlike the store's dates, these show a pause far below 1 s, and also in a store outage.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_cluster::{Cluster, Membership, Node, Peers, ServerRequest, iterate_ring};
use snapdisk_format::manifest::Incarnation;
use snapdisk_runtime::{Instant, add_max_clock_drift};
use snapdisk_store::ClockStop;

use super::volume_order::WriteHistories;

/// One peer may fail, or be paused together with this server.
const PEER_COUNT: usize = 2;
/// The sampling period while a volume of this server has several plain connections.
const SHORT_INTERVAL: Duration = Duration::from_millis(250);
/// The sampling period otherwise. It bounds the drift that can hide a stop.
const LONG_INTERVAL: Duration = Duration::from_secs(2);
/// With that drift, a shorter stop is within the margin of a resend time.
const MIN_STOP_DURATION: Duration = Duration::from_millis(150);
const MAX_STOP_COUNT: usize = 32;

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

/// The peer's clock read `peer_time` between `sent_at` and `received_at`.
#[derive(Clone, Copy)]
struct Sample {
    sent_at: Instant,
    received_at: Instant,
    peer_time: Instant,
}

/// The comparison with one peer's clock.
struct PeerClock {
    peer: Incarnation,
    /// A stop after this time is in `stops`, or the store's dates have shown it.
    covered_since: Instant,
    latest: Sample,
    /// The oldest is first.
    stops: VecDeque<ClockStop>,
}

impl PeerClock {
    /// Returns whether `sample` shows a stop.
    fn add_sample(&mut self, sample: Sample) -> bool {
        // Concurrent requests can complete in any order.
        if sample.peer_time < self.latest.peer_time {
            return false;
        }
        let previous = std::mem::replace(&mut self.latest, sample);
        let elapsed = sample.peer_time - previous.peer_time;
        let max_counted = add_max_clock_drift(sample.received_at - previous.sent_at);
        if elapsed < max_counted + MIN_STOP_DURATION {
            return false;
        }
        let min_counted = sample.sent_at - previous.received_at;
        if self.stops.len() == MAX_STOP_COUNT {
            self.stops.pop_front();
        }
        self.stops.push_back(ClockStop {
            start: previous.sent_at,
            detected_at: sample.received_at,
            max_duration: add_max_clock_drift(elapsed).saturating_sub(min_counted),
        });
        true
    }
}

pub(super) struct PeerClocks {
    node: Arc<Node>,
    membership: Arc<Membership>,
    peers: Arc<Peers>,
    /// By the peer's position after this server in the ring.
    clocks: Mutex<[Option<PeerClock>; PEER_COUNT]>,
}

impl PeerClocks {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            node: cluster.node.clone(),
            membership: cluster.membership.clone(),
            peers: cluster.peers.clone(),
            clocks: Mutex::default(),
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
        let Node { runtime, engine_config, .. } = &*self.node;
        let sent_at = runtime.now();
        let has_lease = self.node.get_latest_engine().get_lease_start().is_some();
        let peer_time = Instant(self.peers.query_peer(&peer, ReadClock).await?);
        let latest = Sample { sent_at, received_at: runtime.now(), peer_time };
        let slot = &mut self.clocks.lock()[index];
        let replaced = slot.take_if(|clock| clock.peer != peer);
        let clock = slot.get_or_insert_with(|| PeerClock {
            peer,
            covered_since: latest.received_at,
            latest,
            stops: replaced.map(|clock| clock.stops).unwrap_or_default(),
        });
        // The renewal of that lease has a date from after the first sample.
        if has_lease && sent_at - clock.covered_since > engine_config.lease_duration {
            clock.covered_since = Instant::default();
        }
        if clock.add_sample(latest) {
            runtime.mark_coverage("clock_stop_detected_by_sampling");
            tracing::warn!(peer = clock.peer.name, "this server's clock has omitted a pause");
        }
        Some(clock.covered_since)
    }

    /// Reads the peers' clocks. Returns true once [`Self::find_stop`] covers the time from `since`
    /// until this call, as far as the store's dates do not.
    pub async fn check_clock(&self, since: Instant) -> bool {
        let peers = self.list_peers(|clock| clock.covered_since <= since);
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
        for (index, peer) in self.list_peers(is_overdue) {
            Box::pin(self.read_clock(index, peer)).await;
        }
    }

    fn list_peers(&self, predicate: impl Fn(&PeerClock) -> bool) -> Vec<(usize, Incarnation)> {
        let clocks = self.clocks.lock();
        let clocks =
            clocks.iter().enumerate().filter_map(|(index, it)| Some((index, it.as_ref()?)));
        clocks.filter(|(_, it)| predicate(it)).map(|(index, it)| (index, it.peer.clone())).collect()
    }

    /// Returns the recent stops that `predicate` accepts, as one stop with their total duration.
    pub fn find_stop(&self, predicate: impl Fn(&ClockStop) -> bool) -> Option<ClockStop> {
        let merge_stops = |clock: &PeerClock| {
            clock.stops.iter().copied().filter(&predicate).reduce(|first, next| ClockStop {
                start: first.start,
                detected_at: next.detected_at,
                max_duration: first.max_duration + next.max_duration,
            })
        };
        self.clocks.lock().iter().flatten().filter_map(merge_stops).max_by_key(|it| it.max_duration)
    }
}
