//! The background work for a store that may apply damaged uploads.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_emulator::MemoryStore;
use snapdisk_sim_runtime::Simulation;
use snapdisk_store::{
    ETag, ListPage, Object, PutCondition, RequestError, Shard, StoreBackend, open_backend,
};

const HOUR: Duration = Duration::from_secs(3600);
const FAILED_TEST_COUNT: usize = 20;

#[derive(Default)]
struct UnverifiedStore {
    objects: MemoryStore,
    test_count: Mutex<usize>,
}

#[async_trait]
impl StoreBackend for UnverifiedStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        match key {
            "names/refused" => Err(RequestError::Rejected("status 403".to_owned())),
            _ => self.objects.get(key, range).await,
        }
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        self.objects.put(key, bytes, condition).await
    }

    fn accepts_damaged_uploads(&self, _: &str) -> bool {
        true
    }

    async fn test_upload_checksum(&self, _: &str) -> Result<bool, RequestError> {
        let mut count = self.test_count.lock();
        *count += 1;
        if *count > FAILED_TEST_COUNT { Ok(false) } else { Err(RequestError::Throttled) }
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        self.objects.list(prefix, start_after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.objects.delete(keys).await
    }
}

#[test]
fn checksum_test_is_repeated_and_old_staged_uploads_of_readable_objects_are_deleted() {
    Simulation::run(1, async |simulation| {
        let runtime = simulation.get_runtime();
        let store = Arc::new(UnverifiedStore::default());
        let shard = Shard { name: "store".to_owned(), backend: store.clone() };
        open_backend(&runtime, vec![shard], None).await.unwrap();
        runtime.sleep(HOUR / 2).await;
        let keys = ["store/uploads/1/names/refused", "store/uploads/2/names/readable"];
        for key in keys {
            store.put(key, "content".into(), PutCondition::Always).await.unwrap();
        }
        for expected in [&keys[..], &keys[..1]] {
            runtime.sleep(HOUR).await;
            let objects = store.objects.list_objects("store/uploads/");
            assert_eq!(Vec::from_iter(objects.iter().map(|it| &it.key)), expected);
        }
        assert_eq!(*store.test_count.lock(), FAILED_TEST_COUNT + 1);
    });
}
