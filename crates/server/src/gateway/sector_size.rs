//! The record of a kernel device's sector size, on the volume's owner.

use serde::{Deserialize, Serialize};
use snapdisk_cluster::{Cluster, OwnerError, VolumeRequest};
use snapdisk_format::AttachmentId;
use snapdisk_format::manifest::{Manifest, SectorSizeRecord};
use snapdisk_protocol::gateway::Refusal;
use snapdisk_volume::volume::{UpdateKind, Volume};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RecordSectorSize {
    pub(super) attachment: AttachmentId,
    pub(super) record: SectorSizeRecord,
}

impl VolumeRequest for RecordSectorSize {
    const NAME: &str = "RecordSectorSize";
    type Handler = Cluster;
    type Response = Result<(), Refusal>;

    async fn execute(self, _: &Cluster, volume: &Volume) -> Result<Self::Response, OwnerError> {
        let edit = move |manifest: &mut Manifest| {
            manifest.find_attachment(self.attachment).ok_or(Refusal::AttachmentEnded)?;
            manifest.sector_size = self.record;
            Ok(())
        };
        Ok(volume.update_manifest(UpdateKind::Metadata, edit).await?)
    }
}
