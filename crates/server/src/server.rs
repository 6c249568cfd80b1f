//! Connects the parts of a server.

use std::ops::Deref;
use std::sync::Arc;

use parking_lot::Mutex;
use snapdisk_api::{
    ApiError, ClusterSettings, ClusterStatus, DetachVolumeRequest, DrainReport, MoveVolumeRequest,
    MoveVolumeResponse, RequestId, UpdateSettingsRequest,
};
use snapdisk_cluster::{Cluster, NodeConfig, NodeEnvironment, RequestHandlers};
use snapdisk_engine::catalog::Creator;
use snapdisk_engine::object_cache::ObjectCache;
use snapdisk_format::cluster::Settings;
use snapdisk_protocol::Authenticator;
use snapdisk_runtime::{Disk, Listener, Network, Runtime, Task};
use snapdisk_store::{Store, StoreBackend};

use crate::connection::{ConnectionContext, ConnectionRegistry};
use crate::listener::ConnectionAcceptor;
use crate::maintenance::MaintenanceState;
use crate::peer::Handlers;
use crate::{ServerConfig, StartError};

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

/// A handle to a server, which runs until [`Server::shut_down`].
#[derive(Clone)]
pub struct Server(Arc<ServerState>);

pub struct ServerState {
    pub(crate) config: ServerConfig,
    pub(crate) runtime: Runtime,
    pub(crate) authenticator: Option<Arc<dyn Authenticator>>,
    pub(crate) connections: Arc<ConnectionContext>,
    pub(crate) cluster: Cluster,
    pub(crate) store: Store,
    pub(crate) object_cache: ObjectCache,
    pub(crate) creator: Creator,
    pub(crate) maintenance: MaintenanceState,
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
        let Environment { runtime, backend, network, listener, authenticator, disk } = environment;
        let store = Store::new(runtime.clone(), backend, config.store.clone());
        let registry = Arc::new(ConnectionRegistry::new(
            runtime.clone(),
            config.name.clone(),
            &config.connections,
        ));
        let environment = NodeEnvironment {
            runtime: runtime.clone(),
            store: store.clone(),
            network,
            authenticator: authenticator.clone(),
            disk,
            connections: registry.clone(),
        };
        let request_handlers = Arc::default();
        let cluster =
            Cluster::join(create_node_config(&config), environment, &request_handlers).await?;
        let object_cache = cluster.node.object_cache.clone();
        let server = Self(Arc::new(ServerState {
            connections: Arc::new(ConnectionContext::new(
                config.connections.clone(),
                cluster.clone(),
                registry,
            )),
            authenticator,
            tasks: Mutex::default(),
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
            store,
            object_cache,
            config,
            runtime,
            cluster,
            request_handlers,
        }));
        Handlers {
            node: server.cluster.node.clone(),
            forwarded_clients: server.connections.get_forwarded_clients(),
            server: server.clone(),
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
        self.cluster.shut_down(|| self.cancel_tasks()).await
    }

    pub async fn get_status(&self) -> Result<ClusterStatus, ApiError> {
        self.cluster.administration.get_status().await
    }

    pub async fn drain_server(&self, name: &str) -> Result<DrainReport, ApiError> {
        self.cluster.administration.drain_server(name).await
    }

    pub async fn get_settings(&self) -> Result<ClusterSettings, ApiError> {
        self.cluster.settings.get_settings().await
    }

    pub async fn update_settings(
        &self,
        request_id: RequestId,
        request: UpdateSettingsRequest,
    ) -> Result<ClusterSettings, ApiError> {
        self.cluster.settings.update_settings(request_id, request).await
    }

    pub async fn move_volume(
        &self,
        request_id: RequestId,
        name: &str,
        request: MoveVolumeRequest,
    ) -> Result<MoveVolumeResponse, ApiError> {
        self.cluster
            .administration
            .move_volume(&self.creator, self, request_id, name, request)
            .await
    }

    pub async fn detach_volume(
        &self,
        request_id: RequestId,
        name: &str,
        request: DetachVolumeRequest,
    ) -> Result<(), ApiError> {
        self.cluster
            .administration
            .detach_volume(&self.creator, self, request_id, name, request)
            .await
    }

    fn cancel_tasks(&self) {
        let tasks = std::mem::take(&mut *self.tasks.lock());
        drop(tasks);
    }

    fn spawn_tasks(&self, listener: Arc<dyn Listener>) {
        let (runtime, server) = (&self.cluster.node.runtime, self.clone());
        let acceptor = ConnectionAcceptor::new(self.connections.clone(), self.clone());
        let mut tasks = vec![runtime.spawn(acceptor.accept_connections(listener))];
        tasks.extend(self.cluster.spawn_tasks());
        tasks.push(runtime.spawn_background(self.clone().run_maintenance()));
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
        },
        identity_timeout: config.connections.handshake_timeout,
        engine: config.engine.clone(),
        object_cache: config.object_cache.clone(),
        cluster: config.cluster.clone(),
    }
}
