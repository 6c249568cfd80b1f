//! Runs a server's request tasks on as few threads as their load needs.
//!
//! tokio wakes another thread as soon as two tasks are ready, although most tasks of a commit run
//! for less time than that wake-up costs, and their state is then in another CPU's cache. Here a task
//! goes to another thread only after it has waited. See `journal/cpu-time-of-a-commit.md`.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_task::Runnable;
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Handle;
use tokio::task::coop::has_budget_remaining;

/// Another runner starts once the oldest ready task has waited this long.
const MAX_QUEUE_DELAY: Duration = Duration::from_micros(200);
/// A runner lets tokio poll the sockets and timers, and run its other tasks, after this long.
const TIME_SLICE: Duration = Duration::from_micros(300);

thread_local! {
    static THREAD_QUEUE: OnceCell<Arc<RunQueue>> = const { OnceCell::new() };
}

/// A *runner* is a tokio task that polls the ready tasks in the order of their wake-ups, until
/// there are none. Each worker thread can have one.
struct RunQueue {
    runtime: Handle,
    max_runner_count: usize,
    state: Mutex<State>,
}

struct State {
    /// Each with the time of its wake-up. A task is in this queue at most once.
    ready_tasks: VecDeque<(Runnable, Instant)>,
    /// Not zero while a task is ready.
    runner_count: usize,
    /// A task's delay counts from this time at the earliest, so a backlog starts one runner for
    /// each [`MAX_QUEUE_DELAY`].
    last_start_time: Instant,
}

/// Makes the later tasks of [`crate::Runtime::spawn`] on this thread, and their descendants, share a
/// queue in the current tokio runtime. That runtime must be the only one that this thread enters.
pub fn start_run_queue() {
    let runtime = Handle::current();
    let state =
        State { ready_tasks: VecDeque::new(), runner_count: 0, last_start_time: Instant::now() };
    let max_runner_count = runtime.metrics().num_workers();
    Arc::new(RunQueue { runtime, max_runner_count, state: Mutex::new(state) }).attach_to_thread();
}

/// Spawns `future` in the calling thread's queue, or else in its tokio runtime.
pub(super) fn spawn_task(future: impl Future<Output = ()> + Send + 'static) {
    let Some(queue) = THREAD_QUEUE.with(|cell| cell.get().cloned()) else {
        return drop(tokio::spawn(future));
    };
    // As in tokio, a panic that unwinds ends only its task.
    let builder = async_task::Builder::new().propagate_panic(true);
    let (runnable, task) = builder.spawn(|()| future, move |runnable| queue.push_task(runnable));
    task.detach();
    runnable.schedule();
}

impl RunQueue {
    fn attach_to_thread(self: &Arc<Self>) {
        THREAD_QUEUE.with(|cell| _ = cell.get_or_init(|| self.clone()));
    }

    fn push_task(self: &Arc<Self>, task: Runnable) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        state.ready_tasks.push_back((task, now));
        self.start_needed_runner(state, now);
    }

    /// If it returns `None`, the calling runner must end.
    fn pop_task(self: &Arc<Self>, now: Instant) -> Option<Runnable> {
        let mut state = self.state.lock();
        let task = state.ready_tasks.pop_front().map(|(task, _)| task);
        state.runner_count -= usize::from(task.is_none());
        self.start_needed_runner(state, now);
        task
    }

    fn start_needed_runner(self: &Arc<Self>, mut state: MutexGuard<'_, State>, now: Instant) {
        let Some(&(_, ready_time)) = state.ready_tasks.front() else { return };
        let is_first = state.runner_count == 0;
        let is_delayed = now >= ready_time.max(state.last_start_time) + MAX_QUEUE_DELAY;
        if !(is_first || is_delayed && state.runner_count < self.max_runner_count) {
            return;
        }
        state.runner_count += 1;
        state.last_start_time = now;
        drop(state);
        self.runtime.spawn(self.clone().run_tasks());
        if !is_first {
            // tokio reserves the last task that a worker has spawned for that worker.
            self.runtime.spawn(async {});
        }
    }

    async fn run_tasks(self: Arc<Self>) {
        loop {
            self.attach_to_thread();
            let mut now = Instant::now();
            let slice_end = now + TIME_SLICE;
            // The tasks share the runner's budget, without which tokio's sockets are never ready.
            while now < slice_end && has_budget_remaining() {
                let Some(task) = self.pop_task(now) else { return };
                task.run();
                now = Instant::now();
            }
            tokio::task::yield_now().await;
        }
    }
}
