//! An agent's attachment that has failed with retained writes.

use std::fs;
use std::path::PathBuf;

use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use super::{Agent, connect_to_report, expect_error};
use crate::attach::socket::{attach_volume, expect_chunk, write_chunk};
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

/// Leaves an ended state for socket `work`, and value 2 in chunk 0 only in the state for socket `other`.
async fn fail_on_two_sockets(cluster: &mut Cluster) -> Agent {
    let agent = fail_after_write(cluster).await;
    let client = connect_to_report(&put_with_socket(&agent, "other", true).await.1).await;
    write_chunk(&client, 0, 2).await;
    cluster.servers[0].process.kill();
    client.flush().await.unwrap_err();
    agent.wait_for_state("work", "failed").await;
    cluster.servers[0].restart().await;
    agent
}

async fn expect_resume_only_on_the_other_socket(agent: &Agent) {
    expect_error(put_with_socket(agent, "work", false).await, "already_exists", "retained writes");
    let report = put_with_socket(agent, "other", false).await.1;
    expect_chunk(&connect_to_report(&report).await, 0, 2).await;
}

#[tokio::test]
async fn put_with_the_socket_of_an_earlier_failure_does_not_skip_the_retained_writes() {
    let mut cluster = start_cluster(1, "").await;
    expect_resume_only_on_the_other_socket(&fail_on_two_sockets(&mut cluster).await).await;
}

#[tokio::test]
async fn refused_forced_put_does_not_let_its_socket_skip_the_retained_writes() {
    let mut cluster = start_cluster(1, "").await;
    let agent = fail_on_two_sockets(&mut cluster).await;
    fs::write(agent.directory.join("work"), "").unwrap();
    expect_error(put_with_socket(&agent, "work", true).await, "in_use", "cannot listen");
    fs::remove_file(agent.directory.join("work")).unwrap();
    expect_resume_only_on_the_other_socket(&agent).await;
}

#[tokio::test]
async fn restart_during_a_forced_put_does_not_resume_the_state_of_an_earlier_failure() {
    let mut cluster = start_cluster(1, "").await;
    let mut agent = fail_on_two_sockets(&mut cluster).await;
    cluster.servers[0].process.kill();
    tokio::select! {
        response = put_with_socket(&agent, "work", true) => panic!("{response:?}"),
        _ = agent.wait_for_state("work", "attaching") => {}
    }
    agent.restart().await;
    assert_eq!(agent.send_request(Method::GET, "/work", "").await.1["state"], "failed");
    cluster.servers[0].restart().await;
    expect_resume_only_on_the_other_socket(&agent).await;
}

#[tokio::test]
async fn restart_resumes_the_socket_of_a_forced_put_that_has_succeeded() {
    let mut cluster = start_cluster(1, "").await;
    let mut agent = fail_after_write(&mut cluster).await;
    let report = put_with_socket(&agent, "other", true).await.1;
    agent.restart().await;
    assert_eq!(agent.wait_for_state("work", "running").await["uri"], report["uri"]);
    expect_chunk(&connect_to_report(&report).await, 0, 1).await;
}

#[tokio::test]
async fn put_with_another_socket_does_not_skip_the_writes_of_an_adopted_state() {
    let mut cluster = start_cluster(1, "").await;
    attach_volume(&cluster, "work --socket work").await.process.kill();
    let agent = fail_after_write(&mut cluster).await;
    let response = put_with_socket(&agent, "other", false).await;
    expect_error(response, "already_exists", "retained writes");
    expect_chunk(&agent.attach_and_connect("work").await, 0, 1).await;
}

/// Removes `names` from each of the agent's saved JSON objects that has the first of them.
fn remove_saved_fields(agent: &Agent, names: [&str; 2]) {
    let list_paths = |path: PathBuf| fs::read_dir(path).unwrap().map(|it| it.unwrap().path());
    let mut changed_count = 0;
    for path in list_paths(agent.directory.join("state")).flat_map(list_paths) {
        if path.extension().is_some()
            && let Ok(Value::Object(mut fields)) = serde_json::from_slice(&fs::read(&path).unwrap())
            && fields.remove(names[0]).is_some()
        {
            fields.remove(names[1]);
            fs::write(path, Value::Object(fields).to_string()).unwrap();
            changed_count += 1;
        }
    }
    assert_eq!(changed_count, 1);
}

#[tokio::test]
async fn put_with_another_socket_does_not_skip_the_writes_of_a_state_of_format_4() {
    let mut cluster = start_cluster(1, "").await;
    let agent = fail_after_write(&mut cluster).await;
    remove_saved_fields(&agent, ["is_agent_known", "agent"]);
    let response = put_with_socket(&agent, "other", false).await;
    expect_error(response, "already_exists", "retained writes");
    expect_chunk(&agent.attach_and_connect("work").await, 0, 1).await;
}

#[tokio::test]
#[should_panic(expected = "the state of the earlier socket remains")]
async fn forced_put_with_another_socket_removes_the_earlier_state() {
    let mut cluster = start_cluster(1, "").await;
    let agent = fail_after_write(&mut cluster).await;
    assert_eq!(put_with_socket(&agent, "other", true).await.0, StatusCode::OK);
    agent.expect_detach("/work").await;
    let entries = cluster.run_cli_json("host list").await;
    assert_eq!(entries, json!([]), "the state of the earlier socket remains");
}

#[tokio::test]
#[should_panic(expected = "the restart has resumed a failed attachment")]
async fn failed_attachment_of_an_agent_of_format_4_is_not_resumed() {
    let mut cluster = start_cluster(1, "").await;
    let mut agent = fail_after_write(&mut cluster).await;
    agent.process.kill();
    // An agent of format version 4 saves neither field.
    remove_saved_fields(&agent, ["failure", "has_ended_cleanly"]);
    agent.restart().await;
    let get_state = async || agent.send_request(Method::GET, "/work", "").await.1["state"].clone();
    wait_until("the resume has ended", async || get_state().await != "resuming").await;
    assert_ne!(get_state().await, "running", "the restart has resumed a failed attachment");
}
