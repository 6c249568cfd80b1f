//! Decides whether the history explains a read, and what the read proves about the history.

use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

use super::history::{CacheId, Image, ImageId, NEVER, Source, Time, Version, Write};
use super::{State, Violation, ViolationKind};
use crate::BLOCK_BYTES;
use crate::content::{describe_data, is_generated, is_zero};

/// A read of one image.
#[derive(Clone, Copy)]
pub(super) struct Observer {
    image: ImageId,
    started_at: Time,
    finished_at: Time,
    cache: Option<CacheId>,
    loss_allowed_until: Time,
}

/// What a valid read proves about one byte range.
#[derive(Clone)]
pub(super) struct Finding {
    observer: Observer,
    range: Range<u64>,
    /// The writes that the read may have returned.
    sources: SmallVec<[Arc<Write>; 1]>,
    /// The writes that are lost, whichever source it was.
    lost_writes: Vec<Time>,
    /// The concurrent writes that the only source has overwritten.
    overwritten_writes: Vec<Time>,
}

/// A version whose content equals the data, with the findings about the snapshot that it came from.
type Match<'a> = (&'a Version, Vec<Finding>);

/// The results of comparing one block of a read with snapshots, by snapshot, start and end offset.
///
/// Restores make the snapshots a graph whose number of paths is exponential in its depth.
type SnapshotResults = BTreeMap<(ImageId, u64, u64), Result<Vec<Finding>, Violation>>;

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
        let mut findings = Vec::new();
        while !data.is_empty() {
            let length = data.len().min((BLOCK_BYTES - offset % BLOCK_BYTES) as usize);
            // Applying a finding changes the history, so no result is valid for the next block.
            let results = &mut SnapshotResults::new();
            self.evaluate_block(observer, offset, &data[..length], results, &mut findings)?;
            findings.drain(..).for_each(|finding| self.apply_finding(finding));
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
        results: &mut SnapshotResults,
        findings: &mut Vec<Finding>,
    ) -> Result<(), Violation> {
        let block_range = offset..offset + data.len() as u64;
        let mut pieces: SmallVec<[Piece<'_>; 1]> = SmallVec::new();
        for (range, versions) in
            self.get_image(observer.image).get_versions().iterate_pieces(block_range)
        {
            let data = &data[(range.start - offset) as usize..(range.end - offset) as usize];
            pieces.push(self.match_piece(range, data, versions, results));
        }
        // A write is atomic within a block: if one piece shows it, the others must reflect it too.
        let visible_writes: SmallVec<[Time; 4]> = pieces
            .iter()
            .filter(|piece| piece.matches.len() == 1)
            .map(|piece| piece.matches[0].0.write.started_at)
            .collect();
        pieces.into_iter().try_for_each(|piece| observer.explain(piece, &visible_writes, findings))
    }

    fn evaluate_snapshot(
        &self,
        snapshot: ImageId,
        offset: u64,
        data: &[u8],
        results: &mut SnapshotResults,
    ) -> Result<Vec<Finding>, Violation> {
        let key = (snapshot, offset, offset + data.len() as u64);
        if let Some(result) = results.get(&key) {
            return result.clone();
        }
        let observer = self.get_observer(snapshot, self.now, None);
        let mut findings = Vec::new();
        let result =
            self.evaluate_block(observer, offset, data, results, &mut findings).map(|()| findings);
        results.insert(key, result.clone());
        result
    }

    fn match_piece<'a>(
        &self,
        range: Range<u64>,
        data: &'a [u8],
        versions: &'a [Version],
        results: &mut SnapshotResults,
    ) -> Piece<'a> {
        let mut matches = SmallVec::new();
        let mut inherited_violation = None;
        for version in versions.iter().filter(|version| !version.write.get_progress().is_refused) {
            let mut findings = Vec::new();
            let is_match = match version.write.source {
                Source::Zeros => is_zero(data),
                Source::Data(content) => content.matches(range.start, data),
                Source::EarlierRun => is_generated(range.start, data),
                Source::Snapshot(snapshot) => self
                    .evaluate_snapshot(snapshot, range.start, data, results)
                    .map(|snapshot_findings| findings = snapshot_findings)
                    .map_err(|violation| inherited_violation = Some(Box::new(violation)))
                    .is_ok(),
            };
            if is_match {
                matches.push((version, findings));
            }
        }
        Piece { range, data, versions, matches, inherited_violation }
    }

    fn apply_finding(&mut self, finding: Finding) {
        let Finding { observer, range, sources, lost_writes, overwritten_writes } = finding;
        if let [source] = sources.as_slice() {
            let mut progress = source.progress.lock();
            progress.applied_by = progress.applied_by.min(observer.finished_at);
        }
        let (volume, is_snapshot) = match self.get_image(observer.image) {
            Image::Volume(_) => (observer.image, false),
            Image::Snapshot(snapshot) => (snapshot.volume, true),
        };
        if is_snapshot {
            self.finish_snapshot(observer.image);
            self.get_image_mut(observer.image).edit_versions(&range, |versions| {
                versions.retain(|version| sources.contains(&version.write));
            });
        }
        if lost_writes.is_empty() && overwritten_writes.is_empty() {
            return;
        }
        let mut lost_caches = Vec::new();
        self.get_image_mut(volume).edit_versions(&range, |versions| {
            for version in versions {
                if lost_writes.contains(&version.write.started_at) {
                    version.lost_at = version.lost_at.min(observer.finished_at);
                    version.write.progress.lock().is_lost = true;
                    lost_caches.extend(version.write.cache);
                } else if overwritten_writes.contains(&version.write.started_at) {
                    version.overwritten_by = sources[0].started_at;
                }
            }
        });
        for cache in lost_caches {
            self.get_volume_mut(volume).lost_caches.entry(cache).or_insert(observer.finished_at);
        }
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

    fn explain(
        self,
        piece: Piece<'_>,
        visible_writes: &[Time],
        findings: &mut Vec<Finding>,
    ) -> Result<(), Violation> {
        let is_visible = |write: &Write| visible_writes.contains(&write.started_at);
        let binding: SmallVec<[&Version; 4]> = (piece.versions.iter())
            .filter(|version| self.is_binding(&version.write) || is_visible(&version.write))
            .collect();
        // Without flushes, thousands of versions accumulate. The searches below start at the newest,
        // which normally decides them.
        let required_writes: SmallVec<[&Write; 4]> = (binding.iter().map(|v| &*v.write))
            .filter(|write| is_visible(write) || !self.may_miss(write))
            .collect();
        let mut failure = ViolationKind::UnexpectedData;
        let mut candidates = SmallVec::<[&Version; 1]>::new();
        let mut inherited_findings = Vec::new();
        for (candidate, candidate_findings) in piece.matches {
            if candidate.lost_at < self.started_at {
                failure = ViolationKind::LostWriteReappeared;
            } else if required_writes.iter().rev().any(|write| candidate.precedes(write)) {
                failure = ViolationKind::StaleRead;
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
        let lost_writes = (binding.iter().map(|version| &*version.write))
            .filter(|write| candidates.iter().rev().all(|candidate| candidate.precedes(write)))
            .map(|write| write.started_at)
            .collect();
        let sources: SmallVec<[Arc<Write>; 1]> =
            candidates.iter().map(|candidate| candidate.write.clone()).collect();
        let mut overwritten_writes = Vec::new();
        if let [source] = sources.as_slice() {
            findings.append(&mut inherited_findings);
            let concurrent = binding.iter().filter(|v| v.write != *source && !v.precedes(source));
            overwritten_writes.extend(concurrent.map(|version| version.write.started_at));
        }
        let range = piece.range;
        findings.push(Finding { observer: self, range, sources, lost_writes, overwritten_writes });
        Ok(())
    }
}
