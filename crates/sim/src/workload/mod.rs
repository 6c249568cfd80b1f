//! The clients and administrators. All that they send and receive goes through one checker.

mod admin;
mod attached_forks;
mod backups;
mod bucket_rollback;
mod capture;
mod client_partition;
mod damage;
mod early_takeover;
mod encryption;
mod gateway;
mod interleavings;
mod latency;
mod maintenance;
mod model;
mod operations;
mod plain;
mod reconnection;
mod replication;
mod second_cluster;
mod snapshot_reads;
mod tenants;
mod unattended;
mod use_in_transitions;
mod verification;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_nbd::{Client, ClientHandshake, HandshakeError};
use snapdisk_runtime::{Runtime, Task, Watch};
use snapdisk_sim_runtime::Random;
use snapdisk_workload::{Checker, Pattern};

pub use self::admin::AdminAction;
use self::model::VolumeModel;
pub use self::operations::Operation;
use self::reconnection::ReconnectionState;
use crate::cluster::Cluster;

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Without faults, each remaining step must complete within this time.
pub(crate) const STEP_TIMEOUT: Duration = Duration::from_secs(300);
/// The time for which a dropped client's task, which owns the socket, can wait to be polled.
const MAX_CLOSE_DELAY: Duration = Duration::from_millis(5);

/// How a volume is used for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Usage {
    Idle,
    Plain,
    Gateway,
}

#[derive(Clone, Debug)]
pub struct WorkloadConfig {
    /// No server, network or attachment fails, so no write or connection may be lost.
    pub is_fault_free: bool,
    pub pattern: Pattern,
    pub max_volume_count: usize,
    pub max_volume_block_count: u64,
    /// The probability that a creation or a change of class chooses `replicated`.
    pub replicated_probability: f64,
    pub usage_weights: Vec<(Usage, u64)>,
    pub max_usage_duration: Duration,
    pub operation_weights: Vec<(Operation, u64)>,
    /// The mean time between the requests of one connection.
    pub operation_interval: Duration,
    /// The probability that a plain connection uses the token rather than the bare name.
    pub token_probability: f64,
    pub unaligned_probability: f64,
    pub fua_probability: f64,
    pub max_request_block_count: u64,
    pub gateway_write_buffer_bytes: u32,
    pub admin_count: usize,
    pub admin_weights: Vec<(AdminAction, u64)>,
    /// The mean time between the calls of one administrator.
    pub admin_interval: Duration,
    /// The probability that another attempt of a call arrives at a random server, up to seconds late.
    pub duplicate_call_probability: f64,
}

pub struct Workload {
    cluster: Arc<Cluster>,
    runtime: Runtime,
    random: Random,
    config: WorkloadConfig,
    checker: Checker,
    state: Mutex<State>,
    stage: Watch<Stage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Faulty,
    /// All faults are undone, so every new request must be answered.
    Healed,
    Stopping,
}

#[derive(Default)]
struct State {
    /// The volumes whose deletion has not started.
    volumes: Vec<Arc<VolumeModel>>,
    /// The names of deleted volumes, for reuse.
    free_names: Vec<String>,
    last_number: u32,
    reconnection: ReconnectionState,
    tasks: Vec<Task<()>>,
}

impl Workload {
    /// Returns once the first volume exists.
    pub async fn start(cluster: Arc<Cluster>, config: WorkloadConfig) -> Arc<Self> {
        cluster.simulation.record_event_times(latency::CLOSE_WAIT_EVENT);
        cluster.simulation.record_event_times(latency::ORDER_WAIT_EVENT);
        let random = cluster.simulation.create_random();
        let workload = Arc::new(Self {
            checker: Checker::new(random.draw_u64(), config.pattern),
            runtime: cluster.runtime.clone(),
            state: Mutex::default(),
            stage: Watch::new(Stage::Faulty),
            cluster,
            random,
            config,
        });
        workload.checker.set_loss_allowed(!workload.config.is_fault_free);
        workload.create_encrypted_tenant().await;
        workload.create_volume().await;
        if workload.random.draw_bool(0.5) {
            workload.spawn_task(workload.clone().start_reconnecting_clients());
        }
        for _ in 0..workload.config.admin_count {
            workload.spawn_task(workload.clone().run_administrator());
        }
        workload
    }

    pub fn set_stage(&self, stage: Stage) {
        tracing::info!(?stage);
        self.stage.update(|current| *current = stage);
    }

    /// Lets every client and administrator finish its current requests.
    pub async fn stop(&self) {
        self.set_stage(Stage::Stopping);
        let take_task = || self.state.lock().tasks.pop();
        while let Some(task) = take_task() {
            task.await;
        }
        self.check_history();
    }

    fn get_stage(&self) -> Stage {
        *self.stage.lock()
    }

    fn may_inject_faults(&self) -> bool {
        !self.config.is_fault_free && self.get_stage() == Stage::Faulty
    }

    fn check_history(&self) {
        if let Some(violation) = self.checker.get_violation() {
            panic!("{violation}");
        }
    }

    fn spawn_task(&self, future: impl Future<Output = ()> + Send + 'static) {
        let task = self.runtime.spawn(future);
        self.state.lock().tasks.push(task);
    }

    /// Returns a new number for a name or a client.
    fn allocate_number(&self) -> u32 {
        let mut state = self.state.lock();
        state.last_number += 1;
        state.last_number
    }

    async fn sleep_unless_stopping(&self, duration: Duration) {
        let wait = self.stage.wait_until(|&stage| stage == Stage::Stopping);
        self.runtime.timeout(duration, wait).await.ok();
    }

    /// The close of a connection must reach its peer's host before the client's next write does.
    async fn wait_for_close_delivery(&self) {
        let max_latency = *self.cluster.config.network.latency.end();
        self.runtime.sleep(max_latency + MAX_CLOSE_DELAY).await;
    }

    async fn drive_volume(self: Arc<Self>, volume: Arc<VolumeModel>) {
        while self.get_stage() != Stage::Stopping && !volume.deletion.is_active() {
            let max_duration = self.config.max_usage_duration;
            let duration = self.random.draw_duration(max_duration / 16..=max_duration);
            let usage = self.random.pick_weighted(&self.config.usage_weights);
            tracing::info!(volume.name, ?usage, ?duration, "a usage starts");
            match usage.filter(|_| !volume.idle_requests.is_active()) {
                Some(Usage::Plain) => self.use_plain_connections(&volume, duration).await,
                Some(Usage::Gateway) => self.use_gateway(&volume, duration).await,
                Some(Usage::Idle) | None => self.sleep_unless_stopping(duration / 2).await,
            }
            self.runtime.sleep(self.runtime.random_duration(RETRY_DELAY)).await;
        }
        // Snapshots wait for the replay of a gateway that has crashed, until its expiry.
        self.end_leftover_attachment(&volume).await;
    }

    /// Opens an export like the kernel or like QEMU, which also negotiates block status.
    async fn open_export(
        &self,
        host: &str,
        address: &str,
        export_name: &str,
    ) -> Result<Client, HandshakeError> {
        let connection = self.cluster.network.get_host_network(host).connect(address).await?;
        let mut handshake = ClientHandshake::start(connection).await?;
        if self.random.draw_bool(0.5) {
            handshake.negotiate_features(export_name).await?;
        }
        let result = handshake.open_export(export_name).await;
        let result = result.inspect_err(|error| self.reset_refused_export(export_name, error));
        Ok(Client::start(&self.runtime, result?))
    }
}
