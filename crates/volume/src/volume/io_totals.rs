//! The cumulative counts of a volume's requests. Each commit of its manifest stores them.

use std::time::Duration;

use snapdisk_format::Feature;
use snapdisk_format::manifest::{IoTotals, Manifest};

use super::{UpdateKind, Volume};

/// A tenant's volume whose manifest has had no commit in one whole interval gets one for its counts.
const SAVE_INTERVAL: Duration = Duration::from_secs(5 * 60);

impl Volume {
    pub fn record_io(&self, counts: IoTotals) {
        *self.0.io_totals.lock() += counts;
    }

    /// Returns false, and counts nothing, once the release has taken the counts.
    pub(super) fn record_io_before_release(&self, counts: IoTotals) -> bool {
        self.0
            .state
            .read(|state| (!state.is_release_sent()).then(|| self.record_io(counts)).is_some())
    }

    /// Includes the requests that no commit has stored yet.
    pub fn get_io_totals(&self) -> IoTotals {
        *self.0.io_totals.lock()
    }

    /// A server of the previous release would drop the counts.
    pub(super) fn copy_io_totals(&self, manifest: &mut Manifest) {
        if self.0.context.store.is_feature_active(Feature::Tenants) {
            self.0.state.read(|state| {
                manifest.io_totals = self.get_io_totals();
                if let Some(attachment) = &mut manifest.attachment
                    && state
                        .get_manifest()
                        .find_attachment(attachment.position.attachment)
                        .is_some()
                {
                    attachment.reported_flush_count = state.get_reported_flush_count();
                }
            });
        }
    }

    /// Bounds the reads that a crash omits from a volume that is not written.
    pub(super) async fn save_io_totals_periodically(&self) {
        while self.get_manifest().tenant.is_some() {
            let version = self.get_manifest().version;
            self.0.context.runtime.sleep(SAVE_INTERVAL).await;
            let (manifest, io_totals) = (self.get_manifest(), self.get_io_totals());
            if manifest.version == version && manifest.io_totals != io_totals {
                let edit = move |manifest: &mut Manifest| {
                    manifest.io_totals = io_totals;
                    Ok::<_, std::convert::Infallible>(())
                };
                if let Err(error) = Box::pin(self.update_manifest(UpdateKind::Metadata, edit)).await
                {
                    tracing::warn!(volume = %self.0.id, %error, "cannot store the counts of requests");
                }
            }
        }
    }
}
