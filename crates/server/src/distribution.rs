//! Spreads requests over the members, one at a time, so that a slow member gets fewer.

use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use snapdisk_api::ApiError;
use snapdisk_cluster::{Cluster, FailureDetector, Membership, Node, ServerRequest};
use snapdisk_format::manifest::Incarnation;

const MAX_PEER_COUNT: usize = 63;

#[derive(Clone)]
pub(crate) struct RequestDistributor {
    node: Arc<Node>,
    membership: Arc<Membership>,
    failure_detector: Arc<FailureDetector>,
}

impl RequestDistributor {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            node: cluster.node.clone(),
            membership: cluster.membership.clone(),
            failure_detector: cluster.failure_detector.clone(),
        }
    }

    /// Passes each response to `consume`, in any order. The requests must be idempotent: this server
    /// repeats one that fails on a peer, and takes that peer's share.
    pub async fn distribute_requests<R: ServerRequest + Clone>(
        &self,
        local_handler: &R::Handler,
        requests: impl Iterator<Item = R> + Send,
        concurrency_per_member: usize,
        consume: impl FnMut(R::Response) + Send,
    ) -> Result<(), ApiError> {
        let (requests, consume) = (&Mutex::new(requests), &Mutex::new(consume));
        let run_worker = |mut peer: Option<Incarnation>| async move {
            let take_request = || requests.lock().next();
            while let Some(request) = take_request() {
                let peer_response = match &peer {
                    Some(peer) => self.failure_detector.call_peer(peer, request.clone()).await.ok(),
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
        let executors: Vec<_> = [None].into_iter().chain(peers.cloned().map(Some)).collect();
        let workers = (0..concurrency_per_member).flat_map(|_| executors.clone()).map(run_worker);
        join_all(workers).await.into_iter().collect()
    }
}
