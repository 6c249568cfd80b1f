//! A round in which every response for an intact object is wrong, as from a cache.

use std::pin::pin;

use futures::future::maybe_done;
use snapdisk_api::RestoreVolumeRequest;
use snapdisk_format::keys::{get_copy_key, get_log_state_key};

use super::{MAX_FAULT_DURATION, NEW_VALUE, Round, SNAPSHOT_NAME, verify_value};

impl Round<'_> {
    /// Neither a takeover, `volume recover` nor a forced restore may give up a stored write.
    pub(super) async fn recover_with_wrong_bodies(&self) -> Option<()> {
        let (cluster, random) = (self.cluster, &self.workload.random);
        self.create_overwritten_snapshot().await?;
        let (log, entry_key) = self.wait_for_proven_entry().await?;
        let copy_key = get_copy_key(&entry_key);
        let (wrong_keys, is_entry_lost) = random.pick_item(&[
            (vec![get_log_state_key(log)], false),
            (vec![entry_key.clone(), copy_key.clone()], false),
            (vec![copy_key], true),
            (Vec::new(), true),
        ]);
        tracing::info!(?wrong_keys, entry_key, is_entry_lost);
        if is_entry_lost {
            cluster.damage.damage_object(&entry_key, None).await;
        }
        cluster.wrong_bodies.set_keys(wrong_keys);
        let mut recovery = pin!(maybe_done(async {
            self.restart_owner().await?;
            match random.draw_bool(0.5) {
                true => self.recover_volume().await,
                false => self.force_restore().await,
            }
        }));
        cluster.runtime.timeout(MAX_FAULT_DURATION, recovery.as_mut()).await.ok();
        cluster.wrong_bodies.set_keys(Vec::new());
        cluster.damage.repair_object(&entry_key).await;
        recovery.await;
        let snapshots = cluster.store.find_manifest(&self.name)?.snapshots;
        let export_name = match snapshots.iter().find(|it| it.name.starts_with("before-restore")) {
            Some(backup) => format!("{}@{}", self.name, backup.name),
            None => self.name.clone(),
        };
        verify_value(&self.connect_without_token(&export_name).await?, NEW_VALUE).await
    }

    async fn force_restore(&self) -> Option<()> {
        let id = self.workload.allocate_request_id();
        let restore = self.cluster.call_api(|server| {
            let name = self.name.clone();
            let request = RestoreVolumeRequest { snapshot: SNAPSHOT_NAME.into(), force: true };
            async move { server.volumes.restore_volume(id, &name, request).await }
        });
        restore.await.result.ok().map(drop)
    }
}
