//! The threads for work that must not delay requests. See `journal/replicated-latency.md`.

use std::cell::Cell;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};

/// Background threads get about a tenth of a contended core.
const BACKGROUND_NICE_INCREMENT: i32 = 10;
/// A server runs about this many checkpoints at once.
const MAX_OVERDUE_THREAD_COUNT: usize = 8;

pub(super) static BACKGROUND_POOL: LazyLock<Runtime> = LazyLock::new(|| {
    // A lower priority does not guarantee prompt preemption, so half of the cores stay free of it.
    start_pool("background", count_cores().div_ceil(2), PoolKind::Background)
});

/// Runs background work after its deadline. With as many threads as the requests have, that work
/// gets up to half of a saturated host.
pub(super) static OVERDUE_POOL: LazyLock<Runtime> = LazyLock::new(|| {
    start_pool("overdue", count_cores().min(MAX_OVERDUE_THREAD_COUNT), PoolKind::Overdue)
});

pub(super) static AUXILIARY_POOL: LazyLock<Runtime> =
    LazyLock::new(|| start_pool("auxiliary", 1, PoolKind::Foreground));

const RENEWAL_THREAD_NAME: &str = "renewal";

pub(super) static RENEWAL_POOL: LazyLock<Runtime> =
    LazyLock::new(|| start_pool(RENEWAL_THREAD_NAME, 1, PoolKind::Foreground));

/// Returns whether the caller runs on the thread of [`crate::Runtime::spawn_renewal`].
pub fn is_renewal_thread() -> bool {
    std::thread::current().name() == Some(RENEWAL_THREAD_NAME)
}

/// Yields cost up to a sixth of the bulk throughput, so only servers with replicated commits make them.
const YIELD_REQUEST_DURATION: Duration = Duration::from_secs(2);
static YIELD_REQUEST_EXPIRY: Mutex<Option<Instant>> = Mutex::new(None);

thread_local! {
    pub(super) static IS_BACKGROUND_THREAD: Cell<bool> = const { Cell::new(false) };
    /// `None` on a thread outside of these pools.
    static NEXT_YIELD_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum PoolKind {
    Foreground,
    Background,
    Overdue,
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn start_pool(name: &str, thread_count: usize, kind: PoolKind) -> Runtime {
    Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name(name)
        .on_thread_start(move || {
            if kind == PoolKind::Background {
                // On Linux this applies to the calling thread. A blocking thread also inherits the
                // increment of the worker that starts it. A failure costs only latency.
                _ = rustix::process::nice(BACKGROUND_NICE_INCREMENT);
            }
            IS_BACKGROUND_THREAD.set(kind != PoolKind::Foreground);
            NEXT_YIELD_TIME.set(Some(Instant::now()));
        })
        .enable_all()
        .build()
        .unwrap_or_else(|error| panic!("cannot start the {name} threads: {error}"))
}

/// Starts these pools, and keeps a blocking thread in each of them and in the caller's runtime.
pub async fn reserve_threads() {
    for pool in [&BACKGROUND_POOL, &OVERDUE_POOL, &RENEWAL_POOL] {
        reserve_blocking_thread(pool.handle()).await;
    }
    reserve_gateway_threads().await;
}

/// Like [`reserve_threads`], for a process that uses only the auxiliary pool.
pub async fn reserve_gateway_threads() {
    reserve_blocking_thread(AUXILIARY_POOL.handle()).await;
    reserve_blocking_thread(&Handle::current()).await;
}

/// Keeps a blocking thread in `runtime`. At the limit on threads, tokio queues a blocking task only if
/// such a thread exists, and panics otherwise.
pub async fn reserve_blocking_thread(runtime: &Handle) {
    /// tokio ends a blocking thread after 10 s without a task.
    const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);
    runtime.spawn_blocking(|| ()).await.ok();
    runtime.spawn(async {
        loop {
            tokio::time::sleep(KEEP_ALIVE_INTERVAL).await;
            tokio::task::spawn_blocking(|| ()).await.ok();
        }
    });
}

/// Enables [`yield_processor`] for [`YIELD_REQUEST_DURATION`].
pub(super) fn request_yields() {
    *YIELD_REQUEST_EXPIRY.lock() = Some(Instant::now() + YIELD_REQUEST_DURATION);
}

/// On a thread of these pools, lets the threads run that wait for its processor. The kernel would
/// leave them waiting until the end of the time slice, for several milliseconds.
pub(super) fn yield_processor() {
    let Some(next_yield_time) = NEXT_YIELD_TIME.get() else { return };
    let start = Instant::now();
    if start >= next_yield_time && Some(start) < *YIELD_REQUEST_EXPIRY.lock() {
        std::thread::yield_now();
        // Beside a thread that never sleeps, each yield costs a time slice. So yields are limited
        // to half of the time.
        let end = Instant::now();
        NEXT_YIELD_TIME.set(Some(end + (end - start)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_background_pool_has_background_threads() {
        let runtime = crate::system::create_runtime();
        let is_background = async || crate::system::create_runtime().is_background_thread();
        assert!(runtime.spawn_background(is_background()).await);
        assert!(!runtime.spawn_auxiliary(is_background()).await);
        assert!(!runtime.spawn(is_background()).await);
    }

    #[tokio::test]
    async fn background_task_continues_at_normal_priority_after_its_deadline() {
        reserve_threads().await;
        let runtime = crate::system::create_runtime();
        let get_nice_value = || rustix::process::getpriority_process(None).unwrap();
        let normal_nice_value = get_nice_value();
        for delay in [Duration::ZERO, Duration::from_millis(50)] {
            let task = runtime.spawn_background_until(runtime.now() + delay, async move {
                while std::thread::current().name() != Some("overdue") {
                    tokio::task::yield_now().await;
                }
                tokio::task::spawn_blocking(get_nice_value).await.unwrap()
            });
            let nice_value = runtime.timeout(Duration::from_secs(60), task).await.unwrap();
            assert_eq!(nice_value, normal_nice_value);
        }
        let get_thread_name = async { std::thread::current().name().map(str::to_owned) };
        let deadline = runtime.now() + Duration::from_secs(3600);
        let thread_name = runtime.spawn_background_until(deadline, get_thread_name).await;
        assert_eq!(thread_name.as_deref(), Some("background"));
    }

    #[tokio::test]
    async fn only_pool_threads_yield_their_processor() {
        let has_yielded = async || {
            request_yields();
            let previous_time = NEXT_YIELD_TIME.get();
            crate::system::create_runtime().yield_now().await;
            NEXT_YIELD_TIME.get() != previous_time
        };
        assert!(!has_yielded().await);
        assert!(crate::system::create_runtime().spawn_auxiliary(has_yielded()).await);
    }
}
