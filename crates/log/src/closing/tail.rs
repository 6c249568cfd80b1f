//! Sealing the replicas of a revoked log, and uploading the records of one of them as its tail.

use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::log::{EntryMetadata, convert_to_milliseconds};
use snapdisk_format::replication::{ReplicaMember, Replication, Tail, copy_record};
use snapdisk_format::{EntryNumber, LogId, ObjectId, RecordNumber, keys};
use snapdisk_records::ObjectError;
use snapdisk_runtime::Runtime;
use snapdisk_store::{PutOutcome, Store};

/// An entry of a tail ends with the record that reaches this size.
const TAIL_ENTRY_BYTES: usize = 1 << 20;
const MAX_CONCURRENT_UPLOADS: usize = 16;

/// Reaches the members of a replica set.
pub trait ReplicaSealer: Sync {
    type Reader: RecordReader;

    /// Ends the acknowledgements and the grant renewals of a replica. Makes one attempt, with a timeout.
    /// Returns `None` if the member does not have the replica.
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
    fn from_members<'a>(members: impl IntoIterator<Item = &'a ReplicaMember>) -> Self {
        let mut names = Vec::from_iter(members.into_iter().map(|it| it.server.name.clone()));
        names.sort_unstable();
        Self::AwaitingServers(names)
    }
}

/// Returns an uploaded tail. `replication` must be from a state that is no longer `Open`.
pub(crate) async fn recover_tail(
    runtime: &Runtime,
    store: &Store,
    sealer: &impl ReplicaSealer,
    log: LogId,
    replication: &Replication,
    is_state_rebuilt: bool,
) -> Result<Tail, CloseError> {
    let members = &replication.set.members;
    let is_lost = |member: &ReplicaMember| replication.lost_servers.contains(&member.server.name);
    let mut responses = FuturesUnordered::new();
    for member in members {
        responses.push(async move { (member, sealer.seal_replica(member).await) });
    }
    let (mut copies, mut failed_members) = (Vec::new(), Vec::new());
    while let Some((member, response)) = responses.next().await {
        match response {
            Ok(Some(copy)) if copy.condition == CopyCondition::Complete => {
                let remaining_grant_milliseconds = convert_to_milliseconds(copy.remaining_grant);
                match upload_tail(runtime, store, log, member, copy.reader).await {
                    Err(CloseError::AwaitingServers(_)) => failed_members.push(member),
                    result => return Ok(Tail { remaining_grant_milliseconds, ..result? }),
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
    // An unknown replica of a rebuilt log was normally discarded after an earlier close, whose tail
    // is still stored. It grants nothing, and a loss in such a log needs an operator's recovery.
    let may_have_been_closed =
        is_state_rebuilt && copies.len() + failed_members.len() < members.len();
    let is_lost = |member: &ReplicaMember| may_have_been_closed || is_lost(member);
    // Any two disks may be old, so only the longest of all copies has every acknowledged record.
    failed_members.retain(|member| !is_lost(member));
    if !failed_members.is_empty() {
        return Err(CloseError::from_members(failed_members));
    }
    copies.sort_by_key(|(_, copy)| (copy.end, copy.condition));
    loop {
        let is_lossy = !may_have_been_closed
            && copies.iter().all(|(_, copy)| copy.condition == CopyCondition::Damaged);
        if is_lossy && !members.iter().all(is_lost) {
            return Err(CloseError::from_members(members.iter().filter(|it| !is_lost(it))));
        }
        let Some((member, copy)) = copies.pop() else {
            return Ok(Tail { is_lossy, ..Tail::new(runtime.random_u64()) });
        };
        runtime.mark_coverage("tail_read_from_restarted_member");
        match upload_tail(runtime, store, log, member, copy.reader).await {
            Err(CloseError::AwaitingServers(_)) if is_lost(member) => {}
            result => return Ok(Tail { is_lossy, ..result? }),
        }
    }
}

async fn upload_tail(
    runtime: &Runtime,
    store: &Store,
    log: LogId,
    member: &ReplicaMember,
    mut reader: impl RecordReader,
) -> Result<Tail, CloseError> {
    let mut tail = Tail::new(runtime.random_u64());
    let mut uploads = FuturesUnordered::new();
    loop {
        let number = tail.get_entry_range().end;
        let entry = build_entry(log, number, &mut reader).await.map_err(|error| {
            tracing::warn!(%log, server = member.server.name, %error, "cannot read a replica");
            CloseError::from_members([member])
        })?;
        let Some(entry) = entry else { break };
        tail.entry_sizes.push(entry.len() as u64);
        uploads.push(runtime.spawn(upload_entry(store.clone(), log, number, entry)));
        if uploads.len() == MAX_CONCURRENT_UPLOADS {
            uploads.try_next().await?;
        }
        runtime.mark_coverage("tail_entry_built");
    }
    uploads.try_collect::<()>().await?;
    Ok(tail)
}

/// Returns `None` if `reader` has no further record.
async fn build_entry(
    log: LogId,
    number: EntryNumber,
    reader: &mut impl RecordReader,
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
