//! The threads that serve the requests of all attachments.
//!
//! Each has its own single-threaded runtime, so a request passes no thread boundary, and the
//! attachments of a thread share its timer and its `epoll`. The state machine of an attachment runs
//! on a separate thread, since it calls `fsync` and waits for file locks.

use std::io;
use std::sync::Arc;

use snapdisk_runtime::system::reserve_blocking_thread;
use tokio::runtime::{Builder, Handle};

/// More threads would add wake-ups on an idle host, and this many saturate its network.
const MAX_EXECUTOR_COUNT: usize = 8;
/// An operation on a stalled device holds a blocking thread, and must not delay those of others.
const MAX_BLOCKING_THREAD_COUNT: usize = 1 << 16;

pub(super) struct Executors(Vec<Arc<Handle>>);

impl Executors {
    pub async fn start() -> io::Result<Self> {
        let count = std::thread::available_parallelism()?.get().min(MAX_EXECUTOR_COUNT);
        let start_executor = |_| {
            let runtime = Builder::new_current_thread()
                .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
                .enable_all()
                .build()?;
            let handle = Arc::new(runtime.handle().clone());
            let run = move || runtime.block_on(std::future::pending::<()>());
            std::thread::Builder::new().name("executor".to_owned()).spawn(run).map(|_| handle)
        };
        let executors = (0..count).map(start_executor).collect::<io::Result<Vec<_>>>()?;
        for executor in &executors {
            reserve_blocking_thread(executor).await;
        }
        Ok(Self(executors))
    }

    /// Returns the executor with the fewest attachments, each of which holds one result.
    pub fn select_executor(&self) -> Arc<Handle> {
        let executor = self.0.iter().min_by_key(|handle| Arc::strong_count(handle));
        executor.expect("a host has at least one CPU").clone()
    }
}
