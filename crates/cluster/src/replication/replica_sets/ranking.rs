//! Ranks the servers that could hold a replica.

use std::collections::BTreeSet;

/// Also the mean load, if every server has a set.
pub(super) use snapdisk_log::PEER_COUNT;
use snapdisk_log::replication::ReplicaCandidate;

pub(super) struct PeerLoad {
    pub candidate: ReplicaCandidate,
    /// The server is in the choosing server's set.
    pub is_current: bool,
    pub rank: Rank,
    /// The server reports more stalls than its [`StallLimits`] allow.
    pub is_stalling: bool,
}

/// The fractions of the time for which a server may report stalls.
#[derive(Clone, Copy)]
pub(super) struct StallLimits {
    pub new_peer: f64,
    /// The higher limit keeps a set from alternating between two servers.
    pub current_peer: f64,
}

impl StallLimits {
    /// A commit wakes several threads of a peer. On shared virtual machines, these minimums delay about
    /// 3% and 15% of its fsyncs by over 8 ms. See `journal/replicated-tail.md`.
    pub const MIN: Self = Self { new_peer: 0.005, current_peer: 0.02 };

    /// Raises the limits with the median of `stall_fractions`, so that equal noise excludes no server.
    pub fn compute(stall_fractions: impl Iterator<Item = f64>) -> Self {
        let mut fractions = Vec::from_iter(stall_fractions);
        fractions.sort_by(f64::total_cmp);
        let median = fractions.get(fractions.len() / 2).copied().unwrap_or_default();
        Self {
            new_peer: Self::MIN.new_peer.max(median * 2.0),
            current_peer: Self::MIN.current_peer.max(median * 4.0),
        }
    }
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
    /// The server was replaced as a slow peer, and may have recovered since.
    FormerlySlow,
    /// The server has recently failed or been slow in a set, or reports stalls.
    Avoided,
}

impl Rank {
    pub fn from_replica_count(replica_count: u64) -> Self {
        if replica_count < PEER_COUNT as u64 {
            Self::Available
        } else {
            Self::Full { replica_count }
        }
    }

    pub fn has_slot(self) -> bool {
        self <= Self::Available
    }
}

/// Ranks the closest `successors` first at any load, which gives each server exactly two replicas
/// without coordination. That does not hold if servers share failure domains, so then load decides.
pub(super) fn prefer_successors(own_domain: &str, successors: &mut [PeerLoad]) {
    let mut domains = BTreeSet::from([own_domain]);
    if successors.iter().all(|load| domains.insert(&load.candidate.failure_domain)) {
        let closest = successors.iter_mut().take(PEER_COUNT);
        closest
            .filter(|load| load.rank < Rank::FormerlySlow)
            .for_each(|load| load.rank = Rank::Successor);
    }
}

/// Returns the best peers in two further failure domains, and with different names. Ties go to the
/// current peers, and then follow the order of `loads`.
pub(super) fn choose_peers<'a>(
    own_domain: &str,
    loads: &'a [PeerLoad],
) -> Option<[&'a PeerLoad; PEER_COUNT]> {
    let mut loads: Vec<_> = loads.iter().collect();
    loads.sort_by_key(|load| (load.rank, !load.is_current));
    let mut loads = loads.into_iter().filter(|load| load.candidate.failure_domain != own_domain);
    let first = loads.next()?;
    let second = loads.find(|load| {
        load.candidate.failure_domain != first.candidate.failure_domain
            && load.candidate.server.name != first.candidate.server.name
    })?;
    Some([first, second])
}

#[cfg(test)]
mod tests {
    use snapdisk_format::LogId;
    use snapdisk_format::manifest::Incarnation;

    use super::*;

    /// Takes each server's domain, rank and `is_current`. The owner is in domain `a`.
    fn choose_indexes(servers: &[(&str, Rank, bool)]) -> Option<[u64; 2]> {
        let loads = (0..).zip(servers).map(|(index, &(domain, rank, is_current))| {
            let server =
                Incarnation { log: LogId(index), name: index.to_string(), address: String::new() };
            let candidate = ReplicaCandidate { server, failure_domain: domain.to_owned() };
            PeerLoad { candidate, is_current, rank, is_stalling: false }
        });
        Some(choose_peers("a", &loads.collect::<Vec<_>>())?.map(|peer| peer.candidate.server.log.0))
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
        assert_eq!(choose_indexes(&servers), Some([1, 3]));
        assert_eq!(choose_indexes(&servers[..3]), None);
    }

    #[test]
    fn rank_decides_and_a_current_peer_wins_a_tie() {
        let servers = [
            ("b", Rank::Avoided, true),
            ("c", Rank::from_replica_count(2), false),
            ("d", Rank::from_replica_count(0), false),
            ("e", Rank::from_replica_count(1), true),
            ("f", Rank::Successor, false),
        ];
        assert_eq!(choose_indexes(&servers), Some([4, 3]));
    }
}
