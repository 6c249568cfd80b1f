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
        expect_value(cluster, 1, &manifest, 2).await;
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
