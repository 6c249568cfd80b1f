//! Drains a server that renews its lease, but that alone cannot reach a shard.
//!
//! `models/failure-detection.pml` has the rule. No other server sees such a failure.

mod log_shard;

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_format::manifest::Durability;
use snapdisk_store::RequestError;

use crate::node::Node;
use crate::peers::Peers;
use crate::placement::load_sampling::{LoadSampler, Targets};
use crate::request::ServerRequest;

/// An outage of the shard can end between this server's probe and its peer's.
const ROUND_COUNT: usize = 3;
/// A peer has one attempt and less time, so a shard that is slow or unreliable for all blames no path.
const OWN_ATTEMPT_COUNT: u32 = 6;
const OWN_PROBE_TIMEOUT: Duration = Duration::from_secs(4);
const PEER_PROBE_TIMEOUT: Duration = Duration::from_millis(1500);

/// Returns whether the recipient reaches the shard of a key.
#[derive(Serialize, Deserialize)]
pub struct ProbeStore(String);

impl ServerRequest for ProbeStore {
    const NAME: &str = "ProbeStore";
    type Handler = Arc<Node>;
    type Response = bool;

    async fn execute(self, node: &Arc<Node>) -> Result<bool, ApiError> {
        let result = node.runtime.timeout(PEER_PROBE_TIMEOUT, node.store.probe_path(&self.0)).await;
        node.store.delete_path_probe(&self.0);
        Ok(matches!(result, Ok(Ok(()))))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum PathStatus {
    Working,
    /// This server fails to reach the shard, and another that takes volumes reaches it.
    Broken,
    Unknown,
}

/// Compares this server's path to a failing shard with that of another.
pub(crate) struct PathMonitor {
    node: Arc<Node>,
    peers: Arc<Peers>,
    sampler: Arc<LoadSampler>,
}

impl PathMonitor {
    pub(crate) fn new(
        node: &Arc<Node>,
        peers: &Arc<Peers>,
        sampler: &Arc<LoadSampler>,
    ) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), peers: peers.clone(), sampler: sampler.clone() })
    }

    pub(crate) async fn monitor_paths(self: Arc<Self>) {
        let Node { runtime, store, config, .. } = &*self.node;
        loop {
            runtime.sleep(config.member_refresh_interval).await;
            let key = store.take_failing_key();
            let Some(key) = key.filter(|_| self.has_lease()) else {
                continue;
            };
            if Box::pin(self.is_path_broken(&key)).await {
                tracing::warn!(key, "draining, since only other servers reach this object's shard");
                runtime.record_event(&crate::events::STORE_PATH_BROKEN);
                self.node.set_path_broken(true);
                Box::pin(self.wait_for_path(&key)).await;
                self.node.set_path_broken(false);
                tracing::info!(key, "the shard is reachable again");
            }
            store.delete_path_probe(&key);
        }
    }

    /// Without a lease, this server's monitors decide.
    fn has_lease(&self) -> bool {
        self.node.get_latest_engine().get_lease_start().is_some()
    }

    async fn is_path_broken(&self, key: &str) -> bool {
        for _ in 0..ROUND_COUNT {
            if self.check_path(key).await != PathStatus::Broken || !self.has_lease() {
                return false;
            }
        }
        true
    }

    /// A volume that cannot be moved stays, since a fence would drop its acknowledged, unflushed writes.
    async fn wait_for_path(&self, key: &str) {
        while self.check_path(key).await != PathStatus::Working {}
    }

    async fn is_shard_reachable(&self, key: &str) -> bool {
        let Node { runtime, store, .. } = &*self.node;
        let probe = |index: u32| async move {
            runtime.sleep(OWN_PROBE_TIMEOUT / 2 / OWN_ATTEMPT_COUNT * index).await;
            matches!(store.probe_path(key).await, Ok(()) | Err(RequestError::Throttled))
        };
        let attempts = FuturesUnordered::from_iter((0..OWN_ATTEMPT_COUNT).map(probe));
        runtime.timeout(OWN_PROBE_TIMEOUT, attempts.any(ready)).await == Ok(true)
    }

    async fn check_path(&self, key: &str) -> PathStatus {
        let Node { runtime, config, .. } = &*self.node;
        let end_time = runtime.now() + OWN_PROBE_TIMEOUT;
        if self.is_shard_reachable(key).await {
            return PathStatus::Working;
        }
        runtime.sleep_until(end_time).await;
        let (class, sample_count) = (Durability::Store, Targets::SINGLE_SAMPLE_COUNT);
        let targets = self.sampler.sample_move_targets(class, sample_count).await.loads;
        if targets.is_empty() {
            return PathStatus::Unknown;
        }
        let peer = &targets[runtime.random_u64() as usize % targets.len()].server;
        let call = self.peers.send_server_request(peer, ProbeStore(key.to_owned()));
        match runtime.timeout(PEER_PROBE_TIMEOUT + config.peer_timeout, call).await {
            Ok(Ok(true)) => PathStatus::Broken,
            _ => PathStatus::Unknown,
        }
    }
}
