//! Passes the content of each renewal from the request threads to the renewal thread.
//!
//! That content needs the lock of every volume, and a renewal must wait neither for those nor behind
//! requests. So it repeats the previous content if the next is late, which only delays trimming.

use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_format::log::LogState;
use snapdisk_records::VersionedRecord;
use snapdisk_runtime::{Instant, Runtime, Watch};
use tokio::sync::oneshot;

/// A ping waits for the request threads several times, so with a longer delay it can time out.
const MAX_PREPARATION_DELAY: Duration = Duration::from_millis(100);
/// Renewals report an overload for this long after a late preparation.
const OVERLOAD_DURATION: Duration = Duration::from_secs(5);
/// Renewals stop while the request threads have left one unprepared for this long.
const MAX_STALL_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Preparation {
    request: Watch<Option<oneshot::Sender<Option<LogState>>>>,
    /// The time of the oldest request since the last answer.
    unanswered_since: Mutex<Option<Instant>>,
    overload_end: Mutex<Instant>,
}

impl Preparation {
    /// Runs on the request threads.
    pub async fn answer_requests(&self, runtime: &Runtime, prepare: impl Fn() -> Option<LogState>) {
        loop {
            let sender = self.request.wait_for(Option::take).await;
            // A task that another thread has woken can bypass the run queue.
            runtime.yield_now().await;
            let state = prepare();
            *self.unanswered_since.lock() = None;
            drop(sender.send(state));
        }
    }

    /// Returns the successor of `current`, or `None` if the lease must end.
    pub async fn get_next_state(&self, runtime: &Runtime, current: &LogState) -> Option<LogState> {
        let (now, (sender, receiver)) = (runtime.now(), oneshot::channel());
        let stall_duration = now - *self.unanswered_since.lock().get_or_insert(now);
        self.request.update(|request| *request = Some(sender));
        let result = match stall_duration < MAX_STALL_DURATION {
            true => runtime.timeout(MAX_PREPARATION_DELAY, receiver).await,
            false => Ok(receiver.await),
        };
        let mut next = match result {
            Ok(state) => state.ok()??,
            Err(_) => {
                *self.overload_end.lock() = runtime.now() + OVERLOAD_DURATION;
                let mut next = current.clone();
                next.advance_version(runtime);
                next
            }
        };
        next.is_overloaded = runtime.now() < *self.overload_end.lock();
        Some(next)
    }
}
