//! Attachments that create their volume as a fork.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_api::{CreateSnapshotRequest, DeleteVolumeRequest, RequestId};
use snapdisk_attach::{GatewayConfig, GatewayError, NbdGateway};
use snapdisk_nbd::Client;
use snapdisk_runtime::Task;
use snapdisk_server::Server;

use crate::harness::*;

pub const SOURCE: &str = "template@base";

pub struct Workspace {
    pub gateway: NbdGateway,
    pub client: Client,
    _server: Task<()>,
}

impl Workspace {
    pub async fn read_first_block(&self) -> bytes::Bytes {
        self.client.read(0, BLOCK_BYTES).await.unwrap()
    }

    pub async fn detach(self) {
        self.client.disconnect().await;
        self.gateway.detach().await.unwrap();
    }
}

/// Replaces the snapshot [`SOURCE`] with one whose first block has `value`.
async fn replace_snapshot(cluster: &Cluster, value: u64) {
    let client = cluster.connect(0, "template").await;
    client.write(0, create_block(value)).await.unwrap();
    client.disconnect().await;
    let [first_id, second_id] = [(); 2].map(|()| RequestId(cluster.runtime.random_u64()));
    let call = async move |server: Server| {
        drop(server.volumes.delete_snapshot(first_id, "template", "base").await);
        let request = CreateSnapshotRequest { name: "base".into() };
        server.volumes.create_snapshot(second_id, "template", request).await
    };
    cluster.nodes[0].call(call).await.unwrap();
}

pub async fn create_template(cluster: &Cluster) {
    cluster.create_volume("template").await;
    replace_snapshot(cluster, 1).await;
}

pub async fn start_workspace(
    cluster: &Cluster,
    host: &str,
    name: &str,
    source: Option<&str>,
) -> Result<Workspace, GatewayError> {
    let network = cluster.network.get_host_network(host);
    let servers = cluster.nodes.iter().map(|node| node.name.clone()).collect();
    let config = GatewayConfig {
        fork_of: source.map(str::to_owned),
        ..GatewayConfig::new(name, servers, host)
    };
    let gateway = NbdGateway::attach(cluster.runtime.clone(), network.clone(), config).await?;
    let address = format!("{name}-{}", cluster.runtime.random_u64());
    let (served, listener) = (gateway.clone(), cluster.network.listen(host, &address));
    let _server = cluster.runtime.spawn(async move { served.serve(&*listener).await });
    let (connection, export_name) = (network.connect(&address).await, gateway.get_export_name());
    let client = Client::connect(&cluster.runtime, connection.unwrap(), &export_name).await;
    Ok(Workspace { gateway, client: client.unwrap(), _server })
}

async fn fork_template(cluster: &Cluster, name: &str) -> Workspace {
    start_workspace(cluster, "host", name, Some(SOURCE)).await.unwrap()
}

async fn expect_refusal(cluster: &Cluster, host: &str, name: &str, source: &str, text: &str) {
    let error = start_workspace(cluster, host, name, Some(source)).await.err().unwrap();
    assert!(error.to_string().contains(text), "{error}");
}

async fn delete_volume(cluster: &Cluster, name: &'static str) {
    let id = RequestId(cluster.runtime.random_u64());
    let request = DeleteVolumeRequest { with_snapshots: true, force: false };
    let call = async move |server: Server| server.volumes.delete_volume(id, name, request).await;
    cluster.nodes[0].call(call).await.unwrap();
}

#[test]
fn first_read_of_a_fork_takes_five_round_trips() {
    run_cluster(3, async |cluster| {
        create_template(cluster).await;
        let warm_up = async |index| fork_template(cluster, &format!("warm-up-{index}")).await;
        for index in 0..12 {
            warm_up(index).await.read_first_block().await;
            cluster.sleep(1.0).await;
        }
        for index in 0..8 {
            let start = cluster.runtime.now();
            let workspace = fork_template(cluster, &format!("fork-{index}")).await;
            assert!(workspace.read_first_block().await == create_block(1));
            let duration = cluster.runtime.now() - start;
            println!("first read after {duration:?}");
            assert!(duration < Duration::from_millis(300), "{duration:?}");
        }
    });
}

#[test]
fn fork_keeps_its_writes_when_its_first_owner_crashes() {
    run_cluster(3, async |cluster| {
        create_template(cluster).await;
        let workspace = fork_template(cluster, "fork").await;
        assert_eq!(cluster.read_manifest("fork").await.version, 1);
        workspace.client.write(0, create_block(2)).await.unwrap();
        workspace.client.flush().await.unwrap();
        workspace.client.write(4096, create_block(3)).await.unwrap();
        let owner = cluster.get_owner_name("fork").await.unwrap();
        cluster.kill_node(cluster.nodes.iter().position(|node| node.name == owner).unwrap());
        assert!(workspace.read_first_block().await == create_block(2));
        assert!(workspace.client.read(4096, BLOCK_BYTES).await.unwrap() == create_block(3));
        workspace.detach().await;
    });
}

#[test]
fn only_the_creating_command_attaches_an_existing_volume() {
    run_cluster(2, async |cluster| {
        create_template(cluster).await;
        let workspace = fork_template(cluster, "fork").await;
        workspace.client.write(0, create_block(2)).await.unwrap();
        expect_refusal(cluster, "host", "fork", SOURCE, "is attached by").await;
        workspace.detach().await;
        let text = "was not created by this command";
        expect_refusal(cluster, "other-host", "fork", SOURCE, text).await;
        expect_refusal(cluster, "host", "fork", "template@other", text).await;
        expect_refusal(cluster, "host", "template", SOURCE, text).await;
        expect_refusal(cluster, "host", "new", "template@other", "does not exist").await;
        expect_refusal(cluster, "host", "new", "template", "expected NAME@SNAPSHOT").await;
        expect_refusal(cluster, "host", "a/b", SOURCE, "a/b").await;
        let workspace = fork_template(cluster, "fork").await;
        assert!(workspace.read_first_block().await == create_block(2));
        workspace.detach().await;
        delete_volume(cluster, "fork").await;
        assert!(fork_template(cluster, "fork").await.read_first_block().await == create_block(1));
    });
}

#[test]
fn fork_ignores_an_outdated_cached_source() {
    run_cluster(1, async |cluster| {
        create_template(cluster).await;
        let _first = fork_template(cluster, "first").await;
        replace_snapshot(cluster, 2).await;
        assert!(fork_template(cluster, "second").await.read_first_block().await == create_block(2));
        delete_volume(cluster, "template").await;
        expect_refusal(cluster, "host", "third", SOURCE, "does not exist").await;
    });
}

#[test]
fn one_of_several_concurrent_commands_gets_the_name() {
    run_cluster(3, async |cluster| {
        create_template(cluster).await;
        for name in ["cold", "warm"] {
            let start = async |host| start_workspace(cluster, host, name, Some(SOURCE)).await;
            let results = join_all(["a", "b", "c", "d"].map(start)).await;
            assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 1);
        }
    });
}

/// The gateway sends its call to another server after 2 s.
#[test]
fn duplicate_calls_create_one_volume() {
    run_cluster(3, async |cluster| {
        create_template(cluster).await;
        cluster.nodes.iter().for_each(|node| node.set_store_latency(Duration::from_millis(300)));
        let workspace = fork_template(cluster, "fork").await;
        workspace.client.write(0, create_block(2)).await.unwrap();
        let id = cluster.read_manifest("fork").await.id;
        cluster.sleep(20.0).await;
        assert_eq!(cluster.read_manifest("fork").await.id, id);
        assert!(workspace.read_first_block().await == create_block(2));
    });
}
