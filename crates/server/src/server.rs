//! Connects the parts of a server.

use std::ops::Deref;
use std::sync::Arc;

use parking_lot::Mutex;
use snapdisk_api::{
    ApiError, ClusterSettings, ClusterStatus, DrainReport, LostServerReport, RequestId,
    UpdateSettingsRequest, UsageReport,
};
use snapdisk_backup::BackupConnector;
use snapdisk_clock::ClockMonitor;
use snapdisk_cluster::{Cluster, LocalConnections, NodeConfig, NodeEnvironment, RequestHandlers};
use snapdisk_format::cluster::{CopyPosition, Settings};
use snapdisk_maintenance::Maintainer;
use snapdisk_protocol::Authenticator;
use snapdisk_runtime::{Disk, DurableFile, Listener, Network, Runtime, Task};
use snapdisk_store::{Store, StoreBackend};

use crate::backups::BackupService;
use crate::connection::{ConnectionContext, ConnectionRegistry};
use crate::cumulative_usage::UsageReporter;
use crate::edit_router::EditRouter;
use crate::gateway::sample_server_addresses;
use crate::listener::ConnectionAcceptor;
use crate::listing::VolumeLister;
use crate::maintenance::{JobRunner, MaintenanceConfig, MaintenanceService};
use crate::member_credentials::check_credentials_unused;
use crate::memory::{MemoryPressure, MemoryState};
use crate::operations::VolumeOperations;
use crate::peer::Handlers;
use crate::statistics::ServerStatistics;
use crate::tenants::TenantOperations;
use crate::usage::UsageSampler;
use crate::{ServerConfig, StartError};

/// The dependencies that a server takes from its host, or from the simulator.
#[derive(Clone)]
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
    /// Without it, the server holds no replicas.
    pub replica_file: Option<Arc<dyn DurableFile>>,
    /// Without it, the server refuses calls on backups.
    pub backup_connector: Option<Arc<dyn BackupConnector>>,
}

/// A handle to a server, which runs until [`Server::shut_down`].
#[derive(Clone)]
pub struct Server(Arc<ServerState>);

pub struct ServerState {
    pub(crate) connections: Arc<ConnectionContext>,
    pub(crate) cluster: Cluster,
    pub volumes: Arc<VolumeOperations>,
    memory: MemoryState,
    pub lister: VolumeLister,
    pub tenants: Arc<TenantOperations>,
    pub usage: UsageReporter,
    pub jobs: JobRunner,
    pub backups: BackupService,
    maintenance: Arc<MaintenanceService>,
    request_handlers: Arc<RequestHandlers>,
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
        let Environment {
            runtime,
            backend,
            network,
            listener,
            authenticator,
            disk,
            replica_file,
            backup_connector,
        } = environment;
        let clock_monitor = ClockMonitor::new(runtime.clone(), backend.get_shard_count());
        let store = Store::with_date_observer(
            runtime.clone(),
            backend,
            config.store.clone(),
            Some(clock_monitor.clone()),
        );
        let registry = Arc::new(ConnectionRegistry::new(
            runtime.clone(),
            config.name.clone(),
            &config.connections,
        ));
        let environment = NodeEnvironment {
            runtime: runtime.clone(),
            store: store.clone(),
            clock_monitor,
            network,
            authenticator,
            disk,
            replica_file,
            connections: registry.clone(),
        };
        let request_handlers = Arc::default();
        let cluster =
            Cluster::join(create_node_config(&config), environment, &request_handlers).await?;
        let MaintenanceConfig { compaction, creation, .. } = config.maintenance.clone();
        let maintainer = Arc::new(Maintainer::new(
            runtime.clone(),
            store.clone(),
            &cluster.node.object_cache,
            compaction,
            creation.clone(),
            config.maintenance.job_requests_per_second,
        ));
        let edit_router = EditRouter::new(&cluster, maintainer.clone(), creation.clone());
        let usage = UsageReporter::new(&cluster, maintainer.clone());
        let volumes =
            VolumeOperations::new(&cluster, edit_router.clone(), maintainer.clone(), creation);
        let limiter = maintainer.request_limiter.clone();
        let tenants = Arc::new(TenantOperations::new(&cluster, usage.clone()));
        let backups = BackupService::new(
            &cluster,
            edit_router.clone(),
            tenants.clone(),
            limiter,
            backup_connector,
            &config,
        );
        let maintenance =
            MaintenanceService::new(&cluster, edit_router.clone(), maintainer, &config.maintenance);
        let lister = VolumeLister::new(&cluster, config.connections.max_listing_count);
        let jobs = maintenance.jobs.clone();
        let server = Self(Arc::new(ServerState {
            connections: Arc::new(ConnectionContext::new(
                config.connections.clone(),
                cluster.clone(),
                registry,
            )),
            memory: MemoryState::new(&config),
            tasks: Mutex::default(),
            volumes: Arc::new(volumes),
            lister: lister.clone(),
            tenants,
            usage: usage.clone(),
            jobs: jobs.clone(),
            backups: backups.clone(),
            maintenance: Arc::new(maintenance),
            cluster,
            request_handlers,
        }));
        Handlers {
            cluster: server.cluster.clone(),
            usage: server.create_usage_sampler(),
            forwarded_clients: server.connections.get_forwarded_clients(),
            change_reporter: server.maintenance.change_reporter.clone(),
            usage_reporter: usage,
            quota_coordinator: edit_router.quota_coordinator.clone(),
            backups,
            jobs,
            lister,
            edit_router,
            volumes: server.volumes.clone(),
        }
        .register_handlers(&server.request_handlers);
        server.spawn_tasks(listener);
        Ok(server)
    }

    /// Reports whether the server holds its lease and accepts connections.
    pub fn is_ready(&self) -> bool {
        self.cluster.node.is_ready()
    }

    /// Hands all volumes over, closes the connections and leaves the cluster. No acknowledged
    /// write is lost, and export tokens stay valid, unless it fails: then the server's volumes are
    /// recovered as after a crash.
    pub async fn shut_down(&self) -> Result<(), ApiError> {
        // The listener outlasts the log, or its monitors would take the shutdown for a crash.
        let mut _acceptor = None;
        self.cluster.shut_down(|| _acceptor = self.cancel_tasks()).await
    }

    /// Returns when a later release has activated its format version, as it may while this server
    /// is paused or cut off. The server must then shut down.
    pub async fn wait_for_newer_format(&self) -> ApiError {
        self.cluster.wait_for_newer_format().await.into()
    }

    pub async fn get_status(&self) -> Result<ClusterStatus, ApiError> {
        self.cluster.administration.get_status().await
    }

    /// Returns the NBD addresses of this server and of some others, without a request to the store.
    pub fn sample_addresses(&self) -> Vec<String> {
        let node = &self.cluster.node;
        let mut addresses = sample_server_addresses(&self.cluster, node.runtime.random_u64());
        addresses.retain(|address| *address != node.nbd_address);
        addresses.insert(0, node.nbd_address.clone());
        addresses
    }

    /// Measures the request rates of the cluster's volumes for one second.
    pub async fn sample_usage(&self) -> UsageReport {
        self.create_usage_sampler().sample_cluster().await
    }

    pub async fn drain_server(&self, name: &str) -> Result<DrainReport, ApiError> {
        self.drain_server_once(None, name).await
    }

    pub async fn drain_server_once(
        &self,
        request_id: Option<RequestId>,
        name: &str,
    ) -> Result<DrainReport, ApiError> {
        self.cluster.administration.drain_server(request_id, name).await
    }

    pub async fn declare_server_lost(&self, name: &str) -> Result<LostServerReport, ApiError> {
        self.declare_server_lost_once(None, name).await
    }

    pub async fn declare_server_lost_once(
        &self,
        request_id: Option<RequestId>,
        name: &str,
    ) -> Result<LostServerReport, ApiError> {
        self.cluster.administration.declare_server_lost(request_id, name).await
    }

    pub async fn get_settings(&self) -> Result<ClusterSettings, ApiError> {
        self.cluster.settings.get_settings().await
    }

    pub async fn update_settings(
        &self,
        request_id: RequestId,
        request: UpdateSettingsRequest,
    ) -> Result<ClusterSettings, ApiError> {
        check_credentials_unused(&self.cluster, &request.revoke_credentials).await?;
        self.cluster.settings.update_settings(request_id, request).await
    }

    /// Adds a request to the cluster record that changes no setting, and that no backup has.
    pub async fn record_restore(&self) -> Result<(), ApiError> {
        self.cluster.settings.record_restore().await
    }

    /// A later start takes it in `known_copy_positions`.
    pub fn get_copy_position(&self) -> Option<CopyPosition> {
        self.cluster.bucket_copy.get_position()
    }

    /// Returns the stream with which this server confirms the replies of `log`, for the simulator's monitor.
    pub fn find_peer_stream_id(&self, log: snapdisk_format::LogId) -> Option<u64> {
        self.cluster.peer_streams.find_stream_id(log)
    }

    pub fn get_statistics(&self) -> ServerStatistics {
        let engine = self.cluster.node.get_latest_engine();
        ServerStatistics {
            has_lease: engine.get_lease_start().is_some(),
            is_draining: self.cluster.node.is_draining(),
            member_count: self.cluster.membership.get_members().len(),
            volume_count: engine.list_volumes().len(),
            connection_count: self.connections.registry.get_connection_count(),
            backups: self.backups.context.get_statistics(),
            overdue_snapshot_count: self.maintenance.count_overdue_snapshots(),
            requests: self.connections.exports.metrics.clone(),
            engine: engine.get_statistics(),
            replication: self.cluster.node.describe_replication(),
            object_cache: self.cluster.node.object_cache.get_statistics(),
            memory: self.memory.get_statistics(&self.connections),
        }
    }

    /// The host calls it to keep the process below [`ServerConfig::memory_limit_bytes`].
    pub fn set_memory_pressure(&self, pressure: MemoryPressure) {
        self.memory.set_pressure(&self.connections, pressure);
    }

    fn create_usage_sampler(&self) -> UsageSampler {
        UsageSampler::new(&self.cluster, self.connections.exports.clone())
    }

    /// Cancels all tasks but the acceptor, which it returns.
    fn cancel_tasks(&self) -> Option<Task<()>> {
        let tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.into_iter().next()
    }

    fn spawn_tasks(&self, listener: Arc<dyn Listener>) {
        let (runtime, server) = (&self.cluster.node.runtime, self.clone());
        let acceptor = ConnectionAcceptor::new(
            self.connections.clone(),
            self.lister.clone(),
            self.volumes.clone(),
        );
        let mut tasks = vec![runtime.spawn(acceptor.accept_connections(listener))];
        tasks.extend(self.cluster.spawn_tasks());
        let exports = self.connections.exports.clone();
        let get_counts = move || {
            exports.meters.list_meters().iter().map(|it| (it.volume, it.get_counts())).collect()
        };
        tasks.push(runtime.spawn(self.cluster.node.clone().measure_load(get_counts)));
        tasks.push(runtime.spawn_background(self.maintenance.clone().run_background_tasks()));
        tasks.push(runtime.spawn_background(self.backups.clone().run_schedule()));
        // This reference keeps the server running after the caller has dropped its handles.
        tasks.push(runtime.spawn(async move { server.cluster.node.wait_until_stopped().await }));
        *self.tasks.lock() = tasks;
    }
}

fn create_node_config(config: &ServerConfig) -> NodeConfig {
    NodeConfig {
        name: config.name.clone(),
        nbd_address: config.nbd_address.clone(),
        settings: Settings {
            schedule: config.maintenance.schedule,
            attachment_timeout: config.engine.attachment_timeout,
            revoked_credentials: config.revoked_credentials.clone(),
            default_durability: Default::default(),
        },
        identity_timeout: config.connections.handshake_timeout,
        engine: config.engine.clone(),
        object_cache: config.object_cache.clone(),
        cluster: config.cluster.clone(),
    }
}
