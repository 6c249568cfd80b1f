//! Spreads the volumes of a closed log over the survivors, and then reclaims the log.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use snapdisk_api::ApiError;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{LogId, VolumeId};
use snapdisk_log::takeover::find_dependents;
use snapdisk_records::read_manifest;
use snapdisk_runtime::Backoff;

use crate::failure_detection::{ClosedLog, FailureDetector};
use crate::membership::Membership;
use crate::node::Node;
use crate::peer_sets::Fencer;
use crate::peers::Peers;
use crate::placement::AcquireVolume;
use crate::placement::load_sampling::LoadSampler;
use crate::placement::successors::{Successors, find_successors};
use crate::probes::ReportClosedLog;

const MAX_CONCURRENT_RECOVERIES: usize = 64;
const MAX_CLOSE_BACKOFF: Duration = Duration::from_secs(2);
const MAX_RECLAIM_BACKOFF: Duration = Duration::from_secs(8);

/// Recovers the volumes of failed members.
pub(crate) struct Recovery {
    node: Arc<Node>,
    membership: Arc<Membership>,
    peers: Arc<Peers>,
    failure_detector: Arc<FailureDetector>,
    sampler: Arc<LoadSampler>,
    fencer: Arc<Fencer>,
}

impl Recovery {
    pub(crate) fn new(
        node: &Arc<Node>,
        membership: &Arc<Membership>,
        peers: &Arc<Peers>,
        failure_detector: &Arc<FailureDetector>,
        sampler: &Arc<LoadSampler>,
        fencer: &Arc<Fencer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            membership: membership.clone(),
            peers: peers.clone(),
            failure_detector: failure_detector.clone(),
            sampler: sampler.clone(),
            fencer: fencer.clone(),
        })
    }

    /// Any number of servers may run this at once. It returns only if it is cancelled.
    pub(crate) async fn recover_member(&self, member: &Incarnation, log: &ClosedLog) {
        let report = self.peers.query_peer(member, ReportClosedLog(member.log));
        futures::join!(
            report,
            self.recover_until_reclaimed(member, log, log.id, log.state.volumes.clone()),
            self.recover_replicated_log(member, log)
        );
    }

    async fn recover_replicated_log(&self, member: &Incarnation, member_log: &ClosedLog) {
        let log = member.log.get_replicated_log();
        let mut backoff = Backoff::new(self.node.config.monitor_interval, MAX_CLOSE_BACKOFF);
        // The member can still create the log while it holds its lease.
        let lease_expiry = self.node.runtime.now() + member_log.state.get_remaining_lease();
        let state = loop {
            let has_lease_expired = self.node.runtime.now() >= lease_expiry;
            match self.membership.replicated_logs.close_member_log(member).await {
                Ok(Some(state)) => break state,
                Ok(None) if has_lease_expired => return,
                Ok(None) => {}
                Err(error) => tracing::error!(%log, %error, "cannot close a replicated log"),
            }
            self.node.runtime.sleep(backoff.increase_delay()).await;
        };
        self.recover_until_reclaimed(member, member_log, log, state.volumes).await;
    }

    /// Recovers the `volumes` of `log`, which is `member_log` or the member's replicated log.
    async fn recover_until_reclaimed(
        &self,
        member: &Incarnation,
        member_log: &ClosedLog,
        log: LogId,
        mut volumes: Vec<VolumeId>,
    ) {
        let mut has_read_log = false;
        let mut backoff = Backoff::new(self.node.config.monitor_interval, MAX_RECLAIM_BACKOFF);
        loop {
            // Without a stored fence, the reclamation can have to read every manifest.
            let fence = self.fencer.finish_fence(member_log.id, &member_log.state);
            futures::join!(fence, self.recover_volumes(member_log, &volumes));
            // Reclaiming reads the whole log. The first time, that finds the volumes that its state
            // does not list. After that, it has to wait for the known volumes' checkpoints anyway.
            let reclaim = async {
                let known = if has_read_log { volumes.clone() } else { Vec::new() };
                let remaining = find_dependents(&self.node.store, log, known).await?;
                if remaining.is_empty() {
                    self.membership.reclaim_member_log(member, log).await
                } else {
                    Ok(remaining)
                }
            };
            match reclaim.await {
                Ok(remaining) => (volumes, has_read_log) = (remaining, true),
                Err(error) => tracing::error!(%log, %error, "cannot reclaim a log"),
            }
            // A delayed duplicate can recreate the member's entry, so success does not end the loop.
            self.node.runtime.sleep(backoff.increase_delay()).await;
        }
    }

    async fn recover_volumes(&self, log: &ClosedLog, volumes: &[VolumeId]) {
        if volumes.is_empty() {
            return;
        }
        let successors = &find_successors(&self.node, &self.membership, &self.sampler, log).await;
        if successors.is_isolated {
            // Clients probably cannot reach this server either, so the other monitors go first.
            self.node.runtime.mark_coverage("recovery_deferred_by_isolation");
            self.node.runtime.sleep(self.node.config.member_refresh_interval).await;
        }
        stream::iter(volumes)
            .for_each_concurrent(MAX_CONCURRENT_RECOVERIES, |&id| async move {
                if let Err(error) = self.recover_volume(id, log, successors).await {
                    tracing::warn!(volume = %id, %error, "cannot recover a volume yet");
                }
            })
            .await;
    }

    async fn recover_volume(
        &self,
        id: VolumeId,
        log: &ClosedLog,
        successors: &Successors<'_>,
    ) -> Result<(), ApiError> {
        let manifest = read_manifest(&self.node.store, id).await?;
        if manifest.owner.as_ref().is_some_and(|owner| owner.log == log.id)
            && let Some(target) = successors.assign_volume(&manifest)
        {
            let mut request = AcquireVolume::new(&manifest).with_closed_log(Some(log));
            request.log_reader = successors.select_log_reader();
            let owner = self.failure_detector.call_peer(&target.server, request).await?;
            self.node.runtime.record_event(&crate::events::VOLUME_RECOVERED);
            tracing::info!(volume = manifest.name, owner = owner.name, "recovered a volume");
        }
        Ok(())
    }
}
