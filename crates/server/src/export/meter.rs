//! Counts the requests of each volume, and delays them to the rates of its limits.
//!
//! A request is charged when its delay ends, so one that is cancelled delays no other.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_api::IoCounts;
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::{IoLimits, Manifest};
use snapdisk_runtime::{Instant, Runtime, TokenBucket};
use snapdisk_volume::volume::Session;

/// An idle volume accumulates the tokens of this time.
const BURST_DURATION: Duration = Duration::from_millis(100);
/// A delayed request notices a change of the limits within this time.
const LIMITS_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The meters of the volumes that have a connection.
#[derive(Default)]
pub(crate) struct VolumeMeters(Mutex<BTreeMap<VolumeId, Weak<VolumeMeter>>>);

impl VolumeMeters {
    pub(super) fn get_or_create_meter(&self, manifest: &Manifest) -> Arc<VolumeMeter> {
        let mut meters = self.0.lock();
        meters.get(&manifest.id).and_then(Weak::upgrade).unwrap_or_else(|| {
            meters.retain(|_, meter| meter.strong_count() > 0);
            let (volume, name) = (manifest.id, manifest.name.clone());
            let meter = Arc::new(VolumeMeter {
                volume,
                name,
                state: Mutex::default(),
                class_queues: Default::default(),
                shared_queue: Queue::default(),
            });
            meters.insert(volume, Arc::downgrade(&meter));
            meter
        })
    }

    pub fn list_meters(&self) -> Vec<Arc<VolumeMeter>> {
        self.0.lock().values().filter_map(Weak::upgrade).collect()
    }
}

/// Its holder is the first of the waiting requests, which follow in the order of their arrival.
type Queue = tokio::sync::Mutex<()>;

/// The delayed requests of the two classes alternate, so that no backlog of plain connections can
/// outlast a gateway's stall timeout.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ClientClass {
    Plain,
    Gateway,
}

/// All connections of one volume share it.
pub(crate) struct VolumeMeter {
    pub volume: VolumeId,
    pub name: String,
    state: Mutex<State>,
    class_queues: [Queue; 2],
    /// Holds the first request of each class.
    shared_queue: Queue,
}

#[derive(Default)]
struct State {
    counts: IoCounts,
    /// The limits at which the buckets were charged.
    limits: IoLimits,
    /// For requests, and for bytes.
    buckets: [TokenBucket; 2],
}

/// The delay of one request that exceeds a limit.
#[derive(Clone, Copy)]
pub(crate) struct ThrottleDelay {
    class: ClientClass,
    length: u32,
    /// Only the reply is delayed, so the request is charged even if it is cancelled.
    is_executed: bool,
}

/// Charges a request when it is dropped, if `length` is still set.
struct PendingCharge<'a> {
    meter: &'a VolumeMeter,
    runtime: &'a Runtime,
    length: Option<u32>,
}

impl Drop for PendingCharge<'_> {
    fn drop(&mut self) {
        if let Some(length) = self.length {
            self.meter.state.lock().take_tokens(self.runtime.now(), length);
        }
    }
}

impl VolumeMeter {
    pub fn get_counts(&self) -> IoCounts {
        self.state.lock().counts
    }

    pub(super) fn record_flush(&self) {
        self.state.lock().counts.flush_count += 1;
    }

    /// Records a query that returns `length` bytes of data.
    pub(super) fn record_read(
        &self,
        runtime: &Runtime,
        limits: IoLimits,
        class: ClientClass,
        length: u32,
    ) -> Option<ThrottleDelay> {
        let mut state = self.state.lock();
        state.counts.read_count += 1;
        state.counts.read_bytes += u64::from(length);
        let delay = ThrottleDelay { class, length, is_executed: false };
        self.charge_or_delay(&mut state, runtime, limits, delay)
    }

    /// Records a write with a payload of `length` bytes.
    pub(super) fn record_write(
        &self,
        runtime: &Runtime,
        limits: IoLimits,
        class: ClientClass,
        length: u32,
    ) -> Option<ThrottleDelay> {
        let mut state = self.state.lock();
        state.counts.write_count += 1;
        state.counts.written_bytes += u64::from(length);
        let delay = ThrottleDelay { class, length, is_executed: class == ClientClass::Plain };
        self.charge_or_delay(&mut state, runtime, limits, delay)
    }

    fn charge_or_delay(
        &self,
        state: &mut State,
        runtime: &Runtime,
        limits: IoLimits,
        delay: ThrottleDelay,
    ) -> Option<ThrottleDelay> {
        state.set_limits(limits);
        if limits == IoLimits::default() {
            return None;
        }
        let is_first = self.class_queues.iter().all(|queue| queue.try_lock().is_ok());
        if is_first && state.try_take_tokens(runtime.now(), delay.length).is_ok() {
            return None;
        }
        state.counts.throttled_count += 1;
        Some(delay)
    }

    /// Returns early once `session` has ended, so that a move does not wait for a limit.
    pub(super) async fn wait_for_delay(
        &self,
        runtime: &Runtime,
        session: &Session,
        delay: ThrottleDelay,
    ) {
        let mut charge = PendingCharge {
            meter: self,
            runtime,
            length: delay.is_executed.then_some(delay.length),
        };
        let try_take_tokens = || {
            let limits = session.get_limits();
            let mut state = self.state.lock();
            state.set_limits(limits);
            state.try_take_tokens(runtime.now(), delay.length)
        };
        let wait_for_tokens = async {
            let _class_position = self.class_queues[delay.class as usize].lock().await;
            let _shared_position = self.shared_queue.lock().await;
            while let Err(duration) = try_take_tokens() {
                runtime.sleep(duration.min(LIMITS_POLL_INTERVAL)).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_tokens => {}
            _ = session.wait_until_ended() => {}
        }
        charge.length.take();
    }
}

impl State {
    fn set_limits(&mut self, limits: IoLimits) {
        if limits != self.limits {
            (self.limits, self.buckets) = (limits, Default::default());
        }
    }

    /// Fails with the time for which the earlier requests exceed the limits.
    fn try_take_tokens(&mut self, now: Instant, length: u32) -> Result<(), Duration> {
        let [first, second] = self.buckets.map(|bucket| bucket.get_full_time() - now);
        let excess = first.max(second).saturating_sub(BURST_DURATION);
        excess.is_zero().then(|| self.take_tokens(now, length)).ok_or(excess)
    }

    fn take_tokens(&mut self, now: Instant, length: u32) {
        let costs: [(u32, Option<NonZeroU64>); 2] =
            [(1, self.limits.max_iops), (length, self.limits.max_bandwidth)];
        for (bucket, (amount, rate)) in self.buckets.iter_mut().zip(costs) {
            if let Some(rate) = rate {
                bucket.take_tokens(
                    now,
                    Duration::from_nanos(u64::from(amount) * 1_000_000_000 / rate),
                );
            }
        }
    }
}
