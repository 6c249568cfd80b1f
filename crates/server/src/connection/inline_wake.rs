//! Lets the futures of one task wake each other without the scheduler.
//!
//! Tokio treats a task that wakes itself as one that yields: it queues the task and wakes another
//! worker thread. A connection would pay that for every batch of replies.

use std::pin::pin;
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
pub(crate) async fn run_with_inline_wakes<T>(future: impl Future<Output = T>) -> T {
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

/// Lets the other futures of the task run once.
pub(crate) async fn yield_inline() {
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
