//! An agent's attachment that has failed with retained writes.

use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use super::{Agent, connect_to_report, expect_error};
use crate::attach::socket::{expect_chunk, write_chunk};
use crate::attach::start_cluster;
use crate::harness::{Cluster, wait_until};

/// Leaves value 1 in chunk 0, in the state of the failed attachment `work` and nowhere else.
async fn fail_after_write(cluster: &mut Cluster) -> Agent {
    let agent = Agent::start(cluster, &["--stall-timeout", "10s"]).await;
    let client = agent.attach_and_connect("work").await;
    write_chunk(&client, 0, 1).await;
    cluster.servers[0].process.kill();
    client.flush().await.unwrap_err();
    agent.wait_for_state("work", "failed").await;
    cluster.servers[0].restart().await;
    agent
}

#[tokio::test]
async fn only_a_put_resumes_a_failed_attachment() {
    let mut cluster = start_cluster(1, "").await;
    let mut agent = fail_after_write(&mut cluster).await;
    let expected = agent.send_request(Method::GET, "/work", "").await;
    cluster.run_cli("reload").await.expect_success();
    assert_eq!(agent.send_request(Method::GET, "/work", "").await, expected);
    agent.restart().await;
    assert_eq!(agent.send_request(Method::GET, "/work", "").await, expected);
    expect_chunk(&agent.attach_and_connect("work").await, 0, 1).await;
    agent.restart().await;
    agent.wait_for_state("work", "running").await;
}

async fn put_with_socket(agent: &Agent, socket: &str, is_forced: bool) -> (StatusCode, Value) {
    let body = json!({ "socket": agent.directory.join(socket), "force": is_forced });
    agent.send_request(Method::PUT, "/work", &body.to_string()).await
}

#[tokio::test]
async fn put_with_another_socket_does_not_skip_the_retained_writes() {
    let mut cluster = start_cluster(1, "attachment_timeout = '2s'").await;
    let agent = fail_after_write(&mut cluster).await;
    wait_until("the attachment has expired", async || {
        cluster.run_cli_json("volume show work").await["attachment"].is_null()
    })
    .await;
    expect_error(
        put_with_socket(&agent, "other", false).await,
        "already_exists",
        "retained writes",
    );
    let report = put_with_socket(&agent, "other", true).await.1;
    expect_chunk(&connect_to_report(&report).await, 0, 1).await;
}

#[tokio::test]
async fn forced_delete_discards_the_retained_writes_after_a_refused_put() {
    let mut cluster = start_cluster(1, "").await;
    let agent = fail_after_write(&mut cluster).await;
    expect_error(put_with_socket(&agent, "missing/a", true).await, "invalid_argument", "missing/a");
    agent.expect_detach("/work?force=true").await;
    let report = put_with_socket(&agent, "work", true).await.1;
    expect_chunk(&connect_to_report(&report).await, 0, 0).await;
}

#[tokio::test]
async fn put_with_the_socket_of_an_earlier_failure_does_not_skip_the_retained_writes() {
    let mut cluster = start_cluster(1, "").await;
    let agent = fail_after_write(&mut cluster).await;
    let client = connect_to_report(&put_with_socket(&agent, "other", true).await.1).await;
    write_chunk(&client, 0, 2).await;
    cluster.servers[0].process.kill();
    client.flush().await.unwrap_err();
    agent.wait_for_state("work", "failed").await;
    cluster.servers[0].restart().await;
    expect_error(put_with_socket(&agent, "work", false).await, "already_exists", "retained writes");
    let report = put_with_socket(&agent, "other", false).await.1;
    expect_chunk(&connect_to_report(&report).await, 0, 2).await;
}
