//! Temporary volumes and snapshots of a killed import or export.

use std::time::Duration;

use snapdisk_api::{
    CreateSnapshotRequest, RequestId, format_export_snapshot_name, format_import_name,
};
use snapdisk_server::{Server, ServerConfig};

use crate::harness::*;

fn collect_frequently(config: &mut ServerConfig) {
    let maintenance = &mut config.maintenance;
    maintenance.idle_requests_per_second = 100.0;
    maintenance.scan_interval = Duration::from_secs(5);
    maintenance.min_collection_interval = Duration::from_secs(5);
    maintenance.max_collection_interval = Duration::from_secs(5);
}

async fn has_volume(cluster: &Cluster, name: &str) -> bool {
    let name = name.to_owned();
    cluster.nodes[0]
        .call(async move |server: Server| server.volumes.get_volume(&name).await.is_ok())
        .await
}

async fn has_snapshot(cluster: &Cluster, name: &str) -> bool {
    let manifest = cluster.read_manifest("v0").await;
    manifest.iterate_visible_snapshots().any(|snapshot| snapshot.name == name)
}

#[test]
fn abandoned_imports_and_export_snapshots_expire_unattended() {
    run_configured_cluster(1, collect_frequently, async |cluster| {
        let [killed, running] = ["killed", "running"].map(format_import_name);
        for name in ["v0", &killed, &running] {
            cluster.create_volume(name).await;
        }
        let _import = cluster.connect(0, &running).await;
        let temporary = format_export_snapshot_name(1);
        for (id, name) in [(1, "export-1"), (2, &temporary)] {
            let (id, request) = (RequestId(id), CreateSnapshotRequest { name: name.into() });
            let call =
                async move |server: Server| server.volumes.create_snapshot(id, "v0", request).await;
            cluster.nodes[0].call(call).await.unwrap();
        }
        cluster.sleep(60.0).await;
        assert!(has_volume(cluster, &killed).await && has_snapshot(cluster, &temporary).await);

        cluster.nodes[0].process.set_wall_clock_error(2 * 3600);
        cluster.sleep(60.0).await;
        assert!(!has_volume(cluster, &killed).await && !has_snapshot(cluster, &temporary).await);
        assert!(has_volume(cluster, &running).await && has_snapshot(cluster, "export-1").await);
    });
}
