//! The contract of `StoreBackend`, checked through the S3 client.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use snapdisk_runtime::system::create_runtime;
use snapdisk_store::PutCondition::{Always, IfAbsent, IfMatch};
use snapdisk_store::RequestError::{NotFound, PreconditionFailed, RangeNotSatisfiable};
use snapdisk_store::{Shard, Store, StoreBackend, StoreConfig, open_backend};

pub const WRITER_COUNT: usize = 8;

/// Of the competing conditional PUTs of one key, `put_concurrency` are in flight at once.
pub async fn check_conformance(shard: Shard, put_concurrency: usize) {
    let backend = open_backend(&create_runtime(), vec![shard], None).await.unwrap();
    check_conditions(&*backend).await;
    check_competing_writes(&*backend, put_concurrency).await;
    check_ranges(&*backend).await;
    check_listing_and_deletion(backend).await;
}

async fn check_conditions(store: &dyn StoreBackend) {
    let key = "conditions/a key+with=symbols&é";
    let [first, second] = ["first", "second"].map(Bytes::from);
    assert_eq!(store.get(key, None).await, Err(NotFound));
    let first_etag = store.put(key, first.clone(), IfAbsent).await.unwrap();
    let if_first = IfMatch(first_etag.clone());
    assert_eq!(store.put(key, second.clone(), IfAbsent).await, Err(PreconditionFailed));
    let second_etag = store.put(key, second.clone(), if_first.clone()).await.unwrap();
    assert_eq!(store.put(key, first.clone(), if_first.clone()).await, Err(PreconditionFailed));
    let object = store.get(key, None).await.unwrap();
    assert_eq!((object.bytes, object.etag), (second, second_etag));
    assert_eq!(store.put(key, first.clone(), Always).await, Ok(first_etag));
    assert_eq!(store.list("conditions/", None).await.unwrap().objects[0].key, key);

    store.delete(&[key.to_owned(), "conditions/missing".to_owned()]).await.unwrap();
    assert_eq!(store.put(key, first.clone(), if_first).await, Err(NotFound));
    store.put(key, first, IfAbsent).await.unwrap();
}

async fn check_competing_writes(store: &dyn StoreBackend, put_concurrency: usize) {
    let mut condition = IfAbsent;
    for round in 0..10_u8 {
        let contents: Vec<_> = (0..WRITER_COUNT as u8)
            .map(|writer| [round, writer].repeat(1 + 3000 * usize::from(round)))
            .collect();
        let puts =
            contents.iter().map(|bytes| store.put("race", bytes.clone().into(), condition.clone()));
        let results: Vec<_> = stream::iter(puts).buffered(put_concurrency).collect().await;
        let winners: Vec<_> =
            contents.iter().zip(&results).filter(|(_, result)| result.is_ok()).collect();
        assert_eq!(winners.len(), 1, "{results:?}");
        let object = store.get("race", None).await.unwrap();
        assert!(object.bytes == *winners[0].0);
        condition = IfMatch(object.etag);
    }
}

async fn check_ranges(store: &dyn StoreBackend) {
    for size in [100, 9_000_000] {
        let bytes: Bytes = (0..size).map(|index| (index % 251) as u8).collect();
        store.put("ranges", bytes.clone(), Always).await.unwrap();
        for range in [0..1, 7..50, 0..size, size - 1..size, 50..size + 1000] {
            let object = store.get("ranges", Some(range.clone())).await.unwrap();
            let expected = &bytes[range.start as usize..range.end.min(size) as usize];
            assert!(object.bytes == expected, "{range:?}");
        }
        assert_eq!(store.get("ranges", Some(size..size + 1)).await, Err(RangeNotSatisfiable));
    }
    store.put("empty", Bytes::new(), Always).await.unwrap();
    assert_eq!(store.get("empty", None).await.unwrap().bytes, Bytes::new());
    assert_eq!(store.get("missing", Some(0..1)).await, Err(NotFound));
}

async fn check_listing_and_deletion(backend: Arc<dyn StoreBackend>) {
    let store = Store::new(create_runtime(), backend, StoreConfig::default());
    let keys: Vec<_> = (1000..2010).map(|index| format!("list/{}/{index}", index / 100)).collect();
    let neighbors = ["list", "list-a/1", "list0"].map(String::from);
    let create_object =
        async |key: &String| store.create_immutable(key, "abc".into()).await.unwrap();
    stream::iter(keys.iter().chain(&neighbors)).for_each_concurrent(16, create_object).await;

    let list_keys = async |prefix, start_after| -> Vec<String> {
        let objects = store.list_all(prefix, start_after).await.unwrap();
        assert!(objects.iter().all(|object| object.size_bytes == 3));
        objects.into_iter().map(|object| object.key).collect()
    };
    assert!(store.list_page("list/", None).await.unwrap().is_truncated);
    assert_eq!(list_keys("list/", None).await, keys);
    assert_eq!(list_keys("list/", Some(&keys[1000])).await, keys[1001..]);
    assert_eq!(list_keys("list/11/", Some(&keys[0])).await, keys[100..200]);
    store.delete(&keys[1..]).await.unwrap();
    assert_eq!(list_keys("list/", None).await, keys[..1]);
}
