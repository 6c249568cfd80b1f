use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};

use super::process_exit;
use super::thread_pools::{
    AUXILIARY_POOL, BACKGROUND_POOL, IS_BACKGROUND_THREAD, OVERDUE_POOL, RENEWAL_POOL,
    yield_processor,
};
use crate::{CpuUsage, Instant, Platform, Runtime};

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

    fn describe_process(&self) -> String {
        process_exit::describe_process()
    }

    fn has_process_exited(&self, description: &str, has_same_host: bool) -> bool {
        process_exit::has_process_exited(description, has_same_host)
    }

    fn get_cpu_usage(&self) -> CpuUsage {
        let cpu_count = tokio::runtime::Handle::current().metrics().num_workers();
        CpuUsage { process_time: read_clock(ClockId::ProcessCPUTime), cpu_count }
    }

    fn get_unix_time(&self) -> Duration {
        SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        tokio::time::sleep(duration).boxed()
    }

    fn yield_now(&self) -> BoxFuture<'static, ()> {
        yield_processor();
        tokio::task::yield_now().boxed()
    }

    fn spawn(&self, future: BoxFuture<'static, ()>) {
        // In a process with several attachments, the span attributes a task's events and panics.
        tokio::spawn(tracing::Instrument::in_current_span(future));
    }

    fn spawn_background(&self, future: BoxFuture<'static, ()>) {
        BACKGROUND_POOL.spawn(future);
    }

    fn spawn_background_until(&self, deadline: Instant, mut future: BoxFuture<'static, ()>) {
        if self.now() >= deadline {
            return drop(OVERDUE_POOL.spawn(future));
        }
        BACKGROUND_POOL.spawn(async move {
            if tokio::time::timeout(deadline - Self.now(), &mut future).await.is_err() {
                OVERDUE_POOL.spawn(future);
            }
        });
    }

    fn is_background_thread(&self) -> bool {
        IS_BACKGROUND_THREAD.get()
    }

    fn spawn_auxiliary(&self, future: BoxFuture<'static, ()>) {
        AUXILIARY_POOL.spawn(tracing::Instrument::in_current_span(future));
    }

    fn spawn_renewal(&self, future: BoxFuture<'static, ()>) {
        RENEWAL_POOL.spawn(future);
    }

    fn random_u64(&self) -> u64 {
        rand::random()
    }
}
