//! The failures of an owner and its peers that a takeover survives, and those that need an operator.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_api::{ApiError, DetachVolumeRequest, RequestId};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::log::LogPhase;
use snapdisk_sim::cluster::{ClusterConfig, CrashKind, Node};
use snapdisk_volume::ConfirmationMode;
use snapdisk_workload::{CheckedClient, OperationError};

use crate::fixture::*;

const FAILOVER_TIMEOUT: Duration = Duration::from_secs(10);

fn create_config(server_count: usize) -> ClusterConfig {
    let mut config = ClusterConfig { server_count, ..ClusterConfig::default() };
    config.server.cluster.rebalance_interval = None;
    config
}

impl Fixture {
    /// Returns the members of the owner's stored set, the owner first.
    fn list_set_members(&self) -> Vec<&Arc<Node>> {
        let state = self.cluster.store.find_log_state(self.get_manifest().owner.unwrap().log);
        let find_node = |name: &str| self.cluster.nodes.iter().find(|it| it.name == name).unwrap();
        let set = state.unwrap().peer_set.unwrap();
        set.iterate_members().map(|member| find_node(&member.server.name)).collect()
    }

    /// Returns the paused members, and a running server.
    async fn pause_peer_set(&self) -> (Vec<&Arc<Node>>, &Arc<Node>) {
        self.sleep(SECOND).await;
        let members = self.list_set_members();
        members.iter().for_each(|node| node.get_process().pause_and_stop_clock());
        let is_running = |node: &&Arc<Node>| members.iter().all(|it| it.name != node.name);
        let survivor = self.cluster.nodes.iter().find(is_running).unwrap();
        (members, survivor)
    }

    /// Leaves the servers 0 to 3, which must then be the peer set, whatever its record says.
    async fn remove_fifth_server(&self) {
        self.cluster.crash_server(self.get_node(4), CrashKind::Kill);
        self.sleep(FAILOVER_TIMEOUT).await;
    }

    /// Starts server 4. Then pauses the others, and cuts them off from it and from the store.
    async fn isolate_peer_set(&self) -> &Arc<Node> {
        let (members, survivor) = (&self.cluster.nodes[..4], self.get_node(4));
        self.sleep(SECOND).await;
        self.cluster.start_server(survivor).await.unwrap();
        self.sleep(self.cluster.config.server.cluster.member_refresh_interval * 2).await;
        for node in members {
            node.get_process().pause_and_stop_clock();
            node.store.set_config(FaultConfig { is_unavailable: true, ..node.store.get_config() });
            self.cluster.refuse_connections(&survivor.name, node);
            self.cluster.refuse_connections(&node.name, survivor);
        }
        survivor
    }

    /// Resumes the isolated servers, which must not answer a read of `reader`.
    async fn expect_no_reply(&self, reader: &CheckedClient) {
        let read = reader.read(0, BLOCK_BYTES);
        self.cluster.nodes[..4].iter().for_each(|node| node.get_process().resume());
        let result = self.cluster.runtime.timeout(FAILOVER_TIMEOUT, read).await;
        assert!(
            matches!(result, Err(_) | Ok(Err(OperationError::Client(_)))),
            "the replaced owner answered a read: {result:?}"
        );
    }

    async fn write_on_node(&self, node: &Node) -> CheckedClient {
        let client = self.connect_write_through(node, VOLUME, self.volume).await;
        client.write(0, BLOCK_BYTES, true).await.unwrap();
        client
    }

    async fn expect_failover(&self, node: &Node) {
        self.cluster.runtime.timeout(FAILOVER_TIMEOUT, self.write_on_node(node)).await.unwrap();
    }

    async fn force_detach(&self, node: &Node, request_id: u64) -> Result<(), ApiError> {
        let id = self.get_manifest().attachment.unwrap().position.attachment;
        let detach = node.call_server(async move |server| {
            let request = DetachVolumeRequest { attachment_id: id.to_string(), force: true };
            server.volumes.detach_volume(RequestId(request_id), VOLUME, request).await
        });
        detach.await.unwrap().map(drop)
    }

    async fn is_read_confirmed_by_store(&self, client: &CheckedClient) -> bool {
        client.read(0, BLOCK_BYTES).await.unwrap();
        let start = self.cluster.runtime.now();
        client.read(0, BLOCK_BYTES).await.unwrap();
        self.cluster.runtime.now() - start > SECOND / 200
    }
}

async fn list_awaited_servers(node: &Node) -> Vec<String> {
    let status = node.call_server(async |server| server.get_status().await).await.unwrap().unwrap();
    status.waiting_logs.into_iter().flat_map(|log| log.awaited_servers).collect()
}

async fn declare_lost(caller: &Node, lost: &Node) -> Result<(), ApiError> {
    let name = lost.name.clone();
    let call = caller.call_server(async move |server| server.declare_server_lost(&name).await);
    call.await.unwrap().map(drop)
}

#[test]
fn plain_volume_waits_for_any_member_of_a_silent_set() {
    for (member_index, is_declared_lost) in [(0, false), (3, false), (0, true), (1, true)] {
        run_scenario(&create_config(6), async |fixture| {
            let _client = fixture.write_on_node(fixture.get_node(0)).await;
            let (members, survivor) = fixture.pause_peer_set().await;
            let (member, epoch) = (members[member_index], fixture.get_manifest().epoch);
            declare_lost(survivor, member).await.unwrap_err();
            // Its address now refuses connections, which proves nothing.
            fixture.cluster.crash_server(member, CrashKind::Kill);
            fixture.sleep(300 * SECOND).await;
            assert_eq!(fixture.get_manifest().epoch, epoch);
            let names = Vec::from_iter(members.iter().map(|node| node.name.clone()));
            assert_eq!(list_awaited_servers(survivor).await, names);
            match is_declared_lost {
                true => declare_lost(survivor, member).await.unwrap(),
                false => fixture.cluster.start_server(member).await.unwrap(),
            }
            fixture.expect_failover(survivor).await;
            fixture.sleep(SECOND).await;
            assert!(list_awaited_servers(survivor).await.is_empty());
        });
    }
}

#[test]
fn store_confirmation_needs_no_member() {
    let mut config = create_config(4);
    config.server.engine.confirmation = ConfirmationMode::Store;
    run_scenario(&config, async |fixture| {
        let client = fixture.write_on_node(fixture.get_node(0)).await;
        fixture.sleep(SECOND).await;
        assert!(fixture.is_read_confirmed_by_store(&client).await);
        assert_eq!(fixture.get_manifest().confirming_log, None);
        (0..3).for_each(|index| fixture.get_node(index).get_process().pause_and_stop_clock());
        fixture.expect_failover(fixture.get_node(3)).await;
    });
}

#[test]
fn volume_without_clients_needs_no_member_after_its_checkpoint() {
    run_scenario(&create_config(5), async |fixture| {
        drop(fixture.write_on_node(fixture.get_node(0)).await);
        fixture.sleep(60 * SECOND).await;
        fixture.expect_failover(fixture.pause_peer_set().await.1).await;
    });
}

#[test]
fn gateway_continues_without_any_member() {
    run_scenario(&create_config(6), async |fixture| {
        let attachment = fixture.attach_gateway(VOLUME, fixture.volume, |_| ()).await;
        attachment.client.write(0, BLOCK_BYTES, false).await.unwrap();
        let (_, survivor) = fixture.pause_peer_set().await;
        let write = attachment.client.write(0, BLOCK_BYTES, true);
        fixture.cluster.runtime.timeout(FAILOVER_TIMEOUT, write).await.unwrap().unwrap();
        fixture.sleep(90 * SECOND).await;
        assert!(!fixture.is_read_confirmed_by_store(&attachment.client).await);
        let status = survivor.call_server(async |server| server.get_status().await).await;
        assert_eq!(status.unwrap().unwrap().servers.len(), 2);
        attachment.detach().await;
    });
}

#[test]
fn forced_detach_names_the_servers_of_a_silent_set() {
    run_scenario(&create_config(6), async |fixture| {
        let attachment = fixture.attach_gateway(VOLUME, fixture.volume, |_| ()).await;
        attachment.client.write(0, BLOCK_BYTES, true).await.unwrap();
        let (members, survivor) = fixture.pause_peer_set().await;
        attachment.process.pause_and_stop_clock();
        // The new owner's checkpoint leaves only the mark to retain the old log.
        fixture.sleep(120 * SECOND).await;
        let error = fixture.force_detach(survivor, 1).await.unwrap_err();
        assert!(error.is_retryable() && error.message.contains("declare-lost"), "{error}");
        assert!(members.iter().all(|node| error.message.contains(&node.name)), "{error}");
        fixture.cluster.crash_server(members[1], CrashKind::PowerLoss);
        declare_lost(survivor, members[1]).await.unwrap();
        fixture.sleep(2 * SECOND).await;
        fixture.force_detach(survivor, 1).await.unwrap();
        fixture.expect_failover(survivor).await;
    });
}

#[test]
fn failed_peer_is_replaced() {
    run_scenario(&create_config(5), async |fixture| {
        let client = fixture.write_on_node(fixture.get_node(0)).await;
        fixture.sleep(SECOND).await;
        assert!(!fixture.is_read_confirmed_by_store(&client).await);
        let peer = fixture.list_set_members()[1];
        peer.get_process().pause();
        assert!(fixture.is_read_confirmed_by_store(&client).await);
        fixture.sleep(2 * SECOND).await;
        assert!(!fixture.is_read_confirmed_by_store(&client).await);
        let members = fixture.list_set_members();
        assert!(members.len() == 4 && members.iter().all(|node| node.name != peer.name));
    });
}

#[test]
fn only_server_confirms_its_gateway_but_no_plain_connection() {
    run_scenario(&create_config(2), async |fixture| {
        let [owner, other] = [0, 1].map(|index| fixture.get_node(index));
        drop(fixture.connect_write_back(owner).await);
        fixture.sleep(SECOND).await;
        fixture.cluster.crash_server(other, CrashKind::PowerLoss);
        fixture.sleep(FAILOVER_TIMEOUT).await;
        assert_eq!(fixture.list_set_members().len(), 1);
        let attachment = fixture.attach_gateway(VOLUME, fixture.volume, |_| ()).await;
        assert!(!fixture.is_read_confirmed_by_store(&attachment.client).await);
        attachment.detach().await;
        let client = fixture.write_on_node(owner).await;
        fixture.sleep(SECOND).await;
        assert!(fixture.is_read_confirmed_by_store(&client).await);
        owner.get_process().pause_and_stop_clock();
        fixture.cluster.start_server(other).await;
        fixture.expect_failover(other).await;
        let read = client.read(0, BLOCK_BYTES);
        owner.get_process().resume();
        read.await.unwrap_err();
    });
}

/// Servers 0 and 4 share a failure domain.
#[test]
fn set_gains_a_failure_domain_that_joins() {
    run_scenario(&create_config(5), async |fixture| {
        let crash =
            |index| fixture.cluster.crash_server(fixture.get_node(index), CrashKind::PowerLoss);
        (1..4).for_each(crash);
        fixture.sleep(FAILOVER_TIMEOUT).await;
        let client = fixture.write_on_node(fixture.get_node(0)).await;
        fixture.sleep(2 * SECOND).await;
        assert!(!fixture.is_read_confirmed_by_store(&client).await);
        fixture.cluster.start_server(fixture.get_node(1)).await;
        fixture.sleep(4 * SECOND).await;
        [0, 4].into_iter().for_each(crash);
        fixture.expect_failover(fixture.get_node(1)).await;
    });
}

/// The gateway follows its volume without a fence, so the peers must not confirm the plain reader.
#[test]
fn unfenced_set_confirms_no_plain_reader_of_an_attached_volume() {
    run_scenario(&create_config(5), async |fixture| {
        fixture.remove_fifth_server().await;
        let attachment = fixture.attach_gateway(VOLUME, fixture.volume, |_| ()).await;
        attachment.client.write(0, BLOCK_BYTES, true).await.unwrap();
        let owner = fixture.get_owner();
        let reader = fixture.connect_write_through(&owner, VOLUME, fixture.volume).await;
        reader.read(0, BLOCK_BYTES).await.unwrap();
        fixture.isolate_peer_set().await;
        fixture.cluster.refuse_connections(&attachment.host, &owner);
        attachment.client.write(0, BLOCK_BYTES, true).await.unwrap();
        fixture.expect_no_reply(&reader).await;
    });
}

/// A reclaimed log counts as fenced.
#[test]
fn mark_alone_retains_an_unfenced_log() {
    run_scenario(&create_config(5), async |fixture| {
        fixture.remove_fifth_server().await;
        let attachment = fixture.attach_gateway(VOLUME, fixture.volume, |_| ()).await;
        attachment.client.write(0, BLOCK_BYTES, true).await.unwrap();
        let log = fixture.get_manifest().owner.unwrap().log;
        let survivor = fixture.isolate_peer_set().await;
        attachment.process.pause_and_stop_clock();
        fixture.sleep(120 * SECOND).await;
        let manifest = fixture.get_manifest();
        assert!(manifest.owner.unwrap().name == survivor.name && manifest.replay.is_empty());
        assert_ne!(fixture.cluster.store.find_log_state(log).unwrap().phase, LogPhase::Reclaimed);
        let error = fixture.force_detach(survivor, 1).await.unwrap_err();
        assert!(error.message.contains("declare-lost"), "{error}");
    });
}

/// The owner misses the report of its log's close, and its peers receive no fence.
#[test]
fn owner_that_answers_the_fence_sends_no_further_reply() {
    run_scenario(&create_config(5), async |fixture| {
        fixture.remove_fifth_server().await;
        let owner = fixture.get_node(0);
        let reader = fixture.write_on_node(owner).await;
        let survivor = fixture.isolate_peer_set().await;
        fixture.sleep(FAILOVER_TIMEOUT).await;
        fixture.cluster.allow_connections(&survivor.name, owner);
        let fence_count = fixture.get_event_count("peer_set_fenced");
        // The owner runs for a hundredth of the time, so it keeps its lease.
        while fixture.get_event_count("peer_set_fenced") == fence_count {
            owner.get_process().resume();
            fixture.sleep(SECOND / 10_000).await;
            owner.get_process().pause_and_stop_clock();
            fixture.sleep(SECOND / 100).await;
        }
        fixture.expect_failover(survivor).await;
        fixture.expect_no_reply(&reader).await;
    });
}

#[test]
fn volume_waits_for_the_peers_that_confirm_its_replies() {
    run_scenario(&create_config(5), async |fixture| {
        fixture.remove_fifth_server().await;
        let reader = fixture.write_on_node(fixture.get_node(0)).await;
        fixture.sleep(SECOND).await;
        assert!(!fixture.is_read_confirmed_by_store(&reader).await);
        let epoch = fixture.get_manifest().epoch;
        let survivor = fixture.isolate_peer_set().await;
        fixture.sleep(FAILOVER_TIMEOUT).await;
        assert_eq!(fixture.get_manifest().epoch, epoch, "the volume has left an unfenced set");
        let mut awaited_names = list_awaited_servers(survivor).await;
        awaited_names.sort();
        assert_eq!(awaited_names, ["server-0", "server-1", "server-2", "server-3"]);
    });
}

/// A limit of the fault model: an operator declares only a server lost that has stopped.
#[test]
#[should_panic(expected = "the replaced owner answered a read")]
fn paused_set_that_is_declared_lost_serves_no_stale_data() {
    run_scenario(&create_config(5), async |fixture| {
        fixture.remove_fifth_server().await;
        let reader = fixture.write_on_node(fixture.get_node(0)).await;
        let survivor = fixture.isolate_peer_set().await;
        fixture.sleep(FAILOVER_TIMEOUT).await;
        declare_lost(survivor, fixture.get_node(0)).await.unwrap();
        fixture.expect_failover(survivor).await;
        fixture.expect_no_reply(&reader).await;
    });
}

/// The source follows its volume without a fence, so the peers must not confirm the incoming gateway's read.
#[test]
fn unfenced_set_confirms_no_read_of_an_incoming_gateway() {
    run_scenario(&create_config(5), async |fixture| {
        fixture.remove_fifth_server().await;
        let source = fixture.attach_gateway(VOLUME, fixture.volume, |_| ()).await;
        source.client.write(0, BLOCK_BYTES, true).await.unwrap();
        let incoming =
            fixture.attach_gateway(VOLUME, fixture.volume, |it| it.is_incoming = true).await;
        incoming.client.read(0, BLOCK_BYTES).await.unwrap();
        let owner = fixture.get_owner();
        fixture.cluster.refuse_connections(&incoming.host, fixture.get_node(4));
        fixture.isolate_peer_set().await;
        incoming.process.pause_and_stop_clock();
        fixture.cluster.refuse_connections(&source.host, &owner);
        source.client.write(0, BLOCK_BYTES, true).await.unwrap();
        incoming.process.resume();
        fixture.expect_no_reply(&incoming.client).await;
    });
}
