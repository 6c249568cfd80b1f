//! A round in which an owner with a stopped clock outlives its log state.

use std::time::Duration;

use snapdisk_emulator::FaultConfig;
use snapdisk_format::keys::{get_copy_key, get_log_entry_key, get_log_state_key};
use snapdisk_format::log::EntrySummary;
use snapdisk_store::Operation;
use snapdisk_workload::BLOCK_BYTES;

use super::{DELIVERY_DELAY, MAX_FAULT_DURATION, NEW_VALUE, Round, create_block, verify_value};
use crate::cluster::CLIENT_HOST;

/// Exceeds the wait for the lease of a rebuilt log.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(100);

impl Round<'_> {
    /// The log is idle and trimmed, and may lose its last entry, or has a gap among its entries in flight. A write
    /// that the owner acknowledges after the volume's recovery must be readable.
    pub(super) async fn lose_state_of_paused_owner(&self) -> Option<()> {
        let Self { cluster, name, node, workload, .. } = self;
        let runtime = &cluster.runtime;
        let taker = self.find_non_owner()?;
        let client = self.connect_without_token(name).await?;
        let (log, _) = self.wait_for_proven_entry().await?;
        let mut pending_write = None;
        if workload.random.draw_bool(0.5) {
            let key = get_log_entry_key(log, cluster.store.find_log_state(log)?.stored_end);
            let selection = self.select_requests(Operation::Put, &key);
            node.store.set_config(FaultConfig { is_unavailable: true, ..selection });
            pending_write = Some(client.write(0, create_block(NEW_VALUE)));
            runtime.sleep(DELIVERY_DELAY).await;
            drop(client.write(BLOCK_BYTES, create_block(NEW_VALUE)));
            runtime.sleep(DELIVERY_DELAY).await;
        } else {
            self.write_checkpoint().await?;
            let engine = &cluster.config.server.engine;
            runtime.sleep((engine.lease_duration + engine.log_cleanup_interval) * 2).await;
        }
        let is_owner = cluster.find_owner(name).is_some_and(|owner| owner.name == node.name);
        let recovery = async {
            cluster
                .store
                .find_manifest(name)?
                .get_owner_log()
                .filter(|&it| is_owner && it == log)?;
            node.get_process().pause_and_stop_clock();
            self.set_node_unreachable(node, true);
            let state = cluster.store.find_log_state(log)?;
            let is_empty = |it: &EntrySummary| it.last_sequences.is_empty();
            if pending_write.is_none()
                && state.trim_point.add_entries(1) == state.stored_end
                && matches!(&state.summaries[..], [summary] if is_empty(summary))
                && workload.random.draw_bool(0.5)
            {
                let key = get_log_entry_key(log, state.trim_point);
                cluster.damage.damage_object(&get_copy_key(&key), None).await;
                cluster.damage.damage_object(&key, None).await;
                runtime.mark_coverage("paused_owner_lost_last_entry");
            }
            cluster.damage.damage_object(&get_log_state_key(log), None).await;
            self.recover_volume().await
        };
        let result = runtime.timeout(RECOVERY_TIMEOUT, recovery).await;
        // A renewal or a read of either log state would reveal the takeover.
        let (key_substring, healed_config) = ("/state".to_owned(), self.healed_config.clone());
        node.store.set_config(FaultConfig { is_unavailable: true, key_substring, ..healed_config });
        node.get_process().resume();
        let write = pending_write.unwrap_or_else(|| client.write(0, create_block(NEW_VALUE)));
        let write_result = runtime.timeout(MAX_FAULT_DURATION, write).await;
        node.store.set_config(self.healed_config.clone());
        self.set_node_unreachable(node, false);
        result.ok()??;
        runtime.mark_coverage("paused_owner_outlived_log_state");
        write_result.ok()?.ok()?;
        let reader = workload.connect_with_token(CLIENT_HOST, &taker, name).await?;
        verify_value(&reader, NEW_VALUE).await
    }
}
