//! Which credentials a server uses and accepts, and for how long.

use std::fs;

use snapdisk_protocol::dial_server;

use super::{load_network, start_cluster};
use crate::harness::{run_command, wait_until};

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
