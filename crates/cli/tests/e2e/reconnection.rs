//! QEMU reconnects by itself, and must never reach content that does not continue what it saw.

use crate::harness::{Cluster, Process, QemuClient, wait_until};

const VOLUME_BYTES: u64 = 1 << 30;
/// How long QEMU repeats a refused handshake before its request fails.
const RECONNECT_SECONDS: u64 = 3;

async fn start_cluster() -> Cluster {
    let cluster = Cluster::start(1).await;
    cluster.create_volume("work", VOLUME_BYTES).await;
    cluster.run_cli("snapshot create work@empty").await.expect_success();
    cluster
}

fn start_qemu(cluster: &Cluster, export_name: &str) -> QemuClient {
    QemuClient::start(&cluster.servers[0].nbd_address, export_name, RECONNECT_SECONDS)
}

/// Runs one command in a QEMU that then exits, and so sends DISC.
async fn run_qemu(cluster: &Cluster, export_name: &str, command: &str) {
    let mut client = start_qemu(cluster, export_name);
    client.run_command(command).await.unwrap();
    client.quit().await;
}

/// Kills and restarts the server, and waits until it has taken the volume over.
async fn restart_server(cluster: &mut Cluster) {
    let client = cluster.create_client();
    let volume = client.get_volume("work").await.unwrap();
    cluster.servers[0].restart().await;
    wait_until("the volume has no dead owner", async || {
        volume.owner.is_none() || client.get_volume("work").await.unwrap().epoch > volume.epoch
    })
    .await;
}

async fn replace_volume(cluster: &Cluster) {
    cluster.run_cli("volume delete work --force --with-snapshots").await.expect_success();
    cluster.create_volume("work", VOLUME_BYTES).await;
}

/// Requires that reads fail until `process` has logged the refusal.
async fn expect_refusal(mut client: QemuClient, process: &Process, expected_text: &str) {
    wait_until("the client has been refused", async || {
        let error = client.run_command("read 0 64k").await.unwrap_err();
        assert!(error.contains("Input/output error"), "{error}");
        process.read_stderr().contains(expected_text)
    })
    .await;
    client.quit().await;
}

async fn attach_socket(cluster: &Cluster, socket: &str) -> (Process, snapdisk_nbd::NbdUri) {
    let command = cluster.create_command(&["attach", "work", "--socket", socket]);
    let mut process = Process::spawn("gateway", command);
    let uri = process.wait_for_line("nbd+unix").await.parse().unwrap();
    (process, uri)
}

#[tokio::test]
async fn qemu_is_refused_by_a_new_volume_of_the_same_name() {
    let cluster = start_cluster().await;
    let mut client = start_qemu(&cluster, "work");
    client.run_command("write -P 1 0 64k").await.unwrap();
    replace_volume(&cluster).await;
    expect_refusal(client, &cluster.servers[0].process, "volume reset-export work").await;
    cluster.run_cli("volume reset-export work").await.expect_success();
    run_qemu(&cluster, "work", "read -P 0 0 64k").await;
}

#[tokio::test]
async fn qemu_is_refused_after_a_restore_during_the_restart_of_its_server() {
    let mut cluster = start_cluster().await;
    let mut client = start_qemu(&cluster, "work");
    client.run_command("write -P 1 0 64k").await.unwrap();
    restart_server(&mut cluster).await;
    cluster.run_cli("volume restore work@empty").await.expect_success();
    expect_refusal(client, &cluster.servers[0].process, "volume reset-export work").await;
}

#[tokio::test]
async fn qemu_is_refused_after_an_attachment_that_followed_a_failover() {
    let mut cluster = start_cluster().await;
    let mut client = start_qemu(&cluster, "work");
    client.run_command("write -P 1 0 64k").await.unwrap();
    restart_server(&mut cluster).await;
    assert!(attach_socket(&cluster, "s").await.0.terminate().await.success());
    expect_refusal(client, &cluster.servers[0].process, "volume reset-export work").await;
}

#[tokio::test]
async fn qemu_is_refused_by_a_new_snapshot_of_the_same_name() {
    let mut cluster = start_cluster().await;
    let snapshot = cluster.create_client().list_snapshots("work").await.unwrap().remove(0);
    assert!(cluster.run_cli("snapshot list work").await.expect_success().contains(&snapshot.uri));
    let mut clients = ["work@empty", &snapshot.export_name].map(|name| start_qemu(&cluster, name));
    for client in &mut clients {
        client.run_command("read -P 0 0 64k").await.unwrap();
    }
    restart_server(&mut cluster).await;
    cluster.run_cli("snapshot delete work@empty").await.expect_success();
    cluster.run_cli("snapshot create work@empty").await.expect_success();
    let ([bare_client, token_client], server) = (clients, &cluster.servers[0].process);
    tokio::join!(
        expect_refusal(bare_client, server, "volume reset-export work@empty"),
        expect_refusal(token_client, server, "is not that of the current snapshot"),
    );
}

#[tokio::test]
async fn bare_name_needs_no_reset_after_qemu_has_exited() {
    let cluster = start_cluster().await;
    run_qemu(&cluster, "work", "write -P 1 0 64k").await;
    cluster.run_cli("volume restore work@empty").await.expect_success();
    run_qemu(&cluster, "work", "read -P 0 0 64k").await;
    replace_volume(&cluster).await;
    run_qemu(&cluster, "work", "read -P 0 0 64k").await;
}

#[tokio::test]
async fn qemu_survives_a_restart_of_its_gateway_but_is_refused_after_another_gateway() {
    let cluster = start_cluster().await;
    let (mut gateway, uri) = attach_socket(&cluster, "first").await;
    let mut clients = ["", &uri.export_name]
        .map(|export_name| QemuClient::start(&uri.address, export_name, RECONNECT_SECONDS));
    for client in &mut clients {
        client.run_command("write -P 1 0 64k").await.unwrap();
    }
    assert!(gateway.terminate().await.success());
    let (mut gateway, _) = attach_socket(&cluster, "first").await;
    for client in &mut clients {
        client.run_command("read -P 1 0 64k").await.unwrap();
    }
    assert!(gateway.terminate().await.success());

    assert!(attach_socket(&cluster, "second").await.0.terminate().await.success());
    let (gateway, _) = attach_socket(&cluster, "first").await;
    let [default_client, token_client] = clients;
    tokio::join!(
        expect_refusal(default_client, &gateway, r#"not "";"#),
        expect_refusal(token_client, &gateway, &uri.export_name),
    );
}
