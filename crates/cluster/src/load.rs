//! Measures what each volume costs this server, and how late the server is.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdisk_api::IoCounts;
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::Durability;
use snapdisk_runtime::{Instant, Runtime};
use snapdisk_store::Store;

use crate::delays::{DelayReport, REPORTED_SAMPLE_COUNT};
use crate::lateness::{Lateness, ServerLoad};
use crate::quarantine::{Admission, Quarantine};

/// The period of the timer whose delays reveal stalls.
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// The resolution of timers, and the usual wait for a processor.
const TOLERATED_PROBE_DELAY: Duration = Duration::from_millis(2);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const RECENT_DURATION: Duration = Duration::from_secs(5);
/// A server that was late receives no volumes for about this long.
const HISTORY_DURATION: Duration = Duration::from_secs(60);
/// The time constant of the moving averages of costs.
const COST_TIME_CONSTANT: Duration = Duration::from_secs(5);
/// The period over which [`ServerLoad::recent_move_count`] is counted.
const MOVE_COUNT_DURATION: Duration = Duration::from_secs(10);
/// The time for which the measurements of a volume wait for its acquisition.
const UNOWNED_RECORD_LIFETIME: Duration = Duration::from_secs(3);
/// Servers up to this format version know no [`Admission`], so a quarantined server reports
/// [`QUARANTINED_LOG_WRITE_SECONDS`] to them.
const LAST_VERSION_WITHOUT_ADMISSION: u16 = 4;
const QUARANTINED_LOG_WRITE_SECONDS: f64 = 10.0;

const SECONDS_PER_REQUEST: f64 = 15e-6;
const SECONDS_PER_FLUSH: f64 = 60e-6;
const SECONDS_PER_READ_BYTE: f64 = 1e-9;
const SECONDS_PER_WRITTEN_BYTE: f64 = 4e-9;
/// The process's CPU time scales the costs above by at most this factor. The rest is attributed to
/// work that no move reduces, such as compaction and the replicas of other servers.
const MAX_COST_FACTOR: f64 = 4.0;

/// What an owner knows about one volume. A move sends it to the next owner.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct VolumeLoad {
    /// The CPUs that the volume's requests occupy, before the server's scaling.
    pub request_cost: f64,
    /// The IP address of the volume's gateway.
    pub client_host: Option<String>,
    /// The name of the server whose caches may still hold the volume's blocks.
    pub previous_owner: Option<String>,
}

#[derive(Default)]
struct VolumeRecord {
    load: VolumeLoad,
    created_at: Instant,
    counts: Option<IoCounts>,
}

struct Sample {
    end: Instant,
    duration: Duration,
    stall_duration: Duration,
    max_stall_duration: Duration,
    log_write_latency: Duration,
    /// Of the `store` class and the `replicated` one.
    commit_waits: [Option<Duration>; 2],
}

#[derive(Default)]
struct State {
    /// Oldest first.
    samples: VecDeque<Sample>,
    volumes: BTreeMap<VolumeId, VolumeRecord>,
    /// Unlike the sum over `volumes`, this decays as slowly as `process_cost` after a move.
    total_request_cost: f64,
    process_cost: f64,
    cpu_count: usize,
    move_times: VecDeque<Instant>,
    /// The commit waits up to this time were measured under another load.
    load_changed_at: Instant,
    quarantine: Quarantine,
}

/// A volume's measurements on its current owner.
pub(crate) struct VolumeMeasurement {
    pub load: VolumeLoad,
    /// In CPUs.
    pub cost: f64,
    pub residence_time: Duration,
}

pub struct LoadMeter {
    runtime: Runtime,
    store: Store,
    state: Mutex<State>,
}

impl LoadMeter {
    pub(crate) fn new(runtime: &Runtime, store: &Store) -> Self {
        Self { runtime: runtime.clone(), store: store.clone(), state: Mutex::default() }
    }

    /// Must run on the request threads. `list_counts` returns the counters of each owned volume.
    pub(crate) async fn measure_load(
        &self,
        list_counts: impl Fn() -> Vec<(VolumeId, IoCounts)>,
        take_commit_wait: impl Fn(Durability) -> Option<Duration>,
    ) {
        let runtime = &self.runtime;
        let (mut time, mut cpu) = (runtime.now(), runtime.get_cpu_usage());
        loop {
            let (start, initial_cpu_time) = (time, cpu.process_time);
            let (mut stall_duration, mut max_stall_duration) = (Duration::ZERO, Duration::ZERO);
            while time - start < SAMPLE_INTERVAL {
                runtime.sleep(PROBE_INTERVAL).await;
                let previous_time = std::mem::replace(&mut time, runtime.now());
                let previous_cpu = std::mem::replace(&mut cpu, runtime.get_cpu_usage());
                let running_time = cpu.process_time.saturating_sub(previous_cpu.process_time);
                let stall = compute_stall(time - previous_time, running_time, cpu.cpu_count);
                stall_duration += stall;
                max_stall_duration = max_stall_duration.max(stall);
            }
            let (duration, counts) = (time - start, list_counts());
            let log_write_latency = self.store.get_log_write_latency();
            let commit_waits = [Durability::Store, Durability::Replicated].map(&take_commit_wait);
            let mut state = self.state.lock();
            if !counts.is_empty() {
                state.quarantine.record_service(time, duration);
            }
            state.cpu_count = cpu.cpu_count;
            state.add_sample(Sample {
                end: time,
                duration,
                stall_duration,
                max_stall_duration,
                log_write_latency,
                commit_waits,
            });
            let cpu_time = cpu.process_time.saturating_sub(initial_cpu_time);
            state.update_costs(time, duration, cpu_time, counts);
        }
    }

    /// Returns `None` before the first sample, and on a server that does not rebalance.
    pub(crate) fn get_server_load(&self) -> Option<ServerLoad> {
        let (now, state) = (self.runtime.now(), self.state.lock());
        let [recent, history] =
            [RECENT_DURATION, HISTORY_DURATION].map(|it| state.compute_mean_lateness(it));
        let request_cost: f64 = state.volumes.values().map(|it| it.load.request_cost).sum();
        let move_times = state.move_times.iter();
        let mut log_write_seconds = recent.log_write_seconds.max(history.log_write_seconds);
        if self.store.get_format_version() <= LAST_VERSION_WITHOUT_ADMISSION
            && matches!(
                state.quarantine.get_admission(now),
                Admission::Refused | Admission::UpTo(0)
            )
        {
            log_write_seconds = log_write_seconds.max(QUARANTINED_LOG_WRITE_SECONDS);
        }
        state.samples.back().map(|_| ServerLoad {
            sustained_lateness: Lateness::default(),
            usual_lateness: Lateness {
                stall_fraction: recent.stall_fraction.max(history.stall_fraction),
                log_write_seconds,
            },
            cost: request_cost * state.get_cost_factor(),
            cpu_count: state.cpu_count,
            recent_move_count: move_times.filter(|&&it| now - it < MOVE_COUNT_DURATION).count(),
        })
    }

    pub(crate) fn get_delay_report(&self) -> DelayReport {
        let (now, state) = (self.runtime.now(), self.state.lock());
        let reported = state.samples.iter().rev().take(REPORTED_SAMPLE_COUNT);
        let samples = reported.clone().map(|sample| {
            let is_current = sample.end >= state.load_changed_at + sample.duration;
            let convert =
                |value: Option<Duration>| Some(value.filter(|_| is_current)?.as_secs_f32());
            let [store_wait, replicated_wait] = sample.commit_waits.map(convert);
            let stall_fraction = sample.stall_duration.div_duration_f32(sample.duration);
            [
                Some(stall_fraction),
                store_wait,
                replicated_wait,
                convert(Some(sample.log_write_latency)),
            ]
        });
        DelayReport {
            samples: samples.collect(),
            admission: state.quarantine.get_admission(now),
            max_stall_seconds: reported.map(|it| it.max_stall_duration.as_secs_f32()).collect(),
        }
    }

    /// Discards the measured waits, since moves have just removed the load that may have caused them.
    pub(crate) fn record_load_change(&self) {
        self.state.lock().load_changed_at = self.runtime.now();
    }

    /// Starts or extends this server's quarantine, and returns its duration.
    pub(crate) fn record_slowness(&self) -> Duration {
        let quarantine = &mut self.state.lock().quarantine;
        quarantine.record_slowness(self.runtime.now());
        quarantine.get_duration()
    }

    pub(crate) fn get_volume_measurement(&self, id: VolumeId) -> VolumeMeasurement {
        let (now, state) = (self.runtime.now(), self.state.lock());
        let record = state.volumes.get(&id);
        let load = record.map(|record| record.load.clone()).unwrap_or_default();
        VolumeMeasurement {
            cost: load.request_cost * state.get_cost_factor(),
            load,
            residence_time: record.map_or(Duration::ZERO, |record| now - record.created_at),
        }
    }

    /// Replaces the measurements of a volume that is about to be acquired, or removes them.
    pub(crate) fn set_volume_load(&self, id: VolumeId, load: Option<VolumeLoad>) {
        let (created_at, mut state) = (self.runtime.now(), self.state.lock());
        // Without samples, no task would remove the record.
        match load.filter(|_| !state.samples.is_empty()) {
            Some(load) => {
                state.volumes.insert(id, VolumeRecord { load, created_at, ..<_>::default() })
            }
            None => state.volumes.remove(&id),
        };
    }

    /// `address` is the remote address of the gateway that attaches or uses volume `id`.
    pub fn record_client_address(&self, id: VolumeId, address: &str) {
        let (now, mut state) = (self.runtime.now(), self.state.lock());
        if !state.samples.is_empty() {
            let record = state.volumes.entry(id).or_insert_with(|| VolumeRecord::new(now));
            record.load.client_host = Some(get_host(address).to_owned());
        }
    }

    pub(crate) fn record_move(&self) {
        let (now, mut state) = (self.runtime.now(), self.state.lock());
        state.move_times.retain(|&time| now - time < MOVE_COUNT_DURATION);
        state.move_times.push_back(now);
    }
}

/// Returns the part of a probe's delay that the process's own load does not explain, which is
/// proportional to the share of its CPUs that it did not use in the `elapsed` time.
fn compute_stall(elapsed: Duration, running_time: Duration, cpu_count: usize) -> Duration {
    let capacity = elapsed.max(PROBE_INTERVAL) * cpu_count.max(1) as u32;
    let unused_share = capacity.saturating_sub(running_time).div_duration_f64(capacity);
    elapsed.saturating_sub(PROBE_INTERVAL + TOLERATED_PROBE_DELAY).mul_f64(unused_share)
}

/// Returns `address` without its port.
pub(crate) fn get_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

impl VolumeRecord {
    fn new(created_at: Instant) -> Self {
        Self { created_at, ..Self::default() }
    }
}

impl State {
    fn add_sample(&mut self, sample: Sample) {
        self.samples.retain(|earlier| sample.end - earlier.end < HISTORY_DURATION);
        self.samples.push_back(sample);
    }

    fn update_costs(
        &mut self,
        now: Instant,
        duration: Duration,
        cpu_time: Duration,
        counts: Vec<(VolumeId, IoCounts)>,
    ) {
        let weight = duration.div_duration_f64(duration + COST_TIME_CONSTANT);
        let update_average = |average: &mut f64, seconds: f64| {
            *average += (seconds / duration.as_secs_f64() - *average) * weight;
        };
        let (mut records, mut total_seconds) = (std::mem::take(&mut self.volumes), 0.0);
        for (id, counts) in counts {
            let mut record = records.remove(&id).unwrap_or_else(|| VolumeRecord::new(now));
            if let Some(previous) = record.counts.replace(counts) {
                // The counters restart at zero when the volume's last connection closes.
                let seconds =
                    (estimate_cpu_seconds(counts) - estimate_cpu_seconds(previous)).max(0.0);
                update_average(&mut record.load.request_cost, seconds);
                total_seconds += seconds;
            }
            self.volumes.insert(id, record);
        }
        records
            .retain(|_, it| it.counts.is_none() && now - it.created_at < UNOWNED_RECORD_LIFETIME);
        self.volumes.append(&mut records);
        update_average(&mut self.total_request_cost, total_seconds);
        update_average(&mut self.process_cost, cpu_time.as_secs_f64());
    }

    fn get_cost_factor(&self) -> f64 {
        let factor = self.process_cost / self.total_request_cost.max(f64::MIN_POSITIVE);
        factor.clamp(1.0, MAX_COST_FACTOR)
    }

    /// Returns the samples that ended within `duration` of the newest one.
    fn iterate_samples(&self, duration: Duration) -> impl Iterator<Item = &Sample> + Clone {
        let end = self.samples.back().map_or(Instant::default(), |sample| sample.end);
        self.samples.iter().filter(move |sample| end - sample.end < duration)
    }

    fn compute_mean_lateness(&self, duration: Duration) -> Lateness {
        let samples = self.iterate_samples(duration);
        let total_duration = samples.clone().map(|it| it.duration).sum::<Duration>();
        let stall_duration = samples.clone().map(|it| it.stall_duration).sum::<Duration>();
        let latency = samples.clone().map(|it| it.log_write_latency).sum::<Duration>();
        Lateness {
            stall_fraction: stall_duration.div_duration_f64(total_duration.max(duration)),
            log_write_seconds: latency.as_secs_f64() / samples.count().max(1) as f64,
        }
    }
}

fn estimate_cpu_seconds(counts: IoCounts) -> f64 {
    (counts.read_count + counts.write_count) as f64 * SECONDS_PER_REQUEST
        + counts.flush_count as f64 * SECONDS_PER_FLUSH
        + counts.read_bytes as f64 * SECONDS_PER_READ_BYTE
        + counts.written_bytes as f64 * SECONDS_PER_WRITTEN_BYTE
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::delays::{DelayLimits, Signal};

    fn compute_stall_ms(elapsed_ms: u64, running_ms: u64) -> u128 {
        let [elapsed, running_time] = [elapsed_ms, running_ms].map(Duration::from_millis);
        compute_stall(elapsed, running_time, 2).as_millis()
    }

    /// So a server that has given half of its volumes away waits for new measurements.
    #[test]
    fn load_change_discards_the_waits_but_not_the_stalls() {
        snapdisk_sim_runtime::Simulation::run(1, async |simulation| {
            let (runtime, second) = (simulation.get_runtime(), Duration::from_secs(1));
            let objects = std::sync::Arc::new(snapdisk_emulator::MemoryStore::new());
            let meter =
                LoadMeter::new(&runtime, &Store::new(runtime.clone(), objects, Default::default()));
            let limits = DelayLimits::create_lowest();
            let measure_slow_second = async || {
                runtime.sleep(second).await;
                meter.state.lock().add_sample(Sample {
                    end: runtime.now(),
                    duration: second,
                    stall_duration: second,
                    max_stall_duration: second,
                    log_write_latency: second * 10,
                    commit_waits: [Some(second), None],
                });
                limits.list_slow_signals(&meter.get_delay_report())
            };
            let all_signals = [Signal::Stalls, Signal::StoreCommits, Signal::LogWrites];
            for _ in 0..10 {
                measure_slow_second().await;
            }
            assert_eq!(measure_slow_second().await, all_signals);
            meter.record_load_change();
            for _ in 0..3 {
                assert_eq!(measure_slow_second().await, [Signal::Stalls]);
            }
            assert_eq!(measure_slow_second().await, all_signals);
        });
    }

    /// A hypervisor stops one virtual CPU at a time, so the process continues on the other.
    #[test]
    fn delay_counts_as_a_stall_unless_the_process_used_all_its_cpus() {
        assert_eq!(compute_stall_ms(52, 0), 40);
        assert_eq!(compute_stall_ms(52, 52), 20);
        assert_eq!(compute_stall_ms(52, 104), 0);
        assert_eq!(compute_stall_ms(12, 0), 0);
    }
}
