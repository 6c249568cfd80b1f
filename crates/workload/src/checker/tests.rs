//! Hand-written histories: each kind of violation is rejected, and its legal neighbour accepted.

use super::ViolationKind::*;
use super::*;

const BLOCK: Range<u64> = 4096..8192;
const ZEROS: &[u8] = &[0; 4096];

struct Fixture {
    checker: Checker,
    volume: VolumeKey,
    /// A write-back session of client 0.
    session: Session,
}

impl Fixture {
    fn new() -> Self {
        let checker = Checker::new(1, Pattern::HalfCompressible);
        let volume = checker.create_volume();
        let session = checker.open_session(volume, 0, CacheMode::WriteBack("first".into()));
        Self { checker, volume, session }
    }

    /// Returns a session with the token that follows a crash.
    fn crash(&self) -> Session {
        self.checker.set_loss_allowed(true);
        self.checker.open_session(self.volume, 0, CacheMode::WriteBack("second".into()))
    }

    fn finish(&self, ticket: WriteTicket, outcome: WriteOutcome) {
        self.checker.finish_write(ticket, outcome).unwrap();
    }

    fn write_range(&self, session: Session, range: Range<u64>, outcome: WriteOutcome) -> Bytes {
        let (ticket, data) = self.checker.begin_write(session, range, false);
        self.finish(ticket, outcome);
        data
    }

    fn write(&self, session: Session) -> Bytes {
        self.write_range(session, BLOCK, WriteOutcome::Acknowledged)
    }

    fn flush(&self, session: Session) -> Result<(), ViolationKind> {
        self.checker.finish_flush(self.checker.begin_flush(session)).map_err(|error| error.kind)
    }

    fn read(&self, session: Session, data: &[u8]) -> Result<(), ViolationKind> {
        let ticket = self.checker.begin_read(session);
        self.checker.finish_read(ticket, [(BLOCK.start, data)]).map_err(|error| error.kind)
    }

    fn count_versions(&self) -> usize {
        let state = self.checker.0.lock();
        let pieces = state.get_image(self.volume.0).get_versions().iterate_pieces(BLOCK);
        pieces.map(|(_, versions)| versions.len()).sum()
    }

    fn create_snapshot(&self) -> SnapshotKey {
        let snapshot = self.checker.begin_snapshot(self.volume);
        self.checker.finish_snapshot(snapshot);
        snapshot
    }
}

#[test]
fn read_must_return_the_last_acknowledged_write() {
    let fixture = Fixture::new();
    let (old, new) = (fixture.write(fixture.session), fixture.write(fixture.session));
    let other = fixture.checker.open_session(fixture.volume, 1, CacheMode::WriteThrough);
    assert_eq!(fixture.read(other, &new), Ok(()));
    assert_eq!(fixture.checker.get_violation(), None);
    assert_eq!(fixture.read(other, &old), Err(StaleRead));
    assert_eq!(fixture.read(other, ZEROS), Err(StaleRead));
    assert_eq!(fixture.checker.get_violation().unwrap().kind, StaleRead);
}

#[test]
fn damaged_and_misplaced_data_is_rejected() {
    let fixture = Fixture::new();
    let misplaced = fixture.write_range(fixture.session, 0..4096, WriteOutcome::Acknowledged);
    let mut damaged = fixture.write(fixture.session).to_vec();
    damaged[4000] ^= 1;
    assert_eq!(fixture.read(fixture.session, &damaged), Err(UnexpectedData));
    assert_eq!(fixture.read(fixture.session, &misplaced), Err(UnexpectedData));
}

#[test]
fn slow_read_may_return_data_that_was_replaced_meanwhile() {
    let fixture = Fixture::new();
    let old = fixture.write(fixture.session);
    let ticket = fixture.checker.begin_read(fixture.session);
    for _ in 0..3 {
        fixture.write(fixture.session);
        fixture.flush(fixture.session).unwrap();
    }
    assert_eq!(fixture.checker.finish_read(ticket, [(BLOCK.start, &old[..])]), Ok(()));
}

#[test]
fn crash_loses_only_unsaved_writes() {
    let fixture = Fixture::new();
    let saved = fixture.write(fixture.session);
    fixture.flush(fixture.session).unwrap();
    fixture.write(fixture.session);
    let session = fixture.crash();
    assert!(fixture.read(session, ZEROS).is_err());
    assert_eq!(fixture.read(session, &saved), Ok(()));
    assert_eq!(fixture.flush(session), Ok(()));
}

#[test]
fn flush_does_not_save_a_write_in_flight() {
    let fixture = Fixture::new();
    let (write, _) = fixture.checker.begin_write(fixture.session, BLOCK, false);
    let flush = fixture.checker.begin_flush(fixture.session);
    fixture.finish(write, WriteOutcome::Acknowledged);
    fixture.checker.finish_flush(flush).unwrap();
    assert_eq!(fixture.read(fixture.crash(), ZEROS), Ok(()));
}

#[test]
fn fua_saves_earlier_writes() {
    let fixture = Fixture::new();
    fixture.write(fixture.session);
    let (ticket, _) = fixture.checker.begin_write(fixture.session, 0..512, true);
    fixture.finish(ticket, WriteOutcome::Acknowledged);
    assert_eq!(fixture.read(fixture.crash(), ZEROS), Err(StaleRead));
}

#[test]
fn write_through_needs_no_flush() {
    let fixture = Fixture::new();
    fixture.write(fixture.checker.open_session(fixture.volume, 0, CacheMode::WriteThrough));
    assert!(fixture.read(fixture.crash(), ZEROS).is_err());
}

#[test]
fn token_or_attachment_that_still_works_has_lost_nothing() {
    let fixture = Fixture::new();
    fixture.write(fixture.session);
    fixture.crash();
    assert_eq!(fixture.read(fixture.session, ZEROS), Err(StaleRead));
}

#[test]
fn lost_write_fences_its_token_and_never_reappears() {
    let fixture = Fixture::new();
    let lost = fixture.write(fixture.session);
    let session = fixture.crash();
    fixture.read(session, ZEROS).unwrap();
    assert_eq!(fixture.read(session, &lost), Err(LostWriteReappeared));
    let (ticket, _) = fixture.checker.begin_write(fixture.session, 0..1, false);
    let result = fixture.checker.finish_write(ticket, WriteOutcome::Acknowledged);
    assert_eq!(result.unwrap_err().kind, WriteAfterLoss);
    assert_eq!(fixture.flush(fixture.session), Err(FlushOverLostWrite));
}

#[test]
fn loss_is_rejected_again_after_the_faults_stop() {
    let fixture = Fixture::new();
    let session = fixture.crash();
    fixture.checker.set_loss_allowed(false);
    fixture.write(session);
    assert_eq!(fixture.read(fixture.session, ZEROS), Err(StaleRead));
}

#[test]
fn abandoned_write_may_land_late_but_not_after_its_clients_next_write() {
    for (client, is_allowed) in [(0, false), (1, true)] {
        let fixture = Fixture::new();
        let abandoned = fixture.write_range(fixture.session, BLOCK, WriteOutcome::Unknown);
        assert_eq!(fixture.read(fixture.session, ZEROS), Ok(()));
        let session = fixture.checker.open_session(fixture.volume, client, CacheMode::WriteThrough);
        fixture.write(session);
        assert_eq!(fixture.read(session, &abandoned).is_ok(), is_allowed);
    }
}

#[test]
fn refused_write_is_never_visible() {
    let fixture = Fixture::new();
    let refused = fixture.write_range(fixture.session, BLOCK, WriteOutcome::Refused);
    assert_eq!(fixture.read(fixture.session, &refused), Err(UnexpectedData));
    let (ticket, data) = fixture.checker.begin_write(fixture.session, BLOCK, false);
    fixture.read(fixture.session, &data).unwrap();
    let result = fixture.checker.finish_write(ticket, WriteOutcome::Refused);
    assert_eq!(result.unwrap_err().kind, RefusedWriteApplied);
}

#[test]
fn concurrent_writes_keep_the_order_that_a_read_has_shown() {
    for winner in [0, 1] {
        let fixture = Fixture::new();
        let (tickets, data): (Vec<_>, Vec<_>) =
            (0..2).map(|_| fixture.checker.begin_write(fixture.session, BLOCK, false)).unzip();
        tickets.into_iter().for_each(|ticket| fixture.finish(ticket, WriteOutcome::Acknowledged));
        assert_eq!(fixture.read(fixture.session, &data[winner]), Ok(()));
        assert_eq!(fixture.read(fixture.session, &data[1 - winner]), Err(StaleRead));
    }
}

#[test]
fn concurrent_partial_writes_to_one_block_are_all_kept() {
    let fixture = Fixture::new();
    let (first, head) = fixture.checker.begin_write(fixture.session, 4096..4196, false);
    let (second, tail) = fixture.checker.begin_write(fixture.session, 4196..8192, false);
    fixture.finish(first, WriteOutcome::Acknowledged);
    fixture.finish(second, WriteOutcome::Acknowledged);
    assert_eq!(fixture.read(fixture.session, &[&ZEROS[..100], &tail].concat()), Err(StaleRead));
    assert_eq!(fixture.read(fixture.session, &[head, tail].concat()), Ok(()));
}

#[test]
fn torn_block_is_rejected() {
    let fixture = Fixture::new();
    let head = fixture.write_range(fixture.session, 4096..6144, WriteOutcome::Acknowledged);
    let unknown = fixture.write_range(fixture.session, BLOCK, WriteOutcome::Unknown);
    assert_eq!(fixture.read(fixture.session, &[&head, &unknown[2048..]].concat()), Err(StaleRead));
}

#[test]
fn zeroing_applies_to_exactly_its_bytes() {
    let fixture = Fixture::new();
    let data = fixture.write(fixture.session);
    let ticket = fixture.checker.begin_zeroes(fixture.session, 4000..4200, false);
    fixture.finish(ticket, WriteOutcome::Acknowledged);
    assert_eq!(fixture.read(fixture.session, &data), Err(StaleRead));
    assert_eq!(fixture.read(fixture.session, ZEROS), Err(StaleRead));
    assert_eq!(fixture.read(fixture.session, &[&ZEROS[..104], &data[104..]].concat()), Ok(()));
}

#[test]
fn snapshot_holds_earlier_writes_and_no_later_one() {
    let fixture = Fixture::new();
    let earlier = fixture.write(fixture.session);
    let snapshot = fixture.checker.open_snapshot(fixture.create_snapshot());
    // A crash after the snapshot permits no missing write.
    let later = fixture.write(fixture.crash());
    assert_eq!(fixture.read(snapshot, ZEROS), Err(StaleRead));
    assert_eq!(fixture.read(snapshot, &later), Err(UnexpectedData));
    assert_eq!(fixture.read(snapshot, &earlier), Ok(()));
}

#[test]
fn snapshot_and_forks_agree_on_a_concurrent_write() {
    for is_included in [false, true] {
        let fixture = Fixture::new();
        let snapshot = fixture.checker.begin_snapshot(fixture.volume);
        let data = fixture.write(fixture.session);
        fixture.checker.finish_snapshot(snapshot);
        let (shown, other) = if is_included { (&data[..], ZEROS) } else { (ZEROS, &data[..]) };
        let fork = fixture.checker.fork_volume(snapshot);
        let fork = fixture.checker.open_session(fork, 0, CacheMode::WriteThrough);
        assert_eq!(fixture.read(fork, shown), Ok(()));
        assert_eq!(fixture.read(fork, other), Err(UnexpectedData));
        assert_eq!(
            fixture.read(fixture.checker.open_snapshot(snapshot), other),
            Err(UnexpectedData)
        );
        let fork_data = fixture.write(fork);
        assert_eq!(fixture.read(fixture.session, &fork_data), Err(UnexpectedData));
    }
}

#[test]
fn restore_replaces_the_content() {
    let fixture = Fixture::new();
    let old = fixture.write(fixture.session);
    let snapshot = fixture.create_snapshot();
    let new = fixture.write(fixture.session);
    let restore = fixture.checker.begin_restore(fixture.volume, snapshot);
    fixture.finish(restore, WriteOutcome::Acknowledged);
    assert_eq!(fixture.read(fixture.session, &new), Err(UnexpectedData));
    assert_eq!(fixture.read(fixture.session, &old), Ok(()));
}

/// Each snapshot may hold any earlier one, so an evaluation of every path would take 2^40 steps.
#[test]
fn read_is_checked_after_many_restores_with_unknown_outcomes() {
    let fixture = Fixture::new();
    let data = fixture.write(fixture.session);
    for _ in 0..40 {
        let restore = fixture.checker.begin_restore(fixture.volume, fixture.create_snapshot());
        fixture.finish(restore, WriteOutcome::Unknown);
    }
    assert_eq!(fixture.read(fixture.session, &data), Ok(()));
    assert_eq!(fixture.read(fixture.session, ZEROS), Err(StaleRead));
}

#[test]
fn imported_volume_holds_generated_data_of_any_run() {
    let fixture = Fixture::new();
    let data = fixture.write(fixture.session);
    let volume = fixture.checker.import_volume();
    let session = fixture.checker.open_session(volume, 0, CacheMode::WriteThrough);
    assert_eq!(fixture.read(session, &data), Ok(()));
    assert_eq!(fixture.read(session, ZEROS), Err(UnexpectedData));
}

#[test]
fn history_of_a_hot_block_stays_short() {
    let fixture = Fixture::new();
    for _ in 0..100 {
        fixture.write(fixture.session);
        fixture.flush(fixture.session).unwrap();
    }
    assert_eq!(fixture.count_versions(), 2);
}

#[test]
fn unsaved_writes_are_archived_and_any_of_them_can_outlast_a_crash() {
    let fixture = Fixture::new();
    let writes: Vec<_> = (0..1000).map(|_| fixture.write(fixture.session)).collect();
    assert!(fixture.count_versions() <= ARCHIVE_THRESHOLD);
    assert_eq!(fixture.read(fixture.session, &writes[10]), Err(StaleRead));
    let session = fixture.crash();
    assert_eq!(fixture.read(session, &writes[10]), Ok(()));
    assert_eq!(fixture.read(session, &writes[500]), Err(LostWriteReappeared));
    assert_eq!(fixture.flush(fixture.session), Err(FlushOverLostWrite));
}

#[test]
fn archive_of_a_hot_block_stays_small_while_flushes_lag() {
    let fixture = Fixture::new();
    for _ in 0..100 {
        let flush = fixture.checker.begin_flush(fixture.session);
        for _ in 0..2 * ARCHIVE_THRESHOLD {
            fixture.write(fixture.session);
        }
        fixture.checker.finish_flush(flush).unwrap();
    }
    let entry_count =
        fixture.checker.0.lock().get_volume(fixture.volume.0).archive.get_entry_count();
    assert!(entry_count < 16, "{entry_count} entries");
}

#[test]
fn only_a_crash_before_its_request_permits_a_snapshot_to_omit_a_write() {
    for (intact_cache, expected) in [("first", Err(StaleRead)), ("second", Ok(()))] {
        let fixture = Fixture::new();
        fixture.write(fixture.session);
        fixture.crash();
        let snapshot = fixture.create_snapshot();
        fixture.checker.set_intact_cache(snapshot, CacheMode::WriteBack(intact_cache.into()));
        assert_eq!(fixture.read(fixture.checker.open_snapshot(snapshot), ZEROS), expected);
    }
}
