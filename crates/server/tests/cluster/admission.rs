//! The number of decoded manifests is bounded.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_format::envelope::Record;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_store::{PutCondition, StoreBackend};

use crate::damaged_restore::create_snapshot;
use crate::harness::*;

#[test]
fn concurrent_handshakes_read_a_large_manifest_in_batches() {
    let scenario = async |cluster: &mut Cluster| {
        cluster.create_volume("v0").await;
        create_snapshot(cluster, "first").await;
        let mut manifest = cluster.read_manifest("v0").await;
        manifest.snapshots.resize(9_000, manifest.snapshots[0].clone());
        for snapshot in &mut manifest.snapshots[1..] {
            manifest.last_snapshot_id.0 += 1;
            (snapshot.id, snapshot.root_id) =
                (manifest.last_snapshot_id, manifest.last_snapshot_id);
        }
        let key = get_manifest_key(manifest.id);
        cluster.objects.put(&key, manifest.encode(&key), PutCondition::Always).await.unwrap();
        let export_name = get_write_back_name(&manifest);
        let _client = cluster.connect(0, &export_name).await;

        let open_export = async |_| {
            cluster.open_export(0, &export_name).await.unwrap();
            cluster.runtime.now()
        };
        let mut end_times = join_all((0..150).map(open_export)).await;
        end_times.sort();
        // Handshakes that end within half a store latency have read their manifests concurrently.
        for window in end_times.windows(100) {
            assert!(window[99] - window[0] > Duration::from_millis(25));
        }
    };
    run_seed(0, 1, 0, |_| {}, scenario);
}
