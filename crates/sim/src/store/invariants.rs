//! Invariants of the store's content, checked at each change independently of the servers' state.

use std::collections::{BTreeMap, BTreeSet};

use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::{EntryNumber, LogId, ObjectId, SegmentId, VolumeId, keys};

use super::loss_age::LossAge;
use super::replication::check_replication_change;

#[derive(Clone)]
pub struct ManifestRecord {
    pub manifest: Manifest,
    /// The segments that the head and all snapshots reference.
    pub segments: BTreeSet<SegmentId>,
    /// The same without the retired snapshots, which include the roots that a compaction replaces.
    pub live_segments: BTreeSet<SegmentId>,
    pub loss_age: LossAge,
}

/// The current metadata objects, decoded.
#[derive(Clone, Default)]
pub struct StoreState {
    pub manifests: BTreeMap<VolumeId, ManifestRecord>,
    /// By volume name: the snapshots of each manifest that count against the limit, oldest first.
    pub snapshot_counts: BTreeMap<String, Vec<usize>>,
    pub log_states: BTreeMap<LogId, LogState>,
    /// The lost states that a late duplicate of their creation has replaced.
    pub reverted_states: BTreeMap<LogId, LogState>,
    /// The end of each closed or reclaimed log.
    log_ends: BTreeMap<LogId, EntryNumber>,
    /// The keys that are damaged now. The first PUT that replaces the damage ends that.
    pub damaged_keys: BTreeSet<String>,
    /// The `Last-Modified` of each object, in Unix seconds.
    pub modification_times: BTreeMap<String, i64>,
}

impl StoreState {
    pub fn replace_manifest(&mut self, record: ManifestRecord) {
        if let Some(previous) = self.manifests.get(&record.manifest.id) {
            self.check_manifest_change(&previous.manifest, &record.manifest);
            let Manifest { id, watermark, .. } = previous.manifest;
            for segment in record.segments.difference(&previous.segments) {
                assert!(
                    segment.volume != id || segment.position >= watermark,
                    "a manifest references {segment:?}, which was garbage below {watermark:?}"
                );
            }
        }
        if let Manifest { state: VolumeState::Ready, name, snapshots, .. } = &record.manifest {
            // Only the entry of a root that compaction has replaced is newer than its root.
            let count = snapshots.iter().filter(|it| it.root_id >= it.id).count();
            self.snapshot_counts.entry(name.clone()).or_default().push(count);
        }
        self.manifests.insert(record.manifest.id, record);
    }

    fn check_manifest_change(&self, old: &Manifest, new: &Manifest) {
        let check = |is_valid: bool, violation: &str| {
            assert!(is_valid, "a manifest change {violation}\nold: {old:?}\nnew: {new:?}");
        };
        if new == old || new.state == VolumeState::Discarded {
            let is_damaged = self.damaged_keys.contains(&keys::get_manifest_key(new.id));
            check(is_damaged, "rewrites or discards an undamaged manifest");
            return;
        }
        check(new.version == old.version + 1, "does not follow the stored version");
        check(new.epoch >= old.epoch, "lowers the epoch");
        check(new.watermark >= old.watermark, "lowers the watermark");
        check(new.covered_sequence >= old.covered_sequence, "lowers the covered sequence");
        check(
            old.state != VolumeState::Tombstone || new.state == VolumeState::Tombstone,
            "revives a tombstone",
        );
        check(
            new.epoch > old.epoch || new.owner.is_none() || new.owner == old.owner,
            "keeps the epoch for a new owner",
        );
        if let Some(owner) = old.owner.as_ref().filter(|_| new.epoch > old.epoch) {
            let is_closed = self.log_ends.contains_key(&owner.log)
                && old.get_owner_log().is_some_and(|log| self.log_ends.contains_key(&log));
            check(is_closed, "replaces an owner whose log is not closed");
        }
        for snapshot in &new.snapshots {
            let same_root_id = old.find_pinned_snapshot(snapshot.root_id);
            let is_root_kept = same_root_id.is_none_or(|earlier| {
                earlier.root == snapshot.root && earlier.is_retired <= snapshot.is_retired
            });
            check(is_root_kept, "alters or revives a root that a fork may have pinned");
            if let Some(earlier) = old.find_snapshot(snapshot.id) {
                let is_unchanged = earlier.is_retired <= snapshot.is_retired
                    && earlier.size_bytes == snapshot.size_bytes;
                check(is_unchanged, "resizes or revives a snapshot");
                let is_listed = new.find_pinned_snapshot(earlier.root_id).is_some();
                check(is_listed, "drops a snapshot's previous root");
            }
        }
    }

    pub fn replace_log_state(&mut self, log: LogId, new: LogState) {
        let is_damaged = self.damaged_keys.contains(&keys::get_log_state_key(log));
        // This also limits every exemption for `is_rebuilt` to damaged log states.
        let may_be_rebuilt = is_damaged
            || self.reverted_states.contains_key(&log)
            || self.log_states.get(&log).is_some_and(|stored| stored.is_rebuilt);
        assert!(may_be_rebuilt || !new.is_rebuilt, "the undamaged state of log {log} is rebuilt");
        let has_last_entry = new.stored_end.0 == 0 || new.trim_point < new.stored_end;
        assert!(has_last_entry, "log {log} trims its last entry: {new:?}");
        let replaces_damage =
            |old: &LogState| is_damaged && (new == *old || new.is_rebuilt && !old.is_rebuilt);
        if is_damaged && new.version == 0 && !new.is_rebuilt {
            let lost = self.log_states.insert(log, new).expect("only a stored state is damaged");
            self.reverted_states.insert(log, lost);
            return;
        }
        // The log's own server continues from the lost state, and a takeover from the duplicate.
        let stored = self.log_states.get(&log);
        let is_successor = stored.is_some_and(|stored| new.version == stored.version + 1);
        let lost = self.reverted_states.get(&log).filter(|_| !is_successor && !new.is_rebuilt);
        if let Some(old) = lost.or(stored).filter(|old| !replaces_damage(old)) {
            let is_valid = new.version == old.version + 1
                && new.trim_point >= old.trim_point
                && (old.phase == LogPhase::Open || new.peer_set == old.peer_set)
                && match (old.phase, new.phase) {
                    (LogPhase::Open, _) => true,
                    (LogPhase::Revoked, phase) => phase != LogPhase::Open,
                    (LogPhase::Sealing, LogPhase::Sealing | LogPhase::Closed { .. }) => true,
                    (LogPhase::Closed { .. }, LogPhase::Reclaimed) => true,
                    (LogPhase::Closed { .. }, _) => {
                        let LogState { version, commit_id, fence_status, .. } = new;
                        fence_status > old.fence_status
                            && new == LogState { version, commit_id, fence_status, ..old.clone() }
                    }
                    _ => false,
                };
            assert!(is_valid, "invalid change of log {log}\nold: {old:?}\nnew: {new:?}");
            check_replication_change(old, &new);
        }
        if lost.is_some() {
            self.reverted_states.remove(&log);
        }
        if let LogPhase::Closed { end } = new.phase {
            self.log_ends.insert(log, end);
        }
        self.log_states.insert(log, new);
    }

    /// Returns whether a reverted state of `log` has permitted the deletion of entry `number`.
    pub fn was_trimmed_before_revert(&self, log: LogId, number: EntryNumber) -> bool {
        let lost = self.reverted_states.get(&log);
        lost.is_some_and(|lost| lost.phase == LogPhase::Reclaimed || lost.is_trimmed(number))
    }

    pub fn check_deletion(&self, object: ObjectId) {
        match object {
            ObjectId::Segment(segment) => {
                for (volume, record) in &self.manifests {
                    assert!(
                        !record.segments.contains(&segment),
                        "DELETE of {segment:?}, which a root of volume {volume} references"
                    );
                }
            }
            ObjectId::LogEntry { log, number } => {
                assert!(
                    self.log_ends.get(&log) != Some(&number),
                    "DELETE of the seal of log {log}"
                );
                let LogState { phase, trim_point, is_rebuilt, .. } = self.log_states[&log];
                let is_trimmed = self.log_states[&log].is_trimmed(number)
                    || self.was_trimmed_before_revert(log, number);
                if number >= EntryNumber::MIN_TAIL && matches!(phase, LogPhase::Closed { .. }) {
                    let replication = self.log_states[&log].replication.as_ref();
                    let tail = replication.and_then(|replication| replication.tail.as_ref());
                    if tail.is_none_or(|tail| !tail.get_entry_range().contains(&number)) {
                        return;
                    }
                }
                assert!(
                    is_trimmed || phase == LogPhase::Reclaimed || is_rebuilt,
                    "DELETE of entry {number} of log {log}, whose trim point is {trim_point}"
                );
            }
        }
    }
}
