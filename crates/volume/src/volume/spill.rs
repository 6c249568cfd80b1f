//! The fallback for a checkpoint that damage makes impossible.
//!
//! Its writes would otherwise hold the trim point of the log, which all volumes of the server share.
//! So it copies them into its own segments, and the manifest names a [`Spill`] that lists them. They
//! stay in the overlay until a checkpoint succeeds. The watermark does not advance meanwhile, so no
//! collector deletes those segments.

use std::collections::BTreeSet;
use std::convert::Infallible;

use snapdisk_blockmap::map::write_unmapped_blocks;
use snapdisk_format::envelope::Record;
use snapdisk_format::log::Spill;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{ObjectId, SegmentId, keys};
use snapdisk_records::ObjectError;

use super::checkpoint::keep_manifest;
use super::overlay::Layer;
use super::state::State;
use super::{Volume, VolumeError};

impl Volume {
    /// Reports whether writes wait for a checkpoint that damage prevents. Their connections are not
    /// read meanwhile, so their sessions outlast their clients.
    pub(crate) fn is_stalled_by_damage(&self) -> bool {
        self.0.state.read(State::is_stalled_by_damage)
    }

    /// Stores all applied writes without reading the block map. Needs the manifest lock.
    pub(super) async fn spill_writes(&self) -> Result<(), VolumeError> {
        if self.0.state.read(|state| self.is_spill_current(state)) {
            return Ok(());
        }
        self.write_spill(keep_manifest).await
    }

    /// Makes all further requests wait for the end of the epoch. The result waits until the applied
    /// writes are durable.
    pub fn stop_requests(&self) -> impl Future<Output = bool> {
        self.0.state.wait_until_durable(self.0.state.update(State::stop_requests))
    }

    /// Ends the epoch of a volume that cannot be released, since a spill needs an owner. The caller
    /// must close the log. The takeover then keeps the token, and the connections follow.
    pub async fn complete_epoch(&self) -> Result<(), VolumeError> {
        self.0.state.update(State::stop_requests);
        let mark_as_complete = |manifest: &mut Manifest| {
            manifest.is_epoch_complete = true;
            Ok(())
        };
        self.run_serialized(async move |volume| volume.write_spill(mark_as_complete).await).await
    }

    /// Like [`Volume::spill_writes`], together with `edit`.
    pub(super) async fn write_spill(
        &self,
        edit: impl FnOnce(&mut Manifest) -> Result<(), Infallible>,
    ) -> Result<(), VolumeError> {
        let context = &self.0.context;
        let frozen = self.freeze_writes().await?;
        let volume = self.clone();
        let layer = frozen.layer.clone();
        let upload = async move { volume.upload_spill(&layer).await };
        let (segment, spill, layer) = context.runtime.spawn_background(upload).await?;

        // A block that could not be read stays in its entry, which an operator may yet repair.
        let entries = spill.layouts.iter().filter_map(|layout| match layout.object {
            ObjectId::LogEntry { log, number } => Some((log, number)),
            ObjectId::Segment(_) => None,
        });
        let entries: BTreeSet<_> = entries.collect();
        let mut next = self.get_manifest().value.clone();
        next.replay.retain(|source| entries.iter().any(|&(log, _)| log == source.log));
        let replaced_segment = next.spill.replace(segment);
        let own_entries = entries.iter().filter(|(log, _)| *log == self.0.log.get_id());
        self.0.state.update(|state| {
            state.adopt_spill(layer, own_entries.map(|&(_, number)| number));
            state.record_coverage(&mut next, frozen.end);
        });
        let Ok(()) = self.swap_manifest(next, Some(frozen.end), edit).await?;
        context.runtime.mark_coverage("volume_writes_spilled");
        context.runtime.spawn_background(async move { drop(frozen.layer) }).forget();
        // No collector may delete it before the next checkpoint, and each one lists all writes.
        let keys = Vec::from_iter(replaced_segment.map(get_segment_key));
        Ok(context.store.delete(&keys).await.map_err(ObjectError::from)?)
    }

    /// The first spill of an epoch is needed even without a new write, to release the closed logs.
    fn is_spill_current(&self, state: &State) -> bool {
        state.get_applied_position().sequence == state.get_manifest().covered_sequence
            && state
                .get_manifest()
                .spill
                .is_some_and(|segment| segment.position.epoch == self.0.epoch)
    }

    /// Returns the stored spill, and the layer that reads the same content from it.
    async fn upload_spill(&self, layer: &Layer) -> Result<(SegmentId, Spill, Layer), ObjectError> {
        let context = &self.0.context;
        let allocate_segment = || self.0.state.update(State::allocate_segment);
        let changes = self.list_changes(&context.object_cache, layer, || ()).await?;
        let (blocks, zero_ranges) =
            write_unmapped_blocks(&context.object_cache, changes, &allocate_segment).await?;
        let segment = allocate_segment();
        let spill = Spill::new(segment, blocks, zero_ranges);
        let key = get_segment_key(segment);
        context.store.create_immutable(&key, spill.encode(&key)).await?;
        let mut layer = Layer::default();
        for layout in &spill.layouts {
            layer.insert_layout(layout);
        }
        Ok((segment, spill, layer))
    }
}

fn get_segment_key(segment: SegmentId) -> String {
    keys::get_object_key(ObjectId::Segment(segment))
}
