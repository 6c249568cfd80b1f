//! The forced deletion of a volume whose manifest is lost while it has an owner.

use snapdisk_format::keys::get_manifest_key;
use snapdisk_nbd::Client;

use crate::harness::*;

/// Returns a client of `v0` on server 1.
async fn lose_owned_manifest(cluster: &Cluster) -> Client {
    let client = cluster.connect_new_volumes(1, 1).await.remove(0);
    client.write(0, create_block(1)).await.unwrap();
    let key = get_manifest_key(cluster.read_manifest("v0").await.id);
    cluster.store.delete(&[key]).await.unwrap();
    client
}

async fn expect_fenced_client(client: Client) {
    let (read, write) =
        futures::join!(client.read(0, BLOCK_BYTES), client.write(0, create_block(2)));
    assert!(write.is_err(), "the owner of a deleted volume acknowledged a write");
    assert!(read.is_err(), "the owner of a deleted volume answered a read");
}

#[test]
fn forced_deletion_of_an_unreadable_manifest_fences_the_owner() {
    run_cluster(3, async |cluster| {
        let client = lose_owned_manifest(cluster).await;
        cluster.delete_volume("v0", true).await.unwrap();
        expect_fenced_client(client).await;
    });
}

#[test]
fn forced_deletion_waits_for_an_owner_that_it_cannot_reach() {
    run_cluster(3, async |cluster| {
        let client = lose_owned_manifest(cluster).await;
        cluster.set_link_blocked(0, 1, true);
        let error = cluster.delete_volume("v0", true).await.unwrap_err();
        assert!(error.to_string().contains("may own volume"), "{error}");
        client.write(0, create_block(3)).await.unwrap();
        cluster.set_link_blocked(0, 1, false);
        cluster.delete_volume("v0", true).await.unwrap();
        expect_fenced_client(client).await;
    });
}

#[test]
fn forced_deletion_fences_a_paused_owner() {
    run_cluster(3, async |cluster| {
        let client = lose_owned_manifest(cluster).await;
        cluster.nodes[1].process.pause();
        cluster.delete_volume("v0", true).await.unwrap();
        assert!(cluster.get_event_count("peer_set_fenced") > 0);
        cluster.nodes[1].process.resume();
        expect_fenced_client(client).await;
    });
}
