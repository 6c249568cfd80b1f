//! Damage to the state of a replicated log whose last saved writes are only on its replicas.
//!
//! The recovery must keep those writes, and must stop an owner that replies under its peers' grants.

use std::time::Duration;

use bytes::Bytes;
use snapdisk_api::ErrorCode;
use snapdisk_emulator::FaultConfig;
use snapdisk_format::envelope::Record;
use snapdisk_format::keys;
use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::replication::Replication;
use snapdisk_store::{PutCondition, StoreBackend};

use super::client::Connection;
use super::{BLOCK_COUNT, Damage, Round, Scope, TestVolume};
use crate::cluster::{CLIENT_HOST, Node};
use crate::workload::{RETRY_DELAY, Workload};

/// An owner has formed its set within this time.
const SET_CREATION_DURATION: Duration = Duration::from_secs(3);
/// For a request to a server without the store, which need not reply.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(300);

impl Round<'_> {
    /// Returns `false`, without a fault, if `volume` has no replica set.
    pub(super) async fn damage_replicated_state(&self, volume: &TestVolume) -> bool {
        let Workload { cluster, random, runtime, .. } = self.workload;
        let Some(owner) = cluster.find_owner(&volume.name) else { return false };
        let mut old_connection = self.connect_to_node(volume, &owner).await;
        runtime.sleep(SET_CREATION_DURATION).await;
        let Some(log) = self.get_manifest(volume).get_owner_log() else { return false };
        let state = cluster.store.find_log_state(log).expect("an owner's log has a state");
        let is_member = |node: &&Node| {
            state.get_replica_members().iter().any(|member| member.server.name == node.name)
        };
        let nodes = || cluster.nodes.iter().map(|node| &**node);
        let (mut members, mut takers): (Vec<_>, _) = nodes().partition(is_member);
        if state.get_replica_members().first().is_none_or(|it| it.server.name != owner.name) {
            return false;
        }
        if takers.is_empty() {
            (members, takers) = nodes().partition(|node| node.name == owner.name);
        }
        let healed_config = owner.store.get_config();
        let set_store_unavailable = |is_unavailable| {
            let config = FaultConfig { is_unavailable, ..healed_config.clone() };
            members.iter().for_each(|node| node.store.set_config(config.clone()));
        };
        let set_owner_isolated = |is_blocked| {
            for taker in &takers {
                cluster.network.set_route_blocked(&taker.name, &owner.name, is_blocked);
            }
        };

        set_store_unavailable(true);
        runtime.timeout(REQUEST_TIMEOUT, self.save_blocks(&mut old_connection)).await.ok();
        set_owner_isolated(true);
        runtime.mark_coverage("fault_damaged_replicated_log_state");
        let incarnation = random.draw_bool(0.3).then(|| log.get_incarnation_log());
        for log in std::iter::once(log).chain(incarnation) {
            let key = keys::get_log_state_key(log);
            tracing::info!(key, "a log state that names a replica set is damaged");
            let bytes = random.draw_bool(0.5).then(|| Bytes::from_static(b"damaged"));
            cluster.damage.damage_object(&key, bytes).await;
            self.damages.lock().push(Damage { key, scope: Scope::Log(log) });
        }
        if incarnation.is_none() && random.draw_bool(0.5) {
            let key = keys::get_log_state_key(log);
            let duplicate = create_first_version(&state).encode(&key);
            if cluster.damage.put(&key, duplicate, PutCondition::IfAbsent).await.is_ok() {
                tracing::info!(key, "a late duplicate of its creation replaces a lost log state");
            }
        } else if incarnation.is_none() {
            tracing::info!(%log, "the set record is lost too");
            let result =
                cluster.store.get_memory_store().delete(&[keys::get_replica_set_key(log)]).await;
            result.expect("a memory store has no faults");
        }

        self.recover_on_node(volume, takers[0]).await;
        loop {
            let mut connection = self.connect_to_node(volume, takers[0]).await;
            if verify_blocks(&connection).await && self.save_blocks(&mut connection).await {
                break;
            }
        }
        old_connection.clear_written_values();
        runtime.timeout(REQUEST_TIMEOUT, verify_blocks(&old_connection)).await.ok();
        set_store_unavailable(false);
        set_owner_isolated(false);
        true
    }

    async fn connect_to_node<'a>(&self, volume: &'a TestVolume, node: &Node) -> Connection<'a> {
        loop {
            let export_name = format!("{}+{}", volume.name, self.get_manifest(volume).token);
            match self.workload.open_export(CLIENT_HOST, &node.address, &export_name).await {
                Ok(client) => return Connection::new(client, volume),
                Err(_) => self.workload.runtime.sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Writes and flushes two blocks. Returns `false` if the connection has failed.
    async fn save_blocks(&self, connection: &mut Connection<'_>) -> bool {
        for index in 0..2 {
            if connection.write_block(index, self.workload.allocate_number().into()).await.is_err()
            {
                return false;
            }
        }
        connection.flush_writes().await.is_ok()
    }

    /// A refusal means that a server had read the state before its damage.
    async fn recover_on_node(&self, volume: &TestVolume, node: &Node) {
        let id = self.workload.allocate_request_id();
        loop {
            let name = volume.name.clone();
            let call = node.call_server(move |server| async move {
                server.volumes.recover_damaged_volume(id, &name).await
            });
            match call.await.expect("the server is running") {
                Ok(_) => return,
                Err(error) if error.code == ErrorCode::FailedPrecondition => return,
                Err(error) => assert!(error.is_retryable(), "recover failed: {error:?}"),
            }
            self.workload.runtime.sleep(RETRY_DELAY).await;
        }
    }
}

pub(in crate::workload) fn create_first_version(state: &LogState) -> LogState {
    LogState {
        version: 0,
        phase: LogPhase::Open,
        trim_point: Default::default(),
        trimmed_ranges: Vec::new(),
        retained_entries: Vec::new(),
        stored_end: Default::default(),
        acknowledged_end: None,
        uses_secondary_shard: false,
        summaries: Vec::new(),
        volumes: Vec::new(),
        replication: state.replication.as_ref().map(|it| Replication::new(it.incarnation)),
        ..state.clone()
    }
}

/// Returns `false` if the connection has failed.
async fn verify_blocks(connection: &Connection<'_>) -> bool {
    let reads = (0..BLOCK_COUNT).map(|index| connection.verify_block(index));
    futures::future::try_join_all(reads).await.is_ok()
}
