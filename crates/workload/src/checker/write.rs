//! A recorded write, and its versions in single byte ranges.

use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::content::Content;

/// The logical clock, which advances with every recorded event.
pub(super) type Time = u64;

/// The time of an event that has not happened.
pub(super) const NEVER: Time = Time::MAX;

/// A write cache whose content survives or is lost as a whole: an export token or an attachment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct CacheId(pub u32);

/// The index of a volume's or a snapshot's image.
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
    pub fn new(write: Arc<Write>) -> Self {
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
