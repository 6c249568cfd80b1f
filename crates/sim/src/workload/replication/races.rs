//! Faults at the steps of a set change or a takeover, which a fault at a random time rarely hits.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_all;
use snapdisk_emulator::{DelayRange, FaultConfig};
use snapdisk_format::{EntryNumber, LogId, keys};
use snapdisk_sim_runtime::DiskFaults;
use snapdisk_store::{Operation, RequestError};

use super::{ObservedSet, Round};
use crate::cluster::{CLIENT_HOST, Cluster, CrashKind, Node};
use crate::store::{HeldRequest, RequestFilter};

/// A race is abandoned after this, for example because its volume has moved.
const RACE_TIMEOUT: Duration = Duration::from_secs(15);
/// Each client sends several requests in this time.
const CLIENT_DURATION: Duration = Duration::from_millis(700);
/// Longer than a grant, the creation of a set, and a member's first check of a stopped replica.
const STEP_DURATION: Duration = Duration::from_millis(2_500);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Periodic swaps of the log state can precede that of a set change.
const MAX_HELD_SWAP_COUNT: usize = 8;
/// Closes each connection that it accepts. A refusal would count as evidence of a server's exit.
const CLOSING_ADDRESS: &str = "closing-listener";

struct Race<'a> {
    round: &'a Round<'a>,
    cluster: &'a Cluster,
    set: ObservedSet,
    owner: Arc<Node>,
    /// All servers except the owner.
    takers: Vec<Arc<Node>>,
    healed_config: FaultConfig,
}

impl Round<'_> {
    pub(super) async fn inject_race(&self) {
        let (cluster, set) = (&*self.workload.cluster, self.wait_for_set().await);
        cluster.runtime.sleep(CLIENT_DURATION * 2).await;
        let owner = set.members[0].clone();
        let takers = cluster.nodes.iter().filter(|node| node.name != owner.name).cloned().collect();
        let healed_config = owner.store.get_config();
        let race = Race { round: self, cluster, set, owner, takers, healed_config };
        let faults = async {
            match cluster.random.draw_index(19) {
                0 => race.crash_after_set_change().await,
                1..=3 => race.delay_set_change().await,
                4..=6 => race.start_competing_takeovers().await,
                7 => race.split_set().await,
                8 | 9 => race.delay_change_of_healthy_set().await,
                10 | 11 => race.roll_back_two_members().await,
                _ => race.replace_running_owner().await,
            }
        };
        if cluster.runtime.timeout(RACE_TIMEOUT, faults).await.is_ok() {
            cluster.runtime.mark_coverage("fault_replica_set_race");
        }
        race.undo_faults();
    }
}

impl Race<'_> {
    /// The set must not change while the store lacks records that it has acknowledged.
    async fn crash_after_set_change(&self) {
        self.fail_puts(&self.owner, keys::get_log_entry_prefix(self.set.log));
        self.sleep(CLIENT_DURATION).await;
        self.break_stream();
        self.wait_for_set_change(STEP_DURATION).await;
        self.restart_server(&self.owner);
    }

    /// Drains a peer, so that the old set could still acknowledge while the CAS of its replacement
    /// is held. The owner crashes once that CAS is applied.
    async fn delay_change_of_healthy_set(&self) {
        let (peer, name) = (&self.set.members[1], self.set.members[1].name.clone());
        drop(peer.start_call(async move |server| server.drain_server(&name).await));
        let state_key = keys::get_log_state_key(self.set.log);
        for _ in 0..MAX_HELD_SWAP_COUNT {
            let swap = hold_put(std::slice::from_ref(&self.owner), &state_key);
            let Ok(swap) = self.cluster.runtime.timeout(CLIENT_DURATION, swap).await else { break };
            // Both the entries, and the duplicates of the held request.
            self.fail_puts(&self.owner, self.set.log.to_string());
            self.sleep(CLIENT_DURATION / 2).await;
            drop(swap);
            if self.wait_for_set_change(POLL_INTERVAL).await {
                break;
            }
            self.owner.store.set_config(self.healed_config.clone());
        }
        self.restart_server(&self.owner);
        self.restart_server(peer);
    }

    /// Returns `false` if the stored set stays the same for `timeout`.
    async fn wait_for_set_change(&self, timeout: Duration) -> bool {
        let find_set = || Some(self.cluster.store.find_log_state(self.set.log)?.replication?.set);
        let (old_set, deadline) = (find_set(), self.cluster.runtime.now() + timeout);
        while find_set() == old_set && self.cluster.runtime.now() < deadline {
            self.sleep(POLL_INTERVAL).await;
        }
        find_set() != old_set
    }

    /// Holds the CAS of a set change, while the store accepts no entry.
    async fn delay_set_change(&self) {
        let state_key = keys::get_log_state_key(self.set.log);
        let owners = std::slice::from_ref(&self.owner);
        // The change then precedes the next periodic CAS.
        drop(hold_put(owners, &state_key).await);
        self.break_stream();
        let change = hold_put(owners, &state_key).await;
        self.fail_puts(&self.owner, self.set.log.to_string());
        self.sleep(CLIENT_DURATION).await;
        match self.cluster.random.draw_index(3) {
            0 => {
                self.restart_server(&self.owner);
                change.fail_request(RequestError::PreconditionFailed);
            }
            1 => {
                self.fail_puts(&self.owner, keys::get_log_entry_prefix(self.set.log));
                drop(change);
                self.sleep(STEP_DURATION).await;
                self.restart_server(&self.owner);
            }
            _ => {
                self.cluster.nodes.iter().for_each(|node| self.fail_puts(node, state_key.clone()));
                self.set.members.iter().for_each(|node| self.restart_server(node));
                self.sleep(STEP_DURATION).await;
                drop(change);
                self.sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Several servers upload a tail, from replicas of different lengths.
    async fn start_competing_takeovers(&self) {
        let entry_prefix = keys::get_log_entry_prefix(self.set.log);
        self.fail_puts(&self.owner, entry_prefix.clone());
        self.sleep(CLIENT_DURATION).await;
        self.cluster.network.set_route_blocked(&self.owner.name, &self.set.members[1].name, true);
        self.sleep(CLIENT_DURATION).await;
        self.restart_server(&self.owner);
        if self.cluster.random.draw_bool(0.5) {
            return self.restart_first_tail_uploader(&entry_prefix).await;
        }
        for node in &self.cluster.nodes {
            node.store.set_config(FaultConfig {
                operations: vec![Operation::Put],
                key_substring: entry_prefix.clone(),
                slow_response_probability: 1.0,
                slow_response_delay: DelayRange::from_millis(1_000, 3_000),
                ..self.healed_config.clone()
            });
        }
        self.sleep(STEP_DURATION * 3).await;
    }

    /// Its tail is stored, but never selected.
    async fn restart_first_tail_uploader(&self, entry_prefix: &str) {
        let first_digits = EntryNumber::MIN_TAIL.0 >> 60..16;
        let uploads = self.cluster.nodes.iter().flat_map(|node| {
            first_digits.clone().map(move |digit| {
                Box::pin(async move {
                    drop(
                        hold_put(std::slice::from_ref(node), &format!("{entry_prefix}{digit:x}"))
                            .await,
                    );
                    node
                })
            })
        });
        self.restart_server(select_all(uploads).await.0);
    }

    /// Two members return with old disks, long before the only one that has the last records.
    async fn roll_back_two_members(&self) {
        let (intact, others) = self.set.members.split_last().expect("a set has members");
        let images = Vec::from_iter(others.iter().map(|node| node.replica_file.get_image()));
        self.fail_puts(&self.owner, keys::get_log_entry_prefix(self.set.log));
        self.sleep(CLIENT_DURATION).await;
        self.cluster.crash_server(intact, CrashKind::Kill);
        for (node, image) in others.iter().zip(images) {
            self.cluster.crash_server(node, CrashKind::Kill);
            node.replica_file.set_image(image);
            drop(self.cluster.start_server(node));
        }
        self.owner.store.set_config(self.healed_config.clone());
        self.sleep(STEP_DURATION * 3).await;
        drop(self.cluster.start_server(intact));
    }

    /// The owner and one peer lose the store and all other servers.
    async fn split_set(&self) {
        let minority = &self.set.members[..2];
        for node in minority {
            self.cut_off_store(node);
            for taker in self.takers.iter().filter(|taker| taker.name != minority[1].name) {
                self.cluster.network.set_route_blocked(&taker.name, &node.name, true);
            }
        }
        self.write_through_peer(STEP_DURATION * 4).await;
    }

    /// The owner keeps its streams and their grants, but is not told that its lease was revoked.
    async fn replace_running_owner(&self) {
        let state = self.cluster.store.find_log_state(self.set.log);
        let Some(replication) = state.and_then(|state| state.replication) else { return };
        let listener = self.cluster.network.listen(CLIENT_HOST, CLOSING_ADDRESS);
        let _acceptor =
            self.cluster.runtime.spawn(async move { while listener.accept().await.is_ok() {} });
        // The reset also ends the pooled connections, and the owner then forms a new set.
        self.set_owner_unreachable(true);
        for taker in &self.takers {
            self.cluster.network.reset_connections(&self.owner.name, &taker.name);
        }
        self.sleep(CLIENT_DURATION).await;
        self.cut_off_store(&self.owner);
        drop(hold_put(&self.takers, &keys::get_log_state_key(replication.incarnation)).await);
        let revocation = hold_put(&self.takers, &keys::get_log_state_key(self.set.log)).await;
        let set = self.round.find_set().map_or(self.set.members.clone(), |set| set.members);
        let restart_peers = || set[1..].iter().for_each(|node| self.restart_server(node));
        let faults = async {
            let case = self.cluster.random.draw_index(10);
            match case {
                // A peer that revokes the log after its restart does not wait for a competitor.
                2..=4 | 6 | 7 => revocation.fail_request(RequestError::Conflict),
                _ => drop(revocation),
            }
            match case {
                0 => {
                    restart_peers();
                    self.set_owner_unreachable(false);
                }
                1 => restart_peers(),
                2..=4 | 9 => {
                    restart_peers();
                    self.declare_owner_lost().await;
                }
                5 => {
                    self.wait_until_closed(self.set.log).await;
                    restart_peers();
                }
                6 | 7 => self.seal_owner_first(replication.incarnation, &set[1..]).await,
                _ => {}
            }
        };
        futures::join!(faults, self.write_through_peer(STEP_DURATION * 2));
    }

    /// Makes the owner's replica the only complete one, so that no seal reports the peers' grants.
    /// The owner becomes reachable only after the reports of its closed log have failed.
    async fn seal_owner_first(&self, incarnation: LogId, peers: &[Arc<Node>]) {
        tracing::info!(self.owner.name, "only the owner's replica stays readable");
        for peer in peers {
            let faults = DiskFaults { corruption_probability: 1.0, ..DiskFaults::default() };
            peer.replica_file.set_faults(faults);
        }
        let state_key = keys::get_log_state_key(self.set.log);
        self.takers.iter().for_each(|node| self.fail_puts(node, state_key.clone()));
        self.wait_until_closed(incarnation).await;
        self.sleep(CLIENT_DURATION).await;
        self.set_owner_unreachable(false);
        self.takers.iter().for_each(|node| node.store.set_config(self.healed_config.clone()));
    }

    async fn wait_until_closed(&self, log: LogId) {
        while !self.cluster.store.find_log_state(log).is_some_and(|it| it.is_closed()) {
            self.sleep(POLL_INTERVAL * 10).await;
        }
    }

    /// The takeover then needs only the restarted peers, whose earlier grants must protect it.
    async fn declare_owner_lost(&self) {
        let deadline = self.cluster.runtime.now() + STEP_DURATION;
        while self.cluster.runtime.now() < deadline {
            let name = self.owner.name.clone();
            let call = self.set.members[2]
                .call_server(async move |server| server.declare_server_lost(&name).await);
            if let Some(Ok(_)) = call.await {
                return self.cluster.runtime.mark_coverage("running_owner_declared_lost");
            }
            self.sleep(POLL_INTERVAL * 10).await;
        }
    }

    async fn write_through_peer(&self, duration: Duration) {
        let client = self.round.run_client(&self.set.members[2], true);
        let Err(_) = self.cluster.runtime.timeout(duration, client).await;
    }

    async fn sleep(&self, duration: Duration) {
        self.cluster.runtime.sleep(duration).await;
    }

    fn break_stream(&self) {
        self.cluster.network.reset_connections(&self.owner.name, &self.set.members[1].name);
    }

    fn restart_server(&self, node: &Arc<Node>) {
        tracing::info!(node.name, "a member of the replica set restarts");
        self.cluster.crash_server(node, CrashKind::Kill);
        drop(self.cluster.start_server(node));
    }

    fn fail_puts(&self, node: &Node, key_substring: String) {
        node.store.set_config(FaultConfig {
            operations: vec![Operation::Put],
            key_substring,
            error_probability: 1.0,
            ..self.healed_config.clone()
        });
    }

    fn cut_off_store(&self, node: &Node) {
        tracing::info!(node.name, "a member of the replica set loses the store");
        node.store.set_config(FaultConfig { hang_probability: 1.0, ..self.healed_config.clone() });
    }

    /// Applies to new connections of other servers.
    fn set_owner_unreachable(&self, is_unreachable: bool) {
        for taker in &self.takers {
            let target = is_unreachable.then(|| CLOSING_ADDRESS.to_owned());
            self.cluster.network.set_redirect(&taker.name, &self.owner.address, target);
        }
    }

    fn undo_faults(&self) {
        self.set_owner_unreachable(false);
        for node in &self.cluster.nodes {
            node.store.set_config(self.healed_config.clone());
            self.cluster.heal_replica_disk(node);
            for peer in &self.cluster.nodes {
                self.cluster.network.set_route_blocked(&node.name, &peer.name, false);
            }
        }
    }
}

/// Holds the next PUT of `key` by any of `nodes`.
async fn hold_put(nodes: &[Arc<Node>], key: &str) -> HeldRequest {
    let key_substring = key.to_owned().into();
    let filter = RequestFilter { operation: Operation::Put, key_substring, skip_count: 0 };
    select_all(nodes.iter().map(|node| Box::pin(node.triggers.hold_request(filter.clone()))))
        .await
        .0
}
