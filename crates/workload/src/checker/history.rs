//! The recorded history: for each byte range, the writes that a read might still return.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use smallvec::{SmallVec, smallvec};

use super::archive::Archive;
use super::partition::Partition;
use crate::content::Content;

/// The logical clock, which advances with every recorded event.
pub(super) type Time = u64;

/// The time of an event that has not happened.
pub(super) const NEVER: Time = Time::MAX;

pub(super) const WHOLE_VOLUME: Range<u64> = 0..u64::MAX;

/// A write cache whose content survives or is lost as a whole: an export token or an attachment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct CacheId(pub u32);

/// The index of a volume's or a snapshot's [`Image`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ImageId(pub u32);

#[derive(Clone, Copy, Debug)]
pub(super) enum Source {
    Zeros,
    Data(Content),
    /// The base of a fork, or a restore.
    Snapshot(ImageId),
    /// Data that another checker's clients generated.
    EarlierRun,
}

pub(super) struct Write {
    /// Also identifies the write.
    pub started_at: Time,
    pub source: Source,
    pub client: Option<u32>,
    /// `None` if the acknowledgement saves the write.
    pub cache: Option<CacheId>,
    pub progress: Mutex<Progress>,
}

#[derive(Clone, Copy)]
pub(super) struct Progress {
    pub acknowledged_at: Time,
    /// When an acknowledgement or a read first proved that the write was applied.
    pub applied_by: Time,
    pub saved_at: Time,
    /// When the client gave up, not knowing the outcome.
    pub abandoned_at: Time,
    pub is_refused: bool,
    /// A read has proved that at least one of the write's blocks was lost.
    pub is_lost: bool,
}

impl Write {
    pub fn new(
        started_at: Time,
        source: Source,
        client: Option<u32>,
        cache: Option<CacheId>,
    ) -> Arc<Self> {
        let progress = Mutex::new(Progress {
            acknowledged_at: NEVER,
            applied_by: NEVER,
            saved_at: NEVER,
            abandoned_at: NEVER,
            is_refused: false,
            is_lost: false,
        });
        Arc::new(Self { started_at, source, client, cache, progress })
    }

    pub fn get_progress(&self) -> Progress {
        *self.progress.lock()
    }

    pub fn acknowledge(&self, now: Time) {
        let mut progress = self.progress.lock();
        progress.acknowledged_at = now;
        progress.applied_by = progress.applied_by.min(now);
        if self.cache.is_none() {
            progress.saved_at = now;
        }
    }
}

impl PartialEq for Write {
    fn eq(&self, other: &Self) -> bool {
        self.started_at == other.started_at
    }
}

impl Eq for Write {}

impl fmt::Display for Write {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.source {
            Source::Zeros => write!(formatter, "zeros"),
            Source::Data(content) => write!(formatter, "write {:#x}", content.tag),
            Source::Snapshot(image) => write!(formatter, "content of image {}", image.0),
            Source::EarlierRun => write!(formatter, "data of an earlier run"),
        }?;
        let cache = self.cache.map(|cache| cache.0);
        write!(formatter, " (client {:?}, cache {cache:?})", self.client)?;
        let progress = self.get_progress();
        let events = [
            ("started", self.started_at),
            ("applied", progress.applied_by),
            ("acknowledged", progress.acknowledged_at),
            ("saved", progress.saved_at),
            ("abandoned", progress.abandoned_at),
        ];
        for (name, time) in events.into_iter().filter(|(_, time)| *time != NEVER) {
            write!(formatter, ", {name} at {time}")?;
        }
        write!(formatter, "{}", if progress.is_refused { ", refused" } else { "" })
    }
}

/// A write within one byte range, with what reads have proved about it there.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Version {
    pub write: Arc<Write>,
    pub lost_at: Time,
    /// The start time of a concurrent write that was applied after this one.
    pub overwritten_by: Time,
    /// The versions that this one replaced are in its volume's [`Archive`].
    pub has_archive_entry: bool,
}

impl Version {
    fn new(write: Arc<Write>) -> Self {
        Self { write, lost_at: NEVER, overwritten_by: NEVER, has_archive_entry: false }
    }

    /// Reports whether this version cannot have been applied after `other`.
    pub fn precedes(&self, other: &Write) -> bool {
        let progress = self.write.get_progress();
        progress.applied_by < other.started_at
            || self.overwritten_by == other.started_at
            || (progress.abandoned_at < other.started_at && self.write.client == other.client)
    }
}

pub(super) type Versions = SmallVec<[Version; 1]>;

pub(super) enum Image {
    Volume(VolumeHistory),
    Snapshot(SnapshotHistory),
}

pub(super) struct VolumeHistory {
    pub versions: Partition<Versions>,
    /// The volume's snapshots share it.
    pub archive: Archive,
    /// The acknowledged writes that no flush has saved.
    pub unsaved_writes: Vec<Arc<Write>>,
    /// Whether any write but the initial content is saved, and so may have replaced a version.
    pub has_saved_write: bool,
    pub outstanding_reads: BTreeSet<Time>,
    /// The snapshots that may still be cut after a write that starts now.
    pub pending_snapshots: Vec<ImageId>,
    /// When a read first proved that a cache had lost a write.
    pub lost_caches: BTreeMap<CacheId, Time>,
}

/// A snapshot is a read of its whole volume, whose result later reads reveal piece by piece.
pub(super) struct SnapshotHistory {
    pub versions: Partition<Versions>,
    pub volume: ImageId,
    /// No failover excuses a missing write of this cache.
    pub intact_cache: Option<CacheId>,
    pub started_at: Time,
    pub finished_at: Time,
    /// The checker's `loss_allowed_until` when the snapshot finished.
    pub loss_allowed_until: Time,
}

impl VolumeHistory {
    pub fn new(now: Time, source: Source) -> Self {
        let base = Write::new(now, source, None, None);
        base.acknowledge(now);
        Self {
            versions: Partition::new(smallvec![Version::new(base)]),
            archive: Archive::default(),
            unsaved_writes: Vec::new(),
            has_saved_write: false,
            outstanding_reads: BTreeSet::new(),
            pending_snapshots: Vec::new(),
            lost_caches: BTreeMap::new(),
        }
    }

    /// Forgets the versions in `range` that neither an outstanding nor a future read may return.
    /// Returns the largest number of versions that remain in one piece. `ended` is the progress of
    /// the write to `range` that has just ended.
    pub fn prune_versions(&mut self, range: &Range<u64>, ended: Progress) -> usize {
        self.has_saved_write |= ended.saved_at != NEVER;
        let can_prune = self.has_saved_write || ended.is_refused;
        let horizon = self.outstanding_reads.first().copied().unwrap_or(NEVER);
        self.archive.remove_saved_entries(horizon);
        let mut version_count = 0;
        self.versions.edit_range(range, |versions| {
            if can_prune {
                let saved_writes: SmallVec<[Arc<Write>; 4]> = versions
                    .iter()
                    .filter(|version| version.write.get_progress().saved_at < horizon)
                    .map(|version| version.write.clone())
                    .collect();
                versions.retain(|version| {
                    !version.write.get_progress().is_refused
                        && !saved_writes.iter().any(|saved| version.precedes(saved))
                });
                versions.shrink_to_fit();
            }
            version_count = version_count.max(versions.len());
        });
        version_count
    }
}

impl Image {
    pub fn get_versions(&self) -> &Partition<Versions> {
        match self {
            Self::Volume(volume) => &volume.versions,
            Self::Snapshot(snapshot) => &snapshot.versions,
        }
    }

    pub fn edit_versions(&mut self, range: &Range<u64>, edit: impl FnMut(&mut Versions)) {
        match self {
            Self::Volume(volume) => volume.versions.edit_range(range, edit),
            Self::Snapshot(snapshot) => snapshot.versions.edit_range(range, edit),
        }
    }

    pub fn add_write(&mut self, range: &Range<u64>, write: &Arc<Write>) {
        self.edit_versions(range, |versions| versions.push(Version::new(write.clone())));
    }
}
