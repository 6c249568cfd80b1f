//! An object store on a local filesystem. It acknowledges a write, and lets others see it, only
//! once it is durable.

mod storage;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use snapdisk_store::{ETag, ListPage, Object, PutCondition, RequestError, StoreBackend};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;

pub use self::storage::DiskError;
use self::storage::{Mutation, Storage};
use super::backend::{Backend, Usage};
use crate::semantics::ObjectMetadata;

/// The most mutations that one transaction commits, and that wait for the next.
const MAX_BATCH_LENGTH: usize = 1024;

type PendingMutation = (Mutation, oneshot::Sender<Result<(), RequestError>>);

pub(super) struct DiskStore {
    storage: Arc<Storage>,
    mutations: mpsc::Sender<PendingMutation>,
}

impl DiskStore {
    /// The commit thread ends when the store is dropped.
    pub(super) fn open(directory: &Path) -> Result<Self, DiskError> {
        let storage = Arc::new(Storage::open(directory)?);
        let (mutations, receiver) = mpsc::channel(MAX_BATCH_LENGTH);
        let thread_storage = storage.clone();
        std::thread::spawn(move || commit_batches(&thread_storage, receiver));
        Ok(Self { storage, mutations })
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Storage) -> Result<T, DiskError> + Send + 'static,
    ) -> Result<T, RequestError> {
        let storage = self.storage.clone();
        let result = spawn_blocking(move || operation(&storage)).await;
        result.map_err(describe_failure)?.map_err(describe_failure)
    }

    async fn commit_mutation(&self, mutation: Mutation) -> Result<(), RequestError> {
        let (sender, receiver) = oneshot::channel();
        self.mutations.send((mutation, sender)).await.map_err(describe_failure)?;
        receiver.await.map_err(describe_failure)?
    }
}

/// Commits all waiting mutations at once, so that they share one sync.
fn commit_batches(storage: &Storage, mut receiver: mpsc::Receiver<PendingMutation>) {
    let mut batch = Vec::new();
    while receiver.blocking_recv_many(&mut batch, MAX_BATCH_LENGTH) > 0 {
        let (mutations, senders): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        let (results, garbage) = storage.commit_mutations(&mutations).unwrap_or_else(|error| {
            (vec![Err(describe_failure(error)); mutations.len()], Vec::new())
        });
        for (sender, result) in senders.into_iter().zip(results) {
            // The caller may be gone.
            sender.send(result).ok();
        }
        for path in garbage {
            // A file that remains is removed at the next start.
            std::fs::remove_file(path).ok();
        }
    }
}

fn describe_failure(cause: impl std::fmt::Display) -> RequestError {
    RequestError::Unavailable(format!("the on-disk store failed: {cause}"))
}

#[async_trait]
impl StoreBackend for DiskStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        Ok(self.get_with_size(key, range).await?.0)
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        let content = self.run_blocking(|storage| storage.stage_content(bytes)).await?;
        let etag = content.get_hash().to_etag();
        self.commit_mutation(Mutation::Put { key: key.to_owned(), content, condition }).await?;
        Ok(etag)
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        let (prefix, start_after) = (prefix.to_owned(), start_after.map(str::to_owned));
        self.run_blocking(move |storage| storage.list_page(&prefix, start_after.as_deref())).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.commit_mutation(Mutation::Delete { keys: keys.to_vec() }).await
    }
}

#[async_trait]
impl Backend for DiskStore {
    async fn get_with_size(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<(Object, ObjectMetadata), RequestError> {
        let key = key.to_owned();
        self.run_blocking(move |storage| storage.read_range(&key, range)).await?
    }

    async fn get_usage(&self) -> Result<Usage, RequestError> {
        self.run_blocking(Storage::get_usage).await
    }
}
