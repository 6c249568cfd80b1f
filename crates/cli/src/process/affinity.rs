//! Makes each request thread of a small server run on its own CPU while it is busy.
//!
//! If no CPU is idle, Linux wakes a thread on its previous CPU or on that of its waker, whatever the
//! priorities. Two request threads then share one CPU while a background thread has the other. See
//! `journal/volume-density.md`.

use std::cell::{Cell, OnceCell, RefCell};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::runtime::Builder;

/// With more CPUs, one is usually idle.
const MAX_CPU_COUNT: usize = 4;
/// A worker with less load stays free to move to an idle CPU.
const MIN_BUSY_FRACTION: f64 = 0.2;
const LOAD_WINDOW: Duration = Duration::from_millis(100);

thread_local! {
    static WORKER_INDEX: OnceCell<usize> = const { OnceCell::new() };
    static IS_PINNED: Cell<bool> = const { Cell::new(false) };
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

    fn record_wake(&mut self, now: Instant) {
        self.woken_at = now;
    }
}

/// Pins the busy workers of `builder` if the process may use only a few CPUs, and each of them fully.
/// A thread that a worker starts outside of `builder` must reset the affinity that it inherits.
pub fn pin_busy_workers(builder: &mut Builder) {
    let Ok(allowed) = sched_getaffinity(None) else { return };
    let cpus: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
    let worker_count = std::thread::available_parallelism().map_or(1, usize::from);
    if cpus.len() != worker_count || !(2..=MAX_CPU_COUNT).contains(&worker_count) {
        return;
    }
    // A failure costs only latency.
    builder.on_thread_start(move || _ = sched_setaffinity(None, &allowed));
    builder.on_thread_unpark(|| LOAD.with_borrow_mut(|load| load.record_wake(Instant::now())));
    let next_index = AtomicUsize::new(0);
    builder.on_thread_park(move || {
        let is_busy = LOAD.with_borrow_mut(|load| load.record_sleep(Instant::now()));
        if IS_PINNED.replace(is_busy) == is_busy {
            return;
        }
        let allocate_index = || next_index.fetch_add(1, Ordering::Relaxed) % cpus.len();
        let mut own_cpu = CpuSet::new();
        own_cpu.set(cpus[WORKER_INDEX.with(|index| *index.get_or_init(allocate_index))]);
        _ = sched_setaffinity(None, if is_busy { &own_cpu } else { &allowed });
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
    fn busy_worker_is_pinned_and_its_blocking_threads_are_not() {
        let (allowed, mut selected) = (sched_getaffinity(None).unwrap(), CpuSet::new());
        let cpus = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu));
        let cpu_count = std::thread::available_parallelism().unwrap().get().min(2);
        cpus.take(cpu_count).for_each(|cpu| selected.set(cpu));
        sched_setaffinity(None, &selected).unwrap();
        let mut builder = Builder::new_multi_thread();
        pin_busy_workers(&mut builder);
        // Each blocking task then needs a new thread, which the pinned worker starts.
        builder.thread_keep_alive(Duration::ZERO);
        let runtime = builder.worker_threads(1).build().unwrap();
        let is_pinned_after_task = |_: &u32| {
            let task = runtime.spawn(async {
                std::thread::sleep(LOAD_WINDOW);
                let blocking_task = tokio::task::spawn_blocking(|| sched_getaffinity(None));
                (rustix::thread::gettid(), blocking_task.await.unwrap())
            });
            let (worker, blocking_cpus) = runtime.block_on(task).unwrap();
            assert_eq!(blocking_cpus, Ok(selected));
            std::thread::sleep(LOAD_WINDOW);
            sched_getaffinity(Some(worker)).unwrap().count() == 1
        };
        assert_eq!((0..150).filter(is_pinned_after_task).take(3).count(), 3);
    }
}
