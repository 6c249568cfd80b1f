//! Temporary volumes and snapshots of a killed import or export.

use std::time::Duration;

use snapdisk_api::{
    CreateSnapshotRequest, CreateVolumeRequest, RequestId, format_export_snapshot_name,
    format_import_name,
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
        let [killed, running, manual] = ["killed", "running", "manual"].map(format_import_name);
        for (name, is_temporary) in
            [("v0", false), (&manual, false), (&killed, true), (&running, true)]
        {
            let request = CreateVolumeRequest {
                name: name.into(),
                size_bytes: VOLUME_BYTES,
                ..Default::default()
            };
            let call = async move |server: Server| {
                server.volumes.create_volume_with(RequestId(0), request, is_temporary).await
            };
            cluster.nodes[0].call(call).await.unwrap();
        }
        let _import = cluster.connect(0, &running).await;
        let [temporary, manual_snapshot] = [1, 2].map(format_export_snapshot_name);
        for (id, name) in [(1, "export-1"), (2, &temporary), (3, &manual_snapshot)] {
            let (id, request) = (RequestId(id), CreateSnapshotRequest { name: name.into() });
            let is_temporary = name == temporary;
            let call = async move |server: Server| {
                server.volumes.create_snapshot_with(id, "v0", request, is_temporary).await
            };
            cluster.nodes[0].call(call).await.unwrap();
        }
        cluster.sleep(60.0).await;
        assert!(has_volume(cluster, &killed).await && has_snapshot(cluster, &temporary).await);

        cluster.nodes[0].process.set_wall_clock_error(2 * 3600);
        cluster.sleep(60.0).await;
        assert!(!has_volume(cluster, &killed).await && !has_snapshot(cluster, &temporary).await);
        assert!(has_volume(cluster, &running).await && has_snapshot(cluster, "export-1").await);
        assert!(
            has_volume(cluster, &manual).await && has_snapshot(cluster, &manual_snapshot).await
        );
    });
}
