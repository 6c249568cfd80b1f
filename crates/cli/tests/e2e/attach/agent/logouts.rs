//! The default state directory of a user whose files in `/dev/shm` logind deletes at a logout.

use std::path::Path;
use std::process::Command;

use serde_json::json;

use super::{Agent, connect_to_report};
use crate::attach::socket::{Attachment, expect_chunk, write_chunk};
use crate::attach::start_cluster;
use crate::harness::{Cluster, Process, get_repository, run_command};

const PROGRAM: &str = env!("CARGO_BIN_EXE_snapdisk");

/// Runs `program` as user 1000 of a host with systemd, whose `/dev/shm` and home directory are
/// `shm` and `home` in the cluster's directory. A reload executes the link `installed`, which by
/// default is the current program.
fn create_user_command(cluster: &Cluster, program: &Path, arguments: &str) -> Command {
    let script = format!(
        r#"mkdir -p shm home var/tmp run/systemd/system
        [[ -e installed ]] || ln -s "$0" installed
        mount --bind shm /dev/shm; mount --bind var /var; mount --bind run /run
        [[ ! -e private-tmp ]] || mount --bind "$(mktemp -d -p .)" /var/tmp
        exec unshare --map-user 1000 --map-group 1000 bash -c 'exec -a "$0" "$@"' "$PWD/installed" "$1" {arguments}"#
    );
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "bash", "-ec", &script, PROGRAM]).arg(program);
    command.current_dir(cluster.get_directory()).env_clear().env("PATH", "/usr/bin");
    command.env("SNAPDISK_API", cluster.get_api_urls().join(","));
    command.env("HOME", cluster.get_directory().join("home"));
    command
}

async fn start_agent(cluster: &Cluster, program: &Path) -> Agent {
    Agent::spawn(cluster, create_user_command(cluster, program, "host serve --listen api")).await
}

fn log_out(cluster: &Cluster) {
    std::fs::remove_dir_all(cluster.get_directory().join("shm/snapdisk-1000")).ok();
}

async fn lose_unflushed_writes(cluster: &mut Cluster) {
    cluster.servers[0].process.kill();
    cluster.servers[0].restart().await;
}

#[tokio::test]
async fn agent_keeps_its_retained_writes_across_a_logout() {
    let mut cluster = start_cluster(1, "").await;
    for (value, has_private_tmp) in [(1, false), (2, true)] {
        if has_private_tmp {
            std::fs::write(cluster.get_directory().join("private-tmp"), "").unwrap();
        }
        let mut agent = start_agent(&cluster, PROGRAM.as_ref()).await;
        write_chunk(&agent.attach_and_connect("work").await, 0, value).await;
        log_out(&cluster);
        agent.process.kill();
        lose_unflushed_writes(&mut cluster).await;
        agent.restart().await;
        expect_chunk(&agent.attach_and_connect("work").await, 0, value).await;
        agent.expect_detach("/work").await;
    }
}

#[tokio::test]
async fn gateway_keeps_its_retained_writes_across_a_logout() {
    let mut cluster = start_cluster(1, "").await;
    let earlier_boot = cluster.get_directory().join("var/tmp/snapdisk-1000/boot-earlier");
    // A command with that `--state-dir` would create it.
    let other_state = earlier_boot.with_file_name("attachment-0.other");
    [&earlier_boot, &other_state].iter().for_each(|it| std::fs::create_dir_all(it).unwrap());
    let attach = async |cluster: &Cluster| {
        let command = create_user_command(cluster, PROGRAM.as_ref(), "attach work --socket s");
        let mut process = Process::spawn("gateway", command);
        let uri = process.wait_for_line("nbd+unix").await.parse().unwrap();
        Attachment { process, uri }
    };
    let mut gateway = attach(&cluster).await;
    assert!(!earlier_boot.exists() && other_state.exists());
    write_chunk(&gateway.connect_client().await, 0, 1).await;
    log_out(&cluster);
    gateway.process.kill();
    lose_unflushed_writes(&mut cluster).await;
    expect_chunk(&attach(&cluster).await.connect_client().await, 0, 1).await;
}

#[tokio::test]
async fn reload_and_restart_find_the_state_of_the_previous_release() {
    let mut cluster = start_cluster(1, "").await;
    let previous = get_repository().join("target/test-tools/bin/snapdisk-format-4");
    // It leaves an empty directory in the preferred location.
    assert!(start_agent(&cluster, PROGRAM.as_ref()).await.process.terminate().await.success());
    let mut agent = start_agent(&cluster, &previous).await;
    let client = agent.attach_and_connect("work").await;
    write_chunk(&client, 0, 1).await;
    let reload = create_user_command(&cluster, PROGRAM.as_ref(), "reload --json");
    let output = run_command(reload).await.expect_success();
    assert_eq!(serde_json::from_str::<serde_json::Value>(&output).unwrap(), json!(["work"]));
    write_chunk(&client, 1, 2).await;
    agent.process.kill();
    lose_unflushed_writes(&mut cluster).await;

    let mut agent = start_agent(&cluster, PROGRAM.as_ref()).await;
    let client = connect_to_report(&agent.wait_for_state("work", "running").await).await;
    expect_chunk(&client, 0, 1).await;
    expect_chunk(&client, 1, 2).await;
    agent.expect_detach("/work").await;
    // A start without attachments leaves `/dev/shm`.
    agent.restart().await;
    log_out(&cluster);
    agent.attach_and_connect("work").await;
}

#[tokio::test]
async fn reload_into_the_previous_release_is_refused() {
    let cluster = start_cluster(1, "").await;
    let agent = start_agent(&cluster, PROGRAM.as_ref()).await;
    let client = agent.attach_and_connect("work").await;
    let link_path = agent.directory.join("installed");
    std::fs::remove_file(&link_path).unwrap();
    let previous = get_repository().join("target/test-tools/bin/snapdisk-format-4");
    std::os::unix::fs::symlink(previous, link_path).unwrap();
    let reload = create_user_command(&cluster, PROGRAM.as_ref(), "reload");
    run_command(reload).await.expect_failure("of an earlier release");
    write_chunk(&client, 0, 1).await;
}
