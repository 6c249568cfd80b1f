//! A runtime with precise sleeps. Tokio's timer fires up to 2 ms late, which would add 4% to a
//! latency of 50 ms and to every benchmark result.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use snapdisk_runtime::{Platform, Runtime, system};
use tokio::sync::oneshot;

type Timer = (Instant, oneshot::Sender<()>);

/// The timer thread ends when the runtime is dropped.
pub(super) fn create_precise_runtime() -> Runtime {
    let (timers, receiver) = mpsc::channel();
    std::thread::spawn(move || run_timers(&receiver));
    Runtime::new(Arc::new(PrecisePlatform { system: system::create_runtime(), timers }))
}

fn run_timers(receiver: &Receiver<Timer>) {
    let mut pending = BTreeMap::<Instant, Vec<oneshot::Sender<()>>>::new();
    loop {
        let now = Instant::now();
        while let Some(entry) = pending.first_entry().filter(|entry| *entry.key() <= now) {
            for sender in entry.remove() {
                // The sleep may have been cancelled.
                sender.send(()).ok();
            }
        }
        let timeout = pending.keys().next().map_or(Duration::MAX, |deadline| *deadline - now);
        match receiver.recv_timeout(timeout) {
            Ok((deadline, sender)) => pending.entry(deadline).or_default().push(sender),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

struct PrecisePlatform {
    system: Runtime,
    timers: Sender<Timer>,
}

impl Platform for PrecisePlatform {
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (sender, receiver) = oneshot::channel();
        self.timers.send((Instant::now() + duration, sender)).expect("the timer thread runs");
        receiver.map(drop).boxed()
    }

    fn now(&self) -> snapdisk_runtime::Instant {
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

    fn count_event(&self, name: &'static str) {
        self.system.count_event(name);
    }
}
