//! A gateway of format version 3 takes no hold, so a lease keeps its deleted snapshot.

use snapdisk_protocol::gateway::{Call, Export, Progress, Refusal};
use snapdisk_protocol::{Service, call_service, dial_server};

use super::snapshot_holds::{
    EXPIRY_SECONDS, count_objects, delete_snapshot, reject_store_requests,
};
use super::*;
use crate::damaged_restore::create_snapshot;
use crate::harness::run_long_scenario;

/// Opens a link on server 0, as a gateway of format version 3 does.
pub async fn open_link(cluster: &Cluster, export: Export) -> Result<ClientHandshake, Refusal> {
    send_gateway_call::<Progress>(cluster, Call::Open(export)).await
}

pub(super) async fn send_gateway_call<T: serde::de::DeserializeOwned>(
    cluster: &Cluster,
    call: Call,
) -> Result<ClientHandshake, Refusal> {
    let network = cluster.network.get_host_network(GATEWAY_HOST);
    let mut handshake = dial_server(&*network, &cluster.nodes[0].name).await.unwrap();
    let result: Result<T, Refusal> =
        call_service(&mut handshake, Service::Gateway, &call).await.unwrap();
    result.map(|_| handshake)
}

pub async fn find_first_snapshot(cluster: &Cluster, name: &str) -> Export {
    let manifest = cluster.read_manifest(name).await;
    Export::Snapshot { volume: manifest.id, snapshot: manifest.snapshots[0].id }
}

async fn create_export(cluster: &Cluster) -> Export {
    cluster.create_volume("v0").await;
    create_snapshot(cluster, "a").await;
    find_first_snapshot(cluster, "v0").await
}

#[test]
fn lease_keeps_a_deleted_snapshot_between_two_links_until_it_expires() {
    run_long_scenario(
        |_| {},
        async |cluster| {
            let export = create_export(cluster).await;
            open_link(cluster, export).await.unwrap();
            delete_snapshot(cluster).await;
            cluster.run_gc().await;
            open_link(cluster, export).await.unwrap();
            cluster.sleep(EXPIRY_SECONDS).await;
            assert_eq!(count_objects(cluster, "/leases/"), 0);
            assert_eq!(open_link(cluster, export).await.err(), Some(Refusal::AttachmentEnded));
        },
    );
}

#[test]
fn open_link_keeps_its_lease_after_a_step_of_the_wall_clock() {
    for error_seconds in [-7200, 7200] {
        run_cluster(1, async |cluster| {
            let export = create_export(cluster).await;
            let _link = open_link(cluster, export).await.unwrap();
            delete_snapshot(cluster).await;
            cluster.nodes[0].process.set_wall_clock_error(error_seconds);
            cluster.run_gc().await;
            open_link(cluster, export).await.unwrap();
        });
    }
}

#[test]
fn only_the_first_link_waits_for_its_lease() {
    run_cluster(1, async |cluster| {
        let export = create_export(cluster).await;
        for expects_link in [false, true] {
            reject_store_requests(cluster, "/leases/");
            let result =
                cluster.runtime.timeout(Duration::from_secs(5), open_link(cluster, export));
            assert_eq!(matches!(result.await, Ok(Ok(_))), expects_link);
            cluster.nodes[0].set_store_faults(FaultConfig::default());
            open_link(cluster, export).await.unwrap();
        }
    });
}

#[test]
fn falsely_empty_listing_of_leases_ends_no_attachment() {
    run_cluster(1, async |cluster| {
        let export = create_export(cluster).await;
        open_link(cluster, export).await.unwrap();
        delete_snapshot(cluster).await;
        let faults = FaultConfig { empty_listing_probability: 1.0, ..Default::default() };
        cluster.nodes[0].set_store_faults(faults);
        let result = cluster.runtime.timeout(Duration::from_secs(30), open_link(cluster, export));
        assert!(!matches!(result.await, Ok(Err(Refusal::AttachmentEnded))));
        cluster.nodes[0].set_store_faults(FaultConfig::default());
        open_link(cluster, export).await.unwrap();
    });
}

#[test]
fn deleted_snapshot_without_a_lease_is_not_opened() {
    run_cluster(1, async |cluster| {
        let export = create_export(cluster).await;
        delete_snapshot(cluster).await;
        assert_eq!(open_link(cluster, export).await.err(), Some(Refusal::AttachmentEnded));
    });
}
