//! Tests whether this process can reach the shard of a request that keeps failing.

use std::time::Duration;

use bytes::Bytes;

use super::Store;
use crate::{PutCondition, RequestError};

/// Exceeds one packet, since a path may drop only large ones.
static PROBE_BODY: [u8; 4096] = [0; 4096];
const DELETION_TIMEOUT: Duration = Duration::from_secs(60);

impl Store {
    /// Returns the key of a request that has failed for a while, and again since the last call.
    pub fn take_failing_key(&self) -> Option<String> {
        self.0.health.take_failing_key()
    }

    /// Writes and reads an object on the shard of `key`, with no queue, retry or timeout.
    pub async fn probe_path(&self, key: &str) -> Result<(), RequestError> {
        let (backend, probe_key) = (&self.0.backend, self.get_path_probe_key(key));
        backend.put(&probe_key, Bytes::from_static(&PROBE_BODY), PutCondition::Always).await?;
        let result = backend.get(&probe_key, None).await;
        result.err().filter(RequestError::is_failure).map_or(Ok(()), Err)
    }

    /// Deletes the object of [`Self::probe_path`] in the background.
    pub fn delete_path_probe(&self, key: &str) {
        let (store, keys) = (self.clone(), [self.get_path_probe_key(key)]);
        self.0.runtime.spawn_detached(async move {
            drop(store.0.runtime.timeout(DELETION_TIMEOUT, store.delete(&keys)).await);
        });
    }

    /// All servers use the same object, so one that reaches the shard deletes it for the others.
    fn get_path_probe_key(&self, key: &str) -> String {
        (0_u64..)
            .map(|index| format!("probes/path-{index}/{key}"))
            .find(|probe_key| self.get_shard_index(probe_key) == self.get_shard_index(key))
            .expect("the range of indexes is unbounded")
    }
}
