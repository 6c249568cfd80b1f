//! Encryption at rest and `tenant delete --purge`, with real processes and files.

use std::path::Path;

use bytes::Bytes;
use serde_json::json;
use snapdisk_nbd::{Client, ClientHandshake};
use snapdisk_runtime::Network;
use snapdisk_runtime::system::{SystemNetwork, create_runtime};

use crate::harness::{Cluster, ClusterOptions, run_command, wait_until};

const MIB: usize = 1 << 20;
/// One small commit for the log or the replicas, and one that needs a segment.
const WRITES: [(usize, usize); 2] = [(MIB, 8192), (2 * MIB, 6 * MIB)];

/// Returns a text whose first occurrence in a block also survives compression.
fn get_marker(name: &str) -> String {
    format!("[the secret of {name}]")
}

fn create_content(name: &str, length: usize) -> Bytes {
    get_marker(name).bytes().cycle().take(length).collect()
}

async fn connect_volume(cluster: &Cluster, server_index: usize, name: &str) -> Client {
    let volume = cluster.create_client().get_volume(name).await.unwrap();
    let connection = SystemNetwork.connect(&cluster.servers[server_index].nbd_address).await;
    let mut handshake = ClientHandshake::start(connection.unwrap()).await.unwrap();
    handshake.negotiate_features(&volume.export_name).await.unwrap();
    Client::start(&create_runtime(), handshake.open_export(&volume.export_name).await.unwrap())
}

async fn write_markers(client: &Client, tenant: &str, base_offset: usize) {
    for (offset, length) in WRITES {
        client.write((base_offset + offset) as u64, create_content(tenant, length)).await.unwrap();
        client.flush().await.unwrap();
    }
}

async fn verify_markers(cluster: &Cluster, volume: &str, tenant: &str) {
    let client = connect_volume(cluster, 1, volume).await;
    assert!(client.read(0, 4096).await.unwrap() == create_content("template", 4096));
    for base_offset in [0, 8 * MIB] {
        for (offset, length) in WRITES {
            let data = client.read((base_offset + offset) as u64, length as u32).await.unwrap();
            assert!(data == create_content(tenant, length), "{volume} at {base_offset}+{offset}");
        }
    }
}

async fn has_marker(directory: &Path, name: &str) -> bool {
    let mut command = std::process::Command::new("grep");
    command.args(["-rqaF", &get_marker(name)]).arg(directory).env("LC_ALL", "C");
    // Status 2 also reports a file that a server has deleted during the search.
    run_command(command).await.status.success()
}

#[tokio::test]
async fn markers_of_tenants_reach_no_file_and_a_purge_spares_the_others() {
    let keys = tempfile::tempdir().unwrap();
    let key_path = keys.path().join("master.key");
    std::fs::write(&key_path, "3c".repeat(32) + "\n").unwrap();
    let mut cluster = Cluster::start_with_options(ClusterOptions {
        server_count: 3,
        is_store_on_disk: true,
        has_replicas: true,
        server_config: format!("master_key = {key_path:?}\ndisk_cache = \"128MiB\"\n"),
        ..ClusterOptions::default()
    })
    .await;
    cluster
        .run_cli("volume create base --size 16MiB --durability replicated")
        .await
        .expect_success();
    let template = connect_volume(&cluster, 0, "base").await;
    cluster.servers[0].wait_for_replica_set().await;
    template.write(0, create_content("template", 4096)).await.unwrap();
    template.flush().await.unwrap();
    cluster.run_cli("snapshot create base@v1").await.expect_success();
    let volumes = [("a", "a-1", "store"), ("a", "a-2", "replicated"), ("b", "b-1", "replicated")];
    for tenant in ["a", "b"] {
        let info = cluster.run_cli_json(&format!("tenant create {tenant}")).await;
        assert_eq!(info["is_encrypted"], true);
    }
    cluster
        .set_store_faults(json!({ "error_probability": 0.05, "applied_error_probability": 0.05 }))
        .await;
    for (tenant, volume, class) in volumes {
        let command =
            format!("volume fork base@v1 {volume} --tenant {tenant} --durability {class}");
        assert_eq!(cluster.run_cli_json(&command).await["is_encrypted"], true);
        write_markers(&connect_volume(&cluster, 0, volume).await, tenant, 0).await;
    }
    cluster.servers[0].process.kill();
    for (tenant, volume, _) in volumes {
        let is_taken_over = async || cluster.find_owner(volume).await != Some(0);
        wait_until("a takeover", is_taken_over).await;
        write_markers(&connect_volume(&cluster, 1, volume).await, tenant, 8 * MIB).await;
        cluster.run_cli(&format!("snapshot create {volume}@first")).await.expect_success();
        verify_markers(&cluster, volume, tenant).await;
    }
    cluster.set_store_faults(json!({})).await;
    cluster.servers[0].restart().await;
    let output = cluster.run_cli("volume fork a-1@first stolen --tenant b").await;
    output.expect_failure("cannot be forked into another tenant");
    cluster.run_cli("gc").await.expect_success();
    let location = format!("--location s3://backups --endpoint {}", cluster.store_url);
    cluster.run_cli(&format!("backup create {location}")).await.expect_success();

    // The template's marker proves that the search finds plaintext in each kind of file.
    let cache_directory = cluster.servers[0].cache_directory.clone();
    for directory in
        [cluster.get_store_directory(), cluster.get_replica_directory(1), cache_directory]
    {
        assert!(has_marker(&directory, "template").await, "{directory:?}");
    }
    for tenant in ["a", "b"] {
        assert!(
            !has_marker(cluster.get_directory(), tenant).await,
            "a file has the marker of {tenant}"
        );
    }

    let client = connect_volume(&cluster, 1, "a-1").await;
    let report = cluster.run_cli_json("tenant delete a --purge").await;
    assert_eq!(report, json!({ "name": "a", "deleted_volume_count": 2, "is_unreadable": true }));
    assert!(client.read(MIB as u64, 4096).await.is_err());
    cluster.run_cli("tenant show a").await.expect_failure("does not exist");
    let output = cluster.run_cli(&format!("backup restore {location} a-1")).await;
    assert!(!output.status.success() && (output.stdout + &output.stderr).contains("was destroyed"));
    cluster.run_cli("gc").await.expect_success();
    cluster.run_cli("check").await.expect_success();
    assert_eq!(cluster.run_cli_json("tenant rewrap-keys").await["key_count"], 1);
    verify_markers(&cluster, "b-1", "b").await;
    let template = connect_volume(&cluster, 2, "base").await;
    assert!(template.read(0, 4096).await.unwrap() == create_content("template", 4096));

    std::fs::write(&key_path, "4d".repeat(32)).unwrap();
    let server = &mut cluster.servers[0].process;
    server.respawn();
    assert!(!server.wait_for_exit().await.success());
    assert!(server.read_stderr().contains("needs the master key"), "{}", server.read_stderr());
}
