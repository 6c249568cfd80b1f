//! Spreads the servers' logs evenly over the shards of the store.
//!
//! A shard's logs occupy its slots from 0. Servers that start together are not members yet, so each
//! reserves its slot with an object until it is one. Only the balance depends on that: the
//! reservation of a server that has crashed makes one shard seem to have one log more.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_format::keys::get_log_state_key;
use snapdisk_runtime::Runtime;
use snapdisk_store::{PutOutcome, Store, StoreError};

use crate::membership::{MEMBER_PREFIX, parse_member_key};

const RESERVATION_PREFIX: &str = "cluster/log-slots/";
/// Each attempt places up to one server on each shard. The remaining servers choose at random.
const MAX_ATTEMPT_COUNT: usize = 16;
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A relocation compares this many other shards, which are those with the fewest logs.
const COMPARED_SHARD_COUNT: usize = 12;
/// The probes of a comparison. They take long enough to meet a shard's intermittent stalls.
const COMPARISON_PROBE_COUNT: u32 = 12;
const COMPARISON_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// The probes of a fast shard take at most this multiple of the fastest shard's.
const MAX_FAST_FACTOR: f64 = 1.25;
/// Those of a slow shard take more than this multiple of the median shard's.
const MIN_SLOW_FACTOR: f64 = 1.5;
/// A smaller difference between two shards does not count.
const MIN_LATENCY_DIFFERENCE: Duration = Duration::from_millis(10);

pub(crate) struct LogSlot {
    pub shard_index: usize,
    reservation_key: Option<String>,
}

impl LogSlot {
    /// Reserves the lowest free slot. The earlier incarnations of server `name` occupy none.
    pub async fn reserve(runtime: &Runtime, store: &Store, name: &str) -> Result<Self, StoreError> {
        match store.get_shard_count() {
            1 => Ok(Self { shard_index: 0, reservation_key: None }),
            count => Self::reserve_among(runtime, store, name, &Vec::from_iter(0..count)).await,
        }
    }

    /// Like [`Self::reserve`], on one of `shard_indexes`, which must not be empty.
    pub async fn reserve_among(
        runtime: &Runtime,
        store: &Store,
        name: &str,
        shard_indexes: &[usize],
    ) -> Result<Self, StoreError> {
        let content = runtime.random_u64().to_string();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let free_slots = list_free_slots(store, name).await?;
            let (shard_index, slot) =
                (shard_indexes.iter().map(|&index| (index, free_slots[index])))
                    .min_by_key(|&(_, slot)| (slot, runtime.random_u64()))
                    .expect("`shard_indexes` is not empty");
            let key = get_reservation_key(shard_index, slot);
            let outcome = store.compare_and_swap(&key, None, content.clone().into()).await?;
            if let PutOutcome::Applied(_) = outcome {
                return Ok(Self { shard_index, reservation_key: Some(key) });
            }
        }
        let shard_index =
            shard_indexes[(runtime.random_u64() % shard_indexes.len() as u64) as usize];
        Ok(Self { shard_index, reservation_key: None })
    }

    /// Like [`Self::reserve`], but takes a random working shard if only some work. A start needs all
    /// shards anyway, but a running server must be able to rejoin during the outage of one.
    pub async fn reserve_on_working_shard(
        runtime: &Runtime,
        store: &Store,
        name: &str,
    ) -> Result<Self, StoreError> {
        let shard_count = store.get_shard_count();
        if shard_count > 1 {
            let probe = async |index| probe_shard(runtime, store, index).await.then_some(index);
            let results = join_all((0..shard_count).map(probe)).await;
            let working = Vec::from_iter(results.into_iter().flatten());
            if (1..shard_count).contains(&working.len()) {
                let shard_index = working[runtime.random_u64() as usize % working.len()];
                return Ok(Self { shard_index, reservation_key: None });
            }
        }
        Self::reserve(runtime, store, name).await
    }

    pub fn delete_reservation(self, runtime: &Runtime, store: &Store) {
        let Some(key) = self.reservation_key else { return };
        let store = store.clone();
        runtime.spawn_detached(async move {
            if let Err(error) = store.delete(&[key]).await {
                tracing::warn!(%error, "cannot delete the reservation of a log slot");
            }
        });
    }
}

/// The result of probing a log's shard and some others.
pub(crate) struct ShardComparison {
    pub is_own_shard_slow: bool,
    /// The other shards that are about as fast as the fastest.
    pub fast_shard_indexes: Vec<usize>,
}

/// Compares `own_shard_index`, the shard of the log of server `name`, with others. It takes 3 s.
pub(crate) async fn compare_shards(
    runtime: &Runtime,
    store: &Store,
    name: &str,
    own_shard_index: usize,
) -> Result<ShardComparison, StoreError> {
    let free_slots = list_free_slots(store, name).await?;
    let mut indexes = Vec::from_iter(0..store.get_shard_count());
    indexes.sort_by_cached_key(|&it| (it != own_shard_index, free_slots[it], runtime.random_u64()));
    indexes.truncate(1 + COMPARED_SHARD_COUNT);
    let latencies = join_all(indexes.iter().map(|&it| measure_shard(runtime, store, it))).await;
    let mut sorted = latencies.clone();
    sorted.sort();
    let compute_limit =
        |latency: Duration, factor| latency.mul_f64(factor).max(latency + MIN_LATENCY_DIFFERENCE);
    let limit = compute_limit(sorted[0], MAX_FAST_FACTOR).min(PROBE_TIMEOUT / 2);
    let median = sorted[(sorted.len() - 1) / 2];
    let others = indexes.iter().zip(&latencies).skip(1);
    Ok(ShardComparison {
        is_own_shard_slow: latencies[0] > compute_limit(median, MIN_SLOW_FACTOR),
        fast_shard_indexes: others
            .filter(|(_, it)| **it <= limit)
            .map(|(index, _)| *index)
            .collect(),
    })
}

/// Returns the mean latency of a write and a read. A failure counts as [`PROBE_TIMEOUT`].
async fn measure_shard(runtime: &Runtime, store: &Store, shard_index: usize) -> Duration {
    let key = find_probe_key(store, shard_index);
    let measure = async |index| {
        runtime.sleep(COMPARISON_PROBE_INTERVAL * index).await;
        let start = runtime.now();
        match runtime.timeout(PROBE_TIMEOUT, store.probe_path(&key)).await {
            Ok(Ok(())) => runtime.now() - start,
            _ => PROBE_TIMEOUT,
        }
    };
    let latencies = join_all((0..COMPARISON_PROBE_COUNT).map(measure)).await;
    store.delete_path_probe(&key);
    latencies.into_iter().sum::<Duration>() / COMPARISON_PROBE_COUNT
}

/// Returns whether shard `shard_index` accepts one write and read at once.
pub(crate) async fn probe_shard(runtime: &Runtime, store: &Store, shard_index: usize) -> bool {
    let key = find_probe_key(store, shard_index);
    let is_reached = runtime.timeout(PROBE_TIMEOUT, store.probe_path(&key)).await == Ok(Ok(()));
    if is_reached {
        store.delete_path_probe(&key);
    }
    is_reached
}

fn find_probe_key(store: &Store, shard_index: usize) -> String {
    (0_u64..)
        .map(|number| format!("shard-{number}"))
        .find(|key| store.get_shard_index(key) == shard_index)
        .expect("the hash of the keys reaches every shard")
}

fn get_reservation_key(shard_index: usize, slot: usize) -> String {
    format!("{RESERVATION_PREFIX}{shard_index}-{slot}")
}

/// Returns the lowest free slot of each shard. It is a hint, which a create-only PUT confirms.
async fn list_free_slots(store: &Store, name: &str) -> Result<Vec<usize>, StoreError> {
    let (reservations, members) = futures::try_join!(
        store.list_unverified(RESERVATION_PREFIX, None, None),
        store.list_unverified(MEMBER_PREFIX, None, None)
    )?;
    let mut slots = vec![0; store.get_shard_count()];
    let members =
        members.iterate_found_objects().filter_map(|object| parse_member_key(&object.key));
    for member in members.filter(|member| member.name != name) {
        slots[store.get_shard_index(&get_log_state_key(member.log))] += 1;
    }
    let is_reserved =
        |key: String| reservations.iterate_found_objects().any(|object| object.key == key);
    for (shard_index, slot) in slots.iter_mut().enumerate() {
        while is_reserved(get_reservation_key(shard_index, *slot)) {
            *slot += 1;
        }
    }
    Ok(slots)
}
