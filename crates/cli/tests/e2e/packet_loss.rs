//! The kernel drops the packets of a connection.

use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_nbd::{Client, NbdUri};
use snapdisk_runtime::Network;
use snapdisk_runtime::system::{SystemNetwork, create_runtime};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::harness::{
    Cluster, Process, connect_nbd, enter_network_namespace, run_command, run_qemu_io, wait_until,
};

async fn run_nft(script: &str) {
    let mut command = Command::new("/usr/sbin/nft");
    command.arg(script);
    run_command(command).await.expect_success();
}

#[tokio::test]
async fn write_retransmitted_after_a_partition_does_not_replace_a_saved_one() {
    enter_network_namespace().await;
    let cluster = Cluster::start(1).await;
    let (server, volume) = (&cluster.servers[0], cluster.create_volume("a", 1 << 30).await);
    let stream = TcpStream::connect(&server.nbd_address).await.unwrap();
    let port = stream.local_addr().unwrap().port();
    let partitioned =
        Client::connect(&create_runtime(), stream.try_into().unwrap(), &volume.export_name).await;
    let partitioned = partitioned.unwrap();
    let [old_data, new_data] = [1, 2].map(|value| Bytes::from(vec![value; 4096]));

    run_nft(&format!(
        "add table ip loss; add chain ip loss input {{ type filter hook input priority 0; }}; \
         add rule ip loss input tcp sport {port} drop; add rule ip loss input tcp dport {port} drop"
    ))
    .await;
    let abandoned_write = partitioned.write(0, old_data);
    // The partition ends between two retransmissions, so a keepalive probe is answered before the
    // write arrives. The connection stays open, as if its close were behind the write.
    sleep(Duration::from_secs(4)).await;
    let healthy = connect_nbd(server, &volume.export_name).await.unwrap();
    healthy.write(0, new_data.clone()).await.unwrap();
    healthy.flush().await.unwrap();
    run_nft("delete table ip loss").await;

    assert!(abandoned_write.await.is_err());
    assert_eq!(healthy.read(0, 4096).await.unwrap(), new_data);
}

/// Returns a gateway, which the first server serves, and its URI. The packets have at most 1,500 bytes.
async fn start_gateway(server_count: usize) -> (Cluster, Process, String) {
    enter_network_namespace().await;
    let mut command = Command::new("ip");
    command.args(["link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"]);
    run_command(command).await.expect_success();
    let mut cluster = Cluster::start(1).await;
    cluster.create_volume("a", 1 << 30).await;
    let command = cluster.create_command(&["attach", "a", "--socket=s", "--stall-timeout=50s"]);
    let mut gateway = Process::spawn("gateway", command);
    let uri = gateway.wait_for_line("nbd+unix").await;
    for _ in 1..server_count {
        let address = cluster.add_server().await.nbd_address.clone();
        wait_until("the gateway knows the server", async || {
            gateway.read_stderr().contains(&address)
        })
        .await;
    }
    (cluster, gateway, uri)
}

/// Drops the large packets from all servers but the last.
#[tokio::test]
async fn gateway_moves_its_volume_to_the_only_server_whose_large_replies_arrive() {
    let (cluster, gateway, uri) = start_gateway(4).await;
    run_qemu_io(&uri, &["write -P 1 0 64k"]).await.expect_success();
    run_nft("add table ip loss; add chain ip loss input { type filter hook input priority 0; }")
        .await;
    for server in &cluster.servers[..3] {
        let (_, port) = server.nbd_address.rsplit_once(':').unwrap();
        run_nft(&format!("add rule ip loss input tcp sport {port} meta length > 1400 drop")).await;
    }
    run_qemu_io(&uri, &["read -P 1 0 64k"]).await.expect_success();
    let log = gateway.read_stderr();
    let links = log.lines().filter(|line| line.contains("connected to the server"));
    let is_useless =
        |line: &&str| cluster.servers[1..3].iter().any(|it| line.contains(&it.nbd_address));
    assert_eq!(links.filter(is_useless).count(), 0, "{log}");
}

/// Heartbeats pass, but no payload does.
#[tokio::test]
async fn gateway_leaves_a_path_that_drops_large_packets() {
    let (cluster, _gateway, uri) = start_gateway(2).await;
    let (_, port) = cluster.servers[0].nbd_address.rsplit_once(':').unwrap();
    run_nft(&format!(
        "add table ip loss; add chain ip loss input {{ type filter hook input priority 0; }}; \
         add rule ip loss input tcp dport {port} meta length > 1400 drop"
    ))
    .await;
    run_qemu_io(&uri, &["write -P 1 0 4k", "read -P 1 0 4k"]).await.expect_success();
}

/// A batch of queries is a large packet too.
#[tokio::test]
async fn gateway_leaves_a_path_that_drops_its_batch_of_reads() {
    let (cluster, _gateway, uri) = start_gateway(2).await;
    let uri: NbdUri = uri.parse().unwrap();
    let connection = SystemNetwork.connect(&uri.address).await.unwrap();
    let client = Client::connect(&create_runtime(), connection, &uri.export_name).await.unwrap();
    let (_, port) = cluster.servers[0].nbd_address.rsplit_once(':').unwrap();
    run_nft(&format!(
        "add table ip loss; add chain ip loss input {{ type filter hook input priority 0; }}; \
         add rule ip loss input tcp dport {port} meta length > 1400 drop"
    ))
    .await;
    // The next link sends all of the reads at once.
    run_nft(&format!(
        "add table ip cut; add chain ip cut input {{ type filter hook input priority 0; }}; \
         add rule ip cut input tcp dport {port} reject with tcp reset"
    ))
    .await;
    let reads: Vec<_> = (0..256).map(|index| client.read(index << 20, 512)).collect();
    sleep(Duration::from_secs(1)).await;
    run_nft("delete table ip cut").await;
    futures::future::try_join_all(reads).await.unwrap();
}
