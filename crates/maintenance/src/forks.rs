//! Finds the forks of a volume by their own manifests, which outlast the loss of their pins.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use futures::{StreamExt, stream};
use snapdisk_catalog::{list_index, write_pin};
use snapdisk_format::VolumeId;
use snapdisk_format::catalog::Pin;
use snapdisk_format::manifest::VolumeState;
use snapdisk_records::{ObjectError, read_manifest};

use crate::Maintainer;
use crate::fork_index::ForkIndex;
use crate::pins::is_pin_stale;

const MAX_CONCURRENT_MANIFEST_READS: usize = 32;

impl Maintainer {
    /// Returns the pins that the forks of `parent` need, and possibly some that they once needed.
    /// Concurrent calls share a scan. An unreadable fork is protected only by its pin, so that one
    /// volume stops no other. A failed request sets `read_error`.
    pub(crate) async fn list_expected_pins(
        &self,
        parent: VolumeId,
        read_error: &mut Option<ObjectError>,
    ) -> Result<Vec<Pin>, ObjectError> {
        let ForkIndex { started_scan_count, latest_scan } = &self.fork_index;
        let arrival_number = started_scan_count.load(Ordering::SeqCst);
        let mut scan = latest_scan.lock().await;
        if scan.number <= arrival_number {
            let number = started_scan_count.fetch_add(1, Ordering::SeqCst) + 1;
            let mut ids =
                BTreeSet::from_iter(list_index(&self.store).await?.iter().map(|it| it.volume));
            scan.pins.retain(|id, _| ids.remove(id));
            let mut reads = stream::iter(ids)
                .map(|id| async move {
                    self.request_limiter.acquire_tokens(1).await;
                    read_manifest(&self.store, id).await
                })
                .buffer_unordered(MAX_CONCURRENT_MANIFEST_READS);
            while let Some(result) = reads.next().await {
                if let Err(error @ ObjectError::Store(_)) = result {
                    *read_error = Some(error);
                } else if let Some(child) =
                    result.ok().filter(|it| it.state != VolumeState::Creating)
                {
                    let pin = child.origin.filter(|_| !is_pin_stale(&child)).map(|origin| Pin {
                        parent: origin.volume,
                        snapshot: origin.snapshot,
                        child: child.id,
                    });
                    scan.pins.insert(child.id, pin);
                }
            }
            scan.number = number;
        }
        Ok(scan.pins.values().flatten().filter(|pin| pin.parent == parent).copied().collect())
    }

    /// Rewrites the missing `pin` if its child references an inherited segment. Returns the loss
    /// that it has repaired, if any.
    pub(crate) async fn rewrite_required_pin(
        &self,
        pin: Pin,
    ) -> Result<Option<ObjectError>, ObjectError> {
        // Another collector may have removed the pin for a later manifest.
        let child = read_manifest(&self.store, pin.child).await?;
        if is_pin_stale(&child)
            || self.read_usage(&child).await?.keys().all(|segment| segment.volume == pin.child)
        {
            return Ok(None);
        }
        write_pin(&self.store, pin).await?;
        Ok(Some(ObjectError::Missing { key: pin.get_key() }))
    }
}
