//! An entry that the store confirms long after the last renewal, while the lease still seems held.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use snapdisk_format::keys;
use snapdisk_log::takeover::revoke_log;

use crate::fixture::{Fixture, LATENCY, Source, run_sharded_test, run_test};
use crate::secondary::{commit_batch, commit_only_on_secondary};

/// The replacement of a lost log state takes longer.
const PAUSE_SECONDS: u64 = 4;

/// Also blocks the renewals, as in the moment after the pause.
fn simulate_pause(fixture: &Fixture) {
    let state_key = keys::get_log_state_key(fixture.log.get_id());
    for shard in &fixture.shards {
        shard.gate.added_seconds.fetch_add(PAUSE_SECONDS, Ordering::Relaxed);
        shard.gate.blocked_puts.lock().insert(state_key.clone());
    }
}

/// The takeover has sealed none of the log's next numbers.
async fn expect_fence_without_seal(fixture: &Fixture, source: &Arc<Source>) {
    simulate_pause(fixture);
    revoke_log(&fixture.runtime, &fixture.store, fixture.log.get_id()).await.unwrap();
    assert_eq!(commit_batch(fixture, source).await, None, "a replaced log has committed");
    assert!(fixture.log.get_lease().is_fenced());
}

#[test]
fn entry_after_a_pause_is_not_acknowledged_by_a_replaced_log() {
    run_test(async |fixture| expect_fence_without_seal(&fixture, &fixture.add_source(1)).await);
}

#[test]
fn repeated_entry_after_a_pause_is_not_acknowledged_by_a_replaced_log() {
    run_sharded_test(async |fixture| {
        let (source, _) = commit_only_on_secondary(&fixture).await;
        expect_fence_without_seal(&fixture, &source).await;
    });
}

#[test]
fn only_the_first_entry_after_a_pause_awaits_a_read_of_the_state() {
    run_test(async |fixture| {
        let source = fixture.add_source(1);
        for _ in 0..200 {
            assert!(commit_batch(&fixture, &source).await.unwrap() < LATENCY * 2);
        }
        simulate_pause(&fixture);
        assert!(commit_batch(&fixture, &source).await.unwrap() >= LATENCY * 2);
        assert!(commit_batch(&fixture, &source).await.unwrap() < LATENCY * 2);
    });
}
