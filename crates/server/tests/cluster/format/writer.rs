//! Writes a fixture with the production servers and gateway. Small pages, segments and batches
//! give a few blocks the structure of a large volume.

use std::cell::RefCell;

use bytes::Bytes;
use snapdisk_api::{
    CreateSnapshotRequest, CreateVolumeRequest, DeleteVolumeRequest, ForkVolumeRequest, RequestId,
    SetScheduleRequest, SnapshotSchedule,
};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_emulator::FaultConfig;
use snapdisk_nbd::{Client, Command, Request};
use snapdisk_server::{Server, ServerConfig};

use super::bucket::{Bucket, open_layout};
use super::content::*;
use crate::gateway::snapshot_leases::{find_first_snapshot, open_link};
use crate::harness::{BLOCK_BYTES, Cluster, get_write_back_name, run_configured_cluster};
use crate::replicated_takeover::connect_replicated_volume;

pub const SERVER_COUNT: usize = 2;
/// Writes the volume `base`, and then shuts down, which leaves a sealed log.
const STOPPED_SERVER: usize = 1;
/// Runs the administration calls, and is killed with writes in its log.
const KILLED_SERVER: usize = 0;

/// The servers with replica disks. Server `SERVER_COUNT` reads the finished fixture.
const REPLICA_SERVERS: [usize; 3] = [3, 4, 5];

fn shrink_structures(config: &mut ServerConfig) {
    config.object_cache.page_slot_bits = 3;
    config.object_cache.segment_bytes = 1024;
    config.object_cache.table_page_entry_count = 2;
    config.engine.max_inline_batch_bytes = 32 << 10;
    config.engine.log_index_interval = 4;
    config.maintenance.schedule.interval_seconds = 0;
    if REPLICA_SERVERS.iter().any(|index| config.name == format!("server-{index}")) {
        config.cluster.failure_domain = Some(config.name.clone());
    }
}

pub fn write_bucket() -> Bucket {
    let bucket = RefCell::new(None);
    run_configured_cluster(SERVER_COUNT, shrink_structures, async |cluster| {
        open_layout(cluster).await.unwrap();
        write_tombstone(cluster).await;
        write_base_volume(cluster).await;
        write_tail(cluster).await;
        write_sector_sizes(cluster).await;
        write_single_writer_volume(cluster).await;
        write_leases_and_hold(cluster).await;
        write_log_and_crash(cluster).await;
        bucket.replace(Some(Bucket::download(cluster).await));
    });
    bucket.into_inner().unwrap()
}

/// Flushes after each patch.
pub async fn write_patches(client: &Client, patches: &[Patch]) {
    for patch in patches {
        let offset = patch.offset.into();
        let response = match patch.fill {
            Fill::Trim => {
                client.send(Request::new(Command::Trim, offset, patch.length), Bytes::new())
            }
            _ => client.write(offset, patch.generate_bytes().into()),
        };
        response.await.unwrap();
        client.flush().await.unwrap();
    }
}

async fn write_tombstone(cluster: &Cluster) {
    cluster.create_volume("deleted").await;
    let request = DeleteVolumeRequest::default();
    call_server(cluster, async |server, id| {
        server.volumes.delete_volume(id, "deleted", request).await
    })
    .await;
    super::run_gc(cluster).await.unwrap();
}

async fn write_base_volume(cluster: &Cluster) {
    let request = CreateVolumeRequest {
        name: "base".into(),
        size_bytes: VOLUME_SIZE_BYTES.into(),
        ..Default::default()
    };
    call_server(cluster, async |server, id| server.volumes.create_volume(id, request).await).await;
    let schedule = Some(SnapshotSchedule { interval_seconds: 0, retention_seconds: 0 });
    let request = SetScheduleRequest { schedule };
    call_server(cluster, async |server, id| server.volumes.set_schedule(id, "base", request).await)
        .await;

    let client = connect_write_back(cluster, STOPPED_SERVER, "base").await;
    write_patches(&client, FIRST).await;
    create_snapshot(cluster, "base", "first").await;
    write_patches(&client, SECOND).await;
    create_snapshot(cluster, "base", "second").await;
    fork_volume(cluster, Some("second"), "fork-of-deleted-snapshot").await;
    call_server(cluster, async |server, id| {
        server.volumes.delete_snapshot(id, "base", "second").await
    })
    .await;
    write_patches(&client, THIRD).await;
    fork_volume(cluster, None, "attached").await;
    // Scattered reads record a working set.
    for block in (0..512).step_by(3) {
        client.read(block * u64::from(BLOCK_BYTES), BLOCK_BYTES).await.unwrap();
    }
    client.disconnect().await;
    let shut_down = async |server: Server| server.shut_down().await;
    cluster.nodes[STOPPED_SERVER].call(shut_down).await.unwrap();
    cluster.kill_node(STOPPED_SERVER);
    cluster.sleep(10.0).await;
}

async fn write_tail(cluster: &mut Cluster) {
    for index in REPLICA_SERVERS {
        let node = cluster.start_node(index).await;
        cluster.nodes.push(node);
    }
    let (name, owner) = (REPLICATED_EXPORT.0, SERVER_COUNT);
    let client = connect_replicated_volume(cluster, owner, name, VOLUME_SIZE_BYTES.into()).await;
    write_patches(&client, FIRST).await;
    cluster.sleep(1.0).await;
    let outage = FaultConfig { is_unavailable: true, ..FaultConfig::default() };
    cluster.nodes[owner].set_store_faults(outage);
    write_patches(&client, SECOND).await;
    cluster.kill_node(owner);
    cluster.wait_until(async || !cluster.read_manifest(name).await.replay.is_empty()).await;
    (owner + 1..cluster.nodes.len()).for_each(|index| cluster.kill_node(index));
}

async fn write_sector_sizes(cluster: &Cluster) {
    let [(name, volume_record), (_, snapshot_record)] = SECTOR_SIZES;
    cluster.create_volume(name).await;
    let gateway = attach_gateway(cluster, name).await;
    gateway.record_sector_size(snapshot_record).await.unwrap();
    create_snapshot(cluster, name, "first").await;
    gateway.record_sector_size(volume_record).await.unwrap();
    gateway.detach().await.unwrap();
}

async fn write_single_writer_volume(cluster: &Cluster) {
    cluster.create_volume("single-writer").await;
    crate::single_writer::set_single_writer(cluster, "single-writer", true).await.unwrap();
}

async fn write_leases_and_hold(cluster: &Cluster) {
    for (name, force) in
        [(LEASED_VOLUME, false), (FORCE_DELETED_VOLUME, true), (HELD_VOLUME, false)]
    {
        cluster.create_volume(name).await;
        let client = connect_write_back(cluster, KILLED_SERVER, name).await;
        write_patches(&client, FIRST).await;
        client.disconnect().await;
        create_snapshot(cluster, name, "first").await;
        if name == HELD_VOLUME {
            attach_gateway(cluster, &format!("{name}@first")).await;
        } else {
            open_link(cluster, find_first_snapshot(cluster, name).await).await.unwrap();
        }
        cluster.delete_volume(name, force).await.unwrap();
    }
}

async fn write_log_and_crash(cluster: &Cluster) {
    fork_volume(cluster, Some("first"), "fork").await;
    let client = connect_write_back(cluster, KILLED_SERVER, "fork").await;
    write_patches(&client, FORK_CHECKPOINTED).await;
    create_snapshot(cluster, "fork", "checkpointed").await;
    write_patches(&client, FORK_LOGGED).await;

    let network = cluster.network.get_host_network(GATEWAY_HOLDER);
    let gateway = attach_gateway(cluster, "attached").await;
    let listener = cluster.network.listen(GATEWAY_HOLDER, "socket");
    let export_name = gateway.get_export_name();
    let _gateway_task = cluster.runtime.spawn(async move { gateway.serve(&*listener).await });
    let connection = network.connect("socket").await.unwrap();
    let gateway_client = Client::connect(&cluster.runtime, connection, &export_name).await.unwrap();
    write_patches(&gateway_client, ATTACHED_LOGGED).await;
    cluster.kill_node(KILLED_SERVER);
}

pub async fn attach_gateway(cluster: &Cluster, target: &str) -> NbdGateway {
    let network = cluster.network.get_host_network(GATEWAY_HOLDER);
    let config = GatewayConfig::new(target, vec![cluster.nodes[0].name.clone()], GATEWAY_HOLDER);
    NbdGateway::attach(cluster.runtime.clone(), network, config).await.unwrap()
}

async fn connect_write_back(cluster: &Cluster, server_index: usize, volume: &str) -> Client {
    cluster.connect(server_index, &get_write_back_name(&cluster.read_manifest(volume).await)).await
}

async fn create_snapshot(cluster: &Cluster, volume: &'static str, name: &str) {
    let request = CreateSnapshotRequest { name: name.into() };
    call_server(cluster, async move |server, id| {
        server.volumes.create_snapshot(id, volume, request).await
    })
    .await;
}

async fn fork_volume(cluster: &Cluster, snapshot: Option<&str>, name: &str) {
    let request = ForkVolumeRequest {
        name: name.into(),
        snapshot: snapshot.map(Into::into),
        ..Default::default()
    };
    call_server(cluster, async |server, id| server.volumes.fork_volume(id, "base", request).await)
        .await;
}

/// Runs an administration call with a new request identifier, and requires success.
async fn call_server<T: Send + 'static, F>(
    cluster: &Cluster,
    call: impl FnOnce(Server, RequestId) -> F,
) where
    F: Future<Output = Result<T, snapdisk_api::ApiError>> + 'static,
{
    let request_id = RequestId(cluster.runtime.random_u64());
    cluster.nodes[KILLED_SERVER].call(|server| call(server, request_id)).await.unwrap();
}
