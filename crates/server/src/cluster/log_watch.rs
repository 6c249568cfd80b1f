//! Failure detection: polls another server's log state, and closes the log when its lease expires.
//!
//! The engine's takeover is safe whenever it runs. This module decides when it is also justified:
//! a missing renewal says nothing about its server while the store fails for everyone.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Shared, WeakShared};
use serde::{Deserialize, Serialize};
use snapdisk_engine::error::ObjectError;
use snapdisk_engine::log::rebuild::read_or_rebuild_log_state;
use snapdisk_engine::log::takeover::{close_log, read_log_state};
use snapdisk_engine::log::{MAX_LEASE_DURATION, RENEWALS_PER_LEASE};
use snapdisk_engine::records::Versioned;
use snapdisk_format::LogId;
use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::manifest::Incarnation;
use snapdisk_runtime::{Instant, Task};

use crate::Server;

/// Polling stops when all clones are dropped.
pub(crate) type LogWatch = Shared<Task<Arc<ClosedLog>>>;
pub(super) type WeakLogWatch = WeakShared<Task<Arc<ClosedLog>>>;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ClosedLog {
    pub id: LogId,
    /// Its phase is closed or reclaimed.
    pub state: LogState,
}

/// The evidence that one version of a log state has not been renewed.
struct Silence {
    version: u64,
    /// The start of the watcher's own lease. Evidence from before a gap in that lease is void.
    lease_start: Option<Instant>,
    since: Instant,
}

impl Server {
    /// All users of one log share one watch, so its cost does not grow with their number.
    pub(crate) fn watch_log(&self, member: &Incarnation) -> LogWatch {
        let mut watches = self.cluster.log_watches.lock();
        if let Some(watch) = watches.get(&member.log).and_then(WeakShared::upgrade) {
            return watch;
        }
        watches.retain(|_, watch| watch.upgrade().is_some());
        let watch = self.runtime.spawn(self.clone().run_log_watch(member.clone())).shared();
        watches.extend(watch.downgrade().map(|weak| (member.log, weak)));
        watch
    }

    async fn run_log_watch(self, member: Incarnation) -> Arc<ClosedLog> {
        loop {
            match self.poll_until_closed(&member).await {
                Ok(state) => return Arc::new(ClosedLog { id: member.log, state }),
                Err(error) => tracing::error!(server = member.name, %error, "cannot watch a log"),
            }
            self.runtime.sleep(self.config.cluster.member_refresh_interval).await;
        }
    }

    async fn poll_until_closed(&self, member: &Incarnation) -> Result<LogState, ObjectError> {
        let mut last_silence: Option<Silence> = None;
        let mut has_seen_outage = false;
        loop {
            let read_start = self.runtime.now();
            let state = self.read_watched_state(member).await?;
            let now = self.runtime.now();
            let lease_duration = Duration::from_millis(state.lease_milliseconds);
            let interval = lease_duration / RENEWALS_PER_LEASE;
            let lease_start = self.get_latest_engine().get_lease_start();
            let is_renewed =
                last_silence.as_ref().is_some_and(|last| last.version != state.version);
            has_seen_outage = (has_seen_outage && !is_renewed)
                || lease_start.is_none()
                || now - read_start > interval;
            let silence = last_silence
                .take()
                .filter(|last| !is_renewed && last.lease_start == lease_start)
                .unwrap_or(Silence { version: state.version, lease_start, since: now });
            let (phase, silent_duration) = (state.phase, now - silence.since);
            let should_close = match phase {
                LogPhase::Closed { .. } | LogPhase::Reclaimed => return Ok(state.value),
                // Watching another server close the log is faster than competing with it.
                LogPhase::Sealing => silent_duration >= interval,
                // `close_log` waits out the rest, so the lease's expiry need not meet a poll.
                _ if silent_duration + interval / 2 < lease_duration => false,
                LogPhase::Revoked => true,
                LogPhase::Open => {
                    let grace_period = if has_seen_outage {
                        self.config.cluster.outage_grace_period
                    } else {
                        // With the delay until the next poll, this is one missed renewal.
                        interval * 2 / 3
                    };
                    lease_start.is_some()
                        && (silent_duration >= lease_duration + grace_period
                            || !self.is_answering(member).await)
                }
            };
            if should_close {
                let state =
                    close_log(&self.runtime, &self.store, member.log, state, silence.since).await?;
                if matches!(state.phase, LogPhase::Closed { .. } | LogPhase::Reclaimed) {
                    return Ok(state.value);
                }
            }
            // The lease is counted from the read that first sees a renewal. Reading a little faster
            // than the renewals, and soon again after a miss, keeps that read close behind them.
            let delay = match phase {
                LogPhase::Open if silent_duration.is_zero() => interval * 19 / 20,
                LogPhase::Sealing => interval / 8,
                _ => interval / 3,
            };
            last_silence = Some(silence);
            self.runtime.sleep_until(read_start + delay).await;
        }
    }

    /// Closing a rebuilt log waits for [`MAX_LEASE_DURATION`], which outlasts a request, and each
    /// new watch restarts that wait. So the watch is retained even if all its users time out.
    async fn read_watched_state(
        &self,
        member: &Incarnation,
    ) -> Result<Versioned<LogState>, ObjectError> {
        match read_log_state(&self.store, member.log).await {
            Ok(state) if state.is_rebuilt => {}
            Err(error) if error.is_damage() && self.store.is_format_active(2) => {}
            result => return result,
        }
        let (runtime, watch) = (self.runtime.clone(), self.watch_log(member));
        self.runtime.spawn_detached(async move {
            drop(runtime.timeout(MAX_LEASE_DURATION * 2, watch).await);
        });
        read_or_rebuild_log_state(&self.runtime, &self.store, member.log).await
    }

    /// The timeout is short, because a paused server's takeover waits for it.
    async fn is_answering(&self, member: &Incarnation) -> bool {
        let timeout = self.config.cluster.monitor_interval / 2;
        self.runtime.timeout(timeout, self.is_reachable(member)).await == Ok(true)
    }
}
