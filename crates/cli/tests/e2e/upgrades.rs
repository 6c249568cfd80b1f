//! Clusters in which this build runs beside the previous release.

use std::time::Duration;

use snapdisk_format::FORMAT_VERSION;

use crate::harness::{Cluster, ClusterOptions, connect_nbd, run_qemu_io, wait_until};
use crate::store::connect_to_store;

const PREVIOUS_RELEASE: &str = "snapdisk-format-3";

/// Server 0 runs the previous release and owns volume `work`. Servers 1 and 2 run this build.
async fn start_mixed_cluster() -> Cluster {
    start_configured_mixed_cluster("lease_duration = \"10s\"").await
}

async fn start_configured_mixed_cluster(extra_config: &str) -> Cluster {
    let server_config = format!("rebalancing = false\n{extra_config}");
    let options = ClusterOptions { server_count: 0, server_config, ..Default::default() };
    let mut cluster = Cluster::start_with_options(options).await;
    for release in [Some(PREVIOUS_RELEASE), None, None] {
        cluster.add_server_of_release(release).await;
    }
    cluster.create_volume("work", 1 << 20).await;
    cluster.run_cli("volume move work --to server-0").await.expect_success();
    cluster
}

async fn attach_and_detach(cluster: &Cluster) {
    let command = cluster.create_command(&["attach", "work", "--socket", "work.sock", "--force"]);
    let mut gateway = crate::harness::Process::spawn("gateway", command);
    gateway.wait_for_line("work.sock").await;
    assert!(gateway.terminate().await.success());
}

#[tokio::test]
async fn expected_token_is_checked_during_an_upgrade() {
    let cluster = start_mixed_cluster().await;
    let create_command = async || {
        let name = cluster.create_client().get_volume("work").await.unwrap().export_name;
        format!("snapshot create work@built --expected-token {name}")
    };
    let stale_command = create_command().await;
    attach_and_detach(&cluster).await;
    for server in &cluster.servers[..2] {
        let command = format!("--api {} {stale_command}", server.api_url);
        cluster.run_cli(&command).await.expect_failure("is not the token");
    }
    let prefix = select_upgraded_server(&cluster).await;
    cluster.run_cli(&format!("{prefix} {}", create_command().await)).await.expect_success();
    assert_eq!(cluster.find_owner("work").await, Some(0));
}

#[tokio::test]
async fn bare_name_is_refused_after_an_attachment_during_an_upgrade() {
    let cluster = start_mixed_cluster().await;
    let _client = connect_nbd(&cluster.servers[1], "work").await.unwrap();
    attach_and_detach(&cluster).await;
    for server in &cluster.servers[..2] {
        run_qemu_io(&server.get_uri("work"), &["read 0 512"]).await.expect_failure("reset-export");
    }
}

#[tokio::test]
async fn write_that_a_bare_name_has_read_survives_a_failover_during_an_upgrade() {
    for (owner_index, reader_index) in [(0, 1), (1, 0)] {
        let mut cluster = start_configured_mixed_cluster("write_back_delay = \"30s\"").await;
        let command = format!("volume move work --to server-{owner_index}");
        cluster.run_cli(&command).await.expect_success();
        let name = cluster.create_client().get_volume("work").await.unwrap().export_name;
        let writer = connect_nbd(&cluster.servers[owner_index], &name).await.unwrap();
        let reader = connect_nbd(&cluster.servers[reader_index], "work").await.unwrap();
        writer.write(0, vec![1; 4096].into()).await.unwrap();
        assert_eq!(reader.read(0, 4096).await.unwrap(), vec![1; 4096]);
        cluster.servers[owner_index].process.kill();
        let uri = cluster.servers[2].get_uri("work");
        run_qemu_io(&uri, &["read -P 1 0 4k"]).await.expect_success();
    }
}

#[tokio::test]
async fn connection_that_has_yet_to_follow_a_move_counts_during_an_upgrade() {
    let mut cluster = start_mixed_cluster().await;
    let _client = connect_nbd(&cluster.servers[2], "work").await.unwrap();
    let api = cluster.servers[1].create_client();
    wait_until("all are members", async || api.get_status().await.unwrap().servers.len() == 3)
        .await;
    cluster.servers[2].process.pause();
    let prefix = format!("--api {}", cluster.servers[1].api_url);
    for target in [1, 0] {
        let command = format!("{prefix} volume move work --to server-{target}");
        cluster.run_cli(&command).await.expect_success();
        for server in &cluster.servers[..2] {
            let command = format!("--api {} --api-timeout 1s volume delete work", server.api_url);
            cluster.run_cli(&command).await.expect_failure("server-2");
        }
    }
}

/// Longer than a gateway takes to try every server.
const PAUSE_DURATION: Duration = Duration::from_secs(7);

/// Returns the option that sends a command only to server 1, which knows of all members.
async fn select_upgraded_server(cluster: &Cluster) -> String {
    let api = cluster.servers[1].create_client();
    wait_until("the upgrade is known", async || {
        let status = api.get_status().await.unwrap();
        status.servers.len() == 3 && !status.outdated_servers.is_empty()
    })
    .await;
    format!("--api {}", cluster.servers[1].api_url)
}

#[tokio::test]
async fn unforced_detach_waits_for_the_gateway_of_an_older_owner() {
    let cluster = start_mixed_cluster().await;
    let prefix = select_upgraded_server(&cluster).await;
    let command = cluster.create_command(&["attach", "work", "--socket", "work.sock", "--force"]);
    let mut gateway = crate::harness::Process::spawn("gateway", command);
    gateway.wait_for_line("work.sock").await;
    gateway.pause();
    for target in [2, 0] {
        let command = format!("{prefix} volume move work --to server-{target}");
        cluster.run_cli(&command).await.expect_success();
    }
    let resume = async {
        tokio::time::sleep(PAUSE_DURATION).await;
        gateway.resume();
    };
    let command = format!("{prefix} detach work");
    tokio::join!(cluster.run_cli(&command), resume).0.expect_failure("is attached by");
    assert!(gateway.terminate().await.success());
}

#[tokio::test]
async fn unforced_attach_at_an_older_owner_displaces_no_writer() {
    let mut cluster = start_mixed_cluster().await;
    let prefix = select_upgraded_server(&cluster).await;
    cluster.run_cli(&format!("{prefix} volume move work --to server-1")).await.expect_success();
    let client = connect_nbd(&cluster.servers[2], "work").await.unwrap();
    client.write(0, vec![1; 4096].into()).await.unwrap();
    cluster.servers[2].process.pause();
    cluster.run_cli(&format!("{prefix} volume move work --to server-0")).await.expect_success();
    let command_line = format!("{prefix} attach work --socket work.sock");
    let command = cluster.create_command(&command_line.split(' ').collect::<Vec<_>>());
    let mut gateway = crate::harness::Process::spawn("gateway", command);
    tokio::time::sleep(PAUSE_DURATION).await;
    cluster.servers[2].process.resume();
    assert_eq!(gateway.read_stdout(), "", "the attach has displaced a writer");
    assert!(!gateway.wait_for_exit().await.success());
    assert!(gateway.read_stderr().contains("has an open NBD connection"));
    client.flush().await.unwrap();
}

#[tokio::test]
async fn silent_host_of_a_stopped_server_blocks_no_deletion_during_an_upgrade() {
    let mut cluster = start_mixed_cluster().await;
    let prefix = select_upgraded_server(&cluster).await;
    assert!(cluster.servers[0].process.terminate().await.success());
    let _silent_listener = std::net::TcpListener::bind(&cluster.servers[0].nbd_address).unwrap();
    let output = cluster.run_cli(&format!("{prefix} --api-timeout 1s volume delete work")).await;
    output.expect_success();
}

#[tokio::test]
async fn snapshot_through_a_drained_server_succeeds_during_an_upgrade() {
    let cluster = start_mixed_cluster().await;
    let prefix = format!("--api {}", cluster.servers[1].api_url);
    cluster.run_cli(&format!("{prefix} drain server-1")).await.expect_success();
    let name = cluster.create_client().get_volume("work").await.unwrap().export_name;
    cluster.run_cli(&format!("{prefix} snapshot create work@built")).await.expect_success();
    cluster.run_cli(&format!("{prefix} drain server-2")).await.expect_success();
    let command = format!("{prefix} snapshot create work@next --expected-token {name}");
    cluster.run_cli(&command).await.expect_success();
    assert_eq!(cluster.find_owner("work").await, Some(0));
}

#[tokio::test]
async fn repair_of_a_start_up_record_keeps_the_rollback() {
    for key in ["store/layout", "store/identity"] {
        let mut cluster = Cluster::start(0).await;
        cluster.add_server_of_release(Some(PREVIOUS_RELEASE)).await;
        connect_to_store(&cluster).delete(&[key.to_owned()]).await.unwrap();
        cluster.add_server().await;
        cluster.add_server_of_release(Some(PREVIOUS_RELEASE)).await;
    }
}

#[tokio::test]
async fn repair_of_the_layout_after_an_upgrade_admits_no_earlier_release() {
    let mut cluster = Cluster::start(0).await;
    assert!(
        cluster
            .add_server_of_release(Some(PREVIOUS_RELEASE))
            .await
            .process
            .terminate()
            .await
            .success()
    );
    let api = cluster.add_server().await.create_client();
    let is_active = async || api.get_status().await.unwrap().format_version == FORMAT_VERSION;
    wait_until("the format version is active", is_active).await;
    connect_to_store(&cluster).delete(&["store/layout".to_owned()]).await.unwrap();
    cluster.servers[1].restart().await;
    cluster.servers[0].process.respawn();
    assert!(!cluster.servers[0].process.wait_for_exit().await.success());
}

#[tokio::test]
async fn socket_name_changes_after_another_writer_during_an_upgrade() {
    let mut cluster = start_mixed_cluster().await;
    let prefix = select_upgraded_server(&cluster).await;
    let api = cluster.servers[1].create_client();
    let start_gateway = async |cluster: &Cluster, socket: &str| {
        start_socket_gateway(cluster, &prefix, socket).await
    };
    let get_uri = async |cluster: &Cluster, socket: &str| {
        let (uri, mut gateway) = start_gateway(cluster, socket).await;
        assert!(gateway.terminate().await.success());
        uri
    };
    let move_volume = async |owner: &str| {
        cluster.run_cli(&format!("{prefix} volume move work --to {owner}")).await.expect_success();
    };
    let mut uris = std::collections::BTreeSet::new();
    for owner in ["server-1", "server-0"] {
        move_volume(owner).await;
        uris.insert(get_uri(&cluster, "first").await);
        assert!(uris.contains(&get_uri(&cluster, "first").await), "a restart changed the URI");
        get_uri(&cluster, "second").await;
        assert!(uris.insert(get_uri(&cluster, "first").await), "{owner} ignored an attachment");
        run_qemu_io(&cluster.servers[1].get_uri("work"), &["write 0 512"]).await.expect_success();
        assert!(uris.insert(get_uri(&cluster, "first").await), "{owner} ignored a plain write");
    }

    move_volume("server-1").await;
    uris.insert(get_uri(&cluster, "first").await);
    move_volume("server-0").await;
    let (_, mut gateway) = start_gateway(&cluster, "second").await;
    move_volume("server-1").await;
    assert!(gateway.terminate().await.success());
    assert!(uris.insert(get_uri(&cluster, "first").await), "a move restored a URI");

    let (_, mut gateway) = start_gateway(&cluster, "second").await;
    assert!(cluster.servers[0].process.terminate().await.success());
    wait_until("the new format is active", async || {
        api.get_status().await.unwrap().format_version == FORMAT_VERSION
    })
    .await;
    assert!(gateway.terminate().await.success());
    assert!(uris.insert(get_uri(&cluster, "first").await), "the activation restored a URI");
}

/// Also returns the URI.
async fn start_socket_gateway(
    cluster: &Cluster,
    prefix: &str,
    socket: &str,
) -> (String, crate::harness::Process) {
    let command_line = format!("{prefix} attach work --socket {socket} --force");
    let command = cluster.create_command(&command_line.split(' ').collect::<Vec<_>>());
    let mut gateway = crate::harness::Process::spawn("gateway", command);
    (gateway.wait_for_line("nbd+unix").await, gateway)
}
