//! What a gateway's credential must permit for each call.

use snapdisk_api::{Access, ApiError, ErrorCode, Grant};
use snapdisk_engine::records::read_manifest;
use snapdisk_protocol::gateway::{AttachRequest, Call, Export};

use crate::Server;

impl Server {
    /// A gateway can send any identifier, so each call is checked against the volume's name.
    pub(super) async fn authorize_call(&self, grant: &Grant, call: &Call) -> Result<(), ApiError> {
        let (access, id) = match call {
            Call::Resolve { target } => {
                let name = target.split_once('@').map_or(target.as_str(), |(name, _)| name);
                return grant.authorize_volume(Access::Read, name);
            }
            Call::Attach(AttachRequest { volume, .. }) => (Access::Write, *volume),
            Call::Locate(export) | Call::Relocate { export, .. } | Call::Open(export) => {
                match *export {
                    Export::Volume { volume, .. } => (Access::Write, volume),
                    Export::Snapshot { volume, .. } => (Access::Read, volume),
                }
            }
        };
        if grant.authorize_cluster(access).is_ok() {
            return Ok(());
        }
        // A name never changes, so any version of the manifest will do.
        let name = match self.get_latest_engine().get_volume(id) {
            Some(volume) => volume.get_manifest().name.clone(),
            None => read_manifest(&self.store, id).await?.name.clone(),
        };
        // The error must not reveal the name of a volume that the credential cannot see.
        if !grant.permits(Access::Read, &name) {
            let message = format!("credential {:?} has no access to volume {id}", grant.name);
            return Err(ApiError::new(ErrorCode::PermissionDenied, message));
        }
        grant.authorize_volume(access, &name)
    }
}
