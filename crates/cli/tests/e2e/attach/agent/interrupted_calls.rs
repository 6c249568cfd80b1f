//! The outcome of a call or a handover that the agent's kill overlaps.

use std::fs;

use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use super::{Agent, expect_error};
use crate::attach::socket::{attach_volume, expect_chunk, write_chunk};
use crate::attach::start_cluster;
use crate::harness::{Cluster, wait_until};

/// The store must keep the detach of `work` from completing.
async fn kill_during_delete(agent: &mut Agent) {
    tokio::select! {
        response = agent.send_request(Method::DELETE, "/work", "") => panic!("{response:?}"),
        _ = agent.wait_for_state("work", "detaching") => {}
    }
    agent.process.kill();
}

/// Returns once the store has applied a PUT of the manifest without an answer.
async fn wait_for_lost_response(cluster: &Cluster) {
    wait_until("a PUT has failed", async || {
        let metrics = cluster.servers[0].get_metrics().await;
        let name = r#"snapdisk_store_errors_total{operation="PUT"} "#;
        metrics.lines().any(|line| line.strip_prefix(name).is_some_and(|count| count != "0"))
    })
    .await;
}

async fn lose_manifest_responses(cluster: &Cluster) {
    let faults = json!({ "lost_response_probability": 1.0, "operations": ["PUT"], "key_substring": "/manifest" });
    cluster.set_store_faults(faults).await;
}

/// The next PUT of the manifest of `work` is then that of an attach, and not that of an acquisition.
async fn start_agent_with_owned_volume(cluster: &Cluster) -> Agent {
    let agent = Agent::start(cluster, &[]).await;
    agent.attach_and_connect("work").await;
    agent.expect_detach("/work").await;
    agent
}

async fn restart_and_expect_no_attachment(cluster: &Cluster, agent: &mut Agent) {
    cluster.set_store_faults(json!({})).await;
    agent.restart().await;
    wait_until("the attachment has ended or runs", async || {
        let items = agent.send_request(Method::GET, "", "").await.1["items"].clone();
        items[0].is_null() || items[0]["state"] == "failed" || items[0]["state"] == "running"
    })
    .await;
    assert_eq!(agent.send_request(Method::GET, "", "").await.1["items"], json!([]));
    assert_eq!(cluster.run_cli_json("host list").await, json!([]));
    assert_eq!(cluster.run_cli_json("volume show work").await["attachment"], json!(null));
}

#[tokio::test]
async fn delete_fails_after_a_restart_if_its_writes_were_lost() {
    let mut cluster = start_cluster(1, "").await;
    let mut agent = Agent::start(&cluster, &[]).await;
    let client = agent.attach_and_connect("work").await;
    write_chunk(&client, 0, 1).await;
    cluster.set_store_faults(json!({ "is_unavailable": true })).await;
    kill_during_delete(&mut agent).await;
    cluster.servers[0].process.kill();
    cluster.set_store_faults(json!({})).await;
    cluster.servers[0].restart().await;
    cluster.run_cli("detach work --force").await.expect_success();

    for _ in 0..2 {
        agent.restart().await;
        let response = agent.send_request(Method::DELETE, "/work", "").await;
        assert!(!response.0.is_success(), "the DELETE has confirmed a lost write");
        expect_error(response, "failed_precondition", "may not be saved");
    }
    expect_chunk(&attach_volume(&cluster, "work --socket s").await.connect_client().await, 0, 0)
        .await;
}

#[tokio::test]
async fn restart_completes_a_delete_whose_answer_was_lost() {
    let cluster = start_cluster(1, "").await;
    let mut agent = Agent::start(&cluster, &[]).await;
    write_chunk(&agent.attach_and_connect("work").await, 0, 1).await;
    lose_manifest_responses(&cluster).await;
    tokio::select! {
        response = agent.send_request(Method::DELETE, "/work", "") => panic!("{response:?}"),
        () = wait_for_lost_response(&cluster) => {}
    }
    agent.process.kill();
    restart_and_expect_no_attachment(&cluster, &mut agent).await;
}

#[tokio::test]
async fn restart_completes_the_delete_of_an_unfinished_put() {
    let cluster = start_cluster(1, "").await;
    let mut agent = start_agent_with_owned_volume(&cluster).await;
    lose_manifest_responses(&cluster).await;
    tokio::select! {
        response = agent.put_socket("work") => panic!("{response:?}"),
        () = wait_for_lost_response(&cluster) => {}
    }
    kill_during_delete(&mut agent).await;
    complete_pending_attach(&cluster).await;
    restart_and_expect_no_attachment(&cluster, &mut agent).await;
}

/// Kills the agent once the store has the attachment that its PUT of `work` with `body` has requested.
async fn kill_during_put(cluster: &Cluster, agent: &mut Agent, body: &Value) {
    lose_manifest_responses(cluster).await;
    let body = body.to_string();
    tokio::select! {
        response = agent.send_request(Method::PUT, "/work", &body) => panic!("{response:?}"),
        () = wait_for_lost_response(cluster) => {}
    }
    agent.process.kill();
    complete_pending_attach(cluster).await;
}

async fn complete_pending_attach(cluster: &Cluster) {
    cluster.set_store_faults(json!({})).await;
    wait_until("the owner has the attachment", async || {
        cluster.run_cli_json("volume show work").await["attachment"]["gateway"].is_object()
    })
    .await;
}

#[tokio::test]
async fn kill_during_a_put_keeps_the_export_name() {
    let cluster = start_cluster(1, "").await;
    let mut agent = Agent::start(&cluster, &[]).await;
    let (_, first_report) = agent.put_socket("work").await;
    agent.expect_detach("/work").await;
    let body = json!({ "socket": agent.directory.join("work") });
    kill_during_put(&cluster, &mut agent, &body).await;
    agent.restart().await;
    assert_eq!(agent.put_socket("work").await, (StatusCode::OK, first_report));
}

#[tokio::test]
async fn delete_ends_the_attachment_of_a_put_that_has_timed_out() {
    let cluster = start_cluster(1, "").await;
    let agent = start_agent_with_owned_volume(&cluster).await;
    let faults =
        json!({ "is_unavailable": true, "operations": ["PUT"], "key_substring": "/manifest" });
    cluster.set_store_faults(faults).await;
    expect_error(agent.put_socket("work").await, "unavailable", "work");
    complete_pending_attach(&cluster).await;
    agent.expect_detach("/work").await;
    assert_eq!(cluster.run_cli_json("volume show work").await["attachment"], json!(null));
}

#[tokio::test]
async fn restart_does_not_repeat_a_forced_put() {
    let cluster = start_cluster(1, "").await;
    let mut agent = start_agent_with_owned_volume(&cluster).await;
    let body = json!({ "socket": agent.directory.join("work"), "force": true });
    kill_during_put(&cluster, &mut agent, &body).await;
    let arguments = "work --socket s --force --state-dir other-state --record-dir other-records";
    let other_host = attach_volume(&cluster, arguments).await;
    let client = other_host.connect_client().await;
    agent.restart().await;
    wait_until("the restart has ended", async || {
        let state = &agent.send_request(Method::GET, "/work", "").await.1["state"];
        assert_ne!(state, "running", "the restart has repeated the PUT");
        state.is_null()
    })
    .await;
    write_chunk(&client, 0, 1).await;
}

#[tokio::test]
async fn restart_does_not_repeat_a_fork() {
    let mut cluster = start_cluster(1, "").await;
    cluster.run_cli("snapshot create work@s").await.expect_success();
    let mut agent = Agent::start(&cluster, &[]).await;
    let body = json!({ "socket": agent.directory.join("fork"), "fork_of": "work@s" }).to_string();
    cluster.servers[0].process.pause();
    tokio::select! {
        response = agent.send_request(Method::PUT, "/fork", &body) => panic!("{response:?}"),
        _ = agent.wait_for_state("fork", "attaching") => {}
    }
    agent.process.kill();
    cluster.servers[0].process.resume();
    restart_and_expect_no_attachment(&cluster, &mut agent).await;
    cluster.run_cli("volume show fork").await.expect_failure("does not exist");
}

#[tokio::test]
async fn restart_removes_the_state_directory_of_a_put_that_had_found_no_server() {
    let mut cluster = start_cluster(1, "").await;
    let mut agent = Agent::start(&cluster, &[]).await;
    let state_root = agent.directory.join("state");
    let list_state_directories = || -> Vec<_> {
        let entries = fs::read_dir(&state_root).unwrap().map(Result::unwrap);
        let entries =
            entries.filter(|it| it.file_name().to_string_lossy().starts_with("attachment-"));
        entries.map(|entry| entry.path()).collect()
    };
    cluster.servers[0].process.pause();
    let is_created = async || !list_state_directories().is_empty();
    tokio::select! {
        response = agent.put_socket("work") => panic!("{response:?}"),
        _ = wait_until("the state directory exists", is_created) => {}
    }
    agent.process.kill();
    assert!(!list_state_directories()[0].join("record.json").exists());
    cluster.servers[0].process.resume();
    agent.restart().await;
    agent.attach_and_connect("work").await;
    agent.expect_detach("/work").await;
    assert_eq!(list_state_directories().len(), 0, "a state directory remains");
}

#[tokio::test]
async fn restart_forgets_an_attachment_that_was_handed_over() {
    let cluster = start_cluster(1, "").await;
    let mut agent = Agent::start(&cluster, &[]).await;
    write_chunk(&agent.attach_and_connect("work").await, 0, 1).await;
    agent.process.kill();
    let mut incoming = attach_volume(&cluster, "work --socket s --incoming").await;
    let client = incoming.connect_client().await;
    write_chunk(&client, 1, 2).await;
    expect_chunk(&client, 0, 1).await;
    assert!(incoming.process.terminate().await.success());
    restart_and_expect_no_attachment(&cluster, &mut agent).await;
}
