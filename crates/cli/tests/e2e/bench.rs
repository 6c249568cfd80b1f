//! `snapdisk bench`, with small sizes. No test asserts a speed.

use std::fs;

use serde_json::Value;

use crate::harness::{Cluster, ClusterOptions, Process, wait_until};

const SHORT_COMMITS: &str = "--volumes 4 --duration 1s --warm-up 0s";

fn find_phase<'a>(report: &'a Value, name: &str) -> &'a Value {
    let mut phases = report["phases"].as_array().unwrap().iter();
    phases
        .find(|phase| phase["name"] == name)
        .unwrap_or_else(|| panic!("no phase {name}: {report}"))
}

/// Returns the number of operations that were scheduled.
fn get_count(report: &Value, phase: &str, metric: &str) -> u64 {
    let metric = &find_phase(report, phase)["measurements"]["metrics"][metric];
    ["completed_count", "unsent_count"].iter().map(|field| metric[field].as_u64().unwrap()).sum()
}

#[tokio::test]
async fn reference_load_runs_on_each_kind_of_export_and_reports_merge() {
    let cluster = Cluster::start(2).await;
    for kind in ["direct", "write-through", "gateway"] {
        let options = format!("{SHORT_COMMITS} --via {kind} --store-stats {}", cluster.store_url);
        let report = cluster.run_cli_json(&format!("bench reference --verify {options}")).await;
        assert_eq!(get_count(&report, "load", "commit"), 80);
        assert!(get_count(&report, "verify", "read") > 0);
        let store =
            &find_phase(&report, "load")["usage"]["stores"][format!("{}/", cluster.store_url)];
        assert!(
            store["requests"]["PUT"].as_u64() > Some(0)
                && store["received_bytes"].as_u64() > Some(0)
        );
        fs::write(cluster.get_directory().join(kind), report.to_string()).unwrap();
    }
    assert!(cluster.create_client().list_volumes().await.unwrap().is_empty());
    let merged = cluster.run_cli_json("bench merge direct write-through gateway").await;
    assert_eq!(get_count(&merged, "load", "commit"), 240);
    let text = cluster.run_cli("bench merge direct --timeline").await.expect_success();
    assert!(text.contains("store requests:") && text.contains("UNIX TIME"), "{text}");
}

#[tokio::test]
async fn every_workload_runs() {
    let cluster = Cluster::start(1).await;
    let cases = [
        (format!("skewed {SHORT_COMMITS}"), "load", "commit"),
        (format!("noisy {SHORT_COMMITS}"), "disturbed", "neighbour_commit"),
        ("idle --duration 1ms".to_owned(), "load", "fsync"),
        ("sequential-write".to_owned(), "load", "final_flush"),
        ("sequential-read".to_owned(), "load", "read"),
        ("random-write --duration 100ms".to_owned(), "load", "write"),
        ("random-read --requests 100".to_owned(), "load", "read"),
    ];
    for (workload, phase, metric) in cases {
        let report = cluster.run_cli_json(&format!("bench {workload} --size 16MiB --verify")).await;
        assert!(get_count(&report, phase, metric) > 0, "{workload}");
    }
}

#[tokio::test]
async fn later_run_reads_an_aged_volume_and_notices_missing_data() {
    let mut cluster = Cluster::start(1).await;
    let age = "bench age --name aged --keep --size 16MiB --requests 2000";
    cluster.run_cli(age).await.expect_success();
    // A name that is taken belongs to someone else, so the failed run must not delete it.
    cluster.run_cli("bench idle --name aged").await.expect_failure("aged-0");
    cluster.servers[0].wipe();
    cluster.servers[0].restart().await;
    let uri = cluster.servers[0].get_uri("aged-0");
    let report = cluster.run_cli_json(&format!("bench cold-start --existing --uri {uri}")).await;
    assert_eq!(get_count(&report, "load", "read"), 1000);
    cluster.run_cli("bench sequential-read --existing --name aged").await.expect_success();

    cluster.run_cli("volume resize aged-0 --size 17MiB").await.expect_success();
    let output = cluster.run_cli("bench sequential-read --existing --name aged").await;
    output.expect_failure("returned zeros");
}

#[tokio::test]
async fn load_continues_on_the_new_token_after_its_server_is_killed() {
    let mut cluster = Cluster::start(2).await;
    let command_line = "bench reference --volumes 4 --duration 8s --warm-up 0s --name load \
        --reconnect-after 5s --verify --json --server";
    let mut command = cluster.create_command(&command_line.split_whitespace().collect::<Vec<_>>());
    command.arg(&cluster.servers[0].nbd_address);
    let mut bench = Process::spawn("bench", command);
    wait_until("the load has started", async || {
        cluster.get_store_statistics().await["stored_bytes"].as_u64() > Some(200 << 10)
    })
    .await;
    cluster.servers[0].wipe();
    assert!(bench.wait_for_exit().await.success());
    let report: Value = serde_json::from_str(&bench.read_stdout()).unwrap();
    assert!(find_phase(&report, "load")["measurements"]["reconnect_count"].as_u64() >= Some(4));
}

#[tokio::test]
async fn failed_run_prints_a_report_that_merges_with_a_complete_one() {
    let mut cluster = Cluster::start(1).await;
    let complete = cluster.run_cli_json(&format!("bench reference --verify {SHORT_COMMITS}")).await;
    let command_line =
        "bench reference --volumes 4 --duration 10m --warm-up 0s --keep --verify --json";
    let command = cluster.create_command(&command_line.split_whitespace().collect::<Vec<_>>());
    let mut bench = Process::spawn("bench", command);
    let received_bytes = async || cluster.get_store_statistics().await["received_bytes"].as_u64();
    let threshold = received_bytes().await.unwrap() + (4 << 20);
    wait_until("commits have completed", async || received_bytes().await > Some(threshold)).await;
    cluster.servers[0].wipe();
    assert!(!bench.wait_for_exit().await.success());
    let failed: Value = serde_json::from_str(&bench.read_stdout()).unwrap();
    assert!(get_count(&failed, "load", "commit") > 0);
    assert!(failed["errors"][0].as_str().unwrap().starts_with("phase load: volume"), "{failed}");

    fs::write(cluster.get_directory().join("complete"), complete.to_string()).unwrap();
    fs::write(cluster.get_directory().join("failed"), failed.to_string()).unwrap();
    let merged = cluster.run_cli("bench merge failed complete").await;
    assert!(merged.stdout.contains("FAILED") && merged.stdout.contains("Phase verify"));
    merged.expect_failure("phase load: volume");
}

#[tokio::test]
async fn load_runs_over_tls() {
    let options = ClusterOptions { has_credentials: true, ..Default::default() };
    let cluster = Cluster::start_with_options(options).await;
    for kind in ["direct", "gateway"] {
        let command_line = format!("bench reference {SHORT_COMMITS} --via {kind} --verify");
        assert_eq!(get_count(&cluster.run_cli_json(&command_line).await, "load", "commit"), 80);
    }
}

#[tokio::test]
async fn full_volume_is_compacted_and_snapshot_bursts_complete() {
    let cluster = Cluster::start(2).await;
    let population = "--volumes 2 --full-volumes 1 --span 4MiB --snapshots 3 --churn 20";
    cluster.run_cli(&format!("bench fill-history {population}")).await.expect_success();
    let report =
        cluster.run_cli_json(&format!("bench maintain-history --verify {population}")).await;
    assert!(report["gc_rewritten_bytes"].as_u64() > Some(512 << 10), "{report}");
    assert!(report["diff_range_count"].as_u64() > Some(0), "{report}");
    cluster.run_cli("bench snapshot-burst --count 50").await.expect_success();
    let refused = cluster.run_cli("bench fill-history --volumes 1 --full-volumes 2").await;
    refused.expect_failure("--full-volumes 2 exceeds --volumes 1");
}

#[tokio::test]
async fn short_lived_forks_are_reclaimed() {
    let cluster = Cluster::start(2).await;
    cluster.run_cli("bench fork-churn --count 10").await.expect_success();
    assert_eq!(cluster.run_cli_json("gc --dry-run").await["volume_count"], 1);
}
