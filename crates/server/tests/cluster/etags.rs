//! Objects that an operator puts back, in a bucket whose ETags differ for equal bytes.

use bytes::Bytes;
use snapdisk_api::{CreateSnapshotRequest, RequestId, RestoreVolumeRequest};
use snapdisk_format::keys::{get_log_state_key, get_manifest_key};
use snapdisk_server::Server;
use snapdisk_store::{PutCondition, StoreBackend};

use crate::harness::*;

async fn read_object(cluster: &Cluster, key: &str) -> Bytes {
    cluster.objects.get(key, None).await.unwrap().bytes
}

async fn put_with_new_etag(cluster: &Cluster, key: &str, bytes: Bytes) {
    cluster.objects.enable_unique_etags();
    cluster.objects.put(key, bytes, PutCondition::Always).await.unwrap();
}

async fn rewrite_object(cluster: &Cluster, key: &str) {
    put_with_new_etag(cluster, key, read_object(cluster, key).await).await;
}

#[test]
fn move_after_manifest_repair_with_a_new_etag_keeps_flushed_writes() {
    run_cluster(2, async |cluster| {
        let manifest = cluster.create_volume("v0").await;
        let client = cluster.connect(0, &get_write_back_name(&manifest)).await;
        client.write(0, create_block(1)).await.unwrap();
        cluster.sleep(40.0).await;
        rewrite_object(cluster, &get_manifest_key(manifest.id)).await;
        client.write(0, create_block(2)).await.unwrap();
        client.flush().await.unwrap();
        cluster.move_volume("v0", 0, 1).await;
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(2));
    });
}

#[test]
fn release_after_an_earlier_manifest_is_put_back_keeps_flushed_writes() {
    run_cluster(2, async |cluster| {
        let manifest = cluster.create_volume("v0").await;
        let key = get_manifest_key(manifest.id);
        let client = cluster.connect(0, &get_write_back_name(&manifest)).await;
        let earlier_bytes = read_object(cluster, &key).await;
        let request = CreateSnapshotRequest { name: "empty".into() };
        let call = async |server: Server| {
            server.volumes.create_snapshot(RequestId(1), "v0", request).await
        };
        cluster.nodes[0].call(call).await.unwrap();
        put_with_new_etag(cluster, &key, earlier_bytes).await;
        client.write(0, create_block(2)).await.unwrap();
        client.flush().await.unwrap();
        // The manifest counts as damaged until its owner replaces it, which the release does first.
        assert!(cluster.open_export(1, "v0").await.is_err());
        cluster.nodes[0].call(async |server: Server| server.shut_down().await).await.unwrap();
        cluster.connect(1, "v0@empty").await;
        let client = cluster.connect(1, "v0").await;
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(2));
    });
}

#[test]
fn successful_restore_after_manifest_repair_with_a_new_etag_takes_effect() {
    run_cluster(2, async |cluster| {
        let id = cluster.create_volume("v0").await.id;
        for (value, name) in [(1, "intact"), (2, "later")] {
            let client = cluster.connect(0, "v0").await;
            client.write(0, create_block(value)).await.unwrap();
            client.disconnect().await;
            let (id, request) = (RequestId(value), CreateSnapshotRequest { name: name.into() });
            let call =
                async move |server: Server| server.volumes.create_snapshot(id, "v0", request).await;
            cluster.nodes[0].call(call).await.unwrap();
        }
        rewrite_object(cluster, &get_manifest_key(id)).await;
        let request = RestoreVolumeRequest { snapshot: "intact".into(), force: true };
        let call =
            async |server: Server| server.volumes.restore_volume(RequestId(3), "v0", request).await;
        let export_name = cluster.nodes[0].call(call).await.unwrap().volume.export_name;
        let client = cluster.connect(0, &export_name).await;
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
    });
}

#[test]
fn log_state_with_a_new_etag_does_not_fence_its_server() {
    run_cluster(2, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        let load = Load::start(&cluster.runtime, client, 0);
        let log = cluster.read_manifest("v0").await.owner.unwrap().log;
        rewrite_object(cluster, &get_log_state_key(log)).await;
        cluster.sleep(5.0).await;
        load.finish().await;
    });
}
