//! A failure or a stall of one attachment does not affect the others.

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use reqwest::Method;
use serde_json::json;
use snapdisk_nbd::Client;

use super::{Agent, connect_to_report, expect_error};
use crate::attach::socket::{attach_volume, expect_chunk, write_chunk};
use crate::attach::{VOLUME_BYTES, start_cluster};
use crate::harness::{Cluster, wait_until};

/// Makes the uploads of the volume `name` fail.
async fn create_stalled_volume(cluster: &Cluster, agent: &Agent, name: &str) -> Client {
    let id = cluster.create_volume(name, VOLUME_BYTES).await.id;
    let client = agent.attach_and_connect(name).await;
    cluster.set_store_faults(json!({ "is_unavailable": true, "key_substring": id })).await;
    client
}

/// Returns the count of the MiB that it has written, at most `count`. They do not compress.
async fn write_mebibytes(client: &Client, count: u64) -> usize {
    let write = |index: u64| {
        let words = (index << 17..(index + 1) << 17).map(u64::to_le_bytes);
        let data = words.flat_map(|it| xxhash_rust::xxh3::xxh3_64(&it).to_le_bytes());
        client.write(index << 20, data.collect())
    };
    let results = stream::iter(0..count).map(write).buffered(4);
    results.take_while(|result| std::future::ready(result.is_ok())).count().await
}

async fn wait_until_stalled(agent: &Agent, name: &str) {
    wait_until("a request is stalled", async || {
        let info = agent.wait_for_state(name, "running").await;
        info["statistics"]["current_stall_duration"]["secs"].as_u64() > Some(1)
    })
    .await;
}

#[tokio::test]
async fn attachments_stop_and_fail_independently() {
    let cluster = start_cluster(1, "").await;
    for name in ["stopped", "fenced"] {
        cluster.create_volume(name, VOLUME_BYTES).await;
    }
    let agent = Agent::start(&cluster, &[]).await;
    let clients =
        join_all(["stopped", "fenced", "work"].map(|it| agent.attach_and_connect(it))).await;
    write_chunk(&clients[0], 0, 1).await;
    write_chunk(&clients[2], 0, 2).await;

    agent.expect_detach("/stopped").await;
    cluster.run_cli("detach fenced --force").await.expect_success();
    let info = agent.wait_for_state("fenced", "failed").await;
    assert!(info["error"]["message"].as_str().unwrap().contains("was ended by"), "{info}");
    assert_eq!(agent.get_gauge("failed_attachments").await, 1);
    let response = agent.send_request(Method::DELETE, "/fenced", "").await;
    expect_error(response, "failed_precondition", "force=true");
    agent.expect_detach("/fenced?force=true").await;
    assert_eq!(agent.get_gauge("attachments").await, 1);

    expect_chunk(&clients[2], 0, 2).await;
    let successor = attach_volume(&cluster, "stopped --socket s").await;
    expect_chunk(&successor.connect_client().await, 0, 1).await;
}

#[tokio::test]
async fn stalled_volume_leaves_memory_and_the_api_to_the_others() {
    const LIMIT_BYTES: u64 = 32 << 20;
    let cluster = start_cluster(1, "").await;
    let arguments = ["--memory-limit", "32MiB", "--api-timeout", "10s"];
    let mut agent = Agent::start(&cluster, &arguments).await;
    let stalled = create_stalled_volume(&cluster, &agent, "stalled").await;
    let mut stalled_writes = write_mebibytes(&stalled, 100).boxed_local();
    tokio::select! {
        _ = &mut stalled_writes => panic!("the writes have exceeded the memory limit"),
        () = wait_until_stalled(&agent, "stalled") => {}
    }
    let used_bytes = agent.get_gauge("memory_used_bytes").await;
    assert!((LIMIT_BYTES / 4..=LIMIT_BYTES / 2).contains(&used_bytes), "{used_bytes}");

    let client = agent.attach_and_connect("work").await;
    assert_eq!(write_mebibytes(&client, 100).await, 100);
    assert_eq!(client.read(0, 32 << 20).await.unwrap().len(), 32 << 20);
    write_chunk(&client, 0, 1).await;
    cluster.run_cli("reload").await.expect_failure("their connections: stalled");
    expect_chunk(&client, 0, 1).await;
    let response = agent.send_request(Method::DELETE, "/stalled", "").await;
    expect_error(response, "unavailable", "continues");

    agent.restart().await;
    let info = agent.wait_for_state("work", "running").await;
    expect_chunk(&connect_to_report(&info).await, 0, 1).await;
    agent.expect_detach("/work").await;
    agent.wait_for_state("stalled", "detaching").await;
    cluster.set_store_faults(json!({})).await;
    wait_until("the detach is complete", async || agent.get_gauge("attachments").await == 0).await;
    let data = agent.attach_and_connect("stalled").await.read(4 << 20, 8).await.unwrap();
    assert_eq!(*data, xxhash_rust::xxh3::xxh3_64(&(4_u64 << 17).to_le_bytes()).to_le_bytes());
}

#[tokio::test]
async fn forced_delete_frees_a_stalled_attachment() {
    let cluster = start_cluster(1, "").await;
    let agent = Agent::start(&cluster, &[]).await;
    let stalled = create_stalled_volume(&cluster, &agent, "stalled").await;
    assert_eq!(write_mebibytes(&stalled, 40).await, 40);
    agent.expect_detach("/stalled?force=true").await;
    wait_until("the memory is free", async || agent.get_gauge("memory_used_bytes").await == 0)
        .await;
    let entries = cluster.run_cli_json("host list").await;
    assert!(entries.as_array().unwrap().iter().all(|it| it["state"] == "lost"), "{entries}");
}
