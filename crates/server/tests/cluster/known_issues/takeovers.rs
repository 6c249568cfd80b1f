//! Open bugs that delay a server's start or a takeover, or the commits after one.

use std::num::NonZeroU64;
use std::time::Duration;

use futures::future::join_all;
use snapdisk_emulator::FaultConfig;
use snapdisk_log::takeover::read_log_state;
use snapdisk_store::Operation;

use super::shared_stalls::{commit_mebibytes, disable_compression, start_shard_outage};
use crate::harness::*;
use crate::isolation::measure_seconds;

/// A start compares the identities of all shards.
#[test]
#[should_panic(expected = "the start waits for the failed shard")]
fn server_starts_while_one_shard_is_down() {
    run_seed(0, 2, 4, disable_compression, async |cluster| {
        let timeout = Duration::from_secs(120);
        let _control = cluster.runtime.timeout(timeout, cluster.start_node(2)).await.unwrap();
        start_shard_outage(cluster, 3);
        let start = cluster.runtime.timeout(timeout, cluster.start_node(3)).await;
        assert!(start.is_ok(), "the start waits for the failed shard");
    });
}

/// A takeover recovers 64 volumes at a time, in the order of their identifiers.
#[test]
#[should_panic(expected = "64 unavailable manifests stopped the takeover")]
fn unavailable_manifests_do_not_delay_the_takeover_of_another_volume() {
    for unavailable_count in [63, 64] {
        run_seed(0, 3, 0, disable_compression, async |cluster| {
            let create = async |index| cluster.create_volume(&format!("v{index}")).await;
            // The identifiers are random, so about 100 begin with the hexadecimal digit 0.
            let manifests = join_all((0..1600).map(create)).await;
            let (unavailable, available): (Vec<_>, Vec<_>) =
                manifests.iter().partition(|manifest| manifest.id.0 >> 60 == 0);
            let owned = unavailable[..unavailable_count].iter().chain(&available[..1]);
            join_all(owned.map(|manifest| cluster.move_volume(&manifest.name, 0, 0))).await;
            cluster.sleep(2.0).await;
            let faults = FaultConfig {
                operations: vec![Operation::Get],
                key_substring: "volumes/0".into(),
                is_unavailable: true,
                ..FaultConfig::default()
            };
            cluster.nodes.iter().for_each(|node| node.set_store_faults(faults.clone()));
            cluster.kill_node(0);
            cluster.sleep(100.0).await;
            let owner = cluster.get_owner_name(&available[0].name).await;
            assert!(
                owner.as_deref() != Some("server-0"),
                "{unavailable_count} unavailable manifests stopped the takeover"
            );
        });
    }
}

/// An acquisition marks the manifest at once, which saves the first client a manifest commit.
#[test]
#[should_panic(expected = "the volume waits for the silent peer set")]
fn moved_volume_without_a_client_fails_over_while_its_peer_set_is_silent() {
    run_cluster(6, async |cluster| {
        cluster.create_volume("v0").await;
        cluster.move_volume("v0", 0, 0).await;
        cluster.sleep(5.0).await;
        let log = cluster.nodes[0].server.get_statistics().engine.log;
        let set = read_log_state(&cluster.store, log).await.unwrap().value.peer_set.unwrap();
        let is_member = |node: &&Node| set.iterate_members().any(|it| it.server.name == node.name);
        let (members, survivors): (Vec<_>, Vec<_>) = cluster.nodes.iter().partition(is_member);
        members.iter().for_each(|node| node.process.pause());
        cluster.sleep(60.0).await;
        let status = survivors[0].call(async |server| server.get_status().await).await.unwrap();
        assert!(status.waiting_logs.is_empty(), "the volume waits for the silent peer set");
        assert_ne!(cluster.get_owner_name("v0").await.as_deref(), Some("server-0"));
    });
}

/// Nothing paces the prefetch of recent writes, unless the server has a `background_bandwidth`.
#[test]
#[should_panic(expected = "the prefetch after the failover delayed a commit")]
fn commits_do_not_queue_behind_the_prefetch_after_a_failover() {
    run_configured_cluster(2, disable_compression, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 8).await;
        join_all(clients.iter().map(|client| commit_mebibytes(client, 16))).await;
        cluster.create_volume("committer").await;
        cluster.move_volume("committer", 1, 1).await;
        let committer = cluster.connect(1, "committer").await;
        // The checkpoints cover the whole log, so the takeover itself transfers little.
        cluster.sleep(70.0).await;
        // Only a volume with logged writes counts as in use.
        for client in &clients {
            client.write(0, create_block(1)).await.unwrap();
            client.flush().await.unwrap();
        }
        let max_bytes_per_second = NonZeroU64::new(125_000_000);
        let successor = &cluster.nodes[1];
        successor.set_store_faults(FaultConfig { max_bytes_per_second, ..Default::default() });
        cluster.kill_node(0);
        cluster.wait_until(async || successor.get_volume_count() == 9).await;
        let mut longest_seconds = 0.0_f64;
        for value in 1..100 {
            let commit = async { committer.write(0, create_block(value)).await.unwrap() };
            longest_seconds = longest_seconds.max(measure_seconds(cluster, commit).await);
        }
        let is_delayed = longest_seconds > 0.1;
        assert!(
            !is_delayed,
            "the prefetch after the failover delayed a commit: {longest_seconds} s"
        );
    });
}
