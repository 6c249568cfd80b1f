//! The single-writer rule with real processes, across a gateway's reload and resume.

use std::process::Command;

use serde_json::Value;
use snapdisk_nbd::Client;

use super::{Attachment, attach_volume, create_chunk, expect_chunk, start_cluster, write_chunk};
use crate::harness::{Cluster, Process, get_repository, run_command};

async fn run_tool(program: &str, arguments: &[&str]) -> String {
    let mut command = Command::new(program);
    command.args(arguments);
    run_command(command).await.expect_success()
}

/// Requires that libnbd sees no `CAN_MULTI_CONN`, and that consecutive QEMU processes can write.
async fn use_independent_clients(uri: &str) {
    let info: Value = serde_json::from_str(&run_tool("nbdinfo", &["--json", uri]).await).unwrap();
    assert_eq!(info["exports"][0]["can_multi_conn"], false);
    for command in ["write -P 7 8M 1M", "write -P 8 8M 1M", "read -P 8 8M 1M"] {
        run_tool("qemu-io", &["-f", "raw", "-c", command, uri]).await;
    }
}

async fn expect_refusal(client: &Client) {
    assert!(client.write(0, create_chunk(0xff)).await.is_err(), "the write was acknowledged");
}

#[tokio::test]
async fn single_writer_rule_survives_a_reload_and_a_resume() {
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("volume set work --single-writer true").await.expect_success();
    let volume = cluster.create_client().get_volume("work").await.unwrap();
    assert!(volume.single_writer);
    use_independent_clients(&volume.uri).await;

    let mut attachment = attach_volume(&cluster, "work --socket s").await;
    use_independent_clients(&attachment.uri.to_string()).await;
    cluster.run_cli("volume set work --single-writer false").await.expect_failure("in use");
    let (older, writer) = (attachment.connect_client().await, attachment.connect_client().await);
    write_chunk(&writer, 1, 1).await;
    let newer = attachment.connect_client().await;
    cluster.run_cli("reload work").await.expect_success();
    expect_chunk(&older, 1, 1).await;
    expect_refusal(&older).await;
    write_chunk(&writer, 1, 2).await;
    expect_refusal(&newer).await;

    attachment.process.kill();
    attachment.process.wait_for_exit().await;
    let attachment = attach_volume(&cluster, "work --socket s").await;
    let (older, writer) = (attachment.connect_client().await, attachment.connect_client().await);
    expect_chunk(&writer, 1, 2).await;
    write_chunk(&writer, 1, 3).await;
    expect_refusal(&older).await;
    expect_chunk(&writer, 0, 0).await;
}

pub fn create_previous_release_command(cluster: &Cluster) -> Command {
    let current =
        cluster.create_command(&["attach", "work", "--socket", "s", "--stall-timeout", "5s"]);
    let mut command =
        Command::new(get_repository().join("target/test-tools/bin/snapdisk-format-3"));
    command.args(current.get_args()).current_dir(cluster.get_directory()).env_clear();
    command.envs(current.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command
}

#[tokio::test]
async fn gateway_of_the_previous_release_cannot_write_to_a_single_writer_volume() {
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("volume set work --single-writer true").await.expect_success();
    run_command(create_previous_release_command(&cluster))
        .await
        .expect_failure("this gateway cannot enforce");

    let mut attachment = attach_volume(&cluster, "work --socket s").await;
    attachment.process.kill();
    attachment.process.wait_for_exit().await;
    let mut process = Process::spawn("gateway", create_previous_release_command(&cluster));
    process.wait_for_line("nbd+unix").await;
    let mut resumed = Attachment { process, uri: attachment.uri };
    expect_refusal(&resumed.connect_client().await).await;
    resumed.expect_failure("this gateway cannot enforce").await;
}
