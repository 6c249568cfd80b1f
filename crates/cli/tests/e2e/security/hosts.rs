//! The credential of a host that mounts volumes: its limits, its renewal and its revocation.

use std::fs;
use std::time::Duration;

use serde::de::{DeserializeOwned, IgnoredAny};
use snapdisk_format::AttachmentId;
use snapdisk_format::manifest::Incarnation;
use snapdisk_nbd::Client;
use snapdisk_protocol::gateway::{AttachRequest, Call, Export, Refusal, Resolved};
use snapdisk_protocol::{Service, call_service, dial_server};
use snapdisk_runtime::Network;
use snapdisk_runtime::system::{SystemNetwork, create_runtime};

use super::{load_network, run_qemu_io_with_tls, start_cluster};
use crate::harness::{Cluster, Process, run_qemu_io, wait_until};

/// Runs `credentials ARGUMENTS`, and copies the result over `pki/DIRECTORY_NAME`.
async fn install_credential(cluster: &Cluster, directory_name: &str, arguments: &str) {
    let command_line = format!("credentials {arguments} --authority pki/authority --output issued");
    cluster.run_cli(&command_line).await.expect_success();
    let issued = cluster.get_directory().join("issued");
    let destination = cluster.get_directory().join("pki").join(directory_name);
    fs::create_dir_all(&destination).unwrap();
    for entry in fs::read_dir(&issued).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
    fs::remove_dir_all(issued).unwrap();
}

/// Returns the gateway and its URI.
async fn attach_as(cluster: &Cluster, credential: &str) -> (Process, String) {
    let directory = format!("pki/{credential}");
    let arguments = ["attach", "team-1", "--socket", "team.sock", "--credentials", &directory];
    let mut gateway = Process::spawn("gateway", cluster.create_command(&arguments));
    let uri = gateway.wait_for_line("nbd+unix").await;
    (gateway, uri)
}

async fn wait_for_server_log(cluster: &Cluster, texts: &[&str]) {
    wait_until(&format!("a server logs {texts:?}"), async || {
        let log: String = cluster.servers.iter().map(|it| it.process.read_stderr()).collect();
        log.lines().any(|line| texts.iter().all(|text| line.contains(text)))
    })
    .await;
}

#[tokio::test]
async fn attach_only_grant_does_io_but_no_administration() {
    let cluster = start_cluster().await;
    install_credential(&cluster, "host", "issue host --attach-only").await;
    cluster.run_cli("snapshot create team-1@a").await.expect_success();
    run_qemu_io_with_tls(&cluster, 0, "host", &["-c", "write -P 3 0 1M"]).await.expect_success();
    let (mut gateway, uri) = attach_as(&cluster, "host").await;
    for command_line in [
        "volume create new --size 1G",
        "volume fork team-1@a new",
        "volume resize team-1 --size 2G",
        "volume delete team-1 --force --with-snapshots",
        "volume restore team-1@a --force",
        "volume recover team-1",
        "volume reset-export team-1",
        "volume move team-1",
        "detach team-1 --force",
        "attach team-1 --socket other.sock --force --record-dir other-host",
        "attach team-1 --socket other.sock --incoming --record-dir other-host",
        "snapshot create team-1@b",
        "snapshot delete team-1@a",
        "snapshot schedule team-1 --off",
        "snapshot run-schedules",
        "settings set --snapshot-interval 0s",
        "drain server-0",
        "gc",
    ] {
        let output = cluster.run_cli(&format!("{command_line} --credentials pki/host")).await;
        output.expect_failure("credential \"host\" has no write access");
    }
    run_qemu_io(&uri, &["read -P 3 0 1M", "write -P 4 0 1M"]).await.expect_success();
    let holder = format!("(pid {})", gateway.get_pid());
    assert!(gateway.terminate().await.success());
    run_qemu_io_with_tls(&cluster, 1, "host", &["-c", "read -P 4 0 1M"]).await.expect_success();

    let credential = "credential=\"host\"";
    for texts in [
        &["accepted an attach", credential, &holder, "peer="][..],
        &["refused an attach", credential],
        &["a gateway connected", credential],
        &["an attachment started", "team-1", &holder],
        &["an attachment ended", "team-1", &holder, "is_clean=true"],
    ] {
        wait_for_server_log(&cluster, texts).await;
    }
}

async fn call_as_host<T: DeserializeOwned>(
    cluster: &Cluster,
    server_index: usize,
    call: Call,
) -> Result<T, Refusal> {
    let address = &cluster.servers[server_index].nbd_address;
    let mut handshake = dial_server(&load_network(cluster, "host"), address).await.unwrap();
    call_service(&mut handshake, Service::Gateway, &call).await.unwrap()
}

#[tokio::test]
async fn attach_only_grant_cannot_use_the_attachment_of_another_host() {
    let cluster = start_cluster().await;
    install_credential(&cluster, "host", "issue host --attach-only").await;
    let (_gateway, uri) = attach_as(&cluster, "team").await;
    let volume = cluster.run_cli_json("volume show team-1 --credentials pki/host").await;
    let export = Export::Volume {
        volume: volume["id"].as_str().unwrap().parse().unwrap(),
        attachment: volume["attachment"]["id"].as_str().unwrap().parse().unwrap(),
    };
    let owner_index = cluster.find_owner("team-1").await.unwrap();
    let result = call_as_host::<IgnoredAny>(&cluster, owner_index, Call::Open(export)).await;
    assert!(matches!(result, Err(Refusal::AttachmentEnded)), "{result:?}");

    let owner: Incarnation = call_as_host(&cluster, 0, Call::Locate(export)).await.unwrap();
    let relocate = Call::Relocate { export, unreachable: owner.log };
    assert!(call_as_host::<IgnoredAny>(&cluster, 1 - owner_index, relocate.clone()).await.is_err());
    // Otherwise a gateway whose attachment has ended repeats the call for ever.
    let result = call_as_host::<IgnoredAny>(&cluster, owner_index, relocate).await;
    assert!(matches!(result, Err(Refusal::AttachmentEnded)), "{result:?}");
    run_qemu_io(&uri, &["write -P 4 0 1M"]).await.expect_success();
}

/// A refusal would make a resumed gateway discard its retained writes.
#[tokio::test]
async fn attach_only_grant_relocates_the_volume_of_its_expired_attachment() {
    let cluster = start_cluster().await;
    install_credential(&cluster, "host", "issue host --attach-only").await;
    cluster.run_cli("settings set --attachment-timeout 1s").await.expect_success();
    let resolve = Call::Resolve { target: "team-1".into() };
    let Resolved { volume, token, .. } = call_as_host(&cluster, 0, resolve).await.unwrap();
    let attachment = AttachmentId(1);
    let attach = Call::Attach(AttachRequest {
        volume,
        token,
        attachment,
        holder: "host".into(),
        endpoint: None,
        is_forced: false,
        dead_attachments: Vec::new(),
        supports_single_writer: true,
        last_attachment: None,
        is_incoming: false,
    });
    call_as_host::<IgnoredAny>(&cluster, 0, attach).await.unwrap();
    wait_until("the attachment expires", async || {
        cluster.run_cli_json("volume show team-1").await["attachment"].is_null()
    })
    .await;

    let export = Export::Volume { volume, attachment };
    for server_index in [0, 1] {
        let owner: Incarnation = call_as_host(&cluster, 0, Call::Locate(export)).await.unwrap();
        let relocate = Call::Relocate { export, unreachable: owner.log };
        let next: Incarnation = call_as_host(&cluster, server_index, relocate).await.unwrap();
        assert_eq!(next.name, format!("server-{server_index}"));
    }
}

#[tokio::test]
async fn revocation_closes_connections_and_a_gateway_continues_with_a_new_credential() {
    let cluster = start_cluster().await;
    let (mut gateway, _) = attach_as(&cluster, "team").await;
    let address = format!("unix:{}/team.sock", cluster.get_directory().display());
    let connection = SystemNetwork.connect(&address).await.unwrap();
    let gateway_client = Client::connect(&create_runtime(), connection, "").await.unwrap();
    gateway_client.write(0, vec![5; 4096].into()).await.unwrap();
    let mut plain_clients = Vec::new();
    for server in &cluster.servers {
        let handshake = dial_server(&load_network(&cluster, "team"), &server.nbd_address).await;
        let transmission = handshake.unwrap().open_export("team-1").await.unwrap();
        plain_clients.push(Client::start(&create_runtime(), transmission));
    }

    cluster.run_cli("settings set --revoke team").await.expect_success();
    for client in plain_clients {
        wait_until("the connection is closed", async || client.read(0, 4096).await.is_err()).await;
    }
    let mut read = Box::pin(gateway_client.read(0, 4096));
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut read).await.is_err());
    install_credential(&cluster, "team", "issue successor --attach-only").await;
    assert_eq!(read.await.unwrap(), vec![5; 4096]);
    assert!(gateway.terminate().await.success());
}

#[tokio::test]
async fn failover_works_after_renewed_certificates_have_replaced_expired_ones() {
    const VALIDITY: Duration = Duration::from_secs(15);
    let mut cluster = start_cluster().await;
    let renew_credentials = async |cluster: &Cluster, validity: Duration| {
        for (name, command) in [("team", "issue"), ("server", "issue-server")] {
            let arguments = format!("{command} {name} --valid-for {}s", validity.as_secs());
            install_credential(cluster, name, &arguments).await;
        }
    };
    renew_credentials(&cluster, VALIDITY).await;
    let expiry = tokio::time::sleep(VALIDITY + Duration::from_secs(1));
    let (mut gateway, uri) = attach_as(&cluster, "team").await;
    run_qemu_io(&uri, &["write -P 4 0 1M"]).await.expect_success();
    wait_until("every server has loaded its short-lived certificate", async || {
        for server in &cluster.servers {
            server.get_metrics().await;
        }
        let mut processes = cluster.servers.iter().map(|it| &it.process);
        processes.all(|process| process.read_stderr().contains("loaded a renewed certificate"))
    })
    .await;
    expiry.await;
    cluster.run_cli("status").await.expect_failure("expired");

    renew_credentials(&cluster, Duration::from_hours(1)).await;
    wait_until("the API works", async || cluster.run_cli("status").await.status.success()).await;
    cluster.run_cli("volume move team-1").await.expect_success();
    let owner = cluster.find_owner("team-1").await.unwrap();
    cluster.servers[owner].process.kill();
    run_qemu_io(&uri, &["read -P 4 0 1M"]).await.expect_success();
    assert!(gateway.terminate().await.success());
}

#[tokio::test]
async fn server_keeps_its_certificate_while_the_files_are_unusable() {
    let cluster = start_cluster().await;
    cluster.run_cli("credentials create other").await.expect_success();
    let command_line = "credentials issue-server next --authority pki/authority";
    cluster.run_cli(command_line).await.expect_success();
    let (directory, server) = (cluster.get_directory(), &cluster.servers[0]);
    for (source, name, expected) in [
        ("pki/next/token-key", "server-cert.pem", "is malformed"),
        ("pki/next/server-cert.pem", "server-cert.pem", "are unusable"),
        ("other/server/ca-cert.pem", "ca-cert.pem", "another authority"),
    ] {
        fs::copy(directory.join(source), directory.join("pki/server").join(name)).unwrap();
        wait_until(&format!("the server logs {expected:?}"), async || {
            server.get_metrics().await;
            server.process.read_stderr().contains(expected)
        })
        .await;
    }
}
