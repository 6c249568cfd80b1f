//! The administration calls on volumes and snapshots.

mod attached_fork;
mod deletion;
mod exports;
mod first_attach;
mod holds;
mod labels;
mod loss_guard;
mod recovery;
mod settings;
mod snapshots;
mod volumes;

use std::sync::Arc;

use snapdisk_api::{ApiError, RequestId};
use snapdisk_catalog::{CreationConfig, Creator, Edit, EditOutcome, UserEdit, edit_named_volume};
use snapdisk_cluster::{
    Administration, BucketCopy, Cluster, FailureDetector, Node, Peers, Placer, SettingsManager,
    VolumeRouter,
};
use snapdisk_format::VolumeId;
use snapdisk_maintenance::Maintainer;

pub(crate) use self::attached_fork::CreateAttachedFork;
pub(crate) use self::first_attach::AcquireAndAttach;
use crate::edit_router::EditRouter;
use crate::maintenance::ChangeSender;

/// The calls on one volume and its snapshots. Each works on any server.
pub struct VolumeOperations {
    node: Arc<Node>,
    peers: Arc<Peers>,
    volume_router: Arc<VolumeRouter>,
    placer: Arc<Placer>,
    failure_detector: Arc<FailureDetector>,
    administration: Arc<Administration>,
    cluster_settings: Arc<SettingsManager>,
    bucket_copy: Arc<BucketCopy>,
    edit_router: EditRouter,
    maintainer: Arc<Maintainer>,
    change_sender: ChangeSender,
    pub(crate) creator: Creator,
}

impl VolumeOperations {
    /// States that no client can repeat `request_id`, until the result is dropped.
    pub fn register_keyless_request(&self, request_id: RequestId) -> impl Sized {
        self.creator.register_keyless_request(request_id)
    }

    pub(crate) fn new(
        cluster: &Cluster,
        edit_router: EditRouter,
        maintainer: Arc<Maintainer>,
        config: CreationConfig,
    ) -> Self {
        let node = cluster.node.clone();
        Self {
            creator: Creator::new(node.runtime.clone(), node.store.clone(), config)
                .with_quota_router(Arc::new(edit_router.clone())),
            node,
            peers: cluster.peers.clone(),
            volume_router: cluster.router.clone(),
            placer: cluster.placer.clone(),
            failure_detector: cluster.failure_detector.clone(),
            administration: cluster.administration.clone(),
            cluster_settings: cluster.settings.clone(),
            bucket_copy: cluster.bucket_copy.clone(),
            change_sender: ChangeSender::new(cluster),
            edit_router,
            maintainer,
        }
    }

    async fn apply_user_edit(
        &self,
        request_id: RequestId,
        name: &str,
        edit: UserEdit,
    ) -> Result<(VolumeId, EditOutcome), ApiError> {
        let attempt = || {
            let edit = Edit::User(request_id, edit.clone());
            edit_named_volume(&self.node.runtime, &self.node.store, &self.edit_router, name, edit)
        };
        Ok(self.creator.run_request(&self.edit_router, request_id, name, attempt).await?)
    }
}
