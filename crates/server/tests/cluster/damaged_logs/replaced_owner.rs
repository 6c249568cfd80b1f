//! An owner whose clock has stopped resumes after the close of its rebuilt log.

use std::time::Duration;

use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::keys::{get_copy_key, get_log_entry_key};
use snapdisk_log::takeover::read_log_state;
use snapdisk_nbd::{Client, ClientError};
use snapdisk_store::ListedObject;

use super::*;
use crate::replicated_takeover::connect_replicated_volume;

const SYMPTOM: &str = "the replaced owner acknowledged a flush";
/// Exceeds the lease and the delay of a cleanup, after a checkpoint.
const TRIM_SECONDS: f64 = 15.0;

async fn commit_value(client: &Client, value: u64) -> Result<(), ClientError> {
    client.write(0, create_block(value)).await?;
    client.flush().await.map(drop)
}

async fn get_volume_log(cluster: &Cluster) -> LogId {
    cluster.read_manifest("v0").await.get_owner_log().unwrap()
}

fn list_entries(cluster: &Cluster, log: LogId) -> Vec<ListedObject> {
    cluster.objects.list_objects(&get_log_entry_prefix(log))
}

/// Commits the values 1 to 3, and waits until no entry has one. Returns the deleted first entry with its key.
async fn commit_and_trim(cluster: &Cluster, client: &Client) -> (String, bytes::Bytes) {
    for value in 1..=3 {
        commit_value(client, value).await.unwrap();
        cluster.sleep(0.5).await;
    }
    let log = get_volume_log(cluster).await;
    let key = list_entries(cluster, log).remove(0).key;
    let bytes = cluster.objects.get(&key, None).await.unwrap().bytes;
    create_snapshot(cluster, "idle").await;
    cluster.sleep(TRIM_SECONDS).await;
    let state = read_log_state(&cluster.store, log).await.unwrap();
    assert!(state.trim_point.0 >= 3, "an idle log keeps a batch: {state:?}");
    assert!(list_entries(cluster, log).iter().all(|entry| entry.key != key));
    (key, bytes)
}

/// Stops the clock of server 0, loses its log state, recovers the volume, and resumes that server. It then
/// reaches neither its log states nor its peers, as in the moment before its first renewal.
async fn replace_owner(cluster: &Cluster) {
    let log = get_volume_log(cluster).await;
    cluster.nodes[0].process.pause_and_stop_clock();
    (1..cluster.nodes.len()).for_each(|index| cluster.set_link_blocked(0, index, true));
    cluster.sleep(0.2).await;
    cluster.damage_object(get_log_state_key(log), Damage::Missing).await;
    cluster.sleep(70.0).await;
    recover_volume(cluster, 1).await.unwrap();
    cluster.nodes[0].set_store_faults(FaultConfig {
        key_substring: "/state".into(),
        is_unavailable: true,
        ..FaultConfig::default()
    });
    cluster.nodes[0].process.resume();
}

async fn expect_no_success<T>(
    cluster: &Cluster,
    flush: impl Future<Output = Result<T, ClientError>>,
) {
    let result = cluster.runtime.timeout(Duration::from_secs(5), flush).await;
    assert!(!matches!(result, Ok(Ok(_))), "{SYMPTOM}");
}

/// The store's `Date` alone would also prevent the success.
async fn expect_seal<T>(cluster: &Cluster, flush: impl Future<Output = Result<T, ClientError>>) {
    expect_no_success(cluster, flush).await;
    assert!(cluster.simulation.get_event_count("fenced_by_seal") > 0, "the entry had no seal");
}

/// The commit of a write through `NAME` is its only proof, as for a FUA write.
async fn connect_write_through(cluster: &Cluster) -> Client {
    cluster.create_volume("v0").await;
    cluster.connect(0, "v0").await
}

#[test]
fn idle_rebuilt_log_is_sealed_at_its_next_entry() {
    for has_late_duplicate in [false, true] {
        run_cluster(3, async |cluster| {
            let client = connect_write_through(cluster).await;
            let (key, bytes) = commit_and_trim(cluster, &client).await;
            if has_late_duplicate {
                cluster.objects.put(&key, bytes, PutCondition::IfAbsent).await.unwrap();
            }
            replace_owner(cluster).await;
            expect_seal(cluster, client.write(0, create_block(4))).await;
        });
    }
}

#[test]
fn idle_rebuilt_replicated_log_is_sealed_at_its_next_entry() {
    let configure = |config: &mut snapdisk_server::ServerConfig| {
        config.cluster.failure_domain = Some(config.name.clone());
    };
    run_configured_cluster(3, configure, async |cluster| {
        drop(connect_replicated_volume(cluster, 0, "v0", VOLUME_BYTES).await);
        let client = cluster.connect(0, "v0").await;
        commit_and_trim(cluster, &client).await;
        replace_owner(cluster).await;
        expect_seal(cluster, client.write(0, create_block(4))).await;
    });
}

#[test]
fn gateway_gets_no_commit_from_an_idle_rebuilt_log() {
    run_cluster(3, async |cluster| {
        cluster.create_volume("v0").await;
        cluster.move_volume("v0", 0, 0).await;
        let process = cluster.simulation.start_process("gateway", 0);
        let (runtime, network) =
            (process.get_runtime(), cluster.network.get_host_network("gateway"));
        let config = GatewayConfig::new("v0", vec![cluster.nodes[0].name.clone()], "gateway");
        let attach = NbdGateway::attach(runtime.clone(), network.clone(), config);
        let gateway = process.run_task(attach).await.unwrap().unwrap();
        let (listener, export_name) =
            (cluster.network.listen("gateway", "v0"), gateway.get_export_name());
        let _task = runtime.spawn(async move { gateway.serve(&*listener).await });
        let connection = network.connect("v0").await.unwrap();
        let client = Client::connect(&cluster.runtime, connection, &export_name).await.unwrap();
        commit_and_trim(cluster, &client).await;
        // The gateway is on the paused machine, so it keeps its link.
        process.pause_and_stop_clock();
        replace_owner(cluster).await;
        process.resume();
        expect_seal(cluster, commit_value(&client, 4)).await;
    });
}

#[test]
fn rebuilt_log_is_sealed_at_an_entry_in_flight() {
    run_cluster(3, async |cluster| {
        let client = connect_write_through(cluster).await;
        cluster.create_volume("other").await;
        let other_client = cluster.connect(0, "other").await;
        commit_value(&client, 1).await.unwrap();
        cluster.sleep(1.0).await;
        let log = get_volume_log(cluster).await;
        let gap = read_log_state(&cluster.store, log).await.unwrap().stored_end;
        cluster.nodes[0].set_store_faults(FaultConfig {
            key_substring: get_log_entry_key(log, gap),
            is_unavailable: true,
            ..FaultConfig::default()
        });
        let write = client.write(0, create_block(2));
        cluster.sleep(0.1).await;
        drop(other_client.write(0, create_block(2)));
        cluster.sleep(0.1).await;
        let last_key = list_entries(cluster, log).pop().unwrap().key;
        assert_eq!(last_key, get_log_entry_key(log, gap.add_entries(1)));
        replace_owner(cluster).await;
        expect_seal(cluster, write).await;
        expect_block(cluster, &get_write_back_name(&cluster.read_manifest("v0").await), 1).await;
    });
}

#[test]
fn last_entry_with_the_length_of_a_seal_is_restored_from_its_copy() {
    run_cluster(3, async |cluster| {
        let client = connect_write_through(cluster).await;
        commit_and_trim(cluster, &client).await;
        let key = list_entries(cluster, get_volume_log(cluster).await).pop().unwrap().key;
        let prefix = cluster.objects.get(&key, Some(0..SEAL_LENGTH)).await.unwrap().bytes;
        cluster.objects.put(&key, prefix, PutCondition::Always).await.unwrap();
        replace_owner(cluster).await;
        expect_seal(cluster, client.write(0, create_block(4))).await;
    });
}

async fn lose_last_entry(cluster: &Cluster) {
    let key = list_entries(cluster, get_volume_log(cluster).await).pop().unwrap().key;
    cluster.store.delete(&[get_copy_key(&key), key]).await.unwrap();
}

/// No object then shows the log's next number, so only the store's `Date` reveals the pause.
#[test]
fn replaced_owner_commits_nothing_after_the_loss_of_its_last_entry_and_its_copy() {
    run_cluster(3, async |cluster| {
        let client = connect_write_through(cluster).await;
        commit_and_trim(cluster, &client).await;
        lose_last_entry(cluster).await;
        replace_owner(cluster).await;
        expect_no_success(cluster, client.write(0, create_block(4))).await;
    });
}

/// A limit of the fault model: nothing then reveals the pause.
#[test]
#[should_panic(expected = "the replaced owner acknowledged a flush")]
fn log_without_its_last_entry_is_fenced_although_the_stores_clock_is_set_back() {
    run_cluster(0, async |cluster| {
        let store_host = cluster.simulation.start_process("store", 0);
        cluster.runtime = store_host.get_runtime();
        for index in 0..3 {
            let node = cluster.start_node(index).await;
            cluster.nodes.push(node);
        }
        let client = connect_write_through(cluster).await;
        commit_and_trim(cluster, &client).await;
        lose_last_entry(cluster).await;
        let paused_at = cluster.runtime.now();
        replace_owner(cluster).await;
        store_host.set_wall_clock_error(-((cluster.runtime.now() - paused_at).as_secs() as i64));
        expect_no_success(cluster, client.write(0, create_block(4))).await;
    });
}
