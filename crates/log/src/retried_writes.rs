//! Writes to the store that are repeated until they succeed.

use std::fmt::Display;
use std::time::Duration;

use snapdisk_format::envelope::Record;
use snapdisk_runtime::Runtime;
use snapdisk_store::{ETag, PutOutcome, Store};

const REJECTION_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Repeats a write that cannot be cancelled, because an earlier attempt may still be applied.
/// The store retries transient faults itself, so an error here needs an operator.
pub async fn retry_write<T, E: Display, F: Future<Output = Result<T, E>>>(
    runtime: &Runtime,
    write: impl Fn() -> F,
) -> T {
    loop {
        match write().await {
            Ok(output) => return output,
            Err(error) => {
                tracing::error!(%error, "a write to the store failed and will be retried")
            }
        }
        runtime.sleep(REJECTION_RETRY_DELAY).await;
    }
}

/// Stores `value` under a `key` that only one log writes. `etag` is that of the previous value, and
/// merely stops the late duplicate of an earlier one.
pub(crate) async fn overwrite_owned_record(
    runtime: &Runtime,
    store: &Store,
    key: &str,
    mut etag: Option<ETag>,
    value: &impl Record,
) -> ETag {
    loop {
        let swap = || store.compare_and_swap(key, etag.as_ref(), value.encode(key));
        match retry_write(runtime, swap).await {
            PutOutcome::Applied(etag) => return etag,
            PutOutcome::Superseded(object) => etag = object.map(|object| object.etag),
        }
    }
}
