//! One key space spread over several stores.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;

use crate::shard_map::{ShardMap, get_partition};
use crate::{
    ETag, ListPage, ListRequest, ListResponse, Object, PutCondition, RequestError, StoreBackend,
    UploadPacer,
};

pub(crate) struct ShardedStore {
    /// Not empty.
    pub(crate) shards: Vec<Arc<dyn StoreBackend>>,
    pub(crate) map: ShardMap,
    pub(crate) bucket_id: u64,
}

/// Returns the indexes of the shards that can have a key under `prefix`.
pub(crate) fn get_listed_shards(backend: &dyn StoreBackend, prefix: &str) -> Range<usize> {
    let index = backend.get_shard_index(prefix);
    if get_partition(prefix).is_some() { index..index + 1 } else { 0..backend.get_shard_count() }
}

impl ShardedStore {
    fn get_shard(&self, key: &str) -> &dyn StoreBackend {
        &*self.shards[self.get_shard_index(key)]
    }
}

#[async_trait]
impl StoreBackend for ShardedStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        self.get_shard(key).get(key, range).await
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        self.get_shard(key).put(key, bytes, condition).await
    }

    fn accepts_damaged_uploads(&self, key: &str) -> bool {
        self.get_shard(key).accepts_damaged_uploads(key)
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
        pacer: UploadPacer,
    ) -> Result<ETag, RequestError> {
        self.get_shard(key).put_paced(key, bytes, condition, pacer).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        let shards = &self.shards[get_listed_shards(self, prefix)];
        let requests = shards.iter().map(|shard| shard.list(prefix, start_after));
        Ok(merge_pages(try_join_all(requests).await?))
    }

    async fn list_shard(&self, request: ListRequest<'_>) -> Result<ListResponse, RequestError> {
        self.shards[request.shard_index].list_shard(ListRequest { shard_index: 0, ..request }).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        let mut keys_by_shard = vec![Vec::new(); self.shards.len()];
        for key in keys {
            keys_by_shard[self.get_shard_index(key)].push(key.clone());
        }
        let batches = self.shards.iter().zip(&keys_by_shard).filter(|(_, keys)| !keys.is_empty());
        try_join_all(batches.map(|(shard, keys)| shard.delete(keys))).await.map(drop)
    }

    async fn copy_object(&self, source: &str, target: &str) -> Result<(), RequestError> {
        self.get_shard(source).copy_object(source, target).await
    }

    fn get_bucket_id(&self) -> u64 {
        self.bucket_id
    }

    fn has_modification_times(&self) -> bool {
        self.shards.iter().all(|shard| shard.has_modification_times())
    }

    async fn get_modification_time(&self, key: &str) -> Result<i64, RequestError> {
        self.get_shard(key).get_modification_time(key).await
    }

    fn get_response_date(&self, key: &str) -> Option<u64> {
        self.get_shard(key).get_response_date(key)
    }

    fn get_shard_count(&self) -> usize {
        self.shards.len()
    }

    fn get_shard_index(&self, key: &str) -> usize {
        self.map.get_shard_index(key)
    }
}

/// The merged page ends where the first truncated page ends: past that, its shard's keys are unknown.
pub(crate) fn merge_pages(mut pages: Vec<ListPage>) -> ListPage {
    if pages.len() == 1 {
        // The start-up test has to see the store's own order.
        return pages.remove(0);
    }
    let last_complete_key = pages
        .iter()
        .filter(|page| page.is_truncated)
        .map(|page| page.objects.last().map_or("", |object| &object.key))
        .min()
        .map(str::to_owned);
    let mut objects: Vec<_> = pages
        .into_iter()
        .flat_map(|page| page.objects)
        .filter(|object| last_complete_key.as_ref().is_none_or(|last| object.key <= *last))
        .collect();
    objects.sort_by(|left, right| left.key.cmp(&right.key));
    ListPage { objects, is_truncated: last_complete_key.is_some() }
}
