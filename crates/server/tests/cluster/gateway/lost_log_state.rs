//! A gateway names its cluster by a log, whose state the store can lose.

use std::time::Duration;

use snapdisk_format::keys::get_log_state_key;
use snapdisk_store::StoreBackend;

use super::handover::Host;
use crate::harness::run_cluster;

#[test]
fn gateway_is_accepted_after_the_loss_of_its_last_owners_log_state() {
    run_cluster(1, async |cluster| {
        let host = Host::attach_source(cluster).await;
        let log = cluster.read_manifest("v0").await.owner.unwrap().log;
        host.process.pause();
        // The second restart clears the server's list of known logs.
        for _ in 0..2 {
            cluster.kill_node(0);
            cluster.nodes[0] = cluster.start_node(0).await;
            cluster.sleep(120.0).await;
        }
        cluster.objects.delete(&[get_log_state_key(log)]).await.unwrap();
        host.process.resume();
        let read = cluster.runtime.timeout(Duration::from_secs(60), host.expect_block(0, 1));
        read.await.expect("the server refuses the gateway");
    });
}
