//! A runtime with precise sleeps. Tokio's timer fires up to 2 ms late, which would add 4% to a
//! latency of 50 ms and to every benchmark result.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;

use tokio::sync::oneshot;

use super::create_runtime;
use crate::{Platform, Runtime};

/// Only this last part of a sleep takes the timer thread, so a cancelled timeout costs it nothing.
const PRECISE_DURATION: Duration = Duration::from_millis(100);

type Timer = (Instant, oneshot::Sender<()>);

/// Like [`create_runtime`], with a timer thread that ends when the runtime is dropped.
pub fn create_precise_runtime() -> Runtime {
    let (timers, receiver) = mpsc::channel();
    std::thread::spawn(move || run_timers(&receiver));
    Runtime::new(Arc::new(PrecisePlatform { system: create_runtime(), timers }))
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
        let (timers, start) = (self.timers.clone(), Instant::now());
        async move {
            if duration > PRECISE_DURATION {
                tokio::time::sleep(duration - PRECISE_DURATION).await;
            }
            let (sender, receiver) = oneshot::channel();
            timers.send((start + duration, sender)).expect("the timer thread runs");
            receiver.await.ok();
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
