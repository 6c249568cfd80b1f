//! The owner's check of the sector size that a gateway requests for its kernel device.

use serde::{Deserialize, Serialize};
use snapdisk_cluster::{Cluster, OwnerError, VolumeRequest};
use snapdisk_format::manifest::{Manifest, SectorSizeRecord};
use snapdisk_format::{AttachmentId, Feature};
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

    async fn execute(
        self,
        cluster: &Cluster,
        volume: &Volume,
    ) -> Result<Self::Response, OwnerError> {
        // Until the activation, `volume set` cannot change the size, so a gateway must be able to.
        let is_size_fixed = cluster.node.store.is_feature_active(Feature::FixedSectorSize);
        let edit = move |manifest: &mut Manifest| {
            manifest.find_attachment(self.attachment).ok_or(Refusal::AttachmentEnded)?;
            manifest.sector_size =
                if is_size_fixed { resolve_request(manifest, self.record)? } else { self.record };
            Ok(())
        };
        // Only the root of a checkpoint shows that the volume has no data.
        Ok(volume.update_manifest(UpdateKind::Checkpoint, edit).await?)
    }
}

/// Returns the volume's record after `request`, which may confirm its size, supply a missing one, or
/// replace the default of a volume without data.
fn resolve_request(
    manifest: &Manifest,
    request: SectorSizeRecord,
) -> Result<SectorSizeRecord, Refusal> {
    let (name, record) = (&manifest.name, manifest.sector_size);
    let Some(size) = record.get_size() else { return Ok(request) };
    let is_size_equal = request.get_size() == Some(size);
    let is_unused_default = !record.is_requested() && manifest.root.mapped_block_count == 0;
    if request.is_requested() && (is_size_equal || is_unused_default) {
        Ok(request)
    } else if is_size_equal {
        Ok(record)
    } else {
        Err(Refusal::Rejected(format!(
            "volume {name} has {0}-byte sectors: attach it with --sector-size {0}, or change the \
             size with `snapdisk volume set {name} --sector-size SIZE`, which moves its partitions",
            size.get_bytes()
        )))
    }
}
