//! Chooses the new owners of a closed log's volumes.
//!
//! The choice depends only on the member list and the log's state, so that the log's monitors and
//! the servers that its clients ask do not compete for a volume. Rebalancing evens out the load later.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use snapdisk_format::manifest::{Durability, Incarnation, Manifest};
use xxhash_rust::xxh3::xxh3_64;

use crate::failure_detection::ClosedLog;
use crate::membership::{Membership, iterate_ring};
use crate::node::Node;
use crate::placement::load_sampling::{LoadSampler, Targets};
use crate::placement::scoring::{MAX_SUCCESSOR_COUNT, SuccessorSet, Target};

/// Further members, each of which takes the share of one successor that has failed too.
const SPARE_COUNT: usize = 3;
/// If no member of a group of successors and spares takes volumes, the next group in the ring does.
const MAX_GROUP_COUNT: usize = 4;

pub(crate) struct Successors<'a> {
    log: &'a ClosedLog,
    set: SuccessorSet,
    /// This server reaches less than a third of the candidates.
    pub is_isolated: bool,
}

impl Successors<'_> {
    pub fn assign_volume(&self, manifest: &Manifest) -> Option<&Target> {
        let id = manifest.id;
        let listed_index = self.log.state.volumes.iter().position(|listed| *listed == id);
        let index = listed_index.unwrap_or(id.0 as usize);
        self.set.select_successor(index, manifest.settings.durability)
    }

    /// Returns the successor that reads the log for the others. Adjacent logs mostly have different ones.
    pub fn select_log_reader(&self) -> Option<Incarnation> {
        let index = xxh3_64(&self.log.id.0.to_le_bytes()) as usize;
        Some(self.set.select_successor(index, Durability::Store)?.server.clone())
    }
}

pub(crate) async fn find_successors<'a>(
    node: &Node,
    membership: &Membership,
    sampler: &LoadSampler,
    log: &'a ClosedLog,
) -> Successors<'a> {
    let members = membership.get_members();
    let ring: Vec<_> = iterate_ring(&members, log.id).collect();
    let (candidates, mut targets) = find_available_group(node, sampler, &ring).await;
    let class = match log.state.replica_set_copy {
        Some(_) if candidates.len() + 1 < members.len() => Durability::Replicated,
        _ => Durability::Store,
    };
    if !targets.supports_class(class) {
        targets =
            sampler.sample_targets(class, Targets::BATCH_SAMPLE_COUNT, Some(log.id), &[]).await;
    }
    let set = SuccessorSet::new(candidates, targets.loads);
    Successors { log, set, is_isolated: targets.is_isolated }
}

/// Returns the first group of `ring` that reports a target, or else its first group. A group is
/// queried before the previous one's timeout, since neighbours in the ring may have failed together.
async fn find_available_group(
    node: &Node,
    sampler: &LoadSampler,
    ring: &[&Incarnation],
) -> (Vec<Incarnation>, Targets) {
    let mut groups = ring.chunks(MAX_SUCCESSOR_COUNT + SPARE_COUNT);
    let mut queries = FuturesUnordered::new();
    for index in 0..MAX_GROUP_COUNT.min(groups.len().max(1)) as u32 {
        let group: Vec<_> = groups.next().unwrap_or_default().iter().copied().cloned().collect();
        queries.push(async move {
            node.runtime.sleep(node.config.peer_timeout / 5 * index).await;
            let targets = sampler.query_targets(group.iter().collect()).await;
            (index, group, targets)
        });
    }
    let mut first_result = None;
    while let Some((index, group, targets)) = queries.next().await {
        if !targets.loads.is_empty() {
            return (group, targets);
        } else if index == 0 {
            first_result = Some((group, targets));
        }
    }
    first_result.expect("the first group has been queried")
}
