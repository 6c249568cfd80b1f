//! Makes each request thread of a small server wake on its own CPU.
//!
//! If no CPU is idle, Linux wakes a thread on its previous CPU or on that of its waker, whatever the
//! priorities. Two request threads then share one CPU while a background thread has the other. See
//! `journal/volume-density.md`.

use std::cell::OnceCell;
use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::runtime::Builder;

/// With more CPUs, one is usually idle.
const MAX_CPU_COUNT: usize = 4;

thread_local! {
    static WORKER_INDEX: OnceCell<usize> = const { OnceCell::new() };
}

/// Pins the workers of `builder` if the process may use only a few CPUs, and each of them fully.
/// A running worker is not pinned, since the threads that it starts would inherit that.
pub fn pin_sleeping_workers(builder: &mut Builder) {
    let Ok(allowed) = sched_getaffinity(None) else { return };
    let cpus: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
    let worker_count = std::thread::available_parallelism().map_or(1, usize::from);
    if cpus.len() != worker_count || !(2..=MAX_CPU_COUNT).contains(&worker_count) {
        return;
    }
    // A failure costs only latency.
    builder.on_thread_unpark(move || _ = sched_setaffinity(None, &allowed));
    let next_index = AtomicUsize::new(0);
    builder.on_thread_park(move || {
        let allocate_index = || next_index.fetch_add(1, Ordering::Relaxed) % cpus.len();
        let mut own_cpu = CpuSet::new();
        own_cpu.set(cpus[WORKER_INDEX.with(|index| *index.get_or_init(allocate_index))]);
        _ = sched_setaffinity(None, &own_cpu);
    });
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn worker_is_pinned_only_while_it_sleeps() {
        let (allowed, mut selected) = (sched_getaffinity(None).unwrap(), CpuSet::new());
        let cpus = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu));
        let cpu_count = std::thread::available_parallelism().unwrap().get().min(2);
        cpus.take(cpu_count).for_each(|cpu| selected.set(cpu));
        sched_setaffinity(None, &selected).unwrap();
        let mut builder = Builder::new_multi_thread();
        pin_sleeping_workers(&mut builder);
        let runtime = builder.build().unwrap();
        for _ in 0..3 {
            let task = runtime.spawn(async { (rustix::thread::gettid(), sched_getaffinity(None)) });
            let (worker, running_cpus) = runtime.block_on(task).unwrap();
            assert_eq!(running_cpus, Ok(selected));
            let is_pinned = |_| {
                std::thread::sleep(Duration::from_millis(10));
                sched_getaffinity(Some(worker)).unwrap().count() == 1
            };
            assert!((0..3000).any(is_pinned));
        }
    }
}
