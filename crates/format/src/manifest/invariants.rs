//! The invariants that a server checks before each compare-and-swap of a manifest.

use super::{Manifest, Snapshot, VolumeState};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvariantViolation {
    #[error("{0} decreases")]
    Decrease(&'static str),
    #[error("id, name or tenant changes")]
    IdentityChange,
    #[error("state changes from {0:?} to {1:?}")]
    StateChange(VolumeState, VolumeState),
    #[error("owner changes within an epoch")]
    OwnerChange,
    #[error("attachment or gateway_token changes, but token does not")]
    TokenReuse,
    #[error("replay or spill exists without an owner")]
    OwnerlessWrites,
    #[error("snapshot identifiers are not ascending, or exceed last_snapshot_id")]
    SnapshotOrder,
    #[error("a snapshot is altered, revived, or dropped before it is retired")]
    SnapshotChange,
}

impl Manifest {
    /// Checks this manifest, and that it is a valid successor of `previous`.
    pub fn check_transition(&self, previous: &Self) -> Result<(), InvariantViolation> {
        use InvariantViolation::*;
        let needs_new_token = self.state == VolumeState::Ready
            && (self.gateway_token != previous.gateway_token
                || self.ends_attachment(previous)
                || previous.ends_attachment(self));
        let invariants = [
            ((self.id, &self.name) == (previous.id, &previous.name), IdentityChange),
            (self.tenant == previous.tenant, IdentityChange),
            (
                self.key_id == previous.key_id || previous.state == VolumeState::Creating,
                IdentityChange,
            ),
            (self.version > previous.version, Decrease("version")),
            (self.epoch >= previous.epoch, Decrease("epoch")),
            (self.watermark >= previous.watermark, Decrease("watermark")),
            (self.covered_sequence >= previous.covered_sequence, Decrease("covered_sequence")),
            (self.last_snapshot_id >= previous.last_snapshot_id, Decrease("last_snapshot_id")),
            (
                is_state_change_valid(previous.state, self.state),
                StateChange(previous.state, self.state),
            ),
            (
                self.epoch > previous.epoch || self.owner.is_none() || self.owner == previous.owner,
                OwnerChange,
            ),
            (!needs_new_token || self.token != previous.token, TokenReuse),
            (
                self.owner.is_some() || self.replay.is_empty() && self.spill.is_none(),
                OwnerlessWrites,
            ),
            (self.are_snapshots_ordered(), SnapshotOrder),
            (previous.snapshots.iter().all(|old| self.preserves_snapshot(old)), SnapshotChange),
        ];
        invariants
            .into_iter()
            .try_for_each(|(holds, violation)| holds.then_some(()).ok_or(violation))
    }

    fn are_snapshots_ordered(&self) -> bool {
        self.snapshots.is_sorted_by(|first, second| first.id < second.id)
            && self.snapshots.last().is_none_or(|last| last.id <= self.last_snapshot_id)
    }

    fn preserves_snapshot(&self, old: &Snapshot) -> bool {
        let Some(new) = self.find_snapshot(old.id) else { return old.is_retired };
        // A fork may pin the old root. Compaction moves it to the entry whose `id` is the new `root_id`.
        let holder =
            if new.root_id == old.root_id { Some(new) } else { self.find_snapshot(new.root_id) };
        holder.is_some_and(|it| (it.root_id, &it.root) == (old.root_id, &old.root))
            && new.is_retired >= old.is_retired
            && new.size_bytes == old.size_bytes
    }
}

fn is_state_change_valid(previous: VolumeState, next: VolumeState) -> bool {
    use VolumeState::*;
    previous == next
        || matches!((previous, next), (Creating, Ready) | (Ready, Deleted) | (_, Tombstone))
}

#[cfg(test)]
mod tests {
    use super::InvariantViolation::*;
    use super::*;
    use crate::manifest::{Incarnation, SnapshotKind};
    use crate::{Epoch, ExportToken, LogId, SnapshotId, VolumeId};

    fn create_owner(name: &str) -> Incarnation {
        Incarnation { log: LogId::default(), name: name.into(), address: name.into() }
    }

    fn check_change(change: fn(&mut Manifest)) -> Result<(), InvariantViolation> {
        let mut previous = Manifest::new(VolumeId(1), "disk", VolumeState::Ready);
        (previous.owner, previous.epoch) = (Some(create_owner("a")), Epoch(!0));
        (previous.covered_sequence.0, previous.watermark.sequence) = (1, 1);
        previous.add_owner_to_replay();
        previous.last_snapshot_id = SnapshotId(1);
        previous.snapshots.push(Snapshot {
            id: SnapshotId(1),
            name: "first".into(),
            kind: SnapshotKind::Manual,
            is_retired: false,
            created_at_unix_seconds: 0,
            size_bytes: 4096,
            sector_size: Default::default(),
            root: Default::default(),
            root_id: SnapshotId(1),
            request_id: None,
            token: None,
            last_loss: None,
            is_temporary: false,
        });
        let mut next = Manifest { version: 1, ..previous.clone() };
        change(&mut next);
        next.check_transition(&previous)
    }

    #[test]
    fn named_transitions_are_valid() {
        assert_eq!(check_change(Manifest::remove_owner), Ok(()));
        assert_eq!(check_change(|it| it.revoke_all_tokens(ExportToken(1))), Ok(()));
        assert_eq!(check_change(|it| it.delete_volume(false)), Ok(()));
    }

    #[test]
    fn each_violation_is_refused() {
        assert_eq!(check_change(|it| it.name.clear()), Err(IdentityChange));
        assert_eq!(check_change(|it| it.tenant = Some("a".into())), Err(IdentityChange));
        assert_eq!(check_change(|it| it.key_id = Some(crate::KeyId(1))), Err(IdentityChange));
        assert_eq!(check_change(|it| it.version = 0), Err(Decrease("version")));
        assert_eq!(check_change(|it| it.start_epoch(create_owner("b"))), Err(Decrease("epoch")));
        assert_eq!(check_change(|it| it.watermark.sequence = 0), Err(Decrease("watermark")));
        assert_eq!(check_change(|it| it.covered_sequence.0 = 0), Err(Decrease("covered_sequence")));
        assert_eq!(check_change(|it| it.last_snapshot_id.0 = 0), Err(Decrease("last_snapshot_id")));
        let expected = StateChange(VolumeState::Ready, VolumeState::Creating);
        assert_eq!(check_change(|it| it.state = VolumeState::Creating), Err(expected));
        assert_eq!(check_change(|it| it.owner = Some(create_owner("b"))), Err(OwnerChange));
        assert_eq!(check_change(|it| it.gateway_token = Some(ExportToken(1))), Err(TokenReuse));
        assert_eq!(check_change(|it| it.owner = None), Err(OwnerlessWrites));
        assert_eq!(check_change(|it| it.snapshots.extend_from_within(..)), Err(SnapshotOrder));
        assert_eq!(check_change(|it| it.snapshots.clear()), Err(SnapshotChange));
        assert_eq!(check_change(|it| it.snapshots[0].root_id.0 = 2), Err(SnapshotChange));
        assert_eq!(check_change(|it| it.snapshots[0].size_bytes = 0), Err(SnapshotChange));
    }
}
