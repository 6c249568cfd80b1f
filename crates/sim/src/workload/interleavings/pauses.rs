//! Rounds that pause a server at one step of a request, or of its lease.

use std::sync::Arc;

use snapdisk_api::{DurabilityClass, ErrorCode, ForkVolumeRequest, UpdateVolumeRequest};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::catalog::get_name_key;
use snapdisk_format::keys::get_log_state_key;
use snapdisk_store::Operation;
use snapdisk_workload::BLOCK_BYTES;

use super::{
    MAX_FAULT_DURATION, NEW_VALUE, OLD_VALUE, Round, SNAPSHOT_NAME, check_read_result,
    create_block, verify_value,
};
use crate::cluster::{CLIENT_HOST, Node};
use crate::store::RequestFilter;
use crate::workload::RETRY_DELAY;

impl Round<'_> {
    /// An owner is replaced while its clock is stopped, and then gets a read.
    pub(super) async fn read_after_clock_stop(&self) -> Option<()> {
        let Self { cluster, name, workload, .. } = self;
        self.find_non_owner()?;
        if cluster.has_replica_disks() {
            let durability = Some(DurabilityClass::Replicated);
            let request = UpdateVolumeRequest { durability, ..Default::default() };
            self.call_server(async |server, id, name| {
                server.volumes.update_volume(id, &name, request).await
            })
            .await?;
            verify_value(&self.client, OLD_VALUE).await?;
            // The owner forms its replica set.
            cluster.runtime.sleep(MAX_FAULT_DURATION / 2).await;
        }
        verify_value(&self.client, OLD_VALUE).await?;
        let (owner, taker) = (cluster.find_owner(name)?, self.find_non_owner()?);
        owner.get_process().pause_and_stop_clock();
        self.set_node_unreachable(&owner, true);
        let overwrite = async {
            let client = workload.open_export(CLIENT_HOST, &taker.address, name).await.ok()?;
            client.write(0, create_block(NEW_VALUE)).await.ok()
        };
        let result = cluster.runtime.timeout(MAX_FAULT_DURATION * 2, overwrite).await;
        let read = self.client.read(0, BLOCK_BYTES as u32);
        cluster.runtime.sleep(RETRY_DELAY).await;
        owner.get_process().resume();
        cluster.runtime.sleep(RETRY_DELAY).await;
        self.set_node_unreachable(&owner, false);
        result.ok()??;
        check_read_result(read.await, NEW_VALUE)
    }

    /// A server receives the response to its last renewal late. The store monitor checks its lease.
    pub(super) async fn delay_last_renewal(&self) -> Option<()> {
        let Self { cluster, node, .. } = self;
        self.find_non_owner()?;
        let log = node.call_server(async |server| server.get_statistics().engine.log).await?;
        let lease_duration = cluster.store.find_lease_duration(log)?;
        let state_key = get_log_state_key(log);
        let renewal = self.hold_request(Operation::Put, &state_key);
        drop(cluster.runtime.timeout(MAX_FAULT_DURATION, renewal).await.ok()?);
        node.get_process().pause();
        node.store.set_config(FaultConfig { is_unavailable: true, ..self.healed_config.clone() });
        self.set_node_unreachable(node, true);
        cluster.runtime.sleep(lease_duration).await;
        node.get_process().resume();
        cluster.runtime.sleep(lease_duration * 2).await;
        node.store.set_config(self.healed_config.clone());
        self.set_node_unreachable(node, false);
        self.verify_volume(&self.name).await
    }

    /// A snapshot is deleted and collected between a fork's read of it and its pin.
    pub(super) async fn collect_before_pin(&self) -> Option<()> {
        self.create_overwritten_snapshot().await?;
        let (node, id) = (self.find_non_owner()?, self.workload.allocate_request_id());
        let (source, name) = (self.name.clone(), self.get_fork_name());
        let filter = RequestFilter {
            operation: Operation::Put,
            key_substring: name.clone().into(),
            skip_count: 0,
        };
        let request =
            ForkVolumeRequest { name, snapshot: Some(SNAPSHOT_NAME.into()), ..Default::default() };
        let fork =
            node.call_server(async move |it| it.volumes.fork_volume(id, &source, request).await);
        let collection = self.run_during_pause(&node, filter, async {
            self.delete_snapshot().await?;
            self.collect_volume().await
        });
        futures::join!(collection, fork).1?.ok()?;
        self.verify_volume(&self.get_fork_name()).await
    }

    /// Another attempt of a request takes effect between a refusal and the recording of that refusal.
    pub(super) async fn apply_request_during_refusal(&self) -> Option<()> {
        let (node, id) = (self.find_non_owner()?, self.workload.allocate_request_id());
        let delete_snapshot = async |node: &Node| {
            let name = self.name.clone();
            node.call_server(async move |it| {
                it.volumes.delete_snapshot(id, &name, SNAPSHOT_NAME).await
            })
            .await
        };
        let key_substring = get_name_key(&self.name).into();
        let filter = RequestFilter { operation: Operation::Get, key_substring, skip_count: 1 };
        let second_attempt = self.run_during_pause(&node, filter, async {
            self.create_snapshot(SNAPSHOT_NAME).await?;
            delete_snapshot(self.node).await?.ok().map(drop)
        });
        let (effect, first_result) = futures::join!(second_attempt, delete_snapshot(&node));
        let is_refused = effect.and(first_result)?.is_err_and(|it| it.code == ErrorCode::NotFound);
        assert!(!is_refused, "a refused request has deleted a snapshot of {}", self.name);
        Some(())
    }

    /// Pauses `node` at its request that matches `filter`, until `steps` end.
    async fn run_during_pause(
        &self,
        node: &Node,
        filter: RequestFilter,
        steps: impl Future<Output = Option<()>>,
    ) -> Option<()> {
        let runtime = &self.cluster.runtime;
        let request = runtime.timeout(MAX_FAULT_DURATION, node.triggers.hold_request(filter));
        let _request = request.await.ok()?;
        node.get_process().pause();
        let result = runtime.timeout(MAX_FAULT_DURATION, steps).await;
        node.get_process().resume();
        result.ok()?
    }

    /// Returns a node that neither owns the volume nor has its client.
    pub(super) fn find_non_owner(&self) -> Option<Arc<Node>> {
        let owner = self.cluster.find_owner(&self.name)?;
        let names = [&owner.name, &self.node.name];
        self.cluster.nodes.iter().find(|node| !names.contains(&&node.name)).cloned()
    }

    pub(super) fn set_node_unreachable(&self, node: &Node, is_unreachable: bool) {
        for peer in self.cluster.nodes.iter().filter(|peer| peer.name != node.name) {
            self.cluster.network.set_route_blocked(&peer.name, &node.name, is_unreachable);
        }
    }
}
