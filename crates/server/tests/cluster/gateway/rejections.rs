//! A gateway whose servers have been restarted on another bucket.

use std::sync::Arc;

use futures::FutureExt;
use snapdisk_attach::GatewayError;
use snapdisk_emulator::MemoryStore;

use super::handover::Host;
use crate::harness::{Cluster, create_block, run_long_scenario};
use crate::isolation::measure_seconds;

/// Returns the previous bucket.
async fn restart_on_bucket(cluster: &mut Cluster, bucket: Arc<MemoryStore>) -> Arc<MemoryStore> {
    cluster.kill_node(0);
    let previous = std::mem::replace(&mut cluster.objects, bucket);
    cluster.nodes[0] = cluster.start_node(0).await;
    previous
}

#[test]
fn requests_fail_after_five_minutes_of_rejections() {
    run_long_scenario(
        |_| {},
        async |cluster| {
            let host = Host::attach_source(cluster).await;
            restart_on_bucket(cluster, Arc::new(MemoryStore::new())).await;
            let write = async { host.client.write(0, create_block(2)).await.unwrap_err() };
            let seconds = measure_seconds(cluster, write).await;
            assert!((290.0..310.0).contains(&seconds), "{seconds} s");
            let error = host.gateway.wait_until_failed().await;
            assert!(matches!(error, GatewayError::RejectionTimeout { .. }), "{error}");
            assert!(!error.is_final(), "the retained writes would be deleted");
        },
    );
}

/// A limit: the gateway sees the same in a partition from its own servers, beside those of a clone.
#[test]
#[should_panic(expected = "the write still waits")]
fn requests_fail_although_no_server_has_the_address_of_the_last_owner() {
    crate::harness::run_cluster(2, async |cluster| {
        let host = Host::attach_source(cluster).await;
        (0..2).for_each(|index| cluster.kill_node(index));
        cluster.objects = Arc::new(MemoryStore::new());
        cluster.nodes[1] = cluster.start_node(1).await;
        let write = host.client.write(0, create_block(2));
        cluster.sleep(600.0).await;
        write.now_or_never().expect("the write still waits").unwrap_err();
    });
}

#[test]
fn gateway_outlasts_rejections_while_it_is_idle_and_an_outage_that_follows_them() {
    for (rejection_seconds, is_idle) in [(240.0, false), (900.0, true)] {
        run_long_scenario(
            |_| {},
            async |cluster| {
                let host = Host::attach_source(cluster).await;
                let bucket = restart_on_bucket(cluster, Arc::new(MemoryStore::new())).await;
                let start_write = || host.client.write(0, create_block(2));
                let write = (!is_idle).then(start_write);
                cluster.sleep(rejection_seconds).await;
                cluster.kill_node(0);
                cluster.sleep(60.0).await;
                let write = write.unwrap_or_else(start_write);
                cluster.sleep(600.0).await;
                assert_eq!(host.gateway.wait_until_failed().now_or_never(), None);
                restart_on_bucket(cluster, bucket).await;
                write.await.unwrap();
            },
        );
    }
}

/// The handover's call replaces the search for an owner.
#[test]
fn first_write_of_a_rejected_incoming_gateway_fails() {
    run_long_scenario(
        |_| {},
        async |cluster| {
            let _source = Host::attach_source(cluster).await;
            let incoming = Host::attach_incoming(cluster, "incoming").await;
            restart_on_bucket(cluster, Arc::new(MemoryStore::new())).await;
            let write = incoming.client.write(0, create_block(2));
            cluster.sleep(400.0).await;
            write.now_or_never().expect("the first write still waits").unwrap_err();
        },
    );
}
