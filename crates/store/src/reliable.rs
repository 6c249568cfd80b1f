//! Requests that retry until their outcome is certain.
//!
//! A call outlasts any outage, so a caller that needs a deadline adds a timeout. A cancelled or
//! failed write may still take effect at any later time.
//!
//! A rejection can concern a single object, which must not stop a task that works on many. So a
//! read or a deletion fails after [`StoreConfig::rejection_timeout`]. A write does not, since an
//! earlier attempt may have been applied.

mod damage;
mod listing;
mod log_latency;
mod path_probe;
mod retry_limit;

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, pending, ready, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use snapdisk_format::envelope::FrameVersion;
use snapdisk_format::{FORMAT_VERSION, Feature, Generation};
use snapdisk_runtime::{Backoff, Instant, Runtime};

pub use self::damage::{DamageEvidence, DecodedObject};
use self::damage::{EvidenceCache, InvalidResponseRetries};
use self::retry_limit::RetryLimit;
use crate::date_observer::DateObserver;
use crate::entry_latency::EntryLatency;
use crate::health::{Health, Outage};
use crate::hedging::LatencyTracker;
use crate::pacing::{PacingPolicy, UploadPacer};
use crate::progress::{TransferProgress, run_until_stalled};
use crate::request_class::RequestClass;
use crate::scheduler::{Attempt, Priority, ShardScheduler, TransferPermit};
use crate::stalls::StallTracker;
use crate::{ETag, Object, Operation, PutCondition, RequestError, StoreBackend};

const MAX_KEYS_PER_DELETE: usize = 1000;
const INITIAL_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
const MAX_THROTTLED_BACKOFF: Duration = Duration::from_secs(2);
/// All later commits of a log wait for its oldest entry, so that is retried sooner when throttled.
const MAX_THROTTLED_COMMIT_BACKOFF: Duration = Duration::from_millis(80);
/// The timeout of a request grows with its size at this rate. Except for a lease, it
/// counts from the last step of the body's [`TransferProgress`].
const MIN_BYTES_PER_SECOND: u64 = 1 << 20;
/// An attempt that takes this fraction of its timeout is a sign of congestion. With the defaults,
/// that is 500 ms for a small request, and a lease survives renewals that take 750 ms.
const SLOW_ATTEMPT_DIVISOR: u32 = 4;
/// A copy that has failed does not count, so that it is replaced while the first one hangs.
const MAX_COPIES_IN_FLIGHT: usize = 3;
/// A hedge is not paced, so it would add a burst to the queue that may have delayed the first copy.
const PACED_HEDGE_DELAY_FACTOR: u32 = 3;
/// A request that has failed for this long is logged.
const WARNING_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// The timeout of the first attempt of a small request. Later attempts get up to 8 times this.
    pub request_timeout: Duration,
    pub is_hedging_enabled: bool,
    /// The credentials may not permit a PUT, so a listing avoids the creation of an end marker.
    pub is_read_only: bool,
    /// How long a read or a deletion is retried after a rejection or an invalid response. With
    /// `None`, these end every call at once, also a write.
    pub rejection_timeout: Option<Duration>,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            request_timeout: Duration::from_secs(2),
            is_hedging_enabled: true,
            is_read_only: false,
            rejection_timeout: Some(Duration::from_secs(3)),
        }
    }
}

/// A lasting rejection, as of invalid credentials. It says nothing about the object.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{operation} {key}: {cause}")]
pub struct StoreError {
    pub operation: &'static str,
    pub key: String,
    pub cause: RequestError,
}

/// The certain outcome of a conditional write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PutOutcome {
    /// The key held the bytes.
    Applied(ETag),
    /// The key now holds this other content, or none. The write may have been applied and then
    /// replaced, so a caller that retries its change must first look for its effect.
    Superseded(Option<Object>),
}

#[derive(Clone)]
pub struct Store(Arc<Shared>, ViewOptions);

/// What distinguishes the views of one store.
#[derive(Clone, Default)]
struct ViewOptions {
    pacing_policy: Option<PacingPolicy>,
    retry_limit: Option<Arc<RetryLimit>>,
    choose_priority: Option<Arc<dyn Fn() -> Option<Priority> + Send + Sync>>,
}

struct Shared {
    runtime: Runtime,
    backend: Arc<dyn StoreBackend>,
    config: StoreConfig,
    latencies: [Mutex<LatencyTracker>; RequestClass::ALL.len()],
    shards: Vec<ShardScheduler>,
    health: Health,
    /// For each shard, that of GETs and that of PUTs.
    stall_trackers: Vec<[StallTracker; 2]>,
    date_observer: Option<Arc<dyn DateObserver>>,
    entry_latency: Mutex<EntryLatency>,
    log_latency: Mutex<log_latency::LogLatency>,
    format_version: AtomicU16,
    /// The version that the cluster is about to activate, or a lower one.
    announced_version: AtomicU16,
    generation: Mutex<Generation>,
    damage_evidence: EvidenceCache,
}

/// The attributes that select the limits and the timeouts of a request.
#[derive(Clone, Copy)]
struct Request<'a> {
    class: RequestClass,
    /// A request to several shards counts against the one of this key.
    key: &'a str,
    size_bytes: u64,
    operation: Operation,
    /// The request is a write, or the read that determines a write's outcome.
    is_part_of_write: bool,
    /// Replaces the estimate for a request whose latency says nothing about that of others.
    fixed_hedge_delay: Option<Duration>,
}

/// The body of an attempt's first copy. That of a hedge is not tracked, since each replacement of a
/// request that hangs would postpone the attempt's timeout.
#[derive(Clone, Copy)]
struct FirstCopy<'a> {
    transfer: Option<&'a TransferPermit<'a>>,
    progress: Option<&'a TransferProgress>,
}

impl<'a> Request<'a> {
    fn new(class: RequestClass, key: &'a str, size_bytes: u64) -> Self {
        let operation = class.get_operation();
        Self {
            class,
            key,
            size_bytes,
            operation,
            is_part_of_write: operation == Operation::Put,
            fixed_hedge_delay: None,
        }
    }
}

impl Store {
    pub fn new(runtime: Runtime, backend: Arc<dyn StoreBackend>, config: StoreConfig) -> Self {
        Self::with_date_observer(runtime, backend, config, None)
    }

    pub fn with_date_observer(
        runtime: Runtime,
        backend: Arc<dyn StoreBackend>,
        config: StoreConfig,
        date_observer: Option<Arc<dyn DateObserver>>,
    ) -> Self {
        let shard_count = backend.get_shard_count();
        let shards =
            (0..shard_count).map(|_| ShardScheduler::new(runtime.clone(), shard_count)).collect();
        let format_version = AtomicU16::new(FORMAT_VERSION);
        let shared = Shared {
            runtime,
            backend,
            config,
            latencies: Default::default(),
            shards,
            entry_latency: Mutex::default(),
            log_latency: Mutex::default(),
            health: Health::new(shard_count),
            stall_trackers: (0..shard_count).map(|_| Default::default()).collect(),
            date_observer,
            format_version,
            announced_version: AtomicU16::default(),
            generation: Mutex::default(),
            damage_evidence: EvidenceCache::default(),
        };
        Self(Arc::new(shared), ViewOptions::default())
    }

    /// Returns a view that paces the first attempt of each large PUT.
    pub fn pace_uploads(&self, policy: PacingPolicy) -> Self {
        Self(self.0.clone(), ViewOptions { pacing_policy: Some(policy), ..self.1.clone() })
    }

    /// Returns a view whose attempts have the result of `choose` instead of their default priority.
    pub fn override_priority(
        &self,
        choose: impl Fn() -> Option<Priority> + Send + Sync + 'static,
    ) -> Self {
        let options = ViewOptions { choose_priority: Some(Arc::new(choose)), ..self.1.clone() };
        Self(self.0.clone(), options)
    }

    /// Returns a view whose requests end with an error if they keep failing outside an outage of
    /// all shards. A failed write may still take effect.
    pub fn limit_retries(&self) -> Self {
        Self(self.0.clone(), ViewOptions { retry_limit: Some(Arc::default()), ..self.1.clone() })
    }

    pub fn get_shard_count(&self) -> usize {
        self.0.shards.len()
    }

    pub fn get_shard_index(&self, key: &str) -> usize {
        self.0.backend.get_shard_index(key)
    }

    /// Returns the cluster's active format version, as far as this process has observed it.
    pub fn get_format_version(&self) -> u16 {
        self.0.format_version.load(Ordering::Acquire)
    }

    /// Returns the cluster generation to which reads convert the records.
    pub fn get_generation(&self) -> Generation {
        *self.0.generation.lock()
    }

    pub fn set_generation(&self, generation: Generation) {
        *self.0.generation.lock() = generation;
    }

    /// Returns whether all servers support `feature`, so that this server may use it.
    pub fn is_feature_active(&self, feature: Feature) -> bool {
        self.get_format_version() >= feature.get_format_version()
    }

    /// Records that the cluster has activated format `version`.
    pub fn raise_format_version(&self, version: u16) {
        self.0.format_version.fetch_max(version.min(FORMAT_VERSION), Ordering::AcqRel);
    }

    /// Returns the version with which this process writes records.
    pub fn get_frame_version(&self) -> FrameVersion {
        let announced = self.0.announced_version.load(Ordering::Acquire);
        let active = self.get_format_version();
        FrameVersion { number: active.max(announced), is_announced: announced > active }
    }

    /// Records that the cluster has announced or activated `version`.
    pub fn raise_frame_version(&self, version: FrameVersion) {
        if !version.is_announced {
            return self.raise_format_version(version.number);
        }
        self.0.announced_version.fetch_max(version.number.min(FORMAT_VERSION), Ordering::AcqRel);
    }

    /// Replaces the initial format version, which is the newest. Call it before the first write.
    pub fn reset_format_version(&self, version: u16) {
        self.0.format_version.store(version, Ordering::Release);
    }

    /// Returns whether the shard of `key` has failed or delayed many recent requests, or limits
    /// clients' reads. Optional work should then wait.
    pub fn is_congested(&self, key: &str) -> bool {
        self.get_shard(key).is_short_of_capacity()
    }

    pub fn has_congested_shard(&self) -> bool {
        self.0.shards.iter().any(ShardScheduler::is_congested)
    }

    /// Returns the factor, from 1 to 16, by which a writer that can batch should lengthen its interval
    /// because the shard of `key` throttles writes.
    pub fn get_write_backoff_factor(&self, key: &str) -> f64 {
        self.get_shard(key).get_write_backoff_factor()
    }

    /// Returns whether the last log entries took longer than usual, as they do on a full link.
    pub fn are_entries_delayed(&self) -> bool {
        self.0.entry_latency.lock().is_elevated(self.0.runtime.now())
    }

    /// Returns whether any shard has served or throttled a request within the last `duration`.
    pub fn has_responded_within(&self, duration: Duration) -> bool {
        let last_time = self.0.health.get_last_response_time();
        last_time.is_some_and(|time| self.0.runtime.now() - time < duration)
    }

    /// Returns the latest `Date` of the responses from the shard of `key`, in Unix seconds.
    pub fn get_response_date(&self, key: &str) -> Option<u64> {
        self.0.backend.get_response_date(key)
    }

    /// Returns the outage of a shard, if there is one.
    pub fn get_outage(&self) -> Option<Outage> {
        self.0.health.get_outage(self.0.runtime.now())
    }

    /// Returns the outage of the shard with `shard_index`. A shard that gets no request has none.
    pub fn get_shard_outage(&self, shard_index: usize) -> Option<Outage> {
        self.0.health.get_shard_outage(shard_index, self.0.runtime.now())
    }

    /// Returns for how long `operation` on the segment or log entry `key` has been stalled, for a
    /// request that has waited since `waiting_since`. The time in a queue that advances does not
    /// count, and the failures of earlier requests do.
    pub fn get_stall_duration(
        &self,
        operation: Operation,
        key: &str,
        waiting_since: Instant,
    ) -> Duration {
        let (now, tracker) =
            (self.0.runtime.now(), self.get_stall_tracker(self.get_shard_index(key), operation));
        now - tracker.find_stall_start(key, waiting_since, now)
    }

    /// Returns whether the reads of records of the volume of `key` keep failing while its shard
    /// serves others.
    pub fn are_volume_records_failing(&self, key: &str) -> bool {
        let failing_volumes = &self.get_shard(key).failing_volumes;
        failing_volumes.track_request(RequestClass::MetadataRead, Operation::Get, key).is_isolated()
    }

    fn get_stall_tracker(&self, shard_index: usize, operation: Operation) -> &StallTracker {
        &self.0.stall_trackers[shard_index][usize::from(operation == Operation::Put)]
    }

    /// Follows the response to a request for `key` that was sent at `sent_at`.
    fn report_date(&self, key: &str, shard_index: usize, sent_at: Instant) {
        if let Some(observer) = &self.0.date_observer
            && let Some(date) = self.0.backend.get_response_date(key)
        {
            observer.record_date(shard_index, sent_at, Duration::from_secs(date));
        }
    }

    /// Returns `None` if the object does not exist.
    pub async fn get(&self, key: &str) -> Result<Option<Object>, StoreError> {
        self.send_get(Request::new(self.classify_get(key), key, 0)).await
    }

    pub fn has_modification_times(&self) -> bool {
        self.0.backend.has_modification_times()
    }

    /// Returns Unix seconds, or `None` if the object does not exist.
    pub async fn get_modification_time(&self, key: &str) -> Result<Option<i64>, StoreError> {
        let send = || self.0.backend.get_modification_time(key);
        match self.send_with_retries(Request::new(self.classify_get(key), key, 0), send).await {
            Err(RequestError::NotFound) => Ok(None),
            result => result.map(Some).map_err(describe_error("GET", key)),
        }
    }

    /// Returns the bytes of a nonempty `range` that exist, or `None` if the object does not exist.
    pub async fn get_range(
        &self,
        key: &str,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, StoreError> {
        let send = || self.0.backend.get(key, Some(range.clone()));
        let (class, size_bytes) = (self.classify_get(key), range.end - range.start);
        let mut retries = InvalidResponseRetries::default();
        loop {
            match self.send_with_retries(Request::new(class, key, size_bytes), send).await {
                Err(RequestError::NotFound) => return Ok(None),
                Err(RequestError::RangeNotSatisfiable) => {}
                result => {
                    return result
                        .map(|object| Some(object.bytes))
                        .map_err(describe_error("GET", key));
                }
            }
            let listed_size = Box::pin(self.find_listed_size(key)).await?;
            if listed_size.is_some_and(|size_bytes| size_bytes <= range.start) {
                return Ok(Some(Bytes::new()));
            }
            let cause =
                format!("status 416 for bytes {range:?}, but the listed size is {listed_size:?}");
            let error = describe_error("GET", key)(RequestError::InvalidResponse(cause));
            retries.wait_or_fail(self, error).await?;
        }
    }

    /// See [`StoreBackend::accepts_damaged_uploads`].
    pub fn accepts_damaged_uploads(&self, key: &str) -> bool {
        self.0.backend.accepts_damaged_uploads(key)
    }

    /// See [`StoreBackend::get_bucket_id`].
    pub fn get_bucket_id(&self) -> u64 {
        self.0.backend.get_bucket_id()
    }

    /// Creates an object whose key has only one possible content. Status 412 does not confirm it.
    pub async fn create_immutable(&self, key: &str, bytes: Bytes) -> Result<(), StoreError> {
        if bytes.is_empty() {
            return self.create_marker(key).await;
        }
        let mut expected = None;
        let mut backoff = Backoff::new(INITIAL_BACKOFF, MAX_BACKOFF);
        // Other content is a damaged upload or a wrong response. A replacement is right for both.
        while let PutOutcome::Superseded(current) =
            self.compare_and_swap(key, expected.as_ref(), bytes.clone()).await?
        {
            expected = current.map(|object| object.etag);
            self.0.runtime.sleep(backoff.take_delay()).await;
        }
        Ok(())
    }

    /// Creates an empty object. These often exist already, and the call is then in effect a read,
    /// so it fails like one.
    async fn create_marker(&self, key: &str) -> Result<(), StoreError> {
        let Shared { runtime, config, .. } = &*self.0;
        let (mut backoff, mut first_missing_at) =
            (Backoff::new(INITIAL_BACKOFF, MAX_BACKOFF), None);
        loop {
            match self.send_put(key, &Bytes::new(), &PutCondition::IfAbsent).await {
                Err(RequestError::PreconditionFailed) => {}
                result => return result.map(drop).map_err(describe_error("PUT", key)),
            }
            if self.get(key).await?.is_some() {
                return Ok(());
            }
            let duration = runtime.now() - *first_missing_at.get_or_insert(runtime.now());
            if config.rejection_timeout.is_none_or(|timeout| duration >= timeout) {
                let cause = "status 412, but the object does not exist".to_owned();
                return Err(describe_error("PUT", key)(RequestError::InvalidResponse(cause)));
            }
            backoff.sleep_with_jitter(runtime).await;
        }
    }

    /// Writes `bytes` if the key's ETag is `expected`, or for `None` if the key does not exist.
    /// No competing writer may use the same bytes, unless either write serves both.
    pub async fn compare_and_swap(
        &self,
        key: &str,
        expected: Option<&ETag>,
        bytes: Bytes,
    ) -> Result<PutOutcome, StoreError> {
        let condition = expected.cloned().map_or(PutCondition::IfAbsent, PutCondition::IfMatch);
        let mut backoff = Backoff::new(INITIAL_BACKOFF, MAX_BACKOFF);
        loop {
            match self.send_put(key, &bytes, &condition).await {
                Ok(etag) => return Ok(PutOutcome::Applied(etag)),
                Err(RequestError::PreconditionFailed | RequestError::NotFound) => {}
                Err(cause) => return Err(describe_error("PUT", key)(cause)),
            }
            // The conflicting write may be an earlier attempt of this one. A lease or a commit
            // waits for this read as it does for the write, so it keeps the write's priority.
            let class = Some(RequestClass::classify_put(key))
                .filter(|class| class.get_priority() <= Priority::Commit);
            let read =
                Request::new(class.unwrap_or(self.classify_get(key)), key, bytes.len() as u64);
            let read = Request { operation: Operation::Get, is_part_of_write: true, ..read };
            match self.send_get(read).await? {
                Some(current) if current.bytes == bytes => {
                    self.0.runtime.mark_coverage("store_conflict_was_own_write");
                    return Ok(PutOutcome::Applied(current.etag));
                }
                // The condition holds, so an earlier attempt could still be applied.
                current if current.as_ref().map(|object| &object.etag) == expected => {
                    self.0.runtime.sleep(backoff.take_delay()).await;
                }
                current => return Ok(PutOutcome::Superseded(current)),
            }
        }
    }

    /// Replaces an object unconditionally. Only for hints: a late duplicate restores old content.
    pub async fn put_hint(&self, key: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.send_put(key, &bytes, &PutCondition::Always)
            .await
            .map(drop)
            .map_err(describe_error("PUT", key))
    }

    pub async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        for keys in keys.chunks(MAX_KEYS_PER_DELETE) {
            let send = || self.0.backend.delete(keys);
            // The size only selects a latency class and a timeout that grow with the key count.
            let size_bytes = keys.len() as u64 * 4096;
            let request = Request::new(RequestClass::Delete, &keys[0], size_bytes);
            self.send_with_retries(request, send)
                .await
                .map_err(describe_error("DELETE", &keys[0]))?;
        }
        Ok(())
    }

    fn classify_get(&self, key: &str) -> RequestClass {
        RequestClass::classify_get(key, self.0.runtime.is_background_thread())
    }

    fn get_priority(&self, class: RequestClass) -> Priority {
        self.1.choose_priority.as_ref().and_then(|choose| choose()).unwrap_or(class.get_priority())
    }

    fn get_shard(&self, key: &str) -> &ShardScheduler {
        &self.0.shards[self.get_shard_index(key)]
    }

    async fn send_get(&self, request: Request<'_>) -> Result<Option<Object>, StoreError> {
        let key = request.key;
        let send = || self.0.backend.get(key, None);
        match self.send_with_retries(request, send).await {
            Err(RequestError::NotFound) => Ok(None),
            result => result.map(Some).map_err(describe_error("GET", key)),
        }
    }

    async fn send_put(
        &self,
        key: &str,
        bytes: &Bytes,
        condition: &PutCondition,
    ) -> Result<ETag, RequestError> {
        let send = || self.0.backend.put(key, bytes.clone(), condition.clone());
        let (class, size_bytes) = (RequestClass::classify_put(key), bytes.len() as u64);
        let request = Request::new(class, key, size_bytes);
        let (runtime, shard) = (&self.0.runtime, self.get_shard(key));
        // A paced body is sent without a permit, so a congested shard gets none.
        let is_congested = || shard.is_congested_for(self.get_priority(class));
        let policy =
            self.1.pacing_policy.as_ref().filter(|it| !is_congested() && !(it.is_awaited)());
        let mut transfer = match policy {
            Some(_) => {
                shard.admit_transfer(self.get_priority(class), Operation::Put, size_bytes).await
            }
            None => None,
        };
        let start_pacer = |policy| UploadPacer::start(runtime, policy, bytes.len());
        let Some((policy, pacer)) = policy.zip(policy.and_then(start_pacer)) else {
            return self.send_attempts(request, transfer, send).await;
        };
        runtime.mark_coverage("store_upload_paced");
        let paced = self.0.backend.put_paced(key, bytes.clone(), condition.clone(), pacer.clone());
        let progress = transfer.as_ref().map(|transfer| transfer.progress.clone());
        let (paced, start) =
            (TransferProgress::track_request(progress, paced).boxed(), runtime.now());
        // Timeouts and hedges count from the end of the pacing.
        let (first_attempt, is_sent) = match select(paced, pin!(pacer.wait_for_fraction(1.0))).await
        {
            Either::Left((result, _)) => (ready(result).boxed(), true),
            Either::Right((is_sent, paced)) => (paced, is_sent),
        };
        if let Some(transfer) = &mut transfer {
            transfer.paced_duration = runtime.now() - start;
        }
        let first_attempt = Mutex::new(Some(first_attempt));
        let fixed_hedge_delay = Some(match is_sent {
            true => policy.max_duration * PACED_HEDGE_DELAY_FACTOR,
            false => self.0.latencies[class as usize].lock().get_hedge_delay(size_bytes),
        });
        let send = || first_attempt.lock().take().unwrap_or_else(send);
        self.send_attempts(Request { fixed_hedge_delay, ..request }, transfer, send).await
    }

    fn send_with_retries<T: Send, F: Future<Output = Result<T, RequestError>> + Send>(
        &self,
        request: Request<'_>,
        send: impl Fn() -> F + Sync,
    ) -> impl Future<Output = Result<T, RequestError>> {
        self.send_attempts(request, None, send)
    }

    /// `first_transfer` is the permit of a first attempt that is already admitted.
    async fn send_attempts<T: Send, F: Future<Output = Result<T, RequestError>> + Send>(
        &self,
        request: Request<'_>,
        mut first_transfer: Option<TransferPermit<'_>>,
        send: impl Fn() -> F + Sync,
    ) -> Result<T, RequestError> {
        let Shared { runtime, config, shards, health, backend, .. } = &*self.0;
        let Request { class, key, size_bytes, operation, .. } = request;
        let shard_index = self.get_shard_index(key);
        let shard = &shards[shard_index];
        let base_timeout = config.request_timeout
            + Duration::from_millis(size_bytes.saturating_mul(1000) / MIN_BYTES_PER_SECOND);
        let mut retry_count = 0_u32;
        let mut backoff = Backoff::new(INITIAL_BACKOFF, MAX_THROTTLED_BACKOFF);
        let (mut first_sent_at, mut first_rejected_at, mut has_warned) = (None, None, false);
        let (mut failing_since, mut permit, mut needs_breaker) = (None, None, false);
        let mut tracker = shard.failing_volumes.track_request(class, operation, key);
        loop {
            let timeout = base_timeout * 2_u32.pow((retry_count / 2).min(3));
            // Queueing must not count towards the timeout: under overload, every request would be
            // cancelled just after it was sent.
            let priority = self.get_priority(class);
            permit.take_if(|_| tracker.is_isolated());
            // A request with a limit must not exceed it behind the timeouts of the volume's others.
            let turn = tracker.wait_for_turn(runtime, self.1.retry_limit.is_some()).await;
            if turn.is_none() {
                permit = tokio::select! {
                    biased;
                    permit = shard.acquire_permit(priority, permit) => Some(permit),
                    () = tracker.wait_for_trial(runtime), if retry_count == 0 => None,
                };
                if tracker.is_isolated() {
                    continue;
                }
            }
            let admission = async {
                if needs_breaker {
                    shard.wait_for_retry(priority, operation, size_bytes).await;
                }
                match first_transfer.take() {
                    None => shard.admit_transfer(priority, operation, size_bytes).await,
                    transfer => transfer,
                }
            };
            let transfer = tokio::select! {
                biased;
                transfer = admission => transfer,
                never = tracker.limit_permit(runtime, &mut permit) => match never {},
            };
            // A whole object may be large too.
            let progress =
                transfer.as_ref().map(|transfer| transfer.progress.clone()).or_else(|| {
                    (operation == Operation::Get && size_bytes == 0)
                        .then(|| TransferProgress::new(runtime.clone(), 0))
                });
            let start = runtime.now();
            let first_copy = FirstCopy { transfer: transfer.as_ref(), progress: progress.as_ref() };
            // Boxed, since the futures of callers would exceed the compiler's recursion limit.
            let copies =
                self.send_with_hedges(request, priority, base_timeout, first_copy, &send).boxed();
            let result = tokio::select! {
                biased;
                result = run_until_stalled(runtime, progress.as_ref(), timeout, copies) => result,
                never = tracker.limit_permit(runtime, &mut permit) => match never {},
            };
            if let Some(transfer) = transfer.filter(|_| !matches!(result, Ok(Err(_)))) {
                transfer.record_throughput(result.is_err());
            }
            let result = result.unwrap_or_else(|timeout| {
                Err(timeout.into()).inspect_err(|error| backend.record_timeout(operation, error))
            });
            let (now, failure) = (runtime.now(), get_failure(&result));
            let is_slow = now - start > base_timeout / SLOW_ATTEMPT_DIVISOR;
            // A rejected read must report its error after the rejection timeout.
            needs_breaker = failure.is_some_and(|it| it.is_transient() || request.is_part_of_write);
            if failure.is_none() {
                tracker.record_success(now, is_slow);
            } else if needs_breaker {
                tracker.record_failure(start);
            }
            if failure.is_some() && tracker.is_isolated() {
                permit = None;
            } else {
                health.record_attempt(shard_index, start, now, failure);
                shard.record_attempt(Attempt {
                    priority,
                    operation,
                    failure,
                    is_slow,
                    duration: now - start,
                    size_bytes,
                });
            }
            if class.is_data_transfer() {
                let stall_tracker = self.get_stall_tracker(shard_index, operation);
                stall_tracker.record_attempt(key, start, now, failure.is_some());
            }
            let (operation, duration) =
                (operation.get_name(), now - *first_sent_at.get_or_insert(start));
            let Some(error) = failure else {
                self.report_date(key, shard_index, start);
                self.0.log_latency.lock().record_request(class, now, duration);
                if class == RequestClass::LogEntryWrite && request.fixed_hedge_delay.is_none() {
                    self.0.entry_latency.lock().record_latency(now, duration);
                }
                if let Some((limit, failing_since)) = self.1.retry_limit.as_ref().zip(failing_since)
                {
                    limit.record_success(failing_since, now);
                }
                if has_warned {
                    tracing::info!(operation, key, ?duration, "the store has served the request");
                }
                return result;
            };
            if matches!(request.operation, Operation::Get | Operation::Put) {
                health.record_failing_key(key, duration);
            }
            if !error.is_transient() {
                runtime.mark_coverage("store_request_rejected");
                if self.is_rejection_final(request, now - *first_rejected_at.get_or_insert(now)) {
                    return result;
                }
            }
            if let Some(limit) = &self.1.retry_limit {
                if health.is_whole_store_down(shard_index, now) {
                    failing_since = None;
                } else if limit.check_expiry(*failing_since.get_or_insert(now), now) {
                    return result;
                }
            }
            let is_throttled = *error == RequestError::Throttled;
            runtime.mark_coverage(if is_throttled {
                "store_request_throttled"
            } else {
                "store_request_retried"
            });
            if duration >= WARNING_DELAY && health.admit_warning(now) {
                tracing::warn!(operation, key, ?duration, %error, "a store request keeps failing");
                has_warned = true;
            }
            let max_backoff = match priority {
                Priority::Commit if is_throttled => MAX_THROTTLED_COMMIT_BACKOFF,
                // The longer backoff would outlast a lease.
                _ if !is_throttled || priority == Priority::Lease => MAX_BACKOFF,
                _ => MAX_THROTTLED_BACKOFF,
            };
            runtime.sleep(runtime.random_duration(backoff.take_delay().min(max_backoff))).await;
            retry_count = retry_count.saturating_add(1);
        }
    }

    fn is_rejection_final(&self, request: Request<'_>, rejected_duration: Duration) -> bool {
        let timeout = self.0.config.rejection_timeout;
        timeout.is_none_or(|timeout| !request.is_part_of_write && rejected_duration >= timeout)
    }

    /// Returns the first response to identical copies of a request.
    ///
    /// The first copy runs until the caller's timeout, which grows so that a slow store makes
    /// progress. Hedges are replaced every `hedge_timeout`, with or without credit, so that the end
    /// of an outage that drops requests is noticed within that time. A congested shard gets no
    /// others, since they would only lengthen its queue. Nor does a body that makes progress.
    async fn send_with_hedges<T: Send, F: Future<Output = Result<T, RequestError>> + Send>(
        &self,
        Request { class, key, size_bytes, operation, fixed_hedge_delay, .. }: Request<'_>,
        priority: Priority,
        hedge_timeout: Duration,
        first_copy: FirstCopy<'_>,
        send: &(impl Fn() -> F + Sync),
    ) -> Result<T, RequestError> {
        let (runtime, tracker) = (&self.0.runtime, &self.0.latencies[class as usize]);
        let shard = self.get_shard(key);
        let send_and_measure = |is_hedge| async move {
            let start = runtime.now();
            let result = if is_hedge {
                runtime
                    .timeout(hedge_timeout, send())
                    .await
                    .unwrap_or_else(|timeout| Err(timeout.into()))
            } else {
                TransferProgress::track_request(first_copy.progress.cloned(), send()).await
            };
            if get_failure(&result).is_none() && fixed_hedge_delay.is_none() {
                tracker.lock().record_latency(size_bytes, runtime.now() - start);
            }
            result
        };
        let delay = fixed_hedge_delay.unwrap_or_else(|| tracker.lock().get_hedge_delay(size_bytes));
        let mut attempts = FuturesUnordered::from_iter([send_and_measure(false)]);
        let mut last_sent_at = runtime.now();
        loop {
            let can_hedge =
                self.0.config.is_hedging_enabled && attempts.len() < MAX_COPIES_IN_FLIGHT;
            tokio::select! {
                biased;
                Some(result) = attempts.next() => {
                    // A hedge can conflict with the first attempt, which may still succeed.
                    if attempts.is_empty() || get_failure(&result).is_none() {
                        return result;
                    }
                }
                _ = run_until_stalled(runtime, first_copy.progress, delay, pending::<()>()), if can_hedge => {
                    let is_hanging = runtime.now() - last_sent_at >= hedge_timeout
                        && !first_copy.progress.is_some_and(|it| it.has_advanced_within(hedge_timeout));
                    let is_admitted = match is_hanging {
                        true => shard.try_admit_retry(priority, operation, size_bytes),
                        false => {
                            !shard.is_congested_for(priority)
                                && first_copy.transfer.is_none_or(TransferPermit::has_capacity_for_hedge)
                                && tracker.lock().try_take_credit()
                        }
                    };
                    if is_admitted {
                        runtime.mark_coverage("store_request_hedged");
                        attempts.push(send_and_measure(true));
                        last_sent_at = runtime.now();
                    }
                }
            }
        }
    }
}

fn get_failure<T>(result: &Result<T, RequestError>) -> Option<&RequestError> {
    result.as_ref().err().filter(|error| error.is_failure())
}

fn describe_error(operation: &'static str, key: &str) -> impl FnOnce(RequestError) -> StoreError {
    move |cause| StoreError { operation, key: key.to_owned(), cause }
}
