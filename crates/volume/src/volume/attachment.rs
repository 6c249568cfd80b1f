//! The start and end of a gateway's exclusive use of a volume.

use std::convert::Infallible;
use std::time::Duration;

use snapdisk_catalog::record_request;
use snapdisk_format::export::{EndpointId, LatestAttachment};
use snapdisk_format::manifest::{Attachment, GatewayPosition, Manifest};
use snapdisk_format::{AttachmentId, ExportToken, Feature, WriteSequence};
use snapdisk_model::RequestId;
use snapdisk_records::{RequestArchive, may_be_archived};

use super::checkpoint::keep_manifest;
use super::state::{GatewayAbsence, State};
use super::{Volume, VolumeError};

/// A running gateway that can reach its owner reconnects within a second.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// The time that a gateway may need to find a new owner, if its first calls get no answer.
const OWNER_SEARCH_TIMEOUT: Duration = Duration::from_secs(25);

/// The users that an attach or a requested detach may displace. It is checked in their commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Displacement {
    None,
    /// The gateway, if this absence has not ended.
    AbsentGateway(GatewayAbsence),
    Any,
}

impl From<bool> for Displacement {
    fn from(is_forced: bool) -> Self {
        if is_forced { Self::Any } else { Self::None }
    }
}

impl Displacement {
    fn is_permitted(self, state: &State) -> bool {
        match self {
            Self::None => false,
            Self::AbsentGateway(absence) => state.get_gateway_absence() == Some(absence),
            Self::Any => true,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct GatewayEndpoint {
    pub id: EndpointId,
    /// The endpoint's clients may not have seen all writes of the last attachment.
    pub needs_new_export_name: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DetachKind {
    /// By the gateway itself on its latest link, once the volume has all its writes.
    Clean { attachment: AttachmentId, link_number: u64 },
    /// Ends this attachment, whose gateway may hold writes that the volume lacks.
    Forced(AttachmentId),
    /// Like `Forced`, but a resumed gateway can reverse it. Fails if this absence has ended.
    Expired(GatewayAbsence),
    /// Like `Forced`, unless the request has been refused. The request is recorded.
    Requested(AttachmentId, RequestId, Displacement),
}

impl Volume {
    /// Starts an attachment, and succeeds without an effect if it is the current one.
    ///
    /// An attachment changes the token, so `expected_token` keeps a delayed duplicate of this call
    /// from reviving one that has ended. A refusal because of plain writers is final once
    /// `id` is recorded as a refused request.
    pub async fn attach(
        &self,
        id: AttachmentId,
        holder: String,
        endpoint: Option<GatewayEndpoint>,
        expected_token: ExportToken,
        displacement: impl Into<Displacement>,
    ) -> Result<(), VolumeError> {
        let (displacement, runtime) = (displacement.into(), self.0.context.runtime.clone());
        let check = move |state: &State| {
            let force = displacement.is_permitted(state);
            match &state.get_manifest().attachment {
                Some(current) if !force => {
                    Err(VolumeError::Attached { holder: current.holder.clone() })
                }
                _ if state.get_manifest().token != expected_token => {
                    Err(VolumeError::TokenMismatch)
                }
                _ if state.get_reservation_end(runtime.now()).is_some() && !force => {
                    Err(VolumeError::HandoverExpected)
                }
                _ if state.has_plain_writer() && !force => Err(VolumeError::InUse),
                _ => check_not_refused(state, RequestId(id.0)),
            }?;
            state.connections.check_absent_connections(|it| it.has_written && !force)
        };
        self.run_serialized(async move |volume| {
            if volume.is_attached(id) {
                return Ok(());
            }
            let (store, manifest) = (&volume.0.context.store, volume.get_manifest());
            let archive = RequestArchive { store, scope: &manifest.name };
            if may_be_archived(&manifest, RequestId(id.0))
                && archive.find_request(id.0).await?.is_some()
            {
                return Err(VolumeError::AlreadyRefused);
            }
            let position = GatewayPosition { attachment: id, write_number: 0, write_hash: None };
            volume
                .replace_attachment(
                    check,
                    Some((Attachment::new(position, holder), endpoint)),
                    DetachKind::Forced(id),
                )
                .await
        })
        .await
    }

    /// Ends an attachment. Fails with [`VolumeError::AttachmentEnded`] if it is not the current one.
    pub async fn detach(&self, kind: DetachKind) -> Result<(), VolumeError> {
        let (DetachKind::Clean { attachment: id, .. }
        | DetachKind::Forced(id)
        | DetachKind::Expired(GatewayAbsence { attachment: id, .. })
        | DetachKind::Requested(id, ..)) = kind;
        self.run_serialized(async move |volume| {
            if !volume.is_attached(id) {
                if matches!(kind, DetachKind::Requested(..))
                    && volume.get_manifest().find_expired_attachment(id).is_some()
                {
                    let next = Manifest {
                        expired_attachment: None,
                        ..volume.get_manifest().value.clone()
                    };
                    let Ok(()) = volume.swap_manifest(next, None, keep_manifest).await?;
                }
                return Err(VolumeError::AttachmentEnded);
            }
            let check = |state: &State| match kind {
                DetachKind::Clean { .. } if state.is_replay_pending() => {
                    Err(VolumeError::ReplayPending)
                }
                DetachKind::Clean { link_number, .. } => state.check_link(link_number),
                DetachKind::Requested(_, _, displacement) if !displacement.is_permitted(state) => {
                    Err(VolumeError::InUse)
                }
                DetachKind::Requested(_, request_id, _) => check_not_refused(state, request_id),
                DetachKind::Expired(absence) if state.get_gateway_absence() != Some(absence) => {
                    Err(VolumeError::InUse)
                }
                DetachKind::Forced(_) | DetachKind::Expired(_) => Ok(()),
            };
            volume.replace_attachment(check, None, kind).await
        })
        .await
    }

    /// Continues the expired attachment `id`, and succeeds without an effect if it is the current one.
    /// Fails with [`VolumeError::AttachmentEnded`] if the volume has changed since the expiry.
    pub async fn reverse_expiry(&self, id: AttachmentId) -> Result<(), VolumeError> {
        let check = move |state: &State| {
            let applied_sequence = state.get_applied_position().sequence;
            let is_reversible = state.get_manifest().is_expiry_reversible(id, applied_sequence);
            is_reversible.then_some(()).ok_or(VolumeError::AttachmentEnded)
        };
        self.run_serialized(async move |volume| {
            if volume.is_attached(id) {
                return Ok(());
            }
            let runtime = &volume.0.context.runtime;
            let edit = |manifest: &mut Manifest| {
                manifest.reverse_expiry(ExportToken(runtime.random_u64()));
                Ok(())
            };
            volume.commit_attachment(check, 0, edit).await?;
            runtime.mark_coverage("attachment_expiry_reversed");
            let (name, attachment) = (&volume.get_manifest().name, id.compute_digest());
            tracing::info!(volume = %volume.0.id, name, %attachment, "an expired attachment continues");
            Ok(())
        })
        .await
    }

    /// Waits until the gateway of attachment `id` has been disconnected for so long, all of it under
    /// the lease, that a running one would be back. Returns `None` as soon as it is connected, or
    /// the attachment has ended. `is_reported_dead` is other evidence, which shortens the wait.
    pub async fn confirm_gateway_absence(
        &self,
        id: AttachmentId,
        is_reported_dead: bool,
    ) -> Result<Option<GatewayAbsence>, VolumeError> {
        let (runtime, state, lease) = (&self.0.context.runtime, &self.0.state, self.get_lease());
        let absence = state.read(State::get_gateway_absence);
        let Some(absence) = absence.filter(|absence| absence.attachment == id) else {
            return Ok(None);
        };
        let call_start = runtime.now();
        let wait_for_timeout = async {
            loop {
                lease.wait_until_held().await?;
                let Some(lease_start) = lease.get_start() else { continue };
                let start = absence.last_gateway_end;
                let deadline = if is_reported_dead {
                    call_start.max(lease_start) + RECONNECTION_TIMEOUT
                } else if absence.is_owner_known && lease_start <= start {
                    start + RECONNECTION_TIMEOUT
                } else {
                    start.max(lease_start) + OWNER_SEARCH_TIMEOUT
                };
                if runtime.now() >= deadline {
                    return Ok(Some(absence));
                }
                runtime.sleep_until(deadline).await;
            }
        };
        tokio::select! {
            biased;
            error = self.wait_until_ended() => Err(error),
            _ = state.wait_for_absence_change(Some(absence)) => Ok(None),
            result = wait_for_timeout => result,
        }
    }

    fn is_attached(&self, id: AttachmentId) -> bool {
        self.get_manifest().find_attachment(id).is_some()
    }

    /// Stores `edit` with all applied writes, in a spill if damage prevents a checkpoint.
    /// `own_session_count` sessions belong to the caller, so the pause does not affect them.
    async fn commit_attachment(
        &self,
        check: impl Fn(&State) -> Result<(), VolumeError>,
        own_session_count: usize,
        edit: impl Fn(&mut Manifest) -> Result<(), Infallible>,
    ) -> Result<(), VolumeError> {
        self.probe_manifest(&check, own_session_count).await?;
        match self.checkpoint_exclusively(&check, &edit).await {
            Err(VolumeError::Object(error)) if error.is_damage() => {
                self.0.context.runtime.mark_coverage("attachment_changed_with_spill");
                self.spill_exclusively(check, edit).await
            }
            result => result.map(drop),
        }
    }

    /// `next` is the new attachment with its endpoint. `detach_kind` says how the current one ends.
    async fn replace_attachment(
        &self,
        check: impl Fn(&State) -> Result<(), VolumeError>,
        next: Option<(Attachment, Option<GatewayEndpoint>)>,
        detach_kind: DetachKind,
    ) -> Result<(), VolumeError> {
        let edit = |manifest: &mut Manifest| {
            let (attachment, endpoint) = next.clone().unzip();
            let is_clean = matches!(detach_kind, DetachKind::Clean { .. });
            let token = ExportToken(self.0.context.runtime.random_u64());
            let earlier_gateway_token = manifest.gateway_token;
            let ended = manifest.replace_attachment(attachment, is_clean, token);
            // An attach keeps its identifier after a lost reply, so it can start an ended attachment
            // again. Without a content salt, the identifier then does not change the content token.
            if (manifest.latest_attachment.as_ref())
                .is_some_and(|latest| manifest.find_attachment(latest.id).is_some())
            {
                manifest.revoke_all_tokens(token);
            }
            update_latest_attachment(manifest, ended.as_ref(), endpoint.flatten());
            if manifest.attachment.is_some()
                && self.0.context.store.is_feature_active(Feature::ContentSalt)
                && let Some(latest) = &mut manifest.latest_attachment
            {
                latest.content_salt = Some(AttachmentId(token.0).compute_digest().0);
            }
            if is_clean {
                manifest.clean_ends.last_detach = ended.map(|ended| ended.position);
            } else if let (DetachKind::Expired(_), Some(ended)) = (detach_kind, ended)
                && self.0.context.store.is_feature_active(Feature::ReversibleExpiry)
            {
                manifest.record_expiry(ended, earlier_gateway_token);
            }
            if let DetachKind::Requested(_, request_id, _) = detach_kind {
                record_request(manifest, request_id);
            }
            Ok::<_, Infallible>(())
        };
        let previous = self.get_manifest().attachment.clone();
        let own_session_count = matches!(detach_kind, DetachKind::Clean { .. }).into();
        self.commit_attachment(check, own_session_count, edit).await?;
        let (volume, name) = (self.0.id, &self.get_manifest().name);
        if let Some(Attachment { position, holder, .. }) = previous {
            let is_clean = matches!(detach_kind, DetachKind::Clean { .. });
            let attachment = position.attachment.compute_digest();
            tracing::info!(%volume, name, %attachment, holder, is_clean, "an attachment ended");
        }
        if let Some((Attachment { position, holder, .. }, _)) = next {
            let attachment = position.attachment.compute_digest();
            tracing::info!(%volume, name, %attachment, holder, "an attachment started");
        }
        Ok(())
    }
}

/// Records the start of the manifest's attachment or, if it has none, the end of `ended`.
pub(super) fn update_latest_attachment(
    manifest: &mut Manifest,
    ended: Option<&Attachment>,
    endpoint: Option<GatewayEndpoint>,
) {
    let Some(attachment) = &manifest.attachment else {
        if let Some(ended) = ended {
            // A manifest of format version 1 has no record, or that of a previous attachment.
            manifest.latest_attachment.take_if(|latest| latest.id != ended.position.attachment);
            let latest = manifest.latest_attachment.get_or_insert(LatestAttachment {
                id: ended.position.attachment,
                endpoint: None,
                name_salt: 0,
                end_sequence: None,
                content_salt: None,
            });
            latest.end_sequence = Some(manifest.covered_sequence);
        }
        return;
    };
    let id = attachment.position.attachment;
    let needs_new_name = endpoint.is_some_and(|endpoint| endpoint.needs_new_export_name);
    let endpoint = endpoint.map(|endpoint| endpoint.id);
    // Without a record, any write may have followed an attachment of format version 1.
    let is_written = manifest.covered_sequence > WriteSequence(0);
    let new_salt = id.compute_digest().0;
    let first_salt = if is_written && endpoint.is_some() { new_salt } else { 0 };
    let name_salt = manifest.latest_attachment.as_ref().map_or(first_salt, |latest| {
        let is_same_endpoint = latest.endpoint == endpoint;
        let is_unchanged = latest.end_sequence == Some(manifest.covered_sequence);
        if is_same_endpoint && is_unchanged && !needs_new_name {
            latest.name_salt
        } else {
            new_salt
        }
    });
    manifest.latest_attachment =
        Some(LatestAttachment { id, endpoint, name_salt, end_sequence: None, content_salt: None });
}

fn check_not_refused(state: &State, request_id: RequestId) -> Result<(), VolumeError> {
    snapdisk_catalog::check_not_refused(state.get_manifest(), request_id)
        .map_err(|_| VolumeError::AlreadyRefused)
}
