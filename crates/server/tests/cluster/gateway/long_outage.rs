//! With default settings, attachments outlast a store outage of hours.

use super::snapshot_holds::delete_snapshot;
use super::*;
use crate::damaged_restore::{create_snapshot, disable_cache, write_block};
use crate::harness::run_long_scenario;

/// Exceeds the lifetime of a snapshot's lease, and the timeout of an attachment.
const OUTAGE_SECONDS: f64 = 2.0 * 3600.0;

async fn attach_target(cluster: &Cluster, target: &str) -> (Client, Task<()>) {
    let network = cluster.network.get_host_network(GATEWAY_HOST);
    let config = GatewayConfig::new(target, vec![cluster.nodes[0].name.clone()], GATEWAY_HOST);
    let gateway = NbdGateway::attach(cluster.runtime.clone(), network, config).await.unwrap();
    let task = serve_socket(cluster, &gateway);
    let transmission = open_socket(cluster, &gateway.get_export_name()).await.unwrap();
    (Client::start(&cluster.runtime, transmission), task)
}

#[test]
fn busy_volume_and_deleted_snapshot_outlast_an_outage_of_hours() {
    run_long_scenario(disable_cache, async |cluster| {
        cluster.create_volume("v0").await;
        write_block(cluster, 1).await;
        create_snapshot(cluster, "a").await;
        let (volume, _volume_task) = attach_target(cluster, "v0").await;
        let (snapshot, _snapshot_task) = attach_target(cluster, "v0@a").await;
        delete_snapshot(cluster).await;
        volume.write(0, create_block(2)).await.unwrap();

        let node = &cluster.nodes[0];
        node.set_store_faults(FaultConfig { is_unavailable: true, ..FaultConfig::default() });
        let end_outage = async {
            cluster.sleep(OUTAGE_SECONDS).await;
            node.set_store_faults(FaultConfig::default());
            cluster.run_gc().await;
        };
        let (flush, read, ()) =
            futures::join!(volume.flush(), snapshot.read(0, BLOCK_BYTES), end_outage);
        flush.unwrap();
        assert_eq!(read.unwrap(), create_block(1));
        assert_eq!(volume.read(0, BLOCK_BYTES).await.unwrap(), create_block(2));
        assert_eq!(snapshot.read(0, BLOCK_BYTES).await.unwrap(), create_block(1));
    });
}
