//! A runtime whose background tasks belong to a second process, so that a test can starve them.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn};
use snapdisk_runtime::{Instant, Platform, Runtime};

use crate::Process;

thread_local! {
    static IS_POLLING_BACKGROUND_TASK: Cell<bool> = const { Cell::new(false) };
}

/// Returns a runtime that is like `foreground`, but spawns background tasks in `background`.
pub fn separate_background_tasks(foreground: Runtime, background: &Process) -> Runtime {
    Runtime::new(Arc::new(SplitPlatform { foreground, background: background.get_runtime() }))
}

struct SplitPlatform {
    foreground: Runtime,
    background: Runtime,
}

impl Platform for SplitPlatform {
    fn now(&self) -> Instant {
        self.foreground.now()
    }

    fn get_unix_time(&self) -> Duration {
        self.foreground.get_unix_time()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.foreground.sleep(duration)
    }

    fn yield_now(&self) -> BoxFuture<'static, ()> {
        self.foreground.yield_now()
    }

    fn spawn(&self, future: BoxFuture<'static, ()>) {
        match self.is_background_thread() {
            true => self.spawn_background(future),
            false => self.foreground.spawn_detached(future),
        }
    }

    fn spawn_background(&self, mut future: BoxFuture<'static, ()>) {
        self.background.spawn_detached(poll_fn(move |context| {
            IS_POLLING_BACKGROUND_TASK.set(true);
            let poll = future.poll_unpin(context);
            IS_POLLING_BACKGROUND_TASK.set(false);
            poll
        }));
    }

    fn spawn_background_until(&self, deadline: Instant, mut future: BoxFuture<'static, ()>) {
        let foreground = self.foreground.clone();
        if foreground.now() >= deadline {
            return foreground.spawn_detached(future);
        }
        self.spawn_background(Box::pin(async move {
            if foreground.timeout(deadline - foreground.now(), &mut future).await.is_err() {
                foreground.spawn_detached(future);
            }
        }));
    }

    fn is_background_thread(&self) -> bool {
        IS_POLLING_BACKGROUND_TASK.get()
    }

    fn random_u64(&self) -> u64 {
        self.foreground.random_u64()
    }
}
