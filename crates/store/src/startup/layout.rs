//! The record of which shards hold a cluster's objects.
//!
//! Each shard has a random identity, and a copy of the ordered list of all shards' identities.
//! Both are create-only, so any number of servers can set a cluster up at once, and crash at any
//! step. A shard is recognized by its identity, not its URL: an endpoint can be renamed, and a
//! misspelt or emptied bucket is never taken for a shard without objects.
//!
//! A start replaces a lost or corrupt record if the other records determine its content.
//!
//! The layout's frame version keeps older releases from starting. An upgrade raises it.

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use snapdisk_format::catalog::NAME_OBJECT_PREFIXES;
use snapdisk_format::cluster::{CLUSTER_RECORD_KEY, ClusterRecord};
use snapdisk_format::envelope::{Record, get_frame_version};
use snapdisk_format::{FORMAT_VERSION, Feature};

use super::lineage::LINEAGE_KEY;
use super::records::{StoredRecord, read_record};
use super::{ShardClient, StartupError, StartupFailure};
use crate::shard_map::ShardMap;
use crate::{ETag, PutOutcome, Store};

const IDENTITY_KEY: &str = "store/identity";
const LAYOUT_KEY: &str = "store/layout";

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Identity {
    id: u64,
    /// The value in the first shard's identity applies. The layouts repeat it, so it survives the loss of either.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    are_names_colocated: bool,
}

impl Record for Identity {
    const MAGIC: [u8; 4] = *b"SDSI";
}

#[derive(Clone, Serialize, Deserialize)]
struct Layout {
    identities: Vec<Identity>,
    /// The names that the first server used.
    names: Vec<String>,
}

impl Record for Layout {
    const MAGIC: [u8; 4] = *b"SDSL";
}

pub(super) struct ShardState {
    identity: StoredRecord<Identity>,
    layout: StoredRecord<Layout>,
}

pub(super) async fn read_states(clients: &[ShardClient]) -> Result<Vec<ShardState>, StartupError> {
    try_join_all(clients.iter().map(|client| {
        client.run_step(async {
            // In this order, a layout without an identity is no concurrent first start.
            let layout = read_record(&client.store, LAYOUT_KEY).await?;
            let identity = read_record(&client.store, IDENTITY_KEY).await?;
            Ok(ShardState { identity, layout })
        })
    }))
    .await
}

/// Succeeds only if every shard records exactly these shards, in this order. Returns the names
/// that the first server used, and the assignment of the keys.
pub(super) async fn establish_layout(
    clients: &[ShardClient],
    states: Vec<ShardState>,
    max_version: u16,
) -> Result<(Vec<String>, ShardMap), StartupError> {
    let shards = || clients.iter().zip(&states);
    let version = find_record_version(clients, &states).await?.min(max_version);
    let are_names_colocated = clients.len() > 1
        && states[0].identity.value.is_none()
        && version >= Feature::ColocatedNames.get_format_version()
        && can_colocate_names(clients).await?;
    let identities = try_join_all(shards().enumerate().map(|(index, (client, state))| {
        let states = &states;
        client.run_step(async move {
            let identity = match (state.identity.value, &state.layout.value) {
                (Some(identity), _) => return Ok(identity),
                (None, Some(layout)) => recover_identity(clients, states, layout, index)?,
                (None, None) => Identity { id: client.runtime.random_u64(), are_names_colocated },
            };
            create_record(&client.store, IDENTITY_KEY, state.identity.get_etag(), identity, version)
                .await
        })
    }))
    .await?;
    for (index, identity) in identities.iter().enumerate() {
        if let Some(other_index) = identities[..index].iter().position(|other| other == identity) {
            let other_name = clients[other_index].name.clone();
            return Err(clients[index].describe_failure(StartupFailure::Duplicate { other_name }));
        }
    }

    let are_names_colocated = identities[0].are_names_colocated;
    let map = ShardMap { shard_count: clients.len(), are_names_colocated };
    let names = clients.iter().map(|client| client.name.clone()).collect();
    let configured = Layout { identities, names };
    let verify_layout = |client: &ShardClient, recorded: &Layout| {
        if recorded.identities == configured.identities {
            return Ok(());
        }
        Err(client.describe_failure(StartupFailure::LayoutMismatch {
            recorded: recorded.names.join(", "),
            configured: configured.names.join(", "),
        }))
    };
    // Existing copies come first, so that a refused server records its layout nowhere.
    for (client, state) in shards() {
        state.layout.value.iter().try_for_each(|recorded| verify_layout(client, recorded))?;
    }
    if states.iter().all(|state| state.layout.value.is_none()) {
        clients[0].run_step(check_unrecorded_layout(&clients[0].store, &states)).await?;
    }
    // One at a time, so that of two competing layouts the first shard selects one.
    for (client, state) in shards().filter(|(_, state)| state.layout.value.is_none()) {
        let creation = create_record(
            &client.store,
            LAYOUT_KEY,
            state.layout.get_etag(),
            configured.clone(),
            version,
        );
        verify_layout(client, &client.run_step(creation).await?)?;
    }
    Ok((states.into_iter().find_map(|state| state.layout.value).unwrap_or(configured).names, map))
}

/// Returns whether all existing objects of names are where a map with colocated names expects them. So an
/// earlier cluster that has lost all of its identities and layouts keeps its map.
async fn can_colocate_names(clients: &[ShardClient]) -> Result<bool, StartupError> {
    let map = ShardMap { shard_count: clients.len(), are_names_colocated: true };
    let checks = clients.iter().enumerate().map(|(index, client)| {
        client.run_step(async move {
            let list = |prefix| client.store.list_unverified(prefix, None, None);
            let listings = try_join_all(NAME_OBJECT_PREFIXES.map(list)).await?;
            let mut objects = listings.iter().flat_map(|listing| listing.iterate_found_objects());
            Ok(objects.all(|object| map.get_shard_index(&object.key) == index))
        })
    });
    Ok(!try_join_all(checks).await?.contains(&false))
}

/// Returns the frame version for the records that are missing. It is the newest that the cluster has
/// used, so a repair neither ends the rollback of an upgrade nor admits an older release after one.
async fn find_record_version(
    clients: &[ShardClient],
    states: &[ShardState],
) -> Result<u16, StartupError> {
    let versions =
        states.iter().flat_map(|it| [it.identity.get_version(), it.layout.get_version()]);
    let mut versions = Vec::from_iter(versions);
    if versions.contains(&None) {
        let reads = clients.iter().map(|client| {
            client.run_step(read_record::<ClusterRecord>(&client.store, CLUSTER_RECORD_KEY))
        });
        for StoredRecord { value, object } in try_join_all(reads).await? {
            versions.push(object.map(|_| value.map_or(FORMAT_VERSION, |it| it.format_version)));
        }
    }
    Ok(versions.into_iter().flatten().max().unwrap_or(FORMAT_VERSION).min(FORMAT_VERSION))
}

/// Returns the lost identity of shard `index`, if the other identities or the names confirm that
/// the shards are in the order of `layout`, which is that shard's own copy.
fn recover_identity(
    clients: &[ShardClient],
    states: &[ShardState],
    layout: &Layout,
    index: usize,
) -> Result<Identity, StartupFailure> {
    let names: Vec<_> = clients.iter().map(|client| client.name.clone()).collect();
    let pairs = states.iter().zip(&layout.identities);
    let match_count = pairs.filter(|(state, it)| state.identity.value == Some(**it)).count();
    let lost_count = states.iter().filter(|state| state.identity.value.is_none()).count();
    if states.len() == layout.identities.len()
        && match_count + lost_count == states.len()
        && (lost_count == 1 || names == layout.names)
    {
        return Ok(layout.identities[index]);
    }
    Err(StartupFailure::LayoutMismatch {
        recorded: layout.names.join(", "),
        configured: names.join(", "),
    })
}

/// Fails if the shards, of which none has an intact layout, may be a part of a longer or reordered list.
async fn check_unrecorded_layout(
    first: &Store,
    states: &[ShardState],
) -> Result<(), StartupFailure> {
    let is_ambiguous = match states {
        // Only a cluster with several shards has a lineage.
        [state] => state.identity.value.is_some() && first.get(LINEAGE_KEY).await?.is_some(),
        _ => states.iter().any(|state| state.layout.object.is_some()),
    };
    if is_ambiguous { Err(StartupFailure::LostLayout) } else { Ok(()) }
}

/// Returns the oldest format version with which a server can start on `store`.
pub async fn read_layout_version(store: &Store) -> Result<u16, StartupFailure> {
    let StoredRecord { value, object } = read_record::<Layout>(store, LAYOUT_KEY).await?;
    let Some(object) = object else { return Ok(FORMAT_VERSION) };
    value.map(|_| get_frame_version(&object.bytes)).ok_or(StartupFailure::CorruptLayout)
}

/// Returns the identity of one shard, which all copies of `store` share, or 0 if it is unreadable.
pub async fn read_store_id(store: &Store) -> Result<u64, StartupFailure> {
    Ok(read_record::<Identity>(store, IDENTITY_KEY).await?.value.map_or(0, |it| it.id))
}

/// Makes the releases before format `version` refuse to start. They read every shard's layout, so
/// one copy suffices.
pub async fn raise_layout_version(store: &Store, version: u16) -> Result<(), StartupFailure> {
    while let StoredRecord { value, object: Some(object) } = read_record(store, LAYOUT_KEY).await? {
        let layout: Layout = value.ok_or(StartupFailure::CorruptLayout)?;
        if get_frame_version(&object.bytes) >= version {
            break;
        }
        let bytes = layout.encode_with_version(LAYOUT_KEY, version);
        store.compare_and_swap(LAYOUT_KEY, Some(&object.etag), bytes).await?;
    }
    Ok(())
}

/// Returns the record that the key holds afterwards, which may be another server's.
async fn create_record<R: Record>(
    store: &Store,
    key: &'static str,
    corrupt_etag: Option<&ETag>,
    record: R,
    version: u16,
) -> Result<R, StartupFailure> {
    let bytes = record.encode_with_version(key, version);
    match store.compare_and_swap(key, corrupt_etag, bytes).await? {
        PutOutcome::Applied(_) => Ok(record),
        PutOutcome::Superseded(_) => (read_record(store, key).await?.value)
            .ok_or(StartupFailure::Unsafe("a PUT of a new key was refused")),
    }
}
