//! The outage of one shard stalls only the volumes and the names that are on it.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use snapdisk_api::{
    CreateSnapshotRequest, DurabilityClass, ForkVolumeRequest, RequestId, UpdateVolumeRequest,
};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::catalog::get_name_key;
use snapdisk_format::keys::{get_log_state_key, get_manifest_key};
use snapdisk_format::manifest::Manifest;
use snapdisk_log::takeover::read_log_state;
use snapdisk_nbd::{Command, Request};
use snapdisk_server::Server;

use crate::gateway::start_loads;
use crate::harness::*;

const SHARD_COUNT: usize = 4;
const VOLUME_COUNT: usize = 24;
const OUTAGE_SECONDS: f64 = 12.0;
const MAX_STALL: Duration = Duration::from_secs(8);

fn get_volume_shard(cluster: &Cluster, manifest: &Manifest) -> usize {
    cluster.store.get_shard_index(&get_manifest_key(manifest.id))
}

fn get_log_shard(cluster: &Cluster, manifest: &Manifest) -> usize {
    cluster.store.get_shard_index(&get_log_state_key(manifest.get_owner_log().unwrap()))
}

/// Runs `scenario` for each shard, which it receives with the index of the server whose log is there. Those
/// shards also hold the member list and the cluster record.
fn run_for_each_shard(scenario: impl AsyncFn(&mut Cluster, usize)) {
    for shard_index in 0..SHARD_COUNT {
        println!("shard {shard_index}");
        run_seed(
            shard_index as u64,
            SHARD_COUNT,
            SHARD_COUNT,
            |_| {},
            async |cluster| {
                let get_shard = |node: &Node| {
                    let log = node.server.get_statistics().engine.log;
                    cluster.store.get_shard_index(&get_log_state_key(log))
                };
                let index =
                    cluster.nodes.iter().position(|it| get_shard(it) == shard_index).unwrap();
                cluster.nodes.swap(0, index);
                scenario(cluster, shard_index).await;
            },
        );
    }
}

/// Odd shards hang, and even shards answer with errors.
fn start_outage(cluster: &Cluster, shard_index: usize) {
    let shard = &cluster.shards[shard_index];
    let (hang_probability, is_unavailable) = [(0.0, true), (1.0, false)][shard_index % 2];
    shard.set_config(FaultConfig { is_unavailable, hang_probability, ..shard.get_config() });
}

async fn check_stalls(cluster: &Cluster, shard_index: usize, loads: Vec<Load>) {
    let read_manifest = async |index| cluster.read_manifest(&format!("v{index}")).await;
    let manifests = join_all((0..VOLUME_COUNT).map(read_manifest)).await;
    assert!(manifests.iter().all(|manifest| get_log_shard(cluster, manifest) == shard_index));
    start_outage(cluster, shard_index);
    cluster.sleep(OUTAGE_SECONDS).await;
    cluster.set_shard_faults(FaultConfig::default());
    cluster.sleep(2.0).await;
    for (load, manifest) in loads.into_iter().zip(&manifests) {
        let stall = load.finish().await.longest_stall;
        println!("{}: {stall:?}", manifest.name);
        let is_on_failed_shard = get_volume_shard(cluster, manifest) == shard_index;
        assert!(is_on_failed_shard || stall < MAX_STALL, "{} stalled for {stall:?}", manifest.name);
    }
}

#[test]
fn gateways_continue_on_other_servers_while_the_shard_of_the_log_is_down() {
    run_for_each_shard(async |cluster, shard_index| {
        let (loads, _tasks): (_, Vec<_>) =
            start_loads(cluster, VOLUME_COUNT).await.into_iter().unzip();
        check_stalls(cluster, shard_index, loads).await;
    });
}

#[test]
fn plain_connections_continue_while_the_shard_of_the_log_is_down() {
    run_for_each_shard(async |cluster, shard_index| {
        let clients = cluster.connect_new_volumes(0, VOLUME_COUNT).await.into_iter();
        let loads = clients.map(|client| Load::start(&cluster.runtime, client, 0)).collect();
        cluster.sleep(1.0).await;
        check_stalls(cluster, shard_index, loads).await;
    });
}

/// No server has a replica disk, so these volumes commit through the failed shard.
#[test]
fn replicated_volumes_without_a_set_leave_the_shard_of_the_log() {
    run_for_each_shard(async |cluster, shard_index| {
        let (loads, _tasks): (_, Vec<_>) =
            start_loads(cluster, VOLUME_COUNT).await.into_iter().unzip();
        let set_class = |index| {
            let durability = Some(DurabilityClass::Replicated);
            let request = UpdateVolumeRequest { durability, ..Default::default() };
            cluster.nodes[0].call(async move |server: Server| {
                let name = format!("v{index}");
                server.volumes.update_volume(RequestId(0), &name, request).await.unwrap();
            })
        };
        join_all((0..VOLUME_COUNT).map(set_class)).await;
        cluster.sleep(1.0).await;
        check_stalls(cluster, shard_index, loads).await;
    });
}

#[test]
fn creation_snapshot_and_connection_need_only_the_shard_of_the_name() {
    run_for_each_shard(async |cluster, shard_index| {
        let cluster = &*cluster;
        start_outage(cluster, shard_index);
        cluster.sleep(10.0).await;
        let names = Vec::from_iter((0..VOLUME_COUNT).map(|index| format!("v{index}")));
        let get_name_shard = |name: &String| cluster.store.get_shard_index(&get_name_key(name));
        assert_eq!(BTreeSet::from_iter(names.iter().map(get_name_shard)).len(), SHARD_COUNT);
        let use_name = async |name: &String| {
            let manifest = cluster.create_volume(name).await;
            let client = cluster.connect(0, &get_write_back_name(&manifest)).await;
            client.write(0, create_block(1)).await.unwrap();
            client.flush().await.unwrap();
            let (name, request) =
                (name.clone(), CreateSnapshotRequest { name: "first".to_owned() });
            let request_id = RequestId(cluster.runtime.random_u64());
            let create_snapshot = |server: Server| async move {
                server.volumes.create_snapshot(request_id, &name, request).await
            };
            cluster.nodes[1].call(create_snapshot).await.unwrap();
        };
        let uses =
            join_all(names.iter().filter(|it| get_name_shard(it) != shard_index).map(use_name));
        cluster.runtime.timeout(Duration::from_secs(5), uses).await.unwrap();
    });
}

#[test]
fn new_volumes_are_spread_evenly_if_the_name_groups_are_not() {
    const UNEVEN_SHARD_COUNT: usize = 12;
    run_seed(
        0,
        1,
        UNEVEN_SHARD_COUNT,
        |_| {},
        async |cluster| {
            let create_volume = async |index| cluster.create_volume(&format!("v{index}")).await;
            let mut counts = [0; UNEVEN_SHARD_COUNT];
            for manifest in join_all((0..100 * UNEVEN_SHARD_COUNT).map(create_volume)).await {
                counts[get_volume_shard(cluster, &manifest)] += 1;
            }
            // A shard with two name groups would otherwise have 150.
            assert!(counts.iter().all(|count| (80..=120).contains(count)), "{counts:?}");
        },
    );
}

/// The release confirms a waiting reply only once the owner has detected the outage. The connection of
/// that reply follows the volume seconds after the others, and its next write must not have that age.
#[test]
fn connections_survive_a_move_at_the_start_of_an_outage() {
    // The time of the detection depends on the phase of the lease renewals.
    for (phase_seconds, write_delay_seconds) in [(0.0, 2.4), (0.17, 2.4), (0.33, 2.4), (0.0, 1.8)] {
        move_at_the_start_of_an_outage(phase_seconds, write_delay_seconds);
    }
}

fn move_at_the_start_of_an_outage(phase_seconds: f64, write_delay_seconds: f64) {
    run_for_each_shard(async |cluster, shard_index| {
        cluster.sleep(phase_seconds).await;
        let mut index = 0;
        let manifest = loop {
            let manifest = cluster.create_volume(&format!("v{index}")).await;
            if get_volume_shard(cluster, &manifest) != shard_index {
                break manifest;
            }
            index += 1;
        };
        let export_name = get_write_back_name(&manifest);
        let connect = || cluster.connect(0, &export_name);
        let (delayed, other) = futures::join!(connect(), connect());
        // The volume has no mark yet, so the read's reply needs the shard of the log.
        start_outage(cluster, shard_index);
        let read = delayed.send(Request::new(Command::Read, 4096, 4096), Bytes::new());
        let end_outage = async {
            cluster.sleep(OUTAGE_SECONDS).await;
            cluster.set_shard_faults(FaultConfig::default());
        };
        let move_and_write = async {
            cluster.sleep(0.1).await;
            let start = cluster.runtime.now();
            cluster.move_volume(&manifest.name, 0, 1).await;
            println!("the move took {:?}", cluster.runtime.now() - start);
            cluster.sleep(write_delay_seconds).await;
            other.write(0, create_block(1)).await.unwrap();
            read.await.unwrap();
            let symptom = "a move at the start of the outage closed a connection";
            expect_open_connection(delayed.write(0, create_block(2)).await, symptom);
        };
        futures::join!(end_outage, move_and_write);
    });
}

#[test]
fn move_at_the_start_of_an_outage_of_the_logs_shard_ends_without_that_shard() {
    for phase_seconds in [0.0, 0.17, 0.33] {
        run_for_each_shard(async |cluster, shard_index| {
            cluster.sleep(phase_seconds).await;
            let mut manifest = cluster.create_volume("v").await;
            while get_volume_shard(cluster, &manifest) == shard_index {
                manifest = cluster.create_volume(&format!("v{}", manifest.id)).await;
            }
            let client = cluster.connect(0, &get_write_back_name(&manifest)).await;
            start_outage(cluster, shard_index);
            let read = client.send(Request::new(Command::Read, 0, 4096), Bytes::new());
            cluster.sleep(0.1).await;
            let move_and_commit = async {
                cluster.move_volume(&manifest.name, 0, 1).await;
                read.await.unwrap();
                client.write(0, create_block(1)).await.unwrap();
                client.flush().await.unwrap();
            };
            let result = cluster.runtime.timeout(MAX_STALL, move_and_commit).await;
            result.expect("the move waits for the failed shard");
        });
    }
}

#[test]
fn fenced_server_rejoins_while_another_shard_is_down() {
    run_for_each_shard(async |cluster, shard_index| {
        if cluster.store.get_shard_index("cluster/members/") == shard_index {
            return;
        }
        // The failed shard then has the fewest logs.
        cluster.nodes[0].call(async |server| server.shut_down().await).await.unwrap();
        cluster.kill_node(0);
        start_outage(cluster, shard_index);
        for rejoin_count in 1..=3 {
            let log = cluster.nodes[1].server.get_statistics().engine.log;
            cluster.nodes[1].process.pause();
            let read_state = async || read_log_state(&cluster.store, log).await.unwrap();
            cluster.wait_until(async || read_state().await.is_closed()).await;
            cluster.nodes[1].process.resume();
            cluster.sleep(5.0).await;
            assert_eq!(cluster.get_event_count("server_rejoined"), rejoin_count);
        }
    });
}

/// The fork's release needs a checkpoint, which needs a map page of the source.
#[test]
#[should_panic(expected = "a fork has stalled for the whole outage")]
fn fork_leaves_the_shard_that_has_its_source_and_its_log() {
    let disable_cache =
        |config: &mut snapdisk_server::ServerConfig| config.object_cache.memory_cache_bytes = 0;
    run_seed(0, SHARD_COUNT, SHARD_COUNT, disable_cache, async |cluster| {
        let source = cluster.create_volume("source").await;
        let shard_index = get_volume_shard(cluster, &source);
        let is_on_shard = |node: &Node| {
            let log = node.server.get_statistics().engine.log;
            cluster.store.get_shard_index(&get_log_state_key(log)) == shard_index
        };
        let owner = cluster.nodes.iter().position(is_on_shard).unwrap();
        let other = (owner + 1) % SHARD_COUNT;
        let writer = cluster.connect(other, "source").await;
        for offset in [0, VOLUME_BYTES / 2] {
            writer.write(offset, create_block(1)).await.unwrap();
        }
        let mut clients = Vec::new();
        for index in 0..8 {
            let (name, is_fork) = (format!("v{index}"), index % 2 == 1);
            if is_fork {
                let request = ForkVolumeRequest { name: name.clone(), ..Default::default() };
                let fork = async move |server: Server| {
                    server.volumes.fork_volume(RequestId(index), "source", request).await
                };
                cluster.nodes[other].call(fork).await.unwrap();
            } else {
                cluster.create_volume(&name).await;
            }
            if get_volume_shard(cluster, &cluster.read_manifest(&name).await) != shard_index {
                cluster.move_volume(&name, owner, owner).await;
                clients.push((cluster.connect(owner, &name).await, is_fork));
            }
        }
        cluster.sleep(1.0).await;
        start_outage(cluster, shard_index);
        let commit = async |(client, is_fork): &(snapdisk_nbd::Client, bool)| {
            let write = client.write(VOLUME_BYTES / 2 + u64::from(BLOCK_BYTES), create_block(2));
            let result = cluster.runtime.timeout(MAX_STALL, write).await;
            assert!(*is_fork || result.is_ok(), "a volume without a source has stalled");
            result.map(Result::unwrap).is_ok()
        };
        let results = join_all(clients.iter().map(commit)).await;
        assert!(!results.contains(&false), "a fork has stalled for the whole outage");
    });
}
