//! Lets the futures of one task wake each other without the scheduler.
//!
//! Tokio treats a task that wakes itself as one that yields: it queues the task and wakes another
//! worker thread. A connection would pay that for every batch of replies.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::future::poll_fn;
use futures::task::AtomicWaker;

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
    let waker = Waker::from(inline.clone());
    poll_fn(|context| {
        inline.task.register(context.waker());
        for _ in 0..MAX_POLLS_PER_TURN {
            inline.state.swap(POLLING, Ordering::AcqRel);
            let result = future.as_mut().poll(&mut Context::from_waker(&waker));
            if result.is_ready() || inline.state.swap(IDLE, Ordering::AcqRel) == POLLING {
                return result;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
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

    use futures::FutureExt;

    use super::*;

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
