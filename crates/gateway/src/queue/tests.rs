use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use proptest::prelude::*;
use snapdisk_block::{BlockResult, QueryKind, WriteKind};
use tokio::sync::Semaphore;

use super::*;

const BUFFER_BYTES: usize = 1 << 20;
const FLUSH_THRESHOLD_BYTES: usize = 100;
const READ: Query = Query { kind: QueryKind::Read, offset: 0, length: 1 };

/// Records whether its request succeeded.
#[derive(Clone, Default)]
struct Outcome(Rc<RefCell<Option<bool>>>);

impl Outcome {
    fn get(&self) -> Option<bool> {
        *self.0.borrow()
    }
}

impl Completion for Outcome {
    fn complete(self, result: BlockResult) {
        assert_eq!(self.0.replace(Some(result.is_ok())), None, "completed twice");
    }
}

struct Fixture {
    queue: RequestQueue<Outcome>,
    buffer: Arc<Semaphore>,
}

impl Fixture {
    fn new() -> Self {
        let queue = RequestQueue::new(FLUSH_THRESHOLD_BYTES);
        let mut fixture = Self { queue, buffer: Arc::new(Semaphore::new(BUFFER_BYTES)) };
        fixture.queue.start_link(&create_progress(0, 0), None).unwrap();
        assert_eq!(fixture.take_commands(), [Command::FinishReplay]);
        fixture
    }

    /// The write's offset is its number.
    fn push_write(&mut self, byte_count: u32, is_fua: bool) -> Outcome {
        let permit = self.buffer.clone().try_acquire_many_owned(byte_count).unwrap();
        let offset = self.queue.get_last_write_number() + 1;
        let write = Write {
            offset,
            kind: WriteKind::Data,
            payload: Bytes::new(),
            is_fua,
            permit,
            charge: None,
        };
        let outcome = Outcome::default();
        self.queue.push_write(write, outcome.clone());
        outcome
    }

    fn push_flush(&mut self) -> Outcome {
        let outcome = Outcome::default();
        self.queue.push_flush(outcome.clone());
        outcome
    }

    fn take_commands(&mut self) -> Vec<Command> {
        std::iter::from_fn(|| self.queue.take_command()).map(|(command, _)| command).collect()
    }

    fn apply_progress(&mut self, applied: u64, durable: u64) {
        self.queue.apply_progress(&create_progress(applied, durable)).unwrap();
    }

    fn get_retained_bytes(&self) -> usize {
        BUFFER_BYTES - self.buffer.available_permits()
    }
}

fn create_progress(applied: u64, durable: u64) -> Progress {
    Progress { applied, durable, size_bytes: 0 }
}

fn create_write_command(number: u64) -> Command {
    let (mut chain, kind) = (WriteChain::default(), WriteKind::Data);
    (1..=number).for_each(|offset| chain.append_write(WriteDigest::new(offset, kind, &[])));
    Command::Write { number, offset: number, kind, hash: Some(chain.get_hash(number)) }
}

#[test]
fn write_completes_when_applied_and_is_freed_when_durable() {
    let mut fixture = Fixture::new();
    let write = fixture.push_write(10, false);
    assert_eq!(fixture.take_commands(), [create_write_command(1)]);
    assert_eq!(write.get(), None);
    fixture.apply_progress(1, 0);
    assert_eq!((write.get(), fixture.get_retained_bytes()), (Some(true), 10));
    fixture.apply_progress(1, 1);
    assert_eq!(fixture.get_retained_bytes(), 0);
    assert_eq!(fixture.push_flush().get(), Some(true));
}

#[test]
fn replay_precedes_reads_and_repeats_the_flush() {
    let mut fixture = Fixture::new();
    for _ in 0..3 {
        fixture.push_write(10, false);
    }
    let flush = fixture.push_flush();
    fixture.queue.push_query(READ, Outcome::default());
    fixture.take_commands();
    fixture.apply_progress(3, 0);

    assert_eq!(fixture.queue.start_link(&create_progress(1, 1), None), Ok(2));
    let query = Command::Query { id: 0, query: READ };
    let writes = [2, 3].map(create_write_command);
    let expected = [writes[0], writes[1], Command::Flush, Command::FinishReplay, query];
    assert_eq!(fixture.take_commands(), expected);
    assert_eq!(flush.get(), None);
    fixture.apply_progress(3, 3);
    assert_eq!(flush.get(), Some(true));
}

#[test]
fn owner_without_a_freed_write_is_refused() {
    let mut fixture = Fixture::new();
    fixture.push_write(10, false);
    fixture.apply_progress(1, 1);
    let result = fixture.queue.start_link(&create_progress(0, 0), None);
    assert_eq!(result, Err(GatewayError::WritesLost { applied: 0, durable: 1 }));
}

#[test]
fn progress_beyond_the_last_write_is_refused() {
    let result = Fixture::new().queue.apply_progress(&create_progress(1, 0));
    assert_eq!(result, Err(GatewayError::InvalidProgress { applied: 1, durable: 0, last: 0 }));
}

#[test]
fn unflushed_writes_cause_a_flush_at_the_threshold() {
    let mut fixture = Fixture::new();
    for _ in 0..3 {
        fixture.push_write(60, false);
    }
    let writes = [1, 2, 3].map(create_write_command);
    assert_eq!(fixture.take_commands(), [writes[0], writes[1], Command::Flush, writes[2]]);
}

#[test]
fn detach_follows_durability_and_refuses_new_requests() {
    let mut fixture = Fixture::new();
    fixture.push_write(10, false);
    fixture.queue.close();
    assert_eq!(fixture.push_write(10, false).get(), Some(false));
    assert_eq!(fixture.take_commands(), [create_write_command(1), Command::Flush]);
    fixture.apply_progress(1, 1);
    assert_eq!(fixture.take_commands(), [Command::Detach]);
}

#[test]
fn only_an_incomplete_request_ages() {
    let mut fixture = Fixture::new();
    fixture.push_write(10, false);
    assert_eq!([fixture.queue.advance_tick(), fixture.queue.advance_tick()], [1, 2]);
    fixture.apply_progress(1, 0);
    assert_eq!(fixture.queue.advance_tick(), 0);
    let flush = fixture.push_flush();
    assert_eq!(fixture.queue.advance_tick(), 1);
    fixture.queue.fail();
    assert_eq!((flush.get(), fixture.get_retained_bytes()), (Some(false), 0));
}

#[derive(Clone, Debug)]
enum Step {
    Write {
        is_fua: bool,
    },
    Flush,
    Read,
    Deliver,
    Acknowledge,
    Reconnect,
    /// The new owner has the durable writes, and this many of the others.
    FailOver {
        recovered_count: u64,
    },
}

fn create_step_strategy() -> impl Strategy<Value = Step> {
    prop_oneof![
        4 => any::<bool>().prop_map(|is_fua| Step::Write { is_fua }),
        1 => Just(Step::Flush),
        1 => Just(Step::Read),
        8 => Just(Step::Deliver),
        3 => Just(Step::Acknowledge),
        1 => Just(Step::Reconnect),
        1 => (0..3u64).prop_map(|recovered_count| Step::FailOver { recovered_count }),
    ]
}

/// Executes one command on a server that makes writes durable only when it is told to flush.
fn deliver_command(fixture: &mut Fixture, server: &mut Progress, acknowledged: u64) -> bool {
    let Some((command, _)) = fixture.queue.take_command() else { return false };
    match command {
        Command::Write { number, offset, .. } => {
            assert_eq!((number, offset), (server.applied + 1, server.applied + 1));
            server.applied = number;
        }
        Command::Flush => server.durable = server.applied,
        Command::FinishReplay => assert!(server.applied >= acknowledged),
        Command::Query { id, .. } => {
            assert!(server.applied >= acknowledged, "a read missed an acknowledged write");
            fixture.queue.take_query(id).unwrap().1.complete(Ok(Output::Done));
        }
        Command::Detach | Command::Heartbeat { .. } => panic!("unexpected {command:?}"),
    }
    true
}

proptest! {
    #[test]
    fn repeated_failovers_lose_nothing(steps in prop::collection::vec(create_step_strategy(), 0..200)) {
        let mut fixture = Fixture::new();
        let mut server = Progress::default();
        let mut acknowledged = 0;
        // Each request, with the write that must be durable when it completes.
        let mut requests = Vec::new();
        for step in steps {
            let last = fixture.queue.get_last_write_number();
            match step {
                Step::Write { is_fua } => {
                    requests.push((fixture.push_write(10, is_fua), if is_fua { last + 1 } else { 0 }));
                }
                Step::Flush => requests.push((fixture.push_flush(), last)),
                Step::Read => {
                    let outcome = Outcome::default();
                    fixture.queue.push_query(READ, outcome.clone());
                    requests.push((outcome, 0));
                }
                Step::Deliver => drop(deliver_command(&mut fixture, &mut server, acknowledged)),
                Step::Acknowledge | Step::Reconnect | Step::FailOver { .. } => {
                    if let Step::FailOver { recovered_count } = step {
                        server.applied = server.applied.min(server.durable + recovered_count);
                        server.durable = server.applied;
                    }
                    if !matches!(step, Step::Acknowledge) {
                        fixture.queue.start_link(&server, None).unwrap();
                    }
                    fixture.apply_progress(server.applied, server.durable);
                    acknowledged = acknowledged.max(server.applied);
                }
            }
            for (outcome, write_number) in &requests {
                prop_assert!(outcome.get().is_none() || *write_number <= server.durable);
            }
        }
        while deliver_command(&mut fixture, &mut server, acknowledged) {}
        fixture.apply_progress(server.applied, server.durable);
        prop_assert!(requests.iter().all(|(outcome, _)| outcome.get() == Some(true)));
        prop_assert!(fixture.get_retained_bytes() < FLUSH_THRESHOLD_BYTES);
    }
}
