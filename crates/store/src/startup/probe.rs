//! Tests the store properties that fencing and garbage collection depend on.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{try_join, try_join3};
use snapdisk_runtime::Runtime;

use super::ShardClient;
use super::StartupFailure::{self, Unsafe};
use crate::listing::EmptyPages;
use crate::staged_uploads::sweep_staged_uploads;
use crate::{ETag, ListPage, Object, PutOutcome, Store, StoreBackend};

pub(crate) const PROBES_PREFIX: &str = "store/probes/";

const FIRST: Bytes = Bytes::from_static(b"first");
const SECOND: Bytes = Bytes::from_static(b"second");
const REFUSED: Bytes = Bytes::from_static(b"refused");

const MAX_READ_COUNT: usize = 8;
const CHECKSUM_ATTEMPT_COUNT: usize = 5;
pub(super) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const CHECKSUM_RETRY_DELAY: Duration = Duration::from_millis(100);
const CHECKSUM_RETEST_INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn test_store(
    client: &ShardClient,
    backend: &Arc<dyn StoreBackend>,
) -> Result<(), StartupFailure> {
    let store = &client.store;
    let prefix = format!("{PROBES_PREFIX}{:016x}/", client.runtime.random_u64());
    let keys = ["create", "update", "checksum", "list/a", "list/b", "list/c"]
        .map(|name| format!("{prefix}{name}"));
    try_join3(test_creation(store, &keys[0]), test_update(store, &keys[1]), async {
        // Its attempts are limited, so it starts once the store has answered.
        test_listing(store, &format!("{prefix}list/"), &keys[3..]).await?;
        test_checksum(client, backend, &keys[2]).await;
        Ok(())
    })
    .await?;
    Ok(store.delete(&keys).await?)
}

/// Unless the store refuses a damaged upload, starts a task that lasts as long as the runtime.
async fn test_checksum(client: &ShardClient, backend: &Arc<dyn StoreBackend>, key: &str) {
    let mut result = None;
    for _ in 0..CHECKSUM_ATTEMPT_COUNT {
        result = attempt_checksum_test(&client.runtime, &**backend, key).await;
        match result {
            Some(true) => return,
            Some(false) => break,
            None => client.runtime.sleep(CHECKSUM_RETRY_DELAY).await,
        }
    }
    tracing::warn!(
        store = client.name,
        "the store has not refused a damaged upload, so the server verifies each upload by its \
         ETag or by a read"
    );
    let (runtime, store) = (client.runtime.clone(), client.store.clone());
    let (backend, key) = (backend.clone(), key.to_owned());
    client.runtime.spawn_detached(async move {
        // Without a result the backend stages its uploads, which most stores do not need.
        while result.is_none() {
            runtime.sleep(CHECKSUM_RETEST_INTERVAL).await;
            result = attempt_checksum_test(&runtime, &*backend, &key).await;
            store.delete(std::slice::from_ref(&key)).await.ok();
        }
        sweep_staged_uploads(&runtime, &store).await;
    });
}

async fn attempt_checksum_test(
    runtime: &Runtime,
    backend: &dyn StoreBackend,
    key: &str,
) -> Option<bool> {
    runtime.timeout(ATTEMPT_TIMEOUT, backend.test_upload_checksum(key)).await.ok()?.ok()
}

/// `keys` are ascending. Single pages are read, since a listing that ignores its start never ends.
async fn test_listing(store: &Store, prefix: &str, keys: &[String]) -> Result<(), StartupFailure> {
    // Neither the order of creation nor its reverse is the order of the keys.
    create_object(store, &keys[1]).await?;
    try_join(create_object(store, &keys[2]), create_object(store, &keys[0])).await?;
    let (whole, rest) =
        try_join(list_probes(store, prefix, None), list_probes(store, prefix, Some(&keys[0])))
            .await?;
    let is_page_of = |page: &ListPage, keys: &[String]| {
        let count = if page.is_truncated { page.objects.len().max(1) } else { keys.len() };
        page.objects.iter().map(|object| &object.key).eq(keys.iter().take(count))
    };
    if !is_page_of(&whole, keys) {
        return Err(Unsafe("a LIST did not return the keys of completed PUTs in ascending order"));
    }
    if !is_page_of(&rest, &keys[1..]) {
        return Err(Unsafe("a LIST did not begin right after the key in `start-after`"));
    }
    Ok(())
}

async fn test_creation(store: &Store, key: &str) -> Result<(), StartupFailure> {
    let etag = create_object(store, key).await?;
    if read_probe(store, key)
        .await?
        .is_none_or(|object| object.bytes != FIRST || object.etag != etag)
    {
        return Err(Unsafe("a GET did not return the content and ETag of a completed PUT"));
    }
    match store.compare_and_swap(key, None, REFUSED).await? {
        PutOutcome::Applied(_) => Err(Unsafe("a PUT with `If-None-Match: *` replaced an object")),
        PutOutcome::Superseded(_) => Ok(()),
    }
}

async fn test_update(store: &Store, key: &str) -> Result<(), StartupFailure> {
    let first_etag = create_object(store, key).await?;
    if let PutOutcome::Superseded(_) =
        store.compare_and_swap(key, Some(&first_etag), SECOND).await?
    {
        return Err(Unsafe("a PUT with the current ETag in `If-Match` was refused"));
    }
    if read_probe(store, key).await?.is_none_or(|object| object.bytes != SECOND) {
        return Err(Unsafe("a GET did not return the content of a completed overwrite"));
    }
    match store.compare_and_swap(key, Some(&first_etag), REFUSED).await? {
        PutOutcome::Applied(_) => Err(Unsafe("a PUT with an old ETag in `If-Match` was applied")),
        PutOutcome::Superseded(_) => Ok(()),
    }
}

/// Repeats a LIST whose page is empty, since all callers tolerate a falsely empty one.
async fn list_probes(
    store: &Store,
    prefix: &str,
    start_after: Option<&str>,
) -> Result<ListPage, StartupFailure> {
    for _ in 1..MAX_READ_COUNT {
        let page = store.list_merged_page(prefix, start_after, EmptyPages::Trust).await?;
        if !page.objects.is_empty() {
            return Ok(page);
        }
    }
    Ok(store.list_merged_page(prefix, start_after, EmptyPages::Trust).await?)
}

/// Repeats a GET whose body no PUT has sent. That is a wrong response, and not a stale one.
async fn read_probe(store: &Store, key: &str) -> Result<Option<Object>, StartupFailure> {
    for _ in 1..MAX_READ_COUNT {
        let object = store.get(key).await?;
        if object.as_ref().is_none_or(|object| [FIRST, SECOND].contains(&object.bytes)) {
            return Ok(object);
        }
    }
    Ok(store.get(key).await?)
}

async fn create_object(store: &Store, key: &str) -> Result<ETag, StartupFailure> {
    match store.compare_and_swap(key, None, FIRST).await? {
        PutOutcome::Applied(etag) => Ok(etag),
        PutOutcome::Superseded(_) => Err(Unsafe("a PUT of a new key was refused")),
    }
}
