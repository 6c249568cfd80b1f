//! Administrators, whose calls race with each other and with the clients.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use snapdisk_api::{
    ApiError, CreateSnapshotRequest, CreateVolumeRequest, DeleteVolumeRequest, ErrorCode,
    ForkVolumeRequest, RequestContext, RequestId, ResizeVolumeRequest, RestoreVolumeRequest,
    VolumeInfo,
};
use snapdisk_server::Server;
use snapdisk_sim_runtime::Process;
use snapdisk_store::Operation;
use snapdisk_workload::{BLOCK_BYTES, VolumeKey, WriteOutcome};

use super::model::{SnapshotModel, VolumeModel};
use super::{RETRY_DELAY, Stage, Workload};
use crate::cluster::CallOutcome;
use crate::store::{HeldRequest, RequestFilter};

const MAX_SNAPSHOT_COUNT: usize = 5;
const DUPLICATE_DELAY: RangeInclusive<Duration> =
    Duration::from_millis(10)..=Duration::from_secs(16);
const MAX_FORK_PAUSE: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdminAction {
    CreateVolume,
    DeleteVolume,
    CreateSnapshot,
    DeleteSnapshot,
    ReadSnapshot,
    ForkVolume,
    ForkSnapshot,
    /// Forks a snapshot while it is deleted and collected.
    ForkDeletedSnapshot,
    Restore,
    Resize,
    Move,
    /// Only in the seeds with replicated volumes.
    ChangeClass,
    ForceDetach,
    Collect,
    /// Shows, compares and checks, none of which may report damage.
    Inspect,
}

impl AdminAction {
    /// The relative frequencies, before a seed varies them.
    pub const WEIGHTS: [(Self, u64); 14] = [
        (Self::CreateVolume, 1),
        (Self::DeleteVolume, 1),
        (Self::CreateSnapshot, 3),
        (Self::DeleteSnapshot, 1),
        (Self::ReadSnapshot, 3),
        (Self::ForkVolume, 2),
        (Self::ForkSnapshot, 2),
        (Self::ForkDeletedSnapshot, 1),
        (Self::Restore, 1),
        (Self::Resize, 1),
        (Self::Move, 4),
        (Self::ForceDetach, 1),
        (Self::Collect, 5),
        (Self::Inspect, 2),
    ];
}

impl Workload {
    pub(super) async fn run_administrator(self: Arc<Self>) {
        loop {
            let gap = self.runtime.random_duration(self.config.admin_interval * 2);
            self.sleep_unless_stopping(gap).await;
            if self.get_stage() == Stage::Stopping {
                return;
            }
            if let Some(action) = self.random.pick_weighted(&self.config.admin_weights) {
                self.run_action(action).await;
            }
        }
    }

    async fn run_action(self: &Arc<Self>, action: AdminAction) {
        let volumes = self.state.lock().volumes.clone();
        let volume = &self.random.pick_item(&volumes);
        let _name_use = volume.name_users.begin_disruption();
        let snapshots = volume.snapshots.lock().clone();
        let snapshot = (!snapshots.is_empty()).then(|| self.random.pick_item(&snapshots));
        let is_full = volumes.len() >= self.config.max_volume_count;
        tracing::info!(?action, volume.name, snapshot = snapshot.as_ref().map(|found| &found.name));
        self.runtime.mark_coverage("total_admin_actions");
        use AdminAction as Action;
        match (action, snapshot.as_deref()) {
            (Action::DeleteVolume, _) => self.delete_volume(volume).await,
            (Action::CreateVolume | Action::ForkVolume | Action::ForkSnapshot, _) if is_full => {
                self.delete_volume(volume).await;
            }
            (Action::CreateVolume, _) => self.create_volume().await,
            (Action::ForkVolume, _) => self.fork_volume(volume, None).await,
            (Action::ForkSnapshot, Some(snapshot)) => {
                self.fork_volume(volume, Some(snapshot)).await
            }
            (Action::ForkDeletedSnapshot, Some(snapshot)) => {
                let delete_and_collect = self.delete_during_fork(volume, snapshot);
                futures::join!(self.fork_volume(volume, Some(snapshot)), delete_and_collect);
            }
            (Action::DeleteSnapshot, Some(snapshot)) => {
                self.delete_snapshot(volume, snapshot).await
            }
            (Action::CreateSnapshot, Some(snapshot)) if snapshots.len() >= MAX_SNAPSHOT_COUNT => {
                self.delete_snapshot(volume, snapshot).await;
            }
            (Action::ReadSnapshot, Some(snapshot)) => self.sample_snapshot(volume, snapshot).await,
            (Action::Restore, Some(snapshot)) => self.restore_volume(volume, snapshot).await,
            (Action::Resize, _) => self.resize_volume(volume).await,
            (Action::ChangeClass, _) => self.change_durability(volume).await,
            (Action::Move, _) => self.move_volume(volume).await,
            (Action::ForceDetach, _) if self.may_inject_faults() => self.force_detach(volume).await,
            (Action::Collect, _) => self.collect_garbage(volume).await,
            (Action::Inspect, _) => self.inspect_volume(volume, &snapshots).await,
            _ => self.create_snapshot(volume).await,
        }
    }

    /// Repeats a call that has a request identifier. A delayed duplicate of it must have no effect.
    pub(super) async fn call_idempotent_api<T: Send + 'static, F>(
        &self,
        call: impl Fn(Server) -> F,
    ) -> CallOutcome<T>
    where
        F: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        let is_duplicated = self.random.draw_bool(self.config.duplicate_call_probability);
        if is_duplicated {
            self.runtime.mark_coverage("admin_call_duplicated");
            let delay = self.runtime.sleep(self.random.draw_duration(DUPLICATE_DELAY));
            self.cluster.pick_node().start_call(|server| {
                let attempt = call(server);
                delay.then(|()| attempt)
            });
        }
        let outcome = self.cluster.call_api(call).await;
        CallOutcome { was_repeated: outcome.was_repeated || is_duplicated, ..outcome }
    }

    /// Fails the run unless the call succeeded, has an allowed code, or raced with a deletion.
    pub(super) fn accept_result<T>(
        &self,
        call: &str,
        volume: &VolumeModel,
        result: Result<T, ApiError>,
        allowed_codes: &[ErrorCode],
    ) -> Option<T> {
        tracing::info!(call, volume.name, error = ?result.as_ref().err(), "a call has ended");
        let check_error = |error: &ApiError| {
            let is_deleted = error.code == ErrorCode::NotFound && volume.deletion.is_active();
            let is_allowed = is_deleted || allowed_codes.contains(&error.code);
            assert!(is_allowed, "{call} of {} failed: {error:?}", volume.name);
        };
        result.inspect_err(check_error).ok()
    }

    pub(super) fn allocate_request_id(&self) -> RequestId {
        RequestId(self.random.draw_u64())
    }

    fn allocate_volume_name(&self) -> String {
        let free_name = self.state.lock().free_names.pop();
        free_name.unwrap_or_else(|| format!("volume-{}", self.allocate_number()))
    }

    fn add_volume(self: &Arc<Self>, info: VolumeInfo, key: VolumeKey) {
        tracing::info!(info.name, info.id, ?key, "a volume exists");
        let volume = Arc::new(VolumeModel::new(info.name, info.id, key, info.size_bytes));
        self.state.lock().volumes.push(volume.clone());
        let (workload, name_use) = (self.clone(), volume.name_users.begin_disruption());
        self.spawn_task(async move {
            workload.drive_volume(volume).await;
            drop(name_use);
        });
    }

    pub(super) async fn create_volume(self: &Arc<Self>) {
        let (id, name) = (self.allocate_request_id(), self.allocate_volume_name());
        let block_count = self.random.draw_number(1..=self.config.max_volume_block_count);
        let size_bytes = block_count * BLOCK_BYTES + self.random.pick_item(&[0, 0, 512]);
        let durability = Some(self.draw_durability());
        let outcome = self.call_idempotent_api(|server| {
            let request = CreateVolumeRequest {
                name: name.clone(),
                size_bytes,
                durability,
                tenant: self.find_encrypted_tenant(),
                ..Default::default()
            };
            async move { server.volumes.create_volume(id, request).await }
        });
        let result = outcome.await.result;
        let info = result.unwrap_or_else(|error| panic!("creation of {name} failed: {error:?}"));
        self.add_volume(info, self.checker.create_volume());
    }

    async fn fork_volume(self: &Arc<Self>, source: &VolumeModel, snapshot: Option<&SnapshotModel>) {
        let (id, name) = (self.allocate_request_id(), self.allocate_volume_name());
        let key =
            snapshot.map_or_else(|| self.checker.begin_snapshot(source.key), |found| found.key);
        let _name_use = snapshot.map(|snapshot| snapshot.name_users.begin_disruption());
        let snapshot_name = snapshot.map(|snapshot| snapshot.name.clone());
        let request = ForkVolumeRequest {
            name: name.clone(),
            snapshot: snapshot_name,
            durability: self.random.draw_bool(0.3).then(|| self.draw_durability()),
            ..Default::default()
        };
        let gateway_outcome = match snapshot.filter(|_| self.random.draw_bool(0.4)) {
            Some(snapshot) => {
                self.fork_with_gateway(&name, format!("{}@{}", source.name, snapshot.name)).await
            }
            None => None,
        };
        let source_name = source.name.clone();
        let call = |server: Server, context: RequestContext| async move {
            server.volumes.fork_volume(context, &source_name, request).await
        };
        let (outcome, codes) = match (gateway_outcome, snapshot) {
            (Some(outcome), _) => (outcome, Vec::new()),
            (None, Some(_)) => (
                self.call_idempotent_api(|server| call.clone()(server, id.into())).await,
                Vec::new(),
            ),
            (None, None) => self.capture_volume(source, key, call).await,
        };
        match self.accept_snapshot_outcome("fork", source, snapshot, outcome, &codes) {
            Some(info) => {
                self.checker.finish_snapshot(key);
                self.add_volume(info, self.checker.fork_volume(key));
            }
            None => self.state.lock().free_names.push(name),
        }
    }

    /// Deletes and collects `snapshot`, often while a fork's server is paused before a late step.
    async fn delete_during_fork(&self, volume: &VolumeModel, snapshot: &SnapshotModel) {
        let latency = self.cluster.config.store.latency;
        let mut paused = None;
        if self.may_inject_faults() && self.random.draw_bool(0.7) {
            paused = self.runtime.timeout(latency * 20, self.pause_fork()).await.ok();
        } else {
            self.runtime.sleep(self.runtime.random_duration(latency * 4)).await;
        }
        let resume = async {
            if let Some((process, _request)) = paused {
                self.runtime.sleep(self.runtime.random_duration(MAX_FORK_PAUSE)).await;
                process.resume();
            }
        };
        let delete_and_collect = async {
            self.delete_snapshot(volume, snapshot).await;
            self.collect_garbage(volume).await;
        };
        futures::join!(resume, delete_and_collect);
    }

    /// Pauses the next server that creates a pin, before that PUT or before its next manifest's.
    async fn pause_fork(&self) -> (Process, HeldRequest) {
        let create_filter = |key_substring| RequestFilter::new(Operation::Put, key_substring);
        let nodes = &self.cluster.nodes;
        let pins =
            nodes.iter().map(|node| Box::pin(node.triggers.hold_request(create_filter("/pins/"))));
        let (mut request, index, _) = futures::future::select_all(pins).await;
        if self.random.draw_bool(0.5) {
            drop(request);
            request = nodes[index].triggers.hold_request(create_filter("/manifest")).await;
        }
        let process = nodes[index].get_process();
        process.pause();
        self.runtime.mark_coverage("fault_fork_paused");
        (process, request)
    }

    /// Like [`Workload::accept_result`], but also allows for the deletion of `snapshot`.
    pub(super) fn accept_snapshot_outcome<T>(
        &self,
        call: &str,
        volume: &VolumeModel,
        snapshot: Option<&SnapshotModel>,
        outcome: CallOutcome<T>,
        allowed_codes: &[ErrorCode],
    ) -> Option<T> {
        let is_deleted = snapshot.is_some_and(|snapshot| snapshot.deletion.is_active());
        let mut codes = allowed_codes.to_vec();
        codes.extend(is_deleted.then_some(ErrorCode::NotFound));
        if outcome.result.as_ref().is_err_and(|error| error.code == ErrorCode::LimitExceeded) {
            self.runtime.mark_coverage("admin_snapshot_limit_reached");
        }
        // An attempt that finds no cause for a refusal reports that another one was refused.
        let may_be_refused = !codes.is_empty() || volume.deletion.is_active();
        codes.extend(
            (outcome.was_repeated && may_be_refused).then_some(ErrorCode::FailedPrecondition),
        );
        self.accept_result(call, volume, outcome.result, &codes)
    }

    /// Keeps the last volume, so that there always is one.
    async fn delete_volume(self: &Arc<Self>, volume: &Arc<VolumeModel>) {
        {
            let volumes = &mut self.state.lock().volumes;
            if volumes.len() == 1 {
                return;
            }
            volumes.retain(|other| other.id != volume.id);
        }
        volume.deletion.begin_endless_disruption();
        let result = self.delete_by_name(&volume.name).await;
        result.unwrap_or_else(|error| panic!("deletion of {} failed: {error:?}", volume.name));
        let (workload, volume) = (self.clone(), volume.clone());
        self.spawn_task(async move {
            workload.sleep_unless_stopping(RETRY_DELAY * 5).await;
            if !volume.name_users.is_active() {
                workload.state.lock().free_names.push(volume.name.clone());
            }
        });
    }

    pub(super) async fn delete_by_name(&self, name: &str) -> Result<(), ApiError> {
        let id = self.allocate_request_id();
        let outcome = self.call_idempotent_api(|server| {
            let request = DeleteVolumeRequest { with_snapshots: true, force: true };
            let name = name.to_owned();
            async move { server.volumes.delete_volume(id, &name, request).await }
        });
        outcome.await.result
    }

    async fn create_snapshot(&self, volume: &VolumeModel) {
        let name = format!("snapshot-{}", self.allocate_number());
        let key = self.checker.begin_snapshot(volume.key);
        let (volume_name, request) =
            (volume.name.clone(), CreateSnapshotRequest { name: name.clone() });
        let call = |server: Server, context| async move {
            server.volumes.create_snapshot(context, &volume_name, request).await
        };
        let (outcome, codes) = self.capture_volume(volume, key, call).await;
        if self.accept_snapshot_outcome("snapshot", volume, None, outcome, &codes).is_some() {
            tracing::info!(volume.name, name, ?key, "a snapshot exists");
            self.checker.finish_snapshot(key);
            volume.add_snapshot(name, key);
        }
    }

    async fn delete_snapshot(&self, volume: &VolumeModel, snapshot: &SnapshotModel) {
        if !snapshot.may_delete() {
            return;
        }
        snapshot.deletion.begin_endless_disruption();
        volume.snapshots.lock().retain(|other| other.name != snapshot.name);
        let id = self.allocate_request_id();
        let outcome = self.call_idempotent_api(|server| {
            let (volume, snapshot) = (volume.name.clone(), snapshot.name.clone());
            async move { server.volumes.delete_snapshot(id, &volume, &snapshot).await }
        });
        self.accept_snapshot_outcome("snapshot deletion", volume, None, outcome.await, &[]);
    }

    async fn restore_volume(&self, volume: &VolumeModel, snapshot: &SnapshotModel) {
        let _period = volume.restores.begin_disruption();
        let _name_use = snapshot.name_users.begin_disruption();
        let idle_request =
            self.random.draw_bool(0.7).then(|| volume.idle_requests.begin_disruption());
        if idle_request.is_some() {
            self.runtime.sleep(self.runtime.random_duration(RETRY_DELAY * 4)).await;
        }
        let backup = self.checker.begin_snapshot(volume.key);
        let write = self.checker.begin_restore(volume.key, snapshot.key);
        let request = RestoreVolumeRequest { snapshot: snapshot.name.clone(), force: false };
        let name = volume.name.clone();
        let call = |server: Server, context| async move {
            server.volumes.restore_volume(context, &name, request).await
        };
        let (outcome, mut codes) = self.capture_volume(volume, backup, call).await;
        codes.push(ErrorCode::InUse);
        let response =
            self.accept_snapshot_outcome("restore", volume, Some(snapshot), outcome, &codes);
        self.checker.finish_snapshot(backup);
        let write_outcome = match response {
            Some(response) => {
                self.runtime.mark_coverage("admin_restored");
                volume.add_snapshot(response.backup_snapshot, backup);
                WriteOutcome::Acknowledged
            }
            None if volume.deletion.is_active() => WriteOutcome::Unknown,
            None => WriteOutcome::Refused,
        };
        self.checker.finish_write(write, write_outcome).ok();
        self.check_history();
    }

    async fn resize_volume(&self, volume: &VolumeModel) {
        let growth_bytes = self.random.pick_item(&[512, BLOCK_BYTES, 4 * BLOCK_BYTES]);
        let size_bytes =
            volume.max_size_bytes.fetch_add(growth_bytes, Ordering::Relaxed) + growth_bytes;
        let id = self.allocate_request_id();
        let outcome = self.call_idempotent_api(|server| {
            let name = volume.name.clone();
            async move {
                server.volumes.resize_volume(id, &name, ResizeVolumeRequest { size_bytes }).await
            }
        });
        // A concurrent, larger resize makes this one a refused shrink.
        self.accept_snapshot_outcome(
            "resize",
            volume,
            None,
            outcome.await,
            &[ErrorCode::FailedPrecondition],
        );
    }
}
