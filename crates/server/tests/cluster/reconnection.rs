//! No client that reconnects by itself reaches content that does not continue what it saw.

use futures::future::join_all;
use snapdisk_api::{
    CreateSnapshotRequest, DeleteVolumeRequest, ErrorCode, RequestId, ResetExportRequest,
    RestoreVolumeRequest, SnapshotInfo,
};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_format::export::{get_export_marker_key, get_export_record_key};
use snapdisk_nbd::{Client, HandshakeError, NbdUri};
use snapdisk_runtime::Task;
use snapdisk_server::Server;
use snapdisk_store::{Operation, PutCondition, StoreBackend};

use crate::harness::{BLOCK_BYTES, Cluster, create_block, get_write_back_name, run_cluster};

const VOLUME: &str = "v0";

fn create_request_id(cluster: &Cluster) -> RequestId {
    RequestId(cluster.runtime.random_u64())
}

async fn create_snapshot(cluster: &Cluster) -> SnapshotInfo {
    let (id, request) =
        (create_request_id(cluster), CreateSnapshotRequest { name: "s".to_owned() });
    let call =
        async move |server: Server| server.volumes.create_snapshot(id, VOLUME, request).await;
    cluster.nodes[0].call(call).await.unwrap()
}

async fn replace_snapshot(cluster: &Cluster) -> SnapshotInfo {
    let id = create_request_id(cluster);
    let call = async move |server: Server| server.volumes.delete_snapshot(id, VOLUME, "s").await;
    cluster.nodes[0].call(call).await.unwrap();
    create_snapshot(cluster).await
}

async fn restore_volume(cluster: &Cluster) {
    let id = create_request_id(cluster);
    let request = RestoreVolumeRequest { snapshot: "s".to_owned(), force: false };
    let call = async move |server: Server| server.volumes.restore_volume(id, VOLUME, request).await;
    cluster.nodes[0].call(call).await.unwrap();
}

async fn replace_volume(cluster: &Cluster) {
    let id = create_request_id(cluster);
    let request = DeleteVolumeRequest { with_snapshots: true, force: true };
    let call = async move |server: Server| server.volumes.delete_volume(id, VOLUME, request).await;
    cluster.nodes[0].call(call).await.unwrap();
    cluster.create_volume(VOLUME).await;
}

async fn attach_and_detach(cluster: &Cluster) {
    write_through_gateway(cluster, "host-a", 0).await;
}

async fn reset_export(cluster: &Cluster, id: RequestId, snapshot: Option<&str>) {
    let request = ResetExportRequest { snapshot: snapshot.map(str::to_owned) };
    let call = async move |server: Server| server.volumes.reset_export(id, VOLUME, request).await;
    cluster.nodes[0].call(call).await.unwrap();
}

async fn write_value(cluster: &Cluster, value: u64) {
    let export_name = get_write_back_name(&cluster.read_manifest(VOLUME).await);
    let client = cluster.connect(0, &export_name).await;
    client.write(0, create_block(value)).await.unwrap();
    client.disconnect().await;
}

async fn expect_value(cluster: &Cluster, export_name: &str, value: u64) {
    let client = cluster.connect(0, export_name).await;
    assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(value), "{export_name}");
    client.disconnect().await;
}

/// Returns the export name of the URI that the refusal offers.
async fn expect_refusal(cluster: &Cluster, bare_name: &str) -> String {
    let result = cluster.open_export(0, bare_name).await;
    let message = result.err().expect("the name is refused").to_string();
    assert!(message.contains(&format!("`snapdisk volume reset-export {bare_name}`")), "{message}");
    let uri = message.split(' ').find(|word| word.starts_with("nbd://")).expect("it has a URI");
    uri.parse::<NbdUri>().unwrap().export_name
}

async fn start_gateway(cluster: &Cluster, host: &str) -> (NbdGateway, Task<()>) {
    let config = GatewayConfig::new(VOLUME, vec![cluster.nodes[0].name.clone()], host);
    let network = cluster.network.get_host_network(host);
    let gateway = NbdGateway::attach(cluster.runtime.clone(), network, config).await.unwrap();
    let (served, listener) = (gateway.clone(), cluster.network.listen(host, host));
    (gateway, cluster.runtime.spawn(async move { served.serve(&*listener).await }))
}

async fn connect_to_gateway(
    cluster: &Cluster,
    host: &str,
    export_name: &str,
) -> Result<Client, HandshakeError> {
    let connection = cluster.network.get_host_network(host).connect(host).await?;
    Client::connect(&cluster.runtime, connection, export_name).await
}

/// Detaches while the client is still connected. Returns the gateway's export name.
async fn write_through_gateway(cluster: &Cluster, host: &str, value: u64) -> String {
    let (gateway, task) = start_gateway(cluster, host).await;
    let client = connect_to_gateway(cluster, host, &gateway.get_export_name()).await.unwrap();
    client.write(0, create_block(value)).await.unwrap();
    gateway.detach().await.unwrap();
    task.await;
    gateway.get_export_name()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ConnectionEnd {
    Disconnect,
    Close,
    ServerCrash,
}

/// `change_content` must leave zeros in the first block.
fn check_bare_name(change_content: impl AsyncFn(&Cluster)) {
    for end in [ConnectionEnd::Disconnect, ConnectionEnd::Close, ConnectionEnd::ServerCrash] {
        println!("{end:?}");
        run_cluster(2, async |cluster| {
            cluster.create_volume(VOLUME).await;
            create_snapshot(cluster).await;
            let client = cluster.connect(1, VOLUME).await;
            client.write(0, create_block(1)).await.unwrap();
            // The DISC of one client says nothing about another, on the same server or later.
            cluster.connect(1, VOLUME).await.disconnect().await;
            match end {
                ConnectionEnd::Disconnect => client.disconnect().await,
                ConnectionEnd::Close => drop(client),
                ConnectionEnd::ServerCrash => cluster.kill_node(1),
            }
            expect_value(cluster, VOLUME, 1).await;
            change_content(cluster).await;
            if end != ConnectionEnd::Disconnect {
                expect_value(cluster, &expect_refusal(cluster, VOLUME).await, 0).await;
                expect_refusal(cluster, VOLUME).await;
                reset_export(cluster, create_request_id(cluster), None).await;
            }
            expect_value(cluster, VOLUME, 0).await;
        });
    }
}

#[test]
fn bare_name_is_refused_after_a_restore_unless_its_clients_sent_disc() {
    check_bare_name(restore_volume);
}

#[test]
fn bare_name_is_refused_for_a_new_volume_unless_its_clients_sent_disc() {
    check_bare_name(replace_volume);
}

#[test]
fn bare_name_is_refused_after_an_attachment_unless_its_clients_sent_disc() {
    check_bare_name(attach_and_detach);
}

#[test]
fn reader_of_an_attached_volume_reconnects_after_a_clean_detach() {
    run_cluster(1, async |cluster| {
        cluster.create_volume(VOLUME).await;
        let (gateway, _task) = start_gateway(cluster, "host-a").await;
        let reader = cluster.connect(0, VOLUME).await;
        gateway.detach().await.unwrap();
        reader.wait_until_closed().await;
        expect_value(cluster, VOLUME, 0).await;
    });
}

#[test]
fn reused_snapshot_name_is_refused_while_a_client_of_the_old_snapshot_may_exist() {
    run_cluster(2, async |cluster| {
        cluster.create_volume(VOLUME).await;
        let first = create_snapshot(cluster).await;
        expect_value(cluster, "v0@s", 0).await;
        drop(cluster.connect(1, &first.export_name).await);
        write_value(cluster, 1).await;
        let second = replace_snapshot(cluster).await;
        let error = cluster.open_export(0, &first.export_name).await.err().unwrap();
        assert!(error.to_string().contains("snapdisk snapshot list v0"), "{error}");
        expect_value(cluster, &second.export_name, 1).await;
        expect_value(cluster, "v0@s", 1).await;

        let connected_client = cluster.connect(1, "v0@s").await;
        write_value(cluster, 2).await;
        let third = replace_snapshot(cluster).await;
        assert_eq!(expect_refusal(cluster, "v0@s").await, third.export_name);
        expect_value(cluster, VOLUME, 2).await;
        reset_export(cluster, create_request_id(cluster), Some("s")).await;
        drop(connected_client);
        expect_value(cluster, "v0@s", 2).await;
    });
}

#[test]
fn reset_keeps_the_clients_of_the_current_content_and_has_its_effect_once() {
    run_cluster(1, async |cluster| {
        cluster.create_volume(VOLUME).await;
        drop(cluster.connect(0, VOLUME).await);
        let id = create_request_id(cluster);
        reset_export(cluster, id, None).await;
        replace_volume(cluster).await;
        reset_export(cluster, id, None).await;
        expect_refusal(cluster, VOLUME).await;

        let request = ResetExportRequest::default();
        let call =
            async move |server: Server| server.volumes.reset_export(id, "missing", request).await;
        assert_eq!(cluster.nodes[0].call(call).await.unwrap_err().code, ErrorCode::NotFound);
    });
}

#[test]
fn bare_name_with_a_damaged_record_is_refused_until_a_reset() {
    run_cluster(1, async |cluster| {
        cluster.create_volume(VOLUME).await;
        let key = get_export_record_key(VOLUME, None);
        cluster.objects.put(&key, "damaged".into(), PutCondition::Always).await.unwrap();
        expect_value(cluster, &expect_refusal(cluster, VOLUME).await, 0).await;
        reset_export(cluster, create_request_id(cluster), None).await;
        expect_value(cluster, VOLUME, 0).await;
    });
}

#[test]
fn bare_name_with_a_lost_record_is_refused_until_a_reset() {
    for (export_name, snapshot) in [(VOLUME, None), ("v0@s", Some("s"))] {
        run_cluster(1, async |cluster| {
            cluster.create_volume(VOLUME).await;
            create_snapshot(cluster).await;
            // This client sends no DISC.
            drop(cluster.connect(0, export_name).await);
            cluster.sleep(1.0).await;
            cluster.store.delete(&[get_export_record_key(VOLUME, snapshot)]).await.unwrap();
            replace_volume(cluster).await;
            create_snapshot(cluster).await;
            expect_refusal(cluster, export_name).await;
            reset_export(cluster, create_request_id(cluster), snapshot).await;
            expect_value(cluster, export_name, 0).await;
        });
    }
}

/// An open bug: without both objects, the name looks like one that has never had a client.
#[test]
#[should_panic(expected = "the name of the earlier volume was accepted")]
fn bare_name_is_refused_after_the_loss_of_its_record_and_its_marker() {
    run_cluster(1, async |cluster| {
        cluster.create_volume(VOLUME).await;
        drop(cluster.connect(0, VOLUME).await);
        cluster.sleep(1.0).await;
        let keys = [get_export_record_key(VOLUME, None), get_export_marker_key(VOLUME, None)];
        cluster.store.delete(&keys).await.unwrap();
        replace_volume(cluster).await;
        let is_accepted = cluster.open_export(0, VOLUME).await.is_ok();
        assert!(!is_accepted, "the name of the earlier volume was accepted");
    });
}

#[test]
fn concurrent_connections_share_the_registration_of_their_server() {
    const CONNECTION_COUNT: usize = 600;
    run_cluster(3, async |cluster| {
        cluster.create_volume(VOLUME).await;
        create_snapshot(cluster).await;
        let count_puts = || -> u64 {
            let nodes = cluster.nodes.iter();
            nodes.map(|node| node.requests.get_counts(Operation::Put).request_count).sum()
        };
        let initial_put_count = count_puts();
        let clients = (0..CONNECTION_COUNT).map(|index| cluster.connect(index % 3, "v0@s"));
        join_all(join_all(clients).await.iter().map(Client::disconnect)).await;
        let put_count = count_puts() - initial_put_count;
        assert!(put_count < 30, "{CONNECTION_COUNT} connections took {put_count} PUTs");
        replace_snapshot(cluster).await;
        expect_value(cluster, "v0@s", 0).await;
    });
}

#[test]
fn gateway_export_name_changes_after_another_host_has_written() {
    run_cluster(1, async |cluster| {
        cluster.create_volume(VOLUME).await;
        let first_name = write_through_gateway(cluster, "host-a", 1).await;
        let second_name = write_through_gateway(cluster, "host-b", 2).await;
        assert_eq!(write_through_gateway(cluster, "host-b", 3).await, second_name);
        let (_gateway, _task) = start_gateway(cluster, "host-a").await;
        let error = connect_to_gateway(cluster, "host-a", &first_name).await.err().unwrap();
        assert!(error.to_string().contains("must remount"), "{error}");
        connect_to_gateway(cluster, "host-a", "").await.unwrap();
    });
}

#[test]
fn gateway_export_name_changes_after_a_plain_write_but_not_after_a_read_or_a_failover() {
    run_cluster(2, async |cluster| {
        cluster.create_volume(VOLUME).await;
        let first_name = write_through_gateway(cluster, "host-a", 1).await;
        cluster.move_volume(VOLUME, 0, 1).await;
        cluster.kill_node(1);
        expect_value(cluster, VOLUME, 1).await;
        assert_eq!(write_through_gateway(cluster, "host-a", 2).await, first_name);
        write_value(cluster, 3).await;
        assert_ne!(write_through_gateway(cluster, "host-a", 4).await, first_name);
    });
}

#[test]
fn data_that_a_client_of_the_bare_name_has_read_survives_a_failover() {
    // The reader is connected to the owner, or is forwarded, or has followed a move.
    for (reader_index, owner_index) in [(0, 0), (1, 0), (0, 2)] {
        run_cluster(3, async |cluster| {
            let export_name = get_write_back_name(&cluster.create_volume(VOLUME).await);
            let writer = cluster.connect(0, &export_name).await;
            let reader = cluster.connect(reader_index, VOLUME).await;
            cluster.move_volume(VOLUME, 0, owner_index).await;
            cluster.sleep(1.0).await;
            writer.write(0, create_block(1)).await.unwrap();
            assert!(reader.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
            cluster.kill_node(owner_index);
            let data = cluster.connect(1, VOLUME).await.read(0, BLOCK_BYTES).await.unwrap();
            assert!(data == create_block(1), "the client has reconnected to older content");
        });
    }
}
