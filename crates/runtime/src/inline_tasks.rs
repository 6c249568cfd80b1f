//! Futures that run within the task of their connection.

use std::convert::Infallible;
use std::task::Poll;

use futures::StreamExt;
use futures::future::{BoxFuture, poll_fn};
use futures::stream::FuturesUnordered;
use futures::task::AtomicWaker;
use parking_lot::Mutex;

/// For requests that only wait. Their completion wakes one task instead of two, and they need no
/// registration with the scheduler. The caller bounds their number. Dropping this cancels them.
#[derive(Default)]
pub struct InlineTasks {
    futures: Mutex<FuturesUnordered<BoxFuture<'static, ()>>>,
    runner: AtomicWaker,
}

impl InlineTasks {
    /// An added future must not call this.
    pub fn add_future(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.futures.lock().push(Box::pin(future));
        self.runner.wake();
    }

    /// The futures make progress only while this is polled.
    pub async fn run_futures(&self) -> Infallible {
        poll_fn(|context| {
            self.runner.register(context.waker());
            let mut futures = self.futures.lock();
            while !futures.is_empty() && futures.poll_next_unpin(context).is_ready() {}
            Poll::Pending
        })
        .await
    }
}
