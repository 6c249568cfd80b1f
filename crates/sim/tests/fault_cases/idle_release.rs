//! The release of an idle volume fails, because a lost page prevents its checkpoint.

use snapdisk_format::keys::get_object_key;

use crate::fixture::*;

#[test]
fn failing_idle_releases_do_not_keep_uploading_segments() {
    let mut config = create_uncached_config();
    config.server.cluster.idle_release_timeout = SECOND / 5;
    config.server.object_cache.segment_bytes = 1;
    config.server.object_cache.page_slot_bits = 3;
    run_scenario(&config, async |fixture| {
        let (cluster, node) = (&fixture.cluster, fixture.get_node(0));
        let client = fixture.connect_write_back(node).await;
        client.write(0, VOLUME_BYTES, true).await.unwrap();
        fixture.write_checkpoint(node).await;
        let root_key = get_object_key(fixture.get_manifest().root.page.unwrap().object);
        // The last leaf precedes the root.
        let objects = cluster.store.get_memory_store().list_objects("volumes/");
        let key = objects.into_iter().rfind(|object| object.key < root_key).unwrap().key;
        cluster.damage.damage_object(&key, None).await;
        client.write(0, VOLUME_BYTES - BLOCK_BYTES, true).await.unwrap();
        drop(client);
        let count_objects = || cluster.store.get_memory_store().list_objects("volumes/").len();
        let initial_count = count_objects();
        fixture.sleep(60 * SECOND).await;
        assert!(fixture.get_manifest().owner.is_some(), "the release has succeeded");
        let added_count = count_objects() - initial_count;
        // An attempt uploads at most 64 blocks and 9 pages.
        assert!(added_count < 15 * 73, "the failed releases have left {added_count} objects");
    });
}
