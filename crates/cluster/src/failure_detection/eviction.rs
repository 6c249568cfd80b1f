//! Evicts a server that renews its lease, but that most other servers cannot reach.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_format::LogId;
use snapdisk_format::log::LogPhase;
use snapdisk_format::manifest::Incarnation;
use snapdisk_log::takeover::{close_log, read_log_state, revoke_log};
use snapdisk_records::ObjectError;
use snapdisk_runtime::{Backoff, Instant};

use crate::membership::Membership;
use crate::membership::replicated_logs::read_replicated_state;
use crate::node::Node;
use crate::peers::Peers;
use crate::request::ServerRequest;

/// The size of the sample of members that votes on an eviction.
const MAX_VOTER_COUNT: usize = 16;
/// Exceeds the time between two votes on a member that stays unreachable.
const GATEWAY_VOTE_DURATION: Duration = Duration::from_secs(3);
const MAX_BACKOFF: Duration = Duration::from_secs(600);

/// Keeps the two sides of a partition from evicting each other continuously.
struct EvictionBackoff {
    evicted_at: Instant,
    delays: Backoff,
}

struct Votes {
    /// This server and at least one other fail to reach the member, and they are most of those that
    /// answered. So a server that can reach nobody evicts nobody.
    is_agreed: bool,
    /// A third of the sample answered, so this server is not in a small group that is cut off.
    is_connected: bool,
}

/// Returns whether the recipient fails to reach the member too.
#[derive(Serialize, Deserialize)]
pub struct VoteOnEviction(Incarnation);

impl ServerRequest for VoteOnEviction {
    const NAME: &str = "VoteOnEviction";
    type Handler = Arc<Peers>;
    type Response = bool;

    async fn execute(self, peers: &Arc<Peers>) -> Result<bool, ApiError> {
        Ok(!peers.is_reachable(&self.0).await)
    }
}

/// Holds the votes on evictions, and limits their rate.
pub struct Evictor {
    node: Arc<Node>,
    membership: Arc<Membership>,
    peers: Arc<Peers>,
    /// By server name, which outlasts an incarnation.
    backoffs: Mutex<BTreeMap<String, EvictionBackoff>>,
    /// The last owner that a gateway was unable to reach, and when.
    gateway_vote: Mutex<Option<(LogId, Instant)>>,
}

impl Evictor {
    pub(crate) fn new(
        node: &Arc<Node>,
        membership: &Arc<Membership>,
        peers: &Arc<Peers>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            membership: membership.clone(),
            peers: peers.clone(),
            backoffs: Mutex::default(),
            gateway_vote: Mutex::default(),
        })
    }

    /// Records that a gateway cannot reach the owner `log`. That replaces the vote of a third server
    /// in a cluster that has none.
    pub fn record_gateway_vote(&self, log: LogId) {
        *self.gateway_vote.lock() = Some((log, self.node.runtime.now()));
    }

    fn has_gateway_vote(&self, member: &Incarnation) -> bool {
        self.gateway_vote.lock().is_some_and(|(log, time)| {
            log == member.log && self.node.runtime.now() - time < GATEWAY_VOTE_DURATION
        })
    }

    pub(crate) async fn evict_when_unreachable(
        &self,
        member: &Incarnation,
        on_unreachable: impl Fn(),
    ) -> Infallible {
        loop {
            self.peers.wait_until_unreachable(member, self.node.config.eviction_timeout).await;
            on_unreachable();
            if !self.is_eviction_deferred(member)
                && let Err(error) = self.evict_if_agreed(member).await
            {
                tracing::error!(server = member.name, %error, "cannot evict a server");
            }
        }
    }

    async fn evict_if_agreed(&self, member: &Incarnation) -> Result<(), ObjectError> {
        let before = read_log_state(&self.node.store, member.log).await?;
        if before.phase != LogPhase::Open
            || before.volumes.is_empty() && !self.has_replicated_volumes(member).await?
        {
            return Ok(());
        }
        let renewal_wait =
            self.node.runtime.sleep(Duration::from_millis(before.lease_milliseconds) / 2);
        let (Votes { is_agreed, is_connected }, ()) =
            futures::join!(self.collect_votes(member), renewal_wait);
        if is_agreed && !is_connected {
            self.node.runtime.mark_coverage("eviction_refused_by_minority");
            return Ok(());
        }
        // A server that has stopped renewing is taken over sooner without a revocation.
        let after = read_log_state(&self.node.store, member.log).await?;
        if !is_agreed || after.phase != LogPhase::Open || after.version == before.version {
            return Ok(());
        }
        if after.is_overloaded && self.peers.is_answering_late(member).await {
            return Ok(());
        }
        tracing::warn!(server = member.name, log = %member.log, "evicting an unreachable server");
        self.node.runtime.record_event(&crate::events::SERVER_EVICTED);
        self.record_eviction(member);
        let revoked = revoke_log(&self.node.runtime, &self.node.store, member.log).await?;
        close_log(
            &self.node.runtime,
            &self.node.store,
            member.log,
            revoked,
            self.node.runtime.now(),
        )
        .await?;
        Ok(())
    }

    async fn has_replicated_volumes(&self, member: &Incarnation) -> Result<bool, ObjectError> {
        let state = read_replicated_state(&self.node.store, member).await?;
        Ok(state.is_some_and(|state| !state.volumes.is_empty()))
    }

    /// The voters are not just the member's monitors, since those may be cut off together with it.
    async fn collect_votes(&self, member: &Incarnation) -> Votes {
        let members = self.membership.get_members();
        // A random sample would succeed in some round of a lasting partition.
        let step = members.len().div_ceil(MAX_VOTER_COUNT).max(1);
        let mut voters: BTreeSet<_> =
            members.iter().step_by(step).map(|voter| &voter.address).collect();
        let sample_count = voters.len();
        let is_sampled = voters.remove(&self.node.nbd_address);
        voters.remove(&member.address);
        let is_pair = voters.is_empty();
        // A voter's own ping may take a whole peer timeout.
        let timeout = self.node.config.peer_timeout * 5 / 4;
        let request_vote = |voter| async move {
            let vote = self.peers.send_server_request(voter, VoteOnEviction(member.clone()));
            self.node.runtime.timeout(timeout, vote).await.ok()?.ok()
        };
        // An address has one vote, from whichever of its incarnations is running.
        let request_address_vote = |address: &String| {
            let incarnations = members.iter().filter(|voter| voter.address == *address);
            join_all(incarnations.map(request_vote)).map(|votes| votes.into_iter().flatten().next())
        };
        let votes = join_all(voters.into_iter().map(request_address_vote).collect::<Vec<_>>());
        let (is_reachable, votes) = futures::join!(self.peers.is_reachable(member), votes);
        let count_votes = |vote| votes.iter().filter(|it| **it == Some(vote)).count();
        let (for_count, against_count) = (count_votes(true), count_votes(false));
        Votes {
            is_agreed: !is_reachable
                && (for_count >= against_count.max(1) || is_pair && self.has_gateway_vote(member)),
            is_connected: (for_count + against_count + usize::from(is_sampled)) * 3 >= sample_count,
        }
    }

    fn is_eviction_deferred(&self, member: &Incarnation) -> bool {
        let backoffs = self.backoffs.lock();
        let backoff = backoffs.get(&member.name);
        backoff.is_some_and(|backoff| {
            self.node.runtime.now() - backoff.evicted_at < backoff.delays.get_delay()
        })
    }

    fn record_eviction(&self, member: &Incarnation) {
        let now = self.node.runtime.now();
        let mut backoffs = self.backoffs.lock();
        // In a lasting partition, the next eviction comes right after the backoff.
        backoffs.retain(|_, backoff| now - backoff.evicted_at < backoff.delays.get_delay() * 2);
        let initial = Backoff::new(self.node.config.eviction_backoff, MAX_BACKOFF);
        let delays = backoffs.get_mut(&member.name).map_or(initial, |previous| {
            previous.delays.increase_delay();
            previous.delays
        });
        backoffs.insert(member.name.clone(), EvictionBackoff { evicted_at: now, delays });
    }
}
