//! Which credentials a server uses and accepts, and for how long.

use std::fs;
use std::os::unix::fs::MetadataExt;

use serde_json::json;
use snapdisk_format::cluster::{CLUSTER_RECORD_KEY, SETTINGS_COPY_KEY};
use snapdisk_nbd::Client;
use snapdisk_protocol::dial_server;
use snapdisk_runtime::system::create_runtime;

use super::{load_network, start_cluster};
use crate::bucket_copies::{confirm_restore, read_objects, restore_bucket, stop_servers};
use crate::harness::{Cluster, ClusterOptions, Process, run_command, wait_until};
use crate::store::connect_to_store;

#[tokio::test]
async fn handshake_does_not_outlast_its_certificate() {
    let cluster = start_cluster().await;
    let address = &cluster.servers[0].nbd_address;
    // On a slow host, a certificate can expire before its first use.
    for seconds in (1..).map(|exponent| 2_u32.pow(exponent)) {
        let name = format!("brief-{seconds}");
        let issue =
            format!("credentials issue {name} --valid-for {seconds}s --authority pki/authority");
        cluster.run_cli(&issue).await.expect_success();
        let network = load_network(&cluster, &name);
        let Ok(mut handshake) = dial_server(&network, address).await else { continue };
        wait_until("the certificate has expired", async || {
            handshake.negotiate_features("team-1").await.ok();
            let Ok(other) = dial_server(&network, address).await else { return true };
            other.open_export("team-1").await.is_err()
        })
        .await;
        return assert!(handshake.open_export("team-1").await.is_err());
    }
}

#[tokio::test]
async fn credential_of_the_servers_cannot_be_revoked() {
    let cluster = start_cluster().await;
    let server = format!(
        "server --store s3://test --store-endpoint {} --nbd-listen 127.0.0.1:0 --api-listen \
         127.0.0.1:0 --disk-cache 0 --credentials pki/server --revoked-credentials server",
        cluster.store_url
    );
    for command_line in ["settings set --revoke server", &server] {
        cluster.run_cli(command_line).await.expect_failure("because servers use it");
    }
}

#[tokio::test]
async fn variable_does_not_override_the_credentials_in_the_configuration_file() {
    let cluster = start_cluster().await;
    fs::write(cluster.get_directory().join("other.toml"), "credentials = 'pki/server'").unwrap();
    let arguments = ["server", "--config", "other.toml"];
    let output = run_command(cluster.create_command(&arguments)).await;
    output.expect_failure("SNAPDISK_CREDENTIALS is \"pki/admin\"");
    let mut command = cluster.create_command(&arguments);
    command.args(["--credentials", "pki/admin"]);
    run_command(command).await.expect_failure("--store is required");
}

async fn wait_until_saved(cluster: &Cluster, server_index: usize, revoked_name: &str) {
    let path = cluster.servers[server_index].cache_directory.join("revocations.json");
    let is_saved = async || fs::read_to_string(&path).is_ok_and(|text| text.contains(revoked_name));
    wait_until("the server has saved the revocation", is_saved).await;
}

#[tokio::test]
async fn settings_outlast_the_loss_of_their_record_and_of_all_disks() {
    let mut cluster = start_cluster().await;
    let command_line = "settings set --revoke team --attachment-timeout 1h";
    let mut expected = cluster.run_cli_json(command_line).await;
    expected["is_expiry_suspended"] = true.into();
    stop_servers(&mut cluster).await;
    let store = connect_to_store(&cluster);
    for is_deleted in [true, false] {
        cluster.servers[0].wipe();
        match is_deleted {
            true => store.delete(&[CLUSTER_RECORD_KEY.to_owned()]).await.unwrap(),
            false => store.put_hint(CLUSTER_RECORD_KEY, "corrupt".into()).await.unwrap(),
        }
        cluster.servers[0].restart().await;
        cluster.run_cli("status --credentials pki/team").await.expect_failure("is revoked");
        assert_eq!(cluster.run_cli_json("settings show").await, expected);
    }
}

#[tokio::test]
async fn revocation_outlasts_a_restore_of_the_bucket() {
    let mut cluster = start_cluster().await;
    let store = connect_to_store(&cluster);
    let backup = store.get(CLUSTER_RECORD_KEY).await.unwrap().unwrap().bytes;
    cluster.run_cli("settings set --revoke team").await.expect_success();
    wait_until_saved(&cluster, 0, "team").await;
    stop_servers(&mut cluster).await;
    store.put_hint(CLUSTER_RECORD_KEY, backup).await.unwrap();
    store.delete(&["cluster/settings-copy".to_owned()]).await.unwrap();
    cluster.servers[0].restart().await;
    cluster.run_cli("status --credentials pki/team").await.expect_failure("is revoked");
}

#[tokio::test]
async fn returning_server_does_not_undo_a_reinstatement() {
    let mut cluster = start_cluster().await;
    cluster.run_cli("settings set --revoke team").await.expect_success();
    wait_until_saved(&cluster, 0, "team").await;
    assert!(cluster.servers[0].process.terminate().await.success());
    cluster.run_cli("settings set --reinstate team").await.expect_success();
    cluster.servers[0].restart().await;
    cluster.run_cli("status --credentials pki/team").await.expect_success();
}

/// Restores the record `backup`, and waits until server 0 has started and rewritten its file.
async fn restore_record(cluster: &mut Cluster, backup: bytes::Bytes) {
    assert!(cluster.servers[0].process.terminate().await.success());
    let store = connect_to_store(cluster);
    store.put_hint(CLUSTER_RECORD_KEY, backup).await.unwrap();
    store.delete(&[SETTINGS_COPY_KEY.to_owned()]).await.unwrap();
    let path = cluster.servers[0].cache_directory.join("revocations.json");
    let previous_file = fs::File::open(path).unwrap();
    cluster.servers[0].restart().await;
    let is_replaced = async || previous_file.metadata().unwrap().nlink() == 0;
    wait_until("the server has saved the revocation again", is_replaced).await;
}

#[tokio::test]
async fn revocation_outlasts_restores_of_an_older_and_a_newer_backup() {
    let mut cluster = start_cluster().await;
    assert!(cluster.servers[1].process.terminate().await.success());
    let store = connect_to_store(&cluster);
    let mut backups = Vec::new();
    for change in ["--attachment-timeout 1h", "--revoke team"] {
        backups.push(store.get(CLUSTER_RECORD_KEY).await.unwrap().unwrap().bytes);
        cluster.run_cli(&format!("settings set {change}")).await.expect_success();
    }
    wait_until_saved(&cluster, 0, "team").await;
    for backup in backups {
        restore_record(&mut cluster, backup).await;
        cluster.run_cli("status --credentials pki/team").await.expect_failure("is revoked");
    }
}

#[tokio::test]
async fn server_starts_with_a_lost_record_and_a_corrupt_copy() {
    let mut cluster = start_cluster().await;
    cluster.run_cli("settings set --revoke team").await.expect_success();
    wait_until_saved(&cluster, 0, "team").await;
    stop_servers(&mut cluster).await;
    let store = connect_to_store(&cluster);
    store.delete(&[CLUSTER_RECORD_KEY.to_owned()]).await.unwrap();
    store.put_hint(SETTINGS_COPY_KEY, "corrupt".into()).await.unwrap();
    cluster.servers[0].restart().await;
    cluster.run_cli("status --credentials pki/team").await.expect_failure("is revoked");
    assert_eq!(cluster.run_cli_json("settings show").await["is_expiry_suspended"], true);
}

/// Starts a further server with the credential `renewed`.
async fn start_renewed_server(cluster: &Cluster) -> Process {
    let issue = "credentials issue-server renewed --authority pki/authority";
    cluster.run_cli(issue).await.expect_success();
    let command_line = format!(
        "server --name renewed --store s3://test --store-endpoint {} --nbd-listen 127.0.0.1:0 \
         --api-listen 127.0.0.1:0 --disk-cache 0 --credentials pki/renewed",
        cluster.store_url
    );
    let arguments: Vec<_> = command_line.split(' ').collect();
    let process = Process::spawn("renewed", cluster.create_command(&arguments));
    let status = format!("status --api {}", cluster.servers[0].api_url);
    wait_until("the server is a member", async || {
        let status = cluster.run_cli_json(&status).await;
        let mut servers = status["servers"].as_array().unwrap().iter();
        servers.any(|server| server["name"] == "renewed" && server["state"] == "serving")
    })
    .await;
    process
}

#[tokio::test]
async fn credential_of_another_server_cannot_be_revoked() {
    let cluster = start_cluster().await;
    let mut server = start_renewed_server(&cluster).await;
    let revoke = format!("settings set --revoke renewed --api {}", cluster.servers[0].api_url);
    cluster.run_cli(&revoke).await.expect_failure("because server renewed uses it");
    server.terminate().await;
    cluster.run_cli(&revoke).await.expect_success();
}

#[tokio::test]
#[should_panic(expected = "the credential of a paused server was revoked")]
async fn credential_of_a_paused_server_cannot_be_revoked() {
    let cluster = start_cluster().await;
    let mut server = start_renewed_server(&cluster).await;
    server.pause();
    cluster.run_cli("settings set --revoke renewed").await;
    let settings = cluster.run_cli_json("settings show").await.to_string();
    assert!(!settings.contains("renewed"), "the credential of a paused server was revoked");
}

#[tokio::test]
async fn revocation_outlasts_a_restore_without_cache_directories() {
    let mut cluster = start_cluster().await;
    revoke_and_restore(&mut cluster).await;
    cluster.servers[0].wipe();
    confirm_restore(&mut cluster.servers[0], &["--revoked-credentials", "team"]).await;
    cluster.run_cli("status --credentials pki/team").await.expect_failure("is revoked");
}

#[tokio::test]
async fn server_that_missed_a_revocation_needs_a_confirmation_of_a_restore() {
    let mut cluster = start_cluster().await;
    revoke_and_restore(&mut cluster).await;
    confirm_restore(&mut cluster.servers[1], &["--revoked-credentials", "team"]).await;
    let status = format!("status --credentials pki/team --api {}", cluster.servers[1].api_url);
    cluster.run_cli(&status).await.expect_failure("is revoked");
}

#[tokio::test]
async fn server_with_its_cache_directory_repeats_its_revocations_after_a_restore() {
    let mut cluster = start_cluster().await;
    revoke_and_restore(&mut cluster).await;
    confirm_restore(&mut cluster.servers[0], &[]).await;
    cluster.servers[1].wipe();
    cluster.servers[1].restart().await;
    let status = format!("status --credentials pki/team --api {}", cluster.servers[1].api_url);
    cluster.run_cli(&status).await.expect_failure("is revoked");
}

#[tokio::test]
async fn server_saves_a_revocation_that_directly_precedes_its_shutdown() {
    let mut cluster = start_cluster().await;
    let api = cluster.servers[0].api_url.clone();
    for name in ["team", "reader", "other"] {
        cluster
            .run_cli(&format!("settings set --revoke {name} --api {api}"))
            .await
            .expect_success();
        let server = &mut cluster.servers[1];
        assert!(server.process.terminate().await.success());
        let text = fs::read_to_string(server.cache_directory.join("revocations.json")).unwrap();
        assert!(text.contains(name), "the server has not saved the revocation of {name}");
        server.restart().await;
    }
}

/// Restores a backup from before the revocation of `team`, and leaves the servers stopped.
async fn revoke_and_restore(cluster: &mut Cluster) {
    stop_servers(cluster).await;
    let backup = read_objects(cluster, "").await;
    cluster.servers[0].restart().await;
    cluster.run_cli("settings set --revoke team").await.expect_success();
    wait_until_saved(cluster, 0, "team").await;
    stop_servers(cluster).await;
    restore_bucket(cluster, backup).await;
}

#[tokio::test]
async fn forwarded_tls_connection_survives_a_store_outage_of_75_seconds() {
    let cluster = start_cluster().await;
    let (network, mut clients) = (load_network(&cluster, "team"), Vec::new());
    for server in &cluster.servers {
        let handshake = dial_server(&network, &server.nbd_address).await;
        let transmission = handshake.unwrap().open_export("team-1").await.unwrap();
        clients.push(Client::start(&create_runtime(), transmission));
    }
    cluster.set_store_faults(json!({"is_unavailable": true})).await;
    tokio::time::sleep(std::time::Duration::from_secs(75)).await;
    cluster.set_store_faults(json!({})).await;
    for client in &clients {
        client.flush().await.expect("the outage closed a connection");
    }
}

async fn rename_server_credential(cluster: &Cluster) {
    let issue = "credentials issue-server renewed --authority pki/authority";
    cluster.run_cli(issue).await.expect_success();
    let directory = cluster.get_directory().join("pki");
    for entry in fs::read_dir(directory.join("renewed")).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), directory.join("server").join(entry.file_name())).unwrap();
    }
}

#[tokio::test]
async fn rotation_in_a_store_outage_stalls_no_replicated_commit() {
    let options = ClusterOptions {
        server_count: 3,
        has_credentials: true,
        has_replicas: true,
        ..Default::default()
    };
    let cluster = Cluster::start_with_options(options).await;
    cluster.run_cli("volume create a --size 1G --durability replicated").await.expect_success();
    let (network, mut clients) = (load_network(&cluster, "admin"), Vec::new());
    for server in &cluster.servers {
        let handshake = dial_server(&network, &server.nbd_address).await;
        let transmission = handshake.unwrap().open_export("a").await.unwrap();
        clients.push(Client::start(&create_runtime(), transmission));
    }
    wait_until("the owner has a replica set", async || {
        let servers = cluster.create_client().get_status().await.unwrap().servers;
        let mut replication = servers.into_iter().filter_map(|it| it.replication);
        replication.any(|status| status.peers.len() == 2)
    })
    .await;
    cluster.set_store_faults(json!({"is_unavailable": true})).await;
    rename_server_credential(&cluster).await;
    for _ in 0..20 {
        for client in &clients {
            let write = client.write(0, vec![1; 4096].into());
            let result = tokio::time::timeout(std::time::Duration::from_secs(20), write).await;
            result.expect("the rotation stalled a forwarded commit").unwrap();
        }
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    }
}

#[tokio::test]
async fn rotation_of_the_servers_credential_keeps_forwarded_connections() {
    let cluster = start_cluster().await;
    let export_name = cluster.create_client().get_volume("team-1").await.unwrap().export_name;
    let (network, mut clients) = (load_network(&cluster, "team"), Vec::new());
    for server in cluster.servers.iter().chain(&cluster.servers) {
        let handshake = dial_server(&network, &server.nbd_address).await;
        let transmission = handshake.unwrap().open_export(&export_name).await.unwrap();
        clients.push(Client::start(&create_runtime(), transmission));
    }
    // Each server has an idle connection and a busy one. The busy ones overwrite each other.
    let write_until_cancelled = async {
        loop {
            for (value, client) in (1..).zip(&clients[2..]) {
                client.write(0, vec![value; 4096].into()).await.unwrap();
                assert_eq!(client.read(0, 4096).await.unwrap(), vec![value; 4096]);
            }
        }
    };
    let rotate = async {
        rename_server_credential(&cluster).await;
        let revoke =
            async || cluster.run_cli("settings set --revoke server").await.status.success();
        wait_until("the servers have loaded the new credential", revoke).await;
        // Each server reads the settings within 2 s.
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    };
    tokio::select! {
        biased;
        () = write_until_cancelled => {}
        () = rotate => {}
    }
    for client in &clients {
        client.flush().await.expect("the rotation closed a connection");
    }
}

#[tokio::test]
async fn revocation_ends_a_long_call() {
    let cluster = start_cluster().await;
    let key = snapdisk_format::catalog::get_name_key("team-1");
    cluster.set_store_faults(json!({ "is_unavailable": true, "key_substring": key })).await;
    let token = fs::read_to_string(cluster.get_directory().join("pki/team/api-token")).unwrap();
    let server = &cluster.servers[0];
    let request = server.create_http_client().post(format!("{}/v1/check", server.api_url));
    let request = request.bearer_auth(token.trim()).json(&json!({ "volume": "team-1" }));
    let response = request.send().await.unwrap().error_for_status().unwrap();
    cluster.run_cli("settings set --revoke team").await.expect_success();
    let events = response.text().await.unwrap();
    assert!(events.contains("is revoked"), "{events}");
}

#[tokio::test]
async fn unauthenticated_api_connection_is_closed() {
    let cluster = start_cluster().await;
    let server = &cluster.servers[0];
    let request = server.create_http_client().get(format!("{}/v1/status", server.api_url));
    let response = request.bearer_auth("invalid").send().await.unwrap();
    assert_eq!(response.status(), 401);
    assert_eq!(response.headers()["connection"], "close");
}
