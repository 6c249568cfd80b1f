//! A fork that has its owner and its attachment from the commit that creates it.

use std::sync::Arc;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use snapdisk_api::{
    Access, ApiError, CatalogError, ErrorCode, Grant, RequestId, split_snapshot_name,
};
use snapdisk_blockmap::map::prefetch_upper_pages;
use snapdisk_blockmap::reader::VolumeReader;
use snapdisk_catalog::{FirstOwner, NewVolume, find_volume, is_foreign_volume};
use snapdisk_cluster::ServerRequest;
use snapdisk_cluster::durability::decode_durability;
use snapdisk_format::manifest::{CommandDigest, Manifest};
use snapdisk_format::root::Root;
use snapdisk_format::{Feature, VolumeId};
use snapdisk_protocol::gateway::{AttachForkRequest, Attached, Forked, Resolved};
use snapdisk_records::Versioned;

use super::VolumeOperations;
use super::first_attach::{FirstAttachment, describe_attachment};
use crate::grant_scope::GrantScope;

/// Runs on the server that is to own the fork. The result lists no servers.
#[derive(Serialize, Deserialize)]
pub(crate) struct CreateAttachedFork(AttachForkRequest, Grant);

impl ServerRequest for CreateAttachedFork {
    const NAME: &str = "CreateAttachedFork";
    type Handler = Arc<VolumeOperations>;
    type Response = Forked;

    async fn execute(self, operations: &Arc<VolumeOperations>) -> Result<Forked, ApiError> {
        let create = Box::pin(operations.create_or_find_fork(&self.0, self.1.get_tenant()));
        let manifest = GrantScope::new(&self.1, Access::Read).run_request(create).await?;
        let sector_size = Some(manifest.sector_size);
        let attached = describe_attachment(&manifest, self.0.attachment);
        let attached = attached.map(|attached| Attached { sector_size, ..attached });
        let (volume, token) = (manifest.id, manifest.token);
        let resolved = Resolved {
            volume,
            token,
            snapshot: None,
            servers: Vec::new(),
            sector_size,
            supports_handover: true,
            clean_ends: manifest.clean_ends,
        };
        Ok(Forked { resolved, attached })
    }
}

impl VolumeOperations {
    /// Has a lightly loaded server create the fork.
    pub(crate) async fn attach_fork(
        &self,
        grant: &Grant,
        request: AttachForkRequest,
    ) -> Result<Forked, ApiError> {
        Feature::AttachedForks
            .require_version(self.node.store.get_format_version(), "attach --fork-of")
            .map_err(|error| ApiError::new(ErrorCode::FailedPrecondition, error.to_string()))?;
        let class = self.cluster_settings.get_default_durability();
        let owner = match self.placer.select_first_owner(decode_durability(class)).await {
            Some(owner) => owner,
            None => self.node.get_engine().await.get_incarnation().clone(),
        };
        self.failure_detector.call_peer(&owner, CreateAttachedFork(request, grant.clone())).await
    }

    async fn create_or_find_fork(
        &self,
        request: &AttachForkRequest,
        tenant: Option<&str>,
    ) -> Result<Manifest, ApiError> {
        let AttachForkRequest { name, source, .. } = request;
        let (source_name, snapshot_name @ Some(_)) = split_snapshot_name(source) else {
            let message = format!("the source of the fork is {source:?}; expected NAME@SNAPSHOT");
            return Err(ApiError::new(ErrorCode::InvalidArgument, message));
        };
        let (request_id, router) = (RequestId(request.request_id), &self.edit_router);
        let guard = self.create_loss_guard(&request_id.into())?;
        let owner = LocalOwner { operations: self, request };
        let volume =
            NewVolume { first_owner: Some(&owner), tenant, ..NewVolume::from(name.as_str()) };
        let attempt = || {
            self.creator.fork_volume(router, request_id, &guard, source_name, snapshot_name, volume)
        };
        match self.creator.run_attempt(router, request_id, name, attempt).await {
            Err(CatalogError::AlreadyExists(_)) => {}
            result => return Ok(result?),
        }
        let existing = find_volume(&self.node.store, name).await?.value;
        if is_foreign_volume(&existing)
            || existing.creating_command != Some(owner.get_command_digest())
        {
            let message = format!(
                "volume {name} already exists, and was not created by this command; choose another \
                 name, or attach it without --fork-of"
            );
            return Err(ApiError::new(ErrorCode::AlreadyExists, message));
        }
        Ok(existing)
    }
}

struct LocalOwner<'a> {
    operations: &'a VolumeOperations,
    request: &'a AttachForkRequest,
}

#[async_trait]
impl FirstOwner for LocalOwner<'_> {
    fn get_command_digest(&self) -> CommandDigest {
        CommandDigest::new(self.request.endpoint, &self.request.source)
    }

    fn start_prefetch(&self, source: VolumeId, root: &Root) {
        let node = &self.operations.node;
        let (object_cache, root) = (node.object_cache.clone(), root.clone());
        node.runtime.spawn_detached(async move {
            let reader = VolumeReader::new(object_cache.clone(), source, None);
            let pages = prefetch_upper_pages(&object_cache, &root);
            // A read that needs a damaged page reports the error.
            drop(futures::join!(reader.prefetch_working_set(&root), pages));
        });
    }

    async fn commit_volume(
        &self,
        draft: &Versioned<Manifest>,
        ready: Manifest,
    ) -> Option<Manifest> {
        let AttachForkRequest { attachment: id, holder, endpoint, .. } = self.request.clone();
        let attachment = FirstAttachment { id, holder, endpoint };
        self.operations.acquire_and_attach(draft.clone(), ready, attachment).await
    }
}
