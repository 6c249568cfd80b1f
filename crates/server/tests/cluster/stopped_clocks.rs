//! Abandoned writes whose delay is a pause that stops a server's clock, and its network stack.

use crate::harness::*;

/// Server 0 owns the volume. The client abandons a write to server `paused_index`, which its kernel
/// retransmits a second after the pause. Returns whether that write replaces a later one.
async fn is_abandoned_write_applied(cluster: &Cluster, paused_index: usize) -> bool {
    let second = cluster.connect_new_volumes(0, 1).await.remove(0);
    let first = cluster.connect(paused_index, "v0").await;
    cluster.sleep(3.0).await;
    let process = &cluster.nodes[paused_index].process;
    process.pause_and_stop_clock();
    cluster.sleep(3.0).await;
    let later_write = second.write(0, create_block(2));
    cluster.sleep(1.0).await;
    process.resume();
    later_write.await.unwrap();
    second.flush().await.unwrap();
    cluster.sleep(1.0).await;
    first.write(0, create_block(1)).await.ok();
    second.read(0, BLOCK_BYTES).await.unwrap() != create_block(2)
}

#[test]
fn age_of_a_write_includes_a_pause_that_stops_its_forwarders_clock() {
    run_cluster(2, async |cluster| assert!(!is_abandoned_write_applied(cluster, 1).await));
}

/// A known issue: no other clock shows the pause.
#[test]
#[should_panic(expected = "an abandoned write replaced a saved one")]
fn age_of_a_write_includes_a_pause_that_stops_the_only_servers_clock() {
    run_cluster(1, async |cluster| {
        let is_applied = is_abandoned_write_applied(cluster, 0).await;
        assert!(!is_applied, "an abandoned write replaced a saved one");
    });
}
