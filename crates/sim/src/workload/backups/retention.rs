//! Checks that a prune never removes the newest restorable backup, after overlaps and damage.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use snapdisk_api::{ErrorCode, PruneBackupsRequest, VerifyBackupRequest};
use snapdisk_emulator::FaultConfig;
use snapdisk_store::{Operation, PutCondition, StoreBackend};

use super::{VolumeModel, Workload, get_location};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Workload {
    /// The volumes must be idle, and have no backup yet.
    pub(super) async fn check_retention(&self, volumes: &[Arc<VolumeModel>]) {
        let Some(volume) = volumes.first() else { return };
        // In the order of their starts. Each has a write that the previous one lacks.
        let mut ids = vec![self.back_up_all_volumes().await];
        self.verify_head(volume).await;
        if self.random.draw_bool(0.5) {
            let Some(pair) = self.overlap_backups(volume).await else { return };
            ids.extend(pair);
        } else {
            ids.push(self.back_up_all_volumes().await);
        }
        if self.random.draw_bool(0.7) {
            self.damage_backup(self.random.pick_item(&ids[1..])).await;
        }
        let newest = self.find_newest_restorable(&ids).await;
        assert!(newest.is_some(), "none of the backups {ids:?} can be restored");
        let prune = self.finish_call(async |server| {
            let request = PruneBackupsRequest {
                location: get_location(),
                keep: Some(1),
                ..Default::default()
            };
            match server.backups.prune_backups(request).await {
                Err(error) if error.code == ErrorCode::DataLoss => Ok(()),
                result => result.map(drop),
            }
        });
        prune.await;
        let remaining = self.find_newest_restorable(&ids).await;
        assert_eq!(
            remaining, newest,
            "a prune has removed the newest restorable backup of {ids:?}"
        );
        self.runtime.mark_coverage("admin_backup_retention_checked");
    }

    /// Returns a full backup, and an incremental one that starts later and ends earlier. Returns `None`
    /// if the first was repeated, since the order of their starts is then unknown.
    async fn overlap_backups(&self, volume: &VolumeModel) -> Option<[u64; 2]> {
        let bucket = &self.cluster.backup_bucket;
        let list =
            self.finish_call(async |it| it.backups.list_backups(&get_location()).await).await;
        let earlier_ids = Vec::from_iter(list.incomplete_backups.iter().map(|it| it.id));
        // The full backup must open a run of its own, whose number then identifies its index.
        self.remove_backups(&earlier_ids).await;
        let healthy = bucket.store.get_config();
        let block_puts = |key_substring| {
            let (operations, error_probability) = (vec![Operation::Put], 1.0);
            let faults =
                FaultConfig { operations, key_substring, error_probability, ..healthy.clone() };
            bucket.store.set_config(faults);
        };
        block_puts("backups/indexes/".to_owned());
        let back_up_meanwhile = async {
            let id = loop {
                self.runtime.sleep(POLL_INTERVAL).await;
                let runs =
                    self.list_backups().await.into_iter().flat_map(|it| it.incomplete_backups);
                if let Some(id) = runs.map(|run| run.id).find(|id| !earlier_ids.contains(id)) {
                    break id;
                }
            };
            block_puts(format!("backups/indexes/{id:016x}/"));
            self.verify_head(volume).await;
            let id = self.back_up_all_volumes().await;
            bucket.store.set_config(healthy.clone());
            id
        };
        let ((full_id, was_repeated), later_id) =
            join(self.request_final_backup(true), back_up_meanwhile).await;
        (!was_repeated).then_some([full_id, later_id])
    }

    /// Deletes or corrupts one of the objects that the run of backup `id` has written.
    async fn damage_backup(&self, id: u64) {
        let objects = &self.cluster.backup_bucket.objects;
        let list_keys = |kind| objects.list_objects(&format!("backups/{kind}/{id:016x}/"));
        let key =
            self.random.pick_item(&["indexes", "records", "packs"].map(list_keys).concat()).key;
        let result = if self.random.draw_bool(0.5) {
            objects.delete(&[key]).await
        } else {
            let object = objects.get(&key, None).await.expect("a listed object exists");
            let mut bytes = object.bytes.to_vec();
            bytes[0] ^= 1;
            objects.put(&key, bytes.into(), PutCondition::Always).await.map(drop)
        };
        result.expect("a memory store has no faults");
    }

    async fn find_newest_restorable(&self, ids: &[u64]) -> Option<u64> {
        for &id in ids.iter().rev() {
            let is_restorable = self.finish_call(|server| async move {
                let request = VerifyBackupRequest {
                    location: get_location(),
                    backup: Some(id),
                    volumes: vec![],
                };
                match server.backups.verify_backup(request, &|_| ()).await {
                    Err(error)
                        if matches!(error.code, ErrorCode::DataLoss | ErrorCode::NotFound) =>
                    {
                        Ok(false)
                    }
                    result => result.map(|report| report.problems.is_empty()),
                }
            });
            if is_restorable.await {
                return Some(id);
            }
        }
        None
    }
}
