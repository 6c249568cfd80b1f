//! Open bugs in which a fault stalls work that does not depend on it.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use snapdisk_api::{ApiError, CreateSnapshotRequest, RequestId};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::keys::get_log_state_key;
use snapdisk_nbd::{Client, Command, Request};
use snapdisk_server::{Server, ServerConfig};

use crate::harness::*;
use crate::isolation::create_data;
use crate::replica_sets::use_separate_domains;
use crate::replicated_takeover::connect_replicated_volume;

const MIB: u64 = 1 << 20;

pub(crate) fn disable_compression(config: &mut ServerConfig) {
    config.object_cache.is_compression_enabled = false;
}

/// Writes the first `mebibyte_count` MiB of the volume, and flushes.
pub(crate) async fn commit_mebibytes(client: &Client, mebibyte_count: u64) {
    let data = create_data(1, MIB);
    let writes = (0..mebibyte_count).map(|index| client.write(index * MIB, data.clone()));
    try_join_all(writes).await.unwrap();
    client.flush().await.unwrap();
}

pub(crate) async fn create_snapshot(
    cluster: &Cluster,
    index: usize,
    volume: &str,
) -> Result<(), ApiError> {
    let (id, volume) = (RequestId(cluster.runtime.random_u64()), volume.to_owned());
    let request = CreateSnapshotRequest { name: "saved".into() };
    let call =
        async move |server: Server| server.volumes.create_snapshot(id, &volume, request).await;
    cluster.nodes[index].call(call).await.map(drop)
}

fn send_read(client: &Client, mebibyte_index: u64) -> impl Future + use<> {
    client.send(Request::new(Command::Read, mebibyte_index * MIB, MIB as u32), Bytes::new())
}

pub(crate) fn get_log_shard(cluster: &Cluster, index: usize) -> usize {
    let log = cluster.nodes[index].server.get_statistics().engine.log;
    cluster.store.get_shard_index(&get_log_state_key(log))
}

pub(crate) fn start_shard_outage(cluster: &Cluster, shard_index: usize) {
    let shard = &cluster.shards[shard_index];
    shard.set_config(FaultConfig { is_unavailable: true, ..shard.get_config() });
}

#[test]
fn stalled_reads_stop_no_replicated_commit_in_an_outage() {
    let configure = |config: &mut ServerConfig| {
        use_separate_domains(config);
        disable_compression(config);
        config.object_cache.memory_cache_bytes = 0;
    };
    run_seed(0, 3, 0, configure, async |cluster| {
        let client = connect_replicated_volume(cluster, 0, "work", VOLUME_BYTES).await;
        commit_mebibytes(&client, 8).await;
        client.disconnect().await;
        cluster.move_volume("work", 0, 0).await;
        create_snapshot(cluster, 0, "work").await.unwrap();
        commit_mebibytes(&cluster.connect_new_volumes(0, 1).await[0], 144).await;
        cluster.move_volume("v0", 0, 0).await;
        create_snapshot(cluster, 0, "v0").await.unwrap();
        let neighbours = join_all((0..3).map(|_| cluster.connect(0, "v0"))).await;
        let network = cluster.network.get_host_network("gateway");
        let config = GatewayConfig::new("work", vec![cluster.nodes[0].name.clone()], "gateway");
        let gateway = NbdGateway::attach(cluster.runtime.clone(), network.clone(), config).await;
        let (gateway, listener) = (gateway.unwrap(), cluster.network.listen("gateway", "work"));
        let export_name = gateway.get_export_name();
        let _task = cluster.runtime.spawn(async move { gateway.serve(&*listener).await });
        let connect = async |_| {
            let connection = network.connect("work").await.unwrap();
            Client::connect(&cluster.runtime, connection, &export_name).await.unwrap()
        };
        let clients = join_all((0..2).map(connect)).await;
        let commit = async |value| {
            clients[0].write(64 * MIB, create_block(value)).await.unwrap();
            clients[0].flush().await.unwrap();
        };
        cluster.sleep(5.0).await;
        for node in &cluster.nodes {
            node.set_store_faults(FaultConfig { is_unavailable: true, ..Default::default() });
        }
        let _neighbour_reads = Vec::from_iter(
            neighbours.iter().cycle().zip(0..144).map(|(client, index)| send_read(client, index)),
        );
        cluster.sleep(4.0).await;
        cluster.runtime.timeout(Duration::from_secs(8), commit(1)).await.unwrap();
        let _reads = Vec::from_iter((0..8).map(|index| send_read(&clients[1], index)));
        cluster.sleep(1.0).await;
        let result = cluster.runtime.timeout(Duration::from_secs(8), commit(2)).await;
        assert!(result.is_ok(), "stalled reads stopped a replicated commit");
    });
}
