//! Presents one store as several shards, of which one can fail.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_emulator::{FaultConfig, FaultyStore};
use snapdisk_format::keys::get_original_key;
use snapdisk_runtime::Runtime;
use snapdisk_store::{
    ETag, ListPage, ListRequest, ListResponse, Object, PutCondition, RequestError, StoreBackend,
    UploadPacer,
};

pub struct VirtualShards {
    backend: Arc<dyn StoreBackend>,
    /// The objects of `backend`, without its latency and faults.
    direct_backend: Arc<dyn StoreBackend>,
    /// The path of each shard, if it has a fault of its own.
    faulty_paths: Vec<Mutex<Option<Arc<FaultyStore>>>>,
}

impl VirtualShards {
    pub fn new(
        backend: Arc<dyn StoreBackend>,
        direct_backend: Arc<dyn StoreBackend>,
        shard_count: usize,
    ) -> Arc<Self> {
        let faulty_paths = (0..shard_count).map(|_| Mutex::default()).collect();
        Arc::new(Self { backend, direct_backend, faulty_paths })
    }

    pub fn set_faults(&self, runtime: &Runtime, shard_index: usize, faults: Option<FaultConfig>) {
        *self.faulty_paths[shard_index].lock() =
            faults.map(|it| Arc::new(FaultyStore::new(runtime.clone(), self.backend.clone(), it)));
    }

    fn get_path(&self, shard_index: usize) -> Arc<dyn StoreBackend> {
        let faulty_path = self.faulty_paths[shard_index].lock().clone();
        faulty_path.map_or_else(|| self.backend.clone(), |path| path as _)
    }

    fn get_key_path(&self, key: &str) -> Arc<dyn StoreBackend> {
        self.get_path(self.get_shard_index(key))
    }
}

#[async_trait]
impl StoreBackend for VirtualShards {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        self.get_key_path(key).get(key, range).await
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        self.get_key_path(key).put(key, bytes, condition).await
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
        pacer: UploadPacer,
    ) -> Result<ETag, RequestError> {
        self.get_key_path(key).put_paced(key, bytes, condition, pacer).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        self.backend.list(prefix, start_after).await
    }

    /// A real shard returns a full page of its own keys in one round trip. So only the first page of
    /// `backend` has latency and faults, and `direct_backend` replaces the keys of other shards.
    async fn list_shard(&self, request: ListRequest<'_>) -> Result<ListResponse, RequestError> {
        let mut page =
            self.get_path(request.shard_index).list(request.prefix, request.start_after).await?;
        let (page_size, mut objects) = (page.objects.len(), Vec::new());
        loop {
            let next_cursor =
                page.objects.last().filter(|_| page.is_truncated).map(|last| last.key.clone());
            page.objects.retain(|object| self.get_shard_index(&object.key) == request.shard_index);
            objects.extend(page.objects);
            let Some(cursor) = next_cursor.filter(|_| objects.len() < page_size) else {
                let is_truncated = page.is_truncated || objects.len() > page_size;
                objects.truncate(page_size);
                return Ok(ListResponse::Page(ListPage { objects, is_truncated }));
            };
            page = self.direct_backend.list(request.prefix, Some(&cursor)).await?;
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.get_key_path(keys.first().map_or("", |key| key)).delete(keys).await
    }

    async fn copy_object(&self, source: &str, target: &str) -> Result<(), RequestError> {
        self.get_key_path(source).copy_object(source, target).await
    }

    fn has_modification_times(&self) -> bool {
        self.backend.has_modification_times()
    }

    async fn get_modification_time(&self, key: &str) -> Result<i64, RequestError> {
        self.get_key_path(key).get_modification_time(key).await
    }

    fn get_response_date(&self, key: &str) -> Option<u64> {
        self.backend.get_response_date(key)
    }

    fn get_shard_count(&self) -> usize {
        self.faulty_paths.len()
    }

    /// Like a real store, it keeps the keys with the same first two components together.
    fn get_shard_index(&self, key: &str) -> usize {
        let mut components = get_original_key(key).split('/');
        let partition = (components.next(), components.next());
        BuildHasherDefault::<DefaultHasher>::new().hash_one(partition) as usize
            % self.get_shard_count()
    }
}
