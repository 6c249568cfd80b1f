//! Names without a token stay refused after the restore of another cluster's backup, until a reset.

use snapdisk_api::RequestId;
use snapdisk_catalog::{BareName, find_required_reset_id};
use snapdisk_format::manifest::CLIENT_MARKER_PREFIX;
use snapdisk_nbd::Client;
use snapdisk_server::Server;

use crate::harness::*;

async fn replace_backed_up_cluster(cluster: &mut Cluster) {
    cluster.create_volume("a").await;
    cluster.back_up_all().await;
    cluster.replace_cluster().await;
}

async fn is_name_accepted(cluster: &Cluster) -> bool {
    let Ok(client) = cluster.open_export(0, "a").await else { return false };
    Client::start(&cluster.runtime, client).disconnect().await;
    true
}

#[test]
fn loss_of_one_object_of_the_marker_admits_no_client() {
    for index in 0..2 {
        run_cluster(1, async |cluster| {
            replace_backed_up_cluster(cluster).await;
            cluster.request_restore(Default::default()).await.unwrap();
            let markers = cluster.store.list_all(CLIENT_MARKER_PREFIX, None).await.unwrap();
            let key = markers[index].key.clone();
            cluster.store.delete(&[key]).await.unwrap();
            assert!(!is_name_accepted(cluster).await);
            let reset = async |server: Server| server.volumes.reset_exports_after_restore().await;
            cluster.nodes[0].call(reset).await.unwrap();
            assert!(is_name_accepted(cluster).await);
        });
    }
}

#[test]
fn reset_for_a_copy_of_the_bucket_does_not_cover_a_later_restore() {
    const COPY_ID: Option<u64> = Some(1);
    run_cluster(1, async |cluster| {
        replace_backed_up_cluster(cluster).await;
        let (runtime, store) = (&cluster.runtime, &cluster.store);
        let name = BareName::new("a", None).unwrap();
        let reset_export = async || {
            let id = cluster.create_request_id();
            name.reset_record(runtime, store, id, true, COPY_ID).await.unwrap();
        };
        let is_reset = async || {
            let manifest = cluster.read_manifest("a").await;
            let record = name.read_record(runtime, store).await.unwrap().unwrap();
            record.reset_copy_id == find_required_reset_id(store, COPY_ID, &manifest).await.unwrap()
        };
        cluster.create_volume("a").await;
        reset_export().await;
        assert!(is_reset().await);

        cluster.remove_volume("a").await;
        assert!(cluster.request_restore(Default::default()).await.unwrap().needs_export_reset);
        assert!(!is_reset().await);
        reset_export().await;
        assert!(is_reset().await);
    });
}

#[test]
fn repeated_reset_does_not_cover_a_later_restore() {
    run_cluster(1, async |cluster| {
        replace_backed_up_cluster(cluster).await;
        let reset_exports = async |id| {
            let id = Some(RequestId(id));
            let reset =
                async move |it: Server| it.volumes.reset_exports_after_restore_with(id).await;
            cluster.nodes[0].call(reset).await.unwrap();
            is_name_accepted(cluster).await
        };
        cluster.request_restore(Default::default()).await.unwrap();
        assert!(reset_exports(1).await);
        cluster.remove_volume("a").await;
        assert!(cluster.request_restore(Default::default()).await.unwrap().needs_export_reset);
        assert!(!reset_exports(1).await);
        assert!(reset_exports(2).await);
    });
}
