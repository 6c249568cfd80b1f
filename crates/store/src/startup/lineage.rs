//! Refuses shards that belong to different copies of one cluster, which have the same identities.
//!
//! Each start moves all shards through two generations, each with a random stamp. The next
//! generation begins only once every shard has the current one, so shards that belong together
//! differ by at most one, even after a crash. A copy from before a start differs by more.
//!
//! A copy of a cluster that has not started since is equal to its original. Only its location
//! differs, so a list in which some locations have changed, and others have not, needs a confirmation.

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use snapdisk_format::envelope::Record;
use xxhash_rust::xxh3::xxh3_64;

use super::records::{StoredRecord, read_record};
use super::{ShardClient, StartupError, StartupFailure};
use crate::{ETag, PutOutcome, Store};

pub(super) const LINEAGE_KEY: &str = "store/lineage";
const GENERATIONS_PER_START: u64 = 2;
const MAX_NAME_LIST_COUNT: usize = 64;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Lineage {
    generation: u64,
    stamp: u64,
    previous_stamp: u64,
    /// The shard names with which servers have started, the most recently used last.
    name_lists: Vec<Vec<String>>,
}

impl Record for Lineage {
    const MAGIC: [u8; 4] = *b"SDSG";
}

/// A missing record, as in a cluster of an earlier release, stands for generation 0 and stamp 0.
type StoredLineage = Option<(Lineage, ETag)>;

impl Lineage {
    fn create_successor(&self, stamp: u64, names: &[String]) -> Self {
        let mut name_lists = self.name_lists.clone();
        name_lists.retain(|list| list != names);
        name_lists.push(names.to_vec());
        name_lists.drain(..name_lists.len().saturating_sub(MAX_NAME_LIST_COUNT));
        Self { generation: self.generation + 1, stamp, previous_stamp: self.stamp, name_lists }
    }
}

/// `initial_names` are those of the layout. `confirmation` overrides the refusal that states it.
pub(super) async fn advance_lineage(
    clients: &[ShardClient],
    initial_names: Vec<String>,
    confirmation: Option<&str>,
) -> Result<(), StartupError> {
    let names: Vec<_> = clients.iter().map(|client| client.name.clone()).collect();
    let initial = Lineage { name_lists: vec![initial_names], ..Lineage::default() };
    let mut records = read_records(clients).await?;
    let mut target_generation = None;
    loop {
        let lineages = || records.iter().flatten().map(|it| &it.0).filter(|it| it.generation > 0);
        let newest = lineages().rev().max_by_key(|it| it.generation).unwrap_or(&initial).clone();
        let is_current = |record: &StoredLineage| record.as_ref().is_some_and(|it| it.0 == newest);
        let mismatch = find_mismatch(&records, &newest, &names);
        if let Some((cause, code)) = mismatch.clone().filter(|it| confirmation != Some(&it.1)) {
            // Other servers may have written between the reads. Records never repeat.
            let repeated = read_records(clients).await?;
            if repeated == records {
                return Err(StartupError::MixedShards { cause, confirmation: code });
            }
            records = repeated;
            continue;
        }
        let target = *target_generation.get_or_insert(newest.generation + GENERATIONS_PER_START);
        if !records.iter().all(is_current) {
            let outdated = clients.iter().zip(&mut records).filter(|(_, it)| !is_current(it));
            try_join_all(outdated.map(|(client, it)| replace_record(client, it, &newest))).await?;
        } else if newest.generation < target || mismatch.is_some() {
            // The first shard selects one of the successors that servers propose.
            let next = newest.create_successor(clients[0].runtime.random_u64(), &names);
            replace_record(&clients[0], &mut records[0], &next).await?;
        } else {
            return Ok(());
        }
    }
}

/// Returns the cause of a refusal, and the code that overrides only that refusal.
fn find_mismatch(
    records: &[StoredLineage],
    newest: &Lineage,
    names: &[String],
) -> Option<(String, String)> {
    let diverged = names.iter().zip(records).find_map(|(name, record)| {
        let stamp = record.as_ref().map_or(0, |(lineage, _)| lineage.stamp);
        (stamp != newest.stamp && stamp != newest.previous_stamp).then_some(name)
    });
    let cause = match diverged {
        Some(name) => format!("servers have started without {name}"),
        None if newest.name_lists.iter().any(|list| list == names) => return None,
        None => {
            let known = newest.name_lists.iter().rfind(|list| is_partly_moved(list, names))?;
            let (known, names) = (known.join(", "), names.join(", "));
            format!("only some have changed from [{known}] to [{names}]")
        }
    };
    let hash = xxh3_64(format!("{names:?}{}", newest.stamp).as_bytes());
    Some((cause, format!("{:08x}", hash as u32)))
}

/// Bucket names are compared separately, since an endpoint has many spellings.
fn is_partly_moved(known: &[String], names: &[String]) -> bool {
    let selectors: [fn(&str) -> &str; 2] =
        [|name| name, |name| name.rsplit_once(" at ").map_or(name, |(bucket, _)| bucket)];
    selectors.into_iter().any(|select| {
        let unchanged = known.iter().zip(names).filter(|(old, new)| select(old) == select(new));
        (1..names.len()).contains(&unchanged.count())
    })
}

async fn read_records(clients: &[ShardClient]) -> Result<Vec<StoredLineage>, StartupError> {
    try_join_all(clients.iter().map(|client| client.run_step(read_lineage(&client.store)))).await
}

/// Sets `record` to what the shard holds afterwards, which may be another server's write.
async fn replace_record(
    client: &ShardClient,
    record: &mut StoredLineage,
    next: &Lineage,
) -> Result<(), StartupError> {
    let expected = record.as_ref().map(|(_, etag)| etag);
    let swap = async {
        match client.store.compare_and_swap(LINEAGE_KEY, expected, next.encode(LINEAGE_KEY)).await?
        {
            PutOutcome::Applied(etag) => Ok(Some((next.clone(), etag))),
            PutOutcome::Superseded(_) => read_lineage(&client.store).await,
        }
    };
    *record = client.run_step(swap).await?;
    Ok(())
}

/// A corrupt record counts as a missing one.
async fn read_lineage(store: &Store) -> Result<StoredLineage, StartupFailure> {
    let StoredRecord { value, object } = read_record(store, LINEAGE_KEY).await?;
    Ok(object.map(|object| (value.unwrap_or_default(), object.etag)))
}
