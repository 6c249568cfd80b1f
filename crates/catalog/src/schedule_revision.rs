//! A count of the changes of a volume's schedule, which every listing of the index returns.
//!
//! The server that maintains an idle volume reads its manifest about once a day. The size of the
//! index entry tells it that its timer is outdated, whichever servers have failed since the change.

use snapdisk_format::catalog::IndexEntry;
use snapdisk_records::ObjectError;
use snapdisk_runtime::Runtime;
use snapdisk_store::{ListedObject, Store};

/// The size of an index entry wraps at this limit.
const MAX_ENTRY_SIZE_BYTES: usize = 4096;

/// Revisions are only compared for equality.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScheduleRevision(u64);

impl ScheduleRevision {
    pub fn from_index_object(object: &ListedObject) -> Self {
        Self(object.size_bytes)
    }
}

/// Must follow the commit of a schedule, and precede its reply.
pub async fn advance_schedule_revision(
    runtime: &Runtime,
    store: &Store,
    entry: &IndexEntry,
) -> Result<(), ObjectError> {
    let key = entry.get_key();
    let current = store.get(&key).await?;
    // The random prefix makes the ETag unique.
    let mut bytes = runtime.random_u64().to_le_bytes().to_vec();
    let size_bytes = current.as_ref().map_or(0, |object| object.bytes.len());
    bytes.resize((size_bytes % MAX_ENTRY_SIZE_BYTES + 1).max(bytes.len()), 0);
    // A competing write has also changed the size after the commit, so it serves both.
    store.compare_and_swap(&key, current.as_ref().map(|object| &object.etag), bytes.into()).await?;
    Ok(())
}
