//! Calls that capture a volume's current content: snapshots, live forks and restores.
//!
//! Only a failure that precedes the call's first attempt permits a missing write.

use std::pin::pin;
use std::time::Duration;

use futures::future::maybe_done;
use parking_lot::Mutex;
use snapdisk_api::{ApiError, ErrorCode, RequestContext};
use snapdisk_format::manifest::Manifest;
use snapdisk_server::Server;
use snapdisk_workload::{CacheMode, SnapshotKey};

use super::Workload;
use super::model::VolumeModel;
use crate::cluster::CallOutcome;

const EXPECTED_TOKEN_PROBABILITY: f64 = 0.3;
/// Between the clocks of a server and of the workload, either way.
const MAX_CLOCK_RATIO: f64 = 1.05;

impl Workload {
    /// Repeats `call`, which creates the snapshot `key`. Also returns the codes with which a
    /// change of the volume's token, or its snapshot count, allows it to fail.
    pub(super) async fn capture_volume<T: Send + 'static, F>(
        &self,
        volume: &VolumeModel,
        key: SnapshotKey,
        call: impl FnOnce(Server, RequestContext) -> F + Clone + Send + 'static,
    ) -> (CallOutcome<T>, Vec<ErrorCode>)
    where
        F: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        let find_manifest = || self.cluster.store.find_manifest(&volume.name);
        let find_token = || find_manifest().map(|manifest| manifest.token);
        let find_cache = || find_manifest().map(get_cache_mode);
        let (id, started_at) = (self.allocate_request_id(), self.runtime.now());
        let (token, cache) = (find_token(), find_cache());
        let last_loss = find_manifest().unwrap_or_default().last_write_loss;
        let is_owner_restarted = self.is_owner_restarted(volume);
        let expected_token = token.filter(|_| self.random.draw_bool(EXPECTED_TOKEN_PROBABILITY));
        let was_limit_reached = self.observe_snapshot_limit(&volume.name);
        let find_lease = |log| self.cluster.store.find_lease_duration(log);
        let owner_lease = find_manifest()
            .filter(|manifest| manifest.attachment.is_none())
            .and_then(|manifest| find_lease(manifest.owner?.log));
        let default_lease = self.cluster.config.server.engine.lease_duration;
        // Of the owner that caused the last loss, and of the servers that receive an attempt.
        let min_lease = Mutex::new(last_loss.limit_lease_duration(Duration::MAX));
        let mut outcome = pin!(maybe_done(self.call_idempotent_api(|server| {
            let lease = find_lease(server.get_statistics().engine.log).unwrap_or(default_lease);
            let mut min_lease = min_lease.lock();
            *min_lease = lease.min(*min_lease);
            let (call, runtime) = (call.clone(), self.runtime.clone());
            let expected_token = expected_token.map(|token| token.to_string());
            async move {
                let age = runtime.now() - started_at;
                call(server, RequestContext { id, age, expected_token }).await
            }
        })));
        // An owner that is replaced within this time had missed a renewal before the call.
        let min_takeover_duration = owner_lease.unwrap_or_default().max(default_lease) / 2;
        self.runtime
            .timeout(min_takeover_duration.mul_f64(MAX_CLOCK_RATIO), outcome.as_mut())
            .await
            .ok();
        let is_intact = expected_token.is_some() || (!is_owner_restarted && find_cache() == cache);
        outcome.as_mut().await;
        let outcome = outcome.take_output().expect("the call has ended");
        if let Some(cache) = cache.filter(|_| is_intact) {
            self.checker.set_intact_cache(key, cache);
        }
        // A server knows only a lower bound on the age of the last loss.
        let duration = (self.runtime.now() - started_at).mul_f64(MAX_CLOCK_RATIO);
        let may_be_forced = last_loss.has_ended_attachment;
        let is_loss_recent = (may_be_forced || duration >= *min_lease.lock() / 2)
            && !last_loss.is_older_than(duration * 9 / 8);
        let may_be_refused = match expected_token {
            Some(_) => find_token() != token,
            None => !self.config.is_fault_free && (find_token() != token || is_loss_recent),
        };
        let mut codes = Vec::from_iter(may_be_refused.then_some(ErrorCode::FailedPrecondition));
        codes.extend(was_limit_reached().then_some(ErrorCode::LimitExceeded));
        (outcome, codes)
    }

    /// Returns a function that reports whether volume `name` has been at its snapshot limit at any
    /// time since this call.
    pub(super) fn observe_snapshot_limit(&self, name: &str) -> impl Fn() -> bool {
        let get_max_count = self.cluster.store.observe_snapshot_count(name);
        move || get_max_count() >= self.cluster.config.server.engine.max_snapshot_count
    }

    /// Reports whether the volume is unattached, and its owner's host runs a later incarnation.
    fn is_owner_restarted(&self, volume: &VolumeModel) -> bool {
        let mut is_restarted = false;
        if let Some(Manifest { owner: Some(owner), attachment: None, .. }) =
            self.cluster.store.find_manifest(&volume.name)
            && let Some(node) = self.cluster.find_owner(&volume.name)
        {
            node.start_call(|server| {
                is_restarted = server.get_statistics().engine.log != owner.log;
                async {}
            });
        }
        is_restarted
    }
}

/// Returns the cache of the clients that `manifest` allows to write without a flush.
fn get_cache_mode(manifest: Manifest) -> CacheMode {
    CacheMode::WriteBack(match manifest.attachment {
        Some(attachment) => attachment.holder,
        None => format!("{}+{}", manifest.name, manifest.token),
    })
}
