//! The checks that a server runs before it uses a store.

mod key_write_limit;
mod layout;
mod lineage;
pub(crate) mod probe;
mod records;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use snapdisk_format::{DecodeError, FORMAT_VERSION};
use snapdisk_runtime::Runtime;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::key_write_limit::has_key_write_limit;
pub use self::layout::{raise_layout_version, read_layout_version, read_store_id};
use crate::sharded::ShardedStore;
use crate::{CountingStore, Store, StoreBackend, StoreConfig, StoreError};

const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// One of the buckets or prefixes that hold a cluster's objects.
#[derive(Clone)]
pub struct Shard {
    /// The bucket and the prefix, followed by ` at ENDPOINT` if there is one.
    pub name: String,
    pub backend: Arc<dyn StoreBackend>,
}

#[derive(Debug, thiserror::Error)]
pub enum StartupError {
    #[error("no store is configured")]
    NoShards,
    #[error("store {name}: {failure}")]
    Shard { name: String, failure: StartupFailure },
    #[error(
        "the stores may belong to different copies of the cluster, because {cause}; a clone or a \
         restored cluster needs a copy of every store, all from one backup. If this list is \
         intended, and no other cluster uses any of its stores, start one server with \
         --store-confirmation {confirmation}"
    )]
    MixedShards { cause: String, confirmation: String },
}

#[derive(Debug, thiserror::Error)]
pub enum StartupFailure {
    #[error(transparent)]
    Request(#[from] StoreError),
    #[error("it is unsafe to use, because {0}")]
    Unsafe(&'static str),
    #[error("cannot decode {key}: {cause}")]
    Undecodable { key: &'static str, cause: DecodeError },
    #[error("store/layout is corrupt; the next start of a server repairs it")]
    CorruptLayout,
    #[error(
        "it is one of several stores of a cluster, but this server's stores have no intact \
         store/layout; name all stores in their original order, and delete the copies if all are corrupt"
    )]
    LostLayout,
    #[error("it is configured twice, also as {other_name}")]
    Duplicate { other_name: String },
    #[error(
        "it belongs to a cluster whose stores are [{recorded}], but this server's stores are \
         [{configured}], or one of them was emptied; all servers must name the same stores in the \
         same order"
    )]
    LayoutMismatch { recorded: String, configured: String },
}

/// Tests that each shard enforces conditions and is consistent, records or verifies the layout,
/// and returns the shards as one store. It waits for the end of an outage, but fails at the first rejection.
/// `confirmation` is the code that a [`StartupError::MixedShards`] has stated.
pub async fn open_backend(
    runtime: &Runtime,
    shards: Vec<Shard>,
    confirmation: Option<&str>,
) -> Result<Arc<CountingStore>, StartupError> {
    open_backend_with_version(runtime, shards, confirmation, FORMAT_VERSION).await
}

/// Like [`open_backend`], but the records that it creates have at most format version `max_version`.
pub async fn open_backend_with_version(
    runtime: &Runtime,
    shards: Vec<Shard>,
    confirmation: Option<&str>,
    max_version: u16,
) -> Result<Arc<CountingStore>, StartupError> {
    if shards.is_empty() {
        return Err(StartupError::NoShards);
    }
    let clients: Vec<_> = shards.iter().map(|shard| ShardClient::new(runtime, shard)).collect();
    let probes = (clients.iter().zip(&shards))
        .map(|(client, shard)| client.run_step(probe::test_store(client, &shard.backend)));
    let (_, states) = try_join(try_join_all(probes), layout::read_states(&clients)).await?;
    // The layout is created with conditional writes, so only after they have passed the test.
    let (initial_names, map) = layout::establish_layout(&clients, states, max_version).await?;
    if clients.len() > 1 {
        lineage::advance_lineage(&clients, initial_names, confirmation).await?;
    }
    let store_id = clients[0].run_step(read_store_id(&clients[0].store)).await?;
    let names = Vec::from_iter(shards.iter().map(|shard| shard.name.as_str()));
    let bucket_id = xxh3_64_with_seed(names.join("\n").as_bytes(), store_id);
    let shards = shards.into_iter().map(|shard| shard.backend).collect();
    Ok(Arc::new(CountingStore::new(Arc::new(ShardedStore { shards, map, bucket_id }))))
}

struct ShardClient {
    name: String,
    runtime: Runtime,
    store: Store,
    counters: Arc<CountingStore>,
}

impl ShardClient {
    fn new(runtime: &Runtime, shard: &Shard) -> Self {
        let counters = Arc::new(CountingStore::new(shard.backend.clone()));
        // At start, a rejection almost always means a wrong configuration.
        let config = StoreConfig { rejection_timeout: None, ..StoreConfig::default() };
        let store = Store::new(runtime.clone(), counters.clone(), config);
        Self { name: shard.name.clone(), runtime: runtime.clone(), store, counters }
    }

    fn describe_failure(&self, failure: StartupFailure) -> StartupError {
        StartupError::Shard { name: self.name.clone(), failure }
    }

    async fn run_step<T>(
        &self,
        step: impl Future<Output = Result<T, StartupFailure>>,
    ) -> Result<T, StartupError> {
        let mut step = pin!(step);
        loop {
            if let Ok(result) = self.runtime.timeout(WARNING_INTERVAL, &mut step).await {
                return result.map_err(|failure| self.describe_failure(failure));
            }
            let last_error = self.counters.get_last_error().map(|error| error.to_string());
            tracing::warn!(store = self.name, last_error, "the start is waiting for the store");
        }
    }
}
