//! The handover of an attachment to an incoming gateway. `models/handover.pml` is a model of it.
//!
//! The source gateway takes no part. It acknowledges a write only after an owner has applied it, so an
//! owner without a pending replay has all such writes, and the CAS fails for a replaced owner.

use std::convert::Infallible;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdisk_format::export::EndpointId;
use snapdisk_format::manifest::{Attachment, GatewayPosition, HandoverSource, Manifest};
use snapdisk_format::{AttachmentId, Epoch, ExportToken, Feature};
use snapdisk_runtime::Instant;

use super::attachment::update_latest_attachment;
use super::state::State;
use super::{GatewayEndpoint, Volume, VolumeError};

/// Below a gateway's `call_timeout`, so that its repeated calls do not accumulate. A forwarded call
/// outlives its caller, which may have withdrawn it meanwhile.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A write of the source counts as later if it follows the waiting write by more than the uncertainty
/// of that write's arrival, or by more than this.
const MAX_ORDER_TOLERANCE: Duration = Duration::from_secs(1);

/// The time since a gateway's last write in `epoch` or before it. Its transit only makes it too short.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GatewayWriteAge {
    epoch: Epoch,
    age: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HandoverCondition {
    Always,
    /// The source has not written since the incoming gateway's write arrived.
    SourceIdleSince {
        /// The arrival by the owner's clock, which is too late for a copy that was delayed in transit.
        time: Instant,
        /// A lower bound for that arrival, which no delay makes too late.
        earliest_time: Instant,
        /// The write may have arrived this much after `time`.
        uncertainty: Duration,
        /// The arrival by the gateway's clock, which is equal in all copies of a call.
        arrived_at: Duration,
        /// The gateway knew of the source's end before that arrival.
        follows_source_end: bool,
    },
    /// The source has detached, and no second incoming gateway was connected at that time.
    SoleIncomingGateway,
    Never,
}

impl HandoverCondition {
    fn check_state(
        self,
        state: &State,
        incoming: AttachmentId,
        now: Instant,
    ) -> Result<(), VolumeError> {
        let refused_arrival = state.get_refused_arrival(incoming);
        match self {
            // A forwarder of format version 4 drops the trigger, so this can be the copy of a call that
            // is refused or undecided. The gateway repeats it, also on the owner.
            Self::Always if state.has_seen_handover_trigger(incoming) => {
                Err(VolumeError::HandoverTriggerMissing)
            }
            Self::Always => Ok(()),
            // The gateway has withdrawn this call or taken its refusal as final, whatever `time` is.
            Self::SourceIdleSince { arrived_at, .. } if Some(arrived_at) <= refused_arrival => {
                Err(VolumeError::SourceContinued)
            }
            Self::SourceIdleSince { follows_source_end: true, .. }
                if state.get_manifest().attachment.is_none() =>
            {
                Ok(())
            }
            Self::SourceIdleSince { time, earliest_time, uncertainty, .. } => {
                let tolerance = uncertainty.min(MAX_ORDER_TOLERANCE);
                let has_written_since =
                    |time| state.get_last_gateway_write() > Some(time + tolerance);
                if !has_written_since(earliest_time) {
                    Ok(())
                } else if !has_written_since(time) {
                    Err(VolumeError::HandoverCallDelayed)
                } else if state.is_write_report_expected(now) {
                    // The source's own report can show that its last write was earlier.
                    Err(VolumeError::ReplayPending)
                } else {
                    Err(VolumeError::SourceContinued)
                }
            }
            Self::SoleIncomingGateway if state.is_detach_uncontended() => Ok(()),
            Self::SoleIncomingGateway | Self::Never => Err(VolumeError::HandoverDeferred),
        }
    }
}

impl Volume {
    /// Replaces the attachment `source` by `id`, and succeeds without an effect if that is the current
    /// one. Fails with [`VolumeError::AttachmentEnded`] if anything else has followed `source`.
    pub async fn hand_over_attachment(
        &self,
        source: HandoverSource,
        id: AttachmentId,
        holder: String,
        endpoint: EndpointId,
        condition: HandoverCondition,
    ) -> Result<(), VolumeError> {
        if self.get_manifest().find_attachment(source.attachment).is_some() {
            let save = self.save_source_writes(source.attachment);
            let result = self.0.context.runtime.timeout(PREPARATION_TIMEOUT, save).await;
            result.unwrap_or(Err(VolumeError::HandoverTimeout))?;
        }
        let clock = self.0.context.runtime.clone();
        let check = move |state: &State| {
            let manifest = state.get_manifest();
            match manifest.find_attachment(source.attachment) {
                _ if !source.accepts_sector_size(manifest.sector_size) => {
                    Err(VolumeError::AttachmentEnded)
                }
                Some(_) if state.is_replay_pending() => Err(VolumeError::ReplayPending),
                Some(_) => Ok(()),
                None if source
                    .is_detached_from(manifest, state.get_applied_position().sequence) =>
                {
                    Ok(())
                }
                None => Err(VolumeError::AttachmentEnded),
            }?;
            condition.check_state(state, id, clock.now())
        };
        self.run_serialized(async move |volume| {
            if volume.get_manifest().find_attachment(id).is_some() {
                return Ok(());
            }
            let (runtime, state) = (&volume.0.context.runtime, &volume.0.state);
            let edit = |manifest: &mut Manifest| {
                if manifest.attachment.is_some() {
                    if volume.0.context.store.is_feature_active(Feature::EarlierHandovers) {
                        manifest.clean_ends.archive_last_handover();
                    }
                    manifest.clean_ends.last_handover =
                        state.read(State::get_applied_position).gateway;
                }
                if source.sector_size.is_requested() || manifest.sector_size.get_size().is_none() {
                    manifest.sector_size = source.sector_size;
                }
                let position =
                    GatewayPosition { attachment: id, write_number: 0, write_hash: None };
                let attachment = Attachment::new(position, holder.clone());
                let token = ExportToken(runtime.random_u64());
                manifest.replace_attachment(Some(attachment), true, token);
                // The incoming gateway has already published the name that this salt gives.
                let endpoint = GatewayEndpoint { id: endpoint, needs_new_export_name: true };
                update_latest_attachment(manifest, None, Some(endpoint));
                if let Some(latest) = &mut manifest.latest_attachment {
                    latest.name_salt = volume.compute_handover_name_salt(id);
                }
                Ok::<_, Infallible>(())
            };
            // The log has the source's writes, so the pause lasts one CAS for any number of dirty blocks.
            let commit_without_checkpoint = async {
                if !state.read(are_writes_durable) || volume.get_manifest().attachment.is_none() {
                    return Ok(None);
                }
                let next = volume.get_manifest().value.clone();
                volume.swap_manifest(next, None, edit).await.map(Some)
            };
            let commit = async {
                if volume.run_paused(&check, commit_without_checkpoint).await?.is_none() {
                    // The source still writes, or has detached. Under the manifest lock, a wait for the
                    // log would block a release for a whole outage of the log's shard.
                    runtime.mark_coverage("handover_with_checkpoint");
                    let Ok(()) = volume.checkpoint_exclusively(&check, edit).await?;
                }
                Ok(())
            };
            let result = commit.await;
            if result == Err(VolumeError::SourceContinued)
                && let HandoverCondition::SourceIdleSince { arrived_at, .. } = condition
            {
                state.update(|state| state.record_handover_refusal(id, arrived_at));
            }
            result?;
            volume.log_handover(source.attachment, id, &holder);
            Ok(())
        })
        .await
    }

    /// Makes this owner refuse [`HandoverCondition::Always`] for the incoming gateway `id`.
    pub fn record_handover_trigger(&self, id: AttachmentId) {
        self.0.state.update(|state| state.record_handover_trigger(id));
    }

    /// Two owners, which may be of different releases, must agree on it: one answers the attach of the
    /// incoming gateway `id`, and one commits its handover.
    pub fn compute_handover_name_salt(&self, id: AttachmentId) -> u64 {
        match self.0.context.store.is_feature_active(Feature::HandoverNameDigest) {
            true => id.compute_digest().0,
            false => id.0,
        }
    }

    /// Returns a lower bound for the time since the last write of any gateway.
    pub fn get_gateway_idle_time(&self) -> Duration {
        let idle_start = self.0.state.read(State::get_gateway_idle_start);
        self.0.context.runtime.now() - idle_start
    }

    /// Returns the time since the last write of a gateway, if that is known. Call it after the release.
    pub fn export_gateway_write_age(&self) -> Option<GatewayWriteAge> {
        let get_time =
            |state: &State| state.get_last_gateway_write().filter(|_| !state.is_replay_pending());
        let age = self.0.context.runtime.now() - self.0.state.read(get_time)?;
        Some(GatewayWriteAge { epoch: self.get_manifest().epoch, age })
    }

    /// Corrects the manifest's age, which omits the time without an owner.
    pub fn import_gateway_write_age(&self, export: GatewayWriteAge, received_at: Instant) {
        if export.epoch.0.checked_add(1) == Some(self.get_manifest().epoch.0) {
            let time = Instant(received_at.0.saturating_sub(export.age));
            self.0.state.update(|state| state.narrow_inherited_gateway_write(time));
        }
    }

    /// Lets the next owner refuse a write that has waited in an incoming gateway since before this commit.
    pub(super) fn copy_gateway_idle_time(&self, manifest: &mut Manifest) {
        let context = &self.0.context;
        if context.store.is_feature_active(Feature::GatewayIdleTime) {
            let written_at = self.0.state.read(State::get_last_gateway_write);
            manifest.gateway_idle_milliseconds =
                written_at.map(|time| (context.runtime.now() - time).as_millis() as u64);
        }
    }

    fn log_handover(&self, source: AttachmentId, attachment: AttachmentId, holder: &str) {
        let (volume, name) = (self.0.id, &self.get_manifest().name);
        let [source, attachment] = [source, attachment].map(AttachmentId::compute_digest);
        tracing::info!(%volume, name, %source, %attachment, holder, "an attachment was handed over");
    }

    /// Waits for the replay of `source`, and then until the writes that it has sent so far are durable.
    /// It also writes the manifest, since the handover's CAS could not be withdrawn in an outage.
    async fn save_source_writes(&self, source: AttachmentId) -> Result<(), VolumeError> {
        let state = &self.0.state;
        let is_ready = |state: &State| {
            state.check_not_ended().is_err()
                || !state.is_replay_pending()
                || state.get_manifest().find_attachment(source).is_none()
        };
        state.read_when(|state| is_ready(state).then_some(())).await;
        let flush =
            |state: &mut State| state.check_not_ended().map(|()| state.flush_applied_writes());
        let sequence = state.update(flush)?;
        let deadline = self.0.context.runtime.now() + PREPARATION_TIMEOUT;
        let probe = self.run_serialized(async move |volume| {
            // The calls of a long outage queue for the lock.
            if volume.0.context.runtime.now() > deadline {
                return Err(VolumeError::HandoverTimeout);
            }
            match volume.get_manifest().find_attachment(source) {
                Some(_) => volume.rewrite_manifest().await,
                None => Ok(()),
            }
        });
        futures::join!(state.wait_until_durable(sequence), probe).1
    }
}

fn are_writes_durable(state: &State) -> bool {
    state.get_durable_position().sequence == state.get_applied_position().sequence
}
