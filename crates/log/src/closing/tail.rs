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

use crate::quorums::Quorums;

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
    let is_lost = |member: &ReplicaMember| replication.is_lost(member);
    let mut responses = FuturesUnordered::new();
    for member in members {
        responses.push(async move { (member, sealer.seal_replica(member).await) });
    }
    let (mut copies, mut failed_members) = (Vec::new(), Vec::new());
    while let Some((member, response)) = responses.next().await {
        match response {
            // The tail comes from this member alone, so one seal has to be a quorum.
            Ok(Some(copy)) if copy.condition == CopyCondition::Complete && quorums.is_sealed(1) => {
                let remaining_grant_milliseconds = convert_to_milliseconds(copy.remaining_grant);
                match upload_tail(runtime, store, log, member, copy.reader).await? {
                    Some(tail) => return Ok(Tail { remaining_grant_milliseconds, ..tail }),
                    None => failed_members.push(member),
                }
            }
            Ok(Some(copy)) => copies.push((member, copy)),
            Ok(None) => runtime.mark_coverage("sealed_replica_unknown"),
            Err(error) => {
                tracing::debug!(%log, server = member.server.name, %error, "cannot seal a replica");
                failed_members.push(member);
            }
        }
    }
    // Any two disks may be old, so only the longest of all copies has every acknowledged record.
    failed_members.retain(|member| !is_lost(member));
    if !failed_members.is_empty() {
        return Err(CloseError::from_members(set, failed_members));
    }
    copies.sort_by_key(|(_, copy)| (copy.end, copy.condition));
    loop {
        let intact_copies = copies.iter().filter(|it| it.1.condition != CopyCondition::Damaged);
        let intact_members = Vec::from_iter(intact_copies.map(|&(member, _)| member));
        let is_lossy = intact_members.is_empty();
        // No second copy would reveal the rollback of a sole one, so only an operator may accept it.
        let is_awaited = |it: &&ReplicaMember| !is_lost(it) && !intact_members.contains(it);
        let awaited_members = Vec::from_iter(members.iter().filter(is_awaited));
        if !quorums.can_detect_rollback(intact_members.len()) && !awaited_members.is_empty() {
            return Err(CloseError::from_members(set, awaited_members));
        }
        let Some((member, copy)) = copies.pop() else {
            return Ok(Tail { is_lossy, ..Tail::new(runtime.random_u64()) });
        };
        runtime.mark_coverage("tail_read_from_restarted_member");
        let mut tail = upload_tail(runtime, store, log, member, copy.reader).await?;
        // The member closes its connection if a slower one has delayed the read for too long.
        if tail.is_none()
            && let Ok(Some(next)) = sealer.seal_replica(member).await
            && next.end == copy.end
        {
            tail = upload_tail(runtime, store, log, member, next.reader).await?;
        }
        match tail {
            Some(tail) => return Ok(Tail { is_lossy, ..tail }),
            None if is_lost(member) => {}
            None => return Err(CloseError::from_members(set, [member])),
        }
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
