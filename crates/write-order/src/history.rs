//! The server's index: the recent writes of a volume's plain connections, by their time of application.

mod forgotten_writes;
mod overlap_filter;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdisk_format::Epoch;
use snapdisk_runtime::Instant;

use self::forgotten_writes::{ForgottenWrites, LastWrites};
use self::overlap_filter::OverlapFilter;
use crate::rule::{ConnectionId, WriteEvidence, WriteOrder, is_overlap};

/// More than the writes that a client has in flight on all its connections.
const MAX_RECENT_WRITE_COUNT: usize = 2048;

/// The least time between two entries of a history.
const TIME_STEP: Duration = Duration::from_nanos(1);

struct RecentWrite {
    writer: ConnectionId,
    time: Instant,
    /// See [`WriteEvidence::sent_before`].
    sent_before: Option<Instant>,
    range: Range<u64>,
}

/// The writes of plain connections to one volume.
pub struct WriteHistory {
    /// In strictly ascending order of time.
    recent: VecDeque<RecentWrite>,
    /// The writes before `recent`.
    forgotten: ForgottenWrites,
    /// All writes. It saves a connection that writes alone the search of `recent`.
    latest: LastWrites,
    /// Saves most of the other searches.
    filter: Option<OverlapFilter>,
    min_evidence_time: Instant,
    /// The time of the imported summary's ages, on the clock of its sender and on this one.
    import: Option<(EpochTime, Instant)>,
}

/// A reading of the monotonic clock of the owner of `epoch`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EpochTime {
    pub epoch: Epoch,
    pub time: Duration,
}

/// A write history for the volume's next owner. Time in transit makes it look newer, which is safe.
#[derive(Clone, Serialize, Deserialize)]
pub struct HistorySummary {
    pub next_epoch: Epoch,
    pub last_forgotten_writer: Option<ConnectionId>,
    pub last_forgotten_age: Duration,
    pub other_forgotten_age: Duration,
    /// The writer, age and range of each recent write, oldest first.
    pub recent: Vec<(ConnectionId, Duration, Range<u64>)>,
    /// The time at which the writes had these ages. A server of format version 4 omits it.
    #[serde(default)]
    pub reference_time: Option<EpochTime>,
}

impl HistorySummary {
    pub fn add_age(&mut self, duration: Duration) {
        self.last_forgotten_age += duration;
        self.other_forgotten_age += duration;
        self.recent.iter_mut().for_each(|(_, age, _)| *age += duration);
        self.reference_time.iter_mut().for_each(|reference| reference.time += duration);
    }
}

impl WriteHistory {
    /// The history assumes that any connection may have written any range before `now`.
    pub fn new(now: Instant) -> Self {
        let time = Instant(now.0.saturating_sub(TIME_STEP));
        Self::from_forgotten_writes(LastWrites {
            last_writer: None,
            last_time: time,
            other_time: time,
        })
    }

    pub fn from_summary(summary: HistorySummary, now: Instant) -> Self {
        let get_time = |age| Instant(now.0.saturating_sub(age));
        let mut history = Self::from_forgotten_writes(LastWrites {
            last_writer: summary.last_forgotten_writer,
            last_time: get_time(summary.last_forgotten_age),
            other_time: get_time(summary.other_forgotten_age),
        });
        for (writer, age, range) in summary.recent {
            history.record_write(writer, range, get_time(age));
        }
        history.import = summary.reference_time.map(|reference| (reference, now));
        history
    }

    /// Converts a time of the imported history. Its writes were shifted alike, so their order with the
    /// result depends on no clock. The result precedes all later writes.
    pub fn convert_imported_time(&self, time: EpochTime) -> Option<Instant> {
        let (reference, imported_at) = self.import.filter(|(it, _)| it.epoch == time.epoch)?;
        Some(Instant(imported_at.0.saturating_sub(reference.time.saturating_sub(time.time))))
    }

    fn from_forgotten_writes(forgotten: LastWrites) -> Self {
        Self {
            recent: VecDeque::new(),
            forgotten: ForgottenWrites::new(forgotten),
            latest: forgotten,
            filter: None,
            min_evidence_time: Instant::default(),
            import: None,
        }
    }

    pub fn create_summary(&self, epoch: Epoch, now: Instant) -> HistorySummary {
        let summarize = |write: &RecentWrite| (write.writer, now - write.time, write.range.clone());
        let forgotten = self.forgotten.summarize_writes();
        HistorySummary {
            next_epoch: Epoch(epoch.0 + 1),
            reference_time: Some(EpochTime { epoch, time: now.0 }),
            last_forgotten_writer: forgotten.last_writer,
            last_forgotten_age: now - forgotten.last_time,
            other_forgotten_age: now - forgotten.other_time,
            recent: self.recent.iter().map(summarize).collect(),
        }
    }

    /// Makes the evidence from before `now` outdated, since it can lack a newly detected clock stop.
    pub fn expire_evidence(&mut self, now: Instant) {
        self.min_evidence_time = self.min_evidence_time.max(now);
    }

    /// Allocates 32 KiB to shorten the searches. Call it once two connections write concurrently.
    pub fn enable_overlap_filter(&mut self) {
        self.filter.get_or_insert_with(OverlapFilter::new);
    }

    /// Returns the time of the last write of any connection but `writer`.
    pub fn get_other_time(&self, writer: ConnectionId) -> Instant {
        self.latest.get_other_time(writer)
    }

    /// Returns a time that is after that of every recorded write, and not after that of any other.
    pub fn get_end_time(&self) -> Instant {
        self.latest.last_time + TIME_STEP
    }

    /// Like [`WriteOrder::has_conflict`], but skips the writes that were sent before `resend_time`.
    pub fn has_conflict_sent_after(
        &self,
        writer: ConnectionId,
        range: &Range<u64>,
        since: Instant,
        resend_time: Option<Instant>,
    ) -> bool {
        if self.latest.get_other_time(writer) < since {
            return false;
        }
        let disjoint_count = self.filter.as_ref().map_or(0, |it| it.count_disjoint_writes(range));
        let candidates = self.recent.range(..self.recent.len().saturating_sub(disjoint_count));
        let mut later_writes = candidates.rev().take_while(|write| write.time >= since);
        let is_conflict = |write: &RecentWrite| {
            write.writer != writer
                && is_overlap(&write.range, range)
                && write.sent_before.zip(resend_time).is_none_or(|(sent, resend)| sent >= resend)
        };
        self.forgotten.has_conflict(writer, range, since) || later_writes.any(is_conflict)
    }

    fn add_write(&mut self, mut write: RecentWrite) {
        if self.recent.len() == MAX_RECENT_WRITE_COUNT
            && let Some(oldest) = self.recent.pop_front()
        {
            self.forgotten.add_write(oldest.writer, oldest.time, oldest.range);
        }
        write.time = write.time.max(self.get_end_time());
        self.latest.add_write(write.writer, write.time);
        if let Some(filter) = &mut self.filter {
            filter.add_write(&write.range);
        }
        self.recent.push_back(write);
    }
}

impl WriteOrder for WriteHistory {
    type Position = Instant;

    fn has_conflict(&self, writer: ConnectionId, range: &Range<u64>, since: Instant) -> bool {
        self.has_conflict_sent_after(writer, range, since, None)
    }

    fn has_replacement(&self, evidence: &WriteEvidence<Instant>) -> bool {
        let WriteEvidence { writer, ref range, resend_at, resend_time, .. } = *evidence;
        self.has_conflict_sent_after(writer, range, resend_at, resend_time)
    }

    fn get_min_evidence_time(&self) -> Instant {
        self.min_evidence_time
    }

    fn record_write(&mut self, writer: ConnectionId, range: Range<u64>, time: Instant) {
        self.add_write(RecentWrite { writer, time, sent_before: None, range });
    }

    fn record_accepted_write(&mut self, evidence: &WriteEvidence<Instant>) {
        let WriteEvidence { writer, ref range, received_at: time, sent_before, .. } = *evidence;
        self.add_write(RecentWrite { writer, time, sent_before, range: range.clone() });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: ConnectionId = ConnectionId(1);
    const SECOND: ConnectionId = ConnectionId(2);

    fn create_time(seconds: u64) -> Instant {
        Instant(Duration::from_secs(seconds))
    }

    fn create_history() -> WriteHistory {
        let start = create_time(1);
        WriteHistory::from_forgotten_writes(LastWrites {
            last_writer: None,
            last_time: start,
            other_time: start,
        })
    }

    #[test]
    fn conflict_needs_another_writer_an_overlap_and_a_later_time() {
        let mut history = create_history();
        history.record_write(SECOND, 100..200, create_time(10));
        assert!(history.has_conflict(FIRST, &(199..300), create_time(9)));
        assert!(!history.has_conflict(SECOND, &(199..300), create_time(9)));
        assert!(!history.has_conflict(FIRST, &(200..300), create_time(9)));
        assert!(!history.has_conflict(FIRST, &(199..300), create_time(11)));
    }

    #[test]
    fn end_time_separates_writes_of_one_instant() {
        let mut history = create_history();
        history.record_write(SECOND, 100..200, create_time(10));
        let end_time = history.get_end_time();
        assert!(!history.has_conflict(FIRST, &(100..200), end_time));
        history.record_write(SECOND, 100..200, create_time(10));
        assert!(history.has_conflict(FIRST, &(100..200), end_time));
    }

    #[test]
    fn imported_time_keeps_its_order_with_the_writes_on_any_clock() {
        let mut previous = create_history();
        previous.record_write(SECOND, 0..100, create_time(10));
        for imported_at in [15, 20, 1000].map(create_time) {
            let mut summary = previous.create_summary(Epoch(1), create_time(20));
            summary.add_age(Duration::from_secs(2));
            let mut history = WriteHistory::from_summary(summary, imported_at);
            history.record_write(SECOND, 100..200, imported_at);
            let convert_time = |epoch, seconds| {
                let time = EpochTime { epoch: Epoch(epoch), time: Duration::from_secs(seconds) };
                history.convert_imported_time(time)
            };
            let has_conflict = |range, seconds| {
                history.has_conflict(FIRST, &range, convert_time(1, seconds).unwrap())
            };
            assert!(has_conflict(0..1, 10));
            assert!(!has_conflict(0..1, 11));
            assert!(has_conflict(100..101, 5000));
            assert_eq!(convert_time(2, 11), None);
        }
    }

    #[test]
    fn write_older_than_the_history_conflicts() {
        assert!(create_history().has_conflict(FIRST, &(0..1), create_time(0)));
    }

    #[test]
    fn forgotten_writes_conflict_only_with_other_writers() {
        let mut history = create_history();
        for _ in 0..2 * MAX_RECENT_WRITE_COUNT {
            history.record_write(SECOND, 100..200, create_time(10));
        }
        assert!(history.has_conflict(FIRST, &(0..1), create_time(9)));
        assert!(!history.has_conflict(SECOND, &(0..1), create_time(9)));
    }
}
