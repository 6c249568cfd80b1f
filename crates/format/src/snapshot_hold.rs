//! The objects that keep a snapshot for the gateways that serve it.

use serde::{Deserialize, Serialize};

use crate::catalog::{get_volume_prefix, parse_volume_id};
use crate::envelope::Record;
use crate::{AttachmentId, SnapshotId, VolumeId};

/// States that a gateway may serve a snapshot, so a collection keeps it even if it is retired.
///
/// It follows the protocol of a [`crate::catalog::Pin`]. A server stores the hold and then reads
/// the manifest, and a collector reads the manifest and then lists the holds. So the collector lists
/// the hold, or the server finds the snapshot retired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotHold {
    pub volume: VolumeId,
    pub snapshot: SnapshotId,
    /// Random for each link of a gateway, so a delayed release cannot end the hold of its successor.
    pub id: AttachmentId,
}

impl SnapshotHold {
    pub fn get_prefix(volume: VolumeId) -> String {
        format!("{}holds/", get_volume_prefix(volume))
    }

    pub fn get_key(&self) -> String {
        format!("{}{}-{}", Self::get_prefix(self.volume), self.snapshot, self.id)
    }

    /// Inverts [`SnapshotHold::get_key`]. Returns `None` for any other key.
    pub fn parse_key(key: &str) -> Option<Self> {
        let (snapshot, id) = key.rsplit_once('/')?.1.split_once('-')?;
        let (snapshot, id) = (snapshot.parse().ok()?, id.parse().ok()?);
        let hold = Self { volume: parse_volume_id(key)?, snapshot, id };
        (hold.get_key() == key).then_some(hold)
    }
}

/// The content of a [`SnapshotHold`], which only operators need.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldRecord {
    /// Describes the gateway's host and process.
    pub holder: String,
    pub created_at_unix_seconds: u64,
}

impl Record for HoldRecord {
    const MAGIC: [u8; 4] = *b"SDHD";
}
