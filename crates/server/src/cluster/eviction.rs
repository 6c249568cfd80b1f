//! Evicts a server that renews its lease, but that most of its monitors cannot reach.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_engine::error::ObjectError;
use snapdisk_engine::log::takeover::{close_log, read_log_state, revoke_log};
use snapdisk_format::log::LogPhase;
use snapdisk_format::manifest::Owner;
use snapdisk_runtime::Instant;

use super::membership::{MONITOR_COUNT, iterate_ring};
use crate::Server;
use crate::peer::{Ping, ServerRequest};

/// A majority of the monitors. It is never 1, so a server that can reach nobody evicts nobody.
const QUORUM: usize = MONITOR_COUNT / 2 + 1;
/// The number of members that a monitor pings to estimate the size of its side of a partition.
const CONNECTIVITY_SAMPLE_COUNT: usize = 16;
const MAX_BACKOFF: Duration = Duration::from_secs(600);

/// Keeps the two sides of a partition from evicting each other continuously.
pub(super) struct Backoff {
    evicted_at: Instant,
    duration: Duration,
}

/// Returns whether the recipient fails to reach the member too.
#[derive(Serialize, Deserialize)]
pub(crate) struct VoteOnEviction(Owner);

impl ServerRequest for VoteOnEviction {
    type Response = bool;

    async fn execute(self, server: &Server) -> Result<bool, ApiError> {
        Ok(!server.is_reachable(&self.0).await)
    }
}

impl Server {
    pub(super) async fn evict_when_unreachable(&self, member: &Owner) -> Infallible {
        loop {
            self.wait_until_unreachable(member, self.config.cluster.eviction_timeout).await;
            if !self.is_eviction_deferred(member)
                && let Err(error) = self.evict_if_agreed(member).await
            {
                tracing::error!(server = member.name, %error, "cannot evict a server");
            }
        }
    }

    async fn evict_if_agreed(&self, member: &Owner) -> Result<(), ObjectError> {
        let before = read_log_state(&self.store, member.log).await?;
        if before.phase != LogPhase::Open || before.volumes.is_empty() {
            return Ok(());
        }
        let renewal_wait = self.runtime.sleep(Duration::from_millis(before.lease_milliseconds) / 2);
        let (is_agreed, is_connected, ()) =
            futures::join!(self.collect_votes(member), self.check_connectivity(), renewal_wait);
        if is_agreed && !is_connected {
            self.runtime.count_event("eviction_refused_by_minority");
            return Ok(());
        }
        // A server that has stopped renewing is taken over sooner without a revocation.
        let after = read_log_state(&self.store, member.log).await?;
        if !is_agreed || after.phase != LogPhase::Open || after.version == before.version {
            return Ok(());
        }
        tracing::warn!(server = member.name, log = %member.log, "evicting an unreachable server");
        self.runtime.count_event("server_evicted");
        self.record_eviction(member);
        let revoked = revoke_log(&self.runtime, &self.store, member.log).await?;
        close_log(&self.runtime, &self.store, member.log, revoked, self.runtime.now()).await?;
        Ok(())
    }

    /// The voters are this server and the member's other monitors.
    async fn collect_votes(&self, member: &Owner) -> bool {
        let members = self.get_members();
        let own_member = self.get_latest_engine().get_owner().clone();
        let others = iterate_ring(&members, member.log)
            .rev()
            .filter(|voter| voter.address != own_member.address)
            .take(MONITOR_COUNT - 1);
        // A voter's own ping may take a whole peer timeout.
        let timeout = self.config.cluster.peer_timeout * 5 / 4;
        let request_vote = |voter| async move {
            let vote = self.send_server_request(voter, VoteOnEviction(member.clone()));
            self.runtime.timeout(timeout, vote).await == Ok(Ok(true))
        };
        let votes =
            join_all([&own_member].into_iter().chain(others).map(request_vote).collect::<Vec<_>>())
                .await;
        votes[0] && votes.iter().filter(|is_for| **is_for).count() >= QUORUM
    }

    /// Returns whether this server reaches a third of the members, itself included. In a large
    /// cluster, two monitors of a healthy member may both be in a small group that is cut off.
    async fn check_connectivity(&self) -> bool {
        let members = self.get_members();
        // A random sample would eventually succeed in a lasting partition.
        let step = members.len().div_ceil(CONNECTIVITY_SAMPLE_COUNT).max(1);
        // Any incarnation's answer shows that the address is reachable.
        let pings = members.iter().step_by(step).map(|member| self.query_peer(member, Ping));
        let answers = join_all(pings.collect::<Vec<_>>()).await;
        answers.iter().flatten().count() * 3 >= answers.len()
    }

    fn is_eviction_deferred(&self, member: &Owner) -> bool {
        let backoffs = self.cluster.eviction_backoffs.lock();
        let backoff = backoffs.get(&member.name);
        backoff.is_some_and(|backoff| self.runtime.now() - backoff.evicted_at < backoff.duration)
    }

    fn record_eviction(&self, member: &Owner) {
        let now = self.runtime.now();
        let mut backoffs = self.cluster.eviction_backoffs.lock();
        // In a lasting partition, the next eviction comes right after the backoff.
        backoffs.retain(|_, backoff| now - backoff.evicted_at < backoff.duration * 2);
        let previous = backoffs.get(&member.name).map(|backoff| backoff.duration);
        let duration = previous.map_or(self.config.cluster.eviction_backoff, |previous| {
            (previous * 2).min(MAX_BACKOFF)
        });
        backoffs.insert(member.name.clone(), Backoff { evicted_at: now, duration });
    }
}
