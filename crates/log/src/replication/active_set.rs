//! The stream of records to the members of a confirmed replica set.
//!
//! While that set is being replaced, a takeover may find either it or its successor. So each record,
//! grant and confirmation then needs the members of both. See `models/set-changes.pml`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_format::RecordNumber;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::replication::{ReplicaSet, create_record_builder, finish_record};
use snapdisk_replica::{MAX_RECORD_BYTES, ReplicaStream};
use snapdisk_runtime::{Instant, Runtime, Stage};

use super::backlog::Backlog;
use super::peer_lag::{PeerLag, PeerProgress};
use crate::handle::Log;
use crate::interface::LogBatch;
use crate::ownership::RoundNumber;
use crate::quorums::Quorums;

/// Streaming pauses while any member has this much that is neither fsynced nor trimmed.
const WINDOW_BYTES: usize = 16 << 20;
/// A larger batch pauses the stream until it is stored. A write of the maximum size is smaller, and
/// the rest of a record is for the layout and the checksums.
const MAX_STREAMED_BATCH_BYTES: u64 = MAX_RECORD_BYTES as u64 * 9 / 10;
/// A member is faulty if it has acknowledged none of the records of a period of this length.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct ActiveSet {
    pub description: ReplicaSet,
    successor: Option<Successor>,
    /// In the order of `description.members`, and then in that of the successor's.
    members: Vec<Member>,
    quorums: Quorums,
    /// The next record to send, or `None` before the first.
    streamed_end: Option<RecordNumber>,
    /// Each record that a member has not acknowledged, with the time at which it was sent.
    send_times: VecDeque<(RecordNumber, Instant)>,
    /// The confirmation whose heartbeats are in flight.
    pending_round: Option<RoundNumber>,
    peer_lag: PeerLag,
}

struct Successor {
    description: ReplicaSet,
    /// Its members lack all earlier records.
    first_record: RecordNumber,
}

struct Member {
    stream: Arc<ReplicaStream>,
    /// The first record of a stream trims all earlier ones, and no trim may precede it.
    has_first_record: bool,
    /// The member has reported that each earlier record is fsynced, or trimmed.
    acknowledged_end: RecordNumber,
    /// A grant with at least this expiry confirms `pending_round`.
    confirming_expiry: Instant,
}

impl Member {
    /// `record` is `None` if it was stored while the window was full.
    fn send_record(&mut self, number: RecordNumber, record: Option<Bytes>) {
        if record.is_none() {
            // A stream skips a trimmed record.
            self.stream.trim(RecordNumber(number.0 + 1));
        }
        self.stream.append(number, record.unwrap_or_default());
        self.has_first_record = true;
    }
}

impl ActiveSet {
    pub fn new(description: ReplicaSet, streams: Vec<ReplicaStream>) -> Self {
        let create_member = |stream| Member {
            stream: Arc::new(stream),
            has_first_record: false,
            acknowledged_end: RecordNumber(0),
            confirming_expiry: Instant::default(),
        };
        let members = streams.into_iter().map(create_member).collect();
        Self {
            quorums: Quorums::new(description.members.len()),
            peer_lag: PeerLag::new(description.members.len() - 1),
            description,
            successor: None,
            members,
            streamed_end: None,
            send_times: VecDeque::new(),
            pending_round: None,
        }
    }

    pub fn get_own_replica(&self) -> &Arc<ReplicaStream> {
        &self.members[0].stream
    }

    /// Returns the owner's replica in the successor, if that is sent record `number`.
    pub fn get_successor_replica(&self, number: RecordNumber) -> Option<&Arc<ReplicaStream>> {
        self.successor.as_ref().filter(|successor| successor.first_record <= number)?;
        Some(&self.members[self.description.members.len()].stream)
    }

    /// Returns the index that the other methods use for the member `index` of the set with `version`.
    pub fn find_member_index(&self, version: u64, index: usize) -> Option<usize> {
        if version == self.description.version {
            return Some(index);
        }
        self.successor.as_ref().filter(|successor| successor.description.version == version)?;
        Some(self.description.members.len() + index)
    }

    /// Adds the members of `set`, and sends them each record that is not acknowledged. Returns the
    /// end of the records that they lack, which must be stored before anything names `set`.
    pub fn add_successor(&mut self, mut set: Self, log: &Log, backlog: &Backlog) -> RecordNumber {
        let streamed_end = self.streamed_end.unwrap_or_default();
        let first_record = log.get_positions().acknowledged.min(streamed_end);
        set.members.iter_mut().for_each(|member| member.acknowledged_end = first_record);
        for number in (first_record.0..streamed_end.0).map(RecordNumber) {
            let record = backlog.get_batch(number).map(|batch| encode_record(log, batch));
            set.members.iter_mut().for_each(|member| member.send_record(number, record.clone()));
        }
        self.members.append(&mut set.members);
        self.quorums = Quorums::new(self.members.len());
        let successor = Successor { description: set.description, first_record };
        assert!(self.successor.replace(successor).is_none(), "the set already has a successor");
        first_record
    }

    /// Keeps only the successor's members. Returns the streams of the others.
    pub fn promote_successor(&mut self) -> Vec<Arc<ReplicaStream>> {
        let successor = self.successor.take().expect("a successor was added");
        let previous = std::mem::replace(&mut self.description, successor.description);
        let streams = self.members.drain(..previous.members.len()).map(|it| it.stream).collect();
        self.quorums = Quorums::new(self.members.len());
        self.peer_lag = PeerLag::new(self.members.len() - 1);
        streams
    }

    pub fn has_failed_member(&self) -> bool {
        self.members.iter().any(|member| member.stream.is_failed())
    }

    /// Returns the time until which a quorum has granted the owner a lease.
    pub fn get_grant_expiry(&self) -> Instant {
        let expiries = self.members.iter().map(|member| member.stream.get_grant_expiry());
        self.quorums.find_grant_expiry(expiries)
    }

    /// Confirms the pending round if a quorum has granted it, and then starts a requested one.
    pub fn advance_confirmation(&mut self, log: &Log) {
        let has_granted =
            |member: &Member| member.stream.get_grant_expiry() >= member.confirming_expiry;
        let answer_count = self.members.iter().filter(|member| has_granted(member)).count();
        let rounds = &log.ownership.replica_rounds;
        if let Some(round) = self.pending_round.take_if(|_| self.quorums.is_confirmed(answer_count))
        {
            rounds.confirm_round(round);
        }
        if self.pending_round.is_none() && rounds.has_request() {
            self.pending_round = Some(rounds.start_round());
            for member in &mut self.members {
                member.confirming_expiry = member.stream.request_grant(log.runtime.now());
            }
        }
    }

    /// Returns when the oldest record that a member has not acknowledged was sent.
    pub fn get_oldest_send_time(&self) -> Option<Instant> {
        self.send_times.front().map(|&(_, sent_at)| sent_at)
    }

    /// Returns the servers that have failed or stalled. Records sent after `cutoff` do not count.
    /// One missing acknowledgement proves nothing: a record can be trimmed before its fsync.
    pub fn list_faulty_servers(&self, cutoff: Instant) -> Vec<String> {
        let overdue_count = self.send_times.partition_point(|&(_, sent_at)| sent_at <= cutoff);
        let is_faulty = |member: &Member| {
            let index =
                self.send_times.partition_point(|&(number, _)| number < member.acknowledged_end);
            let is_late = index < overdue_count
                && self.send_times[overdue_count - 1].1 - self.send_times[index].1
                    >= MEMBER_TIMEOUT;
            is_late || member.stream.is_failed()
        };
        (self.members.iter().zip(&self.description.members))
            .filter(|(member, _)| is_faulty(member))
            .map(|(_, description)| description.server.name.clone())
            .collect()
    }

    /// Returns whether a peer owes a response, and so needs a further sample.
    pub fn sample_peer_lag(&mut self, elapsed: Duration) -> bool {
        let peers = &self.members[1..self.description.members.len()];
        let requested_expiry =
            peers.iter().map(|peer| peer.confirming_expiry).min().unwrap_or_default();
        let get_progress = |peer: &Member| PeerProgress {
            acknowledged_end: peer.acknowledged_end,
            grant_expiry: peer.stream.get_grant_expiry().min(requested_expiry),
        };
        self.peer_lag.record_sample(peers.iter().map(get_progress), elapsed);
        peers.iter().any(|peer| {
            peer.stream.get_queued_bytes() > 0 || peer.stream.get_grant_expiry() < requested_expiry
        })
    }

    /// Returns the peers whose latency is an outlier.
    pub fn list_slow_peers(&self) -> Vec<Incarnation> {
        let indexes = self.peer_lag.list_outliers().into_iter();
        indexes.map(|index| self.description.members[index + 1].server.clone()).collect()
    }

    /// Sends the records that the set lacks, as far as the window allows.
    pub fn send_records(&mut self, log: &Log, backlog: &mut Backlog) {
        // A new set starts with all unstored records, since a tail must continue the entries.
        let mut number = self.streamed_end.unwrap_or(backlog.get_start());
        while number < backlog.get_end()
            && self.members.iter().all(|member| member.stream.get_queued_bytes() < WINDOW_BYTES)
        {
            let batch = backlog.get_batch(number);
            if batch.is_some_and(|batch| batch.get_inline_bytes() > MAX_STREAMED_BATCH_BYTES) {
                return;
            }
            let record = batch.map(|batch| encode_record(log, batch));
            if record.is_some() {
                self.send_times.push_back((number, log.runtime.now()));
            }
            // The owner's replica is last, since the peers have the longer path.
            for member in self.members.iter_mut().rev() {
                member.send_record(number, record.clone());
            }
            record.into_iter().for_each(|record| backlog.retain_record(number, record));
            number.0 += 1;
            self.streamed_end = Some(number);
        }
    }

    /// Records the latency of the records below `end` that a member has not acknowledged before.
    pub fn record_latencies(&self, runtime: &Runtime, index: usize, end: RecordNumber) {
        let is_own = index == 0 || index == self.description.members.len();
        let stage = if is_own { Stage::OwnReplica } else { Stage::PeerReplica };
        let previous_end = self.members[index].acknowledged_end;
        let first = self.send_times.partition_point(|&(number, _)| number < previous_end);
        let records = self.send_times.range(first..).take_while(|(number, _)| *number < end);
        records.for_each(|&(_, sent_at)| runtime.record_stage(stage, sent_at));
    }

    pub fn record_acknowledgement(&mut self, index: usize, end: RecordNumber) {
        let member = &mut self.members[index];
        member.acknowledged_end = member.acknowledged_end.max(end);
    }

    /// Returns the end of the committed records.
    pub fn advance_committed_end(&mut self) -> RecordNumber {
        let ends = self.members.iter().map(|member| member.acknowledged_end);
        let committed_end = self.quorums.find_committed_end(ends);
        while self.send_times.pop_front_if(|(number, _)| *number < committed_end).is_some() {}
        committed_end
    }

    /// The log state proves the entries of the records below `end`. Until then members keep stored
    /// records, since a takeover would not notice the loss of the last entries and their copies.
    pub fn trim_records(&self, end: RecordNumber) {
        self.members.iter().for_each(|member| self.trim_member(member, end));
    }

    /// Lets each member that lags behind the store catch up.
    pub fn skip_stored_records(&self, stored_end: RecordNumber) {
        let members = self.members.iter().filter(|member| member.acknowledged_end < stored_end);
        members.for_each(|member| self.trim_member(member, stored_end));
    }

    fn trim_member(&self, member: &Member, end: RecordNumber) {
        if let Some(streamed_end) = self.streamed_end.filter(|_| member.has_first_record) {
            member.stream.trim(end.min(streamed_end));
        }
    }
}

fn encode_record(log: &Log, batch: &LogBatch) -> Bytes {
    let capacity = batch.get_inline_bytes() as usize;
    let mut builder =
        create_record_builder(log.get_id(), capacity, log.config.is_compression_enabled);
    let record = batch.create_record(&mut builder);
    finish_record(builder, vec![record])
}
