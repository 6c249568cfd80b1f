//! Delivery of manifest edits and compaction tasks to a volume's owner.

use std::convert::Infallible;
use std::sync::Arc;

use async_trait::async_trait;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, CatalogError, ErrorCode};
use snapdisk_catalog::tenants::{QuotaDecision, QuotaRequest, QuotaRouter};
use snapdisk_catalog::{
    CreationConfig, Edit, EditOutcome, Router, UserEdit, edit_ownerless_volume,
    edit_unrecoverable_volume, reserve_quota,
};
use snapdisk_cluster::{
    Cluster, IfOwnerless, Membership, Mover, Node, OwnerError, Peers, Placement, Routed,
    ServerRequest, UnknownOwnerFence, VolumeRequest, VolumeRouter, query_absent_connections,
};
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{SnapshotId, VolumeId};
use snapdisk_maintenance::{CompactionRouter, CompactionTask, Maintainer};
use snapdisk_records::{Versioned, read_manifest};
use snapdisk_store::Store;
use snapdisk_volume::EditBatcher;
use snapdisk_volume::volume::{ReleaseKind, Volume};
use tokio::sync::Semaphore;

use crate::quota_router::QuotaCoordinator;

/// Bounds the connections of all concurrent [`IsSnapshotOpen`] calls of one server.
const MAX_SNAPSHOT_CALL_COUNT: usize = 256;

#[derive(Clone)]
pub(crate) struct EditRouter {
    node: Arc<Node>,
    /// For the edits of ownerless volumes.
    store: Store,
    membership: Arc<Membership>,
    peers: Arc<Peers>,
    volume_router: Arc<VolumeRouter>,
    mover: Arc<Mover>,
    unknown_owner_fence: UnknownOwnerFence,
    maintainer: Arc<Maintainer>,
    batcher: EditBatcher,
    pub quota_coordinator: QuotaCoordinator,
    creation_config: CreationConfig,
    snapshot_call_permits: Arc<Semaphore>,
}

impl EditRouter {
    pub fn new(
        cluster: &Cluster,
        maintainer: Arc<Maintainer>,
        creation_config: CreationConfig,
    ) -> Self {
        Self {
            node: cluster.node.clone(),
            store: cluster.node.store.clone(),
            membership: cluster.membership.clone(),
            peers: cluster.peers.clone(),
            volume_router: cluster.router.clone(),
            mover: cluster.mover.clone(),
            unknown_owner_fence: cluster.create_unknown_owner_fence(),
            maintainer,
            batcher: EditBatcher::new(cluster.node.runtime.clone()),
            quota_coordinator: QuotaCoordinator::new(cluster),
            creation_config,
            snapshot_call_permits: Arc::new(Semaphore::new(MAX_SNAPSHOT_CALL_COUNT)),
        }
    }

    /// Returns a router whose edits of ownerless volumes end as the requests of
    /// [`Store::limit_retries`] do. An edit that has failed may still take effect.
    pub fn limit_retries(self) -> Self {
        Self { store: self.store.limit_retries(), ..self }
    }

    pub fn get_store(&self) -> &Store {
        &self.store
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct EditVolume(Edit);

impl VolumeRequest for EditVolume {
    const NAME: &str = "EditVolume";
    type Handler = EditRouter;
    type Response = EditOutcome;

    async fn execute(
        self,
        router: &EditRouter,
        volume: &Volume,
    ) -> Result<EditOutcome, OwnerError> {
        self.0.complete_earlier_attempt(&router.node.store, &volume.get_manifest()).await;
        if self.0.changes_durability(&volume.get_manifest())
            && !self.0.changes_single_writer(&volume.get_manifest())
        {
            return router.mover.reopen_volume(volume, self.0).await.map(|()| None);
        }
        if self.0.needs_unused_volume() {
            query_absent_connections(&router.node, &router.peers, volume).await;
        }
        Ok(router.batcher.edit_volume(volume, self.0).await??)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CompactVolume {
    task: CompactionTask,
    /// The volume was acquired for this task.
    should_release: bool,
}

impl VolumeRequest for CompactVolume {
    const NAME: &str = "CompactVolume";
    type Handler = EditRouter;
    type Response = u64;

    async fn execute(self, router: &EditRouter, volume: &Volume) -> Result<u64, OwnerError> {
        let compaction = {
            let (maintainer, volume, task) = (router.maintainer.clone(), volume.clone(), self.task);
            async move { maintainer.compact_segments(&volume, &task).await }
        };
        let result = router.node.runtime.spawn_background(compaction).await;
        if self.should_release && volume.get_status().compaction_count == 0 {
            // It fails if a client has connected meanwhile, or the volume has already moved.
            drop(volume.release(ReleaseKind::IfUnused, |_| Ok::<_, Infallible>(())).await);
        }
        Ok(result?)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct IsSnapshotOpen {
    volume: VolumeId,
    snapshot: SnapshotId,
}

impl ServerRequest for IsSnapshotOpen {
    const NAME: &str = "IsSnapshotOpen";
    type Handler = EditRouter;
    type Response = bool;

    async fn execute(self, router: &EditRouter) -> Result<bool, ApiError> {
        Ok(router.node.object_cache.get_open_snapshots().is_open(self.volume, self.snapshot))
    }
}

#[async_trait]
impl Router for EditRouter {
    async fn repair_or_fence_owner(&self, volume: VolumeId) -> Result<(), CatalogError> {
        let result = self.unknown_owner_fence.repair_or_fence_owner(volume).await;
        result.map_err(ApiError::into_catalog_error)
    }

    async fn edit_volume(
        &self,
        mut manifest: Versioned<Manifest>,
        edit: Edit,
    ) -> Result<EditOutcome, CatalogError> {
        if let Some(request) = QuotaRequest::for_edit(&manifest, &edit)? {
            let Node { runtime, store, .. } = &*self.node;
            Box::pin(reserve_quota(runtime, store, &self.creation_config, self, request)).await?;
        }
        loop {
            if let Some(outcome) = edit_ownerless_volume(
                &self.node.runtime,
                &self.store,
                &mut manifest,
                &edit,
                self.node.engine_config.max_snapshot_count,
            )
            .await?
            {
                // A deletion has its own queue, and maintenance needs no report of its own edits.
                if matches!(&edit, Edit::User(_, it) if !matches!(it, UserEdit::Delete { .. })) {
                    let entry = IndexEntry { name: manifest.name.clone(), volume: manifest.id };
                    self.maintainer.changes.record_change(entry);
                }
                return Ok(outcome);
            }
            let (id, epoch, request) = (manifest.id, manifest.epoch, EditVolume(edit.clone()));
            let if_ownerless = match manifest.owner {
                Some(_) => IfOwnerless::Report,
                None => IfOwnerless::Acquire(Placement::Local),
            };
            match self
                .volume_router
                .call_known_owner(id, Some(manifest), request, if_ownerless)
                .await
            {
                Ok(Routed::Done(outcome)) => return Ok(outcome),
                Ok(Routed::Ownerless(current)) => manifest = *current,
                // The volume may have been deleted by this very edit, whose reply was lost.
                Err(error) if error.code == ErrorCode::NotFound => {
                    manifest = read_manifest(&self.node.store, id).await?;
                    if manifest.owner.is_some() {
                        return Err(error.into_catalog_error());
                    }
                }
                Err(error) if error.code == ErrorCode::DataLoss => {
                    let deletion =
                        edit_unrecoverable_volume(&self.node.runtime, &self.node.store, id, &edit);
                    if let Some(outcome) = deletion.await? {
                        return Ok(outcome);
                    }
                    // A server that read the object before the damage may have acquired the volume.
                    manifest = read_manifest(&self.node.store, id).await?;
                    if manifest.epoch == epoch {
                        return Err(error.into_catalog_error());
                    }
                }
                Err(error) => return Err(error.into_catalog_error()),
            }
        }
    }
}

#[async_trait]
impl QuotaRouter for EditRouter {
    async fn request_quota(&self, request: QuotaRequest) -> Result<QuotaDecision, CatalogError> {
        self.quota_coordinator.route_request(request).await
    }
}

#[async_trait]
impl CompactionRouter for EditRouter {
    async fn is_snapshot_open(&self, volume: VolumeId, snapshot: SnapshotId) -> bool {
        self.node.runtime.mark_coverage("snapshot_readers_queried");
        let members = self.membership.get_members();
        let peers = members.iter().filter(|member| self.membership.is_compatible(member));
        let call_count = members.len().min(MAX_SNAPSHOT_CALL_COUNT) as u32;
        let _permits = self.snapshot_call_permits.acquire_many(call_count).await;
        let request = IsSnapshotOpen { volume, snapshot };
        let queries: Vec<_> = peers.map(|peer| self.peers.query_peer(peer, request)).collect();
        request.execute(self).await == Ok(true) || join_all(queries).await.contains(&Some(true))
    }

    async fn compact_volume(
        &self,
        id: VolumeId,
        task: CompactionTask,
    ) -> Result<u64, CatalogError> {
        // No timeout applies, since the time depends on the size of the map and on the rate limit.
        let send = |manifest, if_ownerless, should_release| {
            let request = CompactVolume { task: task.clone(), should_release };
            self.volume_router.route(id, manifest, if_ownerless, move |location| {
                let request = request.clone();
                async move { self.volume_router.execute_at(&location, id, request).await }
            })
        };
        match send(None, IfOwnerless::Report, false).await.map_err(ApiError::into_catalog_error)? {
            Routed::Done(rewritten_bytes) => Ok(rewritten_bytes),
            Routed::Ownerless(manifest) => {
                let acquire = IfOwnerless::Acquire(Placement::Local);
                send(Some(*manifest), acquire, true)
                    .await
                    .map(Routed::into_done)
                    .map_err(ApiError::into_catalog_error)
            }
        }
    }
}
