//! Crashes, pauses, shutdowns and clock jumps of servers.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use snapdisk_sim_runtime::DiskImage;
use snapdisk_store::Operation;

use super::FaultInjector;
use super::storage::PROTOCOL_STEPS;
use crate::cluster::{CrashKind, Node};
use crate::store::{HeldRequest, RequestFilter};

/// A fault that is aimed at a request strikes anyway if none is sent within this time.
const TRIGGER_TIMEOUT: Duration = Duration::from_secs(3);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);
const CRASH_DELAY: RangeInclusive<Duration> =
    Duration::from_millis(10)..=Duration::from_millis(500);
/// Requests of an acquisition or a takeover, among others.
const ACQUISITION_STEPS: [RequestFilter; 3] = [
    RequestFilter::new(Operation::Get, "/manifest"),
    RequestFilter::new(Operation::Put, "/manifest"),
    RequestFilter::new(Operation::List, "logs/"),
];
/// The share of the pauses that are a series of short stalls, which rebalancing reacts to.
const STALL_PROBABILITY: f64 = 0.1;
const STALL_SERIES_DURATION: Duration = Duration::from_secs(6);
const MAX_POLLS_BEFORE_PAUSE: u64 = 12;
const MAX_WALL_CLOCK_ERROR: Duration = Duration::from_secs(400 * 24 * 3600);

/// Exclusive control of a node's process.
struct Claim<'a> {
    injector: &'a FaultInjector,
    node: Arc<Node>,
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.injector.claimed_nodes.lock().remove(&self.node.name);
    }
}

impl FaultInjector {
    fn claim_node(&self, node: Arc<Node>) -> Option<Claim<'_>> {
        let is_free = self.claimed_nodes.lock().insert(node.name.clone());
        is_free.then(|| Claim { injector: self, node })
    }

    /// Pauses a server at a random await point, often around a chosen store request. That request
    /// may be returned, still held back.
    async fn pause_at_await_point(&self, node: &Node) -> Option<HeldRequest> {
        let (process, store) = (node.get_process(), &self.cluster.config.store);
        if self.random.draw_bool(0.6) {
            let trigger = node.triggers.hold_request(self.random.pick_item(&PROTOCOL_STEPS));
            let held_request = self.run_until_stopped(TRIGGER_TIMEOUT, trigger).await;
            if self.random.draw_bool(0.5) {
                process.pause();
                return held_request.filter(|_| self.random.draw_bool(0.7));
            }
            drop(held_request);
            // The response arrives at about this time, so the polls below process it.
            self.cluster.runtime.sleep(store.latency / 2).await;
        }
        process.pause_after_polls(self.random.draw_number(0..=MAX_POLLS_BEFORE_PAUSE));
        self.cluster.runtime.sleep(store.latency).await;
        process.pause();
        None
    }

    /// Waits for the duration of one fault. The request proceeds at its end, or just before
    /// another PUT to its key, such as a seal or a takeover's manifest.
    async fn hold_fault_with_request(&self, request: Option<HeldRequest>) {
        let race = async {
            if let Some(request) = request.as_ref().filter(|_| self.random.draw_bool(0.6)) {
                let filter = RequestFilter {
                    operation: Operation::Put,
                    key_substring: request.key.clone().into(),
                    skip_count: 0,
                };
                let nodes = self.cluster.nodes.iter();
                let triggers =
                    nodes.map(|node| Box::pin(node.triggers.hold_request(filter.clone())));
                return futures::future::select_all(triggers).await.0;
            }
            std::future::pending().await
        };
        let mut fault = pin!(self.hold_fault());
        let competitor = tokio::select! {
            biased;
            () = &mut fault => return,
            competitor = race => competitor,
        };
        drop(request);
        self.cluster.runtime.sleep(Duration::from_millis(1)).await;
        drop(competitor);
        fault.await;
    }

    /// Stops `node` for a third of the time, in pauses that its lease outlasts.
    async fn stall_repeatedly(&self, node: &Node) {
        self.record_fault("fault_stalls", &node.name);
        let (runtime, process) = (&self.cluster.runtime, node.get_process());
        let max_stall = self.cluster.config.server.engine.lease_duration / 4;
        let stall = self.random.draw_duration(max_stall / 4..=max_stall);
        let repeat_stalls = async {
            loop {
                process.pause();
                runtime.sleep(stall).await;
                process.resume();
                runtime.sleep(stall * 2).await;
            }
        };
        self.run_until_stopped::<()>(STALL_SERIES_DURATION, repeat_stalls).await;
        process.resume();
    }

    pub(super) async fn pause_server(&self) {
        let Some(Claim { node, .. }) = &self.claim_node(self.cluster.pick_node()) else { return };
        if self.random.draw_bool(STALL_PROBABILITY) {
            return self.stall_repeatedly(node).await;
        }
        let held_request = self.pause_at_await_point(node).await;
        self.record_fault("fault_pause", &node.name);
        if self.random.draw_bool(0.5) {
            tracing::info!(node.name, "the clock stops");
            self.cluster.runtime.mark_coverage("fault_stopped_clock");
            node.get_process().pause_and_stop_clock();
        }
        // A server that also lacks the store for a while cannot learn that it is fenced.
        let is_store_cut_off = self.random.draw_bool(0.3);
        self.hold_fault_with_request(held_request).await;
        tracing::info!(node.name, is_store_cut_off, "the pause ends");
        node.get_process().resume();
        if is_store_cut_off {
            self.cut_off_store(std::slice::from_ref(node)).await;
        }
    }

    pub(super) async fn crash_server(&self) {
        let Some(Claim { node, .. }) = &self.claim_node(self.cluster.pick_node()) else { return };
        let old_image = node.disk.get_image();
        self.save_replica_image(node);
        let held_request = self.pause_at_await_point(node).await;
        futures::join!(
            self.crash_and_restart(node, old_image),
            self.hold_fault_with_request(held_request)
        );
    }

    pub(super) async fn crash_partitioned_server(&self) {
        let Some(Claim { node, .. }) = &self.claim_node(self.cluster.pick_node()) else { return };
        let routes = self.cluster.nodes.iter().map(|peer| (&node.name, &peer.name)).collect();
        let crash = async {
            self.cluster.runtime.sleep(self.random.draw_duration(CRASH_DELAY)).await;
            self.crash_and_restart(node, node.disk.get_image()).await;
        };
        futures::join!(self.block_routes("fault_partitioned_crash", routes), crash);
    }

    pub(super) async fn crash_all_servers(&self) {
        let nodes = self.cluster.nodes.iter().cloned();
        let claims: Vec<_> = nodes.filter_map(|node| self.claim_node(node)).collect();
        let crashes = claims.into_iter().map(async |claim| {
            self.crash_and_restart(&claim.node, DiskImage::default()).await;
        });
        futures::future::join_all(crashes).await;
    }

    async fn crash_and_restart(&self, node: &Arc<Node>, old_image: DiskImage) {
        let kind = self.random.pick_item(&[CrashKind::Kill, CrashKind::Kill, CrashKind::PowerLoss]);
        self.record_fault("fault_crash", (&node.name, kind));
        self.cluster.crash_server(node, kind);
        self.damage_replica_disk(node);
        match self.random.draw_index(3) {
            0 => node.disk.set_image(DiskImage::default()),
            1 => node.disk.set_image(old_image),
            _ => {}
        }
        self.restart_server(node).await;
    }

    pub(super) async fn shut_down_server(&self) {
        let Some(Claim { node, .. }) = &self.claim_node(self.cluster.pick_node()) else { return };
        self.record_fault("fault_shutdown", &node.name);
        if self.random.draw_bool(0.5) {
            let (caller, name) = (self.cluster.pick_node(), node.name.clone());
            let drain = caller.call_server(async move |server| server.drain_server(&name).await);
            self.run_until_stopped(SHUTDOWN_TIMEOUT, drain).await;
        }
        let mut held_request = None;
        if self.random.draw_bool(0.5) {
            let trigger = node.triggers.hold_request(self.random.pick_item(&ACQUISITION_STEPS));
            held_request = self.run_until_stopped(TRIGGER_TIMEOUT, trigger).await;
        }
        let release_request = async {
            let max_delay = self.cluster.config.store.latency * 8;
            self.cluster.runtime.sleep(self.cluster.runtime.random_duration(max_delay)).await;
            drop(held_request);
        };
        futures::join!(release_request, self.stop_server(node));
        self.restart_server(node).await;
    }

    /// A volume that a clean shutdown leaves owned would be recovered as after a crash.
    async fn stop_server(&self, node: &Node) {
        let shutdown = node.call_server(async |server| {
            server.shut_down().await.ok().map(|()| server.get_statistics().engine.log)
        });
        if let Some(Some(Some(log))) = self.run_until_stopped(SHUTDOWN_TIMEOUT, shutdown).await {
            self.cluster.runtime.mark_coverage("fault_shutdown_completed");
            let names = self.cluster.store.list_owned_volumes(log);
            assert!(names.is_empty(), "{} has shut down, but still owns {names:?}", node.name);
        }
        self.cluster.crash_server(node, CrashKind::Kill);
    }

    async fn restart_server(&self, node: &Arc<Node>) {
        self.hold_fault().await;
        tracing::info!(node.name, "the server restarts");
        // The next fault may strike during the start.
        drop(self.cluster.start_server(node));
    }

    pub(super) async fn set_wall_clock_error(&self) {
        let node = self.cluster.pick_node();
        let error = self.random.draw_duration(Duration::from_secs(1)..=MAX_WALL_CLOCK_ERROR);
        let error_seconds = error.as_secs() as i64 * self.random.pick_item(&[-1, 1]);
        self.record_fault("fault_wall_clock_jump", (&node.name, error_seconds));
        let process = node.get_process();
        process.set_wall_clock_error(error_seconds);
        self.hold_fault().await;
        process.set_wall_clock_error(0);
    }
}
