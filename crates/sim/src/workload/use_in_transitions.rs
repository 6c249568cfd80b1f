//! Unforced requests that must be refused, although the volume's client has yet to reach its owner.

use std::time::Duration;

use bytes::Bytes;
use snapdisk_api::{
    CreateSnapshotRequest, DeleteVolumeRequest, DetachVolumeRequest, MoveVolumeRequest,
    RestoreVolumeRequest,
};
use snapdisk_attach::NbdGateway;
use snapdisk_workload::BLOCK_BYTES;

use super::Workload;
use crate::cluster::{CLIENT_HOST, CrashKind, Node};

const SNAPSHOT_NAME: &str = "initial";
/// Below every lease and attachment timeout.
const ABSENCE_DURATION: Duration = Duration::from_millis(800);

impl Workload {
    pub async fn run_transition_round(&self) {
        if self.config.is_fault_free || self.cluster.nodes.len() < 3 {
            return;
        }
        let result = match self.random.draw_bool(0.3) {
            true => self.detach_absent_gateway().await,
            false => self.displace_absent_connection().await,
        };
        if result.is_some() {
            self.runtime.mark_coverage("request_refused_in_transition");
        }
    }

    /// Returns `None` if a step before the request fails.
    async fn displace_absent_connection(&self) -> Option<()> {
        let [source, target, forwarder] = self.cluster.nodes.first_chunk()?;
        let name = self.create_unchecked_volume(BLOCK_BYTES).await?;
        let (id, volume) = (self.allocate_request_id(), name.clone());
        let request = CreateSnapshotRequest { name: SNAPSHOT_NAME.into() };
        let snapshot = source
            .call_server(async move |it| it.volumes.create_snapshot(id, &volume, request).await);
        snapshot.await?.ok()?;
        self.move_unchecked_volume(&name, source).await?;
        let client = self.connect_with_token(CLIENT_HOST, forwarder, &name).await?;
        let token = self.cluster.store.find_manifest(&name)?.token;
        client.write(0, Bytes::from(vec![1; BLOCK_BYTES as usize])).await.ok()?;

        forwarder.get_process().pause();
        let resume_forwarder = async {
            self.runtime.sleep(ABSENCE_DURATION).await;
            forwarder.get_process().resume();
        };
        let send_request = async {
            self.move_unchecked_volume(&name, target).await?;
            // A takeover ends the connection.
            let manifest =
                self.cluster.store.find_manifest(&name).filter(|it| it.token == token)?;
            let has_succeeded = self.request_unused_volume(&name, target).await?;
            let epoch =
                self.cluster.store.find_manifest(&name).map_or(manifest.epoch, |it| it.epoch);
            Some(has_succeeded && epoch == manifest.epoch)
        };
        let has_succeeded = futures::join!(send_request, resume_forwarder).0?;
        assert!(!has_succeeded, "an unforced request displaced the open connection of {name}");
        Some(())
    }

    /// Returns whether an unforced deletion, restore or attach has succeeded.
    async fn request_unused_volume(&self, name: &str, node: &Node) -> Option<bool> {
        let (id, name) = (self.allocate_request_id(), name.to_owned());
        match self.random.draw_index(3) {
            0 => {
                let request = DeleteVolumeRequest { with_snapshots: true, force: false };
                node.call_server(async move |it| {
                    it.volumes.delete_volume(id, &name, request).await.is_ok()
                })
                .await
            }
            1 => {
                let request = RestoreVolumeRequest { snapshot: SNAPSHOT_NAME.into(), force: false };
                node.call_server(async move |it| {
                    it.volumes.restore_volume(id, &name, request).await.is_ok()
                })
                .await
            }
            _ => {
                let host = format!("gateway-{}", self.allocate_number());
                let network = self.cluster.network.get_host_network(&host);
                let config = self.create_gateway_config(&name, &host);
                Some(NbdGateway::attach(self.runtime.clone(), network, config).await.is_ok())
            }
        }
    }

    async fn detach_absent_gateway(&self) -> Option<()> {
        let [source, target] = self.cluster.nodes.first_chunk()?;
        let name = self.create_unchecked_volume(BLOCK_BYTES).await?;
        self.move_unchecked_volume(&name, source).await?;
        let host = format!("gateway-{}", self.allocate_number());
        let process = self.cluster.start_process(&host);
        let network = self.cluster.network.get_host_network(&host);
        let config = self.create_gateway_config(&name, &host);
        let attach = NbdGateway::attach(process.get_runtime(), network, config);
        let _gateway = process.run_task(attach).await?.ok()?;
        let attachment = self.cluster.store.find_manifest(&name)?.attachment?.position.attachment;

        process.pause();
        let resume_gateway = async {
            self.runtime.sleep(ABSENCE_DURATION).await;
            process.resume();
        };
        let (id, volume) = (self.allocate_request_id(), name.clone());
        let send_request = async {
            self.move_unchecked_volume(&name, target).await?;
            let request =
                DetachVolumeRequest { attachment_id: attachment.to_string(), force: false };
            target
                .call_server(async move |it| it.volumes.detach_volume(id, &volume, request).await)
                .await
        };
        let (result, ()) = futures::join!(send_request, resume_gateway);
        // The call also succeeds, without an effect, if the attachment has expired.
        let manifest = self.cluster.store.find_manifest(&name)?;
        assert!(
            !manifest.request_ids.contains(&id.0),
            "an unforced detach ended the running {host}"
        );
        self.cluster.crash_process(&host, &process, CrashKind::Kill);
        result?.err().map(drop)
    }

    async fn move_unchecked_volume(&self, name: &str, target: &Node) -> Option<()> {
        let (id, name) = (self.allocate_request_id(), name.to_owned());
        let request = MoveVolumeRequest { to: Some(target.name.clone()) };
        let call =
            target.call_server(async move |it| it.volumes.move_volume(id, &name, request).await);
        call.await?.ok().map(drop)
    }
}
