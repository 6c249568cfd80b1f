//! The decision to apply or refuse one write.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use snapdisk_runtime::Instant;

/// Identifies a client's connection. On servers it is random, and the same on every server that
/// executes the connection's requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ConnectionId(pub u64);

/// The result of the last check of a writer's socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionStatus {
    Open,
    /// The client has closed the connection, and is not known to have sent DISC.
    Closed,
    /// The client has closed the connection after DISC, so it expects its writes to be applied.
    Disconnected,
}

/// A write, and the caller's observations about its connection. `P` is a [`WriteOrder::Position`].
#[derive(Clone, Debug)]
pub struct WriteEvidence<P> {
    pub writer: ConnectionId,
    pub range: Range<u64>,
    /// A time after the client sent the write, and before the other fields were determined. An
    /// accepted write is recorded with it.
    pub received_at: Instant,
    /// The client cannot have abandoned the write before this position, except by closing.
    pub resend_at: P,
    /// Present if a move has delayed the write: the client sent it before this time.
    pub sent_before: Option<Instant>,
    /// Another write whose `sent_before` precedes this time is no replacement of this one, even if it
    /// was applied after `resend_at`. `None` if a clock stop can have made such a time too early.
    pub resend_time: Option<Instant>,
    pub status: ConnectionStatus,
    /// The connection was still open at this position.
    pub open_at: P,
    /// For a forwarded write: the forwarder has confirmed that its client was connected at this position.
    pub confirmed_at: Option<P>,
    /// `resend_at` accounts for all clock stops before this position. `None` skips that check.
    pub clock_checked_at: Option<P>,
}

/// The reason why a write was not recorded, and must not be applied with the given evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteRefusal {
    /// Final. The caller closes the connection without a reply.
    #[error(
        "the client may have abandoned the write, and another connection has written its range"
    )]
    Superseded,
    /// Final, like `Superseded`.
    #[error(
        "the volume is single-writer, and another connection has written since this one's handshake"
    )]
    OtherWriter,
    /// The caller searches the unread input for DISC, and retries if it finds one.
    #[error("the client has closed the connection")]
    ConnectionClosed,
    /// The caller collects new evidence, and retries.
    #[error("an overlapping write or a clock stop has followed the collection of the evidence")]
    EvidenceOutdated,
    /// The caller asks the forwarder, and retries.
    #[error("another connection has written the range since the forwarder's last confirmation")]
    Unconfirmed,
    /// The caller waits for a `Date` of the store, and retries.
    #[error("another connection has written the range since the last check of the clock")]
    ClockUnchecked,
}

/// An index of the writes that have been applied to one volume.
pub trait WriteOrder {
    /// A point in the sequence of recorded writes.
    type Position: Copy;

    /// Reports whether a connection other than `writer` may have written to `range` at or after `since`.
    fn has_conflict(&self, writer: ConnectionId, range: &Range<u64>, since: Self::Position)
    -> bool;

    /// Reports whether another connection may have written a replacement of the write of `evidence`.
    fn has_replacement(&self, evidence: &WriteEvidence<Self::Position>) -> bool {
        self.has_conflict(evidence.writer, &evidence.range, evidence.resend_at)
    }

    /// Evidence whose `received_at` precedes the result is outdated.
    fn get_min_evidence_time(&self) -> Instant {
        Instant::default()
    }

    /// Adds a write without any check.
    fn record_write(&mut self, writer: ConnectionId, range: Range<u64>, time: Instant);

    /// Adds the write of `evidence` without any check.
    fn record_accepted_write(&mut self, evidence: &WriteEvidence<Self::Position>) {
        self.record_write(evidence.writer, evidence.range.clone(), evidence.received_at);
    }

    /// Records the write of `evidence`, unless it could replace data that its client sent later.
    /// The caller must apply a recorded write before it applies any other.
    fn try_record_write(
        &mut self,
        evidence: &WriteEvidence<Self::Position>,
    ) -> Result<(), WriteRefusal> {
        let has_conflict = |since| self.has_conflict(evidence.writer, &evidence.range, since);
        if self.has_replacement(evidence) {
            return Err(WriteRefusal::Superseded);
        }
        match evidence.status {
            ConnectionStatus::Closed => return Err(WriteRefusal::ConnectionClosed),
            _ if !has_conflict(evidence.open_at) => {}
            ConnectionStatus::Disconnected => return Err(WriteRefusal::Superseded),
            ConnectionStatus::Open => return Err(WriteRefusal::EvidenceOutdated),
        }
        if evidence.received_at < self.get_min_evidence_time() {
            return Err(WriteRefusal::EvidenceOutdated);
        }
        if evidence.confirmed_at.is_some_and(has_conflict) {
            return Err(WriteRefusal::Unconfirmed);
        }
        if evidence.clock_checked_at.is_some_and(has_conflict) {
            return Err(WriteRefusal::ClockUnchecked);
        }
        self.record_accepted_write(evidence);
        Ok(())
    }
}

pub fn is_overlap(first: &Range<u64>, second: &Range<u64>) -> bool {
    first.start < second.end && second.start < first.end
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::ConnectionStatus::{Closed, Disconnected, Open};
    use super::*;
    use crate::WriteHistory;

    const WRITER: ConnectionId = ConnectionId(1);
    const OTHER_WRITER: ConnectionId = ConnectionId(2);
    const BEFORE: Instant = Instant(Duration::from_secs(5));
    const OTHER_WRITE_TIME: Instant = Instant(Duration::from_secs(10));
    const AFTER: Instant = Instant(Duration::from_secs(15));

    fn create_evidence() -> WriteEvidence<Instant> {
        WriteEvidence {
            writer: WRITER,
            range: 0..100,
            received_at: AFTER,
            resend_at: AFTER,
            sent_before: None,
            resend_time: Some(AFTER),
            status: Open,
            open_at: AFTER,
            confirmed_at: Some(AFTER),
            clock_checked_at: Some(AFTER),
        }
    }

    /// Submits `evidence` after a write of another connection to the bytes 0..100.
    fn submit_write(evidence: WriteEvidence<Instant>) -> Result<(), WriteRefusal> {
        let mut history = WriteHistory::new(Instant(Duration::from_secs(1)));
        history.record_write(OTHER_WRITER, 0..100, OTHER_WRITE_TIME);
        let result = history.try_record_write(&evidence);
        assert_eq!(history.has_conflict(OTHER_WRITER, &evidence.range, AFTER), result.is_ok());
        result
    }

    #[test]
    fn each_position_refuses_only_a_write_that_overlaps_a_later_one() {
        assert_eq!(submit_write(create_evidence()), Ok(()));
        for (evidence, expected) in [
            (
                WriteEvidence { resend_at: BEFORE, resend_time: Some(BEFORE), ..create_evidence() },
                WriteRefusal::Superseded,
            ),
            (
                WriteEvidence { open_at: BEFORE, ..create_evidence() },
                WriteRefusal::EvidenceOutdated,
            ),
            (
                WriteEvidence { status: Disconnected, open_at: BEFORE, ..create_evidence() },
                WriteRefusal::Superseded,
            ),
            (
                WriteEvidence { confirmed_at: Some(BEFORE), ..create_evidence() },
                WriteRefusal::Unconfirmed,
            ),
            (
                WriteEvidence { clock_checked_at: Some(BEFORE), ..create_evidence() },
                WriteRefusal::ClockUnchecked,
            ),
        ] {
            assert_eq!(submit_write(evidence.clone()), Err(expected));
            assert_eq!(submit_write(WriteEvidence { range: 100..200, ..evidence }), Ok(()));
        }
    }

    #[test]
    fn write_that_was_sent_before_the_resend_time_is_no_replacement() {
        let sent_before = Instant(Duration::from_secs(3));
        for (resend_time, expected) in [
            (Some(BEFORE), Ok(())),
            (Some(sent_before), Err(WriteRefusal::Superseded)),
            (None, Err(WriteRefusal::Superseded)),
        ] {
            let mut history = WriteHistory::new(Instant(Duration::from_secs(1)));
            history.record_accepted_write(&WriteEvidence {
                writer: OTHER_WRITER,
                received_at: OTHER_WRITE_TIME,
                sent_before: Some(sent_before),
                ..create_evidence()
            });
            let evidence = WriteEvidence { resend_at: BEFORE, resend_time, ..create_evidence() };
            assert_eq!(history.try_record_write(&evidence), expected);
        }
    }

    #[test]
    fn expired_evidence_must_be_collected_again() {
        let mut history = WriteHistory::new(BEFORE);
        history.expire_evidence(AFTER);
        let expired = WriteEvidence { received_at: BEFORE, ..create_evidence() };
        assert_eq!(history.try_record_write(&expired), Err(WriteRefusal::EvidenceOutdated));
        assert_eq!(history.try_record_write(&create_evidence()), Ok(()));
    }

    #[test]
    fn write_of_a_closed_connection_needs_disc() {
        let submit_with_status =
            |status| submit_write(WriteEvidence { status, range: 100..200, ..create_evidence() });
        assert_eq!(submit_with_status(Closed), Err(WriteRefusal::ConnectionClosed));
        assert_eq!(submit_with_status(Disconnected), Ok(()));
    }
}
