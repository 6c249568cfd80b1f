//! The versions that only the loss of a later, unsaved write can bring back.
//!
//! Without flushes, a read may return any earlier write of its block. An acknowledged write
//! therefore moves its predecessors here, and only a read that may have missed it visits them. The
//! cost of a read then depends on how many writes it shows to be lost, and not on the history.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

use super::partition::Partition;
use super::write::{Time, Version, Versions, Write};

#[derive(Default)]
pub(super) struct Archive {
    /// By the start time of the entry's write.
    entries: BTreeMap<Time, Entry>,
    /// The number of entries at which the obsolete ones are next removed.
    sweep_threshold: usize,
}

/// The versions that one write has replaced. They can have entries of their own.
struct Entry {
    write: Arc<Write>,
    range: Range<u64>,
    versions: Partition<Versions>,
}

impl Archive {
    /// Moves the predecessors of the acknowledged `write` out of `versions`.
    pub fn add_entry(
        &mut self,
        versions: &mut Partition<Versions>,
        range: &Range<u64>,
        write: &Arc<Write>,
    ) {
        let mut replaced = versions.copy_range(range);
        replaced.edit_range(range, |piece| *piece = take_predecessors(piece, write));
        versions.edit_range(range, |piece| drop(take_predecessors(piece, write)));
        let entry = Entry { write: write.clone(), range: range.clone(), versions: replaced };
        self.entries.insert(write.started_at, entry);
    }

    /// Removes the entries of the writes that were saved before `horizon`, in amortized constant time.
    pub fn remove_saved_entries(&mut self, horizon: Time) {
        if self.entries.len() > self.sweep_threshold {
            self.entries.retain(|_, entry| entry.write.get_progress().saved_at >= horizon);
            self.sweep_threshold = self.entries.len() * 2;
        }
    }

    /// Adds to `versions` what the write `started_at` has replaced in `range`, and follows nested
    /// entries until `max_depth`.
    pub fn copy_entry(
        &self,
        versions: &mut Partition<Versions>,
        range: Range<u64>,
        started_at: Time,
        max_depth: usize,
    ) {
        let mut pending = vec![(range, started_at, 1)];
        while let Some((range, started_at, depth)) = pending.pop() {
            versions.edit_range(&range, |piece| {
                let version = piece.iter_mut().rev().find(|it| it.write.started_at == started_at);
                version.expect("the piece has the archiving write").has_archive_entry = false;
            });
            let Some(entry) = self.entries.get(&started_at) else { continue };
            for (range, replaced) in entry.versions.iterate_pieces(range) {
                versions.edit_range(&range, |piece| piece.extend(replaced.iter().cloned()));
                let nested = replaced.iter().filter(|it| it.has_archive_entry && depth < max_depth);
                pending.extend(nested.map(|it| (range.clone(), it.write.started_at, depth + 1)));
            }
        }
    }

    /// Edits the versions in `range` that a write which started after `min_time` has replaced.
    pub fn edit_versions(
        &mut self,
        range: &Range<u64>,
        min_time: Time,
        mut edit: impl FnMut(&mut Versions),
    ) {
        for (_, entry) in self.entries.range_mut(min_time..) {
            let overlap = range.start.max(entry.range.start)..range.end.min(entry.range.end);
            entry.versions.edit_range(&overlap, &mut edit);
        }
    }

    #[cfg(test)]
    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }
}

/// Also takes the versions that precede `write` only through an applied predecessor, so that no
/// archived version is the only evidence against one that remains.
fn take_predecessors(versions: &mut Versions, write: &Arc<Write>) -> Versions {
    let Some(version) = versions.iter_mut().find(|version| version.write == *write) else {
        return Versions::new();
    };
    version.has_archive_entry = true;
    let applied_writes: SmallVec<[Arc<Write>; 16]> = (versions.iter())
        .map(|version| &version.write)
        .filter(|other| other.get_progress().applied_by < write.started_at)
        .chain([write])
        .cloned()
        .collect();
    let is_predecessor = |version: &Version| {
        version.write != *write && applied_writes.iter().rev().any(|it| version.precedes(it))
    };
    let predecessors;
    (predecessors, *versions) = std::mem::take(versions).into_iter().partition(is_predecessor);
    predecessors
}
