//! The LIST that verifies an empty page.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use snapdisk_emulator::MemoryStore;
use snapdisk_sim_runtime::Simulation;
use snapdisk_store::{
    ETag, ListPage, ListRequest, ListResponse, Object, PutCondition, RequestError, Store,
    StoreBackend, StoreConfig,
};

/// Panics if a LIST reaches `logs/`, which stands for millions of delete markers, or a foreign key.
struct GuardedStore(MemoryStore);

#[async_trait]
impl StoreBackend for GuardedStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        self.0.get(key, range).await
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        self.0.put(key, bytes, condition).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        self.0.list(prefix, start_after).await
    }

    async fn list_shard(&self, request: ListRequest<'_>) -> Result<ListResponse, RequestError> {
        let mut page = self.list(request.prefix, request.start_after).await?;
        page.objects.truncate(request.max_key_count.unwrap_or(usize::MAX));
        let is_guarded = |key: &str| key.starts_with("logs/") || key.contains("//");
        assert!(!page.objects.iter().any(|object| is_guarded(&object.key)), "{page:?}");
        Ok(ListResponse::Page(page))
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.0.delete(keys).await
    }
}

async fn create_memory_store(keys: &[&str]) -> MemoryStore {
    let store = MemoryStore::new();
    for key in keys {
        store.put(key, Bytes::new(), PutCondition::Always).await.unwrap();
    }
    store
}

#[test]
fn verification_of_an_empty_page_stays_in_its_directory() {
    Simulation::run(1, async |simulation| {
        let keys = ["backups/catalog", "data//report.csv", "index/0/a", "logs/1/state", "~end-0"];
        let backend = Arc::new(GuardedStore(create_memory_store(&keys).await));
        let store = Store::new(simulation.get_runtime(), backend, StoreConfig::default());
        for prefix in ["backups/indexes/", "index/f/", "labels/"] {
            assert!(store.list_all(prefix, None).await.unwrap().is_empty());
        }
    });
}

#[test]
fn reader_verifies_an_empty_page_without_a_new_marker() {
    Simulation::run(1, async |simulation| {
        let backend = Arc::new(create_memory_store(&["backups/catalog", "~end-0"]).await);
        let config = StoreConfig { is_read_only: true, ..StoreConfig::default() };
        let store = Store::new(simulation.get_runtime(), backend.clone(), config);
        assert!(store.list_all("backups/indexes/", None).await.unwrap().is_empty());
        assert_eq!(backend.list_objects("").len(), 2);
    });
}
