//! Checks that a volume gets another writer only after the fence of the peer set that its mark names.
//!
//! It inspects the members themselves, so it needs no client that reads from the replaced owner.

use snapdisk_format::LogId;
use snapdisk_format::log::LogState;
use snapdisk_format::log::peer_set::PeerSet;
use snapdisk_format::manifest::{Manifest, VolumeState};

use super::MonitoredStore;

/// Returns the stream of each peer of a set, or `None` if its owner has no lease or a peer has no stream.
pub(super) type PeerSetProbe = Box<dyn Fn(&PeerSet) -> Option<Vec<u64>> + Send + Sync>;

/// A set that could still confirm replies when its log was closed.
#[derive(PartialEq, Eq)]
pub(super) struct ClosedSet {
    stream_ids: Vec<u64>,
    /// An operator's declaration replaces the fence.
    declaration_count: u64,
}

impl MonitoredStore {
    pub fn set_peer_set_probe(&self, probe: PeerSetProbe) {
        self.inspect_peer_set.get_or_init(|| probe);
    }

    fn describe_set(&self, state: &LogState) -> Option<ClosedSet> {
        Some(ClosedSet {
            stream_ids: self.inspect_peer_set.get()?(state.peer_set.as_ref()?)?,
            declaration_count: self.simulation.get_event_count("peer_set_member_declared_lost"),
        })
    }

    /// Must precede the replacement of the stored state with the closed `state`.
    pub(super) fn record_closed_set(&self, log: LogId, state: &LogState) {
        if !self.find_log_state(log).is_some_and(|stored| stored.is_closed())
            && let Some(set) = self.describe_set(state)
        {
            self.closed_sets.lock().insert(log, set);
        }
    }

    /// An acquisition that keeps the attachment needs no fence, since the gateway has only one link.
    pub(super) fn check_fence(&self, new: &Manifest) {
        let old = self.state.lock().manifests.get(&new.id).map(|record| record.manifest.clone());
        let Some(old) = old.filter(|old| new.epoch > old.epoch && new.owner != old.owner) else {
            return;
        };
        let Some(log) = old.confirming_log.filter(|_| new.state != VolumeState::Discarded) else {
            return;
        };
        let Some(state) = self.find_log_state(log) else { return };
        let has_peers = state.peer_set.as_ref().is_some_and(|set| !set.peers.is_empty());
        let needs_fence = new.ends_attachment(&old) || old.attachment.is_none() && has_peers;
        let current_set = self.describe_set(&state);
        if let Some(closed_set) = self.closed_sets.lock().get(&log).filter(|_| needs_fence) {
            self.simulation.get_runtime().mark_coverage("fence_verified");
            assert!(
                current_set.as_ref() != Some(closed_set),
                "{} is taken from log {log}, whose peer set can still confirm replies",
                old.name
            );
        }
    }
}
