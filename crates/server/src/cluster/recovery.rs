//! Spreads the volumes of a closed log over the survivors, and then reclaims the log.

use std::time::Duration;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_engine::error::ObjectError;
use snapdisk_engine::log::takeover::{find_dependents, reclaim_log};
use snapdisk_engine::records::read_manifest;
use snapdisk_format::manifest::{Incarnation, Manifest};
use snapdisk_format::{LogId, VolumeId};

use super::ClosedLog;
use super::membership::remove_member;
use super::placement::{AcquireVolume, Placement};
use crate::Server;
use crate::peer::ServerRequest;

const MAX_CONCURRENT_RECOVERIES: usize = 64;
const MAX_RECLAIM_BACKOFF: Duration = Duration::from_secs(8);

/// Fences a server that cannot reach the store, so that its clients stop waiting for it.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReportClosedLog(LogId);

impl ServerRequest for ReportClosedLog {
    type Response = ();

    async fn execute(self, server: &Server) -> Result<(), ApiError> {
        let engine = server.get_latest_engine();
        if engine.get_incarnation().log == self.0 {
            engine.fence();
        }
        Ok(())
    }
}

impl Server {
    /// Any number of servers may run this at once. It returns only if it is cancelled.
    pub(super) async fn recover_member(&self, member: &Incarnation, log: &ClosedLog) {
        let report = self.query_peer(member, ReportClosedLog(member.log));
        futures::join!(report, self.recover_until_reclaimed(member, log));
    }

    async fn recover_until_reclaimed(&self, member: &Incarnation, log: &ClosedLog) {
        let mut volumes = log.state.volumes.clone();
        let mut has_read_log = false;
        let mut backoff = self.config.cluster.monitor_interval;
        loop {
            self.recover_volumes(log, &volumes).await;
            // Reclaiming reads the whole log. The first time, that finds the volumes that its state
            // does not list. After that, it has to wait for the known volumes' checkpoints anyway.
            let reclaim = async {
                let known = if has_read_log { volumes.clone() } else { Vec::new() };
                let remaining = find_dependents(&self.store, log.id, known).await?;
                if remaining.is_empty() { self.reclaim_member(member).await } else { Ok(remaining) }
            };
            match reclaim.await {
                Ok(remaining) => (volumes, has_read_log) = (remaining, true),
                Err(error) => tracing::error!(log = %member.log, %error, "cannot reclaim a log"),
            }
            // A delayed duplicate can recreate the member's entry, so success does not end the loop.
            backoff = (backoff * 2).min(MAX_RECLAIM_BACKOFF);
            self.runtime.sleep(backoff).await;
        }
    }

    /// Returns the volumes that still need the closed log of `member`. If none does, the member
    /// has left the cluster.
    pub(super) async fn reclaim_member(
        &self,
        member: &Incarnation,
    ) -> Result<Vec<VolumeId>, ObjectError> {
        let remaining = reclaim_log(&self.runtime, &self.store, member.log).await?;
        if remaining.is_empty() {
            remove_member(&self.store, member).await?;
        }
        Ok(remaining)
    }

    /// Takes a volume over if its owner is not a member. Returns whether it found a live owner.
    ///
    /// [`Server::recover_member`] misses a volume that was acquired after its owner's last renewal,
    /// and that has no record in the log.
    pub(crate) async fn replace_departed_owner(&self, manifest: &Manifest) -> bool {
        if manifest.owner.as_ref().is_none_or(|owner| self.get_members().contains(owner)) {
            return false;
        }
        let takeover = self.locate_volume(manifest.id, Placement::LightlyLoaded);
        let result = self.runtime.timeout(self.config.cluster.request_timeout, takeover).await;
        matches!(result, Ok(Ok(_)))
    }

    async fn recover_volumes(&self, log: &ClosedLog, volumes: &[VolumeId]) {
        if volumes.is_empty() {
            return;
        }
        let successors = &self.find_successors(log).await;
        if successors.is_isolated {
            // Clients probably cannot reach this server either, so the other monitors go first.
            self.runtime.mark_coverage("recovery_deferred_by_isolation");
            self.runtime.sleep(self.config.cluster.member_refresh_interval).await;
        }
        stream::iter(volumes)
            .for_each_concurrent(MAX_CONCURRENT_RECOVERIES, |&id| async move {
                if let Some(target) = successors.assign_volume(id)
                    && let Err(error) = self.recover_volume(id, log, target).await
                {
                    tracing::warn!(volume = %id, %error, "cannot recover a volume yet");
                }
            })
            .await;
    }

    async fn recover_volume(
        &self,
        id: VolumeId,
        log: &ClosedLog,
        target: &Incarnation,
    ) -> Result<(), ApiError> {
        let manifest = read_manifest(&self.store, id).await?;
        if manifest.owner.as_ref().is_some_and(|owner| owner.log == log.id) {
            let request = AcquireVolume::new(&manifest).with_closed_log(Some(log));
            let owner = self.call_peer(target, request).await?;
            self.runtime.count_event("volume_recovered");
            tracing::info!(volume = manifest.name, owner = owner.name, "recovered a volume");
        }
        Ok(())
    }
}
