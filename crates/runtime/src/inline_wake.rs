//! Lets the futures of one task wake each other without the scheduler.
//!
//! Tokio treats a task that wakes itself as one that yields: it queues the task and wakes another
//! worker thread. A connection would pay that for every batch of replies.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn};
use futures::task::AtomicWaker;
use parking_lot::Mutex;

const IDLE: u8 = 0;
const POLLING: u8 = 1;
const WOKEN: u8 = 2;

/// After this many, other tasks get their turn.
const MAX_POLLS_PER_TURN: usize = 16;

/// Smaller batches need more system calls, and larger ones leave the peer idle for longer.
const MESSAGES_PER_BATCH: usize = 8;

#[derive(Default)]
struct InlineWaker {
    state: AtomicU8,
    task: AtomicWaker,
}

impl InlineWaker {
    fn poll_until_idle<F: Future + ?Sized>(
        self: &Arc<Self>,
        mut future: Pin<&mut F>,
    ) -> Poll<F::Output> {
        let waker = Waker::from(self.clone());
        for _ in 0..MAX_POLLS_PER_TURN {
            self.state.swap(POLLING, Ordering::AcqRel);
            let result = future.as_mut().poll(&mut Context::from_waker(&waker));
            if result.is_ready() || self.state.swap(IDLE, Ordering::AcqRel) == POLLING {
                return result;
            }
        }
        self.task.wake();
        Poll::Pending
    }
}

impl Wake for InlineWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.swap(WOKEN, Ordering::AcqRel) == IDLE {
            self.task.wake();
        }
    }
}

/// Polls `future` again at once if it is woken while it is being polled.
pub async fn run_with_inline_wakes<T>(future: impl Future<Output = T>) -> T {
    let mut future = pin!(future);
    let inline = Arc::new(InlineWaker::default());
    poll_fn(|context| {
        inline.task.register(context.waker());
        inline.poll_until_idle(future.as_mut())
    })
    .await
}

/// Lets a thread that has produced a message send it, instead of waking the connection's task.
/// That saves a thread switch for each message. See `journal/replicated-latency.md`.
#[derive(Default)]
pub struct InlinePoller {
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    waker: Arc<InlineWaker>,
}

impl InlinePoller {
    /// Runs `future` in the calling task, and in [`Self::poll_after`]. Calls must not overlap.
    pub async fn run_future<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> T {
        struct DropGuard<'a>(&'a InlinePoller);
        impl Drop for DropGuard<'_> {
            fn drop(&mut self) {
                *self.0.future.lock() = None;
            }
        }
        let ((remote, mut output), _guard) = (future.remote_handle(), DropGuard(self));
        assert!(self.future.lock().replace(remote.boxed()).is_none(), "a future is running");
        poll_fn(|context| {
            self.waker.task.register(context.waker());
            self.poll_future(&mut self.future.lock());
            output.poll_unpin(context)
        })
        .await
    }

    /// Calls `wake_future`, and then polls the future unless another thread is doing so. The caller
    /// must hold no lock that the future takes.
    pub fn poll_after(&self, wake_future: impl FnOnce()) {
        let Some(mut future) = self.future.try_lock() else { return wake_future() };
        self.waker.state.swap(POLLING, Ordering::AcqRel);
        wake_future();
        self.poll_future(&mut future);
    }

    fn poll_future(&self, future: &mut Option<BoxFuture<'static, ()>>) {
        future.take_if(|future| self.waker.poll_until_idle(future.as_mut()).is_ready());
    }
}

/// Splits the messages that a connection has buffered into small batches.
///
/// A loop that handled them all before its output was written would leave the peer idle meanwhile,
/// and the two would alternate instead of working in parallel. See `journal/small-requests.md`.
#[derive(Default)]
pub struct BatchLimiter {
    message_count: usize,
}

impl BatchLimiter {
    /// Runs `receive`, which reads the next message. If that waits, the writer has run, so the
    /// message starts a batch. Otherwise each stage would split the batches of the previous one.
    pub async fn receive_message<T>(
        &mut self,
        mut receive: Pin<&mut impl Future<Output = T>>,
    ) -> T {
        poll_fn(|context| {
            let result = receive.as_mut().poll(context);
            if result.is_pending() {
                self.message_count = 0;
            }
            result
        })
        .await
    }

    /// Call it after each message. At the end of a batch it yields, so that the writer can run.
    pub async fn count_message(&mut self) {
        self.message_count = (self.message_count + 1) % MESSAGES_PER_BATCH;
        if self.message_count == 0 {
            yield_inline().await;
        }
    }
}

/// Lets the other futures of the task run once, and outside [`run_with_inline_wakes`] also the other
/// ready tasks. Unlike [`crate::Runtime::yield_now`], it does not wait for a poll of the sockets.
async fn yield_inline() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn producer_polls_the_future_and_wakes_its_task_only_at_the_end() {
        let (poller, task) = (InlinePoller::default(), Arc::new(InlineWaker::default()));
        let (sender, mut receiver) = tokio::sync::mpsc::channel(1);
        let total = Arc::new(AtomicU8::new(0));
        let shared_total = total.clone();
        let mut run = pin!(poller.run_future(async move {
            while let Some(value) = receiver.recv().await {
                shared_total.fetch_add(value, Ordering::Relaxed);
            }
        }));
        let waker = Waker::from(task.clone());
        let mut poll_task = || run.as_mut().poll(&mut Context::from_waker(&waker));
        let take_state =
            || (total.load(Ordering::Relaxed), task.state.swap(IDLE, Ordering::Relaxed));
        assert!(poll_task().is_pending());
        poller.poll_after(|| sender.try_send(3).unwrap());
        assert_eq!(take_state(), (3, IDLE));
        sender.try_send(4).unwrap();
        assert_eq!(take_state(), (3, WOKEN));
        assert!(poll_task().is_pending());
        poller.poll_after(|| drop(sender));
        assert_eq!(take_state(), (7, WOKEN));
        assert!(poll_task().is_ready());
    }

    #[test]
    fn writer_runs_after_each_batch_and_turn_is_bounded() {
        let message_count = Cell::new(0);
        let mut observed_counts = Vec::new();
        let write = poll_fn(|_| {
            observed_counts.push(message_count.get());
            Poll::<()>::Pending
        });
        let read = async {
            let mut limiter = BatchLimiter::default();
            loop {
                message_count.set(message_count.get() + 1);
                limiter.count_message().await;
            }
        };
        let turn = run_with_inline_wakes(futures::future::join(read, write));
        assert!(turn.now_or_never().is_none());
        let expected: Vec<_> =
            (1..=MAX_POLLS_PER_TURN).map(|index| index * MESSAGES_PER_BATCH).collect();
        assert_eq!(observed_counts, expected);
    }
}
