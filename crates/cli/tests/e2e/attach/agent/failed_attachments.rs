//! An agent's attachment that has failed with retained writes.

use reqwest::Method;

use super::Agent;
use crate::attach::socket::{expect_chunk, write_chunk};
use crate::attach::start_cluster;
use crate::harness::Cluster;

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
