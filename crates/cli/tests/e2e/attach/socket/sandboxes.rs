//! Sockets at one path in different mount namespaces.

use std::process::Command;

use super::start_cluster;
use crate::harness::{Cluster, Process};

/// Starts a gateway on `run/s`, with the directory `source` mounted at `run`.
fn start_gateway(cluster: &Cluster, source: &str) -> Process {
    start_in_sandbox(cluster, &format!("mkdir -p run {source}; mount --bind {source} run"), "run/s")
}

fn start_in_sandbox(cluster: &Cluster, mount_script: &str, socket_path: &str) -> Process {
    let attach = cluster.create_command(&["attach", "work", "--socket", socket_path]);
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-ec", &format!(r#"{mount_script}; exec "$@""#), "sh"]);
    command.arg(attach.get_program()).args(attach.get_args());
    command.envs(attach.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.current_dir(cluster.get_directory());
    Process::spawn("gateway", command)
}

#[tokio::test]
async fn export_name_changes_after_an_attachment_in_another_sandbox() {
    let cluster = start_cluster(1, "").await;
    let mut uris = Vec::new();
    for source in ["a", "a", "b", "a"] {
        let mut gateway = start_gateway(&cluster, source);
        uris.push(gateway.wait_for_line("nbd+unix").await);
        assert!(gateway.terminate().await.success());
    }
    assert_eq!(uris[0], uris[1]);
    assert!(uris[2] != uris[0] && uris[3] != uris[0], "{uris:?}");
}

#[tokio::test]
async fn only_the_same_sandbox_resumes_a_killed_gateway() {
    let cluster = start_cluster(1, "").await;
    let mut gateway = start_gateway(&cluster, "a");
    let uri = gateway.wait_for_line("nbd+unix").await;
    gateway.kill();
    let mut other = start_gateway(&cluster, "b");
    assert!(!other.wait_for_exit().await.success());
    assert!(other.read_stderr().contains("is attached by"), "{}", other.read_stderr());
    assert_eq!(start_gateway(&cluster, "a").wait_for_line("nbd+unix").await, uri);
}

async fn expect_distinct_export_names(common_script: &str) {
    let cluster = start_cluster(1, "").await;
    let mut uris = Vec::new();
    for source in ["a", "b"] {
        let script = format!(
            "mkdir -p common run/user {source}/user; {common_script}; mount --bind {source} run"
        );
        let mut gateway = start_in_sandbox(&cluster, &script, "run/user/s");
        uris.push(gateway.wait_for_line("nbd+unix").await);
        assert!(gateway.terminate().await.success());
    }
    assert_ne!(uris[0], uris[1]);
}

#[tokio::test]
async fn covered_mount_does_not_give_two_sandboxes_one_export_name() {
    expect_distinct_export_names("mount --bind common run/user").await;
}

#[tokio::test]
async fn mount_over_the_root_does_not_give_two_sandboxes_one_export_name() {
    expect_distinct_export_names("mount --rbind / /").await;
}
