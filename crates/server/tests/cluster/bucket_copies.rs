//! A cluster on a copy of a bucket never reaches the original's servers.

use std::sync::Arc;

use snapdisk_emulator::MemoryStore;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{LogId, ReplicaId};
use snapdisk_protocol::gateway::{Call, Refusal, Resolved};
use snapdisk_protocol::{
    CallError, Introduction, PeerClient, Service, call_service, dial_member, dial_server,
    send_introduction,
};
use snapdisk_replica::ReplicaCall;
use snapdisk_store::{PutCondition, StoreBackend};

use crate::harness::*;

/// Has the encoding of the requests between servers.
#[derive(serde::Serialize)]
enum Request {
    Server(Box<Request>),
    Ping([u8; 0]),
    Drain([u8; 0]),
}

async fn copy_bucket(cluster: &Cluster) -> Arc<MemoryStore> {
    let copy = Arc::new(MemoryStore::new());
    for listed in cluster.objects.list_objects("") {
        let bytes = cluster.objects.get(&listed.key, None).await.unwrap().bytes;
        copy.put(&listed.key, bytes, PutCondition::IfAbsent).await.unwrap();
    }
    copy
}

/// Starts `server-1` as the only server of a cluster on `copy`.
async fn start_second_cluster(cluster: &mut Cluster, copy: Arc<MemoryStore>) {
    let original = std::mem::replace(&mut cluster.objects, copy);
    cluster.nodes.push(cluster.start_node(1).await);
    cluster.objects = original;
}

#[test]
fn write_to_a_copy_leaves_the_original_unchanged() {
    for is_stopped_during_copy in [true, false] {
        run_cluster(1, async |cluster| {
            let client = cluster.connect_new_volumes(0, 1).await.remove(0);
            client.write(0, create_block(1)).await.unwrap();
            client.flush().await.unwrap();
            let copy = copy_bucket(cluster).await;
            if is_stopped_during_copy {
                cluster.kill_node(0);
                cluster.nodes[0] = cluster.start_node(0).await;
            }
            let original_client = cluster.connect(0, "v0").await;

            start_second_cluster(cluster, copy).await;
            let copy_client = cluster.connect(1, "v0").await;
            assert!(copy_client.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
            copy_client.write(0, create_block(2)).await.unwrap();
            // The second cluster closes its copy of the log, and reports that to the log's address.
            cluster.sleep(10.0).await;
            assert!(original_client.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
            assert!(copy_client.read(0, BLOCK_BYTES).await.unwrap() == create_block(2));
        });
    }
}

/// A limit of the fault model: each region checks a condition against its own copy of an object, and
/// the later PUT wins when the regions exchange their objects.
#[test]
#[should_panic(expected = "a second owner has replaced a saved write")]
fn saved_write_survives_on_a_bucket_that_is_eventually_consistent_between_regions() {
    run_cluster(0, async |cluster| {
        let name = get_write_back_name(&cluster.create_volume("v0").await);
        // The start-up test passes.
        crate::format::bucket::open_layout(cluster).await.unwrap();
        let second_region = copy_bucket(cluster).await;
        cluster.nodes.push(cluster.start_node(0).await);
        start_second_cluster(cluster, second_region.clone()).await;
        for index in 0..2 {
            let client = cluster.connect(index, &name).await;
            client.write(index as u64 * 4096, create_block(1)).await.unwrap();
            client.flush().await.unwrap();
        }
        for listed in second_region.list_objects("") {
            let bytes = second_region.get(&listed.key, None).await.unwrap().bytes;
            cluster.objects.put(&listed.key, bytes, PutCondition::Always).await.unwrap();
        }
        let block = cluster.connect(1, &name).await.read(0, BLOCK_BYTES).await.unwrap();
        expect_fresh_block(&block, 1, 0, "a second owner has replaced a saved write");
    });
}

#[test]
fn copy_gives_its_clients_no_address_of_the_original() {
    run_cluster(1, async |cluster| {
        let _clients = cluster.connect_new_volumes(0, 1).await;
        let copy = copy_bucket(cluster).await;
        start_second_cluster(cluster, copy).await;

        let info = cluster.nodes[1]
            .call(async |server| server.volumes.get_volume("v0").await)
            .await
            .unwrap();
        assert_eq!(info.owner.as_deref(), Some("server-0"));
        assert!(info.uri.contains("server-1"), "{}", info.uri);

        // A gateway of a release without introductions sends its call at once.
        let network = cluster.network.get_host_network("gateway");
        let mut handshake = dial_server(&*network, "server-1").await.unwrap();
        let call = Call::Resolve { target: "v0".into() };
        let resolved: Result<Resolved, Refusal> =
            call_service(&mut handshake, Service::Gateway, &call).await.unwrap();
        assert_eq!(resolved.unwrap().servers, ["server-1"]);
    });
}

#[test]
fn pooled_connection_carries_no_call_to_another_incarnation() {
    run_cluster(1, async |cluster| {
        let _clients = cluster.connect_new_volumes(0, 1).await;
        let owner = cluster.read_manifest("v0").await.owner.unwrap();
        let peers =
            PeerClient::new(cluster.runtime.clone(), cluster.network.get_host_network("peer"));
        let request = Request::Server(Box::new(Request::Ping([])));
        let send_ping = async |log| {
            let member = Incarnation { log, ..owner.clone() };
            peers.call::<Result<LogId, ()>>(owner.log, &member, &request).await
        };
        assert_eq!(send_ping(owner.log).await.unwrap(), Ok(owner.log));
        assert!(matches!(send_ping(LogId(1)).await, Err(CallError::WrongRecipient(_))));
    });
}

#[test]
fn peer_that_names_no_cluster_is_refused() {
    run_cluster(1, async |cluster| {
        let network = cluster.network.get_host_network("peer");
        let mut handshake = dial_server(&*network, "server-0").await.unwrap();
        let request = Request::Server(Box::new(Request::Drain([])));
        let error = call_service::<()>(&mut handshake, Service::Peer, &request).await.unwrap_err();
        assert!(error.to_string().contains("has no cluster_log"), "{error}");
    });
}

#[test]
fn copy_can_neither_create_nor_seal_a_replica_of_the_original() {
    run_cluster(1, async |cluster| {
        let copy = copy_bucket(cluster).await;
        start_second_cluster(cluster, copy).await;
        let network = cluster.network.get_host_network("client");
        let get_incarnation = async |name: &str| {
            let mut handshake = dial_server(&*network, name).await.unwrap();
            let log = send_introduction(&mut handshake, Introduction::default()).await;
            Incarnation { log: log.unwrap(), name: name.into(), address: name.into() }
        };
        let (member, caller) =
            (get_incarnation("server-0").await, get_incarnation("server-1").await);
        for call in [
            ReplicaCall::Create { log: caller.log.get_replicated_log(), set_version: 1 },
            ReplicaCall::Seal { member: member.clone(), id: ReplicaId(1) },
        ] {
            let mut handshake = dial_member(&*network, caller.log, &member).await.unwrap();
            let result = call_service::<()>(&mut handshake, Service::Replica, &call).await;
            let message = result.unwrap_err().to_string();
            assert!(message.contains("belongs to another cluster"), "{message}");
        }
    });
}
