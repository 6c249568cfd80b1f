use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};

use crate::{Instant, Platform, Runtime};

/// Background threads get about a tenth of a contended core.
const BACKGROUND_NICE_INCREMENT: i32 = 10;

static BACKGROUND_RUNTIME: LazyLock<tokio::runtime::Runtime> = LazyLock::new(|| {
    // A lower priority does not guarantee prompt preemption, so half of the cores stay free of it.
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(core_count.div_ceil(2))
        .thread_name("background")
        // On Linux this applies to the calling thread. A failure costs only latency.
        .on_thread_start(|| _ = rustix::process::nice(BACKGROUND_NICE_INCREMENT))
        .enable_all()
        .build()
        .expect("cannot start the background threads")
});

/// Returns a runtime whose tasks and timers run on the calling thread's tokio runtime.
pub fn create_runtime() -> Runtime {
    Runtime::new(Arc::new(SystemPlatform))
}

fn read_clock(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

struct SystemPlatform;

impl Platform for SystemPlatform {
    fn now(&self) -> Instant {
        // CLOCK_MONOTONIC stops while the host is suspended, which would extend a lease.
        Instant(read_clock(ClockId::Boottime))
    }

    fn get_thread_cpu_time(&self) -> Option<Duration> {
        Some(read_clock(ClockId::ThreadCPUTime))
    }

    fn get_unix_time(&self) -> Duration {
        SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        tokio::time::sleep(duration).boxed()
    }

    fn yield_now(&self) -> BoxFuture<'static, ()> {
        tokio::task::yield_now().boxed()
    }

    fn spawn(&self, future: BoxFuture<'static, ()>) {
        tokio::spawn(future);
    }

    fn spawn_background(&self, future: BoxFuture<'static, ()>) {
        BACKGROUND_RUNTIME.spawn(future);
    }

    fn random_u64(&self) -> u64 {
        rand::random()
    }
}
