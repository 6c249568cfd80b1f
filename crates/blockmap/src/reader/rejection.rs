//! A client's read stalls while the store rejects it, as its writes do, since an I/O error can shut
//! a filesystem down. The read fails only if the store refuses its object for minutes, but serves
//! the manifest of the volume that wrote it. See `journal/permanently-refused-object.md`.

use std::time::Duration;

use snapdisk_format::ObjectId;
use snapdisk_format::keys::{get_manifest_key, parse_object_key};
use snapdisk_records::ObjectError;
use snapdisk_runtime::{Instant, Runtime};

use crate::object_cache::ObjectCache;

const RETRY_DELAY: Duration = Duration::from_millis(100);
const CONTROL_READ_INTERVAL: Duration = Duration::from_secs(60);
/// A read fails at the end of this many intervals, each of which began with a successful control read.
const MAX_INTERVAL_COUNT: u32 = 5;

/// Decides whether the rejections of one read are permanent.
#[derive(Default)]
pub struct RejectionTimer {
    interval_count: u32,
    interval_end: Instant,
}

impl RejectionTimer {
    /// Records that the store has rejected the object `key`, and returns whether the read must fail.
    pub async fn check_expiry(&mut self, object_cache: &ObjectCache, key: &str) -> bool {
        let Some(ObjectId::Segment(segment)) = parse_object_key(key) else { return false };
        let runtime = object_cache.get_runtime();
        if runtime.now() < self.interval_end {
            return false;
        }
        if self.interval_count == MAX_INTERVAL_COUNT {
            return true;
        }
        // A rejection of the credentials, the bucket or its encryption key also fails this read,
        // since it goes to the segment's shard. The manifest of a fork may be on another shard.
        let manifest_key = get_manifest_key(segment.volume);
        let manifest = Box::pin(object_cache.get_store().get(&manifest_key)).await;
        let is_served = matches!(manifest, Ok(Some(_)));
        self.interval_count = if is_served { self.interval_count + 1 } else { 0 };
        self.interval_end = runtime.now() + CONTROL_READ_INTERVAL;
        false
    }
}

pub async fn delay_rejected_read(runtime: &Runtime) {
    runtime.mark_coverage("rejected_read_repeated");
    runtime.sleep(RETRY_DELAY).await;
}

pub async fn retry_rejected_read<T, F: Future<Output = Result<T, ObjectError>>>(
    object_cache: &ObjectCache,
    read: impl Fn() -> F,
) -> Result<T, ObjectError> {
    let mut timer = RejectionTimer::default();
    loop {
        match read().await {
            Err(ObjectError::Store(error))
                if !timer.check_expiry(object_cache, &error.key).await =>
            {
                delay_rejected_read(object_cache.get_runtime()).await;
            }
            result => return result,
        }
    }
}
