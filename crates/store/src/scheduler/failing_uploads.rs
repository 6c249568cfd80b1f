//! Separates a volume whose segment PUTs fail from a shard that is congested.
//!
//! Such a volume is *isolated*: it sends one attempt at a time, outside the shard's queues, and its
//! failures lower no limit. See `journal/failing-uploads-of-one-volume.md`.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::Instant;
use tokio::sync::OwnedMutexGuard;

use crate::Operation;
use crate::request_class::RequestClass;
use crate::shard_map::get_partition;

/// A volume is isolated once the shard serves a PUT this long after the volume's uploads began to fail.
const ISOLATION_DELAY: Duration = Duration::from_secs(1);
/// The failures of further volumes count as congestion.
const MAX_ISOLATED_COUNT: usize = 4;

/// Lets one attempt of a volume run at a time. Each upload that has failed or waits has a clone.
type TurnLock = tokio::sync::Mutex<()>;

/// Of one shard.
#[derive(Default)]
pub(crate) struct FailingUploads(Mutex<State>);

#[derive(Default)]
struct State {
    last_served_put_at: Instant,
    /// The partitions with a failed upload since their last successful one.
    volumes: BTreeMap<String, FailingVolume>,
}

struct FailingVolume {
    since: Instant,
    is_isolated: bool,
    turn_lock: Weak<TurnLock>,
}

/// The view of one request, for all its attempts.
pub(crate) struct UploadTracker<'a> {
    uploads: &'a FailingUploads,
    /// `None` unless the request is the PUT of a segment.
    partition: Option<&'a str>,
    operation: Operation,
    turn_lock: Option<Arc<TurnLock>>,
}

impl FailingUploads {
    pub fn track_request<'a>(
        &'a self,
        class: RequestClass,
        operation: Operation,
        key: &'a str,
    ) -> UploadTracker<'a> {
        let partition = (class == RequestClass::SegmentWrite).then(|| get_partition(key)).flatten();
        UploadTracker { uploads: self, partition, operation, turn_lock: None }
    }
}

impl UploadTracker<'_> {
    /// Returns the turn of an isolated volume, which replaces a permit of the shard's queue.
    pub async fn wait_for_turn(&mut self) -> Option<OwnedMutexGuard<()>> {
        let lock = self.find_isolation()?;
        self.turn_lock = Some(lock.clone());
        Some(lock.lock_owned().await).filter(|_| self.is_isolated())
    }

    pub fn is_isolated(&self) -> bool {
        self.find_isolation().is_some()
    }

    pub fn record_attempt(&mut self, sent_at: Instant, now: Instant, has_failed: bool) {
        if self.operation != Operation::Put {
            return;
        }
        let State { last_served_put_at, volumes } = &mut *self.uploads.0.lock();
        if !has_failed {
            *last_served_put_at = now;
            self.partition.map(|partition| volumes.remove(partition));
            return;
        }
        let Some(partition) = self.partition else { return };
        volumes.retain(|_, volume| volume.turn_lock.strong_count() > 0);
        let isolated_count = volumes.values().filter(|volume| volume.is_isolated).count();
        let volume = volumes.entry(partition.to_owned()).or_insert(FailingVolume {
            since: sent_at,
            is_isolated: false,
            turn_lock: Weak::new(),
        });
        let lock = volume.turn_lock.upgrade().unwrap_or_default();
        (volume.turn_lock, self.turn_lock) = (Arc::downgrade(&lock), Some(lock));
        volume.is_isolated |= *last_served_put_at >= volume.since + ISOLATION_DELAY
            && isolated_count < MAX_ISOLATED_COUNT;
    }

    fn find_isolation(&self) -> Option<Arc<TurnLock>> {
        let partition = self.partition?;
        let state = self.uploads.0.lock();
        state.volumes.get(partition).filter(|volume| volume.is_isolated)?.turn_lock.upgrade()
    }
}
