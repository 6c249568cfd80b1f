//! The procedure of `docs/operations.md`, and what it must achieve.

use futures::future::join_all;
use snapdisk_api::{
    ApiError, CheckRequest, CreateSnapshotRequest, DetachVolumeRequest, ErrorCode, GcRequest,
    Problem, RestoreVolumeRequest, ServerState, SetScheduleRequest, SnapshotSchedule,
};
use snapdisk_format::keys;
use snapdisk_server::Server;

use super::{Round, SNAPSHOT_NAME, Scope, TestVolume};
use crate::workload::{RETRY_DELAY, STEP_TIMEOUT, Workload};

impl Round<'_> {
    pub(super) async fn repair_cluster(&self, volumes: &[TestVolume]) {
        let Workload { cluster, random, runtime, .. } = self.workload;
        let immutable_keys = self.list_immutable_damaged_keys();
        if immutable_keys.len() == self.damages.lock().len() && random.draw_bool(0.25) {
            tracing::info!("the damaged objects are restored from a copy");
            runtime.mark_coverage("operator_restored_object");
            for key in &immutable_keys {
                cluster.damage.repair_object(key).await;
            }
            // A request can still share the failure of a read that preceded the repair.
            runtime.sleep(STEP_TIMEOUT / 20).await;
            self.damages.lock().iter_mut().for_each(|damage| damage.scope = Scope::None);
        }
        let survivals = join_all(volumes.iter().map(|volume| self.repair_volume(volume))).await;

        self.collect_garbage(None).await;
        let names = self.workload.list_volume_names().await;
        for (volume, has_survived) in volumes.iter().zip(survivals) {
            let is_listed = names.contains(&volume.name);
            assert!(is_listed == has_survived, "{} is listed: {is_listed}", volume.name);
        }
        while self.count_serving_members().await < cluster.nodes.len() {
            runtime.sleep(RETRY_DELAY * 5).await;
        }
    }

    /// Returns `false` if the volume had to be deleted.
    async fn repair_volume(&self, volume: &TestVolume) -> bool {
        let Workload { cluster, random, .. } = self.workload;
        if cluster.damage.is_damaged(&keys::get_manifest_key(volume.id)) {
            self.delete_volume(volume).await;
            return false;
        }
        if random.draw_bool(0.5) {
            self.detach_volume(volume).await;
        }
        let mut needs_restore = random.draw_bool(0.15);
        if !needs_restore {
            self.recover_volume(volume).await;
            self.detach_volume(volume).await;
            needs_restore = self.is_volume_damaged(volume).await;
        }
        if needs_restore {
            self.restore_volume(volume).await;
            self.wait_for_log_state_repairs().await;
            if self.is_volume_damaged(volume).await {
                let is_segment_damaged =
                    self.damages.lock().iter().any(|damage| damage.key.contains("/segments/"));
                assert!(is_segment_damaged, "{} is damaged after a restore", volume.name);
                self.delete_volume(volume).await;
                return false;
            }
        }
        self.overwrite_volume(volume).await;
        true
    }

    /// A server replaces its damaged log state within its lease, or acquires no further volume.
    /// Until then `check` rightly reports every volume that it owns, also a restored one.
    async fn wait_for_log_state_repairs(&self) {
        let Workload { cluster, runtime, .. } = self.workload;
        let damages = self.damages.lock().clone();
        for damage in damages {
            if let Scope::Log(log) = damage.scope
                && cluster.damage.is_damaged(&keys::get_log_state_key(log))
            {
                runtime.sleep(cluster.store.find_lease_duration(log).unwrap_or_default() * 2).await;
            }
        }
    }

    async fn is_volume_damaged(&self, volume: &TestVolume) -> bool {
        // It includes a checkpoint, which ends the dependence on log entries that are still cached.
        self.collect_garbage(Some(volume)).await;
        let unreadable_count = self.count_unreadable_blocks(volume).await;
        let problems = self.list_problems(volume).await;
        assert!(
            unreadable_count == 0 || !problems.is_empty(),
            "check misses {unreadable_count} unreadable blocks of {}",
            volume.name
        );
        let is_damaged =
            unreadable_count > 0 || problems.iter().any(|problem| problem.volume == volume.name);
        if is_damaged {
            self.assert_affected(volume, &format!("has the problems {problems:?}"));
        }
        is_damaged
    }

    async fn recover_volume(&self, volume: &TestVolume) {
        let problems = self.list_problems(volume).await;
        let (id, before) = (self.workload.allocate_request_id(), self.get_manifest(volume));
        let call = |server: Server, name: String| async move {
            server.volumes.recover_damaged_volume(id, &name).await
        };
        if let Err(error) = self.call_for_volume(volume, call).await {
            assert!(error.code == ErrorCode::FailedPrecondition, "recover failed: {error:?}");
            return;
        }
        self.assert_affected(volume, "has needed a recovery");
        assert!(!problems.is_empty(), "check misses that {} cannot be opened", volume.name);
        let after = self.get_manifest(volume);
        assert!(after.gateway_token != before.gateway_token, "a client can reconnect over a loss");
        for block in volume.blocks.lock().iter_mut() {
            block.allowed_values.extend(&block.history);
        }
    }

    async fn restore_volume(&self, volume: &TestVolume) {
        self.workload.runtime.mark_coverage("operator_restored_snapshot");
        let backup = loop {
            let id = self.workload.allocate_request_id();
            let call = |server: Server, name: String| async move {
                let request = RestoreVolumeRequest { snapshot: SNAPSHOT_NAME.into(), force: true };
                server.volumes.restore_volume(id, &name, request).await
            };
            let was_limit_reached = self.workload.observe_snapshot_limit(&volume.name);
            match self.call_for_volume(volume, call).await {
                Ok(response) => break response.backup_snapshot,
                Err(error) if error.code == ErrorCode::LimitExceeded && was_limit_reached() => {
                    self.remove_scheduled_snapshots(volume).await
                }
                Err(error) => assert!(error.code == ErrorCode::InUse, "restore failed: {error:?}"),
            }
            tracing::info!(volume.name, "a restore is refused");
            self.detach_volume(volume).await;
            self.workload.runtime.sleep(RETRY_DELAY * 5).await;
        };
        for block in volume.blocks.lock().iter_mut() {
            block.allowed_values = [block.history[0]].into();
        }
        self.delete_snapshot(volume, &backup).await;
    }

    async fn remove_scheduled_snapshots(&self, volume: &TestVolume) {
        let id = self.workload.allocate_request_id();
        let call = |server: Server, name: String| async move {
            let schedule = Some(SnapshotSchedule { interval_seconds: 0, retention_seconds: 0 });
            server.volumes.set_schedule(id, &name, SetScheduleRequest { schedule }).await
        };
        let result = self.call_for_volume(volume, call).await;
        result.unwrap_or_else(|error| panic!("cannot disable a schedule: {error:?}"));
        for snapshot in self.get_manifest(volume).iterate_visible_snapshots() {
            if snapshot.name != SNAPSHOT_NAME {
                self.delete_snapshot(volume, &snapshot.name).await;
            }
        }
        self.collect_garbage(Some(volume)).await;
    }

    async fn delete_snapshot(&self, volume: &TestVolume, snapshot: &str) {
        let id = self.workload.allocate_request_id();
        let deletion = self.call_for_volume(volume, |server, name| {
            let snapshot = snapshot.to_owned();
            async move { server.volumes.delete_snapshot(id, &name, &snapshot).await }
        });
        if let Err(error) = deletion.await {
            assert!(error.code == ErrorCode::NotFound, "cannot delete {snapshot}: {error:?}");
        }
    }

    pub(super) async fn detach_volume(&self, volume: &TestVolume) {
        let Some(attachment) = self.get_manifest(volume).attachment else { return };
        let (id, attachment) =
            (self.workload.allocate_request_id(), attachment.position.attachment);
        let call = |server: Server, name: String| async move {
            let request =
                DetachVolumeRequest { attachment_id: attachment.to_string(), force: true };
            server.volumes.detach_volume(id, &name, request).await
        };
        let result = self.call_for_volume(volume, call).await;
        result.unwrap_or_else(|error| panic!("cannot detach {}: {error:?}", volume.name));
    }

    pub(super) async fn create_snapshot(&self, volume: &TestVolume) {
        let id = self.workload.allocate_request_id();
        let call = |server: Server, name: String| async move {
            let request = CreateSnapshotRequest { name: SNAPSHOT_NAME.into() };
            server.volumes.create_snapshot(id, &name, request).await
        };
        let result = self.call_for_volume(volume, call).await;
        result.unwrap_or_else(|error| panic!("cannot snapshot {}: {error:?}", volume.name));
    }

    /// Succeeds if the volume is already deleted.
    pub(super) async fn delete_volume(&self, volume: &TestVolume) {
        if let Err(error) = self.workload.delete_by_name(&volume.name).await {
            assert!(error.code == ErrorCode::NotFound, "cannot delete {}: {error:?}", volume.name);
        }
    }

    async fn collect_garbage(&self, volume: Option<&TestVolume>) {
        let call = |server: Server| {
            let request = GcRequest { volume: volume.map(|it| it.name.clone()), dry_run: false };
            async move { server.jobs.run_gc(request, &|_| ()).await }
        };
        let report = self.call_server(call).await;
        let report = report.unwrap_or_else(|error| panic!("gc failed: {error:?}"));
        tracing::info!(?report.problems, "gc has ended");
    }

    async fn list_problems(&self, volume: &TestVolume) -> Vec<Problem> {
        let call = async |server: Server, name| {
            server
                .jobs
                .run_check(CheckRequest { volume: Some(name), verify_data: true }, &|_| ())
                .await
        };
        let report = self.call_for_volume(volume, call).await;
        let problems = report.unwrap_or_else(|error| panic!("check failed: {error:?}")).problems;
        tracing::info!(volume.name, ?problems, "check has ended");
        problems
    }

    async fn count_serving_members(&self) -> usize {
        let status = self.call_server(async |server| server.get_status().await).await;
        let servers = status.unwrap_or_else(|error| panic!("status failed: {error:?}")).servers;
        servers.iter().filter(|server| server.state != ServerState::Unreachable).count()
    }

    async fn call_for_volume<T: Send + 'static, F>(
        &self,
        volume: &TestVolume,
        call: impl Fn(Server, String) -> F,
    ) -> Result<T, ApiError>
    where
        F: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        self.call_server(|server| call(server, volume.name.clone())).await
    }

    /// A job starts again when it is repeated, so an attempt has the timeout of a whole step.
    async fn call_server<T: Send + 'static, F>(
        &self,
        call: impl Fn(Server) -> F,
    ) -> Result<T, ApiError>
    where
        F: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        self.workload.cluster.call_api_with_timeouts(STEP_TIMEOUT..=STEP_TIMEOUT, call).await.result
    }
}
