//! Detects that a member's process has exited: its address refuses connections, or has another process.
//!
//! A firewall or a reused address can give the same evidence for a running server. That costs the
//! server its volumes, but is safe. A slow or paused server never gives it, since no timeout counts.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_format::manifest::Incarnation;
use snapdisk_runtime::{Backoff, Watch};

use crate::membership::{Membership, iterate_ring};
use crate::node::Node;
use crate::peers::Peers;
use crate::request::ServerRequest;

const MAX_VOTER_COUNT: usize = 8;
/// The sockets of an exiting process close one at a time, so its listener may outlast a connection.
const MIN_PROBE_DELAY: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ExitEvidence {
    #[default]
    None,
    /// The evidence is recent, so another server may be about to close the log.
    Suspected,
    /// Another server has the same evidence, and no voter lacks it.
    Confirmed,
}

/// Returns whether the recipient has evidence of the member's exit too.
#[derive(Serialize, Deserialize)]
pub struct VoteOnExit(Incarnation);

impl ServerRequest for VoteOnExit {
    const NAME: &str = "VoteOnExit";
    type Handler = Arc<Peers>;
    type Response = bool;

    async fn execute(self, peers: &Arc<Peers>) -> Result<bool, ApiError> {
        Ok(peers.is_process_absent(&self.0).await)
    }
}

pub(crate) struct ExitDetector<'a> {
    pub node: &'a Node,
    pub membership: &'a Membership,
    pub peers: &'a Peers,
    pub member: &'a Incarnation,
}

impl ExitDetector<'_> {
    /// Keeps an idle connection to the member, whose close reports an exit without any polling.
    pub async fn update_evidence(&self, evidence: &Watch<ExitEvidence>) -> Infallible {
        let Node { runtime, config, .. } = self.node;
        let set_evidence = |next| evidence.update(|current| *current = next);
        let mut backoff = Backoff::new(MIN_PROBE_DELAY, config.monitor_interval);
        // Otherwise a firewall would fence every incarnation of a server, with no backoff.
        let mut was_connected = false;
        loop {
            let start = runtime.now();
            let on_connect = || {
                was_connected = true;
                set_evidence(ExitEvidence::None);
            };
            let result = self.peers.wait_for_disconnect(self.member, on_connect).await;
            if result.is_ok() && runtime.now() - start > backoff.get_delay() {
                backoff.reset_delay();
            }
            let is_absent = result.is_err_and(|error| error.is_process_absent());
            set_evidence(if !is_absent {
                ExitEvidence::None
            } else if was_connected && self.collect_votes().await {
                ExitEvidence::Confirmed
            } else if backoff.get_delay() < config.monitor_interval {
                ExitEvidence::Suspected
            } else {
                ExitEvidence::None
            });
            runtime.sleep(backoff.take_delay()).await;
        }
    }

    async fn collect_votes(&self) -> bool {
        let Node { runtime, config, nbd_address, .. } = self.node;
        let members = self.membership.get_members();
        let votes: FuturesUnordered<_> = iterate_ring(&members, self.member.log)
            .filter(|voter| voter.address != *nbd_address)
            .take(MAX_VOTER_COUNT)
            .map(|voter| self.peers.query_peer(voter, VoteOnExit(self.member.clone())))
            .collect();
        let mut votes = votes.filter_map(std::future::ready);
        if votes.next().await != Some(true) {
            return false;
        }
        // A voter that has failed too is not worth its whole timeout.
        runtime.timeout(config.peer_timeout / 16, votes.all(std::future::ready)).await != Ok(false)
    }
}
