//! A member's side of other servers' peer sets.
//!
//! A stream exists only in the memory of the process that created it, so its removal needs no disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_format::LogId;
use snapdisk_format::log::peer_set::SetMember;

use crate::membership::identity::Identity;
use crate::node::{Node, Phase};
use crate::request::ServerRequest;

/// The owner of an evicted stream stores its set again, with a new stream.
const MAX_STREAM_COUNT: usize = 4096;

pub struct PeerStreams {
    node: Arc<Node>,
    identity: Arc<Identity>,
    /// The random identifier of each owner's stream.
    stream_ids: Mutex<BTreeMap<LogId, u64>>,
}

impl PeerStreams {
    pub(crate) fn new(node: &Arc<Node>, identity: &Arc<Identity>) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            identity: identity.clone(),
            stream_ids: Mutex::default(),
        })
    }

    pub fn find_stream_id(&self, log: LogId) -> Option<u64> {
        self.stream_ids.lock().get(&log).copied()
    }
}

/// Returns the stream of the caller's log, which it creates if there is none. A stream that follows
/// a fence has a new identifier, which the owner cannot use since it can store no further set.
#[derive(Serialize, Deserialize)]
pub struct JoinPeerSet(pub(super) LogId);

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinedPeer {
    pub(super) member: SetMember,
    pub(super) failure_domain: String,
    pub(super) stream_id: u64,
}

impl ServerRequest for JoinPeerSet {
    const NAME: &str = "JoinPeerSet";
    type Handler = Arc<PeerStreams>;
    type Response = JoinedPeer;

    async fn execute(self, streams: &Arc<PeerStreams>) -> Result<JoinedPeer, ApiError> {
        let node = &streams.node;
        if node.get_phase() >= Phase::Stopping {
            return Err(node.create_stopping_error());
        }
        let server = node.get_latest_engine().get_incarnation().clone();
        let mut stream_ids = streams.stream_ids.lock();
        if stream_ids.len() == MAX_STREAM_COUNT {
            let index = node.runtime.random_u64() as usize % MAX_STREAM_COUNT;
            let evicted_log = *stream_ids.keys().nth(index).expect("the index is below the length");
            stream_ids.remove(&evicted_log);
        }
        Ok(JoinedPeer {
            member: SetMember { server, process: node.runtime.describe_process() },
            failure_domain: node.get_failure_domain().to_owned(),
            stream_id: *stream_ids.entry(self.0).or_insert_with(|| node.runtime.random_u64()),
        })
    }
}

/// Returns whether the recipient still has the stream.
#[derive(Serialize, Deserialize)]
pub struct PeerHeartbeat {
    pub(super) log: LogId,
    pub(super) stream_id: u64,
}

impl ServerRequest for PeerHeartbeat {
    const NAME: &str = "PeerHeartbeat";
    type Handler = Arc<PeerStreams>;
    type Response = bool;

    async fn execute(self, streams: &Arc<PeerStreams>) -> Result<bool, ApiError> {
        Ok(streams.stream_ids.lock().get(&self.log) == Some(&self.stream_id))
    }
}

/// For a closed `log`. Returns whether its owner or one of `members` is now fenced: that is the
/// recipient's own process, or one whose exit the recipient can prove.
#[derive(Clone, Serialize, Deserialize)]
pub struct FenceLog {
    pub(super) log: LogId,
    pub(super) members: Vec<SetMember>,
}

impl ServerRequest for FenceLog {
    const NAME: &str = "FenceLog";
    type Handler = Arc<PeerStreams>;
    type Response = bool;

    async fn execute(self, streams: &Arc<PeerStreams>) -> Result<bool, ApiError> {
        let PeerStreams { node, identity, stream_ids } = &**streams;
        stream_ids.lock().remove(&self.log);
        let engine = node.get_latest_engine();
        if engine.get_incarnation().log == self.log {
            engine.fence();
        }
        let is_fenced = |SetMember { server, process }: &SetMember| {
            let has_same_host = get_host(&server.address) == get_host(&node.nbd_address);
            identity.is_own_log(server.log)
                || node.runtime.has_process_exited(process, has_same_host)
        };
        Ok(identity.is_own_log(self.log) || self.members.iter().any(is_fenced))
    }
}

pub(super) fn get_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}
