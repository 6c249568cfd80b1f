//! Rounds in which a copy or a marker must outlast the loss of an object.

use bytes::Bytes;
use snapdisk_api::{CreateSnapshotRequest, DeleteVolumeRequest, GcRequest, PageRequest};
use snapdisk_format::catalog::get_name_key;
use snapdisk_format::envelope::{Record, VersionRecord};
use snapdisk_format::keys;
use snapdisk_store::{Operation, PutCondition, StoreBackend};
use snapdisk_workload::BLOCK_BYTES;

use super::{
    NEW_VALUE, OLD_VALUE, Round, SNAPSHOT_NAME, check_read_result, create_block, verify_value,
};
use crate::workload::RETRY_DELAY;
use crate::workload::damage::create_first_version;

/// Within the first block of an entry that has one, even if it is compressed.
const FIRST_BLOCK_BYTE_INDEX: usize = 20;

impl Round<'_> {
    /// The store loses both objects of a pin, and possibly the fork's manifest.
    pub(super) async fn collect_without_both_pins(&self) -> Option<()> {
        let (cluster, random) = (self.cluster, &self.workload.random);
        self.create_overwritten_snapshot().await?;
        self.fork_snapshot().await?;
        let fork = cluster.store.find_manifest(&self.get_fork_name())?;
        cluster.store.get_memory_store().delete(&fork.get_origin_pin()?.get_keys()).await.ok()?;
        let manifest_key = keys::get_manifest_key(fork.id);
        if random.draw_bool(0.5) {
            cluster.damage.damage_object(&manifest_key, None).await;
        }
        let deletion = self.delete_snapshot().await;
        // It reports the loss as an error.
        self.collect_volume().await;
        cluster.damage.repair_object(&manifest_key).await;
        deletion.and(self.verify_volume(&fork.name).await)
    }

    /// An idle volume's snapshots outlast its manifest, even if a late duplicate replaces that.
    pub(super) async fn lose_idle_manifest(&self) -> Option<()> {
        let (cluster, random) = (self.cluster, &self.workload.random);
        let name = &self.workload.create_unchecked_volume(BLOCK_BYTES).await?;
        let manifest = cluster.store.find_manifest(name)?;
        let key = keys::get_manifest_key(manifest.id);
        let duplicate = cluster.store.get_memory_store().get(&key, None).await.ok()?.bytes;
        let (volume, request) =
            (name.clone(), CreateSnapshotRequest { name: SNAPSHOT_NAME.into() });
        self.call_server(async move |server, id, _| {
            server.volumes.create_snapshot(id, &volume, request).await
        })
        .await?;
        let version_key = keys::get_version_record_key(manifest.id);
        let record = VersionRecord::decode(&version_key, &self.read_marker(&version_key).await?);
        record.ok().filter(|record| record.version > manifest.version)?;
        cluster.damage.damage_object(&key, random.draw_bool(0.5).then_some(duplicate)).await;
        let listing = cluster.call_api(|server| {
            let name = name.clone();
            async move { server.volumes.list_snapshots(&name, PageRequest::default()).await }
        });
        let result = listing.await.result;
        cluster.damage.repair_object(&key).await;
        let is_listed =
            result.iter().flat_map(|page| &page.items).any(|it| it.name == SNAPSHOT_NAME);
        assert!(is_listed, "{name}@{SNAPSHOT_NAME} is lost with its manifest: {result:?}");
        Some(())
    }

    /// A forced deletion fences the owner, although the manifest that names it is lost.
    pub(super) async fn delete_without_manifest(&self) -> Option<()> {
        let cluster = self.cluster;
        let key = keys::get_manifest_key(cluster.store.find_manifest(&self.name)?.id);
        cluster.damage.damage_object(&key, None).await;
        let id = self.workload.allocate_request_id();
        let deletion = cluster.call_api(|server| {
            let (name, request) =
                (self.name.clone(), DeleteVolumeRequest { with_snapshots: true, force: true });
            async move { server.volumes.delete_volume(id, &name, request).await }
        });
        let result = deletion.await.result;
        cluster.damage.repair_object(&key).await;
        result.ok()?;
        let write = self.client.write(0, create_block(NEW_VALUE)).await;
        assert!(write.is_err(), "the deleted volume {} has acknowledged a write", self.name);
        Some(())
    }

    /// A duplicate of a deletion arrives after the loss of the name's record, and the name's reuse.
    pub(super) async fn repeat_deletion_after_lost_name(&self) -> Option<()> {
        let Self { cluster, workload, .. } = self;
        let name = workload.create_unchecked_volume(BLOCK_BYTES).await?;
        let id = workload.allocate_request_id();
        let delete_volume = || {
            let (name, request) =
                (name.clone(), DeleteVolumeRequest { with_snapshots: true, force: true });
            self.call_server(async move |server, _, _| {
                server.volumes.delete_volume(id, &name, request).await
            })
        };
        delete_volume().await?;
        // The name record would be rebuilt from an index entry.
        let request = GcRequest { volume: None, dry_run: false };
        self.call_server(async |server, _, _| server.jobs.run_gc(request, &|_| ()).await).await?;
        cluster.store.get_memory_store().delete(&[get_name_key(&name)]).await.ok()?;
        workload.create_named_volume(&name, BLOCK_BYTES).await?;
        delete_volume().await;
        assert!(cluster.store.find_manifest(&name).is_some(), "a duplicate has deleted {name}");
        Some(())
    }

    /// The recovery from a lost log state must take a lost entry from its copy, and trust no empty listing.
    pub(super) async fn lose_state_and_entry(&self) -> Option<()> {
        let (log, entry_key) = self.find_last_entry()?;
        self.commit_value(NEW_VALUE).await?;
        self.cluster.store.find_manifest(&self.name)?.get_owner_log().filter(|&it| it == log)?;
        self.cluster.damage.damage_object(&keys::get_log_state_key(log), None).await;
        let mut faults = self.select_requests(Operation::List, &keys::get_log_prefix(log));
        match self.workload.random.draw_bool(0.5) {
            true => self.cluster.damage.damage_object(&entry_key, None).await,
            false => faults.empty_listing_probability = 0.25,
        }
        self.cluster.nodes.iter().for_each(|node| node.store.set_config(faults.clone()));
        self.restart_owner().await?;
        self.recover_volume().await?;
        verify_value(&self.connect_without_token(&self.name).await?, NEW_VALUE).await
    }

    /// A late duplicate of a log state's creation must not hide the loss of an entry and its copy.
    pub(super) async fn revert_state_and_lose_entry(&self) -> Option<()> {
        let Self { cluster, name, .. } = self;
        let (log, entry_key) = self.wait_for_proven_entry().await?;
        self.read_marker(&keys::get_progress_marker_key(log)).await?;
        cluster.store.find_manifest(name)?.get_owner_log().filter(|&it| it == log)?;
        let state_key = keys::get_log_state_key(log);
        let duplicate =
            create_first_version(&cluster.store.find_log_state(log)?).encode(&state_key);
        for key in [&keys::get_copy_key(&entry_key), &entry_key, &state_key] {
            cluster.damage.damage_object(key, None).await;
        }
        cluster.damage.put(&state_key, duplicate, PutCondition::IfAbsent).await.ok()?;
        self.restart_owner().await?;
        let client = self.connect_without_token(name).await?;
        check_read_result(Ok(client.read(0, BLOCK_BYTES as u32).await.ok()?), OLD_VALUE)
    }

    /// A later write must not hide the loss of an entry and its copy.
    pub(super) async fn lose_earlier_entry(&self) -> Option<()> {
        let (_, entry_key) = self.find_last_entry()?;
        self.client.write(BLOCK_BYTES, create_block(NEW_VALUE)).await.ok()?;
        self.client.flush().await.ok()?;
        for key in [keys::get_copy_key(&entry_key), entry_key] {
            self.cluster.damage.damage_object(&key, None).await;
        }
        self.restart_owner().await?;
        let client = self.connect_without_token(&self.name).await?;
        check_read_result(Ok(client.read(0, BLOCK_BYTES as u32).await.ok()?), OLD_VALUE)
    }

    /// A block that is corrupt in its entry must be read from the entry's copy.
    pub(super) async fn corrupt_logged_block(&self) -> Option<()> {
        let (cluster, (_, key)) = (self.cluster, self.wait_for_proven_entry().await?);
        let mut bytes = cluster.store.get_memory_store().get(&key, None).await.ok()?.bytes.to_vec();
        *bytes.get_mut(FIRST_BLOCK_BYTE_INDEX)? ^= 1;
        cluster.damage.damage_object(&key, Some(bytes.into())).await;
        let restart = self.restart_owner().await;
        let result = self.verify_volume(&self.name).await;
        cluster.damage.repair_object(&key).await;
        restart.and(result)
    }

    /// A running server must replace its lost member entry, or the round times out.
    pub(super) async fn lose_member_entry(&self) -> Option<()> {
        let store = &self.cluster.store;
        let log = store.find_manifest(&self.name)?.owner?.log;
        let find_entry =
            || store.get_memory_store().list_objects(&format!("cluster/members/{log}")).pop();
        // An earlier round may have corrupted the entry, and that version must be lost too.
        self.cluster.damage.delete(&[find_entry()?.key]).await.ok()?;
        while find_entry().is_none() && !store.find_log_state(log)?.is_closed() {
            self.cluster.runtime.sleep(RETRY_DELAY).await;
        }
        Some(())
    }

    /// Markers are written in the background.
    async fn read_marker(&self, key: &str) -> Option<Bytes> {
        self.cluster.runtime.sleep(RETRY_DELAY).await;
        Some(self.cluster.store.get_memory_store().get(key, None).await.ok()?.bytes)
    }
}
