//! Sockets at one path in different mount namespaces.

use std::fs;
use std::process::Command;

use super::start_cluster;
use crate::harness::{Cluster, Process};

/// Starts a gateway on `run/s`, with the directory `source` mounted at `run`.
fn start_gateway(cluster: &Cluster, source: &str) -> Process {
    for name in ["run", source] {
        fs::create_dir_all(cluster.get_directory().join(name)).unwrap();
    }
    let attach = cluster.create_command(&["attach", "work", "--socket", "run/s"]);
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-ec", r#"mount --bind "$0" run; exec "$@""#, source]);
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
