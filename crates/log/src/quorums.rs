//! The members that each step of the protocol needs. See `models/quorum-commits.pml`.
//!
//! A *quorum* is the owner and a fixed number of its peers. Any quorum can commit a record, confirm a
//! reply or grant a lease, so a takeover needs evidence from each one. The owner has index 0.

use snapdisk_format::RecordNumber;
use snapdisk_runtime::Instant;

/// The number of peers in a quorum of a replica set, and so the least for which a server forms one.
pub const PEER_COUNT: usize = 2;

/// The intact replicas of a quorum that reveal the rollback of one. See `models/restarted-replicas.pml`.
const MIN_RESTARTED_REPLICA_COUNT: usize = 2;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Quorums {
    member_count: usize,
    /// A quorum includes all members but at most one peer.
    has_optional_peer: bool,
}

/// The result of a takeover's attempt to seal one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SealOutcome {
    /// The member has not responded, or its replica could not be read.
    NoResponse,
    /// The member lacks its replica, or knows that the replica lacks records.
    NoIntactCopy,
    /// The copy is from a disk that may have been rolled back.
    RestartedCopy,
    /// The copy has every record that the member has acknowledged.
    CompleteCopy,
}

impl SealOutcome {
    fn is_intact(self) -> bool {
        matches!(self, Self::RestartedCopy | Self::CompleteCopy)
    }
}

impl Quorums {
    pub fn new(member_count: usize) -> Self {
        Self { member_count, has_optional_peer: member_count > PEER_COUNT + 1 }
    }

    /// Returns the end of the records that may be acknowledged. `ends` has each member's fsynced end.
    pub fn find_committed_end(
        self,
        ends: impl Iterator<Item = RecordNumber> + Clone,
    ) -> RecordNumber {
        self.find_quorum_value(ends)
    }

    /// Returns the end of the owner's lease. `expiries` has the expiry of each member's grant.
    pub fn find_grant_expiry(self, expiries: impl Iterator<Item = Instant> + Clone) -> Instant {
        self.find_quorum_value(expiries)
    }

    /// `answer_count` includes the owner.
    pub fn is_confirmed(self, answer_count: usize) -> bool {
        answer_count + usize::from(self.has_optional_peer) >= self.member_count
    }

    /// Reports whether `conditions`, which has a value for each member, holds for a whole quorum.
    pub fn has_quorum(self, conditions: impl Iterator<Item = bool> + Clone) -> bool {
        self.find_quorum_value(conditions)
    }

    /// Reports whether each quorum has a complete copy. The longest of those then has every
    /// acknowledged record, and the owner can neither commit nor confirm through the set.
    pub fn is_covered_by_complete_copies(self, outcomes: &[SealOutcome]) -> bool {
        self.list_uncovered_quorums(outcomes).is_empty()
    }

    /// Returns the members without which the longest copy may lack an acknowledged record.
    /// `is_lost` reports whether an operator has declared a member lost.
    pub fn list_awaited_members(
        self,
        outcomes: &[SealOutcome],
        is_lost: impl Fn(usize) -> bool,
    ) -> Vec<usize> {
        let mut quorums = self.list_uncovered_quorums(outcomes);
        let list_members = |quorums: &[Vec<usize>], is_awaited: fn(SealOutcome) -> bool| {
            let is_member = |index: &usize| quorums.iter().any(|quorum| quorum.contains(index));
            let members = (0..self.member_count).filter(is_member);
            Vec::from_iter(members.filter(|&index| is_awaited(outcomes[index]) && !is_lost(index)))
        };
        // Any two disks may be old, so only the longest copy of a quorum has all of its records.
        let silent_members = list_members(&quorums, |outcome| outcome == SealOutcome::NoResponse);
        if !silent_members.is_empty() {
            return silent_members;
        }
        // No second copy would reveal the rollback of a sole one, so only an operator may accept it.
        quorums.retain(|quorum| {
            let intact_members = quorum.iter().filter(|&&index| outcomes[index].is_intact());
            intact_members.count() < MIN_RESTARTED_REPLICA_COUNT
        });
        list_members(&quorums, |outcome| !outcome.is_intact())
    }

    /// Reports whether a quorum has no intact copy, so that acknowledged records may be lost.
    pub fn is_lossy(self, outcomes: &[SealOutcome]) -> bool {
        self.has_quorum(outcomes.iter().map(|outcome| !outcome.is_intact()))
    }

    /// Returns the members of each quorum that has no complete copy.
    fn list_uncovered_quorums(self, outcomes: &[SealOutcome]) -> Vec<Vec<usize>> {
        let list_members =
            |omitted| Vec::from_iter((0..self.member_count).filter(|&it| Some(it) != omitted));
        let mut quorums: Vec<_> = self.iterate_omitted_peers().map(list_members).collect();
        quorums.retain(|quorum| quorum.iter().all(|&it| outcomes[it] != SealOutcome::CompleteCopy));
        quorums
    }

    /// Returns the highest value that all members of some quorum have reached.
    fn find_quorum_value<T: Default + Ord>(self, values: impl Iterator<Item = T> + Clone) -> T {
        let find_minimum = |omitted| {
            let members = values.clone().enumerate().filter(|&(index, _)| Some(index) != omitted);
            members.map(|(_, value)| value).min()
        };
        self.iterate_omitted_peers().filter_map(find_minimum).max().unwrap_or_default()
    }

    /// Defines the quorums, each by the peer that it omits.
    fn iterate_omitted_peers(self) -> impl Iterator<Item = Option<usize>> {
        let optional_peers = if self.has_optional_peer { 1..self.member_count } else { 0..0 };
        optional_peers.map(Some).chain((!self.has_optional_peer).then_some(None))
    }
}

#[cfg(test)]
mod tests {
    use super::SealOutcome::{CompleteCopy, NoIntactCopy, NoResponse, RestartedCopy};
    use super::*;

    fn find_committed_end(ends: &[u64]) -> u64 {
        let quorums = Quorums::new(ends.len());
        quorums.find_committed_end(ends.iter().copied().map(RecordNumber)).0
    }

    #[test]
    fn commit_needs_the_owner_and_two_peers() {
        assert_eq!(find_committed_end(&[9, 7, 3]), 3);
        assert_eq!(find_committed_end(&[9, 7, 3, 8]), 7);
        assert_eq!(find_committed_end(&[2, 7, 3, 8]), 2);
    }

    #[test]
    fn confirmation_needs_three_members() {
        let list_results = |quorums: Quorums| [2, 3, 4].map(|count| quorums.is_confirmed(count));
        assert_eq!(list_results(Quorums::new(3)), [false, true, true]);
        assert_eq!(list_results(Quorums::new(4)), [false, true, true]);
    }

    /// Checks every combination of outcomes against every combination of acknowledging members.
    #[test]
    fn takeover_without_an_operator_reads_each_commit_despite_two_rolled_back_disks() {
        const OUTCOMES: [SealOutcome; 4] = [NoResponse, NoIntactCopy, RestartedCopy, CompleteCopy];
        for member_count in [3, 4] {
            let quorums = Quorums::new(member_count);
            for code in 0..1usize << (2 * member_count) {
                let outcomes = (0..member_count).map(|index| OUTCOMES[(code >> (2 * index)) & 3]);
                let outcomes: Vec<_> = outcomes.collect();
                if !quorums.list_awaited_members(&outcomes, |_| false).is_empty() {
                    continue;
                }
                assert!(!quorums.is_lossy(&outcomes), "{outcomes:?}");
                for mask in 0..1usize << member_count {
                    let has_record = |index: usize| (mask >> index) & 1 == 1;
                    let count_holders = |outcome| {
                        let holders = (0..member_count).filter(|&index| has_record(index));
                        holders.filter(|&index| outcomes[index] == outcome).count()
                    };
                    let restarted_count = count_holders(RestartedCopy);
                    let is_read = count_holders(CompleteCopy) > 0
                        || (restarted_count >= 2
                            && restarted_count + count_holders(NoIntactCopy) >= 3);
                    let is_committed = quorums.has_quorum((0..member_count).map(has_record));
                    assert!(is_read || !is_committed, "{outcomes:?}, mask {mask:b}");
                }
            }
        }
    }
}
