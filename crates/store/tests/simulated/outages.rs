//! Rejections, hangs and falsely empty listings.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, try_join_all};
use snapdisk_emulator::{FaultConfig, FaultyStore, MemoryStore};
use snapdisk_sim_runtime::Simulation;
use snapdisk_store::{
    Operation, PutOutcome, RequestError, Shard, Store, StoreConfig, open_backend,
};

use crate::LATENCY;
use crate::reliable::{Fixture, run_with_faults};

const SECOND: Duration = Duration::from_secs(1);

async fn end_faults_after(fixture: &Fixture, delay: Duration) {
    fixture.runtime.sleep(delay).await;
    fixture.faults.set_config(FaultConfig::with_latency(LATENCY));
}

fn reject_all_requests() -> FaultConfig {
    FaultConfig { rejection_probability: 1.0, ..FaultConfig::with_latency(LATENCY) }
}

#[test]
fn read_outlasts_a_short_rejection_and_reports_a_long_one() {
    run_with_faults(1, reject_all_requests(), async |fixture| {
        let error = fixture.store.get("key").await.unwrap_err();
        assert!(matches!(error.cause, RequestError::Rejected(_)), "{error}");
        let (result, ()) = join(fixture.store.get("key"), end_faults_after(&fixture, SECOND)).await;
        assert_eq!(result, Ok(None));
    });
}

#[test]
fn write_outlasts_a_long_rejection() {
    run_with_faults(1, reject_all_requests(), async |fixture| {
        let write = fixture.store.compare_and_swap("key", None, Bytes::new());
        let (result, ()) = join(write, end_faults_after(&fixture, 600 * SECOND)).await;
        assert!(matches!(result, Ok(PutOutcome::Applied(_))), "{result:?}");
    });
}

#[test]
fn hanging_store_is_counted_and_reported() {
    let config = FaultConfig { hang_probability: 1.0, ..FaultConfig::with_latency(LATENCY) };
    run_with_faults(1, config, async |fixture| {
        let Fixture { runtime, store, counters, .. } = &fixture;
        let observe = async {
            runtime.sleep(2 * SECOND).await;
            for seconds in 3..47 {
                runtime.sleep(SECOND).await;
                assert_eq!(store.get_outage().unwrap().duration.as_secs(), seconds);
            }
            assert!(counters.get_counts(Operation::Get).error_count >= 6);
            end_faults_after(&fixture, Duration::ZERO).await;
        };
        assert_eq!(join(store.get("key"), observe).await.0, Ok(None));
        assert_eq!(store.get_outage(), None);
    });
}

#[test]
fn limited_retries_outlast_an_outage_of_all_shards_but_not_of_one() {
    Simulation::run(1, async |simulation| {
        let runtime = simulation.get_runtime();
        let healthy = FaultConfig::with_latency(LATENCY);
        let create_shard = |_| {
            Arc::new(FaultyStore::new(
                runtime.clone(),
                Arc::new(MemoryStore::new()),
                healthy.clone(),
            ))
        };
        let shards = [0, 1].map(create_shard);
        let named = shards.iter().map(|it| Shard { name: String::new(), backend: it.clone() });
        let backend = open_backend(&runtime, named.collect(), None).await.unwrap();
        let store = Store::new(runtime.clone(), backend, StoreConfig::default());
        let [key, other_key] = [0, 1].map(|shard_index| {
            let mut keys = (0..).map(|index| format!("key-{index}"));
            keys.find(|key| store.get_shard_index(key) == shard_index).unwrap()
        });
        let unavailable = FaultConfig { is_unavailable: true, ..healthy.clone() };
        shards.iter().for_each(|shard| shard.set_config(unavailable.clone()));
        let limited_store = store.limit_retries();
        let mut read = pin!(limited_store.get(&key));
        runtime.timeout(300 * SECOND, &mut read).await.unwrap_err();
        shards[1].set_config(healthy);
        let read_other_shard = async {
            loop {
                store.get(&other_key).await.unwrap();
            }
        };
        tokio::select! {
            biased;
            result = runtime.timeout(65 * SECOND, read) => drop(result.unwrap().unwrap_err()),
            never = read_other_shard => never,
        }
    });
}

#[test]
fn request_that_loses_to_its_hedge_is_no_error() {
    let config = FaultConfig { tail_probability: 0.1, ..FaultConfig::with_latency(LATENCY) };
    run_with_faults(1, config, async |Fixture { store, counters, .. }| {
        for _ in 0..200 {
            store.get("key").await.unwrap();
        }
        let counts = counters.get_counts(Operation::Get);
        assert!(counts.request_count > 200 && counts.error_count == 0, "{counts:?}");
    });
}

#[test]
fn empty_page_hides_no_key_from_a_listing_with_a_known_key() {
    let config = FaultConfig { empty_listing_probability: 0.4, ..FaultConfig::default() };
    run_with_faults(1, config, async |Fixture { store, .. }| {
        let keys: Vec<_> = (0..10).map(|index| format!("a/b/{index}")).collect();
        for key in &keys {
            store.create_immutable(key, Bytes::new()).await.unwrap();
        }
        for known_key in keys.iter().cycle().take(100) {
            let objects = store.list_with_known_key("a/b/", known_key).await.unwrap();
            assert!(objects.iter().map(|object| &object.key).eq(&keys), "{objects:?}");
        }
        assert_eq!(*store.list_with_known_key("a/c/", "a/c/lost").await.unwrap(), []);
    });
}

#[test]
fn empty_page_hides_no_key_from_a_listing_without_a_known_key() {
    let config = FaultConfig { empty_listing_probability: 0.4, ..FaultConfig::default() };
    run_with_faults(1, config, async |Fixture { store, .. }| {
        let keys: Vec<_> = (0..10).map(|index| format!("a/b/{index}")).collect();
        for key in &keys {
            store.create_immutable(key, Bytes::new()).await.unwrap();
        }
        for _ in 0..100 {
            let objects = store.list_all("a/b/", None).await.unwrap();
            assert!(objects.iter().map(|object| &object.key).eq(&keys), "{objects:?}");
            assert_eq!(store.list_page("a/b/", None).await.unwrap().objects[0].key, keys[0]);
            for empty_prefix in ["a/a/", "a/c/"] {
                assert_eq!(*store.list_all(empty_prefix, None).await.unwrap(), []);
            }
        }
    });
}

#[test]
fn deletion_of_listed_keys_costs_few_requests() {
    run_with_faults(1, FaultConfig::with_latency(LATENCY), async |fixture| {
        let Fixture { runtime, store, counters, .. } = &fixture;
        let keys: Vec<_> = (0..4000).map(|index| format!("a/b/{index:04}")).collect();
        for key in &keys {
            store.create_immutable(key, Bytes::new()).await.unwrap();
        }
        let get_request_count = || counters.get_counts(Operation::List).request_count;
        store.list_all("a/b/", None).await.unwrap();
        let page_count = get_request_count() as u32;
        let delete_keys = async {
            runtime.sleep(LATENCY * page_count / 2).await;
            try_join_all(keys[1..].chunks(1000).map(|batch| store.delete(batch))).await.unwrap();
            get_request_count()
        };
        let (objects, earlier_count) = join(store.list_all("a/b/", None), delete_keys).await;
        let objects = objects.unwrap();
        assert!(objects.iter().map(|object| &object.key).eq(&keys[..objects.len().max(1)]));
        // Only the pages of three keys that were requested before the deletion's end have deleted keys.
        assert!(objects.len() as u64 <= (earlier_count - u64::from(page_count)) * 3);
        let remaining = store.list_all("a/b/", None).await.unwrap();
        assert!(remaining.iter().map(|object| &object.key).eq(&keys[..1]));
        let request_count = get_request_count() - earlier_count;
        assert!(request_count <= 16, "{request_count} LIST requests followed the deletion");
    });
}
