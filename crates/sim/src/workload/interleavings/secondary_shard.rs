//! Rounds in which only the secondary shard of the owner's log has its last entries.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_emulator::{DelayRange, FaultConfig};
use snapdisk_format::LogId;
use snapdisk_format::keys::{
    ENTRY_COPIES_PREFIX, get_log_entry_key, get_log_entry_prefix, get_log_state_key,
    get_secondary_use_key, parse_secondary_key,
};
use snapdisk_store::{Operation, StoreBackend};
use snapdisk_workload::BLOCK_BYTES;

use super::{
    MAX_FAULT_DURATION, NEW_VALUE, OLD_VALUE, Round, check_read_result, create_block, verify_value,
};
use crate::cluster::{CLIENT_HOST, Node};

/// Longer than the delay after which an entry is late, and shorter than the timeout of a request.
const STALL: DelayRange =
    DelayRange { min: Duration::from_millis(140), max: Duration::from_millis(200) };
/// This many commits replace the latencies that earlier faults have left in the estimate of a late entry.
const LATENCY_SAMPLE_COUNT: usize = 28;
const MAX_STALLED_COMMIT_COUNT: usize = 12;
const LAST_VALUE: u8 = 3;

impl Round<'_> {
    /// The owner crashes, or its clock stops, and the store loses at most one object.
    pub(super) async fn replace_owner_with_secondary_entries(&self) -> Option<()> {
        let owner = self.cluster.find_owner(&self.name)?;
        let result = match self.workload.random.draw_bool(0.3) {
            true => self.write_on_replaced_owner(&owner).await,
            false => self.crash_owner_and_lose_object(&owner).await,
        };
        owner.store.set_config(self.healed_config.clone());
        // The next round needs a cluster without faults.
        self.cluster.runtime.sleep(MAX_FAULT_DURATION).await;
        result
    }

    async fn crash_owner_and_lose_object(&self, owner: &Arc<Node>) -> Option<()> {
        let Self { cluster, name, workload, .. } = self;
        let log = self.commit_on_secondary_shard(owner).await?;
        if workload.random.draw_bool(0.3) {
            // The secondary shard is idle for long enough to be deactivated.
            cluster.runtime.sleep(MAX_FAULT_DURATION).await;
        }
        let last_key = self.list_secondary_keys(log).pop();
        let number = last_key.as_deref().and_then(parse_secondary_key).map(|(_, number)| number);
        let entry_key = number.map(|number| get_log_entry_key(log, number));
        let kind_index = workload.random.draw_index(3);
        if let Some(key) = [last_key, Some(get_secondary_use_key(log)), None][kind_index].clone() {
            cluster.store.get_memory_store().delete(&[key]).await.ok()?;
        }
        self.restart_without_entry_faults(owner, log).await?;
        verify_value(&self.connect_without_token(name).await?, NEW_VALUE).await?;
        let Some(entry_key) = entry_key.filter(|_| kind_index == 2) else { return Some(()) };
        cluster.damage.damage_object(&entry_key, None).await;
        let restart = self.restart_owner().await;
        let client = self.connect_without_token(name).await;
        let is_refused = cluster.store.find_manifest(name).is_some_and(|it| it.owner.is_none());
        assert!(client.is_some() || restart.is_none() || !is_refused, "{entry_key} has no copy");
        let result = verify_value(&client?, NEW_VALUE).await;
        cluster.damage.repair_object(&entry_key).await;
        result
    }

    /// A write that the owner acknowledges after its replacement must be readable.
    async fn write_on_replaced_owner(&self, owner: &Arc<Node>) -> Option<()> {
        let Self { cluster, name, workload, .. } = self;
        let (runtime, taker) = (&cluster.runtime, self.find_non_owner()?);
        let client = workload.open_export(CLIENT_HOST, &owner.address, name).await.ok()?;
        let log = self.commit_on_secondary_shard(owner).await?;
        let shard_index = owner.shards.get_shard_index(&get_log_state_key(log));
        let outage = FaultConfig { is_unavailable: true, ..FaultConfig::default() };
        owner.shards.set_faults(runtime, shard_index, Some(outage));
        owner.get_process().pause_and_stop_clock();
        self.set_node_unreachable(owner, true);
        let takeover = workload.open_export(CLIENT_HOST, &taker.address, name);
        let reader = runtime.timeout(MAX_FAULT_DURATION * 2, takeover).await;
        owner.get_process().resume();
        let write = client.write(0, create_block(LAST_VALUE));
        let write_result = runtime.timeout(MAX_FAULT_DURATION / 5, write).await;
        drop(client);
        owner.shards.set_faults(runtime, shard_index, None);
        owner.store.set_config(self.healed_config.clone());
        self.set_node_unreachable(owner, false);
        let reader = reader.ok()?.ok()?;
        runtime.mark_coverage("paused_owner_with_secondary_replaced");
        write_result.ok()?.ok()?;
        verify_value(&reader, LAST_VALUE).await
    }

    /// A later entry must reveal the loss of both secondary objects. The damage stays, so this round is the last.
    pub(super) async fn lose_secondary_entry(&self) -> Option<()> {
        let Self { cluster, name, .. } = self;
        let owner = cluster.find_owner(name)?;
        let steps = async {
            let log = self.commit_on_secondary_shard(&owner).await?;
            let keys = self.list_secondary_keys(log);
            self.client.write(BLOCK_BYTES, create_block(NEW_VALUE)).await.ok()?;
            self.client.flush().await.ok()?;
            Some((log, keys.last_chunk::<2>()?.clone()))
        };
        let result = cluster.runtime.timeout(MAX_FAULT_DURATION * 4, steps).await;
        let Ok(Some((log, keys))) = result else {
            owner.store.set_config(self.healed_config.clone());
            return None;
        };
        keys.iter().for_each(|key| cluster.store.record_damage(key));
        cluster.store.get_memory_store().delete(&keys).await.expect("it has no faults");
        cluster.runtime.mark_coverage("fault_secondary_entry_lost");
        self.restart_without_entry_faults(&owner, log).await?;
        let client = self.connect_without_token(name).await?;
        check_read_result(Ok(client.read(0, BLOCK_BYTES as u32).await.ok()?), NEW_VALUE)
    }

    /// Saves [`NEW_VALUE`] while the primary shard refuses the entries of `owner`, and leaves that fault.
    async fn commit_on_secondary_shard(&self, owner: &Node) -> Option<LogId> {
        let Self { cluster, name, .. } = self;
        let log = cluster.store.find_manifest(name)?.get_owner_log()?;
        for _ in 0..LATENCY_SAMPLE_COUNT {
            self.commit_value(OLD_VALUE).await?;
        }
        let selection = self.select_requests(Operation::Put, &get_log_entry_prefix(log));
        owner.store.set_config(FaultConfig {
            tail_probability: 1.0,
            tail_delay: STALL,
            ..selection.clone()
        });
        let is_active =
            || cluster.store.find_log_state(log).is_some_and(|it| it.uses_secondary_shard);
        for _ in (0..MAX_STALLED_COMMIT_COUNT).take_while(|_| !is_active()) {
            self.commit_value(OLD_VALUE).await?;
        }
        self.commit_value(OLD_VALUE).await.filter(|()| is_active())?;
        cluster.runtime.sleep(STALL.max).await;
        owner.store.set_config(FaultConfig { is_unavailable: true, ..selection });
        cluster
            .runtime
            .timeout(MAX_FAULT_DURATION / 5, self.commit_value(NEW_VALUE))
            .await
            .ok()??;
        cluster.store.find_manifest(name)?.get_owner_log().filter(|&it| it == log)
    }

    /// The restarted server may close `log`, so its faults end with the crash.
    async fn restart_without_entry_faults(&self, owner: &Node, log: LogId) -> Option<()> {
        self.cluster.store.find_manifest(&self.name)?.get_owner_log().filter(|&it| it == log)?;
        let heal = async { owner.store.set_config(self.healed_config.clone()) };
        futures::join!(self.restart_owner(), heal).0
    }

    fn list_secondary_keys(&self, log: LogId) -> Vec<String> {
        let objects = self
            .cluster
            .store
            .get_memory_store()
            .list_objects(&format!("{ENTRY_COPIES_PREFIX}{log}-"));
        objects.into_iter().map(|object| object.key).collect()
    }
}
