//! Spreads requests over the members, one at a time, so that a slow member gets fewer.

use futures::future::join_all;
use parking_lot::Mutex;
use snapdisk_api::ApiError;
use snapdisk_format::manifest::Incarnation;

use crate::Server;
use crate::peer::ServerRequest;

const MAX_PEER_COUNT: usize = 63;

impl Server {
    /// Passes each response to `consume`, in any order. The requests must be idempotent: this server
    /// repeats one that fails on a peer, and takes that peer's share.
    pub(crate) async fn distribute_requests<R: ServerRequest + Clone>(
        &self,
        requests: impl Iterator<Item = R> + Send,
        concurrency_per_member: usize,
        consume: impl FnMut(R::Response) + Send,
    ) -> Result<(), ApiError> {
        let (requests, consume) = (&Mutex::new(requests), &Mutex::new(consume));
        let run_worker = |mut peer: Option<Incarnation>| async move {
            let take_request = || requests.lock().next();
            while let Some(request) = take_request() {
                let peer_response = match &peer {
                    Some(peer) => self.call_peer(peer, request.clone()).await.ok(),
                    None => None,
                };
                let response = match peer_response {
                    Some(response) => response,
                    None => {
                        peer = None;
                        request.execute(self).await?
                    }
                };
                consume.lock()(response);
            }
            Ok(())
        };
        let members = self.get_members();
        let peers = members.iter().filter(|member| !self.is_self(member)).take(MAX_PEER_COUNT);
        let executors: Vec<_> = [None].into_iter().chain(peers.cloned().map(Some)).collect();
        let workers = (0..concurrency_per_member).flat_map(|_| executors.clone()).map(run_worker);
        join_all(workers).await.into_iter().collect()
    }
}
