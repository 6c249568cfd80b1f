//! The lock of a volume's state, and the only code that changes it or wakes its waiters.
//!
//! A waiter depends on some of the [`Conditions`]. Each update compares them with their previous
//! values, so no caller decides whom to wake.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use snapdisk_format::WriteSequence;
use tokio::sync::Notify;

use super::batches::{BulkUpload, PipelineWork, StreamedBatch};
use super::checkpoint::CheckpointStatus;
use super::users::GatewayAbsence;
use super::{Phase, State};
use crate::dirty_blocks::DirtyBlockTotal;

/// Starts the I/O that an update has made possible. It is called without the lock.
pub(in crate::volume) trait Scheduler: Send + Sync {
    /// Must lead to one call of [`State::take_batches`].
    fn enqueue_for_log(self: Arc<Self>);

    /// Must lead to a call of [`State::finish_upload`], unless the epoch ends.
    fn start_upload(self: Arc<Self>, upload: BulkUpload);

    /// Must lead to a call of [`State::admit_streamed_batch`], unless the epoch ends.
    fn request_admission(self: Arc<Self>, batch: StreamedBatch);
}

pub(in crate::volume) struct StateCell {
    /// The state, and its conditions after the last update.
    current: Mutex<(State, Conditions)>,
    signals: Signals,
    scheduler: Weak<dyn Scheduler>,
    dirty_block_total: Arc<DirtyBlockTotal>,
}

/// Everything in the state that a task can wait for.
#[derive(Clone, Copy)]
struct Conditions {
    is_ended: bool,
    is_paused: bool,
    is_replay_pending: bool,
    is_write_stalled: bool,
    /// Zero once the epoch has ended.
    dirty_block_count: u64,
    manifest_version: u64,
    has_unflushed_writes: bool,
    durable_sequence: WriteSequence,
    are_flushed_writes_stored: bool,
    first_upload_end: Option<WriteSequence>,
    checkpoint: CheckpointStatus,
    gateway_absence: Option<GatewayAbsence>,
    gateway_size_bytes: Option<u64>,
}

/// Separate, so that a write or a commit does not wake the volume's other connections.
#[derive(Default)]
struct Signals {
    access: Notify,
    unflushed_write: Notify,
    durability: Notify,
    flushed_writes_stored: Notify,
    upload: Notify,
    checkpoint: Notify,
    gateway_absence: Notify,
}

impl Conditions {
    fn new(state: &State) -> Self {
        Self {
            is_ended: state.is_ended(),
            is_paused: matches!(state.phase, Phase::Paused),
            is_replay_pending: state.is_replay_pending,
            is_write_stalled: state.is_write_stalled(),
            dirty_block_count: if state.is_ended() { 0 } else { state.get_dirty_block_count() },
            manifest_version: state.manifest.version,
            has_unflushed_writes: state.applied.sequence > state.flush_target,
            durable_sequence: state.durable.sequence,
            are_flushed_writes_stored: state.stored_sequence >= state.flush_target,
            first_upload_end: state.get_first_upload_end(),
            checkpoint: state.get_checkpoint_status(),
            gateway_absence: state.get_gateway_absence(),
            gateway_size_bytes: state.get_gateway_size(),
        }
    }
}

impl Signals {
    fn wake_waiters(&self, old: &Conditions, new: &Conditions) {
        let wake_if = |signal: &Notify, condition: bool| {
            if condition {
                signal.notify_waiters();
            }
        };
        let has_ended = new.is_ended && !old.is_ended;
        let has_access_changed = old.is_paused != new.is_paused
            || (old.is_replay_pending && !new.is_replay_pending)
            || (old.is_write_stalled && !new.is_write_stalled)
            || new.gateway_size_bytes != old.gateway_size_bytes;
        let has_new_manifest = new.manifest_version != old.manifest_version;
        wake_if(&self.access, has_ended || has_access_changed || has_new_manifest);
        wake_if(&self.durability, has_ended || new.durable_sequence != old.durable_sequence);
        wake_if(&self.unflushed_write, new.has_unflushed_writes && !old.has_unflushed_writes);
        wake_if(
            &self.flushed_writes_stored,
            new.are_flushed_writes_stored && !old.are_flushed_writes_stored,
        );
        wake_if(&self.upload, new.first_upload_end != old.first_upload_end);
        wake_if(&self.checkpoint, new.checkpoint != old.checkpoint);
        wake_if(&self.gateway_absence, new.gateway_absence != old.gateway_absence);
    }
}

impl StateCell {
    pub fn new(
        state: State,
        scheduler: Weak<dyn Scheduler>,
        dirty_block_total: Arc<DirtyBlockTotal>,
    ) -> Self {
        let conditions = Conditions::new(&state);
        dirty_block_total.replace_count(0, conditions.dirty_block_count);
        Self {
            current: Mutex::new((state, conditions)),
            signals: Signals::default(),
            scheduler,
            dirty_block_total,
        }
    }

    pub fn read<R>(&self, query: impl FnOnce(&State) -> R) -> R {
        query(&self.current.lock().0)
    }

    /// Applies `change`, asserts the invariants, starts the I/O that has become possible, and wakes
    /// the tasks whose conditions have changed.
    pub fn update<R>(&self, change: impl FnOnce(&mut State) -> R) -> R {
        let mut guard = self.current.lock();
        let (state, conditions) = &mut *guard;
        let result = change(state);
        let work = state.advance_pipeline();
        state.assert_invariants();
        let new = Conditions::new(state);
        let old = std::mem::replace(conditions, new);
        drop(guard);
        if new.dirty_block_count != old.dirty_block_count {
            self.dirty_block_total.replace_count(old.dirty_block_count, new.dirty_block_count);
        }
        self.start_work(work);
        self.signals.wake_waiters(&old, &new);
        result
    }

    fn start_work(&self, work: PipelineWork) {
        let PipelineWork { uploads, streamed_batch, needs_log_entry } = work;
        if (needs_log_entry || streamed_batch.is_some() || !uploads.is_empty())
            && let Some(scheduler) = self.scheduler.upgrade()
        {
            uploads.into_iter().for_each(|upload| scheduler.clone().start_upload(upload));
            if let Some(batch) = streamed_batch {
                scheduler.clone().request_admission(batch);
            }
            if needs_log_entry {
                scheduler.enqueue_for_log();
            }
        }
    }

    /// Calls `query` until it returns a value: now, after each new manifest, at the start of a pause, and at
    /// the end of a pause, a pending replay, a write stall or the epoch. It must wait for nothing else.
    pub async fn read_when<R>(&self, mut query: impl FnMut(&State) -> Option<R>) -> R {
        poll_on_signal(&self.signals.access, || self.read(&mut query)).await
    }

    /// Like [`StateCell::read_when`], where each call is an update.
    pub async fn update_when<R>(&self, mut change: impl FnMut(&mut State) -> Option<R>) -> R {
        poll_on_signal(&self.signals.access, || self.update(&mut change)).await
    }

    pub async fn wait_for_unflushed_write(&self) {
        self.wait_until(&self.signals.unflushed_write, |current| current.has_unflushed_writes)
            .await;
    }

    /// Returns `false` if the epoch ends before the write `sequence` is durable.
    pub async fn wait_until_durable(&self, sequence: WriteSequence) -> bool {
        let is_decided =
            |current: &Conditions| current.durable_sequence >= sequence || current.is_ended;
        self.wait_until(&self.signals.durability, is_decided).await.durable_sequence >= sequence
    }

    pub async fn wait_until_flushed_writes_stored(&self) {
        let signal = &self.signals.flushed_writes_stored;
        self.wait_until(signal, |current| current.are_flushed_writes_stored).await;
    }

    /// Returns once the bulk segments of the writes up to `sequence` are stored, or the epoch ends.
    pub async fn wait_for_uploads(&self, sequence: WriteSequence) {
        let is_complete =
            |current: &Conditions| current.first_upload_end.is_none_or(|end| end > sequence);
        self.wait_until(&self.signals.upload, is_complete).await;
    }

    pub async fn wait_for_checkpoint_status(
        &self,
        is_expected: impl Fn(CheckpointStatus) -> bool,
    ) -> CheckpointStatus {
        let signal = &self.signals.checkpoint;
        self.wait_until(signal, |current| is_expected(current.checkpoint)).await.checkpoint
    }

    /// Returns the current absence once it differs from `known`.
    pub async fn wait_for_absence_change(
        &self,
        known: Option<GatewayAbsence>,
    ) -> Option<GatewayAbsence> {
        let signal = &self.signals.gateway_absence;
        self.wait_until(signal, |current| current.gateway_absence != known).await.gateway_absence
    }

    /// Returns the conditions that have satisfied `predicate`.
    async fn wait_until(
        &self,
        signal: &Notify,
        predicate: impl Fn(&Conditions) -> bool,
    ) -> Conditions {
        poll_on_signal(signal, || Some(self.current.lock().1).filter(&predicate)).await
    }
}

/// Calls `check` now and after each notification of `signal`, until it returns a value.
async fn poll_on_signal<R>(signal: &Notify, mut check: impl FnMut() -> Option<R>) -> R {
    // Most calls do not wait, and need not load `signal` from memory.
    if let Some(result) = check() {
        return result;
    }
    loop {
        let notified = signal.notified();
        if let Some(result) = check() {
            return result;
        }
        notified.await;
    }
}
