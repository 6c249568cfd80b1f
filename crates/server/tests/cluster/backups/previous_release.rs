//! A location that the release of format version 4 wrote, with the bucket of its stopped cluster.
//!
//! | Backup | Request | Block 0 of `base` | Block 1 of `fork` |
//! |---|---|---|---|
//! | 1 | All volumes | Generation 1, as in `base@first` and `fork` | Generation 1 |
//! | 2 | `fork` | | Generation 2 |
//! | 3 | Full, and completed after backup 4 | Generation 1 | Generation 2 |
//! | 4 | All volumes | Generation 2 | Generation 2 |
//! | 5 | All volumes, and it omits `late` | Generation 3 | Generation 2 |
//! | 6 | Incomplete, with a copy of `late`, whose blocks 2 and 3 have generation 1 | | |

use snapdisk_format::envelope::get_frame_version;

use super::*;
use crate::format::bucket::{Bucket, open_layout};

async fn upload_location(cluster: &Cluster) {
    Bucket::load_directory("backups-format-4/location")
        .upload_to(&cluster.backup_bucket.objects)
        .await;
}

async fn start_on_fixture(cluster: &mut Cluster) {
    upload_location(cluster).await;
    Bucket::load_directory("backups-format-4/cluster").upload(cluster).await;
    open_layout(cluster).await.unwrap();
    cluster.nodes.push(cluster.start_node(0).await);
}

/// The previous release refuses a frame of a later version.
async fn expect_readable_by_previous_release(cluster: &Cluster) {
    let objects = &cluster.backup_bucket.objects;
    for prefix in ["backups/", "store/identity", "store/layout"] {
        for listed in objects.list_objects(prefix) {
            let bytes = objects.get(&listed.key, None).await.unwrap().bytes;
            let magic = if listed.key.contains("/packs/") { &b"SDBP"[..] } else { &bytes[..4] };
            let offset = bytes.windows(4).position(|window| window == magic).unwrap();
            assert_eq!(get_frame_version(&bytes[offset..]), 4, "{}", listed.key);
        }
    }
}

#[test]
fn its_backups_are_listed_restored_and_pruned_in_the_order_of_their_starts() {
    run_cluster(1, async |cluster| {
        upload_location(cluster).await;
        assert_eq!(cluster.list_backup_ids().await, [1, 2, 4, 3, 5]);
        let report = cluster.request_restore(Default::default()).await.unwrap();
        assert_eq!((report.backup.id, &*report.problems[0].volume), (5, "1 unnamed volumes"));
        assert!(cluster.has_content("base", &[(0, 3)].into()).await);
        assert!(cluster.has_content("base@first", &[(0, 1)].into()).await);
        assert!(cluster.has_content("fork", &[(0, 1), (1, 2)].into()).await);

        assert_eq!(cluster.prune_backups(&[5, 6], Some(1)).await.removed_backups, [1, 5, 6]);
        assert_eq!(cluster.restore_newest("base", "newest").await, 4);
        assert!(cluster.has_content("newest", &[(0, 2)].into()).await);
        for id in [2, 3] {
            assert_eq!(cluster.verify_backup(id).await.problems, []);
        }
    });
}

#[test]
fn its_incomplete_backup_is_continued_and_its_format_is_kept() {
    run_cluster(0, async |cluster| {
        start_on_fixture(cluster).await;
        let pack_keys = cluster.backup_bucket.list_pack_keys();
        let backup = cluster.back_up_all().await;
        assert_eq!((backup.id, backup.volume_count), (6, 3));
        assert_eq!(cluster.backup_bucket.list_pack_keys(), pack_keys);
        assert_eq!(cluster.prune_backups(&[], Some(1)).await.removed_backups, [1, 3, 4, 5]);
        assert_eq!(cluster.restore_newest("late", "copy").await, 6);
        assert!(cluster.has_content("copy", &[(2, 1), (3, 1)].into()).await);
        assert_eq!(cluster.verify_backup(6).await.problems, []);
        expect_readable_by_previous_release(cluster).await;
    });
}

#[test]
fn new_location_has_its_format() {
    run_cluster(1, async |cluster| {
        create_full_volume(cluster, "a").await;
        cluster.back_up_all().await;
        expect_readable_by_previous_release(cluster).await;
    });
}

#[test]
fn its_backups_are_restored_by_identifier_after_the_loss_of_the_catalog() {
    run_cluster(1, async |cluster| {
        upload_location(cluster).await;
        let objects = &cluster.backup_bucket.objects;
        objects.delete(&["backups/catalog".to_owned()]).await.unwrap();
        assert_eq!(cluster.list_backup_ids().await, [1, 2, 3, 4, 5]);
        let error = cluster.request_restore(Default::default()).await.unwrap_err();
        assert!(error.message.contains("has lost its catalog"), "{error}");
        assert!(cluster.prune_backups(&[], Some(1)).await.removed_backups.is_empty());
        cluster.restore_as(4, "base", "base").await;
        assert!(cluster.has_content("base", &[(0, 2)].into()).await);

        // That release would build on a recovered backup, so it must refuse this catalog.
        let catalog = objects.get("backups/catalog", None).await.unwrap().bytes;
        assert_eq!(get_frame_version(&catalog), 5);
        cluster.prune_backups(&[1, 2, 3, 4, 5], None).await;
        expect_readable_by_previous_release(cluster).await;
    });
}

#[test]
fn its_recovered_backup_is_restored_with_the_revocations_of_a_later_one() {
    run_cluster(0, async |cluster| {
        start_on_fixture(cluster).await;
        let (id, revoke_credentials) = (cluster.create_request_id(), to_names(&["stolen"]));
        let request = UpdateSettingsRequest { revoke_credentials, ..Default::default() };
        let revoke = async move |server: Server| server.update_settings(id, request).await;
        cluster.nodes[0].call(revoke).await.unwrap();
        cluster.back_up_all().await;
        cluster.backup_bucket.objects.delete(&["backups/catalog".to_owned()]).await.unwrap();
        cluster.replace_cluster().await;
        cluster.restore_as(1, "base", "base").await;
        let settings = cluster.nodes[0].call(async |it: Server| it.get_settings().await).await;
        assert_eq!(settings.unwrap().revoked_credentials, ["stolen"]);
    });
}
