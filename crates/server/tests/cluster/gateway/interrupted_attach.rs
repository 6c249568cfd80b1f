//! The attempts of an attach or a detach, and the identifier of its attachment.

use std::time::Duration;

use snapdisk_api::{DetachVolumeRequest, RequestId};
use snapdisk_attach::{GatewayConfig, GatewayError, NbdGateway};
use snapdisk_format::AttachmentId;
use snapdisk_server::Server;

use crate::harness::{Cluster, run_cluster};

async fn attach_volume(
    cluster: &Cluster,
    id: u64,
    configure: impl FnOnce(&mut GatewayConfig),
) -> Result<NbdGateway, GatewayError> {
    let server = cluster.nodes.last().unwrap().name.clone();
    let mut config = GatewayConfig::new("v0", vec![server], "host");
    config.attachment = Some(AttachmentId(id));
    configure(&mut config);
    let network = cluster.network.get_host_network("host");
    NbdGateway::attach(cluster.runtime.clone(), network, config).await
}

async fn get_attachment(cluster: &Cluster) -> Option<AttachmentId> {
    Some(cluster.read_manifest("v0").await.attachment?.position.attachment)
}

/// After a kill, a host can replace only the attachment whose identifier it has saved.
#[test]
fn attach_keeps_its_identifier_after_a_change_of_the_token() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("v0").await;
        let attach = |id| attach_volume(cluster, id, |config| config.is_forced = true);
        let _results = futures::join!(attach(1), attach(2));
        assert!(cluster.get_event_count("gateway_attach_token_changed") > 0);
        let attachment = get_attachment(cluster).await;
        assert!(matches!(attachment, Some(AttachmentId(1 | 2))), "{attachment:?}");
    });
}

#[test]
fn attach_replaces_an_interrupted_one_at_any_step_of_its_commit() {
    for kill_milliseconds in (10..400).step_by(20) {
        run_cluster(1, async |cluster| {
            cluster.create_volume("v0").await;
            cluster.move_volume("v0", 0, 0).await;
            let lifetime = Duration::from_millis(kill_milliseconds);
            drop(cluster.runtime.timeout(lifetime, attach_volume(cluster, 1, |_| {})).await);
            let second = attach_volume(cluster, 2, |it| it.dead_attachments.push(AttachmentId(1)));
            assert_eq!(second.await.err(), None, "killed after {lifetime:?}");
        });
    }
}

#[test]
fn attach_replaces_a_dead_one_that_commits_during_its_call() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("v0").await;
        cluster.move_volume("v0", 0, 0).await;
        let first = async { drop(attach_volume(cluster, 1, |_| {}).await) };
        let second = async {
            cluster.sleep(0.01).await;
            attach_volume(cluster, 2, |it| it.dead_attachments.push(AttachmentId(1))).await
        };
        assert_eq!(futures::join!(first, second).1.err(), None);
        assert!(cluster.get_event_count("gateway_attach_token_changed") > 0);
    });
}

#[test]
fn replaced_owner_does_not_report_an_attachment_as_ended() {
    run_cluster(3, async |cluster| {
        cluster.create_volume("v0").await;
        cluster.move_volume("v0", 0, 0).await;
        let _client = cluster.connect(0, "v0").await;
        // The owner learns of its replacement only from the store's objects of its log.
        super::snapshot_holds::reject_store_requests(cluster, "logs/");
        cluster.nodes[0].process.pause();
        let _gateway = attach_volume(cluster, 1, |_| {}).await.unwrap();
        cluster.nodes[0].process.resume();
        let detach = async |server: Server| {
            let attachment_id = AttachmentId(1).to_string();
            let request = DetachVolumeRequest { attachment_id, force: true };
            server.volumes.detach_volume(RequestId(1), "v0", request).await
        };
        let end_fault = async {
            cluster.sleep(5.0).await;
            cluster.nodes[0].set_store_faults(Default::default());
        };
        let result = futures::join!(cluster.nodes[0].call(detach), end_fault).0;
        assert_eq!(get_attachment(cluster).await.is_none(), result.is_ok(), "{result:?}");
    });
}

#[test]
fn export_name_does_not_reveal_the_identifier() {
    run_cluster(1, async |cluster| {
        let volume = cluster.create_volume("v0").await.id;
        cluster.write_block("v0", 0, 1).await;
        cluster.sleep(1.0).await;
        let source = attach_volume(cluster, 1, |_| {}).await.unwrap();
        let incoming = attach_volume(cluster, 2, |it| it.is_incoming = true).await.unwrap();
        // The results of `printf %016x ID | sha256sum | cut -c-16`.
        for (gateway, digest) in [(source, 0x665e994827f6b031), (incoming, 0x000f6f4ade1994be)] {
            assert_eq!(gateway.get_export_name(), format!("v0+{:016x}", volume.0 ^ digest));
        }
    });
}
