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
#[should_panic(expected = "the token was accepted for content without its saved write")]
fn token_is_refused_after_a_restore_of_the_stores_disk() {
    run_scenario("store_damage.reconnect_after_bucket_restore");
}

#[test]
#[should_panic(expected = "a saved write is missing with no error")]
fn loss_of_the_last_log_entry_is_reported() {
    run_scenario("store_damage.lose_last_log_entry");
}

#[test]
#[should_panic(expected = "a saved write is gone, and `check` exits with 0")]
fn late_duplicate_does_not_hide_a_lost_manifest() {
    run_scenario("store_damage.repeat_creation_of_lost_manifest");
}

#[test]
#[should_panic(expected = "`check` passed, but no server starts")]
fn lost_store_identity_is_reported_or_repaired() {
    run_scenario("store_damage.lose_store_identity");
}

#[test]
#[should_panic(expected = "a replica of a log that no longer exists fails each drain")]
fn drain_succeeds_after_a_bucket_restore() {
    run_scenario("store_damage.drain_after_bucket_restore");
}

#[test]
#[should_panic(expected = "a replicated write is missing with no error")]
fn rollback_of_the_last_replica_disk_is_reported() {
    run_scenario("store_damage.roll_back_last_replica_disk");
}

#[test]
#[should_panic(expected = "an abandoned write replaced a newer saved write")]
fn abandoned_write_behind_a_proxy_is_refused() {
    run_scenario("connections.deliver_abandoned_write");
}

#[test]
#[should_panic(expected = "a client with a credential is locked out")]
fn unauthenticated_connections_lock_out_no_client() {
    run_scenario("connections.fill_slots_without_credentials");
}

#[test]
#[should_panic(expected = "the RSS exceeds the write buffer and the memory cache")]
fn rss_stays_near_the_write_buffer_and_the_memory_cache() {
    run_scenario("memory.run_mixed_load");
}

#[test]
#[should_panic(expected = "a replicated commit stalls after another volume's large write")]
fn large_write_in_an_outage_stalls_no_replicated_commit() {
    run_scenario("store_outage.write_large_payload_in_outage");
}

#[test]
#[should_panic(expected = "replicated overwrites stall after")]
fn replicated_overwrites_continue_in_an_outage() {
    run_scenario("store_outage.overwrite_in_outage");
}

#[test]
#[should_panic(expected = "commands hang beyond --api-timeout")]
fn long_calls_time_out_in_an_outage() {
    run_scenario("store_outage.run_long_calls_in_outage");
}

#[test]
#[should_panic(expected = "the emulator fails each PUT although its disk has space again")]
fn emulator_recovers_from_a_full_disk() {
    run_scenario("store_outage.fill_disk_of_emulator");
}

#[test]
#[should_panic(expected = "the outage closed a forwarded connection")]
fn forwarded_connection_survives_a_long_outage() {
    run_scenario("store_outage.forward_writes_in_long_outage");
}

#[test]
#[should_panic(expected = "the client of one volume reconnected and wrote to another")]
fn client_of_a_removed_socket_reaches_no_other_volume() {
    run_scenario("gateways.remove_socket_directory");
}

#[test]
#[should_panic(expected = "the gateway's memory exceeds its write buffer")]
fn stalled_gateway_stays_within_its_write_buffer() {
    run_scenario("gateways.fill_write_buffer_in_stall");
}

#[test]
#[should_panic(expected = "the gateway failed beside two reachable servers")]
fn gateway_leaves_a_path_that_drops_large_packets() {
    run_scenario("gateways.drop_large_packets_to_owner");
}

#[test]
#[should_panic(expected = "a volume without forks keeps pins")]
fn pin_of_an_abandoned_fork_is_collected() {
    run_scenario("maintenance.abandon_fork");
}

#[test]
#[should_panic(expected = "a snapshot below the limit got limit_exceeded")]
fn history_rewrite_does_not_count_against_the_snapshot_limit() {
    run_scenario("maintenance.create_snapshot_during_history_rewrite");
}

#[test]
#[should_panic(expected = "the schedule skips snapshots")]
fn schedule_continues_after_a_backward_clock_step() {
    run_scenario("maintenance.set_wall_clock_back");
}

#[test]
#[should_panic(expected = "a snapshot with expected_token lacks an acknowledged write")]
fn http_call_to_an_older_server_is_checked() {
    run_scenario("commands.expect_token_during_upgrade");
}

#[test]
#[should_panic(expected = "the import hangs on a paused server")]
fn import_does_not_hang_on_a_paused_server() {
    run_scenario("commands.pause_server_of_import");
}

#[test]
#[should_panic(expected = "a call received its report after the revocation of its credential")]
fn revocation_ends_a_long_call() {
    run_scenario("commands.revoke_during_long_call");
}

#[test]
#[should_panic(expected = "a write before DISC was dropped beside a disjoint writer")]
fn write_before_disc_is_applied_beside_a_disjoint_writer() {
    run_scenario("gateways.disconnect_beside_disjoint_writer");
}

#[test]
#[should_panic(expected = "the read-ahead is outside the write buffer")]
fn read_ahead_stays_within_the_write_buffer() {
    run_scenario("gateways.read_ahead_on_many_connections");
}
