//! Each member monitors its successors in the ring of logs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use snapdisk_format::LogId;
use snapdisk_format::manifest::Incarnation;
use snapdisk_records::ObjectError;
use snapdisk_runtime::{Instant, Task, Watch};
use tokio::sync::Semaphore;

use crate::failure_detection::FailureDetector;
use crate::failure_detection::eviction::Evictor;
use crate::membership::{MONITOR_COUNT, Membership, add_member, iterate_ring};
use crate::node::Node;
use crate::placement::recovery::Recovery;

/// A larger fleet lists its members proportionally less often, so the number of entries that each
/// server reads in a second does not grow with it.
const MEMBERS_PER_REFRESH_INTERVAL: f64 = 200.0;
/// Bounds the logs that one server polls when many members are unreachable.
const MAX_POLLED_COUNT: usize = 16;
/// Bounds the recoveries that one server coordinates when many members die at once.
const MAX_RECOVERY_COUNT: usize = 16;
/// A recovery that has run for this long no longer counts toward [`MAX_RECOVERY_COUNT`], since
/// a damaged volume can retain its log for ever.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// Exceeds the time between two reports of a member that stays unreachable.
const UNREACHABLE_DURATION: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
enum Failure {
    Unreachable { reported_at: Instant },
    LogClosed,
}

/// Watches, evicts and recovers the members that follow this one in the ring.
pub(crate) struct MemberMonitor {
    node: Arc<Node>,
    membership: Arc<Membership>,
    failure_detector: Arc<FailureDetector>,
    evictor: Arc<Evictor>,
    recovery: Arc<Recovery>,
    recovery_permits: Semaphore,
    /// The monitored members that have failed. They do not count toward [`MONITOR_COUNT`],
    /// so that a run of dead members cannot hide the members behind it.
    failures: Watch<BTreeMap<LogId, Failure>>,
}

impl MemberMonitor {
    pub(crate) fn new(
        node: &Arc<Node>,
        membership: &Arc<Membership>,
        failure_detector: &Arc<FailureDetector>,
        evictor: &Arc<Evictor>,
        recovery: &Arc<Recovery>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            membership: membership.clone(),
            failure_detector: failure_detector.clone(),
            evictor: evictor.clone(),
            recovery: recovery.clone(),
            recovery_permits: Semaphore::new(MAX_RECOVERY_COUNT),
            failures: Watch::default(),
        })
    }

    pub(crate) async fn monitor_members(self: Arc<Self>) {
        let mut monitors = BTreeMap::new();
        loop {
            let failure_count = self.update_monitors(&mut monitors);
            let failure = self.failures.wait_until(|failures| failures.len() != failure_count);
            let factor = self.membership.get_members().len() as f64 / MEMBERS_PER_REFRESH_INTERVAL;
            let interval = self.node.config.member_refresh_interval.mul_f64(factor.max(1.0));
            if self.node.runtime.timeout(interval, failure).await.is_err()
                && let Err(error) = self.refresh_own_membership().await
            {
                tracing::error!(%error, "cannot list the members");
            }
        }
    }

    /// Refreshes the members, and replaces this server's entry if the store has lost it.
    async fn refresh_own_membership(&self) -> Result<(), ObjectError> {
        let engine = self.node.get_latest_engine();
        let is_listed = self.membership.refresh_members().await?.contains(engine.get_incarnation());
        if !is_listed && engine.get_lease_start().is_some() {
            tracing::warn!("replacing the missing member entry of this server");
            self.node.runtime.mark_coverage("member_entry_restored");
            add_member(&self.node.store, engine.get_incarnation()).await?;
        }
        Ok(())
    }

    /// Returns the number of failures that it has taken into account.
    fn update_monitors(self: &Arc<Self>, monitors: &mut BTreeMap<LogId, Task<()>>) -> usize {
        let members = self.membership.get_members();
        let own_log = self.node.get_latest_engine().get_incarnation().log;
        let mut previous_monitors = std::mem::take(monitors);
        let (now, mut failures) = (self.node.runtime.now(), self.failures.lock());
        failures.retain(|_, failure| match *failure {
            Failure::Unreachable { reported_at } => now - reported_at < UNREACHABLE_DURATION,
            Failure::LogClosed => true,
        });
        let (mut open_count, mut polled_count) = (0, 0);
        for member in iterate_ring(&members, own_log) {
            let task = previous_monitors.remove(&member.log).unwrap_or_else(|| {
                let monitor = self.clone().monitor_member(member.clone());
                self.node.runtime.spawn(monitor)
            });
            monitors.insert(member.log, task);
            let failure = failures.get(&member.log);
            open_count += usize::from(failure.is_none() && self.membership.is_compatible(member));
            polled_count += usize::from(!matches!(failure, Some(Failure::LogClosed)));
            if open_count == MONITOR_COUNT || polled_count == MAX_POLLED_COUNT {
                break;
            }
        }
        failures.retain(|log, _| monitors.contains_key(log));
        failures.len()
    }

    /// Runs until it is cancelled, which happens when `member` leaves the list.
    async fn monitor_member(self: Arc<Self>, member: Incarnation) {
        let runtime = &self.node.runtime;
        let record_failure = |failure| {
            self.failures.update(|failures| failures.insert(member.log, failure));
        };
        let on_unreachable = || record_failure(Failure::Unreachable { reported_at: runtime.now() });
        let closed_log = tokio::select! {
            biased;
            closed_log = self.failure_detector.watch_log(&member) => closed_log,
            never = self.evictor.evict_when_unreachable(&member, on_unreachable) => match never {},
        };
        record_failure(Failure::LogClosed);
        let permit = self.recovery_permits.acquire().await;
        let release_permit = async {
            runtime.sleep(RECOVERY_TIMEOUT).await;
            drop(permit);
        };
        futures::join!(self.recovery.recover_member(&member, &closed_log), release_permit);
    }
}
