//! Assigns each segment to the member whose cache the others read it through.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use snapdisk_api::ApiError;
use snapdisk_blockmap::object_cache::SegmentHomes;
use snapdisk_format::Feature;
use snapdisk_format::{Location, LogId, ObjectId, SegmentId, keys};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::membership::Membership;
use crate::node::Node;
use crate::peers::Peers;
use crate::request::ServerRequest;

/// The references are weak, since the node owns the object cache that owns this.
pub(crate) struct MemberHomes {
    node: Weak<Node>,
    membership: Weak<Membership>,
    peers: Weak<Peers>,
}

impl MemberHomes {
    pub fn install_homes(node: &Arc<Node>, membership: &Arc<Membership>, peers: &Arc<Peers>) {
        node.object_cache.set_segment_homes(Arc::new(Self {
            node: Arc::downgrade(node),
            membership: Arc::downgrade(membership),
            peers: Arc::downgrade(peers),
        }));
    }
}

impl SegmentHomes for MemberHomes {
    /// Uses rendezvous hashing of the names, so a restarted server keeps the segments that its disk
    /// has, and a new one takes only its own share.
    fn find_home(&self, segment: SegmentId) -> Option<LogId> {
        let (node, membership) = (self.node.upgrade()?, self.membership.upgrade()?);
        if !node.store.is_feature_active(Feature::PeerFetches) {
            return None;
        }
        let seed = xxh3_64(keys::get_object_key(ObjectId::Segment(segment)).as_bytes());
        let members = membership.get_members();
        let home = members.iter().max_by_key(|it| xxh3_64_with_seed(it.name.as_bytes(), seed))?;
        (home.name != node.name && membership.is_compatible(home)).then_some(home.log)
    }

    fn request_extent(&self, home: LogId, extent: Location) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async move {
            let (members, peers) =
                (self.membership.upgrade()?.get_members(), self.peers.upgrade()?);
            let member = members.iter().find(|member| member.log == home)?;
            let bytes = peers.send_server_request(member, ReadExtent(extent)).await.ok()??;
            Some(bytes.into_vec().into())
        })
    }
}

/// Returns the unverified bytes of a range of a segment, or `None` if the caller must use the store.
#[derive(Serialize, Deserialize)]
pub struct ReadExtent(Location);

impl ServerRequest for ReadExtent {
    const NAME: &str = "ReadExtent";
    type Handler = Arc<Node>;
    type Response = Option<ByteBuf>;

    async fn execute(self, node: &Arc<Node>) -> Result<Option<ByteBuf>, ApiError> {
        Ok(node.object_cache.serve_extent(self.0).await.map(ByteBuf::from))
    }
}
