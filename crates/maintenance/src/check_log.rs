//! Verification of the log entries that no checkpoint covers yet.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use snapdisk_format::block::VerifiedBlock;
use snapdisk_format::keys::get_object_key;
use snapdisk_format::log::{BatchLayout, BatchRecord, EntrySummary, LogPhase};
use snapdisk_format::manifest::{Manifest, ReplaySource};
use snapdisk_format::replication::Tail;
use snapdisk_format::{EntryNumber, Epoch, LogId, ObjectId, VolumeId, WriteSequence};
use snapdisk_log::rebuild::create_rebuilt_state_error;
use snapdisk_log::recovery::{list_entries, read_entry_metadata};
use snapdisk_log::takeover::read_log_state;
use snapdisk_model::Problem;
use snapdisk_records::{ObjectError, read_manifest, read_spill};
use snapdisk_store::Store;

use crate::Maintainer;

const MAX_CONCURRENT_ENTRIES: usize = 32;
/// A read of an entry includes its following batches, up to this length.
const ENTRY_READ_BYTES: u64 = 1 << 20;
const MAX_SPILL_READ_BLOCK_COUNT: usize = 1024;

type CheckedEntries = BTreeMap<EntryNumber, Result<CheckedEntry, ObjectError>>;

/// An entry whose metadata is intact.
struct CheckedEntry {
    /// The damage in the blocks of its batches.
    problems: Vec<Problem>,
    batches: Vec<BatchSummary>,
    /// The batches of earlier entries.
    index: BTreeMap<EntryNumber, Vec<BatchSummary>>,
    summaries: Vec<EntrySummary>,
}

/// A [`BatchRecord`] without its layout.
struct BatchSummary {
    volume: VolumeId,
    epoch: Epoch,
    previous_sequence: WriteSequence,
    last_sequence: WriteSequence,
}

impl BatchSummary {
    fn new(
        &BatchRecord { volume, epoch, previous_sequence, last_sequence, .. }: &BatchRecord,
    ) -> Self {
        Self { volume, epoch, previous_sequence, last_sequence }
    }
}

impl Maintainer {
    /// Verifies that each committed entry exists, decodes, and references existing segments.
    /// `verify_data` adds their blocks. A problem names each of the log's `volumes` that it affects
    /// or, if there is none, the log.
    pub async fn check_log(
        &self,
        log: LogId,
        volumes: &BTreeSet<VolumeId>,
        verify_data: bool,
    ) -> Vec<Problem> {
        let ((entries, mut summaries), state_error) =
            match self.check_entries(log, verify_data).await {
                Ok(result) => (result, None),
                Err(error) => (Default::default(), Some(error)),
            };
        let mut problems = Vec::new();
        let mut damages = Vec::from_iter(state_error.as_ref().map(|error| (None, error)));
        for (&number, entry) in &entries {
            match entry {
                Ok(entry) => problems.extend(entry.problems.iter().cloned()),
                Err(error) => damages.push((Some(number), error)),
            }
        }
        if damages.is_empty() {
            return problems;
        }
        summaries.extend(entries.values().flatten().flat_map(|entry| entry.summaries.clone()));
        let manifests = join_all(volumes.iter().map(|&id| read_manifest(&self.store, id))).await;
        // A spill may have been committed since the volume's own check, which reports a damaged one.
        let mut spills = Vec::new();
        for manifest in manifests.iter().flatten() {
            spills.push((manifest, read_spill(&self.store, manifest).await.unwrap_or_default()));
        }
        for (number, error) in damages {
            let object = number.map(|number| ObjectId::LogEntry { log, number });
            let summary = summaries
                .iter()
                .find(|summary| Some(summary.number) == number.min(Some(EntryNumber::MIN_TAIL)));
            let is_replayed = |manifest: &Manifest| {
                summary.is_none_or(|it| it.has_write_after(manifest.id, manifest.covered_sequence))
                    && iterate_sources(manifest, log).any(|source| {
                        number
                            .is_none_or(|number| may_need_entry(manifest, source, &entries, number))
                    })
            };
            let affected = spills.iter().filter(|(manifest, spill)| {
                is_replayed(manifest) || spill.iter().any(|layout| Some(layout.object) == object)
            });
            let mut names: Vec<_> = affected.map(|(manifest, _)| manifest.name.clone()).collect();
            let unreadable = volumes.iter().zip(&manifests).filter(|(_, result)| result.is_err());
            names.extend(unreadable.map(|(id, _)| id.to_string()));
            names.extend(names.is_empty().then(|| format!("log {log}")));
            problems.extend(names.into_iter().map(|name| describe_log_damage(name, error)));
        }
        problems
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

    /// Also returns the summaries in the state of `log`.
    async fn check_entries(
        &self,
        log: LogId,
        verify_data: bool,
    ) -> Result<(CheckedEntries, Vec<EntrySummary>), ObjectError> {
        let state = read_log_state(&self.store, log).await?;
        let end = match state.phase {
            LogPhase::Reclaimed => return Ok(Default::default()),
            _ if state.is_rebuilt => return Err(create_rebuilt_state_error(log)),
            LogPhase::Closed { end } => end,
            LogPhase::Open | LogPhase::Revoked | LogPhase::Sealing => state.stored_end,
        };
        let mut entry_sizes = list_entries(&self.store, log, state.trim_point).await?;
        entry_sizes.extend(state.get_tail().into_iter().flat_map(Tail::iterate_entries));
        let entry_sizes = &entry_sizes;
        let tail = state.get_tail().map(Tail::get_entry_range).unwrap_or_default();
        let ranges = state.list_untrimmed_ranges(end).into_iter().chain([tail]);
        let numbers = Vec::from_iter(ranges.flat_map(|range| range.start.iterate_until(range.end)));
        let mut results: CheckedEntries = stream::iter(numbers)
            .map(|number| async move {
                let size_bytes = entry_sizes.get(&number).copied();
                (number, self.check_entry(log, number, size_bytes, verify_data).await)
            })
            .buffered(MAX_CONCURRENT_ENTRIES)
            .collect()
            .await;
        // Entries are deleted as the trim point advances.
        let last = read_log_state(&self.store, log).await?;
        let is_required = |number| last.phase != LogPhase::Reclaimed && !last.is_trimmed(number);
        results.retain(|&number, _| is_required(number));
        let tail_summary = state.get_tail().and_then(|tail| tail.summary.clone());
        Ok((results, state.value.summaries.into_iter().chain(tail_summary).collect()))
    }

    async fn check_entry(
        &self,
        log: LogId,
        number: EntryNumber,
        size_bytes: Option<u64>,
        verify_data: bool,
    ) -> Result<CheckedEntry, ObjectError> {
        let size_bytes = size_bytes.ok_or_else(|| ObjectError::Missing {
            key: get_object_key(ObjectId::LogEntry { log, number }),
        })?;
        let metadata = read_entry_metadata(&self.store, log, number, size_bytes, false).await?;
        // A volume that needs an earlier batch of an object also needs its last one.
        let mut failed_batches = BTreeMap::new();
        let mut reader = BatchReader { store: &self.store, window: None };
        for batch in &metadata.batches {
            if let Err(error) = reader.check_batch(batch, verify_data).await {
                let key = (batch.volume, batch.epoch, batch.layout.object);
                failed_batches.insert(key, (batch, error));
            }
        }
        let mut problems = Vec::new();
        for (batch, error) in failed_batches.into_values() {
            problems.extend(match self.find_dependent_volume(log, batch).await {
                Ok(name) => name.map(|name| describe_log_damage(name, &error)),
                // The batch's segment may have been collected, so `error` proves no damage.
                Err(error) => Some(describe_log_damage(batch.volume.to_string(), &error)),
            });
        }
        let summarize = |batches: &[BatchRecord]| batches.iter().map(BatchSummary::new).collect();
        let index = metadata.index.iter().map(|(number, batches)| (*number, summarize(batches)));
        Ok(CheckedEntry {
            problems,
            batches: summarize(&metadata.batches),
            index: index.collect(),
            summaries: metadata.summaries,
        })
    }

    /// Returns the name of the volume of `batch`, unless it no longer needs the batch.
    async fn find_dependent_volume(
        &self,
        log: LogId,
        batch: &BatchRecord,
    ) -> Result<Option<String>, ObjectError> {
        let manifest = read_manifest(&self.store, batch.volume).await?.value;
        // A spill may have followed the check of the volume, and references the blocks in place.
        let spilled_layouts = read_spill(&self.store, &manifest).await?;
        let is_spilled = spilled_layouts.iter().any(|layout| layout.object == batch.layout.object);
        let is_replayed = batch.last_sequence > manifest.covered_sequence
            && iterate_sources(&manifest, log).any(|source| source.epoch == batch.epoch);
        Ok((is_spilled || is_replayed).then_some(manifest.name))
    }
}

/// Verifies the batches of one entry, of which a replicated log's can have thousands.
struct BatchReader<'a> {
    store: &'a Store,
    /// The last read of the entry.
    window: Option<(Range<u64>, Result<Bytes, ObjectError>)>,
}

impl BatchReader<'_> {
    async fn check_batch(
        &mut self,
        batch: &BatchRecord,
        verify_data: bool,
    ) -> Result<(), ObjectError> {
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
        let mut bytes = match batch.layout.object {
            ObjectId::Segment(_) => read_range(self.store, &key, range).await?,
            ObjectId::LogEntry { .. } => self.read_entry_range(&key, range).await?,
        };
        for (index, location) in blocks {
            let stored = bytes.split_to(bytes.len().min(location.length as usize));
            VerifiedBlock::verify(&stored, index, location)
                .map_err(|cause| ObjectError::Corrupt { key: key.clone(), cause })?;
        }
        Ok(())
    }

    /// The result starts at `range`, and may be longer.
    async fn read_entry_range(
        &mut self,
        key: &str,
        range: Range<u64>,
    ) -> Result<Bytes, ObjectError> {
        self.window.take_if(|(window, _)| range.start < window.start || window.end < range.end);
        let (window, result) = match &mut self.window {
            Some(window) => window,
            window @ None => {
                let range = range.start..range.end.max(range.start + ENTRY_READ_BYTES);
                window.insert((range.clone(), read_range(self.store, key, range).await))
            }
        };
        let bytes = result.clone()?;
        Ok(bytes.slice(bytes.len().min((range.start - window.start) as usize)..))
    }
}

async fn read_range(store: &Store, key: &str, range: Range<u64>) -> Result<Bytes, ObjectError> {
    store.get_range(key, range).await?.ok_or_else(|| ObjectError::Missing { key: key.to_owned() })
}

fn describe_log_damage(volume: String, error: &ObjectError) -> Problem {
    let message = format!("writes after the last checkpoint: {error}");
    Problem { volume, message, is_unverified: !error.is_damage() }
}

/// Returns the epochs of `manifest` that a takeover would replay from `log`.
fn iterate_sources(manifest: &Manifest, log: LogId) -> impl Iterator<Item = ReplaySource> {
    let epoch = manifest.epoch;
    let is_replayed = manifest.replay.iter().any(|source| source.epoch == epoch);
    let owned = manifest.get_owner_log().filter(|_| !is_replayed);
    let owned = owned.map(|log| ReplaySource { log, epoch, last_sequence: None });
    manifest.replay.iter().copied().chain(owned).filter(move |source| source.log == log)
}

/// Returns `false` only if the other entries prove that the unreadable entry `number` has no write
/// of `source` that the root of `manifest` lacks.
fn may_need_entry(
    manifest: &Manifest,
    source: ReplaySource,
    entries: &CheckedEntries,
    number: EntryNumber,
) -> bool {
    let is_own = |batch: &&BatchSummary| (batch.volume, batch.epoch) == (manifest.id, source.epoch);
    // A tail repeats batches of the other entries, and may end before them.
    let end = if number < EntryNumber::MIN_TAIL { EntryNumber::MIN_TAIL } else { EntryNumber::MAX };
    let later_entries = entries.range(number..end).flat_map(|(_, entry)| entry);
    if let Some(batches) = later_entries.clone().find_map(|entry| entry.index.get(&number)) {
        let mut batches = batches.iter().filter(is_own);
        return batches.any(|batch| batch.last_sequence > manifest.covered_sequence);
    }
    let earlier_entries = entries.range(..number).flat_map(|(_, entry)| entry);
    let previous = earlier_entries.flat_map(|entry| &entry.batches).rfind(is_own);
    let covered = manifest.covered_sequence;
    let gap_start = previous.map_or(covered, |batch| batch.last_sequence.max(covered));
    let next = later_entries.flat_map(|entry| &entry.batches).find(is_own);
    let gap_ends = next.map(|batch| batch.previous_sequence).into_iter();
    gap_ends.chain(source.last_sequence).all(|gap_end| gap_end > gap_start)
}

#[cfg(test)]
mod tests {
    use snapdisk_format::manifest::VolumeState;

    use super::*;

    #[test]
    fn tail_does_not_prove_that_a_lost_entry_is_unneeded() {
        let manifest @ Manifest { id: volume, epoch, .. } =
            Manifest::new(VolumeId(0), "", VolumeState::Ready);
        let source = ReplaySource { log: LogId::default(), epoch, last_sequence: None };
        for (later_number, is_needed) in [(EntryNumber(1), false), (EntryNumber::MIN_TAIL, true)] {
            let [previous_sequence, last_sequence] = [0, 1].map(WriteSequence);
            let batches = vec![BatchSummary { volume, epoch, previous_sequence, last_sequence }];
            let entry = CheckedEntry {
                problems: Vec::new(),
                batches,
                index: BTreeMap::new(),
                summaries: Vec::new(),
            };
            let entries = [(later_number, Ok(entry))].into();
            assert_eq!(may_need_entry(&manifest, source, &entries, EntryNumber(0)), is_needed);
        }
    }
}
