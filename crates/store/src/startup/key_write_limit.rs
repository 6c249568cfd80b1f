//! Detects a store that allows one write a second to each key, as Cloudflare R2 does.

use bytes::Bytes;
use snapdisk_runtime::Runtime;

use super::probe::PROBES_PREFIX;
use super::{Shard, ShardClient};
use crate::{PutCondition, RequestError};

/// A store that throttles 30% of all writes throttles this many overwrites in a row once in 1,400 starts.
const ROUND_COUNT: usize = 6;

/// Returns whether `shard` accepts new keys, but throttles each overwrite that follows at once.
pub async fn has_key_write_limit(runtime: &Runtime, shard: &Shard) -> bool {
    let store = ShardClient::new(runtime, shard).store;
    let (mut keys, mut throttled_count) = (Vec::new(), 0);
    // The other rounds replace those whose overwrite has failed for another reason.
    while throttled_count < ROUND_COUNT && keys.len() < 2 * ROUND_COUNT {
        let key = format!("{PROBES_PREFIX}{:016x}/overwrite", runtime.random_u64());
        // The start-up test reports a rejection.
        if store.put_hint(&key, Bytes::new()).await.is_err() {
            break;
        }
        let overwrite = shard.backend.put(&key, Bytes::new(), PutCondition::Always);
        let result = runtime.timeout(super::probe::ATTEMPT_TIMEOUT, overwrite).await;
        keys.push(key);
        match result {
            Ok(Ok(_)) => break,
            Ok(Err(RequestError::Throttled)) => throttled_count += 1,
            _ => {}
        }
    }
    store.delete(&keys).await.ok();
    throttled_count == ROUND_COUNT
}
