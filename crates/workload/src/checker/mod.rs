//! Records what clients send and receive, and checks each reply as it arrives.
//!
//! Call `begin_*` before a request is sent and `finish_*` after its reply has arrived. The order
//! of those calls is the only clock, so all clients of one volume must share one checker.
//!
//! - A read returns, for each byte, a write that no write which the read must see has replaced.
//!   Within a block a write is atomic, and concurrent writes keep the order that a read has shown.
//! - A read must see every write acknowledged before it began, with one exception. While loss is
//!   allowed, it may miss an unsaved write of another token or attachment. That write is then
//!   *lost*: it must never reappear, and no flush or write may succeed on its token or attachment.
//! - A write with an unknown outcome may be applied at any time, but not after a later write of
//!   the same client.
//! - A snapshot is a read of the whole volume, and returns the same bytes each time. A fork and a
//!   restore equal their snapshot. It may miss no write of the token or attachment that was intact
//!   when it was requested.
//!
//! Each request and reply is also a `trace` event with the checker's time, for a record on disk.
//!
//! Not checked: the order of writes to different blocks, and whether the system makes progress.

mod archive;
#[cfg(test)]
mod archive_tests;
mod history;
mod partition;
mod read_check;
#[cfg(test)]
mod tests;
mod violation;
mod write;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rangemap::RangeSet;

use crate::Pattern;
use crate::content::{Content, Summary, mix};
use history::{Image, SnapshotHistory, VolumeHistory, WHOLE_VOLUME};
pub use violation::{Violation, ViolationKind};
use write::{CacheId, ImageId, NEVER, Source, Time, Version, Write};

/// A shorter list of versions is cheaper to search than to archive.
const ARCHIVE_THRESHOLD: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct VolumeKey(ImageId);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SnapshotKey(ImageId);

/// The guarantee of a write's acknowledgement on a connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CacheMode {
    /// An acknowledged write is never lost.
    WriteThrough,
    /// It needs a flush. The string names the export token or the attachment, and is never reused.
    WriteBack(String),
}

/// One or more connections of one client to one export.
#[derive(Clone, Copy, Debug)]
pub struct Session {
    image: ImageId,
    client: Option<u32>,
    cache: Option<CacheId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteOutcome {
    Acknowledged,
    /// The write was certainly not applied.
    Refused,
    Unknown,
}

pub struct WriteTicket {
    volume: ImageId,
    range: Range<u64>,
    write: Arc<Write>,
    is_fua: bool,
}

/// Drop it if the flush fails.
pub struct FlushTicket {
    session: Session,
    started_at: Time,
}

/// Keeps the history that the read may return until it is passed to [`Checker::finish_read`].
pub struct ReadTicket {
    session: Session,
    started_at: Time,
}

/// A shared handle to the history of any number of volumes and snapshots.
#[derive(Clone)]
pub struct Checker(Arc<Mutex<State>>);

struct State {
    now: Time,
    first_tag: u64,
    pattern: Pattern,
    images: Vec<Image>,
    caches: BTreeMap<String, CacheId>,
    /// A write that started before this time may have met a failover.
    loss_allowed_until: Time,
    first_violation: Option<Violation>,
    /// A write archives its predecessors if one of its pieces has more versions than this.
    archive_threshold: usize,
}

impl Checker {
    /// Checkers with different seeds generate different data.
    pub fn new(seed: u64, pattern: Pattern) -> Self {
        Self(Arc::new(Mutex::new(State {
            now: 0,
            first_tag: mix(seed),
            pattern,
            images: Vec::new(),
            caches: BTreeMap::new(),
            loss_allowed_until: 0,
            first_violation: None,
            archive_threshold: ARCHIVE_THRESHOLD,
        })))
    }

    /// Says whether a failover or a forced detach can happen from now on. Initially it cannot.
    pub fn set_loss_allowed(&self, is_allowed: bool) {
        let mut state = self.start_event();
        state.loss_allowed_until =
            if is_allowed { NEVER } else { state.loss_allowed_until.min(state.now) };
    }

    /// Returns the value of the `checker` field in this checker's `trace` events.
    pub fn get_id(&self) -> u64 {
        self.0.lock().first_tag
    }

    pub fn get_violation(&self) -> Option<Violation> {
        self.0.lock().first_violation.clone()
    }

    /// Returns the ranges of `volume` that clients have written, in ascending order.
    pub fn list_written_ranges(&self, volume: VolumeKey) -> Vec<Range<u64>> {
        let state = self.0.lock();
        let is_written = |version: &Version| {
            version.write.client.is_some() && version.write.get_progress().acknowledged_at != NEVER
        };
        let pieces = state.get_image(volume.0).get_versions().iterate_pieces(WHOLE_VOLUME);
        let written = pieces.filter(|(_, versions)| versions.iter().any(is_written));
        written.map(|(range, _)| range).collect::<RangeSet<_>>().into_iter().collect()
    }

    /// Adds a volume of zeros. Volumes have no size here, so a resize needs no call.
    pub fn create_volume(&self) -> VolumeKey {
        self.start_event().add_volume(Source::Zeros)
    }

    /// Adds a volume that another checker's clients have filled, in whole blocks. Reads of that
    /// data must be block-aligned, and are checked for damage and misplacement but not for age.
    pub fn import_volume(&self) -> VolumeKey {
        self.start_event().add_volume(Source::EarlierRun)
    }

    pub fn fork_volume(&self, snapshot: SnapshotKey) -> VolumeKey {
        self.start_event().add_volume(Source::Snapshot(snapshot.0))
    }

    pub fn begin_snapshot(&self, volume: VolumeKey) -> SnapshotKey {
        let mut state = self.start_event();
        let snapshot = SnapshotHistory {
            versions: state.get_volume_mut(volume.0).versions.clone(),
            volume: volume.0,
            intact_cache: None,
            started_at: state.now,
            finished_at: NEVER,
            loss_allowed_until: NEVER,
        };
        let id = state.add_image(Image::Snapshot(snapshot));
        state.trace_event(format_args!("snapshot {id:?} of {:?}", volume.0));
        state.get_volume_mut(volume.0).pending_snapshots.push(id);
        SnapshotKey(id)
    }

    /// Records that the cache of `mode` had not failed before `snapshot` was requested. So the
    /// snapshot must contain its earlier writes, whatever failed during the request.
    pub fn set_intact_cache(&self, snapshot: SnapshotKey, mode: CacheMode) {
        let mut state = self.0.lock();
        let cache = state.get_cache_id(mode);
        state.trace_event(format_args!("snapshot {:?} requires {cache:?}", snapshot.0));
        if let Image::Snapshot(snapshot) = state.get_image_mut(snapshot.0) {
            snapshot.intact_cache = cache;
        }
    }

    /// Records that the snapshot exists. A successful read of it or of a fork implies this.
    pub fn finish_snapshot(&self, snapshot: SnapshotKey) {
        self.start_event().finish_snapshot(snapshot.0);
    }

    pub fn begin_restore(&self, volume: VolumeKey, snapshot: SnapshotKey) -> WriteTicket {
        let session = Session { image: volume.0, client: None, cache: None };
        self.start_event().begin_write(session, WHOLE_VOLUME, Source::Snapshot(snapshot.0), false)
    }

    pub fn open_session(&self, volume: VolumeKey, client: u32, mode: CacheMode) -> Session {
        let cache = self.0.lock().get_cache_id(mode);
        Session { image: volume.0, client: Some(client), cache }
    }

    /// Returns a session that may only read.
    pub fn open_snapshot(&self, snapshot: SnapshotKey) -> Session {
        Session { image: snapshot.0, client: None, cache: None }
    }

    /// Also returns the payload to send, which differs from that of every other write.
    pub fn begin_write(
        &self,
        session: Session,
        range: Range<u64>,
        is_fua: bool,
    ) -> (WriteTicket, Bytes) {
        let mut state = self.start_event();
        let content =
            Content { tag: state.first_tag.wrapping_add(state.now), pattern: state.pattern };
        let ticket = state.begin_write(session, range.clone(), Source::Data(content), is_fua);
        drop(state);
        (ticket, content.generate(range.start, (range.end - range.start) as usize).into())
    }

    /// WRITE_ZEROES or TRIM, which snapdisk treats alike.
    pub fn begin_zeroes(&self, session: Session, range: Range<u64>, is_fua: bool) -> WriteTicket {
        self.start_event().begin_write(session, range, Source::Zeros, is_fua)
    }

    pub fn finish_write(
        &self,
        ticket: WriteTicket,
        outcome: WriteOutcome,
    ) -> Result<(), Violation> {
        let mut state = self.start_event();
        state.trace_event(format_args!("write {} ended: {outcome:?}", ticket.write.started_at));
        let result = state.finish_write(ticket, outcome);
        state.record_result(result)
    }

    pub fn begin_flush(&self, session: Session) -> FlushTicket {
        let state = self.start_event();
        state.trace_event(format_args!("flush on {session:?}"));
        FlushTicket { session, started_at: state.now }
    }

    /// Records that the flush succeeded.
    pub fn finish_flush(&self, ticket: FlushTicket) -> Result<(), Violation> {
        let mut state = self.start_event();
        state.trace_event(format_args!("flush {} succeeded", ticket.started_at));
        let result =
            state.save_writes(ticket.session.image, ticket.session.cache, ticket.started_at);
        state.record_result(result)
    }

    pub fn begin_read(&self, session: Session) -> ReadTicket {
        let mut state = self.start_event();
        state.trace_event(format_args!("read on {session:?}"));
        let started_at = state.now;
        if let Image::Volume(volume) = state.get_image_mut(session.image) {
            volume.outstanding_reads.insert(started_at);
        }
        ReadTicket { session, started_at }
    }

    /// Checks what a read returned, as pairs of offset and data. A failed read returns none.
    pub fn finish_read<'a>(
        &self,
        ticket: ReadTicket,
        results: impl IntoIterator<Item = (u64, &'a [u8])>,
    ) -> Result<(), Violation> {
        let ReadTicket { session, started_at } = ticket;
        let mut state = self.start_event();
        if let Image::Volume(volume) = state.get_image_mut(session.image) {
            volume.outstanding_reads.remove(&started_at);
        }
        let observer = state.get_observer(session.image, started_at, session.cache);
        let result = results.into_iter().try_for_each(|(offset, data)| {
            state.trace_event(format_args!(
                "read {started_at} returned {}",
                Summary { offset, data }
            ));
            state.check_data(observer, offset, data)
        });
        state.record_result(result)
    }

    fn start_event(&self) -> MutexGuard<'_, State> {
        let mut state = self.0.lock();
        state.now += 1;
        state
    }
}

impl State {
    fn get_cache_id(&mut self, mode: CacheMode) -> Option<CacheId> {
        let next_id = CacheId(self.caches.len() as u32);
        match mode {
            CacheMode::WriteThrough => None,
            CacheMode::WriteBack(name) => Some(*self.caches.entry(name).or_insert(next_id)),
        }
    }

    fn get_image(&self, id: ImageId) -> &Image {
        &self.images[id.0 as usize]
    }

    fn get_image_mut(&mut self, id: ImageId) -> &mut Image {
        &mut self.images[id.0 as usize]
    }

    /// Returns the volume `id`, or the volume of the snapshot `id`.
    fn get_volume(&self, id: ImageId) -> &VolumeHistory {
        match self.get_image(id) {
            Image::Volume(volume) => volume,
            Image::Snapshot(snapshot) => self.get_volume(snapshot.volume),
        }
    }

    fn get_volume_mut(&mut self, id: ImageId) -> &mut VolumeHistory {
        match self.get_image_mut(id) {
            Image::Volume(volume) => volume,
            Image::Snapshot(_) => panic!("image {} is a snapshot, which is read-only", id.0),
        }
    }

    fn add_image(&mut self, image: Image) -> ImageId {
        self.images.push(image);
        ImageId(self.images.len() as u32 - 1)
    }

    fn add_volume(&mut self, source: Source) -> VolumeKey {
        VolumeKey(self.add_image(Image::Volume(VolumeHistory::new(self.now, source))))
    }

    fn trace_event(&self, event: fmt::Arguments<'_>) {
        tracing::trace!(checker = self.first_tag, time = self.now, "{event}");
    }

    fn record_result(&mut self, result: Result<(), Violation>) -> Result<(), Violation> {
        result.inspect_err(|violation| {
            self.first_violation.get_or_insert_with(|| violation.clone());
        })
    }

    fn finish_snapshot(&mut self, id: ImageId) {
        let (now, loss_allowed_until) = (self.now, self.loss_allowed_until);
        if let Image::Snapshot(snapshot) = self.get_image_mut(id)
            && snapshot.finished_at == NEVER
        {
            snapshot.finished_at = now;
            snapshot.loss_allowed_until = loss_allowed_until;
            let volume = snapshot.volume;
            self.get_volume_mut(volume).pending_snapshots.retain(|pending| *pending != id);
        }
    }

    fn begin_write(
        &mut self,
        session: Session,
        range: Range<u64>,
        source: Source,
        is_fua: bool,
    ) -> WriteTicket {
        let write = Write::new(self.now, source, session.client, session.cache);
        let image = session.image.0;
        self.trace_event(format_args!("{write} to image {image}, bytes {range:?}, FUA {is_fua}"));
        let pending_snapshots = self.get_volume_mut(session.image).pending_snapshots.clone();
        for image in pending_snapshots.into_iter().chain([session.image]) {
            self.get_image_mut(image).add_write(&range, &write);
        }
        WriteTicket { volume: session.image, range, write, is_fua }
    }

    fn finish_write(
        &mut self,
        ticket: WriteTicket,
        outcome: WriteOutcome,
    ) -> Result<(), Violation> {
        let WriteTicket { volume: image, range, write, is_fua } = ticket;
        let (now, archive_threshold) = (self.now, self.archive_threshold);
        let volume = self.get_volume_mut(image);
        let mut failure = None;
        match outcome {
            WriteOutcome::Acknowledged => {
                write.acknowledge(now);
                if is_fua {
                    write.progress.lock().saved_at = now;
                } else if write.cache.is_some() {
                    volume.unsaved_writes.push(write.clone());
                }
                let lost_at = write.cache.and_then(|cache| volume.lost_caches.get(&cache));
                if lost_at.is_some_and(|lost_at| *lost_at < write.started_at) {
                    failure = Some(ViolationKind::WriteAfterLoss);
                }
            }
            WriteOutcome::Refused => {
                let mut progress = write.progress.lock();
                progress.is_refused = true;
                failure =
                    (progress.applied_by != NEVER).then_some(ViolationKind::RefusedWriteApplied);
            }
            // A restore has no client whose later writes it would have to precede.
            WriteOutcome::Unknown if write.client.is_none() => {}
            WriteOutcome::Unknown => write.progress.lock().abandoned_at = now,
        }
        let version_count = volume.prune_versions(&range, write.get_progress());
        if version_count > archive_threshold && outcome == WriteOutcome::Acknowledged {
            volume.archive.add_entry(&mut volume.versions, &range, &write);
        }
        if is_fua && outcome == WriteOutcome::Acknowledged {
            self.save_writes(image, write.cache, write.started_at)?;
        }
        match failure {
            Some(kind) => {
                Err(Violation { kind, image: image.0, range, details: write.to_string() })
            }
            None => Ok(()),
        }
    }

    /// Applies a successful flush that began at `started_at` on a connection to `cache`.
    fn save_writes(
        &mut self,
        image: ImageId,
        cache: Option<CacheId>,
        started_at: Time,
    ) -> Result<(), Violation> {
        let (now, loss_allowed_until) = (self.now, self.loss_allowed_until);
        let Image::Volume(volume) = self.get_image_mut(image) else { return Ok(()) };
        let is_covered = |write: &mut Arc<Write>| {
            (write.cache == cache || loss_allowed_until <= write.started_at)
                && write.get_progress().acknowledged_at < started_at
        };
        for write in volume.unsaved_writes.extract_if(.., is_covered) {
            write.progress.lock().saved_at = now;
            volume.has_saved_write = true;
            if write.get_progress().is_lost {
                let (kind, details) = (ViolationKind::FlushOverLostWrite, write.to_string());
                return Err(Violation { kind, image: image.0, range: WHOLE_VOLUME, details });
            }
        }
        Ok(())
    }
}
