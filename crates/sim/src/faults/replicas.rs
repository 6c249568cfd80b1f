//! Faults of the replica disks. Only those of two hosts ever lose fsynced data, which is the most
//! that the `replicated` class survives.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_sim_runtime::{DiskFaults, DiskImage};

use super::FaultInjector;
use crate::cluster::{Cluster, Node};

const UNRELIABLE_DISK_COUNT: usize = 2;
const DECLARATION_INTERVAL: Duration = Duration::from_millis(500);

/// Acts as the operator once both unreliable disks have been damaged. Each call goes to the awaited
/// server itself, which refuses it if it has an intact replica.
pub async fn declare_unreliable_disks_lost(cluster: Arc<Cluster>) {
    while cluster.has_replica_disks() {
        cluster.runtime.sleep(DECLARATION_INTERVAL).await;
        if cluster.damaged_replica_disks.lock().len() < UNRELIABLE_DISK_COUNT {
            continue;
        }
        for node in cluster.nodes.iter().take(UNRELIABLE_DISK_COUNT) {
            if cluster.store.list_awaited_servers().contains(&node.name) {
                let name = node.name.clone();
                let call =
                    node.call_server(async move |server| server.declare_server_lost(&name).await);
                let result = call.await;
                tracing::info!(node.name, ?result, "an unreliable disk is declared lost");
            }
        }
    }
}

impl FaultInjector {
    fn may_lose_replicas(&self, node: &Node) -> bool {
        let mut unreliable_nodes = self.cluster.nodes.iter().take(UNRELIABLE_DISK_COUNT);
        self.cluster.has_replica_disks() && unreliable_nodes.any(|other| other.name == node.name)
    }

    /// Wipes, rolls back or corrupts the replica disk of a stopped server, or leaves it intact.
    pub(super) fn damage_replica_disk(&self, node: &Node) {
        if !self.may_lose_replicas(node) {
            return;
        }
        let file = &node.replica_file;
        let old_image = self.replica_images.lock().insert(node.name.clone(), file.get_image());
        match self.random.draw_index(5) {
            0 => file.set_image(DiskImage::default()),
            1 | 2 => file.set_image(old_image.unwrap_or_default()),
            3 => file.corrupt_byte(),
            _ => return,
        }
        self.cluster.damaged_replica_disks.lock().insert(node.name.clone());
        self.record_fault("fault_replica_disk_damaged", &node.name);
    }

    /// Saves the content to which a later fault rolls the disk back.
    pub(super) fn save_replica_image(&self, node: &Node) {
        if self.may_lose_replicas(node) {
            self.replica_images.lock().insert(node.name.clone(), node.replica_file.get_image());
        }
    }

    pub(super) async fn degrade_replica_disk(&self) {
        if !self.cluster.has_replica_disks() {
            return;
        }
        let node = self.cluster.pick_node();
        let draw_probability = || match self.may_lose_replicas(&node) {
            true => self.random.pick_item(&[0.0, 0.0, 0.1, 1.0]),
            false => 0.0,
        };
        let latencies = Duration::from_millis(1)..=Duration::from_secs(5);
        let faults = DiskFaults {
            max_latency: self.random.draw_duration(latencies),
            is_full: self.random.draw_bool(0.3),
            // A failed request loses no fsynced data.
            error_probability: self.random.pick_item(&[0.0, 0.0, 0.1, 1.0]),
            corruption_probability: draw_probability(),
            ..DiskFaults::default()
        };
        // A corrupt read during the scan after a restart loses a replica.
        if faults.corruption_probability > 0.0 {
            self.cluster.damaged_replica_disks.lock().insert(node.name.clone());
        }
        self.record_fault("fault_replica_disk", (&node.name, &faults));
        node.replica_file.set_faults(faults);
        self.hold_fault().await;
        self.cluster.heal_replica_disk(&node);
    }
}
