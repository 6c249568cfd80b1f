//! The access that each call requires of a gateway's credential.

use snapdisk_api::{Access, ApiError, ErrorCode, Grant, split_snapshot_name};
use snapdisk_catalog::DISCARDED_EPOCH;
use snapdisk_cluster::Node;
use snapdisk_format::VolumeId;
use snapdisk_protocol::gateway::{AttachRequest, Call, Export, HandoverRequest};
use snapdisk_records::{read_manifest, read_snapshot_source};

use crate::admission::CallSubject;
use crate::grant_scope::GrantScope;

pub(super) fn get_call_subject(call: &Call) -> (Access, CallSubject) {
    match call {
        Call::Resolve { target } => {
            let (name, _) = split_snapshot_name(target);
            (Access::Read, CallSubject::VolumeName(name.to_owned()))
        }
        Call::AttachFork(request) => (Access::Write, CallSubject::VolumeName(request.name.clone())),
        // Like a forced attach, a handover displaces another host.
        Call::Attach(AttachRequest { volume, is_incoming: true, .. })
        | Call::OpenIncoming { volume, .. }
        | Call::TakeOver(HandoverRequest { volume, .. }) => {
            (Access::Write, CallSubject::VolumeId(*volume))
        }
        Call::Attach(AttachRequest { volume, .. })
        | Call::RecordSectorSize { volume, .. }
        | Call::OpenExpired { volume, .. } => (Access::Attach, CallSubject::VolumeId(*volume)),
        Call::OpenSnapshot { hold, .. }
        | Call::StoreHold { hold, .. }
        | Call::ReleaseHold(hold)
        | Call::DiscardHold(hold) => (Access::Read, CallSubject::VolumeId(hold.volume)),
        Call::Locate(export)
        | Call::Relocate { export, .. }
        | Call::Open(export)
        | Call::Echo { export, .. } => match *export {
            Export::Volume { volume, .. } => (Access::Attach, CallSubject::VolumeId(volume)),
            Export::Snapshot { volume, .. } => (Access::Read, CallSubject::VolumeId(volume)),
        },
    }
}

/// A gateway can send any identifier, so each call is checked against the volume's name.
pub(super) async fn authorize_call(
    node: &Node,
    grant: &Grant,
    call: &Call,
) -> Result<(), ApiError> {
    match get_call_subject(call) {
        // These calls check the tenant when they resolve a name.
        (access, CallSubject::VolumeName(name))
            if matches!(call, Call::Resolve { .. } | Call::AttachFork(_)) =>
        {
            GrantScope::new(grant, access).grant.authorize_volume(access, &name)
        }
        (access, CallSubject::VolumeId(id)) => authorize_volume_id(node, grant, access, id).await,
        (access, CallSubject::VolumeName(name)) => grant.authorize_volume(access, &name),
        (access, CallSubject::AllVolumes) => grant.authorize_cluster(access),
    }
}

/// A relocation moves the volume, so it needs an attachment that the gateway can still open, or the
/// access of an incoming gateway. The other calls have an effect only with the current attachment anyway.
pub(super) async fn is_relocation_allowed(
    node: &Node,
    grant: &Grant,
    export: Export,
) -> Result<bool, ApiError> {
    let Export::Volume { volume, attachment } = export else { return Ok(true) };
    match authorize_volume_id(node, grant, Access::Write, volume).await {
        Err(error) if error.code == ErrorCode::PermissionDenied => {}
        result => return result.map(|()| true),
    }
    let manifest = read_manifest(&node.store, volume).await?;
    Ok(manifest.find_attachment(attachment).is_some()
        || manifest.find_expired_attachment(attachment).is_some())
}

pub(super) async fn authorize_volume_id(
    node: &Node,
    grant: &Grant,
    access: Access,
    id: VolumeId,
) -> Result<(), ApiError> {
    if grant.authorize_cluster(access).is_ok() {
        return Ok(());
    }
    // A name and a tenant never change, so any version of the manifest will do, or its copy.
    let manifest = match node.get_latest_engine().get_volume(id) {
        Some(volume) => volume.get_manifest(),
        None => read_snapshot_source(&node.store, id).await?.into(),
    };
    // The replacement of a damaged manifest has no tenant and no content. Its gateway must learn of the deletion.
    let unknown_tenant = grant.get_tenant().filter(|_| manifest.epoch == DISCARDED_EPOCH);
    let (name, tenant) = (&manifest.name, manifest.get_grant_tenant());
    let tenant =
        tenant.or(unknown_tenant.filter(|&it| grant.permits_volume(access, name, Some(it))));
    // The error must not reveal the name of a volume that the credential cannot see.
    if !grant.permits_volume(Access::Read, name, tenant) {
        let message = format!("credential {:?} has no access to volume {id}", grant.name);
        return Err(ApiError::new(ErrorCode::PermissionDenied, message));
    }
    grant.authorize_resolved_volume(access, name, tenant)
}
