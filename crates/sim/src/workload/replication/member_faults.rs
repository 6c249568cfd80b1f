//! Any faults of all three members lose no saved write while one of their disks stays intact.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select_all};
use snapdisk_emulator::{DelayRange, FaultConfig};
use snapdisk_format::keys;
use snapdisk_sim_runtime::{DiskFaults, DiskImage};
use snapdisk_store::Operation;

use super::{ObservedSet, Round};
use crate::cluster::{CrashKind, Node};
use crate::workload::Workload;

/// Longer than a takeover that does not wait for a member.
const MAX_DOWNTIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum MemberFault {
    None,
    Pause,
    /// No other server reaches it.
    Isolation,
    /// Each read of its disk returns a flipped bit.
    CorruptReads,
    Restart,
    Rollback,
    Wipe,
    Corruption,
    /// It stays down until the volume is served again.
    Destruction,
}

impl MemberFault {
    const WITH_INTACT_DISK: [Self; 5] =
        [Self::None, Self::Pause, Self::Isolation, Self::Restart, Self::Restart];
    const WITH_DATA_LOSS: [Self; 6] = [
        Self::CorruptReads,
        Self::Rollback,
        Self::Rollback,
        Self::Wipe,
        Self::Corruption,
        Self::Destruction,
    ];

    fn keeps_process(self) -> bool {
        matches!(self, Self::None | Self::Pause | Self::Isolation | Self::CorruptReads)
    }
}

impl Round<'_> {
    pub(super) async fn verify_member_faults(&self) {
        let nodes = self.workload.cluster.nodes.iter();
        let clients = nodes.flat_map(|node| {
            [true, false].map(|is_writer| Box::pin(self.run_client(node, is_writer)))
        });
        // The verification needs a connection too.
        let limit = self.workload.cluster.config.server.connections.max_connection_count;
        let clients = clients.take(limit - 1);
        let faults = async {
            match self.workload.random.draw_bool(0.5) {
                true => self.fail_members().await,
                false => self.inject_race().await,
            }
        };
        tokio::select! {
            biased;
            () = faults => {}
            (never, ..) = select_all(clients) => match never {},
        }
    }

    async fn fail_members(&self) {
        let Workload { cluster, random, runtime, .. } = self.workload;
        let set = self.wait_for_set().await;
        let owner = &set.members[0];
        let healed_config = owner.store.get_config();
        runtime.sleep(runtime.random_duration(Duration::from_secs(1))).await;
        let old_images = Vec::from_iter(set.members.iter().map(|it| it.replica_file.get_image()));
        let old_members = cluster.store.list_replica_members();
        runtime.sleep(runtime.random_duration(Duration::from_secs(1))).await;
        let intact_index = random.draw_index(set.members.len());
        let is_disk_full = random.draw_bool(0.4);
        self.delay_commits(&set, &set.members[intact_index], is_disk_full).await;

        let common_fault = random.pick_item(&MemberFault::WITH_DATA_LOSS);
        let draw_fault = |index| match index == intact_index || random.draw_bool(0.15) {
            true => random.pick_item(&MemberFault::WITH_INTACT_DISK),
            false if random.draw_bool(0.6) => common_fault,
            false => random.pick_item(&MemberFault::WITH_DATA_LOSS),
        };
        let faults: Vec<_> = (0..set.members.len()).map(draw_fault).collect();
        let member_faults = || set.members.iter().zip(faults.iter().copied());
        let destroyed_nodes = member_faults().filter(|(_, it)| *it == MemberFault::Destruction);
        let destroyed_nodes: Vec<_> = destroyed_nodes.map(|(node, _)| node).collect();
        // One replica in its creating process suffices, so that takeover must need no operator.
        let needs_operator = !faults.iter().any(|fault| fault.keeps_process());
        let lost_nodes = destroyed_nodes.iter().filter(|_| needs_operator);
        let lost_names: Vec<_> = lost_nodes.map(|node| node.name.clone()).collect();
        // With few confirming peers, the destroyed nodes can be the owner's whole peer set.
        let destroyed_names = Vec::from_iter(destroyed_nodes.iter().map(|node| node.name.clone()));
        let may_lose_peer_set =
            destroyed_names.len() > cluster.config.server.cluster.confirming_peer_count;
        // A sole restarted copy also needs the operator, for the two members that run without theirs.
        let faulty_nodes = member_faults().filter(|it| MemberFault::WITH_DATA_LOSS.contains(&it.1));
        let faulty_names: Vec<_> = faulty_nodes.map(|(node, _)| node.name.clone()).collect();
        let may_have_sole_copy = faulty_names.len() == 2 && faults.contains(&MemberFault::Restart);
        let may_lack_replica = |(node, fault): &(&Arc<Node>, MemberFault)| match fault {
            MemberFault::Wipe | MemberFault::Corruption | MemberFault::Destruction => true,
            // A rollback removes only the replicas that are newer than the image.
            MemberFault::Rollback => (cluster.store.list_waiting_replica_members().iter())
                .filter(|member| member.server.name == node.name)
                .any(|member| old_members.iter().all(|old| old.replica != member.replica)),
            _ => false,
        };
        let is_lost = |name: &String| {
            faulty_names.contains(name) && member_faults().filter(may_lack_replica).count() == 2
        };

        // An owner that keeps running loses its lease, and cannot read that it was replaced.
        owner.store.set_config(FaultConfig { hang_probability: 1.0, ..healed_config.clone() });
        let injections = member_faults().zip(old_images).map(async |((node, fault), old_image)| {
            self.inject_member_fault(node, fault, old_image).await;
            node.store.set_config(healed_config.clone());
        });
        let recovery = async {
            join_all(injections).await;
            tokio::select! {
                biased;
                () = self.verify_volume() => {}
                never = self.run_operator_with_filter(is_lost), if may_have_sole_copy => {
                    match never {}
                }
            }
        };
        tokio::select! {
            biased;
            () = recovery => runtime.mark_coverage("replica_set_faults_survived"),
            never = self.run_operator(&lost_names) => match never {},
            never = self.run_operator_for_lost_peer_sets(&destroyed_names), if may_lose_peer_set => {
                match never {}
            }
        }
        join_all(destroyed_nodes.into_iter().map(|node| cluster.start_server(node))).await;
        if may_have_sole_copy {
            tokio::select! {
                biased;
                () = self.wait_for_takeovers() => {}
                never = self.run_operator_with_filter(is_lost) => match never {},
            }
        }
    }

    /// Lets the store fall behind the set, and often one member too, or starts a change of the set.
    async fn delay_commits(&self, set: &ObservedSet, slow_member: &Node, is_full: bool) {
        let Workload { cluster, random, runtime, .. } = self.workload;
        let owner = &set.members[0];
        let mut config =
            FaultConfig { operations: vec![Operation::Put], ..owner.store.get_config() };
        let changes_set = random.draw_bool(0.2);
        if changes_set {
            cluster.network.reset_connections(&owner.name, &set.members[1].name);
        } else if random.draw_bool(0.6) {
            let faults = DiskFaults {
                max_latency: Duration::from_secs(1),
                is_full,
                ..DiskFaults::default()
            };
            slow_member.replica_file.set_faults(faults);
        }
        if changes_set && random.draw_bool(0.5) {
            config.key_substring = keys::get_log_state_key(set.log);
            config.late_probability = 1.0;
            config.late_delay = DelayRange::from_millis(1_000, 4_000);
        } else {
            config.key_substring = keys::get_log_entry_prefix(set.log);
            config.error_probability = 1.0;
        }
        owner.store.set_config(config);
        let max_duration = Duration::from_secs(if changes_set { 4 } else { 1 });
        runtime.sleep(runtime.random_duration(max_duration)).await;
        set.members.iter().for_each(|node| cluster.heal_replica_disk(node));
    }

    async fn inject_member_fault(&self, node: &Arc<Node>, fault: MemberFault, image: DiskImage) {
        let Workload { cluster, random, runtime, .. } = self.workload;
        tracing::info!(node.name, ?fault, "a member of the replica set fails");
        runtime.mark_coverage("total_faults");
        let set_isolated = |is_blocked| {
            for peer in cluster.nodes.iter().filter(|peer| peer.name != node.name) {
                cluster.network.set_route_blocked(&peer.name, &node.name, is_blocked);
            }
        };
        if !fault.keeps_process() {
            cluster.crash_server(node, random.pick_item(&[CrashKind::Kill, CrashKind::PowerLoss]));
        }
        match fault {
            MemberFault::None | MemberFault::Restart => {}
            MemberFault::Pause => node.get_process().pause(),
            MemberFault::Isolation => {
                // Then an owner's last grants outlast its lease.
                let lease_duration = cluster.config.server.engine.lease_duration;
                runtime.sleep(runtime.random_duration(lease_duration * 3 / 2)).await;
                set_isolated(true);
            }
            MemberFault::CorruptReads => {
                let faults = DiskFaults { corruption_probability: 1.0, ..DiskFaults::default() };
                node.replica_file.set_faults(faults);
            }
            MemberFault::Rollback => node.replica_file.set_image(image),
            MemberFault::Corruption => node.replica_file.corrupt_byte(),
            MemberFault::Wipe | MemberFault::Destruction => {
                node.replica_file.set_image(DiskImage::default());
            }
        }
        runtime.sleep(random.draw_duration(MAX_DOWNTIME / 8..=MAX_DOWNTIME)).await;
        match fault {
            MemberFault::None | MemberFault::Destruction => {}
            MemberFault::Pause => node.get_process().resume(),
            MemberFault::Isolation => set_isolated(false),
            MemberFault::CorruptReads => cluster.heal_replica_disk(node),
            _ => drop(cluster.start_server(node)),
        }
    }
}
