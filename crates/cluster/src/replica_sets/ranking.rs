//! Ranks the servers that could hold a replica.

use snapdisk_log::replication::ReplicaCandidate;

/// The peers of one set, and so the mean load if every server has a set.
const PEER_COUNT: usize = 2;

pub(super) struct PeerLoad {
    pub candidate: ReplicaCandidate,
    pub is_avoided: bool,
    /// The server's active replicas, except those of its own log and of the choosing server's.
    pub replica_count: u64,
}

impl PeerLoad {
    /// Returns by how much one more replica would put the server above the mean load.
    fn get_excess_load(&self) -> u64 {
        self.replica_count.saturating_sub(PEER_COUNT as u64 - 1)
    }
}

pub(super) fn sum_excess_load(peers: &[PeerLoad]) -> u64 {
    peers.iter().map(PeerLoad::get_excess_load).fold(0, u64::saturating_add)
}

/// Returns the best peers in two further failure domains. The order of `loads` breaks ties.
pub(super) fn choose_peers(
    own_domain: &str,
    mut loads: Vec<PeerLoad>,
) -> Option<[PeerLoad; PEER_COUNT]> {
    loads.sort_by_key(|load| (load.is_avoided, load.get_excess_load()));
    let mut loads = loads.into_iter().filter(|load| load.candidate.failure_domain != own_domain);
    let first = loads.next()?;
    let second =
        loads.find(|load| load.candidate.failure_domain != first.candidate.failure_domain)?;
    Some([first, second])
}

#[cfg(test)]
mod tests {
    use snapdisk_format::LogId;
    use snapdisk_format::manifest::Incarnation;

    use super::*;

    /// Takes each server's domain, replica count and avoidance. The owner is in domain `a`.
    fn choose_indexes(servers: &[(&str, u64, bool)]) -> Option<[u64; 2]> {
        let loads = (0..).zip(servers).map(|(index, &(domain, replica_count, is_avoided))| {
            let server =
                Incarnation { log: LogId(index), name: String::new(), address: String::new() };
            let candidate = ReplicaCandidate { server, failure_domain: domain.to_owned() };
            PeerLoad { candidate, is_avoided, replica_count }
        });
        Some(choose_peers("a", loads.collect())?.map(|peer| peer.candidate.server.log.0))
    }

    #[test]
    fn members_are_in_three_failure_domains() {
        let servers = [("a", 0, false), ("b", 0, false), ("b", 0, false), ("c", 9, true)];
        assert_eq!(choose_indexes(&servers), Some([1, 3]));
        assert_eq!(choose_indexes(&servers[..3]), None);
    }

    #[test]
    fn order_decides_among_servers_that_are_neither_overloaded_nor_avoided() {
        let servers =
            [("b", 0, true), ("c", 2, false), ("d", 1, false), ("e", 1, false), ("f", 0, false)];
        assert_eq!(choose_indexes(&servers), Some([2, 3]));
    }
}
