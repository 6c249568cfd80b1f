//! The logs of an incarnation: one for each durability class.

use std::sync::Arc;

use snapdisk_format::manifest::Durability;
use snapdisk_log::Log;
use snapdisk_log::lease::Fenced;
use snapdisk_log::replication::{ReplicaProvider, ReplicatedLog};
use snapdisk_runtime::Watch;

use crate::context::Context;
use crate::log_cache::LogCache;
use crate::volume::VolumeRegistry;

pub(crate) struct Logs {
    pub store_log: Arc<Log>,
    replication: Watch<Replication>,
}

#[derive(Default)]
struct Replication {
    provider: Option<Arc<dyn ReplicaProvider>>,
    is_requested: bool,
    log: Option<Arc<ReplicatedLog>>,
}

impl Logs {
    pub fn start(
        context: Arc<Context>,
        store_log: Arc<Log>,
        volumes: Arc<VolumeRegistry>,
    ) -> Arc<Self> {
        let logs = Arc::new(Self { store_log, replication: Watch::default() });
        let this = logs.clone();
        context.runtime.clone().spawn_detached(async move {
            tokio::select! {
                biased;
                () = this.store_log.get_lease().wait_until_fenced() => {}
                _ = this.run_replicated_log(&context, volumes) => {}
            }
            // The provider may hold the engine, and the log holds buffered batches.
            drop(this.replication.update(std::mem::take));
        });
        logs
    }

    pub fn get_replicated_log(&self) -> Option<Arc<ReplicatedLog>> {
        self.replication.lock().log.clone()
    }

    pub fn set_replica_provider(&self, provider: Arc<dyn ReplicaProvider>) {
        let mut replication = self.replication.lock();
        match &replication.log {
            Some(log) => log.set_provider(provider),
            None if self.store_log.get_lease().is_fenced() => {}
            None => replication.provider = Some(provider),
        }
    }

    /// Keeps a future replicated log from forming a set. Returns the log if it exists already.
    pub fn remove_replica_provider(&self) -> Option<Arc<ReplicatedLog>> {
        let mut replication = self.replication.lock();
        replication.provider = None;
        replication.log.clone()
    }

    /// Starts to create the replicated log, unless it exists.
    pub fn request_replicated_log(&self) {
        self.replication.update(|replication| replication.is_requested = true);
    }

    /// Returns the replicated log once its state is stored, and starts to form its set.
    pub async fn open_replicated_log(&self) -> Result<Arc<Log>, Fenced> {
        self.request_replicated_log();
        tokio::select! {
            biased;
            () = self.store_log.get_lease().wait_until_fenced() => Err(Fenced),
            log = self.replication.wait_for(|replication| replication.log.clone()) => {
                log.request_set();
                Ok(log.get_log().clone())
            }
        }
    }

    /// Starts the replicated log on demand, and tells it when its share of the buffer is full.
    async fn run_replicated_log(
        &self,
        context: &Context,
        volumes: Arc<VolumeRegistry>,
    ) -> Result<(), Fenced> {
        self.replication.wait_until(|replication| replication.is_requested).await;
        self.store_log.get_lease().wait_until_held().await?;
        context.buffer.enable_replicated_class();
        let sink = Box::new(LogCache::new(context, volumes));
        let log = Arc::new(ReplicatedLog::start(&self.store_log, sink).await?);
        self.replication.update(|replication| {
            if let Some(provider) = replication.provider.take() {
                log.set_provider(provider);
            }
            replication.log = Some(log.clone());
        });
        loop {
            for is_blocked in [true, false] {
                context.buffer.wait_for_blocked_status(Durability::Replicated, is_blocked).await;
                log.set_memory_needed(is_blocked);
            }
        }
    }
}
