//! This server as a member: its resources, its current incarnation and its phase.

mod replication;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use snapdisk_api::{ApiError, ErrorCode, IoCounts};
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_clock::ClockMonitor;
use snapdisk_format::VolumeId;
use snapdisk_format::cluster::Settings;
use snapdisk_format::manifest::Incarnation;
use snapdisk_protocol::Authenticator;
use snapdisk_replica::ReplicaClient;
use snapdisk_runtime::{Disk, DurableFile, Instant, Network, Runtime, Watch};
use snapdisk_store::Store;
use snapdisk_volume::{Engine, EngineConfig};

pub(crate) use self::replication::has_replica_disk;
use crate::config::{ClusterConfig, NodeConfig};
use crate::connections::LocalConnections;
use crate::load::LoadMeter;

/// A server only moves forward through these phases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    Serving,
    /// It acquires a volume only if no other server can.
    Draining,
    /// It acquires no volume.
    Stopping,
    /// Its connections are closed.
    Stopped,
}

/// The resources that a member is started with.
pub struct NodeEnvironment {
    pub runtime: Runtime,
    pub store: Store,
    /// The date observer of `store`.
    pub clock_monitor: Arc<ClockMonitor>,
    pub network: Arc<dyn Network>,
    pub authenticator: Option<Arc<dyn Authenticator>>,
    /// The disk cache.
    pub disk: Option<Arc<dyn Disk>>,
    /// Without it, the server holds no replicas.
    pub replica_file: Option<Arc<dyn DurableFile>>,
    pub connections: Arc<dyn LocalConnections>,
}

pub struct Node {
    pub name: String,
    pub nbd_address: String,
    pub config: ClusterConfig,
    pub engine_config: EngineConfig,
    /// The settings that this server started with. Those of the cluster record apply.
    pub configured_settings: Settings,
    pub runtime: Runtime,
    pub store: Store,
    /// The date observer of `store`.
    pub clock_monitor: Arc<ClockMonitor>,
    pub object_cache: ObjectCache,
    pub replicas: ReplicaClient,
    pub network: Arc<dyn Network>,
    pub authenticator: Option<Arc<dyn Authenticator>>,
    pub(crate) connections: Arc<dyn LocalConnections>,
    pub load_meter: LoadMeter,
    pub started_at: Instant,
    phase: Watch<Phase>,
    /// It drains while only other servers reach one of the shards.
    is_path_broken: AtomicBool,
    /// Held for writing while a drain checks that another server remains.
    pub(crate) drain_check_lock: tokio::sync::RwLock<()>,
    /// The latest incarnation that is in the member list.
    engine: Watch<Engine>,
    /// When `engine` last replaced an earlier incarnation.
    rejoined_at: Watch<Instant>,
}

impl Node {
    pub(crate) fn new(
        config: NodeConfig,
        environment: NodeEnvironment,
        object_cache: ObjectCache,
        replicas: ReplicaClient,
        engine: Engine,
    ) -> Arc<Self> {
        let NodeEnvironment {
            runtime,
            store,
            clock_monitor,
            network,
            authenticator,
            connections,
            ..
        } = environment;
        Arc::new(Self {
            load_meter: LoadMeter::new(&runtime, &store),
            started_at: runtime.now(),
            name: config.name,
            nbd_address: config.nbd_address,
            config: config.cluster,
            engine_config: config.engine,
            configured_settings: config.settings,
            runtime,
            store,
            clock_monitor,
            object_cache,
            replicas,
            network,
            authenticator,
            connections,
            phase: Watch::new(Phase::Serving),
            is_path_broken: AtomicBool::new(false),
            drain_check_lock: Default::default(),
            engine: Watch::new(engine),
            rejoined_at: Watch::default(),
        })
    }

    /// Measures this server's load until it is cancelled. It must run on the request threads.
    /// `get_counts` returns the counters of the volumes that have a connection.
    pub async fn measure_load(
        self: Arc<Self>,
        get_counts: impl Fn() -> BTreeMap<VolumeId, IoCounts>,
    ) {
        let list_owned_counts = || {
            let (counts, volumes) = (get_counts(), self.get_latest_engine().list_volumes());
            let ids = volumes.iter().map(|volume| volume.get_id());
            ids.map(|id| (id, counts.get(&id).copied().unwrap_or_default())).collect()
        };
        if self.config.rebalance_interval.is_some() {
            let take_commit_wait = |class| self.get_latest_engine().take_commit_wait(class);
            self.load_meter.measure_load(list_owned_counts, take_commit_wait).await;
        }
    }

    /// Reports whether the server holds its lease and accepts connections.
    pub fn is_ready(&self) -> bool {
        self.get_phase() < Phase::Stopping && self.get_latest_engine().get_lease_start().is_some()
    }

    pub fn get_phase(&self) -> Phase {
        *self.phase.lock()
    }

    pub(crate) fn advance_phase(&self, next: Phase) {
        self.phase.update(|phase| *phase = next.max(*phase));
    }

    pub fn is_draining(&self) -> bool {
        self.get_phase() >= Phase::Draining || self.is_path_broken.load(Ordering::Relaxed)
    }

    pub(crate) fn set_path_broken(&self, is_broken: bool) {
        self.is_path_broken.store(is_broken, Ordering::Relaxed);
    }

    /// Returns the current incarnation. After a fence, it waits until the server has rejoined.
    pub async fn get_engine(&self) -> Engine {
        self.engine.wait_for(|engine| (!engine.is_fenced()).then(|| engine.clone())).await
    }

    /// Returns the latest incarnation, which may be fenced.
    pub fn get_latest_engine(&self) -> Engine {
        self.engine.lock().clone()
    }

    pub(crate) fn replace_engine(&self, next: Engine) {
        self.rejoined_at.update(|time| *time = self.runtime.now());
        self.engine.update(|engine| *engine = next);
    }

    pub fn get_rejoin_time(&self) -> Instant {
        *self.rejoined_at.lock()
    }

    pub async fn wait_until_stopping(&self) {
        self.phase.wait_until(|phase| *phase >= Phase::Stopping).await;
    }

    pub async fn wait_until_stopped(&self) {
        self.phase.wait_until(|phase| *phase == Phase::Stopped).await;
    }

    pub fn is_self(&self, member: &Incarnation) -> bool {
        self.get_latest_engine().get_incarnation().log == member.log
    }

    pub fn create_stopping_error(&self) -> ApiError {
        let message = format!("server {} is shutting down", self.name);
        ApiError::new(ErrorCode::Unavailable, message)
    }
}
