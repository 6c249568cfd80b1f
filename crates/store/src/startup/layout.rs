//! The record of which shards hold a cluster's objects.
//!
//! Each shard has a random identity, and a copy of the ordered list of all shards' identities.
//! Both are create-only, so any number of servers can set a cluster up at once, and crash at any
//! step. A shard is recognized by its identity, not its URL: an endpoint can be renamed, and a
//! misspelt or emptied bucket is never taken for a shard without objects.
//!
//! The layout's frame version keeps older releases from starting. An upgrade raises it.

use futures::future::{try_join, try_join_all};
use serde::{Deserialize, Serialize};
use snapdisk_format::FORMAT_VERSION;
use snapdisk_format::envelope::{Record, get_frame_version};

use super::{ShardClient, StartupError, StartupFailure};
use crate::{PutOutcome, Store};

const IDENTITY_KEY: &str = "store/identity";
const LAYOUT_KEY: &str = "store/layout";

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Identity {
    id: u64,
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
    identity: Option<Identity>,
    layout: Option<Layout>,
}

pub(super) async fn read_states(clients: &[ShardClient]) -> Result<Vec<ShardState>, StartupError> {
    try_join_all(clients.iter().map(|client| {
        client.run_step(async {
            let store = &client.store;
            let (identity, layout) =
                try_join(read_record(store, IDENTITY_KEY), read_record(store, LAYOUT_KEY)).await?;
            Ok(ShardState { identity, layout })
        })
    }))
    .await
}

/// Succeeds only if every shard records exactly these shards, in this order. Returns the names
/// that the first server used.
pub(super) async fn establish_layout(
    clients: &[ShardClient],
    states: Vec<ShardState>,
) -> Result<Vec<String>, StartupError> {
    let shards = || clients.iter().zip(&states);
    let identities = try_join_all(shards().map(|(client, state)| async {
        match state.identity {
            Some(identity) => Ok(identity),
            None => {
                let identity = Identity { id: client.runtime.random_u64() };
                client.run_step(create_record(&client.store, IDENTITY_KEY, identity)).await
            }
        }
    }))
    .await?;
    for (index, identity) in identities.iter().enumerate() {
        if let Some(other_index) = identities[..index].iter().position(|other| other == identity) {
            let other_name = clients[other_index].name.clone();
            return Err(clients[index].describe_failure(StartupFailure::Duplicate { other_name }));
        }
    }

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
        state.layout.iter().try_for_each(|recorded| verify_layout(client, recorded))?;
    }
    // One at a time, so that of two competing layouts the first shard selects one.
    for (client, _) in shards().filter(|(_, state)| state.layout.is_none()) {
        let creation = create_record(&client.store, LAYOUT_KEY, configured.clone());
        verify_layout(client, &client.run_step(creation).await?)?;
    }
    Ok(states.into_iter().find_map(|state| state.layout).unwrap_or(configured).names)
}

/// Returns the oldest format version with which a server can start on `store`.
pub async fn read_layout_version(store: &Store) -> Result<u16, StartupFailure> {
    let Some(object) = store.get(LAYOUT_KEY).await? else { return Ok(FORMAT_VERSION) };
    decode_record::<Layout>(LAYOUT_KEY, &object.bytes)?;
    Ok(get_frame_version(&object.bytes))
}

/// Makes older releases refuse to start. They read every shard's layout, so one copy suffices.
pub async fn raise_layout_version(store: &Store) -> Result<(), StartupFailure> {
    while let Some(object) = store.get(LAYOUT_KEY).await? {
        let layout: Layout = decode_record(LAYOUT_KEY, &object.bytes)?;
        if get_frame_version(&object.bytes) == FORMAT_VERSION {
            break;
        }
        let bytes = layout.encode_with_version(LAYOUT_KEY, FORMAT_VERSION);
        store.compare_and_swap(LAYOUT_KEY, Some(&object.etag), bytes).await?;
    }
    Ok(())
}

async fn read_record<R: Record>(
    store: &Store,
    key: &'static str,
) -> Result<Option<R>, StartupFailure> {
    store.get(key).await?.map(|object| decode_record(key, &object.bytes)).transpose()
}

/// Returns the record that the key holds afterwards, which may be another server's.
async fn create_record<R: Record>(
    store: &Store,
    key: &'static str,
    record: R,
) -> Result<R, StartupFailure> {
    match store.compare_and_swap(key, None, record.encode_with_version(key, FORMAT_VERSION)).await?
    {
        PutOutcome::Applied(_) => Ok(record),
        PutOutcome::Superseded(Some(object)) => decode_record(key, &object.bytes),
        PutOutcome::Superseded(None) => {
            Err(StartupFailure::Unsafe("a PUT of a new key was refused"))
        }
    }
}

pub(super) fn decode_record<R: Record>(
    key: &'static str,
    bytes: &[u8],
) -> Result<R, StartupFailure> {
    R::decode(key, bytes).map_err(|cause| StartupFailure::Undecodable { key, cause })
}
