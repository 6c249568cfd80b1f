//! Calls that capture a volume's current content: snapshots, live forks and restores.
//!
//! Only a failure that precedes the call's first attempt permits a missing write.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::maybe_done;
use parking_lot::Mutex;
use snapdisk_api::{ApiError, ErrorCode, LossReadingId, ObservedLoss, RequestContext};
use snapdisk_catalog::has_recent_write_loss;
use snapdisk_format::Epoch;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::manifest::write_loss::WriteLoss;
use snapdisk_runtime::Instant;
use snapdisk_server::Server;
use snapdisk_workload::{CacheMode, SnapshotKey};

use super::Workload;
use super::model::VolumeModel;
use crate::cluster::{CallOutcome, Cluster};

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
        let last_loss = find_manifest().map(|it| it.last_write_loss).unwrap_or_default();
        let min_loss_ages = find_manifest().map(|it| self.cluster.store.get_min_loss_ages(it.id));
        let find_ownership = || find_manifest().map(|manifest| (manifest.epoch, manifest.owner));
        let ownership = find_ownership();
        let owned_loss = self.find_owned_loss(volume, started_at);
        let has_owner_failed = self.is_owner_restarted(volume) || self.is_owner_fenced(volume);
        let expected_token = token.filter(|_| self.random.draw_bool(EXPECTED_TOKEN_PROBABILITY));
        let was_limit_reached = self.observe_snapshot_limit(&volume.name);
        let find_lease = |log| self.cluster.store.find_lease_duration(log);
        let owner_lease = find_manifest()
            .filter(|manifest| manifest.attachment.is_none())
            .and_then(|manifest| find_lease(manifest.owner?.log));
        let default_lease = self.cluster.config.server.engine.lease_duration;
        // The shortest lease of the servers that receive an attempt.
        let min_lease = Mutex::new(Duration::MAX);
        // A restarted owner can refuse the call before its takeover has changed the token.
        let first_manifest = find_manifest();
        let pending_loss_id =
            first_manifest.as_ref().map(|it| LossReadingId::Pending { ended_token: it.token.0 });
        let is_loss_pending = Arc::new(AtomicBool::new(false));
        let mut outcome = pin!(maybe_done(self.call_idempotent_api(|server| {
            let lease = find_lease(server.get_statistics().engine.log).unwrap_or(default_lease);
            let mut min_lease = min_lease.lock();
            *min_lease = lease.min(*min_lease);
            let (call, runtime, name) = (call.clone(), self.runtime.clone(), volume.name.clone());
            let expected_token = expected_token.map(|token| token.to_string());
            let is_loss_pending = is_loss_pending.clone();
            let (cluster, first_manifest) = (self.cluster.clone(), first_manifest.clone());
            async move {
                // An age without a reading needs a server whose clock never stops.
                let reading = match expected_token.is_none() {
                    true => server.volumes.read_write_loss(&name).await?,
                    false => None,
                };
                let age = runtime.now() - started_at;
                if reading
                    .is_some_and(|it| Some(it.id) == pending_loss_id && it.min_age <= age * 9 / 8)
                    && (first_manifest.iter().chain(&cluster.store.find_manifest(&name)))
                        .any(|manifest| has_lost_own_writes(&cluster, &server, manifest))
                {
                    is_loss_pending.store(true, Ordering::Relaxed);
                }
                let observed_loss =
                    reading.map(|reading| ObservedLoss { reading, request_age: age });
                call(server, RequestContext { id, age, expected_token, observed_loss }).await
            }
        })));
        // An owner that is replaced within this time had missed a renewal before the call.
        let min_takeover_duration = owner_lease.unwrap_or_default().max(default_lease) / 2;
        self.runtime
            .timeout(min_takeover_duration.mul_f64(MAX_CLOCK_RATIO), outcome.as_mut())
            .await
            .ok();
        let is_intact = expected_token.is_some() || (!has_owner_failed && find_cache() == cache);
        outcome.as_mut().await;
        let outcome = outcome.take_output().expect("the call has ended");
        if let Some(cache) = cache.filter(|_| is_intact) {
            self.checker.set_intact_cache(key, cache);
        }
        // A server knows only a lower bound on the age of the last loss.
        let duration = (self.runtime.now() - started_at).mul_f64(MAX_CLOCK_RATIO);
        let is_owner_kept = self.find_owned_loss(volume, started_at).is_some_and(|(epoch, _)| {
            owned_loss.is_some_and(|(first_epoch, _)| first_epoch == epoch)
        });
        let known_loss = owned_loss.filter(|_| is_owner_kept).map_or(last_loss, |(_, loss)| loss);
        let min_loss_age = min_loss_ages.map(|(recorded_age, measured_age)| {
            if find_ownership() == ownership { measured_age } else { recorded_age }
        });
        // A fast call cannot be told from one that precedes a takeover only if that is as recent.
        let may_precede_loss = last_loss.has_ended_attachment
            || duration >= *min_lease.lock() / 2
            || min_loss_age.is_some_and(|age| age <= duration * 9 / 8);
        let is_loss_recent = (may_precede_loss && !known_loss.is_older_than(duration * 9 / 8))
            || is_loss_pending.load(Ordering::Relaxed);
        let may_be_refused = match expected_token {
            Some(_) => find_token() != token,
            None => !self.config.is_fault_free && (find_token() != token || is_loss_recent),
        };
        let mut codes = Vec::from_iter(may_be_refused.then_some(ErrorCode::FailedPrecondition));
        codes.extend(was_limit_reached().then_some(ErrorCode::LimitExceeded));
        (outcome, codes)
    }

    /// Returns the epoch and the last loss, with its current age, if a guard would ask the owner for
    /// it, and that owner knows of it, and its clock has not stopped since `start`.
    fn find_owned_loss(&self, volume: &VolumeModel, start: Instant) -> Option<(Epoch, WriteLoss)> {
        let manifest =
            self.cluster.store.find_manifest(&volume.name).filter(has_recent_write_loss)?;
        let node = self.cluster.find_owner(&volume.name)?;
        let running_duration = node.get_process().get_time_since_clock_stop();
        let mut loss = None;
        if running_duration.is_none_or(|duration| duration > self.runtime.now() - start) {
            node.start_call(|server| {
                loss = server.volumes.find_owned_write_loss(&manifest);
                async {}
            });
        }
        loss.map(|loss| (manifest.epoch, loss))
    }

    /// Returns a function that reports whether volume `name` has been at its snapshot limit at any
    /// time since this call.
    pub(super) fn observe_snapshot_limit(&self, name: &str) -> impl Fn() -> bool {
        let get_max_count = self.cluster.store.observe_snapshot_count(name);
        move || get_max_count() >= self.cluster.config.server.engine.max_snapshot_count
    }

    /// Reports whether the volume is unattached, and its unflushed writes are already lost, although
    /// no successor has recorded that yet.
    fn is_owner_fenced(&self, volume: &VolumeModel) -> bool {
        let store = &self.cluster.store;
        (store.find_manifest(&volume.name))
            .filter(|manifest| manifest.attachment.is_none() && !manifest.is_epoch_complete)
            .and_then(|manifest| manifest.owner)
            .is_some_and(|owner| store.has_log_ended(owner.log))
    }

    /// Reports whether the volume is unattached, and its owner's host runs a later incarnation.
    fn is_owner_restarted(&self, volume: &VolumeModel) -> bool {
        (self.cluster.store.find_manifest(&volume.name))
            .filter(|manifest| manifest.attachment.is_none())
            .and_then(|manifest| manifest.owner)
            .zip(self.cluster.find_owner(&volume.name))
            .is_some_and(|(owner, node)| node.has_restarted_since(owner.log))
    }
}

/// Reports whether the owner in `manifest` is an earlier incarnation of `server` that may have had
/// the only copy of unflushed writes. The caller must run in the process of `server`.
fn has_lost_own_writes(cluster: &Cluster, server: &Server, manifest: &Manifest) -> bool {
    manifest.attachment.is_none()
        && !manifest.is_epoch_complete
        && manifest.owner.as_ref().is_some_and(|owner| {
            owner.name == cluster.simulation.get_current_process_name()
                && owner.log != server.get_statistics().engine.log
        })
}

/// Returns the cache of the clients that `manifest` allows to write without a flush.
fn get_cache_mode(manifest: Manifest) -> CacheMode {
    CacheMode::WriteBack(match manifest.attachment {
        Some(attachment) => attachment.holder,
        None => format!("{}+{}", manifest.name, manifest.token),
    })
}
