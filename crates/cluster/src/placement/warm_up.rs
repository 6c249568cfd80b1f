//! Copies the cached data of a volume from its owner to the target of its move.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_blockmap::map::read_segment_table;
use snapdisk_blockmap::object_cache::MAX_PIECE_BYTES;
use snapdisk_blockmap::reader::VolumeReader;
use snapdisk_format::manifest::{Durability, Incarnation};
use snapdisk_format::root::Root;
use snapdisk_format::{Location, VolumeId};
use snapdisk_records::read_manifest;

use crate::node::Node;
use crate::peers::Peers;
use crate::request::ServerRequest;

const MAX_LISTED_PIECE_COUNT: usize = 8192;
const MAX_BATCH_PIECE_COUNT: usize = 256;
const BATCH_CONCURRENCY: usize = 2;
/// The copy continues for this long while the volume moves.
const COPY_TIMEOUT: Duration = Duration::from_secs(20);

/// Fills the cache of a move's target from the owner's cache, and then with the recorded working set.
/// Also forms the replica set that a `replicated` volume needs there.
#[derive(Serialize, Deserialize)]
pub struct WarmVolume(pub(super) VolumeId);

impl ServerRequest for WarmVolume {
    const NAME: &str = "WarmVolume";
    type Handler = Arc<Peers>;
    type Response = ();

    async fn execute(self, peers: &Arc<Peers>) -> Result<(), ApiError> {
        let node: Arc<Node> = peers.get_handler()?;
        if node.is_draining() {
            let message = format!("server {} is draining", node.name);
            return Err(ApiError::new(ErrorCode::FailedPrecondition, message));
        }
        let manifest = read_manifest(&node.store, self.0).await?.value;
        let is_replicated = manifest.settings.durability == Durability::Replicated;
        let (task_node, peers) = (node.clone(), peers.clone());
        let (mut sender, receiver) = futures::channel::oneshot::channel();
        node.runtime.spawn_detached(async move {
            let (node, root) = (&task_node, &manifest.root);
            if let Some(owner) = &manifest.owner {
                copy_owner_cache(node, &peers, owner, root).await;
            }
            let origin = manifest.origin.map(|origin| origin.volume);
            let reader = VolumeReader::new(node.object_cache.clone(), manifest.id, origin);
            // The acquisition repeats this prefetch, so it need not outlast the call.
            tokio::select! {
                biased;
                () = sender.cancellation() => {}
                () = reader.prefetch_working_set(root) => drop(sender.send(())),
            }
        });
        let engine = node.get_latest_engine();
        let set_preparation =
            OptionFuture::from(is_replicated.then(|| engine.prepare_replica_set()));
        // A partly warm cache only costs time.
        let preparation = join(receiver, set_preparation);
        let _ = node.runtime.timeout(node.config.handover_timeout, preparation).await;
        Ok(())
    }
}

/// Succeeds if the target of a move can still acquire the volume. Keeps its replica set, which would
/// otherwise end during a long checkpoint. Needs [`snapdisk_format::Feature::MoveTargetChecks`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PrepareAcquisition(pub(super) Durability);

impl ServerRequest for PrepareAcquisition {
    const NAME: &str = "PrepareAcquisition";
    type Handler = Arc<Node>;
    type Response = ();

    async fn execute(self, node: &Arc<Node>) -> Result<(), ApiError> {
        let engine = node.get_latest_engine();
        if self.0 == Durability::Replicated {
            let preparation = engine.prepare_replica_set();
            node.runtime.timeout(node.config.handover_timeout, preparation).await.ok();
        }
        if node.is_draining() || engine.get_lease_start().is_none() {
            let message = format!("server {} is draining or has no lease", node.name);
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        Ok(())
    }
}

/// Copies the pieces of `root` that `owner` has cached and this server lacks.
pub(super) async fn copy_owner_cache(node: &Node, peers: &Peers, owner: &Incarnation, root: &Root) {
    let copy = node.runtime.timeout(COPY_TIMEOUT, copy_cache(node, peers, owner, root));
    if let Ok(Err(error)) = copy.await {
        tracing::debug!(%error, owner = owner.name, "cannot copy the owner's cache");
    }
}

async fn copy_cache(
    node: &Node,
    peers: &Peers,
    owner: &Incarnation,
    root: &Root,
) -> Result<(), ApiError> {
    if root.page.is_none() {
        return Ok(());
    }
    let pieces = peers.send_server_request(owner, ListCachedPieces(root.clone())).await?;
    let mut batches = Vec::<Vec<Location>>::new();
    for piece in node.object_cache.select_absent_pieces(pieces) {
        match batches.last_mut() {
            Some(batch) if is_within_limits(batch.iter().chain([&piece])) => batch.push(piece),
            _ => batches.push(vec![piece]),
        }
    }
    let copy_batch = |batch: Vec<Location>| async move {
        let copies = peers.send_server_request(owner, ReadCachedPieces(batch.clone())).await?;
        for (piece, bytes) in batch.into_iter().zip(copies) {
            node.object_cache.insert_piece(piece, bytes.into_vec().into()).await;
        }
        node.runtime.mark_coverage("cache_copied_from_owner");
        Ok(())
    };
    stream::iter(batches).map(Ok).try_for_each_concurrent(BATCH_CONCURRENCY, copy_batch).await
}

fn is_within_limits<'a>(batch: impl Iterator<Item = &'a Location> + Clone) -> bool {
    let total_bytes: u64 = batch.clone().map(|piece| u64::from(piece.length)).sum();
    batch.count() <= MAX_BATCH_PIECE_COUNT && total_bytes <= MAX_PIECE_BYTES.into()
}

/// Returns the cached ranges of the segments that a root references, the most recently used first.
#[derive(Serialize, Deserialize)]
pub struct ListCachedPieces(Root);

impl ServerRequest for ListCachedPieces {
    const NAME: &str = "ListCachedPieces";
    type Handler = Arc<Node>;
    type Response = Vec<Location>;

    async fn execute(self, node: &Arc<Node>) -> Result<Vec<Location>, ApiError> {
        let table = read_segment_table(&node.object_cache, &self.0).await?;
        Ok(node.object_cache.list_cached_pieces(table.into_keys(), MAX_LISTED_PIECE_COUNT).await)
    }
}

/// Returns the unverified bytes of each piece, which are empty if it is no longer cached.
#[derive(Serialize, Deserialize)]
pub struct ReadCachedPieces(Vec<Location>);

impl ServerRequest for ReadCachedPieces {
    const NAME: &str = "ReadCachedPieces";
    type Handler = Arc<Node>;
    type Response = Vec<ByteBuf>;

    async fn execute(self, node: &Arc<Node>) -> Result<Vec<ByteBuf>, ApiError> {
        if !is_within_limits(self.0.iter()) {
            let message = format!(
                "a request may name {MAX_BATCH_PIECE_COUNT} pieces with {MAX_PIECE_BYTES} bytes in total"
            );
            return Err(ApiError::new(ErrorCode::InvalidArgument, message));
        }
        let mut copies = Vec::new();
        for piece in self.0 {
            let bytes = node.object_cache.read_cached_piece(piece).await.unwrap_or_default();
            copies.push(ByteBuf::from(bytes));
        }
        Ok(copies)
    }
}
