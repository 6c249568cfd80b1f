//! A GET that keeps failing returns its share of a fetch budget once another volume waits for it.
//! Its readers wait for the store with a GET of one byte, which needs no budget.

use std::time::Duration;

use futures::FutureExt;
use snapdisk_format::{Location, keys};
use snapdisk_records::ObjectError;
use snapdisk_runtime::FairPermit;
use snapdisk_store::Operation;

use super::ObjectCache;
use super::extent::Extent;
use super::fetch::{FetchKind, FetchResult};
use super::request_monitor::READ_STALL_TIMEOUT;

const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(250);

impl ObjectCache {
    /// Awaits `get`, which reads `extent` and holds `permit`.
    pub(super) async fn cancel_blocking_get(
        &self,
        extent: Location,
        permit: &FairPermit,
        get: impl Future<Output = Result<Extent, ObjectError>>,
    ) -> FetchResult {
        let (runtime, store) = (&self.shared.runtime, &self.shared.store);
        // Only failures count, since a GET on a slow link must end. In an outage of the whole
        // store, no other GET could use the budget.
        let is_stalled = || {
            let key = keys::get_object_key(extent.object);
            store.get_stall_duration(Operation::Get, &key, runtime.now()) >= READ_STALL_TIMEOUT
                && store.has_responded_within(READ_STALL_TIMEOUT)
        };
        let mut get = std::pin::pin!(get);
        loop {
            if let Ok(result) = runtime.timeout(STALL_CHECK_INTERVAL, &mut get).await {
                return result.map(Some);
            }
            if permit.is_blocking_others() && is_stalled() {
                runtime.mark_coverage("stalled_fetch_cancelled");
                return Ok(None);
            }
        }
    }

    /// Returns the result of `first_attempt`, or fetches `extent` again once the store serves it.
    pub(super) async fn repeat_stalled_fetch(
        &self,
        extent: Location,
        first_attempt: impl Future<Output = FetchResult>,
    ) -> Result<Extent, ObjectError> {
        let mut result = first_attempt.await?;
        loop {
            if let Some(fetched) = result {
                return Ok(fetched);
            }
            let repeat = async {
                self.get_extent(Location { length: 1, ..extent }, FetchKind::Demand).await?;
                self.try_fetch(extent).await
            };
            // Boxed, since each uncached read contains this future.
            result = repeat.boxed().await?;
        }
    }
}
