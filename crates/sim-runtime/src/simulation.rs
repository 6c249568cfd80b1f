//! One simulated run.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use snapdisk_runtime::Runtime;

use crate::scheduler::Scheduler;
use crate::{Process, Random};

const MAX_CLOCK_OFFSET_SECONDS: u64 = 1_000_000;

/// A handle to a set of processes that share one virtual clock.
#[derive(Clone)]
pub struct Simulation {
    pub(crate) scheduler: Arc<Scheduler>,
    main_process: Process,
}

struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Simulation {
    /// Runs the future that `main` returns, and then drops every task. Time advances to the next
    /// timer whenever no task is ready.
    ///
    /// # Panics
    /// If the future is pending and no task or timer can wake it.
    pub fn run<F: Future>(seed: u64, main: impl FnOnce(Simulation) -> F) -> F::Output {
        let scheduler = Arc::new(Scheduler::new(Random::new(seed)));
        let main_process = Process::new(scheduler.clone(), "main", Duration::ZERO, 0);
        let mut future = pin!(main(Self { scheduler: scheduler.clone(), main_process }));
        let is_woken = Arc::new(WakeFlag(AtomicBool::new(true)));
        let waker = Waker::from(is_woken.clone());
        let output = loop {
            if is_woken.0.load(Ordering::Relaxed) {
                is_woken.0.store(false, Ordering::Relaxed);
                scheduler.state.lock().current_process = 0;
                if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker))
                {
                    break output;
                }
            }
            let can_continue = scheduler.run_step() || is_woken.0.load(Ordering::Relaxed);
            assert!(can_continue, "deadlock at {:?} with seed {seed}", scheduler.get_time());
        };
        let process_count = scheduler.state.lock().processes.len();
        (0..process_count).for_each(|process| scheduler.crash_process(process));
        scheduler.clear_timers();
        output
    }

    /// Returns the runtime of the main process, which has exact clocks and never fails.
    pub fn get_runtime(&self) -> Runtime {
        self.main_process.get_runtime()
    }

    /// Adds a process whose monotonic clock has a random origin, and gains `clock_drift_ppm`
    /// microseconds a second.
    pub fn start_process(&self, name: &str, clock_drift_ppm: i64) -> Process {
        let offset_seconds = self.scheduler.random.draw_number(0..=MAX_CLOCK_OFFSET_SECONDS);
        let clock_offset = Duration::from_secs(offset_seconds);
        Process::new(self.scheduler.clone(), name, clock_offset, clock_drift_ppm)
    }

    /// Adds a process that continues the monotonic clock of `other`, as on one host.
    pub fn start_process_beside(&self, name: &str, other: &Process) -> Process {
        let (clock_offset, clock_drift_ppm) = other.get_clock_parameters();
        Process::new(self.scheduler.clone(), name, clock_offset, clock_drift_ppm)
    }

    /// Returns a new random stream that the seed determines.
    pub fn create_random(&self) -> Random {
        self.scheduler.random.fork_stream()
    }

    /// Makes each poll take virtual time, so that timers can fire between ready tasks.
    pub fn set_poll_duration(&self, duration: Duration) {
        self.scheduler.state.lock().poll_duration = duration;
    }

    /// Returns the true time since the start.
    pub fn get_time(&self) -> Duration {
        self.scheduler.get_time()
    }

    pub fn get_poll_count(&self) -> u64 {
        self.scheduler.state.lock().poll_count
    }

    /// Returns the name of the process that is being polled.
    pub fn get_current_process_name(&self) -> String {
        let state = self.scheduler.state.lock();
        state.processes[state.current_process].name.clone()
    }

    /// Returns the totals of events and coverage marks over all processes.
    pub fn get_event_counts(&self) -> BTreeMap<&'static str, u64> {
        self.scheduler.state.lock().event_counts.clone()
    }

    pub fn get_event_count(&self, name: &str) -> u64 {
        self.scheduler.state.lock().event_counts.get(name).copied().unwrap_or_default()
    }

    /// Enables [`Self::list_event_times`] for the later occurrences of the event `name`.
    pub fn record_event_times(&self, name: &'static str) {
        self.scheduler.state.lock().event_times.entry(name).or_default();
    }

    /// Returns the times of the event `name` in the processes named `process_name`, oldest first.
    pub fn list_event_times(&self, name: &str, process_name: &str) -> Vec<Duration> {
        let state = self.scheduler.state.lock();
        (state.event_times[name].iter())
            .filter(|&&(index, _)| state.processes[index].name == process_name)
            .map(|&(_, time)| time)
            .collect()
    }

    /// Adds `value` to the trace hash, which already covers every poll and counted event.
    pub fn record_in_trace(&self, value: impl Hash) {
        value.hash(&mut self.scheduler.state.lock().trace);
    }

    pub fn get_trace_hash(&self) -> u64 {
        self.scheduler.state.lock().trace.finish()
    }
}
