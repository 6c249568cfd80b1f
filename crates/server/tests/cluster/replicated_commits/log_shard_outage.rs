//! The manifest commits of a `replicated` volume need no shard of its owner's log.

use bytes::Bytes;
use snapdisk_api::ErrorCode;
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_format::catalog::get_name_key;
use snapdisk_sim_runtime::DiskFaults;

use super::*;
use crate::isolation::create_data;
use crate::known_issues::shared_stalls::{
    create_snapshot, disable_compression, get_log_shard, start_shard_outage,
};

const MIB: u64 = 1 << 20;
const BACKLOG_MEBIBYTE_COUNT: u64 = 40;
const MAX_STALL: Duration = Duration::from_secs(2);
const OPERATION_TIMEOUT: Duration = Duration::from_secs(20);

/// A volume of server 0, whose log is on the failed shard.
struct Fixture {
    name: String,
    client: Client,
}

impl Fixture {
    /// Commits distinct mebibytes, and overwrites parts of each with later, scattered batches.
    async fn commit_backlog(&self, mebibyte_count: u64) {
        for index in 1..=mebibyte_count {
            self.client.write(index * MIB, create_data(index, MIB)).await.unwrap();
            self.client.flush().await.unwrap();
            self.client.write(index * MIB + 4096, create_block(1000 + index)).await.unwrap();
            self.client.write(index * MIB + 3 * 4096, Bytes::from(vec![0; 4096])).await.unwrap();
            self.client.flush().await.unwrap();
        }
    }

    async fn start_load(&self, cluster: &Cluster) -> Load {
        let export_name = get_write_back_name(&cluster.read_manifest(&self.name).await);
        let connect = cluster.connect(1, &export_name);
        let client = cluster.runtime.timeout(OPERATION_TIMEOUT, connect).await;
        Load::start(&cluster.runtime, client.expect("a new connection waited for the log"), 0)
    }

    async fn expect_other_owner(&self, cluster: &Cluster) {
        let owner = cluster.get_owner_name(&self.name).await;
        assert_ne!(owner.unwrap(), cluster.nodes[0].name);
    }
}

async fn verify_backlog(cluster: &Cluster, export_name: &str, mebibyte_count: u64) {
    let client = cluster.connect(1, export_name).await;
    for index in 1..=mebibyte_count {
        let mut expected = create_data(index, MIB).to_vec();
        expected[4096..2 * 4096].copy_from_slice(&create_block(1000 + index));
        expected[3 * 4096..4 * 4096].fill(0);
        assert!(client.read(index * MIB, MIB as u32).await.unwrap() == expected, "MiB {index}");
    }
}

/// Starts `scenario` 10 s into the outage. The volume is on the failed shard if `is_on_failed_shard`.
fn run_outage(
    configure: fn(&mut ServerConfig),
    is_on_failed_shard: bool,
    scenario: impl AsyncFn(&mut Cluster, Fixture),
) {
    for seed in 0..2 {
        println!("seed {seed}");
        run_seed(seed, 4, 4, configure, async |cluster| {
            let shard_index = get_log_shard(cluster, 0);
            let is_suitable = |name: &String| {
                (cluster.store.get_shard_index(&get_name_key(name)) == shard_index)
                    == is_on_failed_shard
            };
            let name = (0..).map(|index| format!("v{index}")).find(is_suitable).unwrap();
            let client = connect_replicated_volume(cluster, 0, &name, VOLUME_BYTES).await;
            cluster.move_volume(&name, 0, 0).await;
            // Without these blocks, a checkpoint could omit the backlog's zeros.
            for index in 1..=BACKLOG_MEBIBYTE_COUNT {
                client.write(index * MIB + 3 * 4096, create_block(1)).await.unwrap();
            }
            cluster.sleep(70.0).await;
            start_shard_outage(cluster, shard_index);
            cluster.sleep(10.0).await;
            scenario(cluster, Fixture { name, client }).await;
        });
    }
}

fn use_uncompressed_replicas(config: &mut ServerConfig) {
    use_separate_domains(config);
    disable_compression(config);
}

fn run_with_backlog(scenario: impl AsyncFn(&mut Cluster, &Fixture)) {
    run_outage(use_uncompressed_replicas, false, async |cluster, fixture| {
        fixture.commit_backlog(BACKLOG_MEBIBYTE_COUNT).await;
        cluster.sleep(1.0).await;
        assert!(cluster.get_event_count("records_evicted") > 0);
        assert_eq!(cluster.get_owner_name(&fixture.name).await.unwrap(), cluster.nodes[0].name);
        scenario(cluster, &fixture).await;
        assert!(cluster.get_event_count("evicted_batch_copied") > 0);
        verify_backlog(cluster, &fixture.name, BACKLOG_MEBIBYTE_COUNT).await;
    });
}

async fn expect_short_stall(cluster: &Cluster, load: Load, limit: Duration) {
    cluster.sleep(1.0).await;
    let report = cluster.runtime.timeout(OPERATION_TIMEOUT, load.finish()).await;
    let stall = report.expect("the volume is still stalled").longest_stall;
    println!("the longest stall is {stall:?}");
    assert!(stall < limit);
}

#[test]
fn snapshot_of_a_replicated_volume_needs_no_shard_of_its_owners_log() {
    run_with_backlog(async |cluster, fixture| {
        let snapshot = create_snapshot(cluster, 1, &fixture.name);
        let result = cluster.runtime.timeout(OPERATION_TIMEOUT, snapshot).await;
        result.expect("the snapshot waited for the shard of the owner's log").unwrap();
        verify_backlog(cluster, &format!("{}@saved", fixture.name), BACKLOG_MEBIBYTE_COUNT).await;
    });
}

#[test]
fn takeover_replays_the_commits_after_a_checkpoint_without_the_log() {
    run_with_backlog(async |cluster, fixture| {
        let snapshot = create_snapshot(cluster, 1, &fixture.name);
        cluster.runtime.timeout(OPERATION_TIMEOUT, snapshot).await.unwrap().unwrap();
        fixture.client.write(0, create_block(7)).await.unwrap();
        fixture.client.flush().await.unwrap();
        cluster.kill_node(0);
        cluster.set_shard_faults(FaultConfig::default());
        let client = cluster.connect(1, &fixture.name).await;
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(7));
    });
}

#[test]
fn move_of_a_replicated_volume_needs_no_shard_of_its_owners_log() {
    run_with_backlog(async |cluster, fixture| {
        let load = fixture.start_load(cluster).await;
        let result =
            cluster.runtime.timeout(OPERATION_TIMEOUT, cluster.move_volume(&fixture.name, 2, 2));
        result.await.expect("the move waited for the log");
        expect_short_stall(cluster, load, MAX_STALL).await;
    });
}

#[test]
fn shutdown_moves_a_replicated_volume_off_a_failed_log_shard() {
    run_with_backlog(async |cluster, fixture| {
        let load = fixture.start_load(cluster).await;
        let shutdown = cluster.nodes[0].call(async |server| server.shut_down().await);
        let result = cluster.runtime.timeout(OPERATION_TIMEOUT * 2, shutdown).await;
        result.expect("the shutdown waited for the log").unwrap();
        fixture.expect_other_owner(cluster).await;
        expect_short_stall(cluster, load, MAX_STALL).await;
    });
}

#[test]
fn volume_with_a_backlog_leaves_a_failed_log_shard_after_the_loss_of_a_peer() {
    run_with_backlog(async |cluster, fixture| {
        let load = fixture.start_load(cluster).await;
        let peers = get_replication(cluster).peers;
        // Server 1 has the connection of the load.
        let index = (2..4).find(|&index| peers.contains(&cluster.nodes[index].name)).unwrap();
        cluster.kill_node(index);
        cluster.sleep(10.0).await;
        expect_short_stall(cluster, load, Duration::from_secs(8)).await;
        fixture.expect_other_owner(cluster).await;
    });
}

/// The replica files have 64 MiB.
#[test]
fn volume_leaves_a_failed_log_shard_once_its_replicas_are_full() {
    const MEBIBYTE_COUNT: u64 = 100;
    run_outage(use_uncompressed_replicas, false, async |cluster, fixture| {
        let commits = fixture.commit_backlog(MEBIBYTE_COUNT);
        let result = cluster.runtime.timeout(OPERATION_TIMEOUT * 2, commits).await;
        result.expect("the commits waited for the log");
        assert!(cluster.get_event_count("replica_disk_full") > 0);
        fixture.expect_other_owner(cluster).await;
        verify_backlog(cluster, &fixture.name, MEBIBYTE_COUNT).await;
    });
}

#[test]
fn writes_above_the_dirty_limit_need_no_shard_of_the_log() {
    let configure = |config: &mut ServerConfig| {
        use_uncompressed_replicas(config);
        config.engine.dirty_block_budget = 256;
    };
    run_outage(configure, false, async |cluster, fixture| {
        let commits = fixture.commit_backlog(BACKLOG_MEBIBYTE_COUNT);
        let result = cluster.runtime.timeout(OPERATION_TIMEOUT * 2, commits).await;
        result.expect("the writes waited for a checkpoint");
        verify_backlog(cluster, &fixture.name, BACKLOG_MEBIBYTE_COUNT).await;
    });
}

#[test]
fn drain_pauses_no_replicated_volume_on_the_failed_shard() {
    run_outage(use_uncompressed_replicas, true, async |cluster, fixture| {
        let load = Load::start(&cluster.runtime, fixture.client, 0);
        let drain = cluster.nodes[0].call(async |server| server.drain_server("server-0").await);
        cluster.runtime.timeout(OPERATION_TIMEOUT, drain).await.ok();
        expect_short_stall(cluster, load, Duration::from_millis(100)).await;
    });
}

/// An open bug: the log state that names the server's own replica cannot change during the outage.
#[test]
#[should_panic(expected = "the drained server still has replicas")]
fn drain_succeeds_while_the_shard_of_the_servers_log_is_down() {
    run_outage(use_uncompressed_replicas, false, async |cluster, fixture| {
        let drain = cluster.nodes[0].call(async |server| server.drain_server("server-0").await);
        let count = drain.await.unwrap().remaining_replica_count;
        fixture.expect_other_owner(cluster).await;
        assert!(count == 0, "the drained server still has replicas: {count}");
    });
}

#[test]
fn attachment_of_a_replicated_volume_needs_no_shard_of_its_owners_log() {
    run_outage(use_uncompressed_replicas, false, async |cluster, Fixture { name, client }| {
        client.disconnect().await;
        cluster.sleep(1.0).await;
        let network = cluster.network.get_host_network("gateway");
        let config = GatewayConfig::new(&name, vec![cluster.nodes[1].name.clone()], "gateway");
        let attach = NbdGateway::attach(cluster.runtime.clone(), network, config);
        let result = cluster.runtime.timeout(OPERATION_TIMEOUT, attach).await;
        let _gateway = result.expect("the attachment waited for the log").unwrap();
        assert_eq!(cluster.get_owner_name(&name).await.unwrap(), cluster.nodes[0].name);
    });
}

#[test]
fn snapshot_waits_for_the_batches_that_the_owners_replica_cannot_supply() {
    run_with_backlog(async |cluster, fixture| {
        let file = cluster.get_replica_file(0);
        file.set_faults(DiskFaults { corruption_probability: 1.0, ..DiskFaults::default() });
        let repair_disk = async {
            cluster.sleep(0.5).await;
            file.set_faults(DiskFaults::default());
        };
        futures::join!(create_snapshot(cluster, 1, &fixture.name), repair_disk).0.unwrap();
        verify_backlog(cluster, &format!("{}@saved", fixture.name), BACKLOG_MEBIBYTE_COUNT).await;
    });
}

/// No record is unacknowledged, so only the missing grant shows that the set cannot commit.
#[test]
fn idle_volume_leaves_a_failed_log_shard_after_the_loss_of_a_peer() {
    run_outage(use_uncompressed_replicas, false, async |cluster, fixture| {
        let peers = get_replication(cluster).peers;
        cluster
            .kill_node((1..4).find(|&index| peers.contains(&cluster.nodes[index].name)).unwrap());
        cluster.sleep(10.0).await;
        fixture.expect_other_owner(cluster).await;
    });
}

/// `volume recover` asks the owner for a confirmation, and refuses the request if it gets one.
#[test]
fn owner_without_its_log_shard_and_its_peers_confirms_no_ownership() {
    run_outage(use_uncompressed_replicas, false, async |cluster, fixture| {
        let recover_volume = async |request_id| {
            let name = fixture.name.clone();
            let call = cluster.nodes[0].call(async move |server| {
                server.volumes.recover_damaged_volume(RequestId(request_id), &name).await
            });
            let result = cluster.runtime.timeout(Duration::from_millis(800), call).await;
            result.map(|result| result.unwrap_err().code)
        };
        assert_eq!(recover_volume(1).await, Ok(ErrorCode::FailedPrecondition));
        (1..4).for_each(|index| cluster.set_link_blocked(0, index, true));
        let result = recover_volume(2).await;
        assert!(result.is_err(), "the owner has answered without a confirmation: {result:?}");
    });
}
