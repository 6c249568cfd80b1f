//! Decides whether a volume's last loss of writes precedes a request, by comparing a lower bound on
//! the age of the loss with an upper bound on the age of the request.

use std::time::Duration;

use async_trait::async_trait;
use snapdisk_format::manifest::write_loss::{WriteLoss, WriteLossId};
use snapdisk_format::manifest::{Manifest, SnapshotKind, VolumeState};
use snapdisk_model::{CatalogError, MAX_REQUEST_DELAY};
use snapdisk_records::Versioned;
use snapdisk_runtime::{Instant, Runtime};

/// A call that ends an attachment with a loss replies this late, so that the loss is older than the
/// caller's next request despite the margin for clock drift.
pub const LOSS_REPLY_DELAY: Duration = Duration::from_millis(250);
/// The tolerated difference between the wall clocks of two servers.
const MAX_WALL_CLOCK_SKEW: Duration = Duration::from_secs(60);

#[async_trait]
pub trait WriteLossSource: Send + Sync {
    /// Returns the last loss with its current age, which only the owner knows. A volume without an
    /// owner gets one.
    async fn query_last_loss(
        &self,
        manifest: &Versioned<Manifest>,
    ) -> Result<WriteLoss, CatalogError>;

    /// Returns an upper bound on the pauses that this server's clock has omitted after `since`.
    async fn measure_clock_stops(&self, since: Instant) -> Result<Duration, CatalogError>;
}

/// The earliest time at which the first attempt of a request can have been sent.
#[derive(Clone, Copy)]
pub struct RequestStart {
    received_at: Instant,
    age_when_received: Duration,
}

impl RequestStart {
    pub fn new(runtime: &Runtime, request_age: Duration) -> Self {
        Self { received_at: runtime.now(), age_when_received: request_age }
    }

    /// Returns the age that an event must exceed at `now` to precede the request.
    pub fn get_max_age(self, now: Instant) -> Duration {
        add_drift_margin(self.age_when_received.saturating_add(now - self.received_at))
    }

    /// Adds the pauses that this server's clock has omitted. The result is valid for the losses
    /// whose ages were read before this call.
    pub async fn add_clock_stops(self, source: &dyn WriteLossSource) -> Result<Self, CatalogError> {
        let sent_at = Instant(self.received_at.0.saturating_sub(self.age_when_received));
        let stop_duration = source.measure_clock_stops(sent_at).await?;
        Ok(Self { age_when_received: self.age_when_received.saturating_add(stop_duration), ..self })
    }

    /// Reports whether the request certainly follows the last loss of `manifest`.
    pub async fn follows_last_loss(
        self,
        runtime: &Runtime,
        source: &dyn WriteLossSource,
        manifest: &Versioned<Manifest>,
    ) -> Result<bool, CatalogError> {
        let mut loss = manifest.last_write_loss;
        if loss.get_id() == WriteLossId::None {
            return Ok(true);
        }
        let mut start = self.add_clock_stops(source).await?;
        if !loss.is_older_than(start.get_max_age(runtime.now())) {
            loss = source.query_last_loss(manifest).await?;
            let queried_at = runtime.now();
            start = self.add_clock_stops(source).await?;
            // A replaced owner may answer, and does not know of the loss that it has caused.
            return Ok(loss.get_id() == manifest.last_write_loss.get_id()
                && loss.is_older_than(start.get_max_age(queried_at)));
        }
        Ok(true)
    }
}

/// The margin exceeds the drift between the clocks that measure the ages of a request and a loss.
pub(crate) fn add_drift_margin(age: Duration) -> Duration {
    age.saturating_add(age / 8)
}

/// Reports whether the recorded age of the last loss refuses a caller who proves no age. Such a
/// volume needs an owner, because only an owner increases that age.
pub fn has_recent_write_loss(manifest: &Manifest) -> bool {
    manifest.state == VolumeState::Ready
        && !manifest.last_write_loss.is_older_than(MAX_REQUEST_DELAY * 3 / 2)
}

/// Returns the volume's last loss if a loss can precede its newest scheduled snapshot. The age in the
/// result is a lower bound for all losses before that snapshot.
pub fn find_scheduled_snapshot_loss(manifest: &Manifest, unix_time: Duration) -> Option<WriteLoss> {
    let mut loss = manifest.last_write_loss;
    let newest =
        manifest.iterate_visible_snapshots().rfind(|it| it.kind == SnapshotKind::Scheduled)?;
    let dating_snapshot = match newest.last_loss {
        Some(WriteLossId::None) => return None,
        None if loss.get_id() == WriteLossId::None => return None,
        // Format version 3 stores no identifier, so the last loss may precede the snapshot.
        None => Some(newest),
        Some(id) if id == loss.get_id() && has_recent_write_loss(manifest) => None,
        // No owner measures the age of a superseded loss, or that of an idle volume's old loss. The
        // first snapshot after such a loss dates it.
        id => manifest.snapshots.iter().find(|it| it.last_loss == id),
    };
    if let Some(snapshot) = dating_snapshot {
        let age = unix_time.saturating_sub(Duration::from_secs(snapshot.created_at_unix_seconds));
        loss.add_age(age.saturating_sub(MAX_WALL_CLOCK_SKEW).saturating_sub(loss.get_min_age()));
    }
    Some(loss)
}
