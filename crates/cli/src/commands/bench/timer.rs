//! A runtime with precise timers. Tokio's are up to 2 ms late, which would count as latency.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use snapdisk_runtime::system::create_runtime;
use snapdisk_runtime::{Instant, Platform, Runtime};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Only this last part of a sleep takes a timerfd, so a timeout that is cancelled stays cheap.
const PRECISE_DURATION: Duration = Duration::from_millis(100);

pub fn create_precise_runtime() -> Runtime {
    Runtime::new(Arc::new(PrecisePlatform(create_runtime())))
}

struct PrecisePlatform(Runtime);

impl Platform for PrecisePlatform {
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let runtime = self.0.clone();
        let deadline = runtime.now() + duration;
        async move {
            if duration > PRECISE_DURATION {
                runtime.sleep(duration - PRECISE_DURATION).await;
            }
            // Without a file descriptor the sleep is less precise, and the lateness is reported.
            if wait_for_timerfd(deadline - runtime.now()).await.is_err() {
                runtime.sleep_until(deadline).await;
            }
        }
        .boxed()
    }

    fn now(&self) -> Instant {
        self.0.now()
    }

    fn get_unix_time(&self) -> Duration {
        self.0.get_unix_time()
    }

    fn yield_now(&self) -> BoxFuture<'static, ()> {
        self.0.yield_now()
    }

    fn spawn(&self, future: BoxFuture<'static, ()>) {
        tokio::spawn(future);
    }

    fn random_u64(&self) -> u64 {
        self.0.random_u64()
    }

    fn count_event(&self, name: &'static str) {
        self.0.count_event(name);
    }
}

async fn wait_for_timerfd(duration: Duration) -> io::Result<()> {
    // A value of zero would disarm the timer.
    if duration.is_zero() {
        return Ok(());
    }
    let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
    let it_value = Timespec::try_from(duration).map_err(io::Error::other)?;
    let setting = Itimerspec { it_interval: Timespec::default(), it_value };
    timerfd_settime(&timer, TimerfdTimerFlags::empty(), &setting)?;
    #[allow(unsafe_code)]
    // SAFETY: `timer` is an `OwnedFd`, so the descriptor stays open as long as the `AsyncFd` exists.
    let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
    timer.readable().await.map(drop)
}
