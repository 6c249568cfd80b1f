//! The replay state machine: every request from its arrival until it is no longer needed.
//!
//! Writes are numbered from 1 and retained until they are durable, so `writes` always holds the
//! numbers `durable + 1 ..= last`. The invariants are:
//!
//! - A write completes only after an owner has applied it, and a flush only after every write
//!   that arrived before it is durable.
//! - On each link, writes are sent in order and without a gap, from the owner's last applied one.
//! - On each link, no query is sent before the writes that were retained when the link opened.
//!   The server applies writes as it reads them, so a query sees every completed write.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use snapdisk_block::{BlockError, Completion, Output, Query, Write};
use snapdisk_protocol::gateway::{Command, Progress, QueryId};

use crate::error::GatewayError;
use crate::write_ring::{Record, WriteRing};

/// The ring releases the memory that it has not needed for this long.
const RELEASE_INTERVAL_TICKS: Tick = 5;

/// Counts the intervals in which the process ran, so that a suspended host causes no timeout.
pub(crate) type Tick = u64;

struct RetainedWrite<C> {
    /// With a `record`, its payload is dropped once an owner has applied it.
    write: Write,
    record: Option<Record>,
    completion: Option<C>,
    arrival: Tick,
}

struct PendingFlush<C> {
    write_number: u64,
    /// `None` for a flush that only frees the write buffer.
    completion: Option<C>,
    arrival: Tick,
}

struct PendingQuery<C> {
    query: Query,
    completion: C,
    arrival: Tick,
}

/// The send progress of the current link.
#[derive(Default)]
struct LinkCursor {
    write_number: u64,
    flushed_write_number: u64,
    next_query: QueryId,
    /// The last write of the replay, until `FinishReplay` is sent.
    replay_end: Option<u64>,
    is_detach_sent: bool,
}

pub(crate) struct RequestQueue<C> {
    writes: VecDeque<RetainedWrite<C>>,
    durable: u64,
    /// The last write that any owner has applied.
    acknowledged: u64,
    /// In ascending order of write number, all above `durable`.
    flushes: VecDeque<PendingFlush<C>>,
    queries: BTreeMap<QueryId, PendingQuery<C>>,
    next_query: QueryId,
    /// The buffer share of the writes after the last flush. Always below `flush_threshold_bytes`.
    unflushed_bytes: usize,
    flush_threshold_bytes: usize,
    cursor: LinkCursor,
    tick: Tick,
    /// When the detach began. From then on, and after a failure, new requests fail.
    closed_at: Option<Tick>,
    ring: Option<WriteRing>,
}

impl<C: Completion> RequestQueue<C> {
    pub fn new(flush_threshold_bytes: usize) -> Self {
        Self {
            writes: VecDeque::new(),
            durable: 0,
            acknowledged: 0,
            flushes: VecDeque::new(),
            queries: BTreeMap::new(),
            next_query: 0,
            unflushed_bytes: 0,
            flush_threshold_bytes,
            cursor: LinkCursor::default(),
            tick: 0,
            closed_at: None,
            ring: None,
        }
    }

    /// Makes an unused queue continue after `durable` and `writes`, which `ring` holds.
    pub fn set_ring(&mut self, ring: WriteRing, durable: u64, writes: Vec<(Write, Record)>) {
        let arrival = self.tick;
        let retain = |(write, record)| RetainedWrite {
            write,
            record: Some(record),
            completion: None,
            arrival,
        };
        self.writes.extend(writes.into_iter().map(retain));
        (self.ring, self.durable) = (Some(ring), durable);
        self.acknowledged = self.get_last_write_number();
        self.flush_all_writes(None);
    }

    pub fn push_write(&mut self, write: Write, completion: C) {
        if self.closed_at.is_some() {
            return completion.complete(Err(BlockError::Io));
        }
        self.unflushed_bytes += write.permit.num_permits();
        let is_fua = write.is_fua;
        let (write_completion, flush_completion) =
            if is_fua { (None, Some(completion)) } else { (Some(completion), None) };
        let arrival = self.tick;
        // Before it is sent, so that no later process gives its number to another write.
        let number = self.get_last_write_number() + 1;
        let record = self.ring.as_mut().and_then(|ring| ring.append_write(number, &write));
        self.writes.push_back(RetainedWrite {
            write,
            record,
            completion: write_completion,
            arrival,
        });
        if is_fua || self.unflushed_bytes >= self.flush_threshold_bytes {
            self.flush_all_writes(flush_completion);
        }
    }

    pub fn push_flush(&mut self, completion: C) {
        if self.closed_at.is_some() {
            return completion.complete(Err(BlockError::Io));
        }
        self.flush_all_writes(Some(completion));
    }

    pub fn push_query(&mut self, query: Query, completion: C) {
        if self.closed_at.is_some() {
            return completion.complete(Err(BlockError::Io));
        }
        let pending = PendingQuery { query, completion, arrival: self.tick };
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
        self.closed_at.is_some() && self.writes.is_empty() && self.queries.is_empty()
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
    pub fn start_link(&mut self, progress: &Progress) -> Result<u64, GatewayError> {
        if progress.applied < self.durable {
            return Err(GatewayError::WritesLost {
                applied: progress.applied,
                durable: self.durable,
            });
        }
        let replay_end = Some(self.get_last_write_number());
        self.cursor =
            LinkCursor { write_number: progress.applied, replay_end, ..LinkCursor::default() };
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
            && let Some((&id, pending)) = self.queries.range(self.cursor.next_query..).next()
        {
            self.cursor.next_query = id + 1;
            Command::Query { id, query: pending.query }
        } else if let Some(RetainedWrite { write, record, .. }) =
            self.writes.get((self.cursor.write_number - self.durable) as usize)
        {
            self.cursor.write_number += 1;
            let number = self.cursor.write_number;
            let command = Command::Write { number, offset: write.offset, kind: write.kind };
            let payload = match (&self.ring, *record) {
                (Some(ring), Some(record)) if number <= self.acknowledged => {
                    ring.read_payload(record).expect("a retained record is allocated")
                }
                _ => write.payload.clone(),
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
        // The backlog of an earlier link to the same server can overtake this link.
        self.cursor.write_number = self.cursor.write_number.max(applied);
        while self.acknowledged < applied {
            let index = (self.acknowledged - self.durable) as usize;
            let retained = &mut self.writes[index];
            complete_request(retained.completion.take());
            if retained.record.is_some() {
                retained.write.payload = Bytes::new();
            }
            self.acknowledged += 1;
        }
        if durable > self.durable {
            self.writes.drain(..(durable - self.durable) as usize);
            self.durable = durable;
            if let Some(ring) = &mut self.ring {
                ring.free_writes(durable, self.writes.iter().find_map(|write| write.record));
            }
        }
        while let Some(flush) = self.flushes.pop_front_if(|flush| flush.write_number <= durable) {
            complete_request(flush.completion);
        }
        if self.writes.is_empty() {
            self.unflushed_bytes = 0;
        }
        Ok(())
    }

    /// Removes an answered query, for the caller to complete.
    pub fn take_query(&mut self, id: QueryId) -> Option<(Query, C)> {
        self.queries.remove(&id).map(|pending| (pending.query, pending.completion))
    }

    /// Advances the clock, and returns the age of the oldest incomplete request.
    pub fn advance_tick(&mut self) -> Tick {
        self.tick += 1;
        if self.tick.is_multiple_of(RELEASE_INTERVAL_TICKS)
            && let Some(ring) = &mut self.ring
        {
            ring.release_memory();
        }
        let write = self.writes.get((self.acknowledged - self.durable) as usize);
        let arrivals = [
            write.map(|write| write.arrival),
            self.flushes.front().map(|flush| flush.arrival),
            self.queries.values().next().map(|query| query.arrival),
            self.closed_at,
        ];
        arrivals.into_iter().flatten().min().map_or(0, |arrival| self.tick - arrival)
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

    pub fn has_unrecorded_writes(&self) -> bool {
        self.writes.iter().any(|write| write.record.is_none())
    }

    pub fn flush_all_writes(&mut self, completion: Option<C>) {
        self.unflushed_bytes = 0;
        if self.writes.is_empty() {
            complete_request(completion);
        } else {
            let write_number = self.get_last_write_number();
            self.flushes.push_back(PendingFlush { write_number, completion, arrival: self.tick });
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
