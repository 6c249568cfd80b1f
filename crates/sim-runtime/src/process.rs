//! A simulated process: a set of tasks with its own clocks.

use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use snapdisk_runtime::{Instant, Platform, Runtime};
use tokio::sync::oneshot;

use crate::Random;
use crate::scheduler::{ProcessIndex, ProcessState, Scheduler};

/// The wall clock at the start of a simulation: 2030-01-01 00:00:00 UTC.
const START_UNIX_TIME: Duration = Duration::from_secs(1_893_456_000);

#[derive(Clone)]
pub struct Process(Arc<ProcessPlatform>);

struct ProcessPlatform {
    scheduler: Arc<Scheduler>,
    index: ProcessIndex,
    random: Random,
    /// The monotonic clock's reading at the start of the simulation.
    clock_offset: Duration,
    clock_drift_ppm: i64,
    clock_stops: Arc<Mutex<ClockStops>>,
    wall_clock_error_seconds: AtomicI64,
}

/// The periods that a process's monotonic clock does not count.
#[derive(Default)]
struct ClockStops {
    /// The simulation's time at the start of the current stop.
    current_start: Option<Duration>,
    completed_duration: Duration,
    /// The clock's reading during its last stop.
    last_reading: Option<Instant>,
}

impl ClockStops {
    /// Returns the part of the simulation's `time` in which the clock has run.
    fn get_running_time(&self, time: Duration) -> Duration {
        self.current_start.unwrap_or(time) - self.completed_duration
    }
}

impl Process {
    pub(crate) fn get_clock_parameters(&self) -> (Duration, i64) {
        (self.0.clock_offset, self.0.clock_drift_ppm)
    }

    pub(crate) fn new(
        scheduler: Arc<Scheduler>,
        name: &str,
        clock_offset: Duration,
        clock_drift_ppm: i64,
    ) -> Self {
        let mut state = scheduler.state.lock();
        let index = state.processes.len();
        state.processes.push(ProcessState::default());
        state.processes[index].name = name.to_owned();
        drop(state);
        Self(Arc::new(ProcessPlatform {
            random: scheduler.random.fork_stream(),
            scheduler,
            index,
            clock_offset,
            clock_drift_ppm,
            clock_stops: Arc::default(),
            wall_clock_error_seconds: AtomicI64::new(0),
        }))
    }

    pub fn get_runtime(&self) -> Runtime {
        Runtime::new(self.0.clone())
    }

    /// Runs `future` in this process, even if the returned future is dropped. The result is `None`
    /// if the process crashes first.
    pub fn run_task<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        future: F,
    ) -> impl Future<Output = Option<T>> + Send + use<T, F> {
        let (sender, receiver) = oneshot::channel();
        self.0.spawn(future.map(|output| drop(sender.send(output))).boxed());
        receiver.map(Result::ok)
    }

    /// Drops every task of the process at its current await point.
    pub fn crash(&self) {
        self.0.scheduler.crash_process(self.0.index);
    }

    pub fn is_crashed(&self) -> bool {
        self.0.scheduler.state.lock().processes[self.0.index].is_crashed
    }

    /// Stops polling the process's tasks. Its clocks keep counting.
    pub fn pause(&self) {
        self.pause_after_polls(0);
    }

    /// Pauses after `poll_count` more polls, which can be in the middle of a chain of ready tasks.
    pub fn pause_after_polls(&self, poll_count: u64) {
        let mut state = self.0.scheduler.state.lock();
        let budget = &mut state.processes[self.0.index].poll_budget;
        *budget = Some(budget.map_or(poll_count, |remaining| remaining.min(poll_count)));
    }

    /// Pauses the process together with its monotonic clock and its timers, as a hypervisor can.
    pub fn pause_and_stop_clock(&self) {
        self.pause();
        let reading = self.0.now();
        let mut stops = self.0.clock_stops.lock();
        stops.current_start.get_or_insert(self.0.scheduler.get_time());
        stops.last_reading = Some(reading);
    }

    /// Returns how far the monotonic clock has advanced since its last stop, if it has had one.
    pub fn get_time_since_clock_stop(&self) -> Option<Duration> {
        let reading = self.0.clock_stops.lock().last_reading?;
        Some(self.0.now() - reading)
    }

    /// Returns the simulation's time, less the stops of this process's clock.
    pub fn get_running_time(&self) -> Duration {
        self.0.get_running_time()
    }

    pub fn resume(&self) {
        let mut stops = self.0.clock_stops.lock();
        if let Some(start) = stops.current_start.take() {
            stops.completed_duration += self.0.scheduler.get_time() - start;
        }
        self.0.scheduler.state.lock().resume_process(self.0.index);
    }

    /// Makes the wall clock jump to `error_seconds` ahead of the true time.
    pub fn set_wall_clock_error(&self, error_seconds: i64) {
        self.0.wall_clock_error_seconds.store(error_seconds, Ordering::Relaxed);
    }
}

impl ProcessPlatform {
    fn get_running_time(&self) -> Duration {
        self.clock_stops.lock().get_running_time(self.scheduler.get_time())
    }

    fn get_clock_rate(&self) -> f64 {
        1.0 + self.clock_drift_ppm as f64 / 1e6
    }
}

impl Platform for ProcessPlatform {
    fn now(&self) -> Instant {
        let time = self.get_running_time().as_nanos() as i64;
        let drift = (time as f64 * (self.get_clock_rate() - 1.0)) as i64;
        Instant(self.clock_offset + Duration::from_nanos((time + drift) as u64))
    }

    fn get_unix_time(&self) -> Duration {
        let error_seconds = self.wall_clock_error_seconds.load(Ordering::Relaxed);
        let time = START_UNIX_TIME + self.scheduler.get_time();
        Duration::new(time.as_secs().saturating_add_signed(error_seconds), time.subsec_nanos())
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let true_duration = match self.clock_drift_ppm {
            0 => duration,
            // Rounded up, so that the process's own clock advances by at least `duration`.
            _ => Duration::from_nanos((duration.as_nanos() as f64 / self.get_clock_rate()) as u64)
                .saturating_add(Duration::from_nanos(2)),
        };
        let deadline = self.get_running_time().saturating_add(true_duration);
        let (scheduler, stops) = (self.scheduler.clone(), self.clock_stops.clone());
        let mut sleep = scheduler.sleep(true_duration);
        Box::pin(async move {
            loop {
                sleep.await;
                let running_time = stops.lock().get_running_time(scheduler.get_time());
                if running_time >= deadline {
                    return;
                }
                sleep = scheduler.sleep(deadline - running_time);
            }
        })
    }

    fn yield_now(&self) -> BoxFuture<'static, ()> {
        self.scheduler.sleep(Duration::ZERO).boxed()
    }

    fn spawn(&self, future: BoxFuture<'static, ()>) {
        self.scheduler.spawn_task(self.index, future);
    }

    fn random_u64(&self) -> u64 {
        self.random.draw_u64()
    }

    fn describe_process(&self) -> String {
        self.index.to_string()
    }

    /// The processes of one host share a directory, whose lock proves their exits.
    fn has_process_exited(&self, description: &str, _: bool) -> bool {
        let processes = &self.scheduler.state.lock().processes;
        let other = description.parse().ok().and_then(|index: ProcessIndex| processes.get(index));
        other.is_some_and(|other| other.is_crashed && other.name == processes[self.index].name)
    }

    fn mark_coverage(&self, name: &'static str) {
        let mut state = self.scheduler.state.lock();
        name.hash(&mut state.trace);
        *state.event_counts.entry(name).or_default() += 1;
        if let Some(times) = state.event_times.get_mut(name) {
            times.push((self.index, self.scheduler.get_time()));
        }
    }
}
