//! Ranks the servers that could hold a replica.

use std::collections::BTreeSet;

use snapdisk_log::PEER_COUNT;
use snapdisk_log::replication::ReplicaCandidate;

/// The worst rank of a peer that a set does not need. Without this limit, all owners would choose the
/// few servers of a small failure domain.
const MAX_OPTIONAL_PEER_RANK: Rank = Rank::Full { replica_count: 5 };

pub(super) struct PeerLoad {
    pub candidate: ReplicaCandidate,
    /// The server is in the choosing server's set.
    pub is_current: bool,
    pub rank: Rank,
}

/// A lower rank is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// See [`prefer_successors`].
    Successor,
    /// The server has a free slot: one more replica does not put it above the mean load.
    Available,
    /// `replica_count` excludes the server's own log and the choosing server's.
    Full { replica_count: u64 },
    /// The server has recently failed in a set.
    Avoided,
}

impl Rank {
    /// `peer_count`, the number of peers in a set, is also the mean load if every server has a set.
    pub fn from_replica_count(replica_count: u64, peer_count: usize) -> Self {
        if replica_count < peer_count as u64 {
            Self::Available
        } else {
            Self::Full { replica_count }
        }
    }

    pub fn has_slot(self) -> bool {
        self <= Self::Available
    }
}

/// Ranks the closest `successors` first at any load, which gives each server the same number of
/// replicas without coordination. That does not hold if servers share failure domains, so then load decides.
pub(super) fn prefer_successors(own_domain: &str, successors: &mut [PeerLoad], peer_count: usize) {
    let mut domains = BTreeSet::from([own_domain]);
    if successors.iter().all(|load| domains.insert(&load.candidate.failure_domain)) {
        let closest = successors.iter_mut().take(peer_count);
        closest
            .filter(|load| load.rank != Rank::Avoided)
            .for_each(|load| load.rank = Rank::Successor);
    }
}

/// Returns the best peers, from [`PEER_COUNT`] to `max_peer_count`, with different failure domains
/// and names. Ties go to the current peers, and then follow the order of `loads`.
pub(super) fn choose_peers<'a>(
    own_domain: &str,
    loads: &'a [PeerLoad],
    max_peer_count: usize,
) -> Option<Vec<&'a PeerLoad>> {
    let mut loads: Vec<_> = loads.iter().collect();
    loads.sort_by_key(|load| (load.rank, !load.is_current));
    let mut peers = Vec::<&PeerLoad>::new();
    for load in loads.into_iter().filter(|load| load.candidate.failure_domain != own_domain) {
        let is_distinct = peers.iter().all(|peer| {
            load.candidate.failure_domain != peer.candidate.failure_domain
                && load.candidate.server.name != peer.candidate.server.name
        });
        let is_optional = peers.len() < max_peer_count && load.rank <= MAX_OPTIONAL_PEER_RANK;
        if is_distinct && (peers.len() < PEER_COUNT || is_optional) {
            peers.push(load);
        }
    }
    (peers.len() >= PEER_COUNT).then_some(peers)
}

#[cfg(test)]
mod tests {
    use snapdisk_format::LogId;
    use snapdisk_format::manifest::Incarnation;

    use super::*;

    /// Takes each server's domain, rank and `is_current`. The owner is in domain `a`.
    fn choose_indexes(servers: &[(&str, Rank, bool)], max_peer_count: usize) -> Option<Vec<u64>> {
        let loads = (0..).zip(servers).map(|(index, &(domain, rank, is_current))| {
            let server =
                Incarnation { log: LogId(index), name: index.to_string(), address: String::new() };
            let candidate = ReplicaCandidate { server, failure_domain: domain.to_owned() };
            PeerLoad { candidate, is_current, rank }
        });
        let loads: Vec<_> = loads.collect();
        let peers = choose_peers("a", &loads, max_peer_count)?;
        Some(peers.iter().map(|peer| peer.candidate.server.log.0).collect())
    }

    #[test]
    fn members_are_in_three_failure_domains() {
        let free = Rank::Available;
        let servers = [
            ("a", free, false),
            ("b", free, false),
            ("b", free, false),
            ("c", Rank::Avoided, false),
        ];
        assert_eq!(choose_indexes(&servers, 3), Some(vec![1, 3]));
        assert_eq!(choose_indexes(&servers[..3], 3), None);
    }

    #[test]
    fn rank_decides_and_a_current_peer_wins_a_tie() {
        let servers = [
            ("b", Rank::Avoided, true),
            ("c", Rank::from_replica_count(2, 2), false),
            ("d", Rank::from_replica_count(0, 2), false),
            ("e", Rank::from_replica_count(1, 2), true),
            ("f", Rank::Successor, false),
        ];
        assert_eq!(choose_indexes(&servers, 2), Some(vec![4, 3]));
        assert_eq!(choose_indexes(&servers, 3), Some(vec![4, 3, 2]));
    }

    #[test]
    fn third_peer_is_neither_avoided_nor_overloaded() {
        for rank in [Rank::Avoided, Rank::from_replica_count(6, 3)] {
            let free = Rank::Available;
            let servers = [("b", free, false), ("c", free, false), ("d", rank, false)];
            assert_eq!(choose_indexes(&servers, 3), Some(vec![0, 1]));
        }
    }
}
