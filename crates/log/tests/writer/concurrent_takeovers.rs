//! Two takeovers of a log whose server still runs. The store loses the only object of its last entry.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_format::envelope::Record;
use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::{EntryNumber, keys};
use snapdisk_log::recovery::read_closed_log;
use snapdisk_log::takeover::{
    SealingAttempt, read_log_state, reclaim_log, revoke_log, start_sealing,
};
use snapdisk_store::Store;

use crate::fixture::{EPOCH, Fixture, Source, open_store, run_sharded_test, run_test};
use crate::gate::GatedStore;
use crate::secondary::{list_entry_keys, stall_primary_briefly};

/// A takeover on a store without latency reaches its next blocked request within this time.
const STEP_DURATION: Duration = Duration::from_millis(10);

/// A server that takes the log over, with a gate before each shard.
struct Taker {
    store: Store,
    gates: Vec<Arc<GatedStore>>,
}

impl Taker {
    async fn new(fixture: &Fixture) -> Self {
        let gates =
            Vec::from_iter(fixture.shards.iter().map(|it| GatedStore::new(it.objects.clone())));
        let store = open_store(&fixture.runtime, gates.iter().map(|it| it.clone() as _)).await;
        Self { store, gates }
    }

    fn block_response(&self, key: &str) {
        for gate in &self.gates {
            gate.blocked_responses.lock().insert(key.to_owned());
        }
    }

    fn block_put(&self, key: &str) {
        for gate in &self.gates {
            gate.blocked_puts.lock().insert(key.to_owned());
        }
    }

    fn unblock_responses(&self) {
        self.gates.iter().for_each(|gate| gate.blocked_responses.update(|keys| keys.clear()));
    }

    fn unblock_puts(&self) {
        self.gates.iter().for_each(|gate| gate.blocked_puts.update(|keys| keys.clear()));
    }

    async fn finish_sealing(&self, fixture: &Fixture, attempt: SealingAttempt) -> LogState {
        attempt.finish_sealing(&fixture.runtime, &self.store).await.unwrap().value
    }
}

/// Blocks the log's PUTs of `keys` and of its state, and sends one more entry.
async fn send_entry(fixture: &Fixture, source: &Arc<Source>, keys: &[String]) {
    let state_key = keys::get_log_state_key(fixture.log.get_id());
    for shard in &fixture.shards {
        shard.gate.blocked_puts.lock().extend(keys.iter().chain([&state_key]).cloned());
    }
    source.submit_batch();
    fixture.runtime.sleep(Duration::from_millis(300)).await;
}

/// Does not wait for the lease, like the takeover of a server whose clock has stopped.
async fn start_takeovers(fixture: &Fixture) -> [SealingAttempt; 2] {
    let Fixture { runtime, store, log, .. } = fixture;
    let observed = revoke_log(runtime, store, log.get_id()).await.unwrap();
    let start = async || {
        start_sealing(runtime, store, log.get_id(), &observed, runtime.now()).await.unwrap()
    };
    [start().await, start().await]
}

/// One takeover reads `lost_key`, and waits for the request that `block_request` selects until the other has
/// closed the log without that object.
async fn close_log_before_restore(
    fixture: &Fixture,
    lost_key: &str,
    block_request: impl Fn(&Taker),
) -> LogState {
    let [slow_attempt, attempt] = start_takeovers(fixture).await;
    let slow_taker = Taker::new(fixture).await;
    block_request(&slow_taker);
    let close = async {
        fixture.runtime.sleep(STEP_DURATION).await;
        fixture.store.delete(&[lost_key.to_owned()]).await.unwrap();
        let state = Taker::new(fixture).await.finish_sealing(fixture, attempt).await;
        slow_taker.unblock_responses();
        slow_taker.unblock_puts();
        state
    };
    futures::join!(slow_taker.finish_sealing(fixture, slow_attempt), close).1
}

/// Applies the log's blocked PUTs of entries on its own shard, and reports whether it acknowledges its last one.
async fn resume_entries(fixture: &Fixture, source: &Source) -> bool {
    fixture.shards[0].gate.blocked_puts.update(|keys| keys.retain(|key| key.ends_with("/state")));
    fixture.runtime.sleep(Duration::from_millis(300)).await;
    source.get_sequences().0 == source.get_submitted_sequence()
}

fn get_primary_keys(fixture: &Fixture, number: EntryNumber) -> [String; 2] {
    let key = keys::get_log_entry_key(fixture.log.get_id(), number);
    [key.clone(), keys::get_copy_key(&key)]
}

#[test]
fn entry_at_the_end_of_a_closed_log_is_not_acknowledged() {
    // A reclamation would delete a restored entry, so that even the writer's first PUT succeeds.
    for is_reclaimed in [false, true] {
        run_test(async |fixture| {
            let (source, number) = (fixture.add_source(1), EntryNumber(0));
            let [key, copy_key] = get_primary_keys(&fixture, number);
            send_entry(&fixture, &source, &[key]).await;
            let state = close_log_before_restore(&fixture, &copy_key, |taker| {
                taker.block_response(&copy_key)
            })
            .await;
            assert_eq!(state.phase, LogPhase::Closed { end: number });
            if is_reclaimed {
                let Fixture { runtime, store, log, .. } = &fixture;
                assert_eq!(reclaim_log(runtime, store, log.get_id()).await.unwrap(), []);
            }
            assert!(!resume_entries(&fixture, &source).await, "a lost entry is acknowledged");
        });
    }
}

#[test]
fn repeated_entry_at_the_end_of_a_closed_log_is_not_acknowledged() {
    run_sharded_test(async |fixture| {
        let source = stall_primary_briefly(&fixture).await;
        let number = fixture.log.get_stored_end();
        let mut prefixes = (0..).map(|salt| keys::get_secondary_prefix(fixture.log.get_id(), salt));
        let is_secondary = |prefix: &String| fixture.store.get_shard_index(prefix) == 1;
        let prefix = prefixes.find(is_secondary).unwrap();
        let [lost_key, blocked_key] = keys::get_secondary_keys(&prefix, number);
        let [key, copy_key] = get_primary_keys(&fixture, number);
        send_entry(&fixture, &source, &[key, copy_key, blocked_key.clone()]).await;
        assert_eq!(list_entry_keys(&fixture, number), [lost_key.as_str()]);
        let state =
            close_log_before_restore(&fixture, &lost_key, |taker| taker.block_put(&blocked_key))
                .await;
        assert_eq!(state.phase, LogPhase::Closed { end: number });
        assert!(!resume_entries(&fixture, &source).await, "a lost entry is acknowledged");
    });
}

#[test]
fn log_is_not_closed_at_seals_that_another_takeover_replaces() {
    run_test(async |fixture| {
        let Fixture { runtime, store, log, .. } = &fixture;
        let (source, number) = (fixture.add_source(1), EntryNumber(0));
        let [key, copy_key] = get_primary_keys(&fixture, number);
        send_entry(&fixture, &source, std::slice::from_ref(&key)).await;
        let [restoring_attempt, attempt] = start_takeovers(&fixture).await;
        let restoring_taker = Taker::new(&fixture).await;
        restoring_taker.block_response(&copy_key);
        let close = async {
            runtime.sleep(STEP_DURATION).await;
            store.delete(std::slice::from_ref(&copy_key)).await.unwrap();
            // The first takeover stops just before it replaces the seal.
            restoring_taker.block_put(&key);
            restoring_taker.unblock_responses();
            runtime.sleep(STEP_DURATION).await;
            let state = Taker::new(&fixture).await.finish_sealing(&fixture, attempt).await;
            restoring_taker.unblock_puts();
            state
        };
        let restore = restoring_taker.finish_sealing(&fixture, restoring_attempt);
        let (_, state) = futures::join!(restore, close);
        assert!(resume_entries(&fixture, &source).await);
        assert_eq!(state.phase, LogPhase::Closed { end: number.add_entries(1) });
        let closed_log = read_closed_log(store, log.get_id(), &state).await.unwrap();
        assert_eq!(closed_log.iterate_batches(source.volume, EPOCH).count(), 1);
    });
}

#[test]
fn restore_of_a_rebuilt_log_keeps_the_seal_of_another_takeover() {
    run_test(async |fixture| {
        let Fixture { store, log, .. } = &fixture;
        let (source, number) = (fixture.add_source(1), EntryNumber(0));
        let [key, copy_key] = get_primary_keys(&fixture, number);
        send_entry(&fixture, &source, &[key]).await;
        let state = read_log_state(store, log.get_id()).await.unwrap().value;
        let state_key = keys::get_log_state_key(log.get_id());
        let bytes = LogState { is_rebuilt: true, ..state }.encode(&state_key);
        store.put_hint(&state_key, bytes).await.unwrap();
        let state =
            close_log_before_restore(&fixture, &copy_key, |taker| taker.block_response(&copy_key))
                .await;
        assert_eq!(state.phase, LogPhase::Closed { end: number });
        assert!(!resume_entries(&fixture, &source).await, "a lost entry is acknowledged");
    });
}
