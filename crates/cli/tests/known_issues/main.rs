//! Open bugs, shown on real processes. Each test is named for the correct behaviour, and expects
//! the symptom of its bug. A fix replaces the test and its scenario with a regression test.
#![allow(clippy::unwrap_used)]

use std::process::{Command, Stdio};

const BUG_EXIT_CODE: i32 = 3;

/// Runs the Python function `scenario`. The panic contains a symptom only if that function has
/// observed it, so an error of the harness fails the test.
fn run_scenario(scenario: &str) {
    let output = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/known_issues/run"))
        .arg(scenario)
        .env("SNAPDISK", env!("CARGO_BIN_EXE_snapdisk"))
        .stderr(Stdio::inherit())
        .output()
        .unwrap();
    let symptom = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.code() != Some(BUG_EXIT_CODE), "{symptom}");
    assert!(output.status.success(), "the harness failed with {}", output.status);
}

#[test]
#[should_panic(expected = "a replicated write is missing with no error")]
fn rollback_of_all_replica_disks_is_reported() {
    run_scenario("store_damage.roll_back_all_replica_disks");
}

#[test]
#[should_panic(expected = "an abandoned write replaced a newer saved write")]
fn abandoned_write_behind_a_proxy_is_refused() {
    run_scenario("connections.deliver_abandoned_write");
}

#[test]
#[should_panic(expected = "the RSS exceeds the write buffer and the memory cache")]
fn rss_stays_near_the_write_buffer_and_the_memory_cache() {
    run_scenario("memory.run_mixed_load");
}

#[test]
#[should_panic(expected = "a snapshot with expected_token lacks an acknowledged write")]
fn http_call_to_an_older_server_is_checked() {
    run_scenario("commands.expect_token_during_upgrade");
}

#[test]
#[should_panic(expected = "a client of the bare name reconnected to older content")]
fn read_of_a_bare_name_is_saved_by_an_older_owner() {
    run_scenario("connections.read_unsaved_write_of_older_owner");
}

#[test]
#[should_panic(expected = "a snapshot of proven age lacks an acknowledged write")]
fn snapshot_is_refused_after_a_takeover_by_the_first_release() {
    run_scenario("commands.delay_snapshot_across_unrecorded_takeover");
}
