//! Takeovers of a set of four whose members have different records.

use snapdisk_format::keys;
use snapdisk_sim_runtime::DiskFaults;

use super::{CLIENT_DURATION, Race, STEP_DURATION};
use crate::cluster::CrashKind;

impl Race<'_> {
    /// One or two members store no record while the store accepts no entry. The takeover then gets
    /// their complete replicas first, and must not rely on them unless they cover each quorum.
    pub(super) async fn take_over_with_lagging_peers(&self) {
        let (cluster, random) = (self.cluster, &self.cluster.random);
        let mut current_members = self.set.members.clone();
        // The lag of two peers or of the owner must stop the commits.
        let lagging_members = match random.draw_index(6) {
            0 => vec![current_members.remove(0)],
            1 => current_members.split_off(2),
            _ => vec![current_members.remove(1 + random.draw_index(3))],
        };
        self.fail_puts(&self.owner, keys::get_log_entry_prefix(self.set.log));
        for node in &lagging_members {
            if node.name != self.owner.name && random.draw_bool(0.5) {
                cluster.network.set_route_blocked(&self.owner.name, &node.name, true);
            } else {
                let faults = DiskFaults { max_latency: STEP_DURATION, ..DiskFaults::default() };
                node.replica_file
                    .set_faults(DiskFaults { is_full: random.draw_bool(0.5), ..faults });
            }
        }
        self.sleep(CLIENT_DURATION).await;
        cluster.runtime.mark_coverage("fault_lagging_replica");

        let (mut stopped_members, mut paused_members) = (Vec::new(), Vec::new());
        for node in &current_members {
            if node.name == self.owner.name || random.draw_bool(0.5) {
                cluster.crash_server(node, CrashKind::Kill);
                stopped_members.push(node);
            } else {
                node.get_process().pause();
                paused_members.push(node);
            }
        }
        // The delays together stay below the timeout of the race, which would leave servers stopped.
        let delay = cluster.runtime.random_duration(STEP_DURATION * 3);
        if lagging_members[0].name == self.owner.name {
            self.cut_off_store(&self.owner);
        }
        lagging_members.iter().for_each(|node| cluster.heal_replica_disk(node));
        self.sleep(delay).await;
        paused_members.iter().for_each(|node| node.get_process().resume());
        self.sleep(cluster.runtime.random_duration(STEP_DURATION * 2)).await;
        stopped_members.iter().for_each(|node| drop(cluster.start_server(node)));
    }
}
