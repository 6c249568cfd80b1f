//! Backups and prunes under the faults of the workload, and a restore of all volumes at its end.

mod retention;

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use snapdisk_api::{
    ApiError, BackupInfo, BackupList, BackupLocation, BackupReport, CreateBackupRequest, ErrorCode,
    Problem, PruneBackupsRequest, RestoreBackupRequest, VerifyBackupRequest,
};
use snapdisk_emulator::{DelayRange, FaultConfig};
use snapdisk_server::Server;
use snapdisk_store::{Operation, PutCondition, StoreBackend};
use snapdisk_workload::CacheMode;

use super::model::VolumeModel;
use super::{STEP_TIMEOUT, Stage, Workload};

const BACKUP_PROBABILITY: f64 = 0.25;
const MAX_CORRUPTION_INTERVAL: Duration = Duration::from_secs(12);
const MAX_CALL_INTERVAL: Duration = Duration::from_secs(2);

fn get_location() -> BackupLocation {
    BackupLocation { url: "s3://backups".into(), ..Default::default() }
}

fn is_missing_object(message: &str) -> bool {
    message.starts_with("object ") && message.ends_with("does not exist")
}

/// What a seed does to the location during its faults.
#[derive(Clone, Copy)]
pub struct BackupPlan {
    has_prunes: bool,
}

impl BackupPlan {
    /// A rebuilt catalog also lists a backup whose prune has not yet deleted its index.
    fn must_be_intact(self, backup: &BackupInfo) -> bool {
        !(self.has_prunes && backup.is_recovered)
    }
}

impl Workload {
    /// Returns `None` if this seed has no backups.
    pub fn start_backups(self: &Arc<Self>) -> Option<BackupPlan> {
        if !self.random.draw_bool(BACKUP_PROBABILITY) {
            return None;
        }
        let can_corrupt_catalog = self.random.draw_bool(0.3);
        let plan = BackupPlan { has_prunes: !can_corrupt_catalog || self.random.draw_bool(0.5) };
        for is_pruning in [false, false].into_iter().chain(plan.has_prunes.then_some(true)) {
            let workload = self.clone();
            self.spawn_task(async move {
                while workload.get_stage() == Stage::Faulty {
                    let gap = workload.runtime.random_duration(MAX_CALL_INTERVAL);
                    workload.sleep_unless_stopping(gap).await;
                    match is_pruning {
                        true => workload.prune_once().await,
                        false => workload.back_up_once(plan).await,
                    };
                }
            });
        }
        if can_corrupt_catalog {
            let workload = self.clone();
            self.spawn_task(async move { workload.corrupt_catalog_repeatedly().await });
        }
        Some(plan)
    }

    /// A deletion would let a late duplicate of the first PUT roll the catalog back.
    async fn corrupt_catalog_repeatedly(&self) {
        while self.get_stage() == Stage::Faulty {
            self.sleep_unless_stopping(self.runtime.random_duration(MAX_CORRUPTION_INTERVAL)).await;
            let bytes = format!("corrupt-{}", self.allocate_number());
            let objects = &self.cluster.backup_bucket.objects;
            let result = objects.put("backups/catalog", bytes.into(), PutCondition::Always).await;
            result.expect("a memory store has no faults");
        }
    }

    /// Returns `None` if the server is down, or the call fails in a way that faults explain.
    async fn call_backups<T: Send + 'static, F>(&self, call: impl FnOnce(Server) -> F) -> Option<T>
    where
        F: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        let result = self.cluster.pick_node().call_server(call).await?;
        let check_error = |error: &ApiError| {
            use ErrorCode::{FailedPrecondition, NotFound, Unavailable};
            let is_allowed = matches!(error.code, FailedPrecondition | NotFound | Unavailable);
            assert!(is_allowed, "a call on backups failed: {error:?}");
        };
        result.inspect_err(check_error).ok()
    }

    async fn list_backups(&self) -> Option<BackupList> {
        self.call_backups(async |server| server.backups.list_backups(&get_location()).await).await
    }

    async fn back_up_once(&self, plan: BackupPlan) -> Option<()> {
        let volume = self.random.pick_item(&self.state.lock().volumes);
        let request = CreateBackupRequest {
            location: get_location(),
            volumes: Vec::from_iter(self.random.draw_bool(0.2).then(|| volume.name.clone())),
            full: self.random.draw_bool(0.1),
            omit_failed: false,
        };
        let id = self.allocate_request_id();
        let call = async move |it: Server| it.backups.create_backup(id, request, &|_| ()).await;
        let BackupReport { backup, problems } = self.call_backups(call).await?;
        let missing = problems.iter().find(|problem| is_missing_object(&problem.message));
        assert!(missing.is_none(), "a backup reports {missing:?}");
        let id = backup?.id;
        self.runtime.mark_coverage("admin_backup_completed");
        let request =
            VerifyBackupRequest { location: get_location(), backup: Some(id), volumes: vec![] };
        let call = async |it: Server| it.backups.verify_backup(request, &|_| ()).await;
        let result = self.cluster.pick_node().call_server(call).await?;
        let damage = match result {
            Ok(report) => report.problems.into_iter().find(|it| !it.is_unverified)?.message,
            Err(error) => Some(error).filter(|it| it.code == ErrorCode::DataLoss)?.message,
        };
        let backups = self.list_backups().await?.backups;
        let is_pruned =
            backups.iter().all(|backup| backup.id != id || !plan.must_be_intact(backup));
        assert!(is_pruned, "backup {id} is damaged: {damage}");
        Some(())
    }

    /// Also removes the newest backup, on which a run builds, and the runs themselves.
    async fn prune_once(&self) -> Option<()> {
        let list = self.list_backups().await?;
        let ids = list.backups.iter().map(|it| (it.id, 0.3));
        let ids = ids.chain(list.incomplete_backups.iter().map(|it| (it.id, 0.15)));
        let request = PruneBackupsRequest {
            location: get_location(),
            backups: ids.filter(|it| self.random.draw_bool(it.1)).map(|it| it.0).collect(),
            keep: Some(2),
            dry_run: false,
        };
        self.call_backups(async |it| it.backups.prune_backups(request).await).await.map(drop)
    }

    /// Repeats a long call that faults can no longer fail, apart from those that began earlier.
    async fn finish_call<T: Send + 'static, F>(&self, call: impl Fn(Server) -> F) -> T
    where
        F: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        let outcome = self.cluster.call_api_with_timeouts(STEP_TIMEOUT..=STEP_TIMEOUT, call).await;
        outcome.result.unwrap_or_else(|error| panic!("a final call on backups failed: {error:?}"))
    }

    /// Returns the identifier of the new backup, and whether the call was repeated.
    async fn request_final_backup(&self, full: bool) -> (u64, bool) {
        let id = self.allocate_request_id();
        let call = |server: Server| async move {
            let request =
                CreateBackupRequest { location: get_location(), full, ..Default::default() };
            server.backups.create_backup(id, request, &|_| ()).await
        };
        let outcome = self.cluster.call_api_with_timeouts(STEP_TIMEOUT..=STEP_TIMEOUT, call).await;
        match outcome.result {
            Ok(BackupReport { backup: Some(backup), .. }) => (backup.id, outcome.was_repeated),
            result => panic!("the final backup has failed: {result:?}"),
        }
    }

    async fn back_up_all_volumes(&self) -> u64 {
        self.request_final_backup(false).await.0
    }

    /// Reads the whole volume, and then writes to it with FUA.
    async fn verify_head(&self, volume: &VolumeModel) {
        let (client_id, mode) = (self.allocate_number(), CacheMode::WriteThrough);
        let session = self.checker.open_session(volume.key, client_id, mode);
        self.verify_export(&volume.name, session).await;
    }

    /// Backs up the idle volumes on top of the earlier backups, deletes them, and restores them. The
    /// checker then expects the same content as before.
    pub async fn restore_final_backup(&self, plan: BackupPlan) {
        let bucket = &self.cluster.backup_bucket;
        let healthy = FaultConfig::with_latency(self.cluster.config.store.latency);
        // The prune reads the catalog before the run opens, and lists the objects of that run.
        bucket.store.set_config(FaultConfig {
            operations: vec![Operation::List],
            key_substring: "backups/indexes/".into(),
            tail_probability: 0.5,
            tail_delay: DelayRange::from_millis(200, 2000),
            ..healthy.clone()
        });
        let prune = self.finish_call(async |server| {
            let request = PruneBackupsRequest { location: get_location(), ..Default::default() };
            server.backups.prune_backups(request).await
        });
        join(prune, self.back_up_all_volumes()).await;
        bucket.store.set_config(healthy);
        // The final backup finds the manifests of its base, and durable writes that are only in logs.
        let volumes = self.state.lock().volumes.clone();
        join_all(volumes.iter().map(|volume| self.verify_head(volume))).await;
        let final_id = Some(self.back_up_all_volumes().await);
        let list =
            self.finish_call(async |it| it.backups.list_backups(&get_location()).await).await;
        for id in
            list.backups.iter().filter(|it| plan.must_be_intact(it)).map(|backup| Some(backup.id))
        {
            let report = self.finish_call(|server| async move {
                let request =
                    VerifyBackupRequest { location: get_location(), backup: id, volumes: vec![] };
                server.backups.verify_backup(request, &|_| ()).await
            });
            assert_eq!(report.await.problems, [], "backup {id:?} is damaged");
        }
        self.delete_and_collect_volumes().await;
        assert_eq!(self.restore_during_collections(final_id).await, [], "the restore has failed");
        // Only the pins of the restored forks now keep the segments of their sources.
        for _ in 0..2 {
            self.finish_call(async |it| it.jobs.run_gc(Default::default(), &|_| ()).await).await;
        }
        let expected = volumes.iter().map(|volume| volume.name.clone()).collect();
        assert_eq!(self.list_volume_names().await, expected, "wrong list of restored volumes");
        join_all(volumes.iter().map(|volume| async {
            self.verify_head(volume).await;
            let snapshots = volume.snapshots.lock().clone();
            for snapshot in snapshots {
                let export_name = format!("{}@{}", volume.name, snapshot.name);
                self.verify_export(&export_name, self.checker.open_snapshot(snapshot.key)).await;
            }
        }))
        .await;
        self.runtime.mark_coverage("admin_backup_restored");
        self.check_retention(&volumes).await;

        let list =
            self.finish_call(async |it| it.backups.list_backups(&get_location()).await).await;
        let ids = list.backups.iter().map(|it| it.id);
        let ids = Vec::from_iter(ids.chain(list.incomplete_backups.iter().map(|it| it.id)));
        // A late duplicate of a PUT can recreate an object after a prune.
        while bucket.objects.list_objects("backups/").len() > 1 {
            self.remove_backups(&ids).await;
        }
    }

    async fn remove_backups(&self, ids: &[u64]) {
        let prune = |server: Server| {
            let (location, backups) = (get_location(), ids.to_vec());
            let request = PruneBackupsRequest { location, backups, ..Default::default() };
            async move { server.backups.prune_backups(request).await }
        };
        self.finish_call(prune).await;
    }

    /// `backup` is needed after a rollback of the bucket, whose earlier backups are of another cluster.
    async fn restore_during_collections(&self, backup: Option<u64>) -> Vec<Problem> {
        let restore = self.finish_call(|server| async move {
            let request =
                RestoreBackupRequest { location: get_location(), backup, ..Default::default() };
            server.backups.restore_backup(request, &|_| ()).await
        });
        let collect = async {
            loop {
                self.runtime.sleep(self.runtime.random_duration(MAX_CALL_INTERVAL)).await;
                self.finish_call(async |it| it.jobs.run_gc(Default::default(), &|_| ()).await)
                    .await;
            }
        };
        tokio::select! {
            biased;
            report = restore => report.problems,
            () = collect => unreachable!("the collections never end"),
        }
    }
}
