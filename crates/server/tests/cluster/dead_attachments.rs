//! A host replaces its own dead attachment without force.

use snapdisk_attach::{GatewayConfig, GatewayError, NbdGateway};
use snapdisk_format::AttachmentId;
use snapdisk_protocol::gateway::Export;
use snapdisk_sim_runtime::Process;

use crate::harness::{Cluster, run_cluster};

async fn attach_volume(
    cluster: &Cluster,
    host: &str,
    dead_attachments: Vec<AttachmentId>,
) -> Result<NbdGateway, GatewayError> {
    let config = GatewayConfig::new("work", vec![cluster.nodes[0].name.clone()], host);
    let config = GatewayConfig { dead_attachments, ..config };
    NbdGateway::attach(cluster.runtime.clone(), cluster.network.get_host_network(host), config)
        .await
}

/// The clone has the original's records and, by mistake, its `--host-id`.
#[test]
fn only_the_named_attachment_is_replaced_and_only_if_its_gateway_is_absent() {
    run_cluster(2, async |cluster| {
        cluster.create_volume("work").await;
        let original = attach_volume(cluster, "original", Vec::new()).await.unwrap();
        let Export::Volume { attachment, .. } = original.get_export() else { unreachable!() };
        // Each move disconnects the gateway for a moment.
        let move_repeatedly = async {
            for index in 0..60 {
                cluster.move_volume("work", 0, index % 2).await;
                cluster.sleep(0.1).await;
            }
        };
        let (result, ()) =
            futures::join!(attach_volume(cluster, "clone", vec![attachment]), move_repeatedly);
        let error = result.err().unwrap();
        assert!(matches!(error, GatewayError::AttachTimeout { .. }), "{error}");

        drop(original);
        drop(attach_volume(cluster, "rebooted", vec![attachment]).await.unwrap());
        let error = attach_volume(cluster, "clone", vec![attachment]).await.err().unwrap();
        assert!(error.to_string().contains("is attached by rebooted"), "{error}");
    });
}

/// Returns the gateway with its process, and its attachment.
async fn start_original(cluster: &Cluster) -> (NbdGateway, Process, AttachmentId) {
    cluster.create_volume("work").await;
    let process = cluster.simulation.start_process("original", 0);
    let config = GatewayConfig::new("work", vec![cluster.nodes[0].name.clone()], "original");
    let network = cluster.network.get_host_network("original");
    let attach = NbdGateway::attach(process.get_runtime(), network, config);
    let gateway = process.run_task(attach).await.unwrap().unwrap();
    let Export::Volume { attachment, .. } = gateway.get_export() else { unreachable!() };
    (gateway, process, attachment)
}

#[test]
fn clone_does_not_replace_a_paused_gateway() {
    run_cluster(1, async |cluster| {
        let (gateway, process, attachment) = start_original(cluster).await;
        process.pause();
        let result = attach_volume(cluster, "clone", vec![attachment]).await;
        assert!(result.is_err(), "the clone replaced a live attachment");
        process.resume();
        gateway.flush_writes().await.unwrap();
    });
}

#[test]
fn host_replaces_a_gateway_that_was_paused_before_its_power_loss() {
    run_cluster(1, async |cluster| {
        let (_gateway, process, attachment) = start_original(cluster).await;
        process.pause();
        cluster.sleep(20.0).await;
        cluster.network.set_route_blocked("original", &cluster.nodes[0].name, true);
        attach_volume(cluster, "rebooted", vec![attachment]).await.unwrap();
    });
}

/// Replaces the only server, and with it the socket of the gateway's last link.
async fn restart_owner(cluster: &mut Cluster) {
    cluster.kill_node(0);
    cluster.nodes[0] = cluster.start_node(0).await;
}

#[test]
fn host_replaces_its_gateway_after_a_power_loss_that_includes_the_owner() {
    run_cluster(1, async |cluster| {
        let (_gateway, process, attachment) = start_original(cluster).await;
        process.crash();
        cluster.network.close_sockets("original");
        restart_owner(cluster).await;
        attach_volume(cluster, "rebooted", vec![attachment]).await.unwrap();
    });
}

#[test]
fn rebooted_source_does_not_replace_an_attachment_that_has_an_incoming_gateway() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("work").await;
        let source = attach_volume(cluster, "source", Vec::new()).await.unwrap();
        let Export::Volume { attachment, .. } = source.get_export() else { unreachable!() };
        let config = GatewayConfig::new("work", vec![cluster.nodes[0].name.clone()], "incoming");
        let config = GatewayConfig { is_incoming: true, ..config };
        let network = cluster.network.get_host_network("incoming");
        let incoming = NbdGateway::attach(cluster.runtime.clone(), network, config).await.unwrap();
        drop(source);
        let error = attach_volume(cluster, "rebooted", vec![attachment]).await.err();
        assert!(error.is_some_and(|it| it.to_string().contains("an incoming gateway")));
        incoming.detach().await.unwrap();
        attach_volume(cluster, "rebooted", vec![attachment]).await.unwrap();
    });
}
