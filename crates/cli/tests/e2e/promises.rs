//! Short runs of `snapdisk-fault-test`.

use std::time::Duration;

use snapdisk_fault_test::{DurabilityMix, Options, Phase, run_fault_test, start_recording};

use crate::harness::get_repository;

const REQUIRED_COUNTERS: [&str; 7] = [
    "replies.Token",
    "replies.Gateway",
    "replies.Reader",
    "refused_exports",
    "refused_writes",
    "fault.server",
    "check",
];

async fn expect_promises(configure: impl FnOnce(&mut Options), extra_counters: &[&str]) {
    expect_counters(configure, &[&REQUIRED_COUNTERS, extra_counters].concat()).await;
}

async fn expect_counters(configure: impl FnOnce(&mut Options), counter_prefixes: &[&str]) {
    // The directory is kept if the test fails, since a run cannot be replayed.
    let output_directory = tempfile::tempdir().unwrap().keep();
    start_recording(&output_directory).unwrap();
    let mut options = Options {
        snapdisk: env!("CARGO_BIN_EXE_snapdisk").into(),
        output_directory,
        duration: Duration::from_secs(90),
        volumes: 4,
        servers: 3,
        durability: DurabilityMix::Store,
        phases: vec![Phase::Plain, Phase::Gateway],
        planned: false,
        upgrade_from: None,
        api: Vec::new(),
    };
    configure(&mut options);
    let counters = match Box::pin(run_fault_test(&options)).await {
        Ok(report) => report.get_counters(),
        Err(error) => panic!("{error:#}\nsee {}", options.output_directory.display()),
    };
    for prefix in counter_prefixes {
        assert!(counters.keys().any(|name| name.starts_with(prefix)), "no {prefix}: {counters:#?}");
    }
    std::fs::remove_dir_all(&options.output_directory).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn promises_hold_under_load_and_random_faults() {
    expect_promises(|_| (), &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn promises_hold_for_both_classes_with_two_unreliable_replica_disks() {
    expect_promises(|options| options.durability = DurabilityMix::Mixed, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn promises_hold_for_agents_handovers_and_backups_under_random_faults() {
    let configure = |options: &mut Options| options.phases = vec![Phase::Migration, Phase::Backup];
    expect_counters(configure, &["handovers", "verified_backups", "fault.server", "check"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn planned_moves_and_restarts_lose_no_write() {
    expect_promises(|options| options.planned = true, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn planned_moves_restarts_and_class_changes_lose_no_write() {
    let configure = |options: &mut Options| {
        options.planned = true;
        options.durability = DurabilityMix::Mixed;
    };
    expect_promises(configure, &["api.change_class"]).await;
}

/// The gateways keep the earlier release. The run ends with a refused start of an old server.
async fn expect_promises_in_rolling_upgrade(format_version: u16) {
    let previous =
        get_repository().join(format!("target/test-tools/bin/snapdisk-format-{format_version}"));
    assert!(previous.exists(), "{previous:?} is missing; run scripts/build-previous-release");
    let configure = |options: &mut Options| {
        options.planned = true;
        options.durability = DurabilityMix::Mixed;
        options.upgrade_from = Some(previous);
    };
    let start_counter = format!("upgrade.from_format_{format_version}");
    expect_promises(configure, &["upgrade.servers", &start_counter]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rolling_upgrade_from_format_3_loses_no_write() {
    expect_promises_in_rolling_upgrade(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rolling_upgrade_from_format_4_loses_no_write() {
    expect_promises_in_rolling_upgrade(4).await;
}
