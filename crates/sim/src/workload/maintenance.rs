//! Administration calls that change no content, so they are made once and not repeated.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_api::{ApiError, CheckRequest, ErrorCode, GcRequest, MoveVolumeRequest};
use snapdisk_server::Server;

use super::Workload;
use super::model::{SnapshotModel, VolumeModel};

/// How long an administrator waits for a call, which then continues unobserved.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

impl Workload {
    pub(super) async fn call_once<T: Send + 'static, F>(
        &self,
        call_name: &str,
        volume: &VolumeModel,
        allowed_codes: &[ErrorCode],
        call: impl FnOnce(Server, String) -> F,
    ) -> Option<T>
    where
        F: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        let node = self.cluster.pick_node();
        let call = node.call_server(|server| call(server, volume.name.clone()));
        let result = self.runtime.timeout(CALL_TIMEOUT, call).await.ok()??;
        let codes = [allowed_codes, &[ErrorCode::Unavailable]].concat();
        self.accept_result(call_name, volume, result, &codes)
    }

    pub(super) async fn move_volume(&self, volume: &VolumeModel) {
        let to = self.random.draw_bool(0.5).then(|| self.cluster.pick_node().name.clone());
        let id = self.allocate_request_id();
        // The target may be down or draining, or there may be no other server.
        let codes = [ErrorCode::NotFound, ErrorCode::FailedPrecondition];
        let call = self.call_once("move", volume, &codes, |server, name| async move {
            server.volumes.move_volume(id, &name, MoveVolumeRequest { to }).await
        });
        call.await;
    }

    pub(super) async fn collect_garbage(&self, volume: &VolumeModel) {
        let (is_named, dry_run) = (self.random.draw_bool(0.7), self.random.draw_bool(0.1));
        let call = self.call_once("gc", volume, &[], |server, name| async move {
            server
                .jobs
                .run_gc(GcRequest { volume: is_named.then_some(name), dry_run }, &|_| ())
                .await
        });
        let has_retries =
            self.cluster.config.server.store.rejection_timeout.is_some_and(|it| !it.is_zero());
        for problem in call.await.into_iter().flat_map(|report| report.problems) {
            // Without retries, one injected status 412 stops a collection.
            if !has_retries
                && problem.message.ends_with("status 412, but the object does not exist")
            {
                continue;
            }
            // A pending replay or an unreachable owner may stop a collection, but nothing is damaged.
            assert!(!problem.message.contains("object "), "gc reports {problem:?}");
        }
    }

    pub(super) async fn inspect_volume(
        &self,
        volume: &VolumeModel,
        snapshots: &[Arc<SnapshotModel>],
    ) {
        let show = self.call_once("show", volume, &[], |server, name| async move {
            server.volumes.get_volume(&name).await
        });
        let verify_data = self.random.draw_bool(0.3);
        let check = self.call_once("check", volume, &[], |server, name| async move {
            server.jobs.run_check(CheckRequest { volume: Some(name), verify_data }, &|_| ()).await
        });
        let (_, report, _) = futures::join!(show, check, self.compare_snapshots(volume, snapshots));
        let mut problems = report.map(|report| report.problems).unwrap_or_default();
        // An object that the store refuses to return is unverified, and has to be reported.
        problems.retain(|problem| !problem.message.contains("the store rejected the request"));
        let count_events = |name| self.cluster.simulation.get_event_count(name);
        if count_events("store_fault_empty_body") + count_events("store_fault_corrupt_body") > 0 {
            problems.retain(|it| !it.message.contains("the body is not the stored content"));
        }
        assert!(problems.is_empty(), "check of {} reports {problems:?}", volume.name);
    }
}
