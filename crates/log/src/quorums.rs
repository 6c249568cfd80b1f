//! The numbers of members that each step of the protocol needs, and their intersections.

use snapdisk_format::RecordNumber;
use snapdisk_runtime::Instant;

/// The number of peers for which a server forms its set.
pub const PEER_COUNT: usize = 2;

/// The quorums of a set of an owner and its peers. Each count includes the owner.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Quorums {
    member_count: usize,
    /// The members that must fsync a record before the owner acknowledges it.
    commit_count: usize,
    /// The members that must answer a heartbeat to confirm a reply, or to grant a lease.
    confirmation_count: usize,
    /// The members that a takeover must seal, and whose complete replicas it must read.
    seal_count: usize,
    /// The intact replicas that a takeover needs if all members have restarted.
    restarted_replica_count: usize,
}

impl Quorums {
    /// The owner needs all members, so that a takeover needs only one.
    pub fn new(member_count: usize) -> Self {
        let quorums = Self {
            member_count,
            commit_count: member_count,
            confirmation_count: member_count,
            seal_count: 1,
            restarted_replica_count: 2,
        };
        quorums.assert_intersections();
        quorums
    }

    fn assert_intersections(self) {
        let count_common =
            |left: usize, right: usize| (left + right).saturating_sub(self.member_count);
        assert!(
            count_common(self.commit_count, self.seal_count) >= 1,
            "a takeover could miss a committed record with {self:?}"
        );
        assert!(
            count_common(self.confirmation_count, self.seal_count) >= 1,
            "members could confirm a reply after a takeover with {self:?}"
        );
        assert!(
            count_common(self.commit_count, self.restarted_replica_count) >= 2,
            "the rollback of one disk could hide a committed record with {self:?}"
        );
    }

    /// Returns the end of the records that may be acknowledged. `ends` has each member's fsynced end.
    pub fn find_committed_end(
        self,
        ends: impl Iterator<Item = RecordNumber> + Clone,
    ) -> RecordNumber {
        find_quorum_value(ends, self.commit_count)
    }

    /// Returns the end of the owner's lease. `expiries` has the expiry of each member's grant.
    pub fn find_grant_expiry(self, expiries: impl Iterator<Item = Instant> + Clone) -> Instant {
        find_quorum_value(expiries, self.confirmation_count)
    }

    pub fn is_confirmed(self, answer_count: usize) -> bool {
        answer_count >= self.confirmation_count
    }

    /// Reports whether the owner can neither commit nor confirm through the set.
    pub fn is_sealed(self, sealed_count: usize) -> bool {
        sealed_count >= self.seal_count
    }

    /// See `models/restarted-replicas.pml`.
    pub fn can_detect_rollback(self, intact_count: usize) -> bool {
        intact_count >= self.restarted_replica_count
    }
}

/// Returns the highest value that at least `quorum_size` of `values` have reached.
fn find_quorum_value<T: Copy + Default + Ord>(
    values: impl Iterator<Item = T> + Clone,
    quorum_size: usize,
) -> T {
    let has_quorum = |&value: &T| values.clone().filter(|&it| it >= value).count() >= quorum_size;
    values.clone().filter(has_quorum).max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quorum_value_is_the_highest_that_enough_members_have_reached() {
        let find_value = |quorum_size| find_quorum_value([7, 3, 9, 7].into_iter(), quorum_size);
        assert_eq!([1, 2, 3, 4, 5].map(find_value), [9, 7, 7, 3, 0]);
    }

    #[test]
    fn lease_of_the_owner_ends_with_the_first_grant() {
        let expiries = [3, 1, 2].map(|seconds| Instant(std::time::Duration::from_secs(seconds)));
        assert_eq!(Quorums::new(3).find_grant_expiry(expiries.into_iter()), expiries[1]);
    }

    #[test]
    #[should_panic(expected = "could miss a committed record")]
    fn majority_commit_needs_a_second_seal() {
        Quorums { commit_count: 2, ..Quorums::new(3) }.assert_intersections();
    }

    #[test]
    #[should_panic(expected = "could confirm a reply after a takeover")]
    fn majority_confirmation_needs_a_second_seal() {
        Quorums { confirmation_count: 2, ..Quorums::new(3) }.assert_intersections();
    }

    #[test]
    #[should_panic(expected = "could hide a committed record")]
    fn majority_commit_needs_a_third_restarted_replica() {
        Quorums { commit_count: 2, seal_count: 2, ..Quorums::new(3) }.assert_intersections();
    }
}
