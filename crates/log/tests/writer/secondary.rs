//! The repetition of late entries on a second shard, and the takeover of such a log.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_emulator::{DelayRange, FaultConfig, LatencyProfile};
use snapdisk_format::envelope::Record;
use snapdisk_format::log::{LogPhase, LogState, SEAL_LENGTH};
use snapdisk_format::{EntryNumber, Feature, VolumeId, WriteSequence, keys};
use snapdisk_log::recovery::{ClosedLog, read_closed_log};
use snapdisk_log::takeover::{
    close_log, collect_secondary_entries, read_log_state, revoke_log, start_sealing,
};
use snapdisk_store::Operation;

use crate::fixture::{CONFIG, EPOCH, Fixture, LATENCY, Source, run_sharded_test};

const PRIMARY: usize = 0;
const SECONDARY: usize = 1;
const STALL: Duration = Duration::from_millis(400);
const COMMIT_INTERVAL: Duration = Duration::from_millis(40);
const COMMIT_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the latency of one commit, or `None` after [`COMMIT_TIMEOUT`].
pub async fn commit_batch(fixture: &Fixture, source: &Arc<Source>) -> Option<Duration> {
    let (runtime, start) = (&fixture.runtime, fixture.runtime.now());
    source.submit_batch();
    let sequence = source.get_submitted_sequence();
    let poll = async {
        while source.get_sequences().0 < sequence {
            runtime.sleep(Duration::from_millis(1)).await;
        }
    };
    runtime.timeout(COMMIT_TIMEOUT, poll).await.ok().map(|()| runtime.now() - start)
}

/// Starts a commit in each [`COMMIT_INTERVAL`], and returns the longest latency.
async fn commit_batches(fixture: &Fixture, source: &Arc<Source>, count: u32) -> Duration {
    let commit = async |index: u32| {
        fixture.runtime.sleep(COMMIT_INTERVAL * index).await;
        commit_batch(fixture, source).await.unwrap_or(Duration::MAX)
    };
    futures::future::join_all((0..count).map(commit)).await.into_iter().max().unwrap()
}

fn create_stall() -> FaultConfig {
    let tail_delay = DelayRange { min: STALL, max: STALL };
    let (key_substring, config) = ("/entries/".to_owned(), FaultConfig::with_latency(LATENCY));
    FaultConfig { key_substring, tail_probability: 1.0, tail_delay, ..config }
}

fn create_outage() -> FaultConfig {
    FaultConfig { is_unavailable: true, ..FaultConfig::with_latency(LATENCY) }
}

async fn read_state(fixture: &Fixture) -> LogState {
    read_log_state(&fixture.store, fixture.log.get_id()).await.unwrap().value
}

/// Returns the keys of the entries on the secondary shard, without the seals.
fn list_repeated_keys(fixture: &Fixture) -> Vec<String> {
    let objects =
        fixture.shards[SECONDARY].objects.list_objects(keys::ENTRY_COPIES_PREFIX).into_iter();
    objects.filter(|object| object.size_bytes != SEAL_LENGTH).map(|object| object.key).collect()
}

/// Stalls the primary shard for a few entries. Returns their source once all are stored.
pub async fn stall_primary_briefly(fixture: &Fixture) -> Arc<Source> {
    let source = fixture.add_source(1);
    commit_batches(fixture, &source, 40).await;
    fixture.shards[PRIMARY].faults.set_config(create_stall());
    assert!(commit_batches(fixture, &source, 3).await > STALL);
    fixture.shards[PRIMARY].faults.set_config(FaultConfig::with_latency(LATENCY));
    commit_batches(fixture, &source, 20).await;
    source
}

/// Acknowledges five entries that never reach the primary shard. Returns their source and the first number.
pub async fn commit_only_on_secondary(fixture: &Fixture) -> (Arc<Source>, EntryNumber) {
    let source = stall_primary_briefly(fixture).await;
    let first_number = fixture.log.get_stored_end();
    let outage = FaultConfig { operations: vec![Operation::Put], ..create_outage() };
    fixture.shards[PRIMARY].faults.set_config(outage);
    for _ in 0..5 {
        commit_batch(fixture, &source).await.unwrap();
    }
    assert_eq!(fixture.log.get_stored_end(), first_number);
    (source, first_number)
}

/// Does not wait for the lease, like the takeover of a server whose clock has stopped.
async fn close_log_early(fixture: &Fixture) -> LogState {
    let Fixture { runtime, store, log, .. } = fixture;
    let observed = revoke_log(runtime, store, log.get_id()).await.unwrap();
    let attempt = start_sealing(runtime, store, log.get_id(), &observed, runtime.now()).await;
    attempt.unwrap().finish_sealing(runtime, store).await.unwrap().value
}

async fn read_records(fixture: &Fixture, state: &LogState) -> ClosedLog {
    read_closed_log(&fixture.store, fixture.log.get_id(), state).await.unwrap()
}

fn check_acknowledged_records(records: &ClosedLog, source: &Source) {
    let sequences =
        records.iterate_batches(source.volume, EPOCH).map(|batch| batch.last_sequence.0);
    assert_eq!(Vec::from_iter(sequences), Vec::from_iter(1..=source.get_sequences().0));
}

/// The damage must be reported, and must not affect a volume without writes.
fn check_limited_damage(records: &ClosedLog) {
    assert!(records.get_damage_error().is_some());
    assert!(records.has_last_batch(VolumeId(2), EPOCH, WriteSequence(0)));
}

pub fn list_entry_keys(fixture: &Fixture, number: EntryNumber) -> Vec<String> {
    let is_selected = |key: &String| keys::parse_secondary_key(key).unwrap().1 == number;
    list_repeated_keys(fixture).into_iter().filter(is_selected).collect()
}

#[test]
fn log_without_late_entries_does_not_use_the_secondary_shard() {
    run_sharded_test(async |fixture| {
        let source = fixture.add_source(1);
        assert!(commit_batches(&fixture, &source, 200).await < LATENCY * 2);
        assert!(!read_state(&fixture).await.uses_secondary_shard);
        assert_eq!(list_repeated_keys(&fixture), [""; 0]);
    });
}

#[test]
fn independent_tails_do_not_activate_the_secondary_shard() {
    for tail_probability in [0.0, 0.02] {
        run_sharded_test(async |fixture| {
            let (latency, profile) = (Duration::ZERO, Some(LatencyProfile::AmazonS3));
            let config = FaultConfig { latency, profile, tail_probability, ..create_stall() };
            fixture.shards.iter().for_each(|shard| shard.faults.set_config(config.clone()));
            commit_batches(&fixture, &fixture.add_source(1), 5000).await;
            let key = keys::get_secondary_use_key(fixture.log.get_id());
            assert_eq!(fixture.store.get(&key).await.unwrap(), None, "{tail_probability}");
        });
    }
}

#[test]
fn lasting_delay_of_the_primary_shard_activates_the_secondary_one() {
    run_sharded_test(async |fixture| {
        let source = fixture.add_source(1);
        commit_batches(&fixture, &source, 40).await;
        fixture.shards[PRIMARY].faults.set_config(FaultConfig::with_latency(LATENCY * 2));
        commit_batches(&fixture, &source, 150).await;
        let latency = commit_batches(&fixture, &source, 2000).await;
        assert!(latency < LATENCY + CONFIG.entry_interval, "{latency:?}");
    });
}

#[test]
fn short_stalls_do_not_hide_the_longer_ones_that_follow() {
    run_sharded_test(async |fixture| {
        let source = fixture.add_source(1);
        commit_batches(&fixture, &source, 40).await;
        let commit_with_latency = async |latency, count| {
            fixture.shards[PRIMARY].faults.set_config(FaultConfig::with_latency(latency));
            commit_batches(&fixture, &source, count).await;
        };
        for _ in 0..8 {
            commit_with_latency(LATENCY * 3, 2).await;
            commit_with_latency(LATENCY, 2).await;
        }
        assert!(!read_state(&fixture).await.uses_secondary_shard);
        commit_with_latency(LATENCY * 4, 4).await;
        commit_with_latency(LATENCY, 20).await;
        assert!(read_state(&fixture).await.uses_secondary_shard);
    });
}

#[test]
fn stall_of_the_primary_shard_delays_a_commit_by_one_repetition() {
    run_sharded_test(async |fixture| {
        let source = stall_primary_briefly(&fixture).await;
        fixture.shards[PRIMARY].faults.set_config(create_stall());
        let first_latency = commit_batches(&fixture, &source, 50).await;
        assert!(first_latency < LATENCY * 3, "{first_latency:?}");
        // Most entries are now late, so each is sent to both shards at once.
        let later_latency = commit_batches(&fixture, &source, 50).await;
        assert!(later_latency < LATENCY + CONFIG.entry_interval, "{later_latency:?}");
        fixture.runtime.sleep(STALL * 2).await;
        assert_eq!(source.get_sequences().1, source.get_submitted_sequence());
    });
}

#[test]
fn repeated_entry_is_acknowledged_only_after_all_earlier_entries() {
    run_sharded_test(async |fixture| {
        let source = stall_primary_briefly(&fixture).await;
        let (number, sequences) = (fixture.log.get_stored_end(), source.get_sequences());
        for (index, key_substring) in
            [(PRIMARY, "/entries/".to_owned()), (SECONDARY, format!("/{:016x}", number.0))]
        {
            let outage = FaultConfig { key_substring, ..create_outage() };
            fixture.shards[index].faults.set_config(outage);
        }
        commit_batches(&fixture, &source, 2).await;
        assert_eq!(list_entry_keys(&fixture, number.add_entries(1)).len(), 2);
        assert_eq!(source.get_sequences(), sequences);
    });
}

#[test]
fn secondary_shard_is_emptied_and_deactivated_after_the_stalls() {
    run_sharded_test(async |fixture| {
        let source = stall_primary_briefly(&fixture).await;
        let object_count = list_repeated_keys(&fixture).len();
        commit_batches(&fixture, &source, 100).await;
        assert!(read_state(&fixture).await.uses_secondary_shard);
        assert!(list_repeated_keys(&fixture).len() <= object_count + 12);
        commit_batches(&fixture, &source, 2100).await;
        assert!(!read_state(&fixture).await.uses_secondary_shard);
        assert_eq!(list_repeated_keys(&fixture), [""; 0]);
    });
}

#[test]
fn stalls_of_both_shards_repeat_a_bounded_share_of_the_entries() {
    run_sharded_test(async |fixture| {
        let source = stall_primary_briefly(&fixture).await;
        let stalls = FaultConfig { tail_probability: 0.5, ..create_stall() };
        fixture.shards.iter().for_each(|shard| shard.faults.set_config(stalls.clone()));
        let first_number = fixture.log.get_stored_end();
        commit_batches(&fixture, &source, 170).await;
        let entry_count = fixture.log.get_stored_end().0 - first_number.0;
        let repeated_count = list_repeated_keys(&fixture).len() as u64 / 2;
        assert!(repeated_count < entry_count * 3 / 4, "{repeated_count} of {entry_count}");
    });
}

#[test]
fn cluster_of_an_earlier_format_version_repeats_no_entry() {
    run_sharded_test(async |fixture| {
        fixture.log_store.reset_format_version(Feature::SecondaryShard.get_format_version() - 1);
        stall_primary_briefly(&fixture).await;
        assert!(!read_state(&fixture).await.uses_secondary_shard);
        assert_eq!(list_repeated_keys(&fixture), [""; 0]);
    });
}

#[test]
fn takeover_needs_no_secondary_shard_that_has_failed_before() {
    run_sharded_test(async |fixture| {
        let source = stall_primary_briefly(&fixture).await;
        assert!(read_state(&fixture).await.uses_secondary_shard);
        fixture.shards[SECONDARY].faults.set_config(create_outage());
        commit_batches(&fixture, &source, 60).await;
        let (store, log) = (&fixture.log_store, fixture.log.get_id());
        let observed = revoke_log(&fixture.runtime, store, log).await.unwrap();
        let close = close_log(&fixture.runtime, store, log, observed, fixture.runtime.now());
        let state =
            fixture.runtime.timeout(CONFIG.lease_duration * 2, close).await.unwrap().unwrap();
        check_acknowledged_records(&read_records(&fixture, &state).await, &source);
    });
}

#[test]
fn secondary_shard_that_refuses_writes_is_not_activated() {
    run_sharded_test(async |fixture| {
        let outage = FaultConfig { operations: vec![Operation::Put], ..create_outage() };
        fixture.shards[SECONDARY].faults.set_config(outage);
        stall_primary_briefly(&fixture).await;
        let key = keys::get_secondary_use_key(fixture.log.get_id());
        assert_eq!(fixture.store.get(&key).await.unwrap(), None);
    });
}

#[test]
fn takeover_moves_both_objects_of_each_entry_to_the_primary_shard() {
    run_sharded_test(async |fixture| {
        let (source, number) = commit_only_on_secondary(&fixture).await;
        let (store, log) = (&fixture.store, fixture.log.get_id());
        store.delete(&list_entry_keys(&fixture, number.add_entries(4))[..1]).await.unwrap();
        collect_secondary_entries(store, log, &read_state(&fixture).await).await.unwrap();
        let state = close_log_early(&fixture).await;
        assert_eq!(state.phase, LogPhase::Closed { end: number.add_entries(5) });
        collect_secondary_entries(store, log, &state).await.unwrap();
        assert_eq!(list_repeated_keys(&fixture), [""; 0]);
        store.delete(&[keys::get_log_entry_key(log, number.add_entries(1))]).await.unwrap();
        let records = read_records(&fixture, &state).await;
        assert!(records.get_damage_error().is_none());
        check_acknowledged_records(&records, &source);
    });
}

#[test]
fn replaced_server_acknowledges_nothing_through_the_secondary_shard() {
    run_sharded_test(async |fixture| {
        let (source, _) = commit_only_on_secondary(&fixture).await;
        close_log_early(&fixture).await;
        assert!(fixture.log.get_lease().is_held());
        assert_eq!(commit_batch(&fixture, &source).await, None);
        assert!(fixture.log.get_lease().is_fenced());
    });
}

#[test]
fn loss_of_both_secondary_objects_is_reported_if_a_later_entry_exists() {
    run_sharded_test(async |fixture| {
        let (source, number) = commit_only_on_secondary(&fixture).await;
        fixture.store.delete(&list_entry_keys(&fixture, number.add_entries(3))).await.unwrap();
        let state = close_log_early(&fixture).await;
        let records = read_records(&fixture, &state).await;
        check_limited_damage(&records);
        let last_batch = records.iterate_batches(source.volume, EPOCH).last().unwrap();
        assert_eq!(last_batch.last_sequence.0, source.get_sequences().0);
    });
}

#[test]
fn loss_of_both_secondary_objects_is_reported_after_a_renewal() {
    run_sharded_test(async |fixture| {
        let (_source, number) = commit_only_on_secondary(&fixture).await;
        let key_substring = "/entries/".to_owned();
        fixture.shards[PRIMARY].faults.set_config(FaultConfig { key_substring, ..create_outage() });
        fixture.runtime.sleep(CONFIG.lease_duration).await;
        fixture.store.delete(&list_entry_keys(&fixture, number.add_entries(4))).await.unwrap();
        let state = close_log_early(&fixture).await;
        check_limited_damage(&read_records(&fixture, &state).await);
    });
}

#[test]
fn secondary_shard_stays_in_the_state_until_the_primary_one_has_its_entries() {
    run_sharded_test(async |fixture| {
        let (source, _) = commit_only_on_secondary(&fixture).await;
        let key_substring = "/entries/".to_owned();
        fixture.shards[PRIMARY].faults.set_config(FaultConfig { key_substring, ..create_outage() });
        fixture.runtime.sleep(CONFIG.cleanup_interval * 3).await;
        let state = close_log_early(&fixture).await;
        check_acknowledged_records(&read_records(&fixture, &state).await, &source);
    });
}

#[test]
fn takeover_finds_the_secondary_shard_by_either_the_state_or_the_record() {
    for (is_state_reverted, is_record_lost) in [(true, false), (false, true), (true, true)] {
        run_sharded_test(async |fixture| {
            let (store, log) = (&fixture.store, fixture.log.get_id());
            fixture.runtime.sleep(CONFIG.lease_duration).await;
            // Without the record, only a state that is known to be damaged leads to the secondary shard.
            let is_rebuilt = is_state_reverted && is_record_lost;
            let early_state = LogState { is_rebuilt, ..read_state(&fixture).await };
            let (source, _) = commit_only_on_secondary(&fixture).await;
            if is_state_reverted {
                let key = keys::get_log_state_key(log);
                store.put_hint(&key, early_state.encode(&key)).await.unwrap();
            }
            if is_record_lost {
                store.delete(&[keys::get_secondary_use_key(log)]).await.unwrap();
            }
            let state = close_log_early(&fixture).await;
            check_acknowledged_records(&read_records(&fixture, &state).await, &source);
        });
    }
}
