//! A host replaces its own dead attachment without force.

use snapdisk_attach::{GatewayConfig, GatewayError, NbdGateway};
use snapdisk_format::AttachmentId;
use snapdisk_protocol::gateway::Export;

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

/// A perfect clone has the original's records and hardware identifiers.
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
