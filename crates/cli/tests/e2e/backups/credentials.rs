//! The credentials of a backup location, and those of the cluster's own clients.

use serde_json::json;

use super::{VOLUME_BYTES, run_on_volume, start_backup_store};
use crate::harness::{
    Cluster, ClusterOptions, PortRange, Process, create_http_client, create_snapdisk_command,
};

const ACCESS_KEY: &str = "backup-access-key";
const SECRET_KEY: &str = "backup-secret-key";

async fn start_cluster_with_keys(keys: &[&'static str]) -> Cluster {
    let names = ["SNAPDISK_BACKUP_AWS_ACCESS_KEY_ID", "SNAPDISK_BACKUP_AWS_SECRET_ACCESS_KEY"];
    let server_variables = names.into_iter().zip(keys.iter().copied()).collect();
    let options = ClusterOptions { server_count: 2, server_variables, ..Default::default() };
    Cluster::start_with_options(options).await
}

#[tokio::test]
async fn location_gets_its_own_credentials_and_never_those_of_the_store() {
    let ports = PortRange::reserve();
    let address = ports.get_address(0);
    let mut command =
        create_snapdisk_command(&["store", "--in-memory", "--latency=2ms", "--listen", &address]);
    command.env("AWS_ACCESS_KEY_ID", ACCESS_KEY).env("AWS_SECRET_ACCESS_KEY", SECRET_KEY);
    let mut store = Process::spawn("backup store", command);
    let statistics_url = format!("http://{address}/_admin/stats");
    store.wait_for_http_success(&create_http_client(), &statistics_url).await;
    let location = format!("--location s3://backups --endpoint http://{address}");

    let cluster = start_cluster_with_keys(&[ACCESS_KEY, SECRET_KEY]).await;
    cluster.create_volume("work", VOLUME_BYTES).await;
    run_on_volume(&cluster, "work", &["write -P 1 0 4M"]).await;
    cluster.run_cli(&format!("backup create {location}")).await.expect_success();
    // The cluster's store accepts only the credentials that a location must not get.
    let output = cluster.run_cli("backup list --location s3://other").await;
    output.expect_failure("cannot use backup location");

    for (keys, expected_text) in [
        (&[][..], "status 403"),
        (&[ACCESS_KEY], "with the SNAPDISK_BACKUP_ variables"),
        (&[ACCESS_KEY, "wrong-secret-key"], "status 403"),
    ] {
        let cluster = start_cluster_with_keys(keys).await;
        let output = cluster.run_cli(&format!("backup restore {location}")).await;
        assert!(!output.stderr.contains("secret-key"), "{output:?}");
        output.expect_failure(expected_text);
    }
    let cluster = start_cluster_with_keys(&[ACCESS_KEY, SECRET_KEY]).await;
    cluster.run_cli(&format!("backup restore {location}")).await.expect_success();
    run_on_volume(&cluster, "work", &["read -P 1 0 4M"]).await;
}

#[tokio::test]
async fn credentials_stay_revoked_in_a_restored_cluster_with_tls() {
    let (_store, location) = start_backup_store().await;
    // A certificate is revoked by its name, so both clusters issue the same names.
    let start_cluster = async || {
        let options =
            ClusterOptions { server_count: 2, has_credentials: true, ..Default::default() };
        let cluster = Cluster::start_with_options(options).await;
        for arguments in ["early", "late", "reader --read-only", "team --volume work"] {
            let command_line = format!("credentials issue {arguments} --authority pki/authority");
            cluster.run_cli(&command_line).await.expect_success();
        }
        cluster
    };
    let cluster = start_cluster().await;
    cluster.create_volume("work", VOLUME_BYTES).await;
    for name in ["early", "late"] {
        cluster.run_cli(&format!("settings set --revoke {name}")).await.expect_success();
        cluster.run_cli(&format!("backup create {location}")).await.expect_success();
    }
    let schedule = "schedule --every 1h --keep 1";
    for name in ["reader", "team"] {
        for action in ["create", "list", "verify", "restore", "prune", schedule] {
            let command_line = format!("backup {action} {location} --credentials pki/{name}");
            cluster.run_cli(&command_line).await.expect_failure(&format!("credential \"{name}\""));
        }
    }

    let cluster = start_cluster().await;
    let report = cluster.run_cli_json(&format!("backup restore {location} --backup 1")).await;
    assert_eq!(report["restored_volume_count"], json!(1));
    for name in ["early", "late"] {
        let output = cluster.run_cli(&format!("volume show work --credentials pki/{name}")).await;
        output.expect_failure("is revoked");
    }
    cluster.run_cli("volume show work --credentials pki/team").await.expect_success();
}

#[tokio::test]
async fn session_token_of_the_store_goes_to_no_other_endpoint() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let server_variables =
        vec![("AWS_SESSION_TOKEN", "store-token"), ("SNAPDISK_BACKUP_AWS_REGION", "us-east-1")];
    let options = ClusterOptions { server_variables, ..Default::default() };
    let cluster = Cluster::start_with_options(options).await;
    let address = listener.local_addr().unwrap();
    let command_line = format!("backup list --location s3://backups --endpoint http://{address}");
    cluster.run_cli(&command_line).await.expect_failure("the store's credentials are not sent");
    assert_eq!(listener.accept().unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
    cluster.run_cli("backup create --location s3://backups").await.expect_success();
}
