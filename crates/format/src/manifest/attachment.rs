//! The gateway that is attached to a volume.

use crc_fast::CrcAlgorithm;
use serde::{Deserialize, Serialize};

use super::Manifest;
use crate::{AttachmentId, WriteSequence};

/// The last write of a gateway that a volume has applied. Numbers start at 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayPosition {
    pub attachment: AttachmentId,
    pub write_number: u64,
    /// `None` before the first write, and if a gateway or a server of format version 3 has omitted it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub write_hash: Option<WriteHash>,
}

/// A gateway's hash of one write and of all earlier writes of its attachment. Servers only store it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteHash(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// The attachment, and the last of its writes that the manifest's root contains.
    pub position: GatewayPosition,
    /// Describes the gateway's host and process to operators.
    pub holder: String,
    /// A takeover may have lost acknowledged writes that the gateway has yet to resend.
    pub is_replay_pending: bool,
    /// Only a server of format version 3 sets it: an earlier owner may serve the gateway for this long
    /// after this manifest was stored.
    #[serde(default)]
    pub earlier_lease_milliseconds: u64,
    /// The gateway's last report that `io_totals` includes. Needs [`crate::Feature::FlushReports`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reported_flush_count: Option<u64>,
}

impl Attachment {
    pub fn new(position: GatewayPosition, holder: String) -> Self {
        Self {
            position,
            holder,
            is_replay_pending: false,
            earlier_lease_milliseconds: 0,
            reported_flush_count: None,
        }
    }
}

/// A digest of where a gateway's clients connect, such as a host and a socket path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EndpointId(u64);

impl EndpointId {
    pub fn new(description: &str) -> Self {
        Self(crc_fast::checksum(CrcAlgorithm::Crc64Nvme, description.as_bytes()))
    }
}

/// A digest of the endpoint and the source of an `attach --fork-of` command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandDigest(u64);

impl CommandDigest {
    pub fn new(endpoint: EndpointId, source: &str) -> Self {
        Self(EndpointId::new(&format!("{} {source}", endpoint.0)).0)
    }
}

/// A volume's current attachment or, without one, its most recent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatestAttachment {
    pub id: AttachmentId,
    pub endpoint: Option<EndpointId>,
    /// Part of the gateway's export name. The next attachment inherits it only if it has the same
    /// endpoint, and no write lies between the two.
    pub name_salt: u64,
    /// The volume's last write when the attachment ended.
    pub end_sequence: Option<WriteSequence>,
    /// Replaces `id` in the content token, since a repeated attach can start an ended attachment
    /// again. Needs [`crate::Feature::ContentSalt`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub content_salt: Option<u64>,
}

impl Manifest {
    /// Returns the current attachment if its identifier is `id`.
    pub fn find_attachment(&self, id: AttachmentId) -> Option<&Attachment> {
        self.attachment.as_ref().filter(|attachment| attachment.position.attachment == id)
    }

    /// Reports whether `previous` has an attachment that this manifest lacks.
    pub fn ends_attachment(&self, previous: &Manifest) -> bool {
        let previous = previous.attachment.as_ref();
        previous.is_some_and(|it| self.find_attachment(it.position.attachment).is_none())
    }
}
