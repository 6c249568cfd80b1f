//! Which waiters an update wakes, and which updates are refused.

use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Wake, Waker};

use snapdisk_format::manifest::Manifest;
use snapdisk_format::manifest::VolumeState;
use snapdisk_format::{EntryNumber, VolumeId, WriteSequence};
use snapdisk_log::WritePosition;
use snapdisk_records::Versioned;
use snapdisk_runtime::Instant;
use snapdisk_sim_runtime::Simulation;
use snapdisk_store::ETag;

use super::{BulkUpload, LargeCommits, Scheduler, State, StateCell, StreamedBatch};
use crate::buffer::WriteBuffer;
use crate::config::EngineConfig;
use crate::dirty_blocks::DirtyBlockTotal;
use crate::large_commit_budget::LargeCommitBudget;
use crate::volume::batch::Payload;
use crate::volume::error::VolumeError;

struct NoScheduler;

impl Scheduler for NoScheduler {
    fn enqueue_for_log(self: Arc<Self>) {}

    fn start_upload(self: Arc<Self>, _: BulkUpload) {}

    fn request_admission(self: Arc<Self>, _: StreamedBatch) {}
}

#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// A pending future that has been polled once.
struct Waiter<'a> {
    _future: Pin<Box<dyn Future<Output = ()> + 'a>>,
    flag: Arc<WakeFlag>,
}

impl<'a> Waiter<'a> {
    fn new(future: impl Future + 'a) -> Self {
        let mut future = Box::pin(async move { drop(future.await) });
        let flag = Arc::new(WakeFlag::default());
        let waker = Waker::from(flag.clone());
        assert!(future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
        Self { _future: future, flag }
    }

    fn is_woken(&self) -> bool {
        self.flag.0.load(Ordering::Relaxed)
    }
}

fn run_test(config: EngineConfig, test: impl FnOnce(&StateCell, &WriteBuffer)) {
    let mut state = None;
    Simulation::run(1, async |simulation| {
        let manifest = Versioned {
            value: Manifest::new(VolumeId(0), "", VolumeState::Ready),
            etag: ETag("1".into()),
        };
        let large_commits = LargeCommits::new(LargeCommitBudget::new(&config), || false);
        let runtime = simulation.get_runtime();
        state = Some(State::new(&runtime, config.into(), large_commits, manifest, Vec::new()));
    });
    let cell = StateCell::new(
        state.unwrap(),
        Weak::<NoScheduler>::new(),
        Arc::new(DirtyBlockTotal::new(1)),
    );
    test(&cell, &WriteBuffer::new(1 << 20));
}

fn write_block(cell: &StateCell, buffer: &WriteBuffer) {
    let permit = buffer.reserve(Default::default(), VolumeId(0), 4096).ok().unwrap();
    cell.update(|state| {
        let blocks = snapdisk_blockmap::block_range::get_covering_blocks(0, 4096);
        state.append_write([(blocks, Payload::Zeros)], 0, permit);
    });
}

/// Flushes, and takes the batches as the log does. Returns their end.
fn log_writes(cell: &StateCell) -> WritePosition {
    cell.update(State::flush_applied_writes);
    cell.update(|state| state.take_batches(EntryNumber::default())).last().unwrap().end
}

#[test]
fn write_and_commit_wake_no_other_connection() {
    run_test(EngineConfig::default(), |cell, buffer| {
        let connection = Waiter::new(cell.read_when(|state| state.check_not_ended().err()));
        write_block(cell, buffer);
        let end = log_writes(cell);
        cell.update(|state| state.advance_stored(end));
        assert!(!connection.is_woken());
        drop(cell.update(|state| state.end_epoch(VolumeError::Fenced)));
        assert!(connection.is_woken());
    });
}

#[test]
fn acknowledgement_wakes_a_flush_but_not_a_waiter_for_the_store() {
    run_test(EngineConfig::default(), |cell, buffer| {
        write_block(cell, buffer);
        let end = log_writes(cell);
        let flush = Waiter::new(cell.wait_until_durable(end.sequence));
        let write_back = Waiter::new(cell.wait_until_flushed_writes_stored());
        cell.update(|state| state.advance_durable(end));
        assert!(flush.is_woken() && !write_back.is_woken());
        cell.update(|state| state.advance_stored(end));
        assert!(write_back.is_woken());
    });
}

#[test]
fn logged_bytes_wake_the_checkpoint_task_only_at_their_limit() {
    run_test(
        EngineConfig { checkpoint_logged_bytes: 8192, ..EngineConfig::default() },
        |cell, buffer| {
            write_block(cell, buffer);
            let checkpoint =
                Waiter::new(cell.wait_for_checkpoint_status(|status| status.is_urgent));
            log_writes(cell);
            write_block(cell, buffer);
            assert!(!checkpoint.is_woken());
            log_writes(cell);
            assert!(checkpoint.is_woken());
        },
    );
}

#[test]
fn checkpoint_wakes_a_stalled_writer() {
    run_test(EngineConfig { dirty_block_budget: 1, ..EngineConfig::default() }, |cell, buffer| {
        (0..3).for_each(|_| write_block(cell, buffer));
        let writer = Waiter::new(cell.read_when(|state| (!state.is_write_stalled()).then_some(())));
        let end = cell.update(State::freeze_writes).unwrap().end;
        assert!(!writer.is_woken());
        cell.update(|state| {
            let mut manifest = state.get_manifest().clone();
            state.record_coverage(&mut Arc::make_mut(&mut manifest).value, end);
            state.adopt_manifest(manifest, Some(end), Instant::default());
        });
        assert!(writer.is_woken());
    });
}

#[test]
#[should_panic(expected = "durable 1, flush_target 0, applied 0")]
fn durable_position_cannot_pass_the_applied_position() {
    run_test(EngineConfig::default(), |cell, _| {
        let position = WritePosition { sequence: WriteSequence(1), gateway: None };
        cell.update(|state| state.advance_durable(position));
    });
}
