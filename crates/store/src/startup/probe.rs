//! Tests the store properties that fencing and garbage collection depend on.

use bytes::Bytes;
use futures::future::try_join;

use super::ShardClient;
use super::StartupFailure::{self, Unsafe};
use crate::{ETag, PutOutcome, Store};

const FIRST: Bytes = Bytes::from_static(b"first");
const SECOND: Bytes = Bytes::from_static(b"second");
const REFUSED: Bytes = Bytes::from_static(b"refused");

pub(super) async fn test_store(client: &ShardClient) -> Result<(), StartupFailure> {
    let store = &client.store;
    let prefix = format!("store/probes/{:016x}/", client.runtime.random_u64());
    let keys = ["create", "update"].map(|name| format!("{prefix}{name}"));
    try_join(test_creation(store, &prefix, &keys[0]), test_update(store, &keys[1])).await?;
    Ok(store.delete(&keys).await?)
}

async fn test_creation(store: &Store, prefix: &str, key: &str) -> Result<(), StartupFailure> {
    let etag = create_object(store, key).await?;
    let (object, listing) = try_join(store.get(key), store.list_all(prefix, None)).await?;
    if object.is_none_or(|object| object.bytes != FIRST || object.etag != etag) {
        return Err(Unsafe("a GET did not return the content and ETag of a completed PUT"));
    }
    if !listing.iter().any(|object| object.key == key) {
        return Err(Unsafe("a LIST did not include the key of a completed PUT"));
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
    if store.get(key).await?.is_none_or(|object| object.bytes != SECOND) {
        return Err(Unsafe("a GET did not return the content of a completed overwrite"));
    }
    match store.compare_and_swap(key, Some(&first_etag), REFUSED).await? {
        PutOutcome::Applied(_) => Err(Unsafe("a PUT with an old ETag in `If-Match` was applied")),
        PutOutcome::Superseded(_) => Ok(()),
    }
}

async fn create_object(store: &Store, key: &str) -> Result<ETag, StartupFailure> {
    match store.compare_and_swap(key, None, FIRST).await? {
        PutOutcome::Applied(etag) => Ok(etag),
        PutOutcome::Superseded(_) => Err(Unsafe("a PUT of a new key was refused")),
    }
}
