//! A move, a change of the class or the end of an attachment stalls no client while the volume's objects are unavailable.

use std::time::Duration;

use snapdisk_api::{
    ApiError, DetachVolumeRequest, DurabilityClass, MoveVolumeRequest, RequestId,
    UpdateVolumeRequest,
};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::catalog::get_volume_prefix;
use snapdisk_format::keys::{get_log_state_key, get_manifest_key};
use snapdisk_nbd::Client;
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::Operation;

use crate::gateway::start_loads;
use crate::harness::*;
use crate::replicated_takeover::connect_replicated_volume;

const OUTAGE_SECONDS: f64 = 20.0;
/// A stall that includes a pause with its first timeout, or a move.
const MAX_STALL: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug)]
enum Command {
    Move,
    Drain,
    SetClass(DurabilityClass),
}

fn use_separate_domains(config: &mut ServerConfig) {
    config.cluster.failure_domain = Some(config.name.clone());
}

async fn connect_volume(cluster: &Cluster, class: DurabilityClass) -> Client {
    let client = match class {
        DurabilityClass::Store => cluster.connect_new_volumes(0, 1).await.remove(0),
        DurabilityClass::Replicated => {
            connect_replicated_volume(cluster, 0, "v0", VOLUME_BYTES).await
        }
    };
    cluster.sleep(1.0).await;
    client
}

/// Fails the PUTs of all keys of `v0` that continue with `suffix`.
async fn fail_volume_puts(cluster: &Cluster, suffix: &str) {
    let key_substring = get_volume_prefix(cluster.read_manifest("v0").await.id) + suffix;
    let operations = vec![Operation::Put];
    let faults =
        FaultConfig { key_substring, operations, is_unavailable: true, ..FaultConfig::default() };
    cluster.nodes.iter().for_each(|node| node.set_store_faults(faults.clone()));
}

fn clear_faults(cluster: &Cluster) {
    cluster.nodes.iter().for_each(|node| node.set_store_faults(FaultConfig::default()));
}

async fn run_command(cluster: &Cluster, command: Command) -> Result<(), ApiError> {
    let id = RequestId(cluster.runtime.random_u64());
    let call = async move |server: Server| match command {
        Command::Move => {
            let request = MoveVolumeRequest { to: Some("server-1".into()) };
            server.volumes.move_volume(id, "v0", request).await.map(drop)
        }
        Command::Drain => server.drain_server_once(None, "server-0").await.map(drop),
        Command::SetClass(class) => {
            let request = UpdateVolumeRequest { durability: Some(class), ..Default::default() };
            server.volumes.update_volume(id, "v0", request).await.map(drop)
        }
    };
    cluster.nodes[2].call(call).await
}

/// Runs `scenario` for both classes and each command.
fn run_for_each_command(scenario: impl AsyncFn(&Cluster, Client, Command)) {
    use DurabilityClass::{Replicated, Store};
    for (class, other_class) in [(Store, Replicated), (Replicated, Store)] {
        for command in [Command::Move, Command::Drain, Command::SetClass(other_class)] {
            println!("{class:?}, {command:?}");
            run_seed(0, 4, 0, use_separate_domains, async |cluster| {
                let client = connect_volume(cluster, class).await;
                let epoch = cluster.read_manifest("v0").await.epoch;
                scenario(cluster, client, command).await;
                assert!(cluster.read_manifest("v0").await.epoch > epoch);
            });
        }
    }
}

/// Commits one block at a time for `seconds`, so slowly that a release needs no preparatory checkpoint.
/// Returns the longest commit.
async fn measure_stall(cluster: &Cluster, client: &Client, seconds: f64) -> Duration {
    let end = cluster.runtime.now() + Duration::from_secs_f64(seconds);
    let (mut stall, mut value) = (Duration::ZERO, 0);
    while cluster.runtime.now() < end {
        let start = cluster.runtime.now();
        value += 1;
        client.write(0, create_block(value)).await.unwrap();
        client.flush().await.unwrap();
        stall = stall.max(cluster.runtime.now() - start);
        cluster.sleep(0.1).await;
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(value));
        stall = stall.max(cluster.runtime.now() - start - Duration::from_millis(100));
    }
    stall
}

/// Ends the outage after [`OUTAGE_SECONDS`], and returns the longest stall until long after that.
async fn commit_during_outage(cluster: &Cluster, client: Client) -> Duration {
    let end_outage = async {
        cluster.sleep(OUTAGE_SECONDS).await;
        clear_faults(cluster);
    };
    futures::join!(measure_stall(cluster, &client, 2.0 * OUTAGE_SECONDS), end_outage).0
}

#[test]
fn commits_continue_while_a_release_waits_for_its_uploads() {
    run_for_each_command(async |cluster, client, command| {
        fail_volume_puts(cluster, "segments/").await;
        let (stall, result) =
            futures::join!(commit_during_outage(cluster, client), run_command(cluster, command));
        assert!(stall < MAX_STALL, "the volume stalled for {stall:?}");
        assert_eq!(cluster.get_event_count("pause_interrupted"), 1);
        result.unwrap();
    });
}

/// The first PUT of this release is its CAS.
#[test]
fn clean_volume_is_not_paused_while_its_manifest_is_unwritable() {
    run_for_each_command(async |cluster, client, command| {
        fail_volume_puts(cluster, "manifest").await;
        let commit = async {
            cluster.sleep(2.0).await;
            commit_during_outage(cluster, client).await
        };
        let (stall, result) = futures::join!(commit, run_command(cluster, command));
        assert!(stall < MAX_STALL, "the volume stalled for {stall:?}");
        result.unwrap();
    });
}

#[test]
fn gateway_continues_while_its_displacement_waits_for_the_store() {
    for (suffix, is_attach) in [("", false), ("", true), ("segments/", false), ("segments/", true)]
    {
        run_cluster(3, async |cluster| {
            let (load, _task) = start_loads(cluster, 1).await.remove(0);
            let attachment = cluster.read_manifest("v0").await.attachment.unwrap();
            fail_volume_puts(cluster, suffix).await;
            let displace = async {
                if is_attach {
                    let mut config = GatewayConfig::new("v0", vec!["server-0".into()], "other");
                    config.is_forced = true;
                    let network = cluster.network.get_host_network("other");
                    return drop(
                        NbdGateway::attach(cluster.runtime.clone(), network, config).await,
                    );
                }
                let attachment_id = attachment.position.attachment.to_string();
                let request = DetachVolumeRequest { attachment_id, force: true };
                let call = async |server: Server| {
                    server.volumes.detach_volume(RequestId(1), "v0", request).await
                };
                cluster.nodes[0].call(call).await.unwrap();
            };
            let check_load = async {
                cluster.sleep(OUTAGE_SECONDS).await;
                let report = cluster.runtime.timeout(MAX_STALL, load.finish()).await;
                let stall = report.expect("the volume is paused").longest_stall;
                assert!(stall < MAX_STALL, "the volume stalled for {stall:?}");
                clear_faults(cluster);
            };
            futures::join!(displace, check_load);
            let has_ended = async || {
                let manifest = cluster.read_manifest("v0").await;
                manifest.find_attachment(attachment.position.attachment).is_none()
            };
            cluster.wait_until(has_ended).await;
        });
    }
}

/// Each paused checkpoint meets a new outage.
#[test]
fn every_pause_has_a_timeout() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_volume(cluster, DurabilityClass::Replicated).await;
        let repeat_outages = async {
            for _ in 0..3 {
                fail_volume_puts(cluster, "segments/").await;
                cluster.sleep(8.0).await;
                let version = cluster.read_manifest("v0").await.version;
                clear_faults(cluster);
                let is_stored = async || cluster.read_manifest("v0").await.version > version;
                cluster.wait_until(is_stored).await;
            }
        };
        let measurement = measure_stall(cluster, &client, 45.0);
        let (stall, (), result) =
            futures::join!(measurement, repeat_outages, run_command(cluster, Command::Move));
        result.unwrap();
        assert!(stall < Duration::from_millis(4500), "the volume stalled for {stall:?}");
        assert_eq!(cluster.get_event_count("pause_interrupted"), 3);
    });
}

#[test]
fn move_completes_if_each_checkpoint_exceeds_the_first_timeout() {
    run_cluster(3, async |cluster| {
        let client = connect_volume(cluster, DurabilityClass::Store).await;
        cluster.nodes[0].set_store_faults(FaultConfig {
            key_substring: "/segments/".into(),
            tail_probability: 1.0,
            tail_delay: snapdisk_emulator::DelayRange::from_millis(1500, 1500),
            ..FaultConfig::default()
        });
        let measurement = measure_stall(cluster, &client, 15.0);
        futures::join!(measurement, run_command(cluster, Command::Move)).1.unwrap();
        assert!(cluster.get_event_count("pause_interrupted") > 0);
    });
}

#[test]
fn volume_is_not_released_for_a_target_that_has_failed_during_the_wait() {
    run_cluster(3, async |cluster| {
        let client = connect_volume(cluster, DurabilityClass::Store).await;
        let epoch = cluster.read_manifest("v0").await.epoch;
        fail_volume_puts(cluster, "").await;
        let commit = async {
            cluster.sleep(1.0).await;
            cluster.nodes[1].process.pause();
            commit_during_outage(cluster, client).await
        };
        let (stall, result) = futures::join!(commit, run_command(cluster, Command::Move));
        assert!(stall < MAX_STALL && result.is_err(), "{stall:?}, {result:?}");
        assert_eq!(cluster.read_manifest("v0").await.epoch, epoch);
    });
}

/// An unused replica set ends after 10 s.
#[test]
fn target_keeps_its_replica_set_during_a_long_checkpoint() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_volume(cluster, DurabilityClass::Replicated).await;
        client.write(0, create_block(1)).await.unwrap();
        fail_volume_puts(cluster, "segments/").await;
        let run_outages = async {
            cluster.sleep(OUTAGE_SECONDS).await;
            clear_faults(cluster);
            cluster.wait_until(async || cluster.nodes[1].get_volume_count() == 1).await;
            let outage = FaultConfig { is_unavailable: true, ..FaultConfig::default() };
            cluster.nodes.iter().for_each(|node| node.set_store_faults(outage.clone()));
            let stall = commit_during_outage(cluster, client).await;
            assert!(stall < Duration::from_secs(3), "the volume stalled for {stall:?}");
        };
        futures::join!(run_outages, run_command(cluster, Command::Move)).1.unwrap();
    });
}

#[test]
fn move_and_drain_need_no_list_of_members() {
    for command in [Command::Move, Command::Drain] {
        run_seed(
            0,
            4,
            2,
            |_| {},
            async |cluster| {
                let get_shard = |key: &str| cluster.store.get_shard_index(key);
                let failed_shard = get_shard("cluster/members/");
                let is_healthy = |node: &Node| {
                    get_shard(&get_log_state_key(node.server.get_statistics().engine.log))
                        != failed_shard
                };
                let nodes = Vec::from_iter(cluster.nodes.iter().filter(|node| is_healthy(node)));
                let mut name = String::from("v");
                while get_shard(&get_manifest_key(cluster.create_volume(&name).await.id))
                    == failed_shard
                {
                    name += &cluster.runtime.random_u64().to_string()[..1];
                }
                let index = cluster.nodes.iter().position(is_healthy).unwrap();
                let _client = cluster.connect(index, &name).await;
                let shard = &cluster.shards[failed_shard];
                shard.set_config(FaultConfig { is_unavailable: true, ..shard.get_config() });
                let (volume, source, to) =
                    (name.clone(), nodes[0].name.clone(), nodes[1].name.clone());
                let call = nodes[1].call(async move |server| match command {
                    Command::Drain => server.drain_server_once(None, &source).await.map(drop),
                    _ => {
                        let request = MoveVolumeRequest { to: Some(to) };
                        server.volumes.move_volume(RequestId(1), &volume, request).await.map(drop)
                    }
                });
                cluster.runtime.timeout(Duration::from_secs(15), call).await.unwrap().unwrap();
                assert_eq!(nodes[1].get_volume_count(), 1);
            },
        );
    }
}
