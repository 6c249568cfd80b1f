//! The kernel drops the packets of a connection.

use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_nbd::Client;
use snapdisk_runtime::system::create_runtime;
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

/// Heartbeats pass, but no payload does.
#[tokio::test]
async fn gateway_leaves_a_path_that_drops_large_packets() {
    enter_network_namespace().await;
    let mut command = Command::new("ip");
    command.args(["link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"]);
    run_command(command).await.expect_success();
    let mut cluster = Cluster::start(1).await;
    cluster.create_volume("a", 1 << 30).await;
    let command = cluster.create_command(&["attach", "a", "--socket=s", "--stall-timeout=50s"]);
    let mut gateway = Process::spawn("gateway", command);
    let uri = gateway.wait_for_line("nbd+unix").await;
    let address = cluster.add_server().await.nbd_address.clone();
    wait_until("the gateway knows both servers", async || gateway.read_stderr().contains(&address))
        .await;
    let (_, port) = cluster.servers[0].nbd_address.rsplit_once(':').unwrap();
    run_nft(&format!(
        "add table ip loss; add chain ip loss input {{ type filter hook input priority 0; }}; \
         add rule ip loss input tcp dport {port} meta length > 1400 drop"
    ))
    .await;
    run_qemu_io(&uri, &["write -P 1 0 4k", "read -P 1 0 4k"]).await.expect_success();
}
