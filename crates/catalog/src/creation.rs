//! Creation of empty volumes and of forks.
//!
//! Each step is one round trip to the store:
//!
//! 1. Create the *draft*, a manifest in the state `Creating` without a root, and the index entry, by
//!    which a collector finds whatever a crash leaves behind.
//! 2. List the name's index entries if it has no record and, for a fork, create the pin.
//! 3. Bind the name and, for a fork, check that the parent still lists the snapshot as live.
//! 4. Swap the manifest to `Ready`, with its root and the request identifier.
//!
//! Anyone may swap a `Creating` manifest to a tombstone. That frees the name and makes step 4 fail,
//! after which the creator starts again with a new identifier.

mod admission;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, try_join, try_join_all};
use parking_lot::Mutex;
use snapdisk_format::Feature;
use snapdisk_format::catalog::{IndexEntry, NameRecord, Pin, get_name_key};
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::{ForkOrigin, Manifest, Snapshot, SnapshotKind, VolumeState};
use snapdisk_format::{ExportToken, SnapshotId, VolumeId};
use snapdisk_model::{CatalogError, RequestContext, RequestId, validate_name};
use snapdisk_records::{
    ObjectError, SwapOutcome, Versioned, begin_manifest_swap, create_unique_record, read_manifest,
    read_snapshot_source, swap_manifest, swap_record,
};
use snapdisk_runtime::{Backoff, Runtime};
use snapdisk_store::{ETag, Store};

pub use self::admission::reserve_quota;
use crate::errors::convert_store_error;
use crate::limits::validate_size;
use crate::lookup::{Binding, find_affected_volume, read_binding};
use crate::loss_guard::{LossGuard, RecentRequests};
use crate::name_repair::{IndexListing, rebuild_hidden_name_record};
use crate::request_ids::{check_not_archived, is_request_applied, record_request};
use crate::settings::NewVolume;
use crate::source_cache::{ForkSource, SourceCache};
use crate::tenants::QuotaRouter;
use crate::volume_ids::draw_volume_id;
use crate::{
    Edit, Precondition, Router, find_content_source, find_snapshot, maintain_filter_indexes,
};

const INITIAL_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub struct CreationConfig {
    /// How long an unfinished creation is awaited before it is abandoned. Safety does not depend
    /// on it: a creator that is slower starts again.
    pub timeout: Duration,
}

impl Default for CreationConfig {
    fn default() -> Self {
        Self { timeout: Duration::from_secs(5) }
    }
}

/// Creates volumes. One per server, so that concurrent forks can share a hidden snapshot.
pub struct Creator {
    pub(crate) runtime: Runtime,
    pub(crate) store: Store,
    pub(crate) config: CreationConfig,
    /// Needed for the volumes of tenants.
    quota_router: Option<Arc<dyn QuotaRouter>>,
    fork_sources: Mutex<BTreeMap<VolumeId, Weak<ForkSourceQueue>>>,
    source_cache: SourceCache,
    recent_requests: Mutex<RecentRequests>,
    /// The requests in progress that have no idempotency key.
    pub(crate) keyless_requests: Mutex<BTreeSet<RequestId>>,
}

/// The forks that wait for a hidden snapshot of one volume.
#[derive(Default)]
struct ForkSourceQueue {
    started_count: Mutex<u64>,
    /// The newest snapshot, with the value of `started_count` when its creation started.
    newest: tokio::sync::Mutex<Option<(u64, Snapshot)>>,
}

pub(crate) enum NameState {
    Free(FreeName),
    CreatedByRequest(Box<Manifest>),
}

#[derive(Default)]
pub(crate) struct FreeName {
    pub etag: Option<ETag>,
    /// Passed on to the new volume, so that it ignores repeated requests to its predecessors.
    request_ids: Vec<u64>,
    /// Likewise.
    refused_request_ids: Vec<u64>,
    /// See [`Manifest::predecessor`].
    predecessor: Option<VolumeId>,
}

impl FreeName {
    /// `etag` is that of the name record, which leads to `predecessor`.
    pub fn new(etag: ETag, predecessor: Manifest) -> Self {
        let Manifest { id, creation_request_id, request_ids, refused_request_ids, .. } =
            predecessor;
        let predecessor = creation_request_id.map(|_| id).or(predecessor.predecessor);
        Self { etag: Some(etag), request_ids, refused_request_ids, predecessor }
    }
}

impl Creator {
    pub fn new(runtime: Runtime, store: Store, config: CreationConfig) -> Self {
        Self {
            runtime,
            store,
            config,
            quota_router: None,
            fork_sources: Mutex::default(),
            source_cache: SourceCache::default(),
            recent_requests: Mutex::default(),
            keyless_requests: Mutex::default(),
        }
    }

    /// Must be called as soon as the attempt is received.
    pub fn create_loss_guard(&self, context: &RequestContext) -> Result<LossGuard, CatalogError> {
        LossGuard::new(&self.runtime, &mut self.recent_requests.lock(), context)
    }

    pub async fn create_volume(
        &self,
        request_id: RequestId,
        volume: impl Into<NewVolume<'_>>,
        size_bytes: u64,
    ) -> Result<Manifest, CatalogError> {
        let volume @ NewVolume { name, .. } = volume.into();
        validate_size(size_bytes)?;
        loop {
            let free_name = match self.check_name(request_id, name).await? {
                NameState::Free(free_name) => free_name,
                NameState::CreatedByRequest(manifest) => return Ok(*manifest),
            };
            self.check_earlier_refusal(request_id, &free_name, volume, None, size_bytes).await?;
            let Some(draft) = self.create_draft(volume, &free_name, None).await? else { continue };
            self.verify_free_name(&draft, &free_name).await?;
            let content = self.bind_name(&draft, &free_name).await?;
            let content = content.then(|| Manifest { size_bytes, ..draft.value.clone() });
            if let Some(manifest) =
                self.finish_creation(request_id, volume, &draft, content).await?
            {
                return Ok(manifest);
            }
        }
    }

    /// Forks the snapshot `snapshot_name` of `source_name` or, for `None`, its current content.
    pub async fn fork_volume(
        &self,
        router: &dyn Router,
        request_id: RequestId,
        guard: &LossGuard,
        source_name: &str,
        snapshot_name: Option<&str>,
        volume: impl Into<NewVolume<'_>>,
    ) -> Result<Manifest, CatalogError> {
        let volume @ NewVolume { name, .. } = volume.into();
        if let Some(snapshot_name) = snapshot_name
            && let Some(source) = self.source_cache.find_source(source_name, snapshot_name)
        {
            match Box::pin(self.fork_cached_source(request_id, &source, volume)).await? {
                Some(manifest) => return Ok(manifest),
                None => self.source_cache.remove_source(source_name, snapshot_name),
            }
        }
        let mut source_id = None;
        loop {
            let read_source = async {
                match (source_id, snapshot_name) {
                    (Some(id), None) => Ok(read_manifest(&self.store, id).await?),
                    (Some(id), Some(_)) => Ok(read_snapshot_source(&self.store, id).await?),
                    (None, _) => find_content_source(&self.store, source_name, snapshot_name).await,
                }
            };
            // A repeated request succeeds even if its source has since been deleted.
            let (name_state, source) =
                tokio::join!(biased; self.check_name(request_id, name), read_source);
            let free_name = match name_state? {
                NameState::Free(free_name) => free_name,
                NameState::CreatedByRequest(manifest) => return Ok(*manifest),
            };
            let source = source?;
            source_id = Some(source.id);
            let named = snapshot_name.map(|name| find_snapshot(&source, name)).transpose()?;
            let size_bytes = named.map_or(source.size_bytes, |snapshot| snapshot.size_bytes);
            let tenant = source.tenant.clone();
            self.check_earlier_refusal(
                request_id,
                &free_name,
                volume,
                tenant.as_deref(),
                size_bytes,
            )
            .await?;
            let precondition = match named {
                Some(_) => Precondition::None,
                None => guard.check_manifest(&source).await?,
            };
            let get_snapshot = async {
                match named {
                    Some(snapshot) => Ok(snapshot.clone()),
                    None => self.share_fork_source(router, &source).await,
                }
            };
            if let Some((owner, snapshot)) = volume.first_owner.zip(named) {
                owner.start_prefetch(source.id, &snapshot.root);
            }
            let origin =
                (source.id, named.map(|it| it.root_id).unwrap_or_default(), tenant.as_deref());
            let (snapshot, draft) = tokio::join!(biased; get_snapshot, self.create_draft(volume, &free_name, Some(origin)));
            let Some(draft) = draft? else { continue };
            let source =
                snapshot.map(|snapshot| ForkSource { volume: source.id, tenant, snapshot });
            let content = match &source {
                Ok(source) => {
                    let parent = async {
                        Ok(Some(match source.snapshot.kind {
                            SnapshotKind::Hidden => {
                                read_manifest(&self.store, source.volume).await?
                            }
                            _ => read_snapshot_source(&self.store, source.volume).await?,
                        }))
                    };
                    self.pin_snapshot(&draft, &free_name, precondition, source, parent).await?
                }
                Err(_) => None,
            };
            if let Some(manifest) =
                self.finish_creation(request_id, volume, &draft, content).await?
            {
                if let Some(source) = source.ok().filter(|_| snapshot_name.is_some()) {
                    self.source_cache.insert_source(source_name, source);
                }
                return Ok(manifest);
            }
            source?;
        }
    }

    /// Makes one attempt without a lookup of the source. Returns `None` if it has created no volume.
    async fn fork_cached_source(
        &self,
        request_id: RequestId,
        source: &ForkSource,
        volume: NewVolume<'_>,
    ) -> Result<Option<Manifest>, CatalogError> {
        let (name, origin) =
            (volume.name, Some((source.volume, source.snapshot.root_id, source.tenant.as_deref())));
        validate_name("volume", name)?;
        self.runtime.mark_coverage("catalog_fork_source_cached");
        // A client waits for its first read, so the draft overlaps the lookup of a probably unused name.
        let unused_name = FreeName::default();
        let early_draft = OptionFuture::from(volume.first_owner.map(|owner| {
            owner.start_prefetch(source.volume, &source.snapshot.root);
            self.create_draft(volume, &unused_name, origin)
        }));
        let (name_state, early_draft) =
            tokio::join!(biased; self.check_name(request_id, name), early_draft);
        let early_draft = early_draft.transpose()?.flatten();
        let free_name = match name_state {
            Ok(NameState::Free(free_name)) => {
                let (tenant, size_bytes) = (source.tenant.as_deref(), source.snapshot.size_bytes);
                let check =
                    self.check_earlier_refusal(request_id, &free_name, volume, tenant, size_bytes);
                check.await.map(|()| free_name)
            }
            Ok(NameState::CreatedByRequest(manifest)) => {
                self.abandon_early_draft(request_id, volume, early_draft).await?;
                return Ok(Some(*manifest));
            }
            Err(error) => Err(error),
        };
        let free_name = match free_name {
            Ok(free_name) => free_name,
            Err(error) => {
                self.abandon_early_draft(request_id, volume, early_draft).await?;
                return Err(error);
            }
        };
        let draft = match early_draft {
            Some(draft) if free_name.etag.is_some() => self.adopt_name(draft, &free_name).await?,
            Some(draft) => Some(draft),
            None => self.create_draft(volume, &free_name, origin).await?,
        };
        let Some(draft) = draft else { return Ok(None) };
        // The name of a damaged source may denote another volume by now.
        let parent = async {
            match read_manifest(&self.store, source.volume).await {
                Err(error) if error.is_damage() => Ok(None),
                result => Ok(Some(result?)),
            }
        };
        let content =
            self.pin_snapshot(&draft, &free_name, Precondition::None, source, parent).await?;
        self.finish_creation(request_id, volume, &draft, content).await
    }

    async fn abandon_early_draft(
        &self,
        request_id: RequestId,
        volume: NewVolume<'_>,
        draft: Option<Versioned<Manifest>>,
    ) -> Result<(), CatalogError> {
        let Some(draft) = draft else { return Ok(()) };
        self.finish_creation(request_id, volume, &draft, None).await.map(drop)
    }

    /// Gives `draft` the requests of the name's earlier volumes, which it needs before it is bound.
    /// Returns `None` if it has been abandoned.
    async fn adopt_name(
        &self,
        draft: Versioned<Manifest>,
        free_name: &FreeName,
    ) -> Result<Option<Versioned<Manifest>>, CatalogError> {
        let next = Manifest {
            origin: draft.origin,
            tenant: draft.tenant.clone(),
            labels: draft.labels.clone(),
            ..self.create_manifest(draft.id, &draft.name, free_name)
        };
        // The version record of step 4 also covers this commit.
        let (outcome, _) = begin_manifest_swap(&self.runtime, &self.store, &draft, next).await?;
        Ok(match outcome {
            SwapOutcome::Applied(draft) => Some(draft),
            SwapOutcome::Superseded(_) => None,
        })
    }

    pub(crate) async fn check_name(
        &self,
        request_id: RequestId,
        name: &str,
    ) -> Result<NameState, CatalogError> {
        let Some(Binding { record, manifest, was_archived }) =
            read_binding(&self.store, name, IndexListing::Deferred, request_id).await?
        else {
            return Ok(NameState::Free(FreeName::default()));
        };
        let manifest = abandon_creation(&self.runtime, &self.store, &self.config, manifest).await?;
        check_not_archived(&self.store, &manifest, request_id, was_archived).await?;
        if is_request_applied(&manifest, request_id) {
            self.runtime.mark_coverage("catalog_creation_repeated");
            let created = find_affected_volume(&self.store, manifest, request_id).await?;
            Ok(NameState::CreatedByRequest(Box::new(created.value)))
        } else if manifest.state == VolumeState::Ready {
            Err(CatalogError::AlreadyExists(format!("volume {name} already exists")))
        } else {
            Ok(NameState::Free(FreeName::new(record.etag, manifest.value)))
        }
    }

    pub(crate) fn create_manifest(
        &self,
        id: VolumeId,
        name: &str,
        free_name: &FreeName,
    ) -> Manifest {
        Manifest {
            commit_id: self.runtime.random_u64(),
            created_at_unix_seconds: self.runtime.get_unix_time().as_secs(),
            token: ExportToken(self.runtime.random_u64()),
            generation: self.store.get_generation(),
            request_ids: free_name.request_ids.clone(),
            refused_request_ids: free_name.refused_request_ids.clone(),
            predecessor: free_name.predecessor,
            has_child_entries: self.store.is_feature_active(Feature::ChildEntries),
            ..Manifest::new(id, name, VolumeState::Creating)
        }
    }

    /// Step 1. `origin` is a fork's parent, its pinned root and its tenant.
    /// Returns `None` if a collector has already abandoned the volume.
    pub(crate) async fn create_draft(
        &self,
        volume @ NewVolume { name, .. }: NewVolume<'_>,
        free_name: &FreeName,
        origin: Option<(VolumeId, SnapshotId, Option<&str>)>,
    ) -> Result<Option<Versioned<Manifest>>, CatalogError> {
        let id = draw_volume_id(&self.runtime, &self.store, name);
        let entry = IndexEntry { name: name.to_owned(), volume: id };
        let mut manifest = Manifest {
            // A hidden snapshot may not exist yet. The parent is enough for the collector of an
            // abandoned fork, which goes on to collect the parent and its stale pins.
            origin: origin.map(|(volume, snapshot, _)| ForkOrigin {
                volume,
                snapshot,
                depth: 0,
                is_pin_required: true,
            }),
            ..self.create_manifest(id, name, free_name)
        };
        volume.apply_to_draft(&mut manifest, origin.and_then(|(.., tenant)| tenant));
        let (key, entry_key) = (get_manifest_key(id), entry.get_key());
        let create_manifest =
            async { Ok(create_unique_record(&self.store, &key, manifest).await?) };
        let ((), outcome) = try_join(self.create_empty_object(&entry_key), create_manifest).await?;
        Ok(match outcome {
            SwapOutcome::Applied(draft) => Some(draft),
            SwapOutcome::Superseded(_) => None,
        })
    }

    /// Must precede [`Self::bind_name`], which then fails if the record of a used name was lost.
    pub(crate) async fn verify_free_name(
        &self,
        draft: &Manifest,
        free_name: &FreeName,
    ) -> Result<(), CatalogError> {
        let entry = IndexEntry { name: draft.name.clone(), volume: draft.id };
        match free_name.etag {
            Some(_) => Ok(()),
            None => Ok(rebuild_hidden_name_record(&self.store, &entry).await?),
        }
    }

    /// Returns whether the name is bound to `draft`. It stays so until `draft` is deleted.
    pub(crate) async fn bind_name(
        &self,
        draft: &Manifest,
        free_name: &FreeName,
    ) -> Result<bool, CatalogError> {
        let (key, record) = (get_name_key(&draft.name), NameRecord { volume: draft.id });
        let outcome = swap_record(&self.store, &key, free_name.etag.as_ref(), record).await?;
        Ok(matches!(outcome, SwapOutcome::Applied(_)))
    }

    /// Steps 2 and 3 of a fork. Returns the child's content, or `None` if a step failed.
    async fn pin_snapshot(
        &self,
        draft: &Manifest,
        free_name: &FreeName,
        precondition: Precondition,
        ForkSource { volume, snapshot, .. }: &ForkSource,
        read_parent: impl Future<Output = Result<Option<Versioned<Manifest>>, CatalogError>>,
    ) -> Result<Option<Manifest>, CatalogError> {
        let pin = Pin { parent: *volume, snapshot: snapshot.root_id, child: draft.id };
        try_join(self.verify_free_name(draft, free_name), self.create_pin(pin)).await?;
        // A collector that sees the snapshot retired after this read also lists the pin.
        let (is_bound, parent) = try_join(self.bind_name(draft, free_name), read_parent).await?;
        let Some(parent) = parent else { return Ok(None) };
        if parent.find_pinned_snapshot(snapshot.root_id).is_none_or(|snapshot| snapshot.is_retired)
        {
            self.runtime.mark_coverage("catalog_fork_source_retired");
            return Ok(None);
        }
        // The hidden snapshot may follow a loss. The fork starts again, and its guard refuses it.
        if precondition.check_manifest(&self.runtime, &parent).is_err() {
            self.runtime.mark_coverage("catalog_fork_source_lost_writes");
            return Ok(None);
        }
        let parent_depth =
            parent.origin.filter(|origin| origin.is_pin_required).map_or(0, |origin| origin.depth);
        let origin = ForkOrigin {
            volume: parent.id,
            snapshot: snapshot.root_id,
            depth: parent_depth.saturating_add(1),
            is_pin_required: true,
        };
        Ok(is_bound.then(|| Manifest {
            size_bytes: snapshot.size_bytes,
            sector_size: snapshot.sector_size,
            root: snapshot.root.clone(),
            origin: Some(origin),
            settings: parent.settings,
            ..draft.clone()
        }))
    }

    async fn create_pin(&self, pin: Pin) -> Result<(), CatalogError> {
        Ok(write_pin(&self.store, pin).await?)
    }

    /// Step 4 or, without `content`, the abandonment of `draft`. Returns the volume if it exists.
    pub(crate) async fn finish_creation(
        &self,
        request_id: RequestId,
        volume: NewVolume<'_>,
        draft: &Versioned<Manifest>,
        content: Option<Manifest>,
    ) -> Result<Option<Manifest>, CatalogError> {
        let next = match content {
            Some(mut ready) => {
                volume.apply(&mut ready);
                Box::pin(self.admit_volume(draft, &ready, volume.tenant_creation_time)).await?;
                ready.finish_creation(request_id.0);
                record_request(&mut ready, request_id);
                if let Some(owner) = volume.first_owner
                    && let Some(manifest) = owner.commit_volume(draft, ready.clone()).await
                {
                    return Ok(Some(manifest));
                }
                ready
            }
            None => draft.value.clone().into_tombstone(),
        };
        let (SwapOutcome::Applied(current) | SwapOutcome::Superseded(current)) =
            swap_manifest(&self.runtime, &self.store, draft, next).await?;
        let is_created = current.creation_request_id.is_some();
        if !is_created {
            self.runtime.mark_coverage("catalog_creation_restarted");
            maintain_filter_indexes(&self.store, &current, &[]).await?;
        }
        Ok(is_created.then_some(current.value))
    }

    /// Returns a hidden snapshot whose creation started after this call did.
    async fn share_fork_source(
        &self,
        router: &dyn Router,
        source: &Versioned<Manifest>,
    ) -> Result<Snapshot, CatalogError> {
        let queue = {
            let mut queues = self.fork_sources.lock();
            queues.retain(|_, queue| queue.strong_count() > 0);
            let entry = queues.entry(source.id).or_default();
            let queue = entry.upgrade().unwrap_or_default();
            *entry = Arc::downgrade(&queue);
            queue
        };
        let arrival_number = *queue.started_count.lock();
        let mut newest = queue.newest.lock().await;
        if let Some((start_number, snapshot)) = &*newest
            && *start_number > arrival_number
        {
            self.runtime.mark_coverage("catalog_fork_source_shared");
            return Ok(snapshot.clone());
        }
        let start_number = {
            let mut started_count = queue.started_count.lock();
            *started_count += 1;
            *started_count
        };
        // An ownerless manifest can answer without a request to the store, so it must be newer
        // than the requests of all forks that share the answer.
        let source = match source.owner {
            Some(_) => source.clone(),
            None => read_manifest(&self.store, source.id).await?,
        };
        let snapshot =
            router.edit_volume(source, Edit::CreateForkSource).await?.ok_or_else(|| {
                CatalogError::Internal("the owner returned no snapshot for a fork".to_owned())
            })?;
        *newest = Some((start_number, snapshot.clone()));
        Ok(snapshot)
    }

    pub(crate) async fn create_empty_object(&self, key: &str) -> Result<(), CatalogError> {
        self.store.create_immutable(key, Bytes::new()).await.map_err(convert_store_error)
    }
}

/// Creates those objects of `pin` that do not exist.
pub async fn write_pin(store: &Store, pin: Pin) -> Result<(), ObjectError> {
    let mut keys = Vec::from([pin.get_key(), pin.get_copy_key()]);
    // The read of a parent with `has_child_entries` has activated the feature.
    keys.extend(store.is_feature_active(Feature::ChildEntries).then(|| pin.get_child_entry_key()));
    try_join_all(keys.iter().map(|key| store.create_immutable(key, Bytes::new()))).await?;
    Ok(())
}

/// Waits for the volume to leave the state `Creating`, and after the timeout makes it a tombstone.
/// Returns a manifest in another state.
pub async fn abandon_creation(
    runtime: &Runtime,
    store: &Store,
    config: &CreationConfig,
    mut manifest: Versioned<Manifest>,
) -> Result<Versioned<Manifest>, ObjectError> {
    let deadline = runtime.now() + config.timeout;
    let mut backoff =
        Backoff::new(INITIAL_POLL_INTERVAL, config.timeout.max(INITIAL_POLL_INTERVAL));
    while manifest.state == VolumeState::Creating {
        if runtime.now() < deadline {
            runtime.sleep(backoff.take_delay().min(deadline - runtime.now())).await;
            manifest = read_manifest(store, manifest.id).await?;
        } else {
            runtime.mark_coverage("catalog_creation_abandoned");
            let tombstone = manifest.value.clone().into_tombstone();
            let (SwapOutcome::Applied(current) | SwapOutcome::Superseded(current)) =
                swap_manifest(runtime, store, &manifest, tombstone).await?;
            manifest = current;
        }
    }
    Ok(manifest)
}
