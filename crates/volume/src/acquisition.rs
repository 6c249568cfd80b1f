//! Becoming a volume's owner: the read of its closed logs, then the CAS that advances the epoch.
//!
//! In that order, a volume whose log is damaged keeps its dead owner, and any server can recover it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Shared, join_all};
use parking_lot::Mutex;
use snapdisk_blockmap::map::prefetch_upper_pages;
use snapdisk_catalog::end_sessions;
use snapdisk_format::log::BatchRecord;
use snapdisk_format::manifest::{Durability, Incarnation, Manifest, VolumeState};
use snapdisk_format::{ExportToken, LogId, VolumeId};
use snapdisk_log::Log;
use snapdisk_log::fence::{FenceError, FencePurpose};
use snapdisk_log::lease::Fenced;
use snapdisk_log::recovery::ClosedLogCache;
use snapdisk_log::replay::{Replay, read_replay};
use snapdisk_log::takeover::read_log_state;
use snapdisk_records::{
    ObjectError, SwapOutcome, VersionUpdate, Versioned, begin_manifest_swap, read_manifest,
};
use snapdisk_runtime::Instant;
use tokio::sync::oneshot;

use crate::context::Context;
use crate::logs::Logs;
use crate::volume::{Volume, VolumeRegistry};

/// An attached volume waits this long for a fence, which saves it a later CAS of its mark.
const MARK_REPLACEMENT_TIMEOUT: Duration = Duration::from_millis(5);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AcquireError {
    #[error("server {} owns the volume", .0.name)]
    OwnedBy(Incarnation),
    /// The log of its incarnation is closed.
    #[error("replicated log {0} is not closed")]
    ReplicatedLogNotClosed(LogId),
    #[error("the volume is in state {0:?}")]
    NotReady(VolumeState),
    #[error("the server is shutting down")]
    Stopped,
    #[error("{}", Fenced)]
    Fenced,
    #[error(transparent)]
    Unfenced(#[from] FenceError),
    #[error(transparent)]
    Object(#[from] ObjectError),
}

impl From<Fenced> for AcquireError {
    fn from(_: Fenced) -> Self {
        Self::Fenced
    }
}

/// The manifest that an acquisition replaces, unless it is outdated.
pub(crate) enum KnownManifest {
    Recent(Versioned<Manifest>),
    /// The acquisition also completes the volume's creation, with `content`.
    Draft {
        draft: Versioned<Manifest>,
        content: Box<Manifest>,
    },
}

type Attempt = Shared<oneshot::Receiver<Result<Volume, AcquireError>>>;

pub(crate) struct Acquirer {
    context: Arc<Context>,
    owner: Incarnation,
    /// Every earlier incarnation of this server had ended by then.
    started_at: Instant,
    logs: Arc<Logs>,
    volumes: Arc<VolumeRegistry>,
    attempts: Mutex<Attempts>,
    /// The volumes for which the handshake of a write-back connection is in progress.
    write_back_handshakes: Mutex<Vec<Weak<VolumeId>>>,
    pub closed_logs: ClosedLogCache,
}

#[derive(Default)]
struct Attempts {
    /// At most one attempt runs for a volume, and none while the volume is owned.
    running: BTreeMap<VolumeId, Attempt>,
    is_stopped: bool,
}

impl Acquirer {
    pub fn new(
        context: Arc<Context>,
        owner: Incarnation,
        logs: Arc<Logs>,
        volumes: Arc<VolumeRegistry>,
    ) -> Self {
        let closed_logs = ClosedLogCache::new(context.runtime.clone(), context.store.clone());
        let started_at = context.runtime.now();
        Self {
            context,
            owner,
            started_at,
            logs,
            volumes,
            attempts: Mutex::default(),
            write_back_handshakes: Mutex::default(),
            closed_logs,
        }
    }

    pub async fn acquire_volume(
        self: &Arc<Self>,
        id: VolumeId,
        known: Option<KnownManifest>,
    ) -> Result<Volume, AcquireError> {
        let attempt = {
            let mut attempts = self.attempts.lock();
            if let Some(volume) = self.volumes.get_volume(id) {
                return Ok(volume);
            }
            if attempts.is_stopped {
                return Err(AcquireError::Stopped);
            }
            attempts.running.entry(id).or_insert_with(|| self.start_attempt(id, known)).clone()
        };
        attempt.await.unwrap_or(Err(AcquireError::Fenced))
    }

    pub fn expect_write_back_session(&self, id: VolumeId) -> Arc<VolumeId> {
        let (handshake, mut handshakes) = (Arc::new(id), self.write_back_handshakes.lock());
        handshakes.retain(|other| other.strong_count() > 0);
        handshakes.push(Arc::downgrade(&handshake));
        handshake
    }

    fn is_write_back_session_expected(&self, next: &Manifest) -> bool {
        let handshakes = self.write_back_handshakes.lock();
        next.connections.iter().any(|connection| !connection.is_write_through)
            || handshakes.iter().filter_map(Weak::upgrade).any(|id| *id == next.id)
    }

    pub fn refuse_attempts(&self) {
        self.attempts.lock().is_stopped = true;
    }

    pub fn count_attempts(&self) -> usize {
        self.attempts.lock().running.len()
    }

    /// An attempt that starts afterwards finds the log fenced, and sends no request.
    pub fn fence_if_empty(&self) -> bool {
        let attempts = self.attempts.lock();
        let is_empty = attempts.running.is_empty() && self.volumes.count_volumes() == 0;
        if is_empty {
            self.logs.store_log.get_lease().fence();
        }
        is_empty
    }

    pub async fn wait_for_attempts(&self) {
        let running: Vec<_> = self.attempts.lock().running.values().cloned().collect();
        join_all(running).await;
    }

    fn start_attempt(self: &Arc<Self>, id: VolumeId, known: Option<KnownManifest>) -> Attempt {
        let (sender, receiver) = oneshot::channel();
        let this = self.clone();
        self.context.runtime.spawn_detached(async move {
            let result = tokio::select! {
                biased;
                () = this.logs.store_log.get_lease().wait_until_fenced() => Err(AcquireError::Fenced),
                result = this.open_volume(id, known) => result,
            };
            this.attempts.lock().running.remove(&id);
            drop(sender.send(result));
        });
        receiver.shared()
    }

    async fn open_volume(
        &self,
        id: VolumeId,
        known: Option<KnownManifest>,
    ) -> Result<Volume, AcquireError> {
        // The creation of the set overlaps the acquisition.
        self.context.request_peer_set();
        let is_unowned = |manifest: &Manifest| {
            manifest
                .owner
                .as_ref()
                .is_none_or(|owner| self.closed_logs.get_lease_expiry(owner.log).is_some())
        };
        let (manifest, first_content) = match known {
            // A refusal must rest on a fresh read; a stale manifest merely loses the CAS.
            Some(KnownManifest::Recent(known))
                if known.state == VolumeState::Ready && is_unowned(&known) =>
            {
                (known, None)
            }
            Some(KnownManifest::Draft { draft, content }) => (draft, Some(*content)),
            _ => (read_manifest(&self.context.store, id).await?, None),
        };
        let is_new = first_content.is_some();
        let (manifest, loss_age_origin, log, batches, update) =
            self.advance_epoch(manifest, first_content).await?;
        let volume = Volume::open(
            self.context.clone(),
            log,
            &self.volumes,
            manifest,
            loss_age_origin,
            batches,
            self.context.start_version_update(update),
        )?;
        if !is_new {
            volume.start_warm_up();
        }
        Ok(volume)
    }

    /// Returns the time from which the volumes of `log` may be acquired, or `None` unless it is closed.
    async fn read_lease_expiry(&self, log: LogId) -> Result<Option<Instant>, ObjectError> {
        if let Some(expiry) = self.closed_logs.get_lease_expiry(log) {
            return Ok(Some(expiry));
        }
        let state = read_log_state(&self.context.store, log).await?;
        Ok(state.is_closed().then(|| self.closed_logs.prefetch(log, state.value)))
    }

    async fn read_grant_expiry(&self, log: LogId) -> Result<Instant, AcquireError> {
        match self.read_lease_expiry(log).await {
            Ok(Some(expiry)) => Ok(expiry),
            Err(error) if !error.is_damage() => Err(error.into()),
            _ => Err(AcquireError::ReplicatedLogNotClosed(log)),
        }
    }

    fn request_log(&self, manifest: &Manifest) {
        if manifest.settings.durability == Durability::Replicated {
            self.logs.request_replicated_log();
        }
    }

    /// Gives `next` this server's mark. It keeps that of an unfenced owner only if the attachment of
    /// `current` continues, since the gateway is then the only writer, and has one link.
    async fn replace_mark(
        &self,
        current: &Manifest,
        next: &mut Manifest,
    ) -> Result<(), FenceError> {
        let (context, may_mark) = (&self.context, self.context.request_peer_set());
        if let Some(log) = next.get_inherited_mark() {
            if current.attachment.is_none() {
                context.fence_log(log, FencePurpose::UnattachedVolume).await?;
            } else if next.ends_attachment(current) {
                context.fence_log(log, FencePurpose::AttachmentEnd).await?;
            } else {
                let fence = context.fence_log(log, FencePurpose::MarkReplacement);
                if context.runtime.timeout(MARK_REPLACEMENT_TIMEOUT, fence).await != Ok(Ok(())) {
                    context.runtime.mark_coverage("mark_inherited");
                    return Ok(());
                }
            }
        }
        next.confirming_log = may_mark.then_some(self.owner.log);
        Ok(())
    }

    /// Returns the stored manifest, the time from which its last write loss ages, the log that it
    /// names, the batches that follow its root, and the update of its version record.
    async fn advance_epoch(
        &self,
        mut current: Versioned<Manifest>,
        mut first_content: Option<Manifest>,
    ) -> Result<
        (Versioned<Manifest>, Instant, Arc<Log>, Vec<BatchRecord>, VersionUpdate),
        AcquireError,
    > {
        let Context { runtime, store, .. } = &*self.context;
        let (owner, lease) = (&self.owner, self.logs.store_log.get_lease());
        loop {
            let mut next = first_content.take().unwrap_or_else(|| current.value.clone());
            if next.state != VolumeState::Ready {
                return Err(AcquireError::NotReady(next.state));
            }
            let mut lease_expiry = Instant::default();
            // If the manifest names this log, an earlier attempt failed before any write.
            if let Some(previous) =
                current.owner.as_ref().filter(|previous| previous.log != owner.log)
            {
                let expiry = self.read_lease_expiry(previous.log).await?;
                lease_expiry = expiry.ok_or_else(|| AcquireError::OwnedBy(previous.clone()))?;
                if let Some(log) = current.get_owner_log().filter(|&log| log != previous.log) {
                    // Its creation overlaps the reads of the closed log.
                    self.request_log(&next);
                    lease_expiry = lease_expiry.max(self.read_grant_expiry(log).await?);
                    if self.closed_logs.read_log(log).await?.is_lossy() {
                        runtime.mark_coverage("volume_acquired_after_replica_loss");
                        end_sessions(runtime, &mut next);
                    }
                }
                next.add_owner_to_replay();
                if !current.is_epoch_complete {
                    next.abandon_write_cache(ExportToken(runtime.random_u64()));
                }
                if next.attachment.is_some() {
                    // The gateway's waiting reads would otherwise fetch these pages one by one.
                    let (cache, root) = (self.context.object_cache.clone(), next.root.clone());
                    runtime.spawn_detached(async move {
                        drop(prefetch_upper_pages(&cache, &root).await);
                    });
                }
                runtime.mark_coverage("volume_takeover_attempted");
            }
            next.start_epoch(owner.clone());
            next.set_write_cache_enabled(self.is_write_back_session_expected(&next));
            if next.replay.len() > 1 {
                runtime.mark_coverage("replay_of_several_logs");
            }
            self.request_log(&next);
            let batches = match read_replay(store, &self.closed_logs, &mut next).await {
                Ok(Replay::Complete(batches)) => batches,
                Ok(Replay::Damaged(error)) | Err(error) => {
                    // The logs of a replaced manifest may have been reclaimed.
                    let failed_version = current.version;
                    current = read_manifest(store, current.id).await?;
                    if current.version == failed_version {
                        return Err(error.into());
                    }
                    continue;
                }
            };
            next.epoch_durability = next.settings.durability;
            let log = match next.settings.durability {
                Durability::Store => self.logs.store_log.clone(),
                Durability::Replicated => self.logs.open_replicated_log().await?,
            };
            self.replace_mark(&current, &mut next).await?;
            if runtime.now() < lease_expiry {
                runtime.mark_coverage("acquisition_awaited_lease");
                runtime.sleep_until(lease_expiry).await;
            }
            // After the creation of the log's state, so that any takeover finds that state.
            lease.wait_until_held().await?;
            let sent_at = runtime.now();
            let (outcome, update) = begin_manifest_swap(runtime, store, &current, next).await?;
            match outcome {
                SwapOutcome::Applied(manifest) => {
                    // An owner has failed before the PUT, but only the PUT ends an attachment.
                    let loss_age_origin = if manifest.ends_attachment(&current) {
                        runtime.now()
                    } else if manifest.token != current.token
                        && current
                            .has_earlier_incarnation_as_owner(&self.context.earlier_logs.lock())
                    {
                        self.started_at
                    } else {
                        sent_at
                    };
                    return Ok((manifest, loss_age_origin, log, batches, update));
                }
                SwapOutcome::Superseded(manifest) => current = manifest,
            }
            runtime.mark_coverage("volume_acquisition_superseded");
        }
    }
}
