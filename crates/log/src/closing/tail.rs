//! Sealing the replicas of a revoked log, and uploading the records of one of them as its tail.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::log::{EntryMetadata, EntrySummary, convert_to_milliseconds, encode_seal};
use snapdisk_format::replication::{ReplicaMember, ReplicaSet, Replication, Tail, copy_record};
use snapdisk_format::{EntryNumber, LogId, ObjectId, RecordNumber, keys};
use snapdisk_records::ObjectError;
use snapdisk_replica::GRANT_DURATION;
use snapdisk_runtime::{Runtime, add_max_clock_drift};
use snapdisk_store::{PutOutcome, Store};

use crate::quorums::{Quorums, SealOutcome};

/// An entry of a tail ends with the record that reaches this size.
const TAIL_ENTRY_BYTES: usize = 1 << 20;
const MAX_CONCURRENT_UPLOADS: usize = 16;

/// Reaches the members of a replica set.
pub trait ReplicaSealer: Sync {
    type Reader: RecordReader;

    /// The caller has read a closed state of the log, so its tail is stored.
    const IS_LOG_CLOSED: bool = false;

    /// Ends the acknowledgements and the grant renewals of a replica. Makes one attempt, which ends
    /// if it makes no progress. Returns `None` if the member does not have the replica.
    fn seal_replica(
        &self,
        member: &ReplicaMember,
    ) -> impl Future<Output = Result<Option<ReplicaCopy<Self::Reader>>, MemberFailure>> + Send;
}

pub trait RecordReader: Send {
    /// Returns `None` after the last record.
    fn read_next_record(
        &mut self,
    ) -> impl Future<Output = Result<Option<Bytes>, MemberFailure>> + Send;
}

/// The content of a sealed replica.
pub struct ReplicaCopy<R> {
    pub condition: CopyCondition,
    /// The number after that of the last record.
    pub end: RecordNumber,
    /// The member's last grant may last this long. Zero unless the copy is complete.
    pub remaining_grant: Duration,
    pub reader: R,
}

/// In ascending order of trust.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CopyCondition {
    /// Known to lack records.
    Damaged,
    /// Read from a disk that may have been rolled back.
    Restarted,
    /// Held by the process that created it, so it has every acknowledged record.
    Complete,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct MemberFailure(pub String);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CloseError {
    #[error(
        "saved writes may exist only on the replica disks of {}; start these servers with their \
         replica directories, or run `snapdisk declare-lost`",
        .0.join(", ")
    )]
    AwaitingServers(Vec<String>),
    #[error(transparent)]
    Object(#[from] ObjectError),
}

impl CloseError {
    fn from_members<'a>(
        set: &ReplicaSet,
        members: impl IntoIterator<Item = &'a ReplicaMember>,
    ) -> Self {
        let mut labels = Vec::from_iter(members.into_iter().map(|member| set.get_label(member)));
        labels.sort_unstable();
        Self::AwaitingServers(labels)
    }
}

/// Records that a complete tail of `log` is stored, for the case that its closed state is damaged.
pub(crate) async fn create_tail_marker(store: &Store, log: LogId) -> Result<(), ObjectError> {
    let key = keys::get_tail_marker_key(log);
    Ok(store.create_immutable(&key, encode_seal(&key)).await?)
}

/// Returns an uploaded tail. `replication` must be from a state that is no longer `Open`.
pub(crate) async fn recover_tail<S: ReplicaSealer>(
    runtime: &Runtime,
    store: &Store,
    sealer: &S,
    log: LogId,
    replication: &Replication,
    is_state_rebuilt: bool,
) -> Result<Tail, CloseError> {
    // The replay of a rebuilt log reads all of its tails. A member that lacks its replica does not
    // prove an earlier close, since its disk may be new.
    if is_state_rebuilt && (S::IS_LOG_CLOSED || has_tail_marker(store, log).await?) {
        let remaining_grant_milliseconds =
            convert_to_milliseconds(add_max_clock_drift(GRANT_DURATION));
        return Ok(Tail { remaining_grant_milliseconds, ..Tail::new(runtime.random_u64()) });
    }
    let (set, members) = (&replication.set, &replication.set.members);
    let quorums = Quorums::new(members.len());
    let mut responses = FuturesUnordered::new();
    for (index, member) in members.iter().enumerate() {
        responses.push(async move { (index, sealer.seal_replica(member).await) });
    }
    let (mut outcomes, mut copies) = (vec![SealOutcome::NoResponse; members.len()], Vec::new());
    loop {
        while !quorums.is_covered_by_complete_copies(&outcomes)
            && let Some((index, response)) = responses.next().await
        {
            match response {
                Ok(Some(copy)) => {
                    outcomes[index] = classify_copy(copy.condition);
                    copies.push((index, copy));
                }
                Ok(None) => {
                    runtime.mark_coverage("sealed_replica_unknown");
                    outcomes[index] = SealOutcome::NoIntactCopy;
                }
                Err(error) => {
                    let server = &members[index].server.name;
                    tracing::debug!(%log, server, %error, "cannot seal a replica");
                }
            }
        }
        let awaited =
            quorums.list_awaited_members(&outcomes, |it| replication.is_lost(&members[it]));
        if !awaited.is_empty() {
            return Err(CloseError::from_members(set, awaited.iter().map(|&it| &members[it])));
        }
        let is_lossy = quorums.is_lossy(&outcomes);
        let is_covered = quorums.is_covered_by_complete_copies(&outcomes);
        let is_complete = |copy: &ReplicaCopy<_>| copy.condition == CopyCondition::Complete;
        let grants = copies.iter().filter(|it| is_complete(&it.1)).map(|it| it.1.remaining_grant);
        let remaining_grant_milliseconds =
            convert_to_milliseconds(grants.max().unwrap_or_default());
        copies.sort_by_key(|(_, copy)| (is_covered && is_complete(copy), copy.end, copy.condition));
        let Some((index, copy)) = copies.pop() else {
            return Ok(Tail { is_lossy, ..Tail::new(runtime.random_u64()) });
        };
        let (member, is_sole_response) = (&members[index], is_covered && copies.is_empty());
        if !is_covered {
            runtime.mark_coverage("tail_read_from_restarted_member");
        } else if copies.iter().any(|(_, other)| is_complete(other) && other.end < copy.end) {
            runtime.mark_coverage("tail_read_from_longer_complete_copy");
        }
        let mut tail = upload_tail(runtime, store, log, member, copy.reader).await?;
        // The member closes its connection if a slower one has delayed the read for too long.
        if tail.is_none()
            && !is_sole_response
            && let Ok(Some(next)) = sealer.seal_replica(member).await
            && next.end == copy.end
        {
            tail = upload_tail(runtime, store, log, member, next.reader).await?;
        }
        match tail {
            Some(tail) => return Ok(Tail { is_lossy, remaining_grant_milliseconds, ..tail }),
            None => outcomes[index] = SealOutcome::NoResponse,
        }
    }
}

fn classify_copy(condition: CopyCondition) -> SealOutcome {
    match condition {
        CopyCondition::Damaged => SealOutcome::NoIntactCopy,
        CopyCondition::Restarted => SealOutcome::RestartedCopy,
        CopyCondition::Complete => SealOutcome::CompleteCopy,
    }
}

pub(crate) async fn has_tail_marker(store: &Store, log: LogId) -> Result<bool, ObjectError> {
    let key = keys::get_tail_marker_key(log);
    Ok(store.get(&key).await?.is_some_and(|marker| marker.bytes == encode_seal(&key)))
}

/// Returns `None` if `reader` fails.
async fn upload_tail(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
    member: &ReplicaMember,
    mut reader: impl RecordReader,
) -> Result<Option<Tail>, ObjectError> {
    let mut tail = Tail::new(runtime.random_u64());
    let mut summary =
        EntrySummary { number: EntryNumber::MIN_TAIL, last_sequences: BTreeMap::new() };
    let mut uploads = FuturesUnordered::new();
    loop {
        let number = tail.get_entry_range().end;
        let entry = match build_entry(log, number, &mut reader, &mut summary).await {
            Ok(Some(entry)) => entry,
            Ok(None) => break,
            Err(error) => {
                tracing::warn!(%log, server = member.server.name, %error, "cannot read a replica");
                return Ok(None);
            }
        };
        tail.entry_sizes.push(entry.len() as u64);
        uploads.push(runtime.spawn(upload_entry(store.clone(), log, number, entry)));
        if uploads.len() == MAX_CONCURRENT_UPLOADS {
            uploads.try_next().await?;
        }
        runtime.mark_coverage("tail_entry_built");
    }
    uploads.try_collect::<()>().await?;
    tail.summary = Some(summary);
    Ok(Some(tail))
}

/// Returns `None` if `reader` has no further record.
async fn build_entry(
    log: LogId,
    number: EntryNumber,
    reader: &mut impl RecordReader,
    summary: &mut EntrySummary,
) -> Result<Option<Bytes>, MemberFailure> {
    let mut builder = ObjectBuilder::new(ObjectId::LogEntry { log, number }, 0, false);
    let mut metadata = EntryMetadata::default();
    let mut record_bytes = 0;
    while record_bytes < TAIL_ENTRY_BYTES
        && let Some(record) = reader.read_next_record().await?
    {
        record_bytes += record.len();
        let batches = copy_record(log, &record, &mut builder)
            .map_err(|cause| MemberFailure(format!("a record is damaged: {cause}")))?;
        summary.last_sequences.extend(batches.iter().map(|it| (it.volume, it.last_sequence)));
        metadata.batches.extend(batches);
    }
    Ok((record_bytes > 0).then(|| metadata.finish_entry(builder)))
}

async fn upload_entry(
    store: Store,
    log: LogId,
    number: EntryNumber,
    entry: Bytes,
) -> Result<(), ObjectError> {
    let key = keys::get_log_entry_key(log, number);
    match store.compare_and_swap(&key, None, entry).await? {
        PutOutcome::Applied(_) => Ok(()),
        // The log has been reclaimed, or two random numbers collide. The next attempt resolves both.
        PutOutcome::Superseded(_) => Err(ObjectError::Missing { key }),
    }
}
