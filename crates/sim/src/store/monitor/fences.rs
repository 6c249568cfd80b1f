//! Checks that a volume gets another writer only after the fence of the peer set that its mark names.
//!
//! It inspects the members themselves, so it needs no client that reads from the replaced owner.

use snapdisk_format::LogId;
use snapdisk_format::log::LogState;
use snapdisk_format::log::peer_set::{FenceStatus, PeerSet};
use snapdisk_format::manifest::{Manifest, VolumeState};

use super::MonitoredStore;

/// Returns the stream of each peer of a set, or `None` if its owner has no lease or a peer has no stream.
pub(super) type PeerSetProbe = Box<dyn Fn(&PeerSet) -> Option<Vec<u64>> + Send + Sync>;

/// A set that could still confirm replies when its log was closed, and the event counts at that time.
pub(super) struct ClosedSet {
    stream_ids: Vec<u64>,
    /// An operator's declaration replaces the fence.
    declaration_count: u64,
    /// A gateway's replay on a later owner replaces the fence at the end of its attachment.
    replay_count: u64,
}

impl MonitoredStore {
    pub fn set_peer_set_probe(&self, probe: PeerSetProbe) {
        self.inspect_peer_set.get_or_init(|| probe);
    }

    fn describe_set(&self, state: &LogState) -> Option<ClosedSet> {
        Some(ClosedSet {
            stream_ids: self.inspect_peer_set.get()?(state.peer_set.as_ref()?)?,
            declaration_count: self.simulation.get_event_count("peer_set_member_declared_lost"),
            replay_count: self.simulation.get_event_count("gateway_left_unfenced_owner"),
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
    /// The fence is then due at the end of that attachment.
    pub(super) fn check_fence(&self, new: &Manifest) {
        let old = self.state.lock().manifests.get(&new.id).map(|record| record.manifest.clone());
        let Some(old) = old.filter(|_| new.state != VolumeState::Discarded) else { return };
        let is_acquisition = new.epoch > old.epoch && new.owner != old.owner;
        let log = if is_acquisition { old.confirming_log } else { old.get_inherited_mark() };
        let Some((log, state)) = log.and_then(|log| Some((log, self.find_log_state(log)?))) else {
            return;
        };
        let has_peers = state.peer_set.as_ref().is_some_and(|set| !set.peers.is_empty());
        let needs_fence =
            new.ends_attachment(&old) || is_acquisition && old.attachment.is_none() && has_peers;
        let (current_set, closed_sets) = (self.describe_set(&state), self.closed_sets.lock());
        let Some(closed_set) = closed_sets.get(&log).filter(|_| needs_fence) else { return };
        let counter = if is_acquisition { "fence_verified" } else { "detach_fence_verified" };
        self.simulation.get_runtime().mark_coverage(counter);
        let Some(current_set) = current_set.filter(|it| it.stream_ids == closed_set.stream_ids)
        else {
            return;
        };
        let is_declared_lost = current_set.declaration_count > closed_set.declaration_count
            && state.fence_status == FenceStatus::Complete;
        let has_gateway_left =
            !is_acquisition && current_set.replay_count > closed_set.replay_count;
        assert!(
            is_declared_lost || has_gateway_left,
            "{} admits another writer while the peer set of log {log} can still confirm replies",
            old.name
        );
    }
}
