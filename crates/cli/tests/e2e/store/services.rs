//! A server on a store that fails or limits requests as hosted services do.

use serde_json::json;
use snapdisk_format::envelope::Record;
use snapdisk_format::log::LogState;

use crate::bucket_copies::read_objects;
use crate::harness::{Cluster, run_qemu_io, wait_until};

#[tokio::test]
async fn lease_is_renewed_less_than_once_a_second_only_if_the_store_limits_writes_to_a_key() {
    // A prefix that is longer than every key makes each key its own prefix.
    let key_limit = json!({ "max_prefix_writes_per_second": 1, "prefix_length": 1000 });
    for (faults, expected_lease_milliseconds) in [(json!({}), 1500), (key_limit, 3600)] {
        let mut cluster = Cluster::start(0).await;
        cluster.set_store_faults(faults).await;
        cluster.add_server().await;
        let (key, object) = read_objects(&cluster, "logs/").await.pop().unwrap();
        let state = LogState::decode(&key, &object.bytes).unwrap();
        assert_eq!(state.lease_milliseconds, expected_lease_milliseconds);
        let uri = cluster.create_volume("work", 1 << 20).await.uri;
        run_qemu_io(&uri, &["write -P 1 0 4k", "flush", "read -P 1 0 4k"]).await.expect_success();
    }
}

#[tokio::test]
async fn server_that_starts_in_an_outage_reports_the_error_and_waits() {
    let mut cluster = Cluster::start(1).await;
    assert!(cluster.servers[0].process.terminate().await.success());
    cluster.set_store_faults(json!({ "is_unavailable": true })).await;
    let process = &mut cluster.servers[0].process;
    process.respawn();
    wait_until("the server reports the outage", async || {
        let is_report = |line: &str| line.contains("waiting for the store") && line.contains("500");
        process.read_stderr().lines().any(is_report)
    })
    .await;
    cluster.set_store_faults(json!({})).await;
    cluster.servers[0].wait_until_ready().await;
}
