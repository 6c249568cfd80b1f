//! A large read that waits for a shard that is down returns its memory once another volume needs it.
//! It starts again later.

use std::time::Duration;

use snapdisk_block::{Output, Query};
use snapdisk_format::keys::get_manifest_key;
use snapdisk_runtime::TenantId;
use snapdisk_volume::volume::VolumeError;

use super::budgets::attach_reservation;
use super::{Export, ExportResources};

const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const OUTAGE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The read may have waited for something else than that shard.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

impl Export {
    /// The caller holds the memory of `query` until its reply has been sent.
    pub(super) async fn run_large_read(&self, query: Query) -> Result<Output, VolumeError> {
        let ExportResources { runtime, read_budget, .. } = &*self.resources;
        let mut extension = None;
        loop {
            // As another tenant, since the volume's own permits would exclude it from the headroom.
            let permit = match extension {
                Some(_) => Some(read_budget.reserve(TenantId(!self.volume.0), query.length).await),
                None => None,
            };
            tokio::select! {
                biased;
                output = self.run_query(query) => {
                    return Ok(attach_reservation(output?, permit.zip(extension)));
                }
                () = self.wait_until_blocking_others() => drop(permit),
            }
            runtime.mark_coverage("stalled_read_returned_memory");
            extension.get_or_insert_with(|| read_budget.extend_capacity(query.length));
            let outage_end = async {
                while self.has_shard_outage() {
                    runtime.sleep(OUTAGE_POLL_INTERVAL).await;
                }
            };
            tokio::select! {
                biased;
                error = self.wait_until_ended() => return Err(error),
                _ = runtime.timeout(RETRY_INTERVAL, outage_end) => {}
            }
        }
    }

    async fn wait_until_blocking_others(&self) {
        let ExportResources { runtime, read_budget, .. } = &*self.resources;
        loop {
            runtime.sleep(STALL_CHECK_INTERVAL).await;
            if read_budget.is_blocked_by(TenantId(self.volume.0)) && self.has_shard_outage() {
                return;
            }
        }
    }

    /// Returns whether the shard of the volume is down, or that of a fork's source.
    fn has_shard_outage(&self) -> bool {
        let store = &self.resources.store;
        let origin = self.get_session().and_then(|it| it.get_volume().get_manifest().origin);
        [self.volume].into_iter().chain(origin.map(|origin| origin.volume)).any(|volume| {
            store.get_shard_outage(store.get_shard_index(&get_manifest_key(volume))).is_some()
        })
    }
}
