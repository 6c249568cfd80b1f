//! Compares a checker that archives at every opportunity with one that never does.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

/// The volume's bytes straddle a block boundary, and are few, so that most requests overlap.
const VOLUME_RANGE: Range<u64> = 4096 - 48..4096 + 48;
const HISTORY_COUNT: u64 = 2000;
const STEP_COUNT: usize = 400;

/// One value for each of the two checkers.
type Pair<T> = [T; 2];

struct PendingWrite {
    tickets: Pair<WriteTicket>,
    range: Range<u64>,
    data: Vec<u8>,
    is_applied: bool,
}

/// A write-back server that crashes, and sometimes answers a read with an earlier content.
struct Model {
    random: ChaCha8Rng,
    checkers: Pair<Checker>,
    volume: VolumeKey,
    crash_count: u32,
    /// The content after each applied write, lost ones included.
    past_contents: Vec<Vec<u8>>,
    /// The contents to which a crash can return. The last is the current one.
    unsaved_contents: Vec<Vec<u8>>,
    pending_writes: Vec<PendingWrite>,
    pending_reads: Vec<(Pair<ReadTicket>, Vec<u8>)>,
    snapshots: Vec<(SnapshotKey, Vec<u8>)>,
    has_wrong_reply: bool,
}

fn get_indices(range: &Range<u64>) -> Range<usize> {
    (range.start - VOLUME_RANGE.start) as usize..(range.end - VOLUME_RANGE.start) as usize
}

impl Model {
    fn new(seed: u64) -> Self {
        let checkers = [1 + seed as usize % 4, usize::MAX].map(|archive_threshold| {
            let checker = Checker::new(seed, Pattern::Incompressible);
            checker.0.lock().archive_threshold = archive_threshold;
            checker.set_loss_allowed(true);
            checker
        });
        let zeros = vec![0; get_indices(&VOLUME_RANGE).end];
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            volume: checkers.each_ref().map(Checker::create_volume)[0],
            checkers,
            crash_count: 0,
            past_contents: vec![zeros.clone()],
            unsaved_contents: vec![zeros],
            pending_writes: Vec::new(),
            pending_reads: Vec::new(),
            snapshots: Vec::new(),
            has_wrong_reply: false,
        }
    }

    fn get_content(&self) -> Vec<u8> {
        self.unsaved_contents[self.unsaved_contents.len() - 1].clone()
    }

    fn open_session(&self, client: u32, mode: CacheMode) -> Session {
        self.checkers.each_ref().map(|it| it.open_session(self.volume, client, mode.clone()))[0]
    }

    fn open_token_session(&mut self) -> Session {
        let client = self.random.random_range(0..2);
        self.open_session(client, CacheMode::WriteBack(self.crash_count.to_string()))
    }

    fn draw_range(&mut self) -> Range<u64> {
        let start = self.random.random_range(VOLUME_RANGE.start / 8..VOLUME_RANGE.end / 8);
        let end = self.random.random_range(start + 1..=VOLUME_RANGE.end / 8);
        if self.random.random_bool(0.3) { VOLUME_RANGE } else { start * 8..end * 8 }
    }

    fn begin_write(&mut self) {
        let (session, range) = (self.open_token_session(), self.draw_range());
        let is_zeroes = self.random.random_bool(0.25);
        let mut data = vec![0; get_indices(&range).len()];
        let tickets = self.checkers.each_ref().map(|checker| {
            if is_zeroes {
                return checker.begin_zeroes(session, range.clone(), false);
            }
            let (ticket, payload) = checker.begin_write(session, range.clone(), false);
            data = payload.into();
            ticket
        });
        self.pending_writes.push(PendingWrite { tickets, range, data, is_applied: false });
    }

    fn finish_write(&self, write: PendingWrite, outcome: WriteOutcome) {
        for (checker, ticket) in self.checkers.iter().zip(write.tickets) {
            checker.finish_write(ticket, outcome).ok();
        }
    }

    fn advance_write(&mut self) {
        let index = self.random.random_range(0..self.pending_writes.len());
        let mut write = self.pending_writes.swap_remove(index);
        if self.random.random_bool(0.03) {
            self.finish_write(write, WriteOutcome::Unknown);
        } else if std::mem::replace(&mut write.is_applied, true) {
            self.finish_write(write, WriteOutcome::Acknowledged);
        } else {
            let mut content = self.get_content();
            content[get_indices(&write.range)].copy_from_slice(&write.data);
            self.past_contents.push(content.clone());
            self.unsaved_contents.push(content);
            self.pending_writes.push(write);
        }
    }

    fn begin_read(&mut self) {
        let (mut session, mut content) = (self.open_token_session(), self.get_content());
        match self.random.random_range(0..4) {
            0 if !self.snapshots.is_empty() => {
                let index = self.random.random_range(0..self.snapshots.len());
                session = self.checkers[0].open_snapshot(self.snapshots[index].0);
                content = self.snapshots[index].1.clone();
            }
            0..=2 => session = self.open_session(2, CacheMode::WriteThrough),
            _ => {}
        }
        if self.random.random_bool(0.02) {
            let age = self.random.random_range(0..self.past_contents.len().min(20));
            content = self.past_contents[self.past_contents.len() - 1 - age].clone();
            self.has_wrong_reply = true;
        }
        let tickets = self.checkers.each_ref().map(|checker| checker.begin_read(session));
        self.pending_reads.push((tickets, content));
    }

    fn finish_read(&mut self) {
        let index = self.random.random_range(0..self.pending_reads.len());
        let (tickets, content) = self.pending_reads.swap_remove(index);
        let range = self.draw_range();
        for (checker, ticket) in self.checkers.iter().zip(tickets) {
            checker.finish_read(ticket, [(range.start, &content[get_indices(&range)])]).ok();
        }
    }

    fn flush(&mut self) {
        let session = self.open_token_session();
        for checker in &self.checkers {
            checker.finish_flush(checker.begin_flush(session)).ok();
        }
        self.unsaved_contents = vec![self.get_content()];
    }

    fn create_snapshot(&mut self) {
        let key = self.checkers.each_ref().map(|checker| checker.begin_snapshot(self.volume))[0];
        self.checkers.iter().for_each(|checker| checker.finish_snapshot(key));
        self.snapshots.push((key, self.get_content()));
        self.unsaved_contents = vec![self.get_content()];
    }

    fn restore_snapshot(&mut self) {
        let index = self.random.random_range(0..self.snapshots.len());
        let (key, content) = self.snapshots[index].clone();
        for checker in &self.checkers {
            let ticket = checker.begin_restore(self.volume, key);
            checker.finish_write(ticket, WriteOutcome::Acknowledged).ok();
        }
        self.unsaved_contents = vec![content];
    }

    fn crash(&mut self) {
        for write in std::mem::take(&mut self.pending_writes) {
            self.finish_write(write, WriteOutcome::Unknown);
        }
        for (tickets, _) in std::mem::take(&mut self.pending_reads) {
            for (checker, ticket) in self.checkers.iter().zip(tickets) {
                checker.finish_read(ticket, []).ok();
            }
        }
        let length = self.random.random_range(1..=self.unsaved_contents.len());
        self.unsaved_contents = vec![self.unsaved_contents.swap_remove(length - 1)];
        self.crash_count += 1;
    }

    fn run_step(&mut self) {
        match self.random.random_range(0..200) {
            0 => self.flush(),
            1..=2 => self.crash(),
            3..=5 => self.create_snapshot(),
            6 if !self.snapshots.is_empty() => self.restore_snapshot(),
            7..=50 => self.begin_write(),
            51..=150 if !self.pending_writes.is_empty() => self.advance_write(),
            151..=172 => self.begin_read(),
            _ if !self.pending_reads.is_empty() => self.finish_read(),
            _ => {}
        }
    }
}

/// The archiving checker can be stricter, because the order of archived writes is transitive.
#[test]
fn archive_hides_no_violation_and_rejects_no_correct_history() {
    let mut violation_count = 0;
    for seed in 0..HISTORY_COUNT {
        let mut model = Model::new(seed);
        for step in 0..STEP_COUNT {
            model.run_step();
            let [actual, expected] = model.checkers.each_ref().map(Checker::get_violation);
            if let Some(violation) = actual {
                assert!(model.has_wrong_reply, "seed {seed}, step {step}: {violation}");
                violation_count += 1;
                break;
            }
            assert_eq!(expected, None, "seed {seed}, step {step}");
        }
    }
    let expected_counts = HISTORY_COUNT / 4..HISTORY_COUNT * 3 / 4;
    assert!(expected_counts.contains(&violation_count), "{violation_count} violations");
}
