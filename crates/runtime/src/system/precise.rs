//! A runtime with precise sleeps. Tokio's timer fires up to 2 ms late, which would add 4% to a
//! latency of 50 ms and to every benchmark result.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;

use super::create_runtime;
use crate::{Platform, Runtime, Task};

/// Only this last part of a sleep takes the precise timer, so a cancelled timeout costs it nothing.
const PRECISE_DURATION: Duration = Duration::from_millis(100);

/// Like [`create_runtime`]. It must be called within a tokio runtime.
pub fn create_precise_runtime() -> Runtime {
    let descriptor = create_timerfd().expect("cannot create a timerfd");
    let timers = Arc::new(Timers { descriptor, pending: Mutex::default() });
    let system = create_runtime();
    let _timer_task = system.spawn(timers.clone().fire_timers());
    Runtime::new(Arc::new(PrecisePlatform { system, timers, _timer_task }))
}

#[allow(unsafe_code)]
fn create_timerfd() -> std::io::Result<AsyncFd<OwnedFd>> {
    let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
    let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
    // SAFETY: an `OwnedFd` keeps its one descriptor open until it is dropped.
    Ok(unsafe { AsyncFd::register(descriptor) }?)
}

/// A timer thread would add two thread switches to each sleep.
struct Timers {
    /// Expires at the first deadline of `pending`, whose lock guards its setting.
    descriptor: AsyncFd<OwnedFd>,
    pending: Mutex<BTreeMap<Instant, Vec<oneshot::Sender<()>>>>,
}

impl Timers {
    fn add_timer(&self, deadline: Instant) -> oneshot::Receiver<()> {
        let ((sender, receiver), mut pending) = (oneshot::channel(), self.pending.lock());
        pending.entry(deadline).or_default().push(sender);
        if pending.keys().next() == Some(&deadline) {
            self.set_expiry(deadline);
        }
        receiver
    }

    fn set_expiry(&self, deadline: Instant) {
        // A delay of zero would disarm the timer.
        let delay = deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = delay.try_into().expect("the delay is at most `PRECISE_DURATION`");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting)
            .expect("the timerfd and its setting are valid");
    }

    async fn fire_timers(self: Arc<Self>) {
        while let Ok(mut readiness) = self.descriptor.readable().await {
            readiness.clear_ready();
            let (mut pending, now) = (self.pending.lock(), Instant::now());
            while let Some(entry) = pending.first_entry().filter(|entry| *entry.key() <= now) {
                for sender in entry.remove() {
                    // The sleep may have been cancelled.
                    sender.send(()).ok();
                }
            }
            if let Some(&deadline) = pending.keys().next() {
                self.set_expiry(deadline);
            }
        }
    }
}

struct PrecisePlatform {
    system: Runtime,
    timers: Arc<Timers>,
    _timer_task: Task<()>,
}

impl Platform for PrecisePlatform {
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (timers, start) = (self.timers.clone(), Instant::now());
        async move {
            if duration > PRECISE_DURATION {
                tokio::time::sleep(duration - PRECISE_DURATION).await;
            }
            timers.add_timer(start + duration).await.ok();
        }
        .boxed()
    }

    fn now(&self) -> crate::Instant {
        self.system.now()
    }

    fn get_unix_time(&self) -> Duration {
        self.system.get_unix_time()
    }

    fn yield_now(&self) -> BoxFuture<'static, ()> {
        self.system.yield_now()
    }

    fn spawn(&self, future: BoxFuture<'static, ()>) {
        tokio::spawn(future);
    }

    fn random_u64(&self) -> u64 {
        self.system.random_u64()
    }
}
