//! Rounds that aim faults at the replica set of one volume, while the store lacks its saved writes.

mod member_faults;
mod races;
mod store_promises;
mod total_loss;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use snapdisk_api::{CreateVolumeRequest, DurabilityClass, UpdateVolumeRequest, WaitingLog};
use snapdisk_format::LogId;
use snapdisk_format::log::LogPhase;
use snapdisk_workload::{
    BLOCK_BYTES, CacheMode, CheckedClient, OperationError, PendingOperation, VolumeKey,
};

use super::model::VolumeModel;
use super::{RETRY_DELAY, Workload};
use crate::cluster::{CLIENT_HOST, Node};

const BLOCK_COUNT: u64 = 4;
const VOLUME_BYTES: u32 = (BLOCK_COUNT * BLOCK_BYTES) as u32;
/// Unless a store request still hangs, every owner replaces its stopped members within this time.
const SET_REPAIR_DURATION: Duration = Duration::from_secs(3);

struct Round<'a> {
    workload: &'a Workload,
    name: String,
    key: VolumeKey,
}

/// A replicated log and its members, the owner first.
struct ObservedSet {
    log: LogId,
    members: Vec<Arc<Node>>,
}

impl Workload {
    pub(super) fn draw_durability(&self) -> DurabilityClass {
        match self.random.draw_bool(self.config.replicated_probability) {
            true => DurabilityClass::Replicated,
            false => DurabilityClass::Store,
        }
    }

    pub(super) async fn change_durability(&self, volume: &VolumeModel) {
        let (id, mut request) = (self.allocate_request_id(), UpdateVolumeRequest::default());
        request.durability = Some(self.draw_durability());
        let outcome = self.call_idempotent_api(|server| {
            let (name, request) = (volume.name.clone(), request.clone());
            async move { server.volumes.update_volume(id, &name, request).await }
        });
        self.accept_snapshot_outcome("class change", volume, None, outcome.await, &[]);
    }

    pub fn draw_replication_round_count(&self) -> usize {
        let has_sets = self.cluster.has_replica_disks() && self.cluster.nodes.len() >= 3;
        if has_sets && !self.config.is_fault_free { self.random.pick_item(&[0, 2, 6]) } else { 0 }
    }

    /// Needs a cluster without volumes, and leaves one.
    pub async fn run_replication_round(&self) {
        self.runtime.sleep(SET_REPAIR_DURATION).await;
        // Otherwise the faults of two rounds could destroy all three replicas of one set.
        while self.cluster.has_crashed_replica() {
            self.runtime.mark_coverage("late_set_repair_awaited");
            self.runtime.sleep(RETRY_DELAY).await;
        }
        let (id, name) =
            (self.allocate_request_id(), format!("replicated-{}", self.allocate_number()));
        let creation = self.cluster.call_api(|server| {
            let request = CreateVolumeRequest {
                name: name.clone(),
                size_bytes: VOLUME_BYTES.into(),
                durability: Some(DurabilityClass::Replicated),
                tenant: self.find_encrypted_tenant(),
                ..Default::default()
            };
            async move { server.volumes.create_volume(id, request).await }
        });
        creation.await.result.unwrap_or_else(|error| panic!("create {name}: {error:?}"));
        let round = Round { workload: self, name, key: self.checker.create_volume() };
        round.wait_for_takeovers().await;
        round.verify_random_promise().await;
        round.wait_for_takeovers().await;
        self.delete_and_collect_volumes().await;
        self.wait_until_servers_are_empty().await;
    }
}

impl Round<'_> {
    async fn verify_random_promise(&self) {
        match self.workload.random.draw_index(21) {
            0 => self.verify_commits_in_outage().await,
            1 => self.verify_loss_of_all_disks().await,
            2 | 18.. => self.verify_fallback_to_store().await,
            3 => self.verify_restore_without_replicas().await,
            // The only round that may lose a saved write.
            4 => return self.verify_gateway_detects_loss().await,
            _ => self.verify_member_faults().await,
        }
        self.verify_volume().await;
    }

    /// Opens the volume write-through, and checks all of it before any write can hide a loss.
    async fn connect_and_read(&self, node: &Node) -> Option<CheckedClient> {
        let Workload { checker, .. } = self.workload;
        let client =
            self.workload.open_export(CLIENT_HOST, &node.address, &self.name).await.ok()?;
        let client_id = self.workload.allocate_number();
        let session = checker.open_session(self.key, client_id, CacheMode::WriteThrough);
        let client = CheckedClient::new(client, checker.clone(), session);
        is_successful(client.read(0, VOLUME_BYTES)).await.then_some(client)
    }

    async fn write_block(&self, client: &CheckedClient) -> bool {
        let offset = self.workload.random.draw_number(0..=BLOCK_COUNT - 1) * BLOCK_BYTES;
        is_successful(client.write(offset, BLOCK_BYTES as u32, false)).await
    }

    /// Stays with `node`, even if another server has replaced it as the owner.
    async fn run_client(&self, node: &Node, is_writer: bool) -> Infallible {
        let runtime = &self.workload.runtime;
        loop {
            if let Some(client) = self.connect_and_read(node).await {
                while match is_writer {
                    true => self.write_block(&client).await,
                    false => is_successful(client.read(0, VOLUME_BYTES)).await,
                } {
                    runtime.sleep(runtime.random_duration(RETRY_DELAY)).await;
                }
            }
            runtime.sleep(RETRY_DELAY).await;
        }
    }

    async fn verify_volume(&self) {
        let client_id = self.workload.allocate_number();
        let session =
            self.workload.checker.open_session(self.key, client_id, CacheMode::WriteThrough);
        self.workload.verify_export(&self.name, session).await;
    }

    fn find_set(&self) -> Option<ObservedSet> {
        let cluster = &self.workload.cluster;
        let log = cluster.store.find_manifest(&self.name)?.get_owner_log()?;
        let state = cluster.store.find_log_state(log).filter(|it| it.phase == LogPhase::Open)?;
        let names = state.replication?.set.members.into_iter().map(|member| member.server.name);
        let find_node = |name| cluster.nodes.iter().find(|node| node.name == name).cloned();
        let members: Vec<_> = names.filter_map(find_node).collect();
        (!members.is_empty()).then_some(ObservedSet { log, members })
    }

    async fn wait_for_set(&self) -> ObservedSet {
        loop {
            match self.find_set() {
                Some(set) => return set,
                None => self.workload.runtime.sleep(RETRY_DELAY / 4).await,
            }
        }
    }

    /// Returns once no log of a stopped incarnation depends on a replica.
    async fn wait_for_takeovers(&self) {
        while self.workload.cluster.store.has_ownerless_replica_set() {
            self.workload.runtime.sleep(RETRY_DELAY).await;
        }
    }

    /// Completes `recovery` and all takeovers, while an operator declares any awaited server lost.
    async fn run_with_all_servers_lost<T>(&self, recovery: impl Future<Output = T>) -> T {
        let nodes = self.workload.cluster.nodes.iter();
        let names: Vec<_> = nodes.map(|node| node.name.clone()).collect();
        self.run_with_lost_servers(&names, recovery).await
    }

    /// Like [`Self::run_with_all_servers_lost`], but only for the servers with `names`.
    async fn run_with_lost_servers<T>(
        &self,
        names: &[String],
        recovery: impl Future<Output = T>,
    ) -> T {
        let recovery = async {
            let output = recovery.await;
            self.wait_for_takeovers().await;
            output
        };
        tokio::select! {
            biased;
            output = recovery => output,
            never = self.run_operator(names) => match never {},
        }
    }

    /// Declares each of `lost_names` lost whenever the status says that a log waits for it.
    async fn run_operator(&self, lost_names: &[String]) -> Infallible {
        self.run_operator_with_filter(|name| lost_names.contains(name)).await
    }

    /// Like [`Self::run_operator`], but evaluates `is_lost` before each declaration.
    async fn run_operator_with_filter(&self, is_lost: impl Fn(&String) -> bool) -> Infallible {
        self.declare_awaited_servers(|_, name| is_lost(name)).await
    }

    /// Acts only if a log waits for the fence of a peer set whose members are all in `lost_names`.
    async fn run_operator_for_lost_peer_sets(&self, lost_names: &[String]) -> Infallible {
        let is_set_lost = |log: &WaitingLog, _: &String| {
            log.is_awaiting_fence && log.awaited_servers.iter().all(|it| lost_names.contains(it))
        };
        self.declare_awaited_servers(is_set_lost).await
    }

    async fn declare_awaited_servers(
        &self,
        is_lost: impl Fn(&WaitingLog, &String) -> bool,
    ) -> Infallible {
        let Workload { cluster, runtime, .. } = self.workload;
        loop {
            runtime.sleep(RETRY_DELAY * 5).await;
            let status = cluster.call_api(async |server| server.get_status().await).await.result;
            let status = status.unwrap_or_else(|error| panic!("status failed: {error:?}"));
            for log in &status.waiting_logs {
                for name in &log.awaited_servers {
                    if !is_lost(log, name) {
                        continue;
                    }
                    runtime.mark_coverage("operator_declared_server_lost");
                    let call = cluster.call_api(|server| {
                        let name = name.clone();
                        async move { server.declare_server_lost(&name).await }
                    });
                    let result = call.await.result;
                    tracing::info!(name, ?result, "a server is declared lost");
                }
            }
        }
    }
}

/// Returns `false` if the connection has closed.
async fn is_successful(operation: PendingOperation) -> bool {
    match operation.await {
        Ok(()) => true,
        Err(OperationError::Client(snapdisk_nbd::ClientError::Disconnected(_))) => false,
        Err(error) => panic!("a request to a replicated volume failed: {error}"),
    }
}
