//! Lost log states that a late duplicate of their creation replaces.

use snapdisk_format::LogId;
use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::replication::Replication;
use snapdisk_records::swap_record;

use super::*;

async fn restore_first_version(cluster: &Cluster, log: LogId) {
    let state = read_log_state(&cluster.store, log).await.unwrap().value;
    let first = LogState {
        version: 0,
        phase: LogPhase::Open,
        trim_point: Default::default(),
        stored_end: Default::default(),
        remaining_lease_milliseconds: 0,
        volumes: Vec::new(),
        replication: state.replication.map(|it| Replication::new(it.incarnation)),
        replica_set_copy: None,
        peer_set: None,
        fence_status: Default::default(),
        ..state
    };
    let key = keys::get_log_state_key(log);
    cluster.store.delete(std::slice::from_ref(&key)).await.unwrap();
    swap_record(&cluster.store, &key, None, first).await.unwrap();
}

#[test]
fn takeover_seals_the_set_that_a_first_version_omits() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let manifest = commit_to_replicas(cluster).await;
        (0..3).for_each(|index| cluster.kill_node(index));
        restore_first_version(cluster, manifest.get_owner_log().unwrap()).await;
        for index in 0..3 {
            cluster.nodes[index] = cluster.start_node(index).await;
        }
        // The lost state had proven an entry, so the end of the log is unknown.
        expect_refusal(cluster, VOLUME).await;
        let recover = async |server: Server| {
            server.volumes.recover_damaged_volume(RequestId(1), VOLUME).await
        };
        cluster.nodes[1].call(recover).await.unwrap();
        expect_value(cluster, 1, &manifest, 2).await;
    });
}

async fn expect_refusal(cluster: &Cluster, name: &str) {
    cluster.sleep(5.0).await;
    let Err(error) = cluster.open_export(0, name).await else {
        panic!("volume {name} opens although its last writes may be missing");
    };
    assert!(error.to_string().contains("volume recover"), "{error}");
}

#[test]
fn first_version_does_not_hide_the_loss_of_a_proven_entry() {
    run_cluster(1, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        client.write(0, create_block(1)).await.unwrap();
        client.flush().await.unwrap();
        cluster.sleep(1.0).await;
        cluster.kill_node(0);
        let log = cluster.read_manifest("v0").await.get_owner_log().unwrap();
        let key = keys::get_log_entry_key(log, Default::default());
        cluster.store.delete(&[keys::get_copy_key(&key), key]).await.unwrap();
        restore_first_version(cluster, log).await;
        cluster.nodes[0] = cluster.start_node(0).await;
        expect_refusal(cluster, "v0").await;
    });
}

#[test]
fn tail_survives_a_first_version_in_place_of_the_closed_state() {
    let configure = |config: &mut ServerConfig| {
        use_separate_domains(config);
        config.engine.checkpoint_interval *= 100;
    };
    run_configured_cluster(3, configure, async |cluster| {
        let log = commit_to_replicas(cluster).await.get_owner_log().unwrap();
        cluster.kill_node(0);
        // The peers discard their replicas meanwhile.
        cluster.sleep(20.0).await;
        (1..3).for_each(|index| cluster.kill_node(index));
        let manifest = cluster.read_manifest(VOLUME).await;
        assert_eq!(manifest.replay[0].log, log);
        restore_first_version(cluster, log).await;
        for index in 0..3 {
            cluster.nodes[index] = cluster.start_node(index).await;
        }
        expect_value(cluster, 1, &manifest, 2).await;
    });
}

#[test]
fn running_server_replaces_a_first_version_of_either_state() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_replicated_volume(cluster, 0, VOLUME, VOLUME_BYTES).await;
        let log = cluster.read_manifest(VOLUME).await.owner.unwrap().log;
        for log in [log, log.get_replicated_log()] {
            let version = read_log_state(&cluster.store, log).await.unwrap().version;
            restore_first_version(cluster, log).await;
            cluster.sleep(5.0).await;
            let state = read_log_state(&cluster.store, log).await.unwrap();
            assert!(state.phase == LogPhase::Open && state.version > version, "{state:?}");
            client.read(0, BLOCK_BYTES).await.unwrap();
        }
    });
}
