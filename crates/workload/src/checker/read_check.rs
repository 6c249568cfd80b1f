//! Decides whether the history explains a read, and what the read proves about the history.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::ops::Range;

use smallvec::SmallVec;

use super::history::{Image, VolumeHistory};
use super::write::{CacheId, ImageId, NEVER, Source, Time, Version, Versions, Write};
use super::{State, Violation, ViolationKind};
use crate::BLOCK_BYTES;
use crate::content::{describe_data, is_generated, is_zero};

/// Two writes have this many equal consecutive bytes with a probability of 2^-64.
const MIN_UNIQUE_BYTES: usize = 8;

/// A read of one image.
#[derive(Clone, Copy)]
pub(super) struct Observer {
    image: ImageId,
    started_at: Time,
    finished_at: Time,
    cache: Option<CacheId>,
    loss_allowed_until: Time,
}

/// The constraints that a valid read proves about one byte range.
#[derive(Clone)]
pub(super) struct Finding {
    observer: Observer,
    range: Range<u64>,
    /// The versions that the read may have returned. Archived ones may be omitted after the second.
    sources: Versions,
    /// The writes that are lost, whichever source it was.
    lost_writes: Vec<Time>,
    /// The concurrent writes that the only source has overwritten.
    overwritten_writes: Vec<Time>,
}

/// A version whose content equals the data, with the findings about the snapshot that it came from.
type Match<'a> = (&'a Version, Vec<Finding>);

/// The evaluation of one block of a read.
struct Search {
    /// Also compares the versions that the read may not return. Only such a search reports a violation.
    is_exhaustive: bool,
    /// By snapshot, start and end offset. Restores make the snapshots a graph whose number of paths
    /// is exponential in its depth.
    snapshot_results: BTreeMap<(ImageId, u64, u64), Result<Vec<Finding>, Violation>>,
}

/// The part of one block in which the same writes are candidates.
struct Piece<'a> {
    range: Range<u64>,
    data: &'a [u8],
    versions: &'a [Version],
    matches: SmallVec<[Match<'a>; 1]>,
    /// Why a snapshot's content did not match, which is the more useful report.
    inherited_violation: Option<Box<Violation>>,
}

impl State {
    /// A snapshot shows its volume as of its creation, whenever it is read.
    pub(super) fn get_observer(
        &self,
        image: ImageId,
        started_at: Time,
        cache: Option<CacheId>,
    ) -> Observer {
        let (finished_at, loss_allowed_until) = (self.now, self.loss_allowed_until);
        let observer = Observer { image, started_at, finished_at, cache, loss_allowed_until };
        match self.get_image(image) {
            Image::Volume(_) => observer,
            Image::Snapshot(snapshot) => Observer {
                started_at: snapshot.started_at,
                cache: snapshot.intact_cache,
                finished_at: finished_at.min(snapshot.finished_at),
                loss_allowed_until: loss_allowed_until.min(snapshot.loss_allowed_until),
                ..observer
            },
        }
    }

    pub(super) fn check_data(
        &mut self,
        observer: Observer,
        mut offset: u64,
        mut data: &[u8],
    ) -> Result<(), Violation> {
        while !data.is_empty() {
            let length = data.len().min((BLOCK_BYTES - offset % BLOCK_BYTES) as usize);
            // Applying a finding changes the history, so no result is valid for the next block.
            let evaluate = |is_exhaustive| {
                let search = &mut Search { is_exhaustive, snapshot_results: BTreeMap::new() };
                self.evaluate_block(observer, offset, &data[..length], search)
            };
            for finding in evaluate(false).or_else(|_| evaluate(true))? {
                self.apply_finding(finding);
            }
            offset += length as u64;
            data = &data[length..];
        }
        Ok(())
    }

    /// Checks data that lies within one block, and changes nothing.
    fn evaluate_block(
        &self,
        observer: Observer,
        offset: u64,
        data: &[u8],
        search: &mut Search,
    ) -> Result<Vec<Finding>, Violation> {
        let block_range = offset..offset + data.len() as u64;
        let mut versions = Cow::Borrowed(self.get_image(observer.image).get_versions());
        let mut max_depth = if search.is_exhaustive { usize::MAX } else { 1 };
        loop {
            let mut pieces: SmallVec<[Piece<'_>; 1]> = SmallVec::new();
            for (range, versions) in versions.iterate_pieces(block_range.clone()) {
                let data = &data[(range.start - offset) as usize..(range.end - offset) as usize];
                pieces.push(self.match_piece(observer, range, data, versions, search));
            }
            // A write is atomic within a block: if one piece shows it, the others must reflect it too.
            let mut visible_writes: SmallVec<[Time; 4]> =
                pieces.iter().filter_map(|piece| observer.find_visible_write(piece)).collect();
            visible_writes.sort_unstable();
            let mut entries = Vec::new();
            for piece in &pieces {
                let writes = match search.is_exhaustive {
                    true => piece.list_archiving_writes(|_| true),
                    false => observer.list_relevant_entries(piece, &visible_writes),
                };
                entries.extend(writes.into_iter().map(|write| (piece.range.clone(), write)));
            }
            if entries.is_empty() {
                let mut findings = Vec::new();
                for piece in pieces {
                    observer.explain(piece, &visible_writes, &mut findings)?;
                }
                return Ok(findings);
            }
            drop(pieces);
            let mut extended = versions.copy_range(&block_range);
            let archive = &self.get_volume(observer.image).archive;
            for (range, write) in entries {
                archive.copy_entry(&mut extended, range, write, max_depth);
            }
            extended.edit_range(&block_range, |piece| piece.sort_by_key(|it| it.write.started_at));
            versions = Cow::Owned(extended);
            max_depth = max_depth.saturating_mul(2);
        }
    }

    fn evaluate_snapshot(
        &self,
        snapshot: ImageId,
        offset: u64,
        data: &[u8],
        search: &mut Search,
    ) -> Result<Vec<Finding>, Violation> {
        let key = (snapshot, offset, offset + data.len() as u64);
        if let Some(result) = search.snapshot_results.get(&key) {
            return result.clone();
        }
        let observer = self.get_observer(snapshot, self.now, None);
        let result = self.evaluate_block(observer, offset, data, search);
        search.snapshot_results.insert(key, result.clone());
        result
    }

    fn match_piece<'a>(
        &self,
        observer: Observer,
        range: Range<u64>,
        data: &'a [u8],
        versions: &'a [Version],
        search: &mut Search,
    ) -> Piece<'a> {
        let matches = SmallVec::new();
        let mut piece = Piece { range, data, versions, matches, inherited_violation: None };
        let offset = piece.range.start;
        // From the newest, so that a write which the data identifies is known before its predecessors.
        for version in versions.iter().rev().filter(|it| !it.write.get_progress().is_refused) {
            let mut findings = Vec::new();
            let is_match = match version.write.source {
                Source::Zeros => is_zero(data),
                Source::Data(content) => content.matches(offset, data),
                Source::EarlierRun => is_generated(offset, data),
                // A mismatch can take a search of the snapshot's whole history.
                Source::Snapshot(_)
                    if !search.is_exhaustive && observer.is_replaced(version, &piece) =>
                {
                    false
                }
                Source::Snapshot(snapshot) => self
                    .evaluate_snapshot(snapshot, offset, data, search)
                    .map(|snapshot_findings| findings = snapshot_findings)
                    .map_err(|violation| piece.inherited_violation = Some(Box::new(violation)))
                    .is_ok(),
            };
            if is_match {
                piece.matches.push((version, findings));
            }
        }
        piece
    }

    fn apply_finding(&mut self, finding: Finding) {
        let Finding { observer, range, sources, lost_writes, overwritten_writes } = finding;
        if let [source] = sources.as_slice() {
            let mut progress = source.write.progress.lock();
            progress.applied_by = progress.applied_by.min(observer.finished_at);
        }
        let (volume, is_snapshot) = match self.get_image(observer.image) {
            Image::Volume(_) => (observer.image, false),
            Image::Snapshot(snapshot) => (snapshot.volume, true),
        };
        if is_snapshot {
            self.finish_snapshot(observer.image);
            self.get_image_mut(observer.image).edit_versions(&range, |versions| {
                match versions.iter().any(|version| version.has_archive_entry) {
                    true => versions.clone_from(&sources),
                    false => versions.retain(|it| sources.iter().any(|s| s.write == it.write)),
                }
            });
        }
        let Some(&min_time) = lost_writes.iter().chain(&overwritten_writes).min() else { return };
        let VolumeHistory { versions, archive, lost_caches, .. } = self.get_volume_mut(volume);
        let mut mark_versions = |versions: &mut Versions| {
            for version in versions {
                if lost_writes.contains(&version.write.started_at) {
                    version.lost_at = version.lost_at.min(observer.finished_at);
                    version.write.progress.lock().is_lost = true;
                    if let Some(cache) = version.write.cache {
                        lost_caches.entry(cache).or_insert(observer.finished_at);
                    }
                } else if overwritten_writes.contains(&version.write.started_at) {
                    version.overwritten_by = sources[0].write.started_at;
                }
            }
        };
        versions.edit_range(&range, &mut mark_versions);
        archive.edit_versions(&range, min_time, mark_versions);
    }
}

impl Piece<'_> {
    /// Returns the write whose content matches, if the piece is too long for a coincidence.
    fn find_identified_write(&self) -> Option<&Write> {
        let writes = self.matches.iter().map(|(version, _)| &*version.write);
        let mut writes = writes.filter(|_| self.data.len() >= MIN_UNIQUE_BYTES);
        writes.find(|write| matches!(write.source, Source::Data(_)))
    }

    fn list_archiving_writes(&self, filter: impl Fn(&Version) -> bool) -> SmallVec<[Time; 2]> {
        let versions = self.versions.iter().filter(|it| it.has_archive_entry && filter(it));
        versions.map(|version| version.write.started_at).collect()
    }
}

impl Observer {
    /// Reports whether a failover may have happened since `write` started.
    fn is_exposed(&self, write: &Write) -> bool {
        self.loss_allowed_until > write.started_at
    }

    /// Reports whether the read must reflect `write`, unless that was lost.
    fn is_binding(&self, write: &Write) -> bool {
        let progress = write.get_progress();
        progress.acknowledged_at < self.started_at
            || (progress.applied_by < self.started_at && !self.is_exposed(write))
    }

    fn may_miss(&self, write: &Write) -> bool {
        self.is_exposed(write)
            && write.get_progress().saved_at == NEVER
            && write.cache != self.cache
    }

    /// Reports whether the read may return no predecessor of `write`. `visible_writes` is sorted.
    fn is_required(&self, write: &Write, visible_writes: &[Time]) -> bool {
        visible_writes.binary_search(&write.started_at).is_ok()
            || (self.is_binding(write) && !self.may_miss(write))
    }

    fn list_required_writes<'a>(
        &self,
        versions: &'a [Version],
        visible_writes: &[Time],
    ) -> SmallVec<[&'a Write; 8]> {
        let writes = versions.iter().rev().map(|version| &*version.write);
        writes.filter(|write| self.is_required(write, visible_writes)).collect()
    }

    /// Reports whether `version` precedes a write that `piece` must reflect, or already shows.
    fn is_replaced(&self, version: &Version, piece: &Piece<'_>) -> bool {
        let mut writes = self.list_required_writes(piece.versions, &[]);
        writes.extend(piece.find_identified_write());
        writes.iter().any(|write| version.precedes(write))
    }

    /// Says why the read may not return `version`.
    fn find_version_violation(
        &self,
        version: &Version,
        required: &[&Write],
    ) -> Option<ViolationKind> {
        if version.lost_at < self.started_at {
            return Some(ViolationKind::LostWriteReappeared);
        }
        required.iter().any(|write| version.precedes(write)).then_some(ViolationKind::StaleRead)
    }

    fn list_candidates<'a>(
        &self,
        piece: &Piece<'a>,
        required: &[&Write],
    ) -> SmallVec<[&'a Version; 2]> {
        let matches = piece.matches.iter().map(|(version, _)| *version);
        matches.filter(|version| self.find_version_violation(version, required).is_none()).collect()
    }

    /// Returns the start time of the only write that can have produced the data of `piece`.
    fn find_visible_write(&self, piece: &Piece<'_>) -> Option<Time> {
        let version = match piece.matches.as_slice() {
            [(version, _)] => version,
            _ => {
                let required = self.list_required_writes(piece.versions, &[]);
                let [version] = self.list_candidates(piece, &required)[..] else { return None };
                version
            }
        };
        let is_unique = piece.find_identified_write().is_some()
            || self.list_relevant_entries(piece, &[]).is_empty();
        is_unique.then_some(version.write.started_at)
    }

    /// Returns the writes whose archive entries can change what `piece` proves.
    fn list_relevant_entries(
        &self,
        piece: &Piece<'_>,
        visible_writes: &[Time],
    ) -> SmallVec<[Time; 2]> {
        if !piece.versions.iter().any(|version| version.has_archive_entry) {
            return SmallVec::new();
        }
        let mut deciding_writes = self.list_required_writes(piece.versions, visible_writes);
        let mut candidates = self.list_candidates(piece, &deciding_writes);
        // A read can prove that a candidate was overwritten by a write that is already archived.
        let is_listed = |time: &Time| piece.versions.iter().any(|it| it.write.started_at == *time);
        let overwriters = candidates.iter().map(|candidate| candidate.overwritten_by);
        let first_overwriter = overwriters.filter(|time| !is_listed(time)).min().unwrap_or(NEVER);
        candidates.retain(|candidate| candidate.write.get_progress().acknowledged_at != NEVER);
        // The source is ambiguous anyway, so a third and older candidate would prove nothing.
        if candidates.len() > 1 {
            deciding_writes.extend(candidates.iter().map(|candidate| &*candidate.write));
        }
        piece.list_archiving_writes(|version| {
            let is_deciding = |write: &&Write| **write == *version.write || version.precedes(write);
            version.write.started_at > first_overwriter || !deciding_writes.iter().any(is_deciding)
        })
    }

    fn explain(
        self,
        piece: Piece<'_>,
        visible_writes: &[Time],
        findings: &mut Vec<Finding>,
    ) -> Result<(), Violation> {
        let is_visible = |write: &Write| visible_writes.binary_search(&write.started_at).is_ok();
        let binding: SmallVec<[&Version; 4]> = (piece.versions.iter())
            .filter(|version| self.is_binding(&version.write) || is_visible(&version.write))
            .collect();
        let required_writes = self.list_required_writes(piece.versions, visible_writes);
        let mut failure = ViolationKind::UnexpectedData;
        let mut candidates = SmallVec::<[&Version; 1]>::new();
        let mut inherited_findings = Vec::new();
        for (candidate, candidate_findings) in piece.matches.into_iter().rev() {
            if let Some(violation) = self.find_version_violation(candidate, &required_writes) {
                failure = violation;
            } else {
                candidates.push(candidate);
                inherited_findings = candidate_findings;
            }
        }
        if candidates.is_empty() {
            let mut details = format!(
                "the read (cache {:?}) from {} to {} returned {}; the candidates are:",
                self.cache.map(|cache| cache.0),
                self.started_at,
                self.finished_at,
                describe_data(piece.data),
            );
            for version in piece.versions {
                let _ = write!(details, "\n  {}", version.write);
            }
            if let Some(violation) = piece.inherited_violation {
                let _ = write!(details, "\nin a snapshot that it inherits from, {violation}");
            }
            return Err(Violation {
                kind: failure,
                image: self.image.0,
                range: piece.range,
                details,
            });
        }
        let lost_writes = (binding.iter().filter(|version| version.lost_at > self.finished_at))
            .map(|version| &*version.write)
            .filter(|write| candidates.iter().rev().all(|candidate| candidate.precedes(write)))
            .map(|write| write.started_at)
            .collect();
        let sources: Versions = (candidates.into_iter())
            .map(|candidate| Version { has_archive_entry: false, ..candidate.clone() })
            .collect();
        let mut overwritten_writes = Vec::new();
        if let [Version { write: source, .. }] = sources.as_slice() {
            findings.append(&mut inherited_findings);
            let concurrent = binding.iter().filter(|v| {
                v.write != *source && !v.precedes(source) && !sources[0].precedes(&v.write)
            });
            overwritten_writes.extend(concurrent.map(|version| version.write.started_at));
        }
        let range = piece.range;
        findings.push(Finding { observer: self, range, sources, lost_writes, overwritten_writes });
        Ok(())
    }
}
