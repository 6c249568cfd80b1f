//! The placement decisions, as functions without I/O, time or randomness.

use snapdisk_format::manifest::{Durability, Incarnation};

use crate::lateness::ServerLoad;
use crate::load::{VolumeLoad, get_host};
use crate::quarantine::Admission;

/// Each new owner reads all of a closed log's indexes from one shard, so their number is bounded.
pub(crate) const MAX_SUCCESSOR_COUNT: usize = 10;
/// A smaller difference in volume count is not worth a stall and a forwarding hop.
pub(crate) const MIN_SURPLUS_COUNT: u64 = 4;
/// Above this fraction of a server's CPUs, requests begin to wait for each other.
pub(crate) const BUSY_UTILIZATION: f64 = 0.4;

/// A server that takes volumes, with the load that it has reported.
#[derive(Clone)]
pub(crate) struct Target {
    pub server: Incarnation,
    pub volume_count: u64,
    /// Any such server can form a replica set if another can, since all need the same three domains.
    pub has_replica_disk: bool,
    pub log_shard_index: usize,
    /// `None` for a server that does not measure its load. It counts as idle and punctual.
    pub load: Option<ServerLoad>,
    /// It was slow within the last minute, or its delays exceed those of the sample that it belongs to.
    pub is_slow: bool,
    pub admission: Admission,
}

impl Target {
    pub fn supports_class(&self, class: Durability) -> bool {
        class == Durability::Store || self.has_replica_disk
    }

    pub fn get_cost(&self) -> f64 {
        self.load.map_or(0.0, |load| load.cost)
    }

    /// Returns the fraction of its CPUs that its volumes and `added_cost` would occupy.
    pub fn get_utilization(&self, added_cost: f64) -> f64 {
        (self.get_cost() + added_cost) / self.load.map_or(1, |load| load.cpu_count.max(1)) as f64
    }

    pub fn is_busy(&self) -> bool {
        self.get_utilization(0.0) >= BUSY_UTILIZATION
    }

    /// Reports whether it was slow, and has not yet proven that it can serve more volumes.
    pub fn is_quarantined(&self) -> bool {
        matches!(self.admission, Admission::UpTo(count) if self.volume_count >= count)
    }

    pub fn add_volume(&mut self, cost: f64) {
        self.volume_count += 1;
        self.load.iter_mut().for_each(|load| load.cost += cost);
    }

    pub fn remove_volume(&mut self, cost: f64) {
        self.volume_count -= 1;
        self.load.iter_mut().for_each(|load| load.cost = (load.cost - cost).max(0.0));
    }
}

/// How well a server suits one volume, apart from its load.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Affinity {
    None,
    WarmCache,
    ClientHost,
}

impl Affinity {
    pub fn compute(volume: &VolumeLoad, server: &Incarnation) -> Self {
        if volume.client_host.as_deref() == Some(get_host(&server.address)) {
            Self::ClientHost
        } else if volume.previous_owner.as_ref() == Some(&server.name) {
            Self::WarmCache
        } else {
            Self::None
        }
    }
}

/// A lower score is better. The fields are compared in the order of their declaration.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Score {
    lacks_class: bool,
    is_slow: bool,
    is_quarantined: bool,
    is_busy: bool,
    discounted_volume_count: i64,
}

/// Scores `target` as the owner of a volume with the durability `class`.
pub(crate) fn score_target(target: &Target, class: Durability, volume: &VolumeLoad) -> Score {
    // The largest discount is below the threshold of `has_surplus`, so rebalancing does not undo it.
    let discount =
        Affinity::compute(volume, &target.server) as u64 * (1 + target.volume_count / 20);
    Score {
        lacks_class: !target.supports_class(class),
        is_slow: target.is_slow,
        is_quarantined: target.is_quarantined(),
        is_busy: target.is_busy(),
        discounted_volume_count: target.volume_count as i64 - discount as i64,
    }
}

/// Returns whether a server with `own_volume_count` volumes should move one to `target`.
pub(crate) fn has_surplus(own_volume_count: u64, target: &Target) -> bool {
    own_volume_count >= target.volume_count + MIN_SURPLUS_COUNT.max(own_volume_count / 5)
}

/// Divides the volumes of a closed log among the survivors. It ignores their load, which changes
/// during a takeover, so that all servers that reach the same survivors select the same successor.
pub(crate) struct SuccessorSet {
    /// The members that follow the log in the ring, with spares for unavailable ones.
    candidates: Vec<Incarnation>,
    /// The servers that take volumes, in ascending order of log.
    available: Vec<Target>,
}

impl SuccessorSet {
    /// `candidates` is in ring order. Those after the first [`MAX_SUCCESSOR_COUNT`] are spares.
    pub fn new(mut candidates: Vec<Incarnation>, mut available: Vec<Target>) -> Self {
        available.sort_by_key(|target| target.server.log);
        let is_available =
            |member: &Incarnation| available.iter().any(|target| target.server == *member);
        let spares = candidates.split_off(MAX_SUCCESSOR_COUNT.min(candidates.len()));
        let spares = spares.into_iter().filter(is_available);
        let unavailable = candidates.iter_mut().filter(|member| !is_available(member));
        unavailable.zip(spares).for_each(|(candidate, spare)| *candidate = spare);
        Self { candidates, available }
    }

    /// `volume_index` must be the same for a volume on all servers.
    pub fn select_successor(&self, volume_index: usize, class: Durability) -> Option<&Target> {
        let mut eligible: Vec<_> = self.available.iter().collect();
        if eligible.iter().any(|target| target.supports_class(class)) {
            eligible.retain(|target| target.supports_class(class));
        }
        let preferred =
            self.candidates.get(volume_index.checked_rem(self.candidates.len()).unwrap_or(0));
        (eligible.iter().find(|target| Some(&target.server) == preferred))
            .or_else(|| eligible.get(volume_index.checked_rem(eligible.len())?))
            .copied()
    }
}

#[cfg(test)]
pub(super) mod tests {
    use snapdisk_format::LogId;
    use snapdisk_format::manifest::Durability::{Replicated, Store};

    use super::*;

    pub fn create_target(log: u64, volume_count: u64, has_replica_disk: bool) -> Target {
        let name = format!("server-{log}");
        let server = Incarnation { log: LogId(log), address: name.clone(), name };
        let (log_shard_index, load, is_slow, admission) = (0, None, false, Admission::Unlimited);
        Target { server, volume_count, has_replica_disk, log_shard_index, load, is_slow, admission }
    }

    /// Returns the successors' logs for 20 volumes. The candidates have the logs 0 to 12.
    fn select_successors(available: impl Iterator<Item = Target>, class: Durability) -> Vec<u64> {
        let candidates = (0..13).map(|log| create_target(log, 0, false).server).collect();
        let set = SuccessorSet::new(candidates, available.collect());
        (0..20).filter_map(|index| Some(set.select_successor(index, class)?.server.log.0)).collect()
    }

    #[test]
    fn class_support_outranks_the_volume_count() {
        let (diskless, loaded) = (create_target(1, 0, false), create_target(2, 100, true));
        let score = |target, class| score_target(target, class, &VolumeLoad::default());
        assert!(score(&diskless, Store) < score(&loaded, Store));
        assert!(score(&loaded, Replicated) < score(&diskless, Replicated));
    }

    #[test]
    fn affinity_outranks_only_a_small_difference_in_volume_count() {
        let name = Some("server-1".to_owned());
        let on_host = VolumeLoad { client_host: name.clone(), ..VolumeLoad::default() };
        let warm = VolumeLoad { previous_owner: name, ..VolumeLoad::default() };
        for (volume, volume_count, is_slow, expected) in [
            (&on_host, 45, false, true),
            (&on_host, 47, false, false),
            (&on_host, 0, true, false),
            (&warm, 42, false, true),
            (&warm, 44, false, false),
        ] {
            let targets = [
                Target { is_slow, ..create_target(1, volume_count, false) },
                create_target(2, 40, false),
            ];
            let [preferred, other] = targets.map(|target| score_target(&target, Store, volume));
            assert_eq!(preferred < other, expected, "{volume:?}, {volume_count} volumes");
        }
    }

    #[test]
    fn surplus_is_at_least_four_volumes_and_a_fifth() {
        for (own_count, target_count, expected) in
            [(4, 0, true), (4, 1, false), (100, 80, true), (100, 81, false)]
        {
            assert_eq!(has_surplus(own_count, &create_target(1, target_count, false)), expected);
        }
    }

    #[test]
    fn successors_depend_on_neither_load_nor_response_order() {
        let expected = Vec::from_iter((0..20).map(|index| index % 10));
        let unloaded = (0..13).map(|log| create_target(log, 0, false));
        assert_eq!(select_successors(unloaded, Store), expected);
        let loaded = (0..13).rev().map(|log| create_target(log, 100 - log, false));
        assert_eq!(select_successors(loaded, Store), expected);
    }

    #[test]
    fn spare_takes_only_the_volumes_of_an_unavailable_successor() {
        let available = (0..13).filter(|&log| log != 3).map(|log| create_target(log, 0, false));
        assert_eq!(select_successors(available, Store), [0, 1, 2, 10, 4, 5, 6, 7, 8, 9].repeat(2));
    }

    #[test]
    fn replicated_volume_gets_a_diskless_successor_only_if_no_other_exists() {
        let with_one_disk = (0..13).map(|log| create_target(log, 0, log == 7));
        assert_eq!(select_successors(with_one_disk, Replicated), [7; 20]);
        let diskless = std::iter::once(create_target(5, 0, false));
        assert_eq!(select_successors(diskless, Replicated), [5; 20]);
        assert!(select_successors(std::iter::empty(), Replicated).is_empty());
    }
}
