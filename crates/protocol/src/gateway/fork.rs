//! The call of `attach --fork-of`.

use serde::{Deserialize, Serialize};
use snapdisk_format::AttachmentId;

use super::{Attached, EndpointId, Resolved};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttachForkRequest {
    /// The name of the new volume.
    pub name: String,
    /// `NAME@SNAPSHOT`.
    pub source: String,
    /// The same in all attempts of the call, so that they create at most one volume.
    pub request_id: u64,
    pub attachment: AttachmentId,
    pub holder: String,
    pub endpoint: EndpointId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forked {
    /// The volume that this call, or an earlier one with the same endpoint and source, has created.
    pub resolved: Resolved,
    /// With `None`, the gateway continues with [`super::Call::Attach`].
    pub attached: Option<Attached>,
}
