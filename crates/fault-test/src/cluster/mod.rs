//! A store and servers on loopback, and the schedule of their faults.

mod node;
mod proxy;
mod replica_disk;
mod service;
mod store;
mod upgrade;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use self::node::{Node, NodeFault};
use self::replica_disk::ReplicaDisk;
pub use self::replica_disk::declare_unreliable_disks_lost;
use self::store::{Store, StoreFault};
use crate::fault_times::FaultTimes;
use crate::load::Endpoints;
use crate::options::{DurabilityMix, Options};
use crate::process::Launcher;
use crate::random::{cycle_shuffled, draw_duration, pick_item, pick_weighted};
use crate::record::Report;

/// Several lease durations, so that faults end before, during and after a takeover.
const MAX_FAULT_DURATION: Duration = Duration::from_secs(8);
const MAX_FAULT_OFFSET: Duration = Duration::from_secs(2);
const MAX_ROUND_GAP: Duration = Duration::from_secs(6);
/// A planned stop takes less than a second, and its races are narrow, so it gets more attempts.
const PLANNED_SPEEDUP: u32 = 5;
/// Of a round, if the servers have replicas.
const TOTAL_CRASH_PROBABILITY: f64 = 0.2;
const STORE_FAULT_PROBABILITY: f64 = 0.5;

pub struct Cluster<'a> {
    launcher: &'a Launcher,
    nodes: Vec<Node<'a>>,
    store: Store<'a>,
    fault_times: Arc<FaultTimes>,
    is_planned: bool,
}

impl<'a> Cluster<'a> {
    pub async fn start(launcher: &'a Launcher, options: &Options) -> Result<Self> {
        let store = Store::start(launcher).await?;
        let start_node = |index| {
            let has_replicas = options.durability != DurabilityMix::Store;
            let replica_disk =
                has_replicas.then(|| ReplicaDisk::new(&launcher.output_directory, index));
            Node::start(launcher, format!("server-{index}"), store.port.address, replica_disk)
        };
        let nodes = try_join_all((0..options.servers).map(start_node)).await?;
        Ok(Self {
            launcher,
            nodes,
            store,
            fault_times: Arc::default(),
            is_planned: options.planned,
        })
    }

    pub fn get_endpoints(&self) -> Endpoints {
        let list = |get: fn(&Node) -> String| self.nodes.iter().map(get).collect();
        Endpoints {
            api_urls: list(|node| node.get_api_url()),
            plain_addresses: list(|node| node.client_link.address.to_string()),
            gateway_addresses: list(|node| node.peer_link.address.to_string()),
            fault_times: Some(self.fault_times.clone()),
            is_planned: self.is_planned,
        }
    }

    pub fn list_damage_flags(&self) -> Vec<Arc<AtomicBool>> {
        self.nodes.iter().filter_map(Node::get_damage_flag).collect()
    }

    /// Runs rounds of overlapping faults until `end`, and returns with every server ready.
    pub async fn inject_faults(&mut self, report: &Report, end: Instant) -> Result<()> {
        let (mut draw_node_fault, mut draw_store_fault) = match self.is_planned {
            true => (cycle_shuffled(NodeFault::PLANNED), cycle_shuffled(StoreFault::PLANNED)),
            false => (cycle_shuffled(NodeFault::ALL), cycle_shuffled(StoreFault::ALL)),
        };
        while Instant::now() < end {
            sleep(draw_delay(MAX_ROUND_GAP, self.is_planned)).await;
            self.check_processes()?;
            if !self.is_planned
                && self.nodes[0].has_replica_disk()
                && rand::random_bool(TOTAL_CRASH_PROBABILITY)
            {
                self.kill_all_servers(report).await?;
                continue;
            }
            self.nodes.shuffle(&mut rand::rng());
            let node_count = pick_weighted(&[(1, 4), (2, 3), (self.nodes.len(), 2)]);
            let node_faults = self.nodes[..node_count].iter_mut().map(|node| {
                inject_node_fault(
                    node,
                    draw_node_fault(),
                    self.is_planned,
                    &self.fault_times,
                    report,
                )
            });
            let store_fault = async {
                if rand::random_bool(STORE_FAULT_PROBABILITY) {
                    let (fault, duration) =
                        (draw_store_fault(), draw_delay(MAX_FAULT_DURATION, self.is_planned));
                    tracing::info!(?fault, ?duration, "store fault");
                    report.add(&format!("fault.store.{fault:?}"), 1);
                    self.store.inject_fault(fault, duration).await?;
                }
                Ok(())
            };
            tokio::try_join!(try_join_all(node_faults), store_fault)?;
        }
        for node in &mut self.nodes {
            node.service.wait_until_ready().await?;
        }
        self.check_processes()
    }

    /// Kills all servers at one instant, so that saved writes exist only in replica files.
    async fn kill_all_servers(&mut self, report: &Report) -> Result<()> {
        report.add("fault.all_servers.Kill", 1);
        let kills = self.nodes.iter_mut().map(|node| {
            let (fault, duration) =
                (pick_item(NodeFault::KILLS), draw_duration(MAX_FAULT_DURATION));
            tracing::info!(server = node.service.name, ?fault, ?duration, "fault of all servers");
            node.inject_fault(fault, duration, &self.fault_times)
        });
        try_join_all(kills).await.map(drop)
    }

    pub fn check_processes(&mut self) -> Result<()> {
        self.store.service.check_running()?;
        self.nodes.iter_mut().try_for_each(|node| node.service.check_running())
    }

    pub async fn get_stored_bytes(&self) -> Result<u64> {
        self.store.get_stored_bytes().await
    }
}

fn draw_delay(max: Duration, is_planned: bool) -> Duration {
    draw_duration(if is_planned { max / PLANNED_SPEEDUP } else { max })
}

async fn inject_node_fault(
    node: &mut Node<'_>,
    fault: NodeFault,
    is_planned: bool,
    fault_times: &FaultTimes,
    report: &Report,
) -> Result<()> {
    sleep(draw_delay(MAX_FAULT_OFFSET, is_planned)).await;
    let duration = draw_duration(MAX_FAULT_DURATION);
    tracing::info!(server = node.service.name, ?fault, ?duration, "server fault");
    report.add(&format!("fault.server.{fault:?}"), 1);
    node.inject_fault(fault, duration, fault_times).await?;
    if is_planned && let Some(status) = node.last_exit_status {
        ensure!(status.success(), "{} failed to stop ({status})", node.service.name);
    }
    Ok(())
}
