//! Safeguards that prevent an automatically reconnecting client from accessing other content.
//!
//! A *content token* stays the same while an export's content continues what its clients have seen,
//! and never returns. An export name either contains the token, or has an [`ExportRecord`].

use serde::{Deserialize, Serialize};

use crate::envelope::Record;
use crate::manifest::Manifest;
pub use crate::manifest::{EndpointId, LatestAttachment};
use crate::{ExportToken, SnapshotId, VolumeId};

/// The clients that may still use one export name without a token.
///
/// Replaced only by compare-and-swap. It is never deleted, because a late duplicate of the DELETE
/// would remove a newer record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportRecord {
    /// Random, so that the bodies of two writers never have the same ETag.
    pub commit_id: u64,
    /// The content that the clients have seen.
    pub content_token: ExportToken,
    /// One random identifier for each server with open connections. That of a crashed server stays.
    pub registration_ids: Vec<u64>,
    /// A connection has ended without DISC, so its client may reconnect at any time.
    pub has_lost_client: bool,
    /// The most recent resets, oldest first. A repetition of one of them changes nothing.
    pub request_ids: Vec<u64>,
    /// The resets that were refused. They are also in `request_ids`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub refused_request_ids: Vec<u64>,
    /// The copy of the bucket, or the restore of a backup, whose unknown clients the last reset has excluded.
    /// For both, it is the XOR of their identifiers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reset_copy_id: Option<u64>,
}

impl Record for ExportRecord {
    const MAGIC: [u8; 4] = *b"SDEX";
}

impl ExportRecord {
    /// Reports whether the name has had neither a client nor a successful reset.
    pub fn is_unused(&self) -> bool {
        !self.has_lost_client
            && self.content_token == ExportToken::default()
            && self.request_ids == self.refused_request_ids
    }

    /// Reports whether no client can exist that has seen other content than `content_token`.
    pub fn permits_content(&self, content_token: ExportToken) -> bool {
        self.content_token == content_token
            || self.registration_ids.is_empty() && !self.has_lost_client
    }
}

pub fn get_export_record_key(volume_name: &str, snapshot_name: Option<&str>) -> String {
    format!("exports/{volume_name}/{}", format_export_suffix(snapshot_name))
}

/// An empty object that follows the first client's registration, and so exposes a lost record.
pub fn get_export_marker_key(volume_name: &str, snapshot_name: Option<&str>) -> String {
    format!("exports/{volume_name}/used-{}", format_export_suffix(snapshot_name))
}

fn format_export_suffix(snapshot_name: Option<&str>) -> String {
    snapshot_name.map_or("head".to_owned(), |name| format!("snapshot-{name}"))
}

impl Manifest {
    /// Returns the content token of the export `NAME`. It changes with a restore, with the start of
    /// an attachment and with an unclean end of one. Each of these also changes `token`.
    pub fn get_content_token(&self) -> ExportToken {
        let latest = self.latest_attachment.as_ref();
        let salt = latest.map_or(0, |latest| latest.content_salt.unwrap_or(latest.id.0));
        compute_volume_token(self.id, self.gateway_token, salt)
    }
}

/// Names of volumes and snapshots are reused, but their identifiers are not.
pub fn compute_volume_token(
    volume: VolumeId,
    gateway_token: Option<ExportToken>,
    salt: u64,
) -> ExportToken {
    ExportToken(gateway_token.map_or(volume.0, |token| token.0) ^ salt)
}

pub fn compute_snapshot_token(volume: VolumeId, snapshot: SnapshotId) -> ExportToken {
    ExportToken(volume.0 ^ snapshot.0)
}
