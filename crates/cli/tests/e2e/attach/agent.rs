//! `snapdisk host serve`.

mod devices;
mod failed_attachments;
mod interrupted_calls;
mod isolation;
mod logouts;
mod memory;
mod restarts;
mod thread_limit;

use std::path::PathBuf;
use std::process::Command;

use futures::future::join_all;
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};
use snapdisk_nbd::{Client, NbdUri};

use super::socket::{attach_volume, connect_client, expect_chunk, write_chunk};
use super::{VOLUME_BYTES, start_cluster};
use crate::harness::{Cluster, Process, run_command, wait_until};

struct Agent {
    process: Process,
    directory: PathBuf,
    http_client: reqwest::Client,
}

impl Agent {
    async fn start(cluster: &Cluster, extra_arguments: &[&str]) -> Self {
        let mut command = cluster.create_command(&["host", "serve", "--listen", "api"]);
        command.args(extra_arguments);
        Self::spawn(cluster, command).await
    }

    async fn spawn(cluster: &Cluster, command: Command) -> Self {
        let directory = cluster.get_directory().to_owned();
        let builder = reqwest::Client::builder().pool_max_idle_per_host(0);
        let http_client = builder.unix_socket(directory.join("api")).build().unwrap();
        let mut agent = Self { process: Process::spawn("agent", command), directory, http_client };
        agent.wait_until_listening().await;
        agent
    }

    async fn wait_until_listening(&mut self) {
        self.process.wait_for_http_success(&self.http_client, "http://agent/healthz").await;
    }

    /// Sends SIGKILL if the process runs, and starts it again.
    async fn restart(&mut self) {
        self.process.respawn();
        self.wait_until_listening().await;
    }

    async fn send_request(&self, method: Method, path: &str, body: &str) -> (StatusCode, Value) {
        let request =
            self.http_client.request(method, format!("http://agent/v1/attachments{path}"));
        let response = request.body(body.to_owned()).send().await.unwrap();
        (response.status(), response.json().await.unwrap_or_default())
    }

    /// The socket has the name of the attachment.
    async fn put_socket(&self, name: &str) -> (StatusCode, Value) {
        let body = json!({ "socket": self.directory.join(name) }).to_string();
        self.send_request(Method::PUT, &format!("/{name}"), &body).await
    }

    async fn attach_and_connect(&self, name: &str) -> Client {
        let (status, report) = self.put_socket(name).await;
        assert_eq!(status, StatusCode::OK, "{report}");
        connect_to_report(&report).await
    }

    async fn wait_for_state(&self, name: &str, state: &str) -> Value {
        let get_info = async || self.send_request(Method::GET, &format!("/{name}"), "").await.1;
        wait_until(&format!("{name} is {state}"), async || get_info().await["state"] == state)
            .await;
        get_info().await
    }

    async fn expect_detach(&self, path: &str) {
        let (status, body) = self.send_request(Method::DELETE, path, "").await;
        assert_eq!(status, StatusCode::NO_CONTENT, "{body}");
    }

    async fn get_gauge(&self, name: &str) -> u64 {
        let response = self.http_client.get("http://agent/metrics").send().await.unwrap();
        let (text, prefix) = (response.text().await.unwrap(), format!("snapdisk_agent_{name} "));
        text.lines().find_map(|line| line.strip_prefix(&prefix)).expect(&text).parse().unwrap()
    }
}

async fn connect_to_report(report: &Value) -> Client {
    let uri: NbdUri = report["uri"].as_str().unwrap().parse().unwrap();
    connect_client(&uri.address, &uri.export_name).await.unwrap()
}

#[track_caller]
fn expect_error((status, body): (StatusCode, Value), code: &str, expected_text: &str) {
    assert!(!status.is_success() && body["code"] == code, "expected {code}: {status} {body}");
    assert!(body["message"].as_str().unwrap().contains(expected_text), "{body}");
}

#[tokio::test]
async fn requests_are_idempotent() {
    let cluster = start_cluster(1, "").await;
    let agent = Agent::start(&cluster, &[]).await;
    assert_eq!(rustix::fs::stat(agent.directory.join("api")).unwrap().st_mode & 0o007, 0);
    let responses = join_all([(); 8].map(|()| agent.put_socket("work"))).await;
    let (status, report) = agent.put_socket("work").await;
    assert!(responses.iter().all(|it| *it == (status, report.clone())), "{responses:?}");
    assert_eq!((status, &report["size_bytes"]), (StatusCode::OK, &json!(VOLUME_BYTES)));
    let info = agent.wait_for_state("work", "running").await;
    assert_eq!(info["uri"], report["uri"]);
    assert_eq!(agent.send_request(Method::GET, "", "").await.1["items"], json!([info]));
    assert_eq!(cluster.run_cli_json("host list").await[0]["state"], "running");
    write_chunk(&connect_to_report(&report).await, 0, 1).await;

    join_all([(); 3].map(|()| agent.expect_detach("/work"))).await;
    agent.expect_detach("/work").await;
    expect_error(agent.send_request(Method::GET, "/work", "").await, "not_found", "work");
    assert_eq!(cluster.run_cli_json("host list").await, json!([]));
    assert_eq!(agent.get_gauge("memory_used_bytes").await, 0);
    let successor = attach_volume(&cluster, "work --socket s").await;
    expect_chunk(&successor.connect_client().await, 0, 1).await;
}

#[tokio::test]
async fn attachment_is_handed_over_to_the_agent_and_back() {
    let cluster = start_cluster(1, "").await;
    let mut source = attach_volume(&cluster, "work --socket s").await;
    let mut agent = Agent::start(&cluster, &[]).await;
    let conflict = r#"{"incoming": true, "force": true}"#;
    expect_error(
        agent.send_request(Method::PUT, "/work", conflict).await,
        "invalid_argument",
        "incoming",
    );
    let body = json!({ "socket": agent.directory.join("work"), "incoming": true }).to_string();
    let (status, report) = agent.send_request(Method::PUT, "/work", &body).await;
    assert_eq!(status, StatusCode::OK, "{report}");
    agent.restart().await;
    assert_eq!(agent.send_request(Method::PUT, "/work", &body).await.1, report);
    write_chunk(&source.connect_client().await, 0, 1).await;
    write_chunk(&connect_to_report(&report).await, 1, 2).await;
    assert!(source.process.wait_for_exit().await.success());

    let successor = attach_volume(&cluster, "work --socket s --incoming").await;
    let client = successor.connect_client().await;
    write_chunk(&client, 2, 3).await;
    for index in 0..3 {
        expect_chunk(&client, index, index as u8 + 1).await;
    }
    wait_until("the agent has no attachment", async || {
        agent.send_request(Method::GET, "", "").await.1["items"] == json!([])
    })
    .await;
    agent.expect_detach("/work").await;
}

#[tokio::test]
async fn put_without_incoming_joins_an_incoming_attachment_only_after_its_handover() {
    let cluster = start_cluster(1, "").await;
    let _source = attach_volume(&cluster, "work --socket s").await;
    let agent = Agent::start(&cluster, &[]).await;
    let put_with_field = async |field: &str| {
        let body = json!({ "socket": agent.directory.join("work"), field: true }).to_string();
        agent.send_request(Method::PUT, "/work", &body).await
    };
    let (status, report) = put_with_field("incoming").await;
    assert_eq!(status, StatusCode::OK, "{report}");
    expect_error(agent.put_socket("work").await, "already_exists", "incoming");
    expect_error(put_with_field("force").await, "already_exists", "incoming");
    write_chunk(&connect_to_report(&report).await, 0, 1).await;
    assert_eq!(agent.put_socket("work").await, (StatusCode::OK, report));
}

#[tokio::test]
async fn invalid_requests_have_typed_errors_and_leave_no_attachment() {
    let cluster = start_cluster(1, "").await;
    for name in ["held", "other"] {
        cluster.create_volume(name, VOLUME_BYTES).await;
    }
    let _holder = attach_volume(&cluster, "held --socket s").await;
    let agent = Agent::start(&cluster, &[]).await;
    let client = agent.attach_and_connect("work").await;
    let format_body = |name: &str| json!({ "socket": agent.directory.join(name) }).to_string();
    for (path, body, code, expected_text) in [
        ("/missing", format_body("a"), "not_found", "missing"),
        ("/work@missing", format_body("a"), "not_found", "work@missing"),
        ("/held", format_body("a"), "in_use", "is attached by"),
        ("/work", format_body("a"), "already_exists", "another request"),
        ("/other", format_body("work"), "in_use", "belongs to attachment work"),
        ("/other", format_body("api"), "in_use", "cannot listen"),
        ("/other", format_body("missing/a"), "invalid_argument", "missing/a"),
        ("/other", format_body(&"a".repeat(200)), "invalid_argument", "cannot listen"),
        ("/other", format_body("a\0b"), "invalid_argument", "NUL"),
        ("/other", r#"{"socket": "a"}"#.into(), "invalid_argument", "absolute"),
        ("/other", r#"{"sockett": "/a"}"#.into(), "invalid_argument", "sockett"),
        ("/other", r#"{"device": "nbd0"}"#.into(), "invalid_argument", "nbd0"),
        ("/other", "{".into(), "invalid_argument", "body"),
        ("/other?force=true", format_body("a"), "invalid_argument", "force"),
        ("/a%20b", format_body("a"), "invalid_argument", "a b"),
        ("/a/b", format_body("a"), "not_found", "unknown path"),
    ] {
        expect_error(agent.send_request(Method::PUT, path, &body).await, code, expected_text);
    }
    assert_eq!(agent.get_gauge("attachments").await, 1);
    cluster.run_cli("host serve --listen a --memory-limit 1M").await.expect_failure("minimum");
    cluster.run_cli("host serve --listen api").await.expect_failure("another agent");
    write_chunk(&client, 0, 1).await;
}

#[tokio::test]
async fn export_record_must_be_a_small_regular_file() {
    let cluster = start_cluster(1, "").await;
    let agent = Agent::start(&cluster, &[]).await;
    for script in [
        "ln -s link-target work.export",
        "ln -s /dev/zero work.export",
        "mkfifo work.export",
        "truncate -s 1T work.export",
    ] {
        let mut command = Command::new("sh");
        command.args(["-c", script]).current_dir(&agent.directory);
        run_command(command).await.expect_success();
        expect_error(agent.put_socket("work").await, "invalid_argument", "not a regular file");
        assert!(!agent.directory.join("link-target").exists());
        std::fs::remove_file(agent.directory.join("work.export")).unwrap();
    }
    write_chunk(&agent.attach_and_connect("work").await, 0, 1).await;
}
