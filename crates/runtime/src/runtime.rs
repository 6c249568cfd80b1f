//! Clocks, randomness and task scheduling.

use std::ops::{Add, Sub};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, RemoteHandle};

/// A reading of one process's monotonic clock, which also counts suspension.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(pub Duration);

impl Add<Duration> for Instant {
    type Output = Instant;

    fn add(self, duration: Duration) -> Instant {
        Instant(self.0.saturating_add(duration))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Saturates at zero.
    fn sub(self, earlier: Instant) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct CpuUsage {
    /// The time for which all threads of the process have run.
    pub process_time: Duration,
    /// The threads on which the caller's task can run, which is one for each usable CPU.
    pub cpu_count: usize,
}

/// The services of one process, implemented by the operating system or by the simulator.
pub trait Platform: Send + Sync + 'static {
    fn now(&self) -> Instant;
    fn get_unix_time(&self) -> Duration;
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    fn yield_now(&self) -> BoxFuture<'static, ()>;
    fn spawn(&self, future: BoxFuture<'static, ()>);
    /// A platform without priorities treats it as [`Platform::spawn`].
    fn spawn_background(&self, future: BoxFuture<'static, ()>) {
        self.spawn(future);
    }
    /// A platform without priorities treats it as [`Platform::spawn`].
    fn spawn_background_until(&self, _deadline: Instant, future: BoxFuture<'static, ()>) {
        self.spawn(future);
    }
    fn is_background_thread(&self) -> bool {
        false
    }
    fn get_thread_cpu_time(&self) -> Option<Duration> {
        None
    }
    fn get_cpu_usage(&self) -> CpuUsage {
        CpuUsage { process_time: Duration::ZERO, cpu_count: 1 }
    }
    /// A platform with one thread treats it as [`Platform::spawn`].
    fn spawn_auxiliary(&self, future: BoxFuture<'static, ()>) {
        self.spawn(future);
    }
    /// A platform with one thread treats it as [`Platform::spawn`].
    fn spawn_renewal(&self, future: BoxFuture<'static, ()>) {
        self.spawn(future);
    }
    fn random_u64(&self) -> u64;
    fn describe_process(&self) -> String {
        String::new()
    }
    fn has_process_exited(&self, _description: &str, _has_same_host: bool) -> bool {
        false
    }
    /// Only the simulator records marks.
    fn mark_coverage(&self, _name: &'static str) {}
}

/// A spawned task. Awaiting it returns its output, dropping it cancels it.
pub type Task<T> = RemoteHandle<T>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("timed out after {0:?}")]
pub struct TimeoutError(pub Duration);

/// A shared handle to a [`Platform`].
#[derive(Clone)]
pub struct Runtime(Arc<dyn Platform>);

impl Runtime {
    pub fn new(platform: Arc<dyn Platform>) -> Self {
        Self(platform)
    }

    pub fn now(&self) -> Instant {
        self.0.now()
    }

    /// Returns the wall clock. It can jump, so no safety argument may depend on it.
    pub fn get_unix_time(&self) -> Duration {
        self.0.get_unix_time()
    }

    /// Returns the time for which the calling thread has run, unless computation takes no time.
    pub fn get_thread_cpu_time(&self) -> Option<Duration> {
        self.0.get_thread_cpu_time()
    }

    /// Returns the text that another process passes to [`Runtime::has_process_exited`].
    pub fn describe_process(&self) -> String {
        self.0.describe_process()
    }

    /// Returns `true` only if this process can prove the other's exit. `has_same_host` states that
    /// both advertise one host, which tells apart the clones of a booted virtual machine.
    pub fn has_process_exited(&self, description: &str, has_same_host: bool) -> bool {
        self.0.has_process_exited(description, has_same_host)
    }

    pub fn get_cpu_usage(&self) -> CpuUsage {
        self.0.get_cpu_usage()
    }

    /// Sleeps for about `duration`. A safety argument must read [`Runtime::now`] afterwards.
    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep(duration)
    }

    /// Returns once [`Runtime::now`] has reached `deadline`.
    pub async fn sleep_until(&self, deadline: Instant) {
        while self.now() < deadline {
            self.sleep(deadline - self.now()).await;
        }
    }

    /// Lets other tasks and socket events run. Long computations call this periodically.
    pub fn yield_now(&self) -> BoxFuture<'static, ()> {
        self.0.yield_now()
    }

    /// Cancels `future` if it has not completed after `duration`.
    pub async fn timeout<T>(
        &self,
        duration: Duration,
        future: impl Future<Output = T>,
    ) -> Result<T, TimeoutError> {
        tokio::select! {
            biased;
            output = future => Ok(output),
            () = async { self.sleep(duration).await } => Err(TimeoutError(duration)),
        }
    }

    /// Awaits `future`, and drops `guard` once it has completed or after `duration`.
    pub async fn hold_until_timeout<T>(
        &self,
        guard: impl Sized,
        duration: Duration,
        future: impl Future<Output = T>,
    ) -> T {
        let mut future = std::pin::pin!(future);
        if let Ok(output) = self.timeout(duration, &mut future).await {
            return output;
        }
        drop(guard);
        future.await
    }

    /// Sleeps for 7/8 of `interval` or more, and at most for `interval`. Use it for periodic work: the
    /// deadlines are aligned, so that many tasks of one thread share few wake-ups.
    pub fn sleep_aligned(&self, interval: Duration) -> BoxFuture<'static, ()> {
        let step_nanoseconds = (interval / 8).as_nanos().max(1);
        let excess_nanoseconds = (self.now().0 + interval).as_nanos() % step_nanoseconds;
        self.sleep(interval - Duration::from_nanos(excess_nanoseconds as u64))
    }

    /// Runs `future` until it completes or the returned task is dropped.
    pub fn spawn<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (remote, task) = future.remote_handle();
        self.0.spawn(remote.boxed());
        task
    }

    /// Like [`Runtime::spawn`], for bulk work that must not delay requests: on a real host, it and
    /// the tasks that it spawns run on threads of lower priority.
    pub fn spawn_background<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (remote, task) = future.remote_handle();
        self.0.spawn_background(remote.boxed());
        task
    }

    /// Like [`Runtime::spawn_background`], but from `deadline` on, `future` runs on threads of normal
    /// priority. Use it for work whose delay makes requests more expensive, since an overloaded
    /// host would otherwise never catch up. See `journal/overload.md`.
    pub fn spawn_background_until<T: Send + 'static>(
        &self,
        deadline: Instant,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (remote, task) = future.remote_handle();
        self.0.spawn_background_until(deadline, remote.boxed());
        task
    }

    /// Returns whether the caller runs background work, before or after its deadline. On an overloaded
    /// host that work can stall for seconds, so it must hold nothing that a client's read waits for.
    pub fn is_background_thread(&self) -> bool {
        self.0.is_background_thread()
    }

    /// Like [`Runtime::spawn_background`], for bulk work that requests may have to wait for. Its
    /// thread has normal priority, and runs no background work.
    pub fn spawn_auxiliary<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (remote, task) = future.remote_handle();
        self.0.spawn_auxiliary(remote.boxed());
        task
    }

    /// Like [`Runtime::spawn`], for the renewals of a lease. Their thread runs nothing else.
    pub fn spawn_renewal(&self, future: impl Future<Output = ()> + Send + 'static) -> Task<()> {
        let (remote, task) = future.remote_handle();
        self.0.spawn_renewal(remote.boxed());
        task
    }

    /// Runs `future` until it completes or the process ends.
    pub fn spawn_detached(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn(future.boxed());
    }

    /// Returns a random number. On a real host it is cryptographically secure.
    pub fn random_u64(&self) -> u64 {
        self.0.random_u64()
    }

    /// Returns a uniformly distributed duration from zero to `maximum`.
    pub fn random_duration(&self, maximum: Duration) -> Duration {
        maximum.mul_f64(self.random_u64() as f64 / u64::MAX as f64)
    }

    /// Lets the simulator prove that a branch was reached. On a real host it does nothing.
    pub fn mark_coverage(&self, name: &'static str) {
        self.0.mark_coverage(name);
    }
}
