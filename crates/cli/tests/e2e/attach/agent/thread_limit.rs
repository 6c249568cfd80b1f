//! An agent and a gateway that cannot start another thread.

use std::process::Command;
use std::time::Duration;

use snapdisk_nbd::Client;
use tokio::time::sleep;

use super::{Agent, expect_error};
use crate::attach::socket::{Attachment, expect_chunk, write_chunk};
use crate::attach::{VOLUME_BYTES, start_cluster};
use crate::harness::{Cluster, Process, run_command};

const PROGRAM: &str = env!("CARGO_BIN_EXE_snapdisk");
/// More than the time after which tokio ends an idle blocking thread.
const IDLE_DURATION: Duration = Duration::from_secs(13);

/// `RLIMIT_NPROC` does not apply to root, so root runs `program` as another user with access to all files.
fn create_user_command(cluster: &Cluster, program: &str, arguments: &str) -> Command {
    let mut command = Command::new("setpriv");
    // `scripts/test` maps an ordinary user, to whom the limit applies, to the only user of a namespace.
    let is_only_user = std::fs::read_to_string("/proc/self/uid_map")
        .is_ok_and(|map| map.split_whitespace().nth(2) == Some("1"));
    if rustix::process::getuid().is_root() && !is_only_user {
        command.args(["--reuid=65534", "--regid=65534", "--clear-groups", "--pdeathsig=keep"]);
        command.args(["--inh-caps=+dac_override", "--ambient-caps=+dac_override"]);
    }
    command.arg(program).args(arguments.split(' ')).current_dir(cluster.get_directory());
    command.env_clear().envs([
        ("PATH", "/usr/bin"),
        ("SNAPDISK_API", &cluster.get_api_urls().join(",")),
        ("SNAPDISK_STATE_DIR", "state"),
        ("SNAPDISK_RECORD_DIR", "records"),
    ]);
    command
}

async fn forbid_new_threads(cluster: &Cluster, process: &Process) {
    sleep(IDLE_DURATION).await;
    let arguments = format!("--pid {} --nproc=0:0", process.get_pid());
    run_command(create_user_command(cluster, "prlimit", &arguments)).await.expect_success();
}

/// Lasts for several updates of the status file, each of which is a blocking task.
async fn expect_working_connection(client: &Client) {
    for value in 1..=10 {
        write_chunk(client, 0, value).await;
        sleep(Duration::from_millis(300)).await;
        expect_chunk(client, 0, value).await;
    }
}

#[tokio::test]
async fn agent_serves_its_attachments_at_the_thread_limit() {
    let cluster = start_cluster(1, "").await;
    cluster.create_volume("other", VOLUME_BYTES).await;
    let command = create_user_command(&cluster, PROGRAM, "host serve --listen api");
    let agent = Agent::spawn(&cluster, command).await;
    let client = agent.attach_and_connect("work").await;
    forbid_new_threads(&cluster, &agent.process).await;
    expect_error(agent.put_socket("other").await, "limit_exceeded", "cannot start a thread");
    expect_working_connection(&client).await;
    assert_eq!(agent.get_gauge("attachments").await, 1);
    agent.expect_detach("/work").await;
}

#[tokio::test]
async fn gateway_serves_its_socket_at_the_thread_limit() {
    let cluster = start_cluster(1, "").await;
    let command = create_user_command(&cluster, PROGRAM, "attach work --socket s");
    let mut process = Process::spawn("gateway", command);
    let uri = process.wait_for_line("nbd+unix").await.parse().unwrap();
    let mut gateway = Attachment { process, uri };
    let client = gateway.connect_client().await;
    forbid_new_threads(&cluster, &gateway.process).await;
    expect_working_connection(&client).await;
    assert!(gateway.process.terminate().await.success());
}

#[tokio::test]
#[should_panic(expected = "the start has panicked")]
async fn start_at_the_thread_limit_is_refused() {
    let cluster = start_cluster(1, "").await;
    for command in ["host serve --listen api", "attach work --socket s"] {
        let arguments = format!("--nproc=0:0 {PROGRAM} {command}");
        let output = run_command(create_user_command(&cluster, "prlimit", &arguments)).await;
        assert!(!output.stderr.contains("panicked"), "the start has panicked: {}", output.stderr);
        output.expect_failure("thread");
    }
}
