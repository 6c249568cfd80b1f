//! Verification of the log entries that no checkpoint covers yet.

use futures::{StreamExt, stream};
use snapdisk_format::block::VerifiedBlock;
use snapdisk_format::keys::get_object_key;
use snapdisk_format::log::{BatchLayout, BatchRecord, LogPhase};
use snapdisk_format::manifest::Manifest;
use snapdisk_format::replication::Tail;
use snapdisk_format::{EntryNumber, LogId, ObjectId};
use snapdisk_log::rebuild::create_rebuilt_state_error;
use snapdisk_log::recovery::{list_entries, read_entry_metadata};
use snapdisk_log::takeover::read_log_state;
use snapdisk_model::Problem;
use snapdisk_records::{ObjectError, read_manifest, read_spill};

use crate::Maintainer;

const MAX_CONCURRENT_ENTRIES: usize = 32;
const MAX_SPILL_READ_BLOCK_COUNT: usize = 1024;

impl Maintainer {
    /// Verifies that each committed entry exists, decodes, and references existing segments.
    /// `verify_data` adds their blocks.
    pub async fn check_log(&self, log: LogId, verify_data: bool) -> Vec<Problem> {
        let errors =
            self.find_log_damage(log, verify_data).await.unwrap_or_else(|error| vec![error]);
        let describe = |error: ObjectError| Problem {
            volume: format!("log {log}"),
            message: error.to_string(),
        };
        errors.into_iter().map(describe).collect()
    }

    /// Verifies a spill and its blocks in log entries. `verify_data` adds its other blocks.
    pub(crate) async fn check_spill(
        &self,
        manifest: &Manifest,
        verify_data: bool,
    ) -> Result<(), ObjectError> {
        let layouts = read_spill(&self.store, manifest).await?;
        let blocks: Vec<_> = (layouts.iter())
            .filter(|layout| verify_data || matches!(layout.object, ObjectId::LogEntry { .. }))
            .flat_map(BatchLayout::iterate_blocks)
            .filter_map(|(index, location)| Some((index, location?)))
            .collect();
        for blocks in blocks.chunks(MAX_SPILL_READ_BLOCK_COUNT) {
            self.object_cache.bypass_caches().read_stored_blocks(blocks).await?;
        }
        Ok(())
    }

    async fn find_log_damage(
        &self,
        log: LogId,
        verify_data: bool,
    ) -> Result<Vec<ObjectError>, ObjectError> {
        let state = read_log_state(&self.store, log).await?;
        let end = match state.phase {
            LogPhase::Reclaimed => return Ok(Vec::new()),
            _ if state.is_rebuilt => return Err(create_rebuilt_state_error(log)),
            LogPhase::Closed { end } => end,
            LogPhase::Open | LogPhase::Revoked | LogPhase::Sealing => state.stored_end,
        };
        let mut entry_sizes = list_entries(&self.store, log, state.trim_point).await?;
        entry_sizes.extend(state.get_tail().into_iter().flat_map(Tail::iterate_entries));
        let entry_sizes = &entry_sizes;
        let tail = state.get_tail().map(Tail::get_entry_range).unwrap_or_default();
        let failures: Vec<(EntryNumber, ObjectError)> = stream::iter(
            state.trim_point.iterate_until(end).chain(tail.start.iterate_until(tail.end)),
        )
        .map(|number| async move {
            let size_bytes = entry_sizes.get(&number).copied();
            Some((number, self.check_entry(log, number, size_bytes, verify_data).await.err()?))
        })
        .buffered(MAX_CONCURRENT_ENTRIES)
        .filter_map(std::future::ready)
        .collect()
        .await;
        // Entries are deleted as the trim point advances.
        let state = read_log_state(&self.store, log).await?;
        let is_required = |number| state.phase != LogPhase::Reclaimed && number >= state.trim_point;
        Ok(failures
            .into_iter()
            .filter(|(number, _)| is_required(*number))
            .map(|(_, error)| error)
            .collect())
    }

    async fn check_entry(
        &self,
        log: LogId,
        number: EntryNumber,
        size_bytes: Option<u64>,
        verify_data: bool,
    ) -> Result<(), ObjectError> {
        let size_bytes = size_bytes.ok_or_else(|| ObjectError::Missing {
            key: get_object_key(ObjectId::LogEntry { log, number }),
        })?;
        for batch in read_entry_metadata(&self.store, log, number, size_bytes, false).await?.batches
        {
            if let Err(error) = self.check_batch(&batch, verify_data).await
                && self.is_batch_required(log, &batch).await?
            {
                return Err(error);
            }
        }
        Ok(())
    }

    async fn check_batch(&self, batch: &BatchRecord, verify_data: bool) -> Result<(), ObjectError> {
        let mut blocks: Vec<_> = batch
            .layout
            .iterate_blocks()
            .filter_map(|(index, location)| Some((index, location?)))
            .collect();
        match batch.layout.object {
            _ if verify_data => {}
            // The last block proves that the segment exists and is complete.
            ObjectId::Segment(_) => blocks = Vec::from_iter(blocks.pop()),
            ObjectId::LogEntry { .. } => blocks.clear(),
        }
        let (Some(&(_, first)), Some(&(_, last))) = (blocks.first(), blocks.last()) else {
            return Ok(());
        };
        let key = get_object_key(batch.layout.object);
        let range = u64::from(first.offset)..u64::from(last.offset + last.length);
        let Some(mut bytes) = self.store.get_range(&key, range).await? else {
            return Err(ObjectError::Missing { key });
        };
        for (index, location) in blocks {
            let stored = bytes.split_to(bytes.len().min(location.length as usize));
            VerifiedBlock::verify(&stored, index, location)
                .map_err(|cause| ObjectError::Corrupt { key: key.clone(), cause })?;
        }
        Ok(())
    }

    async fn is_batch_required(
        &self,
        log: LogId,
        batch: &BatchRecord,
    ) -> Result<bool, ObjectError> {
        let manifest = read_manifest(&self.store, batch.volume).await?;
        // A spill may have followed the check of the volume, and references the blocks in place.
        let spilled_layouts = read_spill(&self.store, &manifest).await?;
        if spilled_layouts.iter().any(|layout| layout.object == batch.layout.object) {
            return Ok(true);
        }
        let owned = manifest.get_owner_log().into_iter().map(|log| (log, manifest.epoch));
        let replayed = manifest.replay.iter().map(|source| (source.log, source.epoch));
        Ok(batch.last_sequence > manifest.covered_sequence
            && owned.chain(replayed).any(|source| source == (log, batch.epoch)))
    }
}
