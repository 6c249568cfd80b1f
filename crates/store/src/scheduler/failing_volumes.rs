//! Separates a volume whose requests fail from a shard that is congested.
//!
//! Such a volume is *isolated*, in each class of requests by itself: its attempts bypass the shard's
//! queues, it retries one request at a time, and its failures lower no limit. See
//! `journal/failing-uploads-of-one-volume.md` and `journal/failing-requests-of-one-volume.md`.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::pending;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::{Instant, Runtime};
use tokio::sync::OwnedMutexGuard;

use super::Permit;
use crate::Operation;
use crate::request_class::RequestClass;
use crate::shard_map::get_partition;

/// A volume is isolated once the shard serves a request in the same direction this long after the
/// volume's requests began to fail.
const ISOLATION_DELAY: Duration = Duration::from_secs(1);
/// In each class. The failures of further volumes count as congestion.
const MAX_ISOLATED_COUNT: usize = 4;
const TURN_TIMEOUT: Duration = Duration::from_secs(1);
const PERMIT_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Lets one attempt of a volume run at a time. Each request that has failed or waits has a clone.
type TurnLock = tokio::sync::Mutex<()>;

/// Of one shard.
#[derive(Default)]
pub(crate) struct FailingVolumes(Mutex<State>);

#[derive(Default)]
struct State {
    /// Of the last read, and of the last write, that the shard has served promptly.
    served_at: [Instant; 2],
    /// The earliest time of the next trial of a read, and of a write.
    next_trial_at: [Instant; 2],
    /// For each class, the partitions with a failed request since their last recovery.
    volumes: [BTreeMap<String, FailingVolume>; RequestClass::ALL.len()],
}

struct FailingVolume {
    since: Instant,
    is_isolated: bool,
    turn_lock: Weak<TurnLock>,
}

/// The view of one request, for all its attempts.
pub(crate) struct RequestTracker<'a> {
    failing_volumes: &'a FailingVolumes,
    /// `None` unless the key belongs to a volume.
    partition: Option<&'a str>,
    class: RequestClass,
    operation: Operation,
    turn_lock: Option<Arc<TurnLock>>,
    is_trial: bool,
}

/// An isolated volume's right to one attempt, which replaces a permit of the shard's queue.
pub(crate) struct Turn {
    _guard: Option<OwnedMutexGuard<()>>,
}

impl FailingVolumes {
    pub fn track_request<'a>(
        &'a self,
        class: RequestClass,
        operation: Operation,
        key: &'a str,
    ) -> RequestTracker<'a> {
        let partition = get_partition(key).filter(|it| it.starts_with("volumes/"));
        RequestTracker {
            failing_volumes: self,
            partition,
            class,
            operation,
            turn_lock: None,
            is_trial: false,
        }
    }
}

impl RequestTracker<'_> {
    /// Returns `None` unless the volume is isolated. With `has_timeout`, waits at most [`TURN_TIMEOUT`].
    pub async fn wait_for_turn(&mut self, runtime: &Runtime, has_timeout: bool) -> Option<Turn> {
        let lock = self.find_isolation()?;
        if !self.needs_turn() {
            return Some(Turn { _guard: None });
        }
        self.turn_lock = Some(lock.clone());
        let _guard = match has_timeout {
            true => runtime.timeout(TURN_TIMEOUT, lock.lock_owned()).await.ok(),
            false => Some(lock.lock_owned().await),
        };
        Some(Turn { _guard }).filter(|_| self.is_isolated())
    }

    pub fn is_isolated(&self) -> bool {
        self.find_isolation().is_some()
    }

    /// Returns whether the volume is isolated in any class.
    fn is_volume_isolated(&self) -> bool {
        let Some(partition) = self.partition else { return false };
        let state = self.failing_volumes.0.lock();
        let mut volumes = state.volumes.iter().filter_map(|volumes| volumes.get(partition));
        volumes.any(|volume| volume.is_isolated && volume.turn_lock.strong_count() > 0)
    }

    /// Returns once this request may bypass its queue as a *trial*. On an otherwise idle shard, nothing
    /// else shows that only the few volumes whose retries fill that queue fail.
    pub async fn wait_for_trial(&mut self, runtime: &Runtime) {
        let Some(partition) = self.partition else { return pending().await };
        while !self.is_trial {
            runtime.sleep(PERMIT_CHECK_INTERVAL).await;
            let State { next_trial_at, volumes, .. } = &mut *self.failing_volumes.0.lock();
            let (now, volumes) = (runtime.now(), &volumes[self.class as usize]);
            let next_trial_at = &mut next_trial_at[usize::from(self.operation.is_write())];
            let is_candidate = |it: &FailingVolume| {
                !it.is_isolated
                    && it.turn_lock.strong_count() > 0
                    && now >= it.since + ISOLATION_DELAY
            };
            if now >= *next_trial_at
                && volumes.len() <= MAX_ISOLATED_COUNT
                && !volumes.contains_key(partition)
                && volumes.values().any(is_candidate)
            {
                (self.is_trial, *next_trial_at) = (true, now + ISOLATION_DELAY);
            }
        }
    }

    /// Runs beside an attempt, and drops `permit` once the volume is isolated. The limit of its queue
    /// may have fallen before that.
    pub async fn limit_permit(
        &self,
        runtime: &Runtime,
        permit: &mut Option<Permit<'_>>,
    ) -> Infallible {
        while self.partition.is_some() && permit.is_some() {
            runtime.sleep(PERMIT_CHECK_INTERVAL).await;
            permit.take_if(|_| self.is_volume_isolated());
        }
        pending().await
    }

    /// A slow success is no evidence against a failing volume, whose attempts may merely time out.
    pub fn record_success(&self, now: Instant, is_slow: bool) {
        let State { served_at, volumes, .. } = &mut *self.failing_volumes.0.lock();
        if !is_slow {
            served_at[usize::from(self.operation.is_write())] = now;
            if self.is_trial {
                isolate_volumes(&mut volumes[self.class as usize], now, |_| true);
            }
        }
        if let Some(partition) = self.partition.filter(|_| self.needs_turn()) {
            volumes[self.class as usize].remove(partition);
        }
    }

    pub fn record_failure(&mut self, sent_at: Instant) {
        let Some(partition) = self.partition else { return };
        let State { served_at, volumes, .. } = &mut *self.failing_volumes.0.lock();
        let volumes = &mut volumes[self.class as usize];
        volumes.retain(|_, volume| volume.turn_lock.strong_count() > 0);
        let volume = volumes.entry(partition.to_owned()).or_insert(FailingVolume {
            since: sent_at,
            is_isolated: false,
            turn_lock: Weak::new(),
        });
        let lock = volume.turn_lock.upgrade().unwrap_or_default();
        (volume.turn_lock, self.turn_lock) = (Arc::downgrade(&lock), Some(lock));
        let served_at = served_at[usize::from(self.operation.is_write())];
        isolate_volumes(volumes, served_at, |it| it == partition);
    }

    /// The fault may concern a single object. So the first attempt of a request neither waits for
    /// the volume's retries nor ends its isolation, unless it is a segment, whose key is always new.
    fn needs_turn(&self) -> bool {
        self.class == RequestClass::SegmentWrite || self.turn_lock.is_some()
    }

    fn find_isolation(&self) -> Option<Arc<TurnLock>> {
        let partition = self.partition?;
        let state = self.failing_volumes.0.lock();
        let volume = state.volumes[self.class as usize].get(partition);
        volume.filter(|volume| volume.is_isolated)?.turn_lock.upgrade()
    }
}

/// Isolates those of the selected `volumes` that have long failed by `served_at`.
fn isolate_volumes(
    volumes: &mut BTreeMap<String, FailingVolume>,
    served_at: Instant,
    is_selected: impl Fn(&str) -> bool,
) {
    volumes.retain(|_, volume| volume.turn_lock.strong_count() > 0);
    let isolated_count = volumes.values().filter(|volume| volume.is_isolated).count();
    let candidates = volumes.iter_mut().filter(|(partition, volume)| {
        !volume.is_isolated && served_at >= volume.since + ISOLATION_DELAY && is_selected(partition)
    });
    candidates.take(MAX_ISOLATED_COUNT - isolated_count).for_each(|it| it.1.is_isolated = true);
}
