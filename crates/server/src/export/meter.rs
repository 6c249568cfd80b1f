//! Counts the requests of each volume, and delays them to the rates of its limits.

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
            let meter = Arc::new(VolumeMeter { volume, name, state: Mutex::default() });
            meters.insert(volume, Arc::downgrade(&meter));
            meter
        })
    }

    pub fn list_meters(&self) -> Vec<Arc<VolumeMeter>> {
        self.0.lock().values().filter_map(Weak::upgrade).collect()
    }
}

/// All connections of one volume share it.
pub(crate) struct VolumeMeter {
    pub volume: VolumeId,
    pub name: String,
    state: Mutex<State>,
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
    deadline: Instant,
    limits: IoLimits,
    length: u32,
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
        length: u32,
    ) -> Option<ThrottleDelay> {
        let mut state = self.state.lock();
        state.counts.read_count += 1;
        state.counts.read_bytes += u64::from(length);
        state.take_tokens(runtime, limits, length)
    }

    /// Records a write with a payload of `length` bytes.
    pub(super) fn record_write(
        &self,
        runtime: &Runtime,
        limits: IoLimits,
        length: u32,
    ) -> Option<ThrottleDelay> {
        let mut state = self.state.lock();
        state.counts.write_count += 1;
        state.counts.written_bytes += u64::from(length);
        state.take_tokens(runtime, limits, length)
    }

    /// Returns early once `session` has ended, so that a move does not wait for a limit.
    pub(super) async fn wait_for_delay(
        &self,
        runtime: &Runtime,
        session: &Session,
        delay: ThrottleDelay,
    ) {
        let wait_for_deadline = async {
            let mut delay = Some(delay);
            while let Some(current) = delay.filter(|delay| runtime.now() < delay.deadline) {
                let poll_time = runtime.now() + LIMITS_POLL_INTERVAL;
                runtime.sleep_until(current.deadline.min(poll_time)).await;
                let limits = session.get_limits();
                if limits != current.limits {
                    delay = self.state.lock().take_tokens(runtime, limits, current.length);
                }
            }
        };
        tokio::select! {
            biased;
            () = wait_for_deadline => {}
            _ = session.wait_until_ended() => {}
        }
    }
}

impl State {
    fn take_tokens(
        &mut self,
        runtime: &Runtime,
        limits: IoLimits,
        length: u32,
    ) -> Option<ThrottleDelay> {
        if limits != self.limits {
            (self.limits, self.buckets) = (limits, Default::default());
        }
        if limits == IoLimits::default() {
            return None;
        }
        let now = runtime.now();
        let costs: [(u32, Option<NonZeroU64>); 2] =
            [(1, limits.max_iops), (length, limits.max_bandwidth)];
        let mut duration = Duration::ZERO;
        for (bucket, (amount, rate)) in self.buckets.iter_mut().zip(costs) {
            if let Some(rate) = rate {
                let cost = Duration::from_nanos(u64::from(amount) * 1_000_000_000 / rate);
                let backlog = bucket.take_tokens(now, cost) - now;
                duration = duration.max(backlog.saturating_sub(BURST_DURATION));
            }
        }
        (!duration.is_zero()).then(|| {
            self.counts.throttled_count += 1;
            ThrottleDelay { deadline: now + duration, limits, length }
        })
    }
}
