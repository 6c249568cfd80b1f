//! Faults of the object store and of the cache disks.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_emulator::{DelayRange, FaultConfig};
use snapdisk_sim_runtime::DiskFaults;
use snapdisk_store::Operation;

use super::FaultInjector;
use crate::cluster::Node;
use crate::store::RequestFilter;

/// After this time, a server whose log is on a failed shard starts to move its volumes.
const SHARD_OUTAGE_DETECTION_TIME: Duration = Duration::from_secs(4);
/// Stalls that precede an outage activate the secondary shards of the logs on that shard.
const SHARD_STALL_DURATION: Duration = Duration::from_secs(4);

/// The requests at which faults are aimed. The most consequential ones are listed twice.
pub(super) const PROTOCOL_STEPS: [RequestFilter; 16] = [
    RequestFilter::new(Operation::Put, "/manifest"),
    RequestFilter::new(Operation::Put, "/manifest"),
    RequestFilter::new(Operation::Put, "/entries/"),
    RequestFilter::new(Operation::Put, "/entries/"),
    RequestFilter::new(Operation::Put, "/segments/"),
    RequestFilter::new(Operation::Put, "/state"),
    RequestFilter::new(Operation::Put, "/pins/"),
    RequestFilter::new(Operation::Put, "names/"),
    RequestFilter::new(Operation::Get, "/manifest"),
    RequestFilter::new(Operation::Get, "/entries/"),
    RequestFilter::new(Operation::Get, "/segments/"),
    RequestFilter::new(Operation::Get, "/state"),
    RequestFilter::new(Operation::List, "logs/"),
    RequestFilter::new(Operation::List, "volumes/"),
    RequestFilter::new(Operation::Delete, "volumes/"),
    RequestFilter::new(Operation::Delete, "/entries/"),
];

/// Returns each probability of a store fault.
pub fn list_probabilities(config: &mut FaultConfig) -> [&mut f64; 15] {
    [
        &mut config.tail_probability,
        &mut config.slow_response_probability,
        &mut config.error_probability,
        &mut config.throttle_probability,
        &mut config.rejection_probability,
        &mut config.empty_listing_probability,
        &mut config.empty_body_probability,
        &mut config.corrupt_body_probability,
        &mut config.false_precondition_probability,
        &mut config.conflict_probability,
        &mut config.hang_probability,
        &mut config.lost_response_probability,
        &mut config.applied_error_probability,
        &mut config.late_probability,
        &mut config.duplicate_probability,
    ]
}

impl FaultInjector {
    fn pick_one_or_all_nodes(&self, all_probability: f64) -> Vec<Arc<Node>> {
        if self.random.draw_bool(all_probability) {
            self.cluster.nodes.clone()
        } else {
            vec![self.cluster.pick_node()]
        }
    }

    pub(super) async fn start_store_outage(&self) {
        self.cut_off_store(&self.pick_one_or_all_nodes(0.2)).await;
    }

    /// If other servers still reach the shard, their takeovers compete with the releases that lack a lease.
    pub(super) async fn start_shard_outage(&self) {
        let (runtime, shard_count) = (&self.cluster.runtime, self.cluster.config.shard_count);
        if shard_count == 1 {
            return;
        }
        let (nodes, index) = (self.pick_one_or_all_nodes(0.6), self.random.draw_index(shard_count));
        let config = self.draw_outage(FaultConfig::default());
        let names: Vec<_> = nodes.iter().map(|node| &node.name).collect();
        if self.random.draw_bool(0.5) {
            let stalls = FaultConfig { tail_probability: 0.5, ..FaultConfig::default() };
            self.record_fault("fault_shard_stalls", (&names, index));
            nodes
                .iter()
                .for_each(|node| node.shards.set_faults(runtime, index, Some(stalls.clone())));
            self.run_until_stopped(SHARD_STALL_DURATION, std::future::pending::<()>()).await;
        }
        self.record_fault("fault_shard_outage", (&names, index, &config));
        nodes.iter().for_each(|node| node.shards.set_faults(runtime, index, Some(config.clone())));
        self.run_until_stopped(SHARD_OUTAGE_DETECTION_TIME, std::future::pending::<()>()).await;
        self.hold_fault().await;
        nodes.iter().for_each(|node| node.shards.set_faults(runtime, index, None));
    }

    pub(super) async fn cut_off_store(&self, nodes: &[Arc<Node>]) {
        let config = self.draw_outage(self.cluster.config.store.clone());
        self.apply_store_faults("fault_store_outage", nodes, config).await;
    }

    fn draw_outage(&self, mut config: FaultConfig) -> FaultConfig {
        match self.random.draw_index(5) {
            0 => config.is_unavailable = true,
            1 => config.hang_probability = 1.0,
            2 => config.lost_response_probability = 1.0,
            3 => config.rejection_probability = 1.0,
            _ => (config.late_probability, config.lost_response_probability) = (1.0, 0.0),
        }
        config
    }

    pub(super) async fn start_store_fault_burst(&self) {
        let filter = self.random.pick_item(&PROTOCOL_STEPS);
        let max = self.random.draw_duration(self.mix.duration.clone());
        let delay = DelayRange { min: max / 4, max };
        let mut config = FaultConfig {
            operations: vec![filter.operation],
            key_substring: filter.key_substring.into_owned(),
            tail_delay: delay,
            slow_response_delay: delay,
            ..self.cluster.config.store.clone()
        };
        for probability in list_probabilities(&mut config) {
            if self.random.draw_bool(0.25) {
                *probability = self.random.pick_item(&[0.3, 0.7, 1.0]);
            }
        }
        let nodes = self.pick_one_or_all_nodes(0.5);
        self.apply_store_faults("fault_store_burst", &nodes, config).await;
    }

    async fn apply_store_faults(
        &self,
        event: &'static str,
        nodes: &[Arc<Node>],
        config: FaultConfig,
    ) {
        let names: Vec<_> = nodes.iter().map(|node| &node.name).collect();
        self.record_fault(event, (&names, &config));
        nodes.iter().for_each(|node| node.store.set_config(config.clone()));
        self.hold_fault().await;
        tracing::info!(?names, "the store fault ends");
        for node in nodes.iter().filter(|node| node.store.get_config() == config) {
            node.store.set_config(self.cluster.config.store.clone());
        }
    }

    pub(super) async fn degrade_disk(&self) {
        let node = self.cluster.pick_node();
        let draw_probability = || self.random.pick_item(&[0.0, 0.0, 0.1, 1.0]);
        let faults = DiskFaults {
            max_latency: self
                .random
                .draw_duration(Duration::from_micros(100)..=Duration::from_secs(5)),
            is_full: self.random.draw_bool(0.2),
            error_probability: draw_probability(),
            corruption_probability: draw_probability(),
            torn_write_probability: draw_probability(),
        };
        self.record_fault("fault_disk", (&node.name, &faults));
        node.disk.set_faults(faults);
        self.hold_fault().await;
        node.disk.set_faults(DiskFaults::default());
    }
}
