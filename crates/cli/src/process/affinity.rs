//! Makes each request thread of a small server wake on its own CPU.
//!
//! If no CPU is idle, Linux wakes a thread on its previous CPU or on that of its waker, whatever the
//! priorities. Two request threads then share one CPU while a background thread has the other. See
//! `journal/volume-density.md`.

use std::cell::{OnceCell, RefCell};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::runtime::Builder;

/// With more CPUs, one is usually idle.
const MAX_CPU_COUNT: usize = 4;
/// Pinning costs two system calls for each sleep, so only a worker with this load uses it.
const MIN_BUSY_FRACTION: f64 = 0.2;
const LOAD_WINDOW: Duration = Duration::from_millis(100);

thread_local! {
    static WORKER_INDEX: OnceCell<usize> = const { OnceCell::new() };
    static LOAD: RefCell<WorkerLoad> = RefCell::new(WorkerLoad::new(Instant::now()));
}

struct WorkerLoad {
    window_start: Instant,
    woken_at: Instant,
    awake_duration: Duration,
    /// The result of the previous window.
    is_busy: bool,
}

impl WorkerLoad {
    fn new(now: Instant) -> Self {
        Self { window_start: now, woken_at: now, awake_duration: Duration::ZERO, is_busy: false }
    }

    /// Returns whether the worker is busy.
    fn record_sleep(&mut self, now: Instant) -> bool {
        self.awake_duration += now - self.woken_at;
        let window = now - self.window_start;
        if window >= LOAD_WINDOW {
            let is_busy = self.awake_duration >= window.mul_f64(MIN_BUSY_FRACTION);
            *self = Self { is_busy, ..Self::new(now) };
        }
        self.is_busy
    }

    /// Returns the result of the last [`Self::record_sleep`].
    fn record_wake(&mut self, now: Instant) -> bool {
        self.woken_at = now;
        self.is_busy
    }
}

/// Pins the busy workers of `builder` if the process may use only a few CPUs, and each of them fully.
/// A running worker is not pinned, since the threads that it starts would inherit that.
pub fn pin_sleeping_workers(builder: &mut Builder) {
    let Ok(allowed) = sched_getaffinity(None) else { return };
    let cpus: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
    let worker_count = std::thread::available_parallelism().map_or(1, usize::from);
    if cpus.len() != worker_count || !(2..=MAX_CPU_COUNT).contains(&worker_count) {
        return;
    }
    // A failure costs only latency.
    builder.on_thread_unpark(move || {
        if LOAD.with_borrow_mut(|load| load.record_wake(Instant::now())) {
            _ = sched_setaffinity(None, &allowed);
        }
    });
    let next_index = AtomicUsize::new(0);
    builder.on_thread_park(move || {
        if !LOAD.with_borrow_mut(|load| load.record_sleep(Instant::now())) {
            return;
        }
        let allocate_index = || next_index.fetch_add(1, Ordering::Relaxed) % cpus.len();
        let mut own_cpu = CpuSet::new();
        own_cpu.set(cpus[WORKER_INDEX.with(|index| *index.get_or_init(allocate_index))]);
        _ = sched_setaffinity(None, &own_cpu);
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn worker_is_busy_only_above_the_minimum_load() {
        let mut now = Instant::now();
        let mut load = WorkerLoad::new(now);
        let results = [0.1, 0.5, 0.1].map(|fraction| {
            now += LOAD_WINDOW;
            load.record_wake(now - LOAD_WINDOW.mul_f64(fraction));
            load.record_sleep(now)
        });
        assert_eq!(results, [false, true, false]);
    }

    #[test]
    fn worker_is_pinned_only_while_it_sleeps() {
        let (allowed, mut selected) = (sched_getaffinity(None).unwrap(), CpuSet::new());
        let cpus = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu));
        let cpu_count = std::thread::available_parallelism().unwrap().get().min(2);
        cpus.take(cpu_count).for_each(|cpu| selected.set(cpu));
        sched_setaffinity(None, &selected).unwrap();
        let mut builder = Builder::new_multi_thread();
        pin_sleeping_workers(&mut builder);
        let runtime = builder.worker_threads(1).build().unwrap();
        let is_pinned_after_task = |_: &u32| {
            let task = runtime.spawn(async {
                std::thread::sleep(LOAD_WINDOW);
                (rustix::thread::gettid(), sched_getaffinity(None))
            });
            let (worker, running_cpus) = runtime.block_on(task).unwrap();
            assert_eq!(running_cpus, Ok(selected));
            std::thread::sleep(LOAD_WINDOW);
            sched_getaffinity(Some(worker)).unwrap().count() == 1
        };
        assert_eq!((0..150).filter(is_pinned_after_task).take(2).count(), 2);
    }
}
