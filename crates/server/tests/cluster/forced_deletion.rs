//! The forced deletion of a volume whose manifest is lost while it has an owner.

use bytes::Bytes;
use snapdisk_api::{MoveVolumeRequest, RequestId};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_nbd::Client;
use snapdisk_server::Server;
use snapdisk_store::{Operation, PutCondition, StoreBackend};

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

/// The length of that entry is the member's format version.
#[test]
fn forced_deletion_fences_an_owner_whose_member_entry_is_truncated() {
    run_cluster(3, async |cluster| {
        let client = lose_owned_manifest(cluster).await;
        for entry in cluster.objects.list_objects("cluster/members/") {
            cluster.objects.put(&entry.key, Bytes::new(), PutCondition::Always).await.unwrap();
        }
        cluster.delete_volume("v0", true).await.unwrap();
        expect_fenced_client(client).await;
    });
}

/// Returns the key of the member entry of server 1.
fn find_member_key(cluster: &Cluster) -> String {
    let mut entries = cluster.objects.list_objects("cluster/members/").into_iter();
    entries.find(|entry| entry.key.contains("!server-1!")).unwrap().key
}

/// An open bug: the deletion asks only the listed members.
#[test]
#[should_panic(expected = "the owner of a deleted volume acknowledged a write")]
fn forced_deletion_fences_an_owner_whose_member_entry_is_lost() {
    run_cluster(3, async |cluster| {
        let client = lose_owned_manifest(cluster).await;
        // The owner cannot write its entry again before the deletion.
        cluster.nodes[1].set_store_faults(FaultConfig {
            key_substring: "cluster/members/".into(),
            is_unavailable: true,
            ..FaultConfig::default()
        });
        cluster.objects.delete(&[find_member_key(cluster)]).await.unwrap();
        cluster.delete_volume("v0", true).await.unwrap();
        expect_fenced_client(client).await;
    });
}

/// An open bug: a server replaces its entry only if it is missing.
#[test]
#[should_panic(expected = "the member entry is still truncated")]
fn truncated_member_entry_is_written_again() {
    run_cluster(3, async |cluster| {
        let key = find_member_key(cluster);
        cluster.objects.put(&key, Bytes::new(), PutCondition::Always).await.unwrap();
        cluster.sleep(60.0).await;
        let entry = cluster.objects.get(&key, None).await.unwrap();
        assert!(!entry.bytes.is_empty(), "the member entry is still truncated");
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

/// The owner cannot repair the manifest, since the lost version may have been the next owner's.
#[test]
fn forced_deletion_does_not_wait_for_a_release_that_the_damage_blocks() {
    run_cluster(3, async |cluster| {
        let client = cluster.connect_new_volumes(1, 1).await.remove(0);
        client.write(0, create_block(1)).await.unwrap();
        cluster.sleep(1.0).await;
        let request = MoveVolumeRequest { to: Some(cluster.nodes[2].name.clone()) };
        let transfer = cluster.nodes[1].call(async |server: Server| {
            server.volumes.move_volume(RequestId(1), "v0", request).await
        });
        let delete = async {
            let key = get_manifest_key(cluster.read_manifest("v0").await.id);
            let segment_prefix = key.replace("manifest", "segments/");
            cluster
                .wait_until(async || !cluster.objects.list_objects(&segment_prefix).is_empty())
                .await;
            cluster.nodes[1].set_store_faults(FaultConfig {
                key_substring: key.clone(),
                operations: vec![Operation::Put],
                is_unavailable: true,
                ..FaultConfig::default()
            });
            cluster.sleep(0.5).await;
            cluster.store.delete(&[key]).await.unwrap();
            cluster.nodes[1].set_store_faults(FaultConfig::default());
            cluster.delete_volume("v0", true).await.unwrap();
        };
        futures::join!(transfer, delete).0.unwrap_err();
        expect_fenced_client(client).await;
    });
}
