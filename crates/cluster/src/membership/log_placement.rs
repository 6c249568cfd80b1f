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

pub(crate) struct LogSlot {
    pub shard_index: usize,
    reservation_key: Option<String>,
}

impl LogSlot {
    /// Reserves the lowest free slot. The earlier incarnations of server `name` occupy none.
    pub async fn reserve(runtime: &Runtime, store: &Store, name: &str) -> Result<Self, StoreError> {
        let shard_count = store.get_shard_count();
        if shard_count == 1 {
            return Ok(Self { shard_index: 0, reservation_key: None });
        }
        let content = runtime.random_u64().to_string();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let free_slots = list_free_slots(store, name).await?.into_iter().enumerate();
            let (shard_index, slot) = free_slots
                .min_by_key(|&(_, slot)| (slot, runtime.random_u64()))
                .expect("a store has at least one shard");
            let key = get_reservation_key(shard_index, slot);
            let outcome = store.compare_and_swap(&key, None, content.clone().into()).await?;
            if let PutOutcome::Applied(_) = outcome {
                return Ok(Self { shard_index, reservation_key: Some(key) });
            }
        }
        let shard_index = (runtime.random_u64() % shard_count as u64) as usize;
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

/// Returns whether shard `shard_index` accepts one write and read at once.
pub(crate) async fn probe_shard(runtime: &Runtime, store: &Store, shard_index: usize) -> bool {
    let key = (0_u64..)
        .map(|number| format!("shard-{number}"))
        .find(|key| store.get_shard_index(key) == shard_index)
        .expect("the hash of the keys reaches every shard");
    let is_reached = runtime.timeout(PROBE_TIMEOUT, store.probe_path(&key)).await == Ok(Ok(()));
    if is_reached {
        store.delete_path_probe(&key);
    }
    is_reached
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
