//! The commit path: a record is acknowledged by all members of the set or by the store, whichever
//! has it first.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{EntryNumber, RecordNumber};
use snapdisk_replica::{ReplicaStream, StreamEvent, StreamObserver};
use snapdisk_runtime::{Instant, Watch};
use snapdisk_store::{PacingPolicy, Priority, Store};
use tokio::sync::Notify;

use super::active_set::ActiveSet;
use super::backlog::Backlog;
use super::entry_delay::EntryDelay;
use super::evicted::EvictedRecord;
use super::interface::ReplicationStatus;
use super::peer_lag::SAMPLE_INTERVAL;
use crate::handle::{Log, SourcedBatch};
use crate::ownership::RoundNumber;
use crate::progress::LogPositions;
use crate::writer::EntryQueue;

/// With the [`EntryDelay`] and a round trip, a write is still stored within half a second.
const PACED_UPLOAD_DURATION: Duration = Duration::from_millis(100);
/// Entries are sent without that delay while a member's acknowledgement takes longer than this.
const FALLBACK_DELAY: Duration = Duration::from_millis(20);
/// An acknowledgement counts as missing after this long.
const OVERDUE_AGE: Duration = Duration::from_millis(100);
/// A set counts as stalled once a record has been unacknowledged for this long.
const STALLED_SET_AGE: Duration = Duration::from_secs(1);
const RECORDS_PER_EVICTION: u64 = 64;
const EVICTION_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Eviction starts at this size, long before the write buffer is full, so that no writer waits.
const MAX_RESIDENT_BYTES: u64 = 16 << 20;
const RELOAD_CONCURRENCY: usize = 16;
/// Evicted records are uploaded this many times as fast as they were written, or at the minimum
/// rate if that is higher. An unlimited rate would take the processors from the commits.
const RELOAD_SPEED_FACTOR: u32 = 3;
const MIN_RELOAD_BYTES_PER_MILLISECOND: u64 = 48 << 10;

pub(super) struct Committer {
    pub log: Arc<Log>,
    /// Locked before the log's and the sources' locks.
    state: Mutex<State>,
    /// Notified when the next entry may have become due earlier.
    entry_due: Notify,
    stored_end: Watch<RecordNumber>,
    is_memory_needed: Watch<bool>,
    /// Notified when the next entry has evicted records.
    reload_due: Notify,
    /// Notified while the backlog exceeds [`MAX_RESIDENT_BYTES`].
    eviction_due: Notify,
    /// Notified when the set has been sent a record or a heartbeat for a confirmation.
    sample_due: Notify,
}

#[derive(Default)]
struct State {
    backlog: Backlog,
    set: Option<ActiveSet>,
    /// The owner's replica in `set`, or in the previous set until its records are stored.
    own_replica: Option<Arc<ReplicaStream>>,
    entry_delay: EntryDelay,
    replica_commit_count: u64,
}

impl State {
    fn commit_records(&mut self, log: &Log) {
        let Some(set) = &mut self.set else { return };
        self.replica_commit_count += log.acknowledge_records(set.advance_committed_end());
        set.send_records(log, &mut self.backlog);
    }

    fn apply_grants(&mut self, log: &Log) {
        let Some(set) = &mut self.set else { return };
        log.ownership.set_grant_expiry(set.get_grant_expiry());
        set.advance_confirmation(log);
    }
}

impl Committer {
    pub fn new(log: Arc<Log>) -> Self {
        Self {
            log,
            state: Mutex::default(),
            entry_due: Notify::new(),
            stored_end: Watch::default(),
            is_memory_needed: Watch::default(),
            reload_due: Notify::new(),
            eviction_due: Notify::new(),
            sample_due: Notify::new(),
        }
    }

    pub fn get_status(&self, set_change_count: u64) -> ReplicationStatus {
        let state = self.state.lock();
        let now = self.log.runtime.now();
        let commit_count = self.log.get_positions().acknowledged.0;
        ReplicationStatus {
            log: self.log.get_id(),
            set: state.set.as_ref().map(|set| set.description.clone()),
            replica_commit_count: state.replica_commit_count,
            store_commit_count: commit_count - state.replica_commit_count,
            set_change_count,
            oldest_unstored_age: now - state.backlog.get_oldest_append_time().unwrap_or(now),
        }
    }

    pub fn list_faulty_servers(&self) -> Vec<String> {
        let cutoff = Instant(self.log.runtime.now().0.saturating_sub(OVERDUE_AGE));
        let state = self.state.lock();
        state.set.as_ref().map(|set| set.list_faulty_servers(cutoff)).unwrap_or_default()
    }

    pub fn is_set_stalled(&self) -> bool {
        let send_time = self.state.lock().set.as_ref().and_then(ActiveSet::get_oldest_send_time);
        send_time.is_some_and(|time| self.log.runtime.now() - time >= STALLED_SET_AGE)
    }

    pub fn list_slow_peers(&self) -> Vec<Incarnation> {
        self.state.lock().set.as_ref().map(ActiveSet::list_slow_peers).unwrap_or_default()
    }

    /// Samples the peers' responses. An idle log needs no timer.
    pub async fn sample_peer_lag(self: Arc<Self>) {
        let runtime = &self.log.runtime;
        let mut delay = SAMPLE_INTERVAL;
        loop {
            let start = runtime.now();
            runtime.sleep(std::mem::replace(&mut delay, SAMPLE_INTERVAL)).await;
            let take_sample = |set: &mut ActiveSet| set.sample_peer_lag(runtime.now() - start);
            if !self.state.lock().set.as_mut().is_some_and(take_sample) {
                self.sample_due.notified().await;
                // A whole interval would hide each lag of less than two after a sole commit.
                delay = runtime.random_duration(SAMPLE_INTERVAL);
            }
        }
    }

    pub fn set_memory_needed(&self, is_needed: bool) {
        self.is_memory_needed.update(|current| *current = is_needed);
        self.entry_due.notify_one();
    }

    /// Takes each batch as soon as it is due, and sends it to the set.
    pub async fn stream_batches(self: Arc<Self>) {
        loop {
            self.log.wait_for_ready_source().await;
            let State { backlog, set, .. } = &mut *self.state.lock();
            let had_entry = backlog.get_next_entry().is_some();
            backlog.append_batches(&self.log);
            if let Some(set) = set {
                set.send_records(&self.log, backlog);
                self.sample_due.notify_one();
            }
            if backlog.count_resident_bytes() > MAX_RESIDENT_BYTES {
                self.eviction_due.notify_one();
            }
            if !had_entry || self.has_full_entry(backlog) {
                self.entry_due.notify_one();
            }
        }
    }

    /// Starts each requested confirmation, unless the set does so at the end of its current one.
    pub async fn start_peer_rounds(self: Arc<Self>) {
        let mut round = RoundNumber::default();
        loop {
            round = self.log.ownership.replica_rounds.wait_for_request(round).await;
            if let Some(set) = &mut self.state.lock().set {
                set.advance_confirmation(&self.log);
                self.sample_due.notify_one();
            }
        }
    }

    /// Starts to acknowledge records through `set`. The log state must name it, and no CAS that
    /// changes the set may be unresolved.
    pub fn activate_set(&self, mut set: ActiveSet) {
        let mut state = self.state.lock();
        set.send_records(&self.log, &mut state.backlog);
        state.own_replica = Some(set.get_own_replica().clone());
        assert!(state.set.replace(set).is_none(), "the previous set was not retired");
        state.apply_grants(&self.log);
    }

    /// Requires `successor` in addition to the active set. Returns once each acknowledged record is
    /// in the store or in `successor`, so that the log state may name it.
    pub async fn add_successor(&self, successor: ActiveSet) {
        let first_record = {
            let state = &mut *self.state.lock();
            let set = state.set.as_mut().expect("only an active set gets a successor");
            let first_record = set.add_successor(successor, &self.log, &state.backlog);
            state.apply_grants(&self.log);
            first_record
        };
        self.stored_end.wait_until(|&stored| stored >= first_record).await;
    }

    /// Stops using the previous set. The log state and its copies must name the successor.
    pub fn promote_successor(&self) {
        let mut state = self.state.lock();
        let set = state.set.as_mut().expect("only an active set has a successor");
        let previous_streams = set.promote_successor();
        state.own_replica = Some(set.get_own_replica().clone());
        state.commit_records(&self.log);
        state.apply_grants(&self.log);
        drop(state);
        drop(previous_streams);
    }

    /// Stops using the set, and returns once the store has every record that it has acknowledged.
    pub async fn retire_set(&self) {
        let set = self.state.lock().set.take();
        self.log.ownership.set_grant_expiry(Instant::default());
        self.entry_due.notify_one();
        let acknowledged = self.log.get_positions().acknowledged;
        self.stored_end.wait_until(|&stored| stored >= acknowledged).await;
        // A draining member waits until its stream is closed.
        let own_replica = self.state.lock().own_replica.take();
        drop((set, own_replica));
    }

    /// The log state proves that the entries with the records below `end` have existed.
    pub fn trim_replicas(&self, end: RecordNumber) {
        if let Some(set) = &self.state.lock().set {
            set.trim_records(end);
        }
    }

    /// Returns the observer for the member with `index` in the set with `version`.
    pub fn create_observer(self: &Arc<Self>, version: u64, index: usize) -> StreamObserver {
        let committer = Arc::downgrade(self);
        Arc::new(move |event| {
            if let Some(committer) = committer.upgrade() {
                committer.handle_event(version, index, event);
            }
        })
    }

    fn handle_event(&self, version: u64, index: usize, event: StreamEvent) {
        let state = &mut *self.state.lock();
        let index = state.set.as_ref().and_then(|set| set.find_member_index(version, index));
        match (event, state.set.as_mut().zip(index)) {
            (StreamEvent::Sealed, _) => self.log.get_lease().fence(),
            (_, None) => {}
            (StreamEvent::Durable(end), Some((set, index))) => {
                set.record_latencies(&self.log.runtime, index, end);
                set.record_acknowledgement(index, end);
                state.commit_records(&self.log);
            }
            (StreamEvent::Granted(_), Some(_)) => state.apply_grants(&self.log),
            (StreamEvent::Failed, Some(_)) => self.entry_due.notify_one(),
        }
    }

    /// Frees the write buffer during a store outage, and afterwards while the backlog shrinks.
    /// At other times writers wait, so that the store does not fall further behind.
    pub async fn evict_records(self: Arc<Self>) {
        let runtime = &self.log.runtime;
        // A round lasts until the records that preceded its start are stored.
        let (mut round_end, mut max_backlog_length) = (RecordNumber::default(), 0);
        loop {
            tokio::select! {
                biased;
                () = self.is_memory_needed.wait_until(|&is_needed| is_needed) => {}
                () = self.eviction_due.notified() => {}
            }
            let LogPositions { appended, stored, .. } = self.log.get_positions();
            let backlog_length = appended.0 - stored.0;
            let is_shrinking = stored >= round_end
                && backlog_length < max_backlog_length
                && self.state.lock().backlog.has_evicted_records();
            if is_shrinking || !self.log.get_lease().is_held() {
                (round_end, max_backlog_length) = (appended, backlog_length);
            } else if stored < round_end {
                max_backlog_length = max_backlog_length.max(backlog_length);
            } else {
                max_backlog_length = 0;
            }
            while self.log.get_positions().stored < round_end && self.evict_next_records() {
                runtime.mark_coverage("records_evicted");
                runtime.yield_now().await;
            }
            runtime.sleep(EVICTION_POLL_INTERVAL).await;
        }
    }

    /// Returns `false` if no further record is on all members.
    fn evict_next_records(&self) -> bool {
        let state = &mut *self.state.lock();
        let LogPositions { stored, acknowledged, .. } = self.log.get_positions();
        let mut numbers =
            state.backlog.take_encoded_records(stored..acknowledged, RECORDS_PER_EVICTION);
        if numbers.is_empty() {
            numbers = state.backlog.evict_records(acknowledged, RECORDS_PER_EVICTION);
        }
        // Under the lock, so that no record is stored before its eviction.
        self.list_evicted_records(state, &numbers)
            .into_iter()
            .for_each(EvictedRecord::evict_blocks);
        self.log.set_eviction_status(state.backlog.has_evicted_records());
        !numbers.is_empty()
    }

    /// Reads the evicted records of one entry at a time, which bounds their memory and their rate.
    pub async fn reload_records(self: Arc<Self>) {
        let runtime = &self.log.runtime;
        let mut next_reload_time = Instant::default();
        loop {
            self.reload_due.notified().await;
            if self.log.is_backlog_paced() {
                runtime.sleep_until(next_reload_time).await;
            }
            let numbers = self.state.lock().backlog.get_reload_range();
            if numbers.is_empty() {
                continue;
            }
            if let Some((byte_count, duration)) = self.state.lock().backlog.measure_next_entry() {
                let limit = Duration::from_millis(byte_count / MIN_RELOAD_BYTES_PER_MILLISECOND);
                next_reload_time = runtime.now() + limit.min(duration / RELOAD_SPEED_FACTOR);
            }
            let records = self.list_evicted_records(&self.state.lock(), &numbers);
            let reads: Vec<_> =
                records.into_iter().map(|record| record.reload_blocks().boxed()).collect();
            match stream::iter(reads).buffered(RELOAD_CONCURRENCY).try_collect().boxed().await {
                Ok(reloaded) => {
                    let backlog = &mut self.state.lock().backlog;
                    backlog.restore_records(numbers.end, reloaded);
                    self.log.set_eviction_status(backlog.has_evicted_records());
                }
                Err(error) => {
                    tracing::error!(%error, "fencing the log, so that its peers' replicas are read");
                    return self.log.get_lease().fence();
                }
            }
            self.entry_due.notify_one();
        }
    }

    fn list_evicted_records(
        &self,
        state: &State,
        numbers: &Range<RecordNumber>,
    ) -> Vec<EvictedRecord> {
        let create_record = |(number, blocks)| {
            let replica = state.set.as_ref().and_then(|set| set.get_successor_replica(number));
            let replica = replica.or(state.own_replica.as_ref()).cloned();
            let replica = replica.expect("a set is kept until its acknowledged records are stored");
            EvictedRecord { log: self.log.get_id(), number, replica, blocks }
        };
        state.backlog.iterate_inline_blocks(numbers.clone()).map(create_record).collect()
    }

    /// Returns a view of the store that paces entries while the set acknowledges all commits, and that
    /// lowers the priority of an outage's backlog.
    pub fn create_paced_store(self: Arc<Self>) -> Store {
        let committer = self.clone();
        let store = self.log.store.override_priority(move || {
            committer.is_backlog_deferrable().then_some(Priority::Backlog)
        });
        let is_awaited = Arc::new(move || self.is_store_awaited());
        store.pace_uploads(PacingPolicy { max_duration: PACED_UPLOAD_DURATION, is_awaited })
    }

    fn is_backlog_deferrable(&self) -> bool {
        let State { backlog, set, .. } = &*self.state.lock();
        backlog.has_evicted_records()
            && set.as_ref().is_some_and(|set| !set.has_failed_member())
            && self.log.is_backlog_paced()
    }

    fn is_store_awaited(&self) -> bool {
        let (State { backlog, set, .. }, now) = (&*self.state.lock(), self.log.runtime.now());
        let is_slow = |set: &ActiveSet| {
            set.has_failed_member()
                || set.get_oldest_send_time().is_some_and(|time| now - time >= FALLBACK_DELAY)
        };
        set.as_ref().is_none_or(is_slow)
            || backlog.has_evicted_records()
            || *self.is_memory_needed.lock()
    }

    fn has_full_entry(&self, backlog: &Backlog) -> bool {
        let entry = backlog.get_next_entry();
        entry.is_some_and(|entry| entry.payload_bytes >= self.log.config.entry_bytes)
    }

    /// Returns the earliest time at which the next entry can be due, if there is one. It assumes
    /// that a message is sent at `now`, so that no commit has to wake the writer.
    fn get_entry_deadline(&self, now: Instant) -> Option<Instant> {
        let State { backlog, set, entry_delay, .. } = &*self.state.lock();
        let entry = backlog.get_next_entry()?;
        if !backlog.get_reload_range().is_empty() {
            self.reload_due.notify_one();
            return None;
        }
        let is_urgent = self.has_full_entry(backlog) || *self.is_memory_needed.lock();
        Some(match set {
            Some(set) if !is_urgent && !set.has_failed_member() => {
                let fallback_time = set.get_oldest_send_time().unwrap_or(now) + FALLBACK_DELAY;
                fallback_time.min(entry.created_at + entry_delay.get_duration())
            }
            _ => now,
        })
    }
}

impl EntryQueue for Committer {
    /// An entry has megabytes, and compressing them at once would delay the commits on that thread.
    const BYTES_PER_YIELD: u64 = 64 << 10;

    async fn wait_for_entry(&self) {
        let runtime = &self.log.runtime;
        loop {
            let now = runtime.now();
            match self.get_entry_deadline(now) {
                Some(deadline) if deadline <= now => return,
                Some(deadline) => {
                    runtime.timeout(deadline - now, self.entry_due.notified()).await.ok();
                }
                None => self.entry_due.notified().await,
            }
        }
    }

    fn take_entry(&self, number: EntryNumber) -> Option<(Vec<SourcedBatch>, RecordNumber)> {
        self.state.lock().backlog.take_entry(self.log.get_id(), number)
    }

    fn take_empty_entry(&self, number: EntryNumber) -> Option<RecordNumber> {
        self.state.lock().backlog.take_empty_entry(number)
    }

    fn mark_records_encoded(&self, end: RecordNumber) {
        self.state.lock().backlog.mark_records_encoded(end);
    }

    fn release_records(&self, end: RecordNumber) {
        let State { backlog, set, entry_delay, .. } = &mut *self.state.lock();
        if let Some(time) = backlog.get_oldest_append_time().filter(|_| backlog.get_start() < end) {
            entry_delay.record_stored_age(self.log.runtime.now() - time);
        }
        backlog.remove_stored_records(end);
        if let Some(set) = set {
            set.skip_stored_records(end);
            set.send_records(&self.log, backlog);
        }
        self.stored_end.update(|stored_end| *stored_end = end);
    }
}
