//! Servers are paused and killed under load, and the store fails.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde_json::json;
use snapdisk_api::{CreateSnapshotRequest, VolumeInfo};
use snapdisk_nbd::{ClientError, HandshakeError};
use snapdisk_workload::{Checker, Pattern, VolumeKey};
use tokio::time::{Instant, sleep, sleep_until};

use crate::harness::{
    Cluster, ClusterOptions, HANG_TIMEOUT, QemuClient, VolumeLoad, connect_nbd, wait_until,
};

const VOLUME_BYTES: u64 = 1 << 30;
const BLOCK_BYTES: u32 = 4096;

fn create_block(value: u8) -> Bytes {
    vec![value; BLOCK_BYTES as usize].into()
}

pub async fn create_checked_volumes(
    cluster: &Cluster,
    checker: &Checker,
    count: usize,
) -> Vec<(VolumeInfo, VolumeKey)> {
    let create = async |index| {
        (cluster.create_volume(&format!("v{index}"), VOLUME_BYTES).await, checker.create_volume())
    };
    join_all((0..count).map(create)).await
}

#[tokio::test]
async fn paused_server_commits_and_returns_nothing_after_it_is_replaced() {
    let mut cluster = Cluster::start(3).await;
    let checker = Checker::new(1, Pattern::HalfCompressible);
    checker.set_loss_allowed(true);
    let volumes = create_checked_volumes(&cluster, &checker, 8).await;
    let mut loads = Vec::new();
    for (index, volume) in volumes.iter().enumerate() {
        // The first connection makes server 0 the owner. The second one is forwarded.
        for server in &cluster.servers[..2] {
            loads.push(VolumeLoad::start(server, &checker, volume, index % 2 == 0).await);
        }
    }
    let volume = cluster.create_volume("a", VOLUME_BYTES).await;
    let old = connect_nbd(&cluster.servers[0], &volume.export_name).await.unwrap();
    old.write(0, create_block(1)).await.unwrap();
    old.flush().await.unwrap();
    join_all(loads.iter().map(VolumeLoad::wait_for_flush)).await;
    let offsets = [0, 1, 2].map(|block| u64::from(block * BLOCK_BYTES));
    for offset in &offsets[..2] {
        old.write(*offset, create_block(2)).await.unwrap();
    }

    cluster.servers[0].process.pause();
    let resume_time = Instant::now() + Duration::from_secs(30);
    let new = connect_nbd(&cluster.servers[1], "a").await.unwrap();
    // The unflushed write may have been saved. From here on, the block must not change.
    let unflushed_block = new.read(offsets[1], BLOCK_BYTES).await.unwrap();
    new.write(0, create_block(3)).await.unwrap();
    let request = CreateSnapshotRequest { name: "checkpoint".to_owned() };
    cluster.servers[1].create_client().create_snapshot("a", &request).await.unwrap();
    let new_loads = join_all(
        volumes
            .iter()
            .map(|volume| VolumeLoad::start(&cluster.servers[2], &checker, volume, false)),
    )
    .await;
    let stale_write = old.write(offsets[2], create_block(4));
    let stale_flush = old.flush();
    let resume = async {
        sleep_until(resume_time).await;
        cluster.servers[0].process.resume();
    };
    let (stale_read, ()) = tokio::join!(old.read(0, BLOCK_BYTES), resume);

    for result in [stale_read.map(drop), stale_write.await.map(drop), stale_flush.await.map(drop)] {
        assert!(matches!(result, Err(ClientError::Disconnected(_))), "{result:?}");
    }
    join_all(loads.into_iter().map(VolumeLoad::wait_until_closed)).await;
    join_all(new_loads.into_iter().map(VolumeLoad::stop)).await;
    cluster.servers[0].wait_until_ready().await;
    let rejoined = connect_nbd(&cluster.servers[0], "a").await.unwrap();
    for (offset, expected) in
        offsets.into_iter().zip([create_block(3), unflushed_block, create_block(0)])
    {
        assert!(rejoined.read(offset, BLOCK_BYTES).await.unwrap() == expected, "offset {offset}");
    }
    for volume in &volumes {
        VolumeLoad::verify_volume(&cluster.servers[0], &checker, volume).await;
    }
    cluster.run_cli("check").await.expect_success();
}

#[tokio::test]
async fn killed_servers_with_wiped_disks_lose_no_saved_write() {
    // Rebalancing could move a volume away from the servers that are killed.
    let server_config = "rebalancing = false".to_owned();
    let options = ClusterOptions { server_count: 3, server_config, ..Default::default() };
    let mut cluster = Cluster::start_with_options(options).await;
    let checker = Checker::new(2, Pattern::HalfCompressible);
    checker.set_loss_allowed(true);
    let mut volumes = create_checked_volumes(&cluster, &checker, 6).await;
    for server_indices in [&[0][..], &[1, 2], &[0, 1, 2]] {
        let mut loads = Vec::new();
        for (index, volume) in volumes.iter_mut().enumerate() {
            let server = &cluster.servers[server_indices[index % server_indices.len()]];
            let name = &volume.0.name;
            cluster
                .run_cli(&format!("volume move {name} --to {}", server.name))
                .await
                .expect_success();
            volume.0 = cluster.create_client().get_volume(name).await.unwrap();
            loads.push(VolumeLoad::start(server, &checker, volume, index % 2 == 0).await);
        }
        join_all(loads.iter().map(VolumeLoad::wait_for_flush)).await;
        server_indices.iter().for_each(|&index| cluster.servers[index].wipe());
        join_all(loads.into_iter().map(VolumeLoad::wait_until_closed)).await;
        for &index in server_indices {
            cluster.servers[index].restart().await;
        }
        for volume in &volumes {
            VolumeLoad::verify_volume(&cluster.servers[0], &checker, volume).await;
            let refusal = connect_nbd(&cluster.servers[1], &volume.0.export_name).await;
            assert!(matches!(refusal, Err(HandshakeError::Refused { .. })));
        }
    }
    cluster.run_cli("check").await.expect_success();
}

#[tokio::test]
async fn volumes_of_a_killed_server_are_spread_without_a_client() {
    let mut cluster = Cluster::start(3).await;
    let checker = Checker::new(3, Pattern::HalfCompressible);
    for volume in &create_checked_volumes(&cluster, &checker, 3).await {
        VolumeLoad::start(&cluster.servers[0], &checker, volume, true).await.stop().await;
    }
    cluster.servers[0].process.kill();
    let client = cluster.servers[1].create_client();
    wait_until("the survivors own all volumes", async || {
        let servers = client.get_status().await.unwrap().servers;
        servers.iter().map(|server| server.volume_count).sum::<u64>() == 3
    })
    .await;
    for name in ["v0", "v1", "v2"] {
        assert_ne!(cluster.find_owner(name).await, Some(0));
    }
}

#[tokio::test]
async fn store_outage_stalls_connections_and_changes_no_owner() {
    let cluster = Cluster::start(3).await;
    let checker = Checker::new(4, Pattern::HalfCompressible);
    let volumes = create_checked_volumes(&cluster, &checker, 3).await;
    let mut loads = Vec::new();
    for (index, volume) in volumes.iter().enumerate() {
        for (offset, is_write_back) in [(0, true), (1, true), (2, false)] {
            let server = &cluster.servers[(index + offset) % 3];
            loads.push(VolumeLoad::start(server, &checker, volume, is_write_back).await);
        }
    }
    for faults in [json!({"is_unavailable": true}), json!({"hang_probability": 1.0})] {
        cluster.set_store_faults(faults).await;
        sleep(Duration::from_secs(6)).await;
        cluster.set_store_faults(json!({"latency": "2ms"})).await;
        join_all(loads.iter().map(VolumeLoad::wait_for_flush)).await;
    }
    join_all(loads.into_iter().map(VolumeLoad::stop)).await;
    for (created, _) in volumes {
        let volume = cluster.create_client().get_volume(&created.name).await.unwrap();
        assert_eq!((volume.epoch, volume.export_name), (created.epoch + 1, created.export_name));
    }
}

#[tokio::test]
async fn reconnecting_qemu_keeps_its_writes_on_the_bare_name_and_is_refused_on_the_old_token() {
    let mut cluster = Cluster::start(1).await;
    let volume = cluster.create_volume("a", VOLUME_BYTES).await;
    let mut write_through =
        QemuClient::start(&cluster.servers[0].nbd_address, "a", HANG_TIMEOUT.as_secs());
    let mut write_back = QemuClient::start(&cluster.servers[0].nbd_address, &volume.export_name, 5);
    write_back.run_command("write -P 2 1M 64k").await.unwrap();
    write_through.run_command("write -P 1 0 64k").await.unwrap();

    cluster.servers[0].wipe();
    cluster.servers[0].restart().await;

    write_through.run_command("read -P 1 0 64k").await.unwrap();
    write_through.run_command("write -P 3 64k 64k").await.unwrap();
    let error = write_back.run_command("write -f -P 4 64k 64k").await.unwrap_err();
    assert!(error.contains("Input/output error"), "{error}");
    assert!(cluster.servers[0].process.read_stderr().contains("export token"));
    write_through.run_command("read -P 3 64k 64k").await.unwrap();
}

/// The owner died before a renewal or a log record named the volume, so recovery skipped it.
#[tokio::test]
async fn volume_that_was_acquired_just_before_a_crash_is_shown_with_a_live_owner() {
    let mut cluster = Cluster::start(2).await;
    cluster.create_volume("work", 1 << 20).await;
    let _client = connect_nbd(&cluster.servers[0], "work").await.unwrap();
    cluster.servers[0].process.kill();
    wait_until("the survivor owns the volume", async || {
        cluster.find_owner("work").await == Some(1)
    })
    .await;
}
