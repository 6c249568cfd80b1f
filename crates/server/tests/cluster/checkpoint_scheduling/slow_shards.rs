//! The checkpoints of a server with one slow or failing shard, which does not have its log.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use snapdisk_emulator::FaultConfig;
use snapdisk_format::catalog::get_name_key;
use snapdisk_nbd::Client;
use snapdisk_server::ServerConfig;
use snapdisk_store::Operation;

use super::{MIB, commit_in_rounds};
use crate::harness::*;
use crate::isolation::{create_data, measure_seconds};
use crate::known_issues::shared_stalls::{create_snapshot, disable_compression, get_log_shard};

const SLOW_LATENCY: Duration = Duration::from_millis(1500);

/// Returns `count` names whose volumes will be on the shard with `shard_index`.
fn choose_names(cluster: &Cluster, prefix: &str, shard_index: usize, count: usize) -> Vec<String> {
    let is_on_shard =
        |name: &String| cluster.store.get_shard_index(&get_name_key(name)) == shard_index;
    (0..).map(|index| format!("{prefix}{index}")).filter(is_on_shard).take(count).collect()
}

async fn connect_volumes(cluster: &Cluster, names: &[String]) -> Vec<Client> {
    let connect = async |name: &String| {
        cluster.connect(0, &get_write_back_name(&cluster.read_manifest(name).await)).await
    };
    join_all(names.iter().map(connect)).await
}

async fn create_volumes(cluster: &Cluster, names: &[String]) -> Vec<Client> {
    join_all(names.iter().map(|name| cluster.create_volume(name))).await;
    connect_volumes(cluster, names).await
}

/// Each client commits `length` bytes every `interval_seconds`, for `seconds`. Returns the
/// duration of the longest commit.
async fn run_commits(
    cluster: &Cluster,
    clients: &[Client],
    length: u64,
    interval_seconds: f64,
    seconds: u64,
) -> f64 {
    let (data, max_seconds) = (create_data(1, length), Cell::new(0.0_f64));
    let end = cluster.runtime.now() + Duration::from_secs(seconds);
    let commit_repeatedly = async |client: &Client| {
        for index in (0..).take_while(|_| cluster.runtime.now() < end) {
            let commit = async {
                client.write(index % 16 * MIB, data.clone()).await.unwrap();
                client.flush().await.unwrap();
            };
            let seconds = measure_seconds(cluster, commit).await;
            max_seconds.set(max_seconds.get().max(seconds));
            cluster.sleep(interval_seconds).await;
        }
    };
    join_all(clients.iter().map(commit_repeatedly)).await;
    max_seconds.get()
}

/// The slow shard gets one segment at a time, so most of these wait for over 10 s in its queue.
#[test]
fn snapshots_on_a_slow_shard_are_not_cancelled_and_delay_no_other_shard() {
    let configure = |config: &mut ServerConfig| {
        disable_compression(config);
        config.engine.checkpoint_interval = Duration::from_secs(3600);
        config.object_cache.memory_cache_bytes = 8 << 30;
    };
    run_seed(0, 1, 2, configure, async |cluster| {
        let log_shard = get_log_shard(cluster, 0);
        let slow_names = choose_names(cluster, "slow", 1 - log_shard, 65);
        let healthy_names = choose_names(cluster, "healthy", log_shard, 4);
        let clients = create_volumes(cluster, &[&slow_names[..], &healthy_names].concat()).await;
        commit_in_rounds(&clients, &create_data(1, MIB / 2), 5).await;
        cluster.shards[1 - log_shard].set_config(FaultConfig::with_latency(SLOW_LATENCY));
        let cluster = &*cluster;
        let slow_snapshots = join_all(slow_names.iter().map(|it| create_snapshot(cluster, 0, it)));
        let healthy_snapshots = async {
            let mut max_seconds = 0.0_f64;
            for name in &healthy_names {
                cluster.sleep(8.0).await;
                let snapshot = async { create_snapshot(cluster, 0, name).await.unwrap() };
                max_seconds = max_seconds.max(measure_seconds(cluster, snapshot).await);
            }
            max_seconds
        };
        let (slow_seconds, healthy_seconds) =
            futures::join!(measure_seconds(cluster, slow_snapshots), healthy_snapshots);
        let cancelled_count = cluster.get_event_count("stalled_checkpoint_cancelled");
        println!(
            "slow: {slow_seconds} s, healthy: {healthy_seconds} s, {cancelled_count} cancelled"
        );
        assert_eq!(cancelled_count, 0);
        assert!(slow_seconds < 100.0, "the snapshots on the slow shard took {slow_seconds} s");
        assert!(healthy_seconds < 1.0, "a snapshot on the healthy shard took {healthy_seconds} s");
    });
}

#[test]
fn quiet_volumes_of_a_slow_shard_are_not_throttled_for_the_bytes_of_another_shard() {
    let configure = |config: &mut ServerConfig| {
        disable_compression(config);
        config.engine.checkpoint_logged_bytes = 16 * MIB;
    };
    run_seed(0, 1, 2, configure, async |cluster| {
        let log_shard = get_log_shard(cluster, 0);
        let quiet =
            create_volumes(cluster, &choose_names(cluster, "quiet", 1 - log_shard, 24)).await;
        let busy = create_volumes(cluster, &choose_names(cluster, "busy", log_shard, 2)).await;
        cluster.shards[1 - log_shard].set_config(FaultConfig::with_latency(SLOW_LATENCY));
        let (quiet_seconds, busy_seconds) = futures::join!(
            run_commits(cluster, &quiet, 16 << 10, 0.2, 40),
            run_commits(cluster, &busy, 800 << 10, 0.0, 40),
        );
        println!("quiet: {quiet_seconds} s, busy: {busy_seconds} s");
        assert!(quiet_seconds < 0.2, "a commit of a quiet volume took {quiet_seconds} s");
        assert!(busy_seconds < 0.2, "a commit of a busy volume took {busy_seconds} s");
    });
}

/// The checkpoints of the forks need map pages of their sources, whose shard serves all other requests.
#[test]
fn hanging_reads_of_many_forks_delay_no_commit_or_checkpoint_of_another_volume() {
    let configure = |config: &mut ServerConfig| {
        disable_compression(config);
        config.engine.checkpoint_interval = Duration::from_secs(10);
    };
    run_seed(0, 1, 2, configure, async |cluster| {
        let source_shard = 0;
        let sources = choose_names(cluster, "source", source_shard, 40);
        let forks = choose_names(cluster, "fork", 1, sources.len());
        commit_in_rounds(&create_volumes(cluster, &sources).await, &create_block(1), 16).await;
        let add_fork =
            async |(source, fork): (&String, &String)| cluster.add_fork(source, None, fork).await;
        join_all(sources.iter().zip(&forks).map(add_fork)).await;
        cluster.nodes[0].call(async |server| server.shut_down().await).await.unwrap();
        cluster.kill_node(0);
        cluster.nodes[0] = cluster.start_node(0).await;
        let fork_clients = connect_volumes(cluster, &forks).await;
        let names = choose_names(cluster, "healthy", 1, 12);
        let clients = create_volumes(cluster, &names).await;
        cluster.shards[source_shard].set_config(FaultConfig {
            operations: vec![Operation::Get],
            key_substring: "/segments/".to_owned(),
            hang_probability: 1.0,
            ..cluster.shards[source_shard].get_config()
        });
        let (_, commit_seconds) = futures::join!(
            run_commits(cluster, &fork_clients, 64 << 10, 0.3, 30),
            run_commits(cluster, &clients, 96 << 10, 0.3, 30),
        );
        println!("longest commit: {commit_seconds} s");
        assert!(cluster.get_event_count("stalled_checkpoint_cancelled") > 0);
        assert!(commit_seconds < 0.2, "a commit of a healthy volume took {commit_seconds} s");
        for name in &names {
            let manifest = cluster.read_manifest(name).await;
            assert!(manifest.root.page.is_some(), "{name} has no checkpoint");
        }
    });
}
