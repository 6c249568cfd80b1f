//! `attach --fork-of`.

use super::{attach_volume, expect_chunk, start_cluster, write_chunk};

const ARGUMENTS: &str = "job --fork-of work@base --socket s";

#[tokio::test]
async fn same_command_resumes_its_fork_and_attaches_no_other_volume() {
    let cluster = start_cluster(2, "").await;
    let mut template = attach_volume(&cluster, "work --socket s").await;
    write_chunk(&template.connect_client().await, 0, 1).await;
    cluster.run_cli("snapshot create work@base").await.expect_success();
    template.process.kill();
    let output = cluster.run_cli("attach work --fork-of work@base --socket s").await;
    output.expect_failure("volume work already exists");

    let mut attachment = attach_volume(&cluster, ARGUMENTS).await;
    let client = attachment.connect_client().await;
    expect_chunk(&client, 0, 1).await;
    write_chunk(&client, 1, 2).await;
    attachment.process.kill();
    for _ in ["after a kill", "after a detach"] {
        let mut attachment = attach_volume(&cluster, ARGUMENTS).await;
        expect_chunk(&attachment.connect_client().await, 1, 2).await;
        assert!(attachment.process.terminate().await.success());
    }

    for (arguments, text) in [
        ("job --fork-of work@base --socket other", "was not created by this command"),
        ("new --fork-of work --socket s", "expected NAME --fork-of SOURCE@SNAPSHOT"),
        ("new@x --fork-of work@base --socket s", "expected NAME --fork-of SOURCE@SNAPSHOT"),
        ("new --fork-of work@absent --socket s", "snapshot work@absent does not exist"),
    ] {
        cluster.run_cli(&format!("attach {arguments}")).await.expect_failure(text);
    }
}
