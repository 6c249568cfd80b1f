//! The saved writes that follow a manifest's root: its spill, then its closed logs.

use std::sync::Arc;

use snapdisk_format::log::BatchRecord;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{DecodeError, keys};
use snapdisk_records::{ObjectError, read_spill};
use snapdisk_store::Store;

use crate::rebuild::read_or_rebuild_closed_state;
use crate::recovery::{ClosedLogCache, read_closed_log};

pub enum Replay {
    /// In write order.
    Complete(Vec<BatchRecord>),
    /// Saved writes may be missing.
    Damaged(ObjectError),
}

/// Reads the batches of `manifest`, and sets the `last_sequence` of each of its replay sources.
///
/// After [`Replay::Damaged`], `manifest` describes the longest readable prefix of the writes, so
/// storing it gives up the others for good.
pub async fn read_replay(
    store: &Store,
    closed_logs: &ClosedLogCache,
    manifest: &mut Manifest,
) -> Result<Replay, ObjectError> {
    let (volume, covered_sequence) = (manifest.id, manifest.covered_sequence);
    let spilled_layouts = match read_spill(store, manifest).await {
        Err(error) if error.is_damage() => {
            manifest.spill = None;
            for source in &mut manifest.replay {
                source.last_sequence = Some(covered_sequence);
            }
            return Ok(Replay::Damaged(error));
        }
        result => result?,
    };
    let create_record = |layout| BatchRecord {
        volume,
        epoch: manifest.epoch,
        previous_sequence: covered_sequence,
        last_sequence: covered_sequence,
        gateway_position: manifest.attachment.as_ref().map(|attachment| attachment.position),
        layout,
    };
    let mut batches: Vec<_> = spilled_layouts.into_iter().map(create_record).collect();
    let mut sequence = covered_sequence;
    let mut first_damage = None;
    for source in &mut manifest.replay {
        let known_end = source.last_sequence;
        if known_end.is_some_and(|end| end <= sequence) {
            continue;
        }
        let log = match closed_logs.read_volume_records(source.log, volume).await {
            // An earlier acquisition has found the log closed, and its end shows any missing write.
            Err(error) if error.is_damage() && known_end.is_some() => {
                let runtime = closed_logs.get_runtime();
                let state = Box::pin(read_or_rebuild_closed_state(runtime, store, source.log));
                Arc::new(read_closed_log(store, source.log, &state.await?.value).await?)
            }
            result => result?,
        };
        if log.get_covered_sequence(volume) > covered_sequence {
            return Err(ObjectError::Superseded { key: keys::get_manifest_key(volume) });
        }
        let mut has_gap = false;
        for batch in log.iterate_batches(volume, source.epoch) {
            if batch.last_sequence <= sequence || known_end == Some(sequence) {
                continue;
            }
            has_gap = batch.previous_sequence != sequence;
            if has_gap {
                break;
            }
            sequence = batch.last_sequence;
            batches.push(batch.unpack_record(volume));
        }
        let is_complete = match known_end {
            Some(end) => end == sequence,
            None => !has_gap && log.has_last_batch(volume, source.epoch, sequence),
        };
        if !is_complete && first_damage.is_none() {
            let cause = format!("the writes of volume {volume} after {sequence} are missing");
            first_damage = log.get_damage_error().or(Some(ObjectError::Corrupt {
                key: keys::get_log_entry_prefix(source.log),
                cause: DecodeError::Malformed(cause),
            }));
        }
        if !is_complete {
            let unproven_damage = log.get_damage_error().filter(ObjectError::is_unproven_damage);
            first_damage = unproven_damage.or(first_damage);
        }
        source.last_sequence = Some(sequence);
    }
    Ok(first_damage.map_or(Replay::Complete(batches), Replay::Damaged))
}
