//! What the volumes and tasks of one incarnation share.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::Incarnation;
use snapdisk_log::lease::Lease;
use snapdisk_runtime::{Runtime, Watch};
use snapdisk_store::Store;
use tokio::sync::Semaphore;

use crate::buffer::WriteBuffer;
use crate::config::EngineConfig;
use crate::log::writer::LogQueue;
use crate::volume::Volume;

const REJECTION_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Context {
    pub runtime: Runtime,
    pub store: Store,
    pub object_cache: ObjectCache,
    pub config: EngineConfig,
    /// Starts as that of `config`.
    pub attachment_timeout: Watch<Duration>,
    pub owner: Incarnation,
    pub lease: Lease,
    pub buffer: WriteBuffer,
    pub log: LogQueue,
    /// A volume leaves only when its release is confirmed, or when the lease is fenced.
    pub volumes: Mutex<BTreeMap<VolumeId, Volume>>,
    /// Bounds the batches that are in memory both raw and encoded.
    pub encoder_slots: Semaphore,
    pub background_checkpoint_slots: Semaphore,
    pub counters: Counters,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub log_bytes: Counter,
    pub bulk_bytes: Counter,
    pub checkpoints: Counter,
}

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

impl Context {
    pub fn list_volumes(&self) -> Vec<Volume> {
        self.volumes.lock().values().cloned().collect()
    }

    /// Repeats a write that cannot be given up, because an earlier attempt may still be applied.
    /// The store retries transient faults itself, so an error here needs an operator.
    pub async fn retry_write<T, E: Display, F: Future<Output = Result<T, E>>>(
        &self,
        write: impl Fn() -> F,
    ) -> T {
        loop {
            match write().await {
                Ok(output) => return output,
                Err(error) => {
                    tracing::error!(%error, "a write to the store failed and will be retried")
                }
            }
            self.runtime.sleep(REJECTION_RETRY_DELAY).await;
        }
    }
}
