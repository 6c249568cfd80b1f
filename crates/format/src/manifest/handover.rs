//! The clean ends of attachments, and the condition under which one passes to an incoming gateway.

use serde::{Deserialize, Serialize};

use super::{GatewayPosition, Manifest, SectorSizeRecord};
use crate::{AttachmentId, ExportToken, WriteSequence};

/// A source that has missed more later handovers than this reports an unclean end.
const MAX_EARLIER_HANDOVER_COUNT: usize = 15;

/// The last write of the attachments that have most recently ended cleanly. A gateway that finds its
/// attachment ended compares it with its own last write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CleanEnds {
    pub last_detach: Option<GatewayPosition>,
    pub last_handover: Option<GatewayPosition>,
    /// The earlier values of `last_handover`, newest first. Needs [`crate::Feature::EarlierHandovers`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_handovers: Vec<GatewayPosition>,
}

impl CleanEnds {
    /// Moves `last_handover` to `earlier_handovers`.
    pub fn archive_last_handover(&mut self) {
        self.earlier_handovers.splice(..0, self.last_handover.take());
        self.earlier_handovers.truncate(MAX_EARLIER_HANDOVER_COUNT);
    }

    /// Returns the last write of `attachment`, if a recent handover has ended it.
    pub fn find_handover(&self, attachment: AttachmentId) -> Option<GatewayPosition> {
        let mut ends = self.last_handover.iter().chain(&self.earlier_handovers);
        ends.find(|end| end.attachment == attachment).copied()
    }
}

/// The attachment that an incoming gateway continues, with the values that the gateway has derived
/// its export name, its write rules and its device's sector size from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandoverSource {
    pub attachment: AttachmentId,
    pub gateway_token: Option<ExportToken>,
    pub is_single_writer: bool,
    /// Unknown unless the gateway has a kernel device. The handover records it.
    #[serde(default)]
    pub sector_size: SectorSizeRecord,
}

impl HandoverSource {
    /// Reports whether the source has detached cleanly, and the volume, whose last write is
    /// `applied_sequence`, has not changed since.
    pub fn is_detached_from(&self, manifest: &Manifest, applied_sequence: WriteSequence) -> bool {
        let Some(latest) = &manifest.latest_attachment else { return false };
        latest.id == self.attachment
            && latest.end_sequence == Some(applied_sequence)
            && manifest.gateway_token == self.gateway_token
            && manifest.settings.is_single_writer == self.is_single_writer
    }

    /// Reports whether `record` has the gateway's sector size, or one of the two has none.
    pub fn accepts_sector_size(&self, record: SectorSizeRecord) -> bool {
        self.sector_size.get_size().zip(record.get_size()).is_none_or(|(own, other)| own == other)
    }
}
