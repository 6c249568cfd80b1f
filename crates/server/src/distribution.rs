//! Spreads requests over the members, one at a time, so that a slow member gets fewer.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Shared, join_all};
use parking_lot::Mutex;
use snapdisk_api::{ApiError, ServerState};
use snapdisk_cluster::{
    Cluster, FailureDetector, GetStatus, Membership, Node, Peers, ServerRequest,
};
use snapdisk_format::manifest::Incarnation;

const MAX_PEER_COUNT: usize = 63;
const STATUS_POLL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct RequestDistributor {
    node: Arc<Node>,
    membership: Arc<Membership>,
    peers: Arc<Peers>,
    failure_detector: Arc<FailureDetector>,
}

impl RequestDistributor {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            node: cluster.node.clone(),
            membership: cluster.membership.clone(),
            peers: cluster.peers.clone(),
            failure_detector: cluster.failure_detector.clone(),
        }
    }

    /// Passes each response to `consume`, in any order. The requests must be idempotent: this server
    /// repeats one whose peer fails or drains, and takes that peer's share.
    pub async fn distribute_requests<R: ServerRequest + Clone>(
        &self,
        local_handler: &R::Handler,
        requests: impl Iterator<Item = R> + Send,
        concurrency_per_member: usize,
        consume: impl FnMut(R::Response) + Send,
    ) -> Result<(), ApiError> {
        let (requests, consume) = (&Mutex::new(requests), &Mutex::new(consume));
        let run_worker = |mut peer: Option<(Incarnation, _)>| async move {
            let take_request = || requests.lock().next();
            while let Some(request) = take_request() {
                let peer_response = match &peer {
                    Some((peer, drain)) => tokio::select! {
                        biased;
                        () = Shared::clone(drain) => None,
                        result = self.failure_detector.call_peer(peer, request.clone()) => result.ok(),
                    },
                    None => None,
                };
                let response = match peer_response {
                    Some(response) => response,
                    None => {
                        peer = None;
                        request.execute(local_handler).await?
                    }
                };
                consume.lock()(response);
            }
            Ok(())
        };
        let members = self.membership.get_members();
        let peers = members
            .iter()
            .filter(|member| !self.node.is_self(member) && self.membership.is_compatible(member))
            .take(MAX_PEER_COUNT);
        let watch_peer = |peer: &Incarnation| {
            Some((peer.clone(), self.wait_until_draining(peer.clone()).shared()))
        };
        let executors: Vec<_> = [None].into_iter().chain(peers.map(watch_peer)).collect();
        let workers = (0..concurrency_per_member).flat_map(|_| executors.clone()).map(run_worker);
        join_all(workers).await.into_iter().collect()
    }

    /// A server that cannot reach a shard drains, but keeps its lease and retries its requests for ever.
    async fn wait_until_draining(&self, peer: Incarnation) {
        loop {
            self.node.runtime.sleep(STATUS_POLL_INTERVAL).await;
            let status = self.peers.query_peer(&peer, GetStatus).await;
            if status.is_some_and(|status| status.summary.state == ServerState::Draining) {
                return;
            }
        }
    }
}
