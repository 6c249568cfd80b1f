//! The replay state machine: every request from its arrival until it is no longer needed.
//!
//! Writes are numbered from 1 and retained until they are durable, so `writes` always holds the
//! numbers `durable + 1 ..= last`. The invariants are:
//!
//! - A write completes only after an owner has applied it, and a flush only after every write
//!   that arrived before it is durable.
//! - A link starts only if the owner's writes have this gateway's hash. The owner then ends all
//!   earlier links, so each write that it reports on this link is one of this gateway.
//! - While a write has no record in the ring, neither it nor a later one completes, and each of them
//!   is sent only once the ring has its hash.
//! - On each link, writes are sent in order and without a gap, from the owner's last applied one.
//! - On each link, no query is sent before the writes that were retained when the link opened.
//!   The server applies writes as it reads them, so a query sees every completed write.
//! - Later requests delay a request only by a bounded amount, so only the progress of earlier ones
//!   restarts its stall timeout.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use snapdisk_block::{BlockError, Completion, Output, Query, QueryKind, Write, WriteKind};
use snapdisk_format::manifest::{GatewayPosition, WriteHash};
use snapdisk_protocol::gateway::{Command, MAX_UNANSWERED_QUERY_COUNT, Progress, QueryId};
use snapdisk_runtime::Instant;

use crate::error::GatewayError;
use crate::write_chain::{WriteChain, WriteDigest};
use crate::write_ring::{EMPTY_WRITE_KIND, Record, WriteRing};

/// The ring releases the memory that it has not needed for this long.
const RELEASE_INTERVAL_TICKS: Tick = 5;

/// A detach waits this long for queries, whose clients may have gone.
const DETACH_QUERY_TIMEOUT_TICKS: Tick = 10;

/// Queries overtake earlier writes until they are this far ahead of an equal share of the link.
const MAX_OVERTAKING_BYTES: usize = 1 << 20;
/// The share of the link that a shorter request counts as.
const MIN_REQUEST_BYTES: usize = 4096;

/// With a memory pool, the limits of the payloads that are also in the ring, and of an empty ring.
const MAX_POOLED_DUPLICATED_BYTES: usize = 256 << 10;
const MAX_POOLED_EMPTY_RING_BYTES: u64 = 4 << 20;
/// With a memory pool, a flush follows each such fraction of the device's allowance.
const FLUSHES_PER_ALLOWANCE: u64 = 4;

/// Counts the intervals in which the process ran, so that a suspended host causes no timeout.
pub(crate) type Tick = u64;

struct RetainedWrite<C> {
    /// With a `record`, its payload is dropped once an owner has applied it, or at once in a backlog.
    write: Write,
    record: Option<Record>,
    completion: Option<C>,
    arrival: Tick,
}

struct PendingFlush<C> {
    write_number: u64,
    /// `None` for a flush that only frees the write buffer.
    completion: Option<C>,
    /// `completion` is that of a failed write.
    is_failed: bool,
    arrival: Tick,
}

struct PendingQuery<C> {
    query: Query,
    /// The last write that arrived before it.
    write_number: u64,
    completion: C,
    arrival: Tick,
}

/// The send progress of the current link.
#[derive(Default)]
struct LinkCursor {
    write_number: u64,
    /// The last write that this link's server has reported as applied.
    applied_number: u64,
    flushed_write_number: u64,
    next_query: QueryId,
    unanswered_query_count: usize,
    /// The last write of the replay, until `FinishReplay` is sent.
    replay_end: Option<u64>,
    last_replayed_number: u64,
    overtaking_bytes: usize,
    is_detach_sent: bool,
}

pub(crate) struct RequestQueue<C> {
    writes: VecDeque<RetainedWrite<C>>,
    durable: u64,
    chain: WriteChain,
    /// The last write that any owner has applied, or that an earlier process has left.
    acknowledged: u64,
    /// The last write that an owner has reported as applied, to this process or an earlier one.
    applied_number: u64,
    /// No write up to this one holds a completion. In `durable..=acknowledged`.
    completed: u64,
    /// In ascending order of write number, all above `durable`.
    flushes: VecDeque<PendingFlush<C>>,
    queries: BTreeMap<QueryId, PendingQuery<C>>,
    next_query: QueryId,
    /// The buffer share of the writes after the last flush. Always below `flush_threshold_bytes`.
    unflushed_bytes: usize,
    flush_threshold_bytes: usize,
    /// The payloads that are both in `writes` and in the ring.
    duplicated_bytes: usize,
    max_duplicated_bytes: usize,
    /// A larger ring returns its memory as soon as it is empty.
    max_empty_ring_bytes: u64,
    cursor: LinkCursor,
    tick: Tick,
    /// The earliest arrival of the requests that have made progress in this tick.
    progress_arrival: Option<Tick>,
    /// The last progress of a request that the oldest incomplete one may have waited for.
    progress_at: Tick,
    /// The last tick that followed or found a request, and the request count at that tick.
    last_activity: (Tick, u64),
    /// Since when a write has waited for the write buffer, without any of it becoming free.
    buffer_full_since: Option<Tick>,
    /// When the detach began. From then on, and after a failure, new requests fail.
    closed_at: Option<Tick>,
    /// The flushes and FUA writes of the clients.
    client_flush_count: u64,
    /// A heartbeat with `client_flush_count` precedes the next command.
    pub is_flush_report_due: bool,
    ring: Option<WriteRing>,
    /// The arrival of the last write. Before a handover, the last time at which the kernel device had
    /// no write. It outlasts the process, and lets an owner order the writes of the two gateways.
    write_time: Option<Instant>,
    /// The gateway has yet to take the attachment over, so a link carries only queries.
    pub is_incoming: bool,
    /// Every completed write is durable, so a flush still succeeds after the attachment's end.
    is_handed_over: bool,
}

impl<C: Completion> RequestQueue<C> {
    pub fn new(flush_threshold_bytes: usize) -> Self {
        Self {
            writes: VecDeque::new(),
            durable: 0,
            chain: WriteChain::default(),
            acknowledged: 0,
            applied_number: 0,
            completed: 0,
            flushes: VecDeque::new(),
            queries: BTreeMap::new(),
            next_query: 0,
            unflushed_bytes: 0,
            flush_threshold_bytes,
            duplicated_bytes: 0,
            max_duplicated_bytes: flush_threshold_bytes,
            max_empty_ring_bytes: u64::MAX,
            cursor: LinkCursor::default(),
            tick: 0,
            progress_arrival: None,
            progress_at: 0,
            last_activity: (0, 0),
            buffer_full_since: None,
            closed_at: None,
            client_flush_count: 0,
            is_flush_report_due: false,
            ring: None,
            write_time: None,
            is_incoming: false,
            is_handed_over: false,
        }
    }

    /// Bounds the memory that the charges of the writes do not cover.
    pub fn limit_uncharged_memory(&mut self) {
        self.max_duplicated_bytes = MAX_POOLED_DUPLICATED_BYTES;
        self.max_empty_ring_bytes = MAX_POOLED_EMPTY_RING_BYTES;
    }

    /// Makes an unused queue continue after `durable` and `writes`, which `ring` holds.
    pub fn set_ring(
        &mut self,
        mut ring: WriteRing,
        durable: u64,
        writes: Vec<(Write, Option<Record>)>,
    ) {
        self.chain = WriteChain::resume_chain(durable, ring.load_chain_base());
        for (write_number, (write, record)) in (durable + 1..).zip(&writes) {
            let payload = record.and_then(|record| ring.read_payload(record)).unwrap_or_default();
            let digest = WriteDigest::new(write.offset, write.kind, &payload);
            if record.is_some() {
                self.chain.append_write(digest);
            } else {
                self.chain.append_hashed_write(digest, ring.load_sent_hash(write_number));
                // A later write can wait for the spare word of this one.
                let (completion, is_failed, arrival) = (None, false, self.tick);
                self.flushes.push_back(PendingFlush {
                    write_number,
                    completion,
                    is_failed,
                    arrival,
                });
            }
        }
        let arrival = self.tick;
        let retain = |(write, record)| RetainedWrite { write, record, completion: None, arrival };
        self.writes.extend(writes.into_iter().map(retain));
        self.applied_number =
            ring.recover_applied_number(durable + self.writes.len() as u64).max(durable);
        self.write_time = ring.load_write_time();
        (self.ring, self.durable) = (Some(ring), durable);
        self.acknowledged = self.get_last_write_number();
        self.completed = self.acknowledged;
        self.flush_all_writes(None);
    }

    pub fn create_heartbeat(
        &self,
        exported_size_bytes: u64,
        is_idle: bool,
        write_idle_time: Option<Duration>,
    ) -> Command {
        let flush_count = Some(self.client_flush_count);
        Command::Heartbeat { exported_size_bytes, is_idle, write_idle_time, flush_count }
    }

    pub fn get_write_time(&self) -> Option<Instant> {
        self.write_time
    }

    pub fn record_write_time(&mut self, time: Instant) {
        self.write_time = Some(time);
        if let Some(ring) = &mut self.ring {
            ring.record_write_time(time);
        }
    }

    pub fn push_write(&mut self, mut write: Write, completion: C) {
        if self.closed_at.is_some() {
            return completion.complete(Err(BlockError::Io));
        }
        self.unflushed_bytes += write.permit.num_permits();
        let is_allowance_used = write.charge.as_ref().is_some_and(|charge| {
            self.unflushed_bytes as u64 >= charge.allowance_bytes / FLUSHES_PER_ALLOWANCE
        });
        let is_fua = write.is_fua;
        self.client_flush_count += u64::from(is_fua);
        let (write_completion, flush_completion) =
            if is_fua { (None, Some(completion)) } else { (Some(completion), None) };
        let arrival = self.tick;
        // Before it is sent, so that no later process gives its number to another write.
        let number = self.get_last_write_number() + 1;
        self.chain.append_write(WriteDigest::new(write.offset, write.kind, &write.payload));
        let record = self.ring.as_mut().and_then(|ring| ring.append_write(number, &write));
        if record.is_some() {
            if self.duplicated_bytes + write.payload.len() > self.max_duplicated_bytes {
                write.payload = Bytes::new();
            }
            self.duplicated_bytes += write.payload.len();
        }
        self.writes.push_back(RetainedWrite {
            write,
            record,
            completion: write_completion,
            arrival,
        });
        let is_unrecorded = self.ring.is_some() && record.is_none();
        if is_fua || is_unrecorded || self.unflushed_bytes >= self.flush_threshold_bytes {
            self.flush_all_writes(flush_completion);
        } else if is_allowance_used {
            self.flush_all_writes(None);
        }
    }

    /// Has no effect if a pending flush covers all writes.
    pub fn flush_unflushed_writes(&mut self) {
        if self.unflushed_bytes > 0 {
            self.flush_all_writes(None);
        }
    }

    pub fn push_flush(&mut self, completion: C) {
        if self.is_handed_over {
            return completion.complete(Ok(Output::Done));
        }
        if self.closed_at.is_some() {
            return completion.complete(Err(BlockError::Io));
        }
        self.client_flush_count += 1;
        self.flush_all_writes(Some(completion));
    }

    pub fn push_query(&mut self, query: Query, completion: C) {
        if self.closed_at.is_some() {
            return completion.complete(Err(BlockError::Io));
        }
        let write_number = self.get_last_write_number();
        let pending = PendingQuery { query, write_number, completion, arrival: self.tick };
        self.queries.insert(self.next_query, pending);
        self.next_query += 1;
    }

    /// Refuses new requests, and detaches once the queued ones are complete and durable.
    pub fn close(&mut self) {
        self.closed_at.get_or_insert(self.tick);
        self.flush_all_writes(None);
    }

    /// Returns true if the end of the attachment is expected, and loses nothing.
    pub fn is_drained(&self) -> bool {
        self.closed_at.is_some()
            && self.writes.is_empty()
            && (self.queries.is_empty() || self.has_abandoned_query())
    }

    /// Reports whether the detach has stopped waiting for a query, which fails at the attachment's end.
    pub fn has_abandoned_query(&self) -> bool {
        !self.queries.is_empty()
            && self.closed_at.is_some_and(|start| self.tick - start >= DETACH_QUERY_TIMEOUT_TICKS)
    }

    pub fn is_detach_sent(&self) -> bool {
        self.cursor.is_detach_sent
    }

    /// Reports whether an attachment that has ended at `end` has all completed writes of this gateway,
    /// and no write of a clone.
    pub fn is_complete_history(&self, end: GatewayPosition) -> bool {
        end.write_number >= self.applied_number
            && self.chain.verify_history(end.write_number, end.write_hash).is_ok()
    }

    /// Completes the requests that a handover at `end` has saved. Returns false if this gateway is a
    /// clone of its source.
    pub fn complete_handover(&mut self, end: GatewayPosition) -> bool {
        let progress =
            Progress { applied: end.write_number, durable: end.write_number, size_bytes: 0 };
        self.is_handed_over =
            self.is_complete_history(end) && self.apply_progress(&progress).is_ok();
        self.is_handed_over
    }

    /// Fails every queued and future request. No link may be used afterwards.
    pub fn fail(&mut self) {
        self.closed_at = Some(self.tick);
        let writes = self.writes.drain(..).filter_map(|write| write.completion);
        let flushes = self.flushes.drain(..).filter_map(|flush| flush.completion);
        let queries = std::mem::take(&mut self.queries).into_values().map(|query| query.completion);
        for completion in writes.chain(flushes).chain(queries) {
            completion.complete(Err(BlockError::Io));
        }
    }

    /// Starts sending on a new link, whose server reported `progress`. Returns the number of
    /// completed writes that this server lacks.
    pub fn start_link(
        &mut self,
        progress: &Progress,
        applied_hash: Option<WriteHash>,
    ) -> Result<u64, GatewayError> {
        // Only a program of format version 4 leaves such writes. The source may have replaced their data.
        if self.is_incoming && !self.writes.is_empty() {
            let cause = "it has unanswered writes from before the handover";
            return Err(GatewayError::InvalidState(cause.to_owned()));
        }
        if progress.applied < self.durable {
            return Err(GatewayError::WritesLost {
                applied: progress.applied,
                durable: self.durable,
            });
        }
        self.chain.verify_history(progress.applied, applied_hash)?;
        self.chain.rehash_writes(progress.applied);
        self.cursor = LinkCursor {
            write_number: progress.applied,
            replay_end: Some(self.get_last_write_number()),
            last_replayed_number: self.get_last_write_number(),
            ..LinkCursor::default()
        };
        self.apply_progress(progress)?;
        Ok(self.acknowledged - progress.applied)
    }

    /// Returns the next command for the current link, with its payload.
    pub fn take_command(&mut self) -> Option<(Command, Bytes)> {
        let command = if self.is_flush_due() {
            self.cursor.flushed_write_number = self.cursor.write_number;
            Command::Flush
        } else if self.cursor.replay_end.is_some_and(|end| self.cursor.write_number >= end) {
            self.cursor.replay_end = None;
            Command::FinishReplay
        } else if self.cursor.replay_end.is_none()
            && self.cursor.unanswered_query_count < MAX_UNANSWERED_QUERY_COUNT
            && let Some((&id, pending)) = self.queries.range(self.cursor.next_query..).next()
            && let is_overtaking = pending.write_number > self.cursor.write_number
            && (!is_overtaking || self.cursor.overtaking_bytes < MAX_OVERTAKING_BYTES)
        {
            if is_overtaking {
                let Query { kind, length, .. } = pending.query;
                let reply_bytes = if kind == QueryKind::Read { length as usize } else { 0 };
                self.cursor.overtaking_bytes += reply_bytes.max(MIN_REQUEST_BYTES);
            }
            self.cursor.next_query = id + 1;
            self.cursor.unanswered_query_count += 1;
            Command::Query { id, query: pending.query }
        } else if self.is_incoming {
            return None;
        } else if let Some(RetainedWrite { write, record, .. }) =
            self.writes.get((self.cursor.write_number - self.durable) as usize)
        {
            let number = self.cursor.write_number + 1;
            let hash = self.chain.get_hash(number);
            if self.ring.as_mut().is_some_and(|ring| !ring.try_record_sent_hash(number, hash)) {
                return None;
            }
            self.cursor.write_number = number;
            let hash = Some(hash);
            let command = Command::Write { number, offset: write.offset, kind: write.kind, hash };
            let payload = match (&self.ring, *record) {
                (Some(ring), Some(record))
                    if write.payload.is_empty() && write.kind == WriteKind::Data =>
                {
                    ring.read_payload(record).expect("a retained record is allocated")
                }
                _ => write.payload.clone(),
            };
            self.cursor.overtaking_bytes = match number == self.get_last_write_number() {
                true => 0,
                false => self
                    .cursor
                    .overtaking_bytes
                    .saturating_sub(payload.len().max(MIN_REQUEST_BYTES)),
            };
            return Some((command, payload));
        } else if self.is_drained() && !self.cursor.is_detach_sent {
            self.cursor.is_detach_sent = true;
            // The command can reach the server after a later process has accepted writes.
            if let Some(ring) = &mut self.ring {
                ring.record_detach();
            }
            Command::Detach
        } else {
            return None;
        };
        Some((command, Bytes::new()))
    }

    /// Completes the writes and flushes that `progress` covers, and frees the durable writes.
    pub fn apply_progress(&mut self, progress: &Progress) -> Result<(), GatewayError> {
        let &Progress { applied, durable, .. } = progress;
        let last = self.get_last_write_number();
        if applied > last || durable > applied {
            return Err(GatewayError::InvalidProgress { applied, durable, last });
        }
        if applied > self.applied_number {
            self.applied_number = applied;
            if let Some(ring) = &mut self.ring {
                ring.record_applied_number(applied);
            }
        }
        self.cursor.applied_number = applied;
        // On a server of format version 3, the backlog of an earlier link can overtake this link.
        self.cursor.write_number = self.cursor.write_number.max(applied);
        for (previous, current) in [(self.acknowledged, applied), (self.durable, durable)] {
            if current > previous {
                let arrival = self.writes[(previous - self.durable) as usize].arrival;
                // Every request waits for the replay.
                self.record_progress(if previous < self.cursor.last_replayed_number {
                    0
                } else {
                    arrival
                });
            }
        }
        while self.acknowledged < applied {
            let index = (self.acknowledged - self.durable) as usize;
            let retained = &mut self.writes[index];
            if retained.record.is_some() {
                self.duplicated_bytes -= std::mem::take(&mut retained.write.payload).len();
            }
            self.acknowledged += 1;
        }
        if durable > self.durable {
            let durable_count = (durable - self.durable) as usize;
            (self.durable, self.buffer_full_since) = (durable, None);
            self.chain.free_writes(durable);
            if let Some(ring) = &mut self.ring {
                let first_retained =
                    self.writes.range(durable_count..).find_map(|write| write.record);
                ring.free_writes(durable, self.chain.get_hash(durable), first_retained);
                if first_retained.is_none() {
                    ring.shrink_empty_ring(self.max_empty_ring_bytes);
                }
            }
            self.writes.drain(..durable_count).for_each(|write| complete_request(write.completion));
            self.completed = self.completed.max(durable);
        }
        let last_resumable = self.get_first_unrecorded_number().map_or(last, |number| number - 1);
        while self.completed < self.acknowledged.min(last_resumable) {
            complete_request(
                self.writes[(self.completed - self.durable) as usize].completion.take(),
            );
            self.completed += 1;
        }
        while let Some(flush) = self.flushes.pop_front_if(|flush| flush.write_number <= durable) {
            match flush.completion {
                Some(completion) if flush.is_failed => completion.complete(Err(BlockError::Io)),
                completion => complete_request(completion),
            }
        }
        if self.writes.is_empty() {
            self.unflushed_bytes = 0;
        }
        Ok(())
    }

    /// Replaces a write that the owner cannot apply by an empty one. It fails once that is durable, so
    /// that no resume sends its record afterwards. Returns false for a write that may have completed,
    /// which must be kept. The current link must not be used afterwards.
    pub fn fail_write(&mut self, number: u64) -> bool {
        if number <= self.applied_number || number > self.get_last_write_number() {
            return false;
        }
        let RetainedWrite { write, record, completion, arrival } =
            &mut self.writes[(number - self.durable - 1) as usize];
        if let Some((ring, record)) = self.ring.as_mut().zip(*record) {
            ring.record_failure(record);
            self.duplicated_bytes -= write.payload.len();
        }
        (write.offset, write.kind, write.payload) = (0, EMPTY_WRITE_KIND, Bytes::new());
        self.chain.replace_write(number, WriteDigest::new(0, EMPTY_WRITE_KIND, &[]));
        let index = self.flushes.partition_point(|flush| flush.write_number < number);
        if write.is_fua {
            // Its flush was queued with it, and so precedes any other of this number.
            self.flushes[index].is_failed = true;
        } else {
            let (completion, arrival) = (completion.take(), *arrival);
            self.flushes.insert(
                index,
                PendingFlush { write_number: number, completion, is_failed: true, arrival },
            );
        }
        true
    }

    /// Removes an answered query, for the caller to complete.
    pub fn take_query(&mut self, id: QueryId) -> Option<(Query, C)> {
        let pending = self.queries.remove(&id)?;
        self.cursor.unanswered_query_count = self.cursor.unanswered_query_count.saturating_sub(1);
        self.record_progress(pending.arrival);
        Some((pending.query, pending.completion))
    }

    /// A write that waits for the write buffer or the handover is not in the queue, but is an incomplete request.
    pub fn set_buffer_full(&mut self, has_waiter: bool) {
        self.buffer_full_since = has_waiter.then(|| self.buffer_full_since.unwrap_or(self.tick));
    }

    /// Advances the clock, and returns the age of the oldest incomplete request of a client.
    pub fn advance_tick(&mut self) -> Tick {
        self.tick += 1;
        if self.is_active() {
            self.last_activity = (self.tick, self.count_requests());
        }
        if self.tick.is_multiple_of(RELEASE_INTERVAL_TICKS)
            && let Some(ring) = &mut self.ring
        {
            ring.release_memory();
        }
        let write = self.writes.get((self.completed - self.durable) as usize);
        let arrivals = [
            write.map(|write| write.arrival),
            self.flushes.iter().find(|flush| flush.completion.is_some()).map(|flush| flush.arrival),
            self.queries.values().next().map(|query| query.arrival),
            self.buffer_full_since,
            self.closed_at,
        ];
        let oldest_arrival = arrivals.into_iter().flatten().min().unwrap_or(self.tick);
        if self.progress_arrival.take().is_some_and(|arrival| arrival <= oldest_arrival) {
            self.progress_at = self.tick - 1;
        }
        self.tick - oldest_arrival
    }

    /// Returns the time since the oldest incomplete request, or an earlier one, has made progress.
    pub fn count_ticks_since_progress(&self) -> Tick {
        self.tick - self.progress_at
    }

    /// Returns the time for which the queue has held no request and no write.
    pub fn count_idle_ticks(&self) -> Tick {
        if self.is_active() { 0 } else { self.tick - self.last_activity.0 }
    }

    fn is_active(&self) -> bool {
        self.count_requests() != self.last_activity.1
            || !self.writes.is_empty()
            || !self.queries.is_empty()
            || self.buffer_full_since.or(self.closed_at).is_some()
    }

    fn count_requests(&self) -> u64 {
        self.get_last_write_number() + self.next_query
    }

    fn record_progress(&mut self, arrival: Tick) {
        self.progress_arrival = Some(self.progress_arrival.unwrap_or(arrival).min(arrival));
    }

    pub fn count_retained_bytes(&self) -> u64 {
        let get_bytes = |retained: &RetainedWrite<C>| match retained.record {
            Some(record) => record.payload_bytes.into(),
            None => retained.write.payload.len() as u64,
        };
        self.writes.iter().map(get_bytes).sum()
    }

    pub fn get_last_write_number(&self) -> u64 {
        self.durable + self.writes.len() as u64
    }

    /// Returns the first retained write that the latest link's server lacks.
    pub fn get_first_unapplied_number(&self) -> Option<u64> {
        let number = self.cursor.applied_number.max(self.durable) + 1;
        (number <= self.get_last_write_number()).then_some(number)
    }

    pub fn get_first_query_id(&self) -> Option<QueryId> {
        self.queries.keys().next().copied()
    }

    pub fn get_first_unrecorded_number(&self) -> Option<u64> {
        // A failure empties `writes`, but not the ring.
        self.ring.as_ref()?.get_first_unrecorded_number().filter(|_| !self.writes.is_empty())
    }

    pub fn flush_all_writes(&mut self, completion: Option<C>) {
        self.unflushed_bytes = 0;
        if self.writes.is_empty() {
            complete_request(completion);
        } else {
            let write_number = self.get_last_write_number();
            self.flushes.push_back(PendingFlush {
                write_number,
                completion,
                is_failed: false,
                arrival: self.tick,
            });
        }
    }

    /// A flush is due once its writes are sent, unless a sent flush already covers them.
    fn is_flush_due(&self) -> bool {
        let cursor = &self.cursor;
        let index =
            self.flushes.partition_point(|flush| flush.write_number <= cursor.flushed_write_number);
        self.flushes.get(index).is_some_and(|flush| flush.write_number <= cursor.write_number)
    }
}

fn complete_request(completion: Option<impl Completion>) {
    if let Some(completion) = completion {
        completion.complete(Ok(Output::Done));
    }
}

#[cfg(test)]
mod tests;
