//! A server's state and its life cycle.

use std::ops::Deref;
use std::sync::Arc;

use parking_lot::Mutex;
use snapdisk_api::validate_name;
use snapdisk_engine::Engine;
use snapdisk_engine::catalog::Creator;
use snapdisk_engine::catalog::schedule::validate_schedule;
use snapdisk_engine::error::ObjectError;
use snapdisk_engine::object_cache::ObjectCache;
use snapdisk_protocol::{Authenticator, PeerClient};
use snapdisk_runtime::{ByteBudget, Disk, Listener, Network, Runtime, Task, Watch};
use snapdisk_store::{Store, StoreBackend};

use crate::cluster::{self, ClusterRecordCache, ClusterState};
use crate::connection::ConnectionState;
use crate::maintenance::MaintenanceState;
use crate::{RequestMetrics, ServerConfig, StartError};

/// What a server takes from its host, or from the simulator.
pub struct Environment {
    pub runtime: Runtime,
    pub backend: Arc<dyn StoreBackend>,
    pub network: Arc<dyn Network>,
    /// Accepts NBD clients, gateways and peers.
    pub listener: Arc<dyn Listener>,
    /// With it, every incoming connection must start TLS and present a certificate.
    pub authenticator: Option<Arc<dyn Authenticator>>,
    /// The disk cache.
    pub disk: Option<Arc<dyn Disk>>,
}

/// A server only moves forward through these phases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Phase {
    Serving,
    /// It acquires a volume only if no other server can.
    Draining,
    /// It acquires no volume.
    Stopping,
    /// Its connections are closed.
    Stopped,
}

/// A handle to a server, which runs until [`Server::shut_down`].
#[derive(Clone)]
pub struct Server(Arc<ServerState>);

pub struct ServerState {
    pub(crate) config: ServerConfig,
    pub(crate) runtime: Runtime,
    pub(crate) network: Arc<dyn Network>,
    pub(crate) authenticator: Option<Arc<dyn Authenticator>>,
    pub(crate) store: Store,
    pub(crate) object_cache: ObjectCache,
    pub(crate) peers: PeerClient,
    pub(crate) read_budget: ByteBudget,
    pub(crate) metrics: RequestMetrics,
    pub(crate) cluster: ClusterState,
    pub(crate) cluster_record: ClusterRecordCache,
    pub(crate) connections: ConnectionState,
    pub(crate) creator: Creator,
    pub(crate) maintenance: MaintenanceState,
    pub(crate) phase: Watch<Phase>,
    /// The latest incarnation that is in the member list.
    engine: Watch<Engine>,
    tasks: Mutex<Vec<Task<()>>>,
}

impl Deref for Server {
    type Target = ServerState;

    fn deref(&self) -> &ServerState {
        &self.0
    }
}

impl Server {
    /// Joins the cluster and starts to serve.
    pub async fn start(config: ServerConfig, environment: Environment) -> Result<Self, StartError> {
        validate_name("server", &config.name)?;
        validate_schedule(config.maintenance.schedule)?;
        let Environment { runtime, backend, network, listener, authenticator, disk } = environment;
        let store = Store::new(runtime.clone(), backend, config.store.clone());
        let open_record = || ClusterRecordCache::open(&runtime, &store, &config);
        let cluster_record = retry_rejected_step(&runtime, &config, open_record).await?;
        let object_cache =
            ObjectCache::open(runtime.clone(), store.clone(), config.object_cache.clone(), disk)
                .await;
        let engine = start_incarnation(&config, &runtime, &store, &object_cache).await?;
        let server = Self(Arc::new(ServerState {
            peers: PeerClient::new(runtime.clone(), network.clone()),
            read_budget: ByteBudget::new(config.connections.read_budget_bytes),
            metrics: RequestMetrics::default(),
            cluster: ClusterState::default(),
            cluster_record,
            connections: ConnectionState::new(&runtime, &store, &config.connections),
            creator: Creator::new(
                runtime.clone(),
                store.clone(),
                config.maintenance.creation.clone(),
            ),
            maintenance: MaintenanceState::new(
                &runtime,
                &store,
                &object_cache,
                &config.maintenance,
            ),
            phase: Watch::new(Phase::Serving),
            engine: Watch::new(engine),
            tasks: Mutex::default(),
            config,
            runtime,
            network,
            authenticator,
            store,
            object_cache,
        }));
        server.apply_settings();
        let list_members = || async { Ok(server.refresh_members().await?) };
        retry_rejected_step(&server.runtime, &server.config, list_members).await?;
        server.spawn_tasks(listener);
        Ok(server)
    }

    /// Reports whether the server holds its lease and accepts connections.
    pub fn is_ready(&self) -> bool {
        self.get_phase() < Phase::Stopping && self.get_latest_engine().get_lease_start().is_some()
    }

    pub(crate) fn get_phase(&self) -> Phase {
        *self.phase.lock()
    }

    pub(crate) fn advance_phase(&self, next: Phase) {
        self.phase.update(|phase| *phase = next.max(*phase));
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.get_phase() >= Phase::Draining
    }

    /// Returns the current incarnation. After a fence, it waits until the server has rejoined.
    pub(crate) async fn get_engine(&self) -> Engine {
        self.engine.wait_for(|engine| (!engine.is_fenced()).then(|| engine.clone())).await
    }

    /// Returns the latest incarnation, which may be fenced.
    pub(crate) fn get_latest_engine(&self) -> Engine {
        self.engine.lock().clone()
    }

    pub(crate) fn cancel_tasks(&self) {
        let tasks = std::mem::take(&mut *self.tasks.lock());
        drop(tasks);
    }

    fn spawn_tasks(&self, listener: Arc<dyn Listener>) {
        let runtime = &self.runtime;
        *self.tasks.lock() = vec![
            runtime.spawn(self.clone().accept_connections(listener)),
            runtime.spawn(self.clone().rejoin_when_fenced()),
            runtime.spawn(self.clone().monitor_members()),
            runtime.spawn(self.clone().confirm_successors()),
            runtime.spawn(self.clone().follow_cluster_record()),
            runtime.spawn(self.clone().release_idle_volumes()),
            runtime.spawn(self.clone().rebalance_volumes()),
            runtime.spawn_background(self.clone().run_maintenance()),
        ];
    }

    /// A fenced engine ends its sessions, which closes their connections.
    async fn rejoin_when_fenced(self) {
        loop {
            let engine = self.get_latest_engine();
            self.record_own_log(engine.get_incarnation().log);
            engine.wait_until_fenced().await;
            tracing::warn!(log = %engine.get_incarnation().log, "fenced; rejoining as a new incarnation");
            // After an eviction, this saves the other servers the wait for the lease.
            self.runtime.spawn_detached(async move {
                if let Err(error) = engine.shut_down().await {
                    tracing::warn!(%error, "leaving the log for another server to close");
                }
            });
            match start_incarnation(&self.config, &self.runtime, &self.store, &self.object_cache)
                .await
            {
                Ok(next) => {
                    self.runtime.count_event("server_rejoined");
                    self.engine.update(|engine| *engine = next);
                    self.apply_settings();
                }
                Err(error) => {
                    tracing::error!(%error, "cannot rejoin the cluster");
                    self.runtime.sleep(self.config.cluster.member_refresh_interval).await;
                }
            }
        }
    }
}

/// The store has passed its start-up test, so a rejection is an outage and not a wrong setting.
async fn retry_rejected_step<T, F: Future<Output = Result<T, StartError>>>(
    runtime: &Runtime,
    config: &ServerConfig,
    run_step: impl Fn() -> F,
) -> Result<T, StartError> {
    loop {
        match run_step().await {
            Err(error) if error.is_store_rejection() => tracing::warn!(%error, "retrying"),
            result => return result,
        }
        runtime.sleep(config.cluster.monitor_interval).await;
    }
}

/// The incarnation is listed before it is used, so its monitors can find all that it writes.
async fn start_incarnation(
    config: &ServerConfig,
    runtime: &Runtime,
    store: &Store,
    object_cache: &ObjectCache,
) -> Result<Engine, ObjectError> {
    let engine = Engine::start(
        runtime.clone(),
        store.clone(),
        object_cache.clone(),
        config.engine.clone(),
        config.name.clone(),
        config.nbd_address.clone(),
    )
    .await?;
    cluster::add_member(store, engine.get_incarnation()).await.inspect_err(|_| engine.fence())?;
    Ok(engine)
}
