//! Production servers on simulated hosts, around one monitored store.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_api::ApiError;
use snapdisk_emulator::{FaultConfig, FaultyStore};
use snapdisk_format::LogId;
use snapdisk_format::ReplicaId;
use snapdisk_runtime::Runtime;
use snapdisk_server::{Environment, Server, ServerConfig};
use snapdisk_sim_runtime::{
    DiskFaults, NetworkConfig, Process, Random, SimulatedDisk, SimulatedDurableFile,
    SimulatedNetwork, Simulation,
};

use crate::copy_knowledge::CopyKnowledge;
use crate::disruptions::Disruptions;
use crate::server_settings::vary_settings;
use crate::store::{
    BackupBucket, DamagingStore, MonitoredStore, TriggeringStore, VirtualShards, WrongBodyStore,
};

/// The host of all plain clients.
pub const CLIENT_HOST: &str = "client";
/// A fifth server shares the domain of the first.
const FAILURE_DOMAIN_COUNT: usize = 4;
const INITIAL_CALL_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CALL_TIMEOUT: Duration = Duration::from_secs(64);
const CALL_RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
pub struct ClusterConfig {
    pub server_count: usize,
    /// Each server gets its own name and address.
    pub server: ServerConfig,
    /// A server restarts with other settings.
    pub has_varied_settings: bool,
    pub has_disks: bool,
    /// Zero if the servers have no replica disks.
    pub replica_disk_bytes: u64,
    /// Of a replica disk without a fault.
    pub max_fsync_latency: Duration,
    /// Each process's clock is fast or slow by this much.
    pub max_clock_drift_ppm: u64,
    pub network: NetworkConfig,
    /// The store's behaviour while no fault is injected.
    pub store: FaultConfig,
    pub list_page_size: usize,
    pub shard_count: usize,
}

impl Default for ClusterConfig {
    /// Three servers with the production settings.
    fn default() -> Self {
        Self {
            server_count: 3,
            server: ServerConfig::new("", ""),
            has_varied_settings: false,
            has_disks: false,
            replica_disk_bytes: 0,
            max_fsync_latency: Duration::from_millis(1),
            max_clock_drift_ppm: 0,
            network: NetworkConfig::default(),
            store: FaultConfig::with_latency(Duration::from_millis(50)),
            list_page_size: 1000,
            shard_count: 1,
        }
    }
}

pub struct Cluster {
    pub copy_knowledge: Mutex<CopyKnowledge>,
    pub simulation: Simulation,
    /// The runtime of the clients and the fault injector, which never fail.
    pub runtime: Runtime,
    pub random: Random,
    pub config: ClusterConfig,
    pub network: SimulatedNetwork,
    pub store: Arc<MonitoredStore>,
    pub damage: Arc<DamagingStore>,
    pub backup_bucket: Arc<BackupBucket>,
    pub wrong_bodies: Arc<WrongBodyStore>,
    pub nodes: Vec<Arc<Node>>,
    /// The periods in which the network holds back bytes of the plain clients.
    pub client_partitions: Disruptions,
    /// The nodes whose replica disks the fault injector has wiped, rolled back or corrupted.
    pub damaged_replica_disks: Mutex<BTreeSet<String>>,
    /// The hosts that have a running process, and that of the plain clients.
    hosts: Mutex<BTreeSet<String>>,
    /// The replicas whose servers have crashed, and may have lost their disks.
    crashed_replicas: Mutex<BTreeSet<ReplicaId>>,
}

/// A host that runs one server at a time.
pub struct Node {
    /// Names the host and its server.
    pub name: String,
    pub address: String,
    failure_domain: String,
    /// This host's path to the store.
    pub store: Arc<FaultyStore>,
    pub shards: Arc<VirtualShards>,
    pub triggers: Arc<TriggeringStore>,
    pub disk: Arc<SimulatedDisk>,
    pub replica_file: Arc<SimulatedDurableFile>,
    process: Mutex<Option<Process>>,
    server: Mutex<Option<Server>>,
    /// True from the start of a process until its `server` is present, or the process crashes.
    is_starting: Mutex<bool>,
    lease_duration: Mutex<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashKind {
    /// The kernel closes the process's sockets.
    Kill,
    /// Peers get no notice.
    PowerLoss,
}

/// The result of an API call that was repeated until it got a definite answer.
pub struct CallOutcome<T> {
    pub result: Result<T, ApiError>,
    /// An earlier attempt may still be running.
    pub was_repeated: bool,
}

impl Node {
    pub fn get_process(&self) -> Process {
        self.process.lock().clone().expect("the cluster starts every node")
    }

    /// Reports whether this host runs a later process than the one that owned `log`.
    pub fn has_restarted_since(&self, log: LogId) -> bool {
        let current_log = self.server.lock().as_ref().map(|it| it.get_statistics().engine.log);
        current_log.map_or(*self.is_starting.lock(), |current_log| current_log != log)
    }

    /// Ignores a lease that may have begun before a stop of the clock, since no taker can await it.
    fn is_lease_held(&self, log: LogId) -> bool {
        let statistics = self.server.lock().as_ref().map(|server| server.get_statistics().engine);
        statistics.is_some_and(|engine| engine.log == log && engine.has_lease)
            && (self.get_process().get_time_since_clock_stop())
                .is_none_or(|duration| duration >= *self.lease_duration.lock())
    }

    /// Makes one call in the server's process. Returns `None` if the server is down or crashes.
    pub async fn call_server<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        call: impl FnOnce(Server) -> F,
    ) -> Option<T> {
        self.start_call(call)?.await
    }

    /// Like [`Node::call_server`], but starts at once, and continues if the result is dropped.
    pub fn start_call<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        call: impl FnOnce(Server) -> F,
    ) -> Option<impl Future<Output = Option<T>>> {
        let server = self.server.lock().clone()?;
        Some(self.get_process().run_task(call(server)))
    }
}

impl Cluster {
    /// Returns once every server has started.
    pub async fn start(simulation: &Simulation, config: ClusterConfig) -> Arc<Self> {
        let runtime = simulation.get_runtime();
        let store = MonitoredStore::new(simulation, config.list_page_size).await;
        let damage = DamagingStore::new(store.clone());
        let wrong_bodies = WrongBodyStore::new(damage.clone());
        let create_node = |index| {
            let triggers = TriggeringStore::new(wrong_bodies.clone());
            let faulty = FaultyStore::new(runtime.clone(), triggers.clone(), config.store.clone());
            let store = Arc::new(faulty);
            Arc::new(Node {
                name: format!("server-{index}"),
                address: format!("server-{index}:10809"),
                failure_domain: format!("domain-{}", index % FAILURE_DOMAIN_COUNT),
                shards: VirtualShards::new(store.clone(), damage.clone(), config.shard_count),
                store,
                triggers,
                disk: SimulatedDisk::new(simulation),
                replica_file: SimulatedDurableFile::new(simulation, config.replica_disk_bytes),
                process: Mutex::default(),
                server: Mutex::default(),
                is_starting: Mutex::default(),
                lease_duration: Mutex::default(),
            })
        };
        let cluster = Arc::new(Self {
            simulation: simulation.clone(),
            random: simulation.create_random(),
            network: SimulatedNetwork::new(simulation, config.network.clone()),
            nodes: (0..config.server_count).map(create_node).collect(),
            client_partitions: Disruptions::default(),
            backup_bucket: BackupBucket::new(&runtime, &config.store),
            hosts: Mutex::new([CLIENT_HOST.to_owned()].into()),
            crashed_replicas: Mutex::default(),
            copy_knowledge: Mutex::default(),
            damaged_replica_disks: Mutex::default(),
            runtime,
            store,
            damage,
            wrong_bodies,
            config,
        });
        let nodes: Vec<_> = cluster.nodes.iter().map(Arc::downgrade).collect();
        let probed_nodes = nodes.clone();
        cluster.store.set_clock_probe(Box::new(move |name| {
            let node = probed_nodes.iter().filter_map(Weak::upgrade).find(|it| it.name == name)?;
            Some(node.get_process().get_running_time())
        }));
        let set_nodes = nodes.clone();
        cluster.store.set_peer_set_probe(Box::new(move |set| {
            let find_server = |name: &str| {
                let node = set_nodes.iter().filter_map(Weak::upgrade).find(|it| it.name == name)?;
                node.server.lock().clone()
            };
            let (log, owner) = (set.owner.server.log, find_server(&set.owner.server.name)?);
            Some(owner.get_statistics().engine).filter(|it| it.log == log && it.has_lease)?;
            let peers = set.peers.iter();
            peers.map(|peer| find_server(&peer.server.name)?.find_peer_stream_id(log)).collect()
        }));
        cluster.store.set_lease_probe(Box::new(move |log| {
            nodes.iter().filter_map(Weak::upgrade).any(|node| node.is_lease_held(log))
        }));
        cluster.store.set_cluster_schedule(cluster.config.server.maintenance.schedule);
        cluster.nodes.iter().for_each(|node| cluster.heal_replica_disk(node));
        let starts = cluster.nodes.iter().map(|node| cluster.start_server(node));
        futures::future::join_all(starts).await;
        cluster
    }

    pub fn has_replica_disks(&self) -> bool {
        self.config.replica_disk_bytes > 0
    }

    pub fn heal_replica_disk(&self, node: &Node) {
        let max_latency = self.config.max_fsync_latency;
        node.replica_file.set_faults(DiskFaults { max_latency, ..DiskFaults::default() });
    }

    pub fn list_hosts(&self) -> Vec<String> {
        self.hosts.lock().iter().cloned().collect()
    }

    pub fn start_process(&self, host: &str) -> Process {
        self.hosts.lock().insert(host.to_owned());
        let max_drift_ppm = self.config.max_clock_drift_ppm as i64;
        let drift_ppm = self.random.pick_item(&[-max_drift_ppm, max_drift_ppm]);
        self.simulation.start_process(host, drift_ppm)
    }

    pub fn crash_process(&self, host: &str, process: &Process, kind: CrashKind) {
        if kind == CrashKind::PowerLoss {
            self.network.discard_sockets(host);
        }
        self.hosts.lock().remove(host);
        process.crash();
        self.network.close_sockets(host);
    }

    /// Starts a process at once. The future completes when its server is up or has crashed.
    pub fn start_server(&self, node: &Arc<Node>) -> impl Future<Output = Option<()>> + use<> {
        let process = self.start_process(&node.name);
        let mut config = self.config.server.clone();
        if self.config.has_varied_settings && node.process.lock().is_some() {
            vary_settings(&self.random, &mut config);
        }
        config.name = node.name.clone();
        config.nbd_address = node.address.clone();
        config.cluster.failure_domain = Some(node.failure_domain.clone());
        let environment = Environment {
            backup_connector: Some(self.backup_bucket.clone()),
            runtime: process.get_runtime(),
            backend: node.shards.clone(),
            network: self.network.get_host_network(&node.name),
            listener: self.network.listen(&node.name, &node.address),
            authenticator: None,
            replica_file: self.has_replica_disks().then(|| node.replica_file.clone() as _),
            disk: self.config.has_disks.then(|| node.disk.clone() as _),
        };
        *node.process.lock() = Some(process.clone());
        *node.is_starting.lock() = true;
        *node.lease_duration.lock() = config.engine.lease_duration;
        let (node, copy_knowledge) = (node.clone(), self.copy_knowledge.lock().clone());
        process.run_task(async move {
            let server = copy_knowledge.start_server(config, environment).await;
            let server =
                server.unwrap_or_else(|error| panic!("{} cannot start: {error}", node.name));
            *node.server.lock() = Some(server);
            *node.is_starting.lock() = false;
        })
    }

    pub fn crash_server(&self, node: &Node, kind: CrashKind) {
        self.crash_process(&node.name, &node.get_process(), kind);
        let server = node.server.lock().take();
        drop(server);
        *node.is_starting.lock() = false;
        if kind == CrashKind::PowerLoss {
            node.replica_file.lose_power();
        }
        let members = self.store.list_replica_members().into_iter();
        let own_members = members.filter(|member| member.server.name == node.name);
        self.crashed_replicas.lock().extend(own_members.map(|member| member.replica));
    }

    /// Reports whether an open log still names a replica from before its server's last crash.
    pub fn has_crashed_replica(&self) -> bool {
        let (members, crashed) = (self.store.list_replica_members(), self.crashed_replicas.lock());
        members.iter().any(|member| crashed.contains(&member.replica))
    }

    /// Resets the connections between `host` and `node`, and refuses new ones to `node`.
    pub fn refuse_connections(&self, host: &str, node: &Node) {
        self.network.set_redirect(host, &node.address, Some(String::new()));
        self.network.reset_connections(host, &node.name);
    }

    pub fn allow_connections(&self, host: &str, node: &Node) {
        self.network.set_redirect(host, &node.address, None);
    }

    pub fn pick_node(&self) -> Arc<Node> {
        self.random.pick_item(&self.nodes)
    }

    /// Returns the node whose server the stored manifest of `volume_name` names as the owner.
    pub fn find_owner(&self, volume_name: &str) -> Option<Arc<Node>> {
        let owner = self.store.find_manifest(volume_name)?.owner?;
        self.nodes.iter().find(|node| node.name == owner.name).cloned()
    }

    /// Repeats `call` on random servers, as the API client does, until one answers definitely.
    pub async fn call_api<T: Send + 'static, F>(&self, call: impl Fn(Server) -> F) -> CallOutcome<T>
    where
        F: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        self.call_api_with_timeouts(INITIAL_CALL_TIMEOUT..=MAX_CALL_TIMEOUT, call).await
    }

    /// The timeout of an attempt doubles from the start of `timeouts` to its end.
    pub async fn call_api_with_timeouts<T: Send + 'static, F>(
        &self,
        timeouts: RangeInclusive<Duration>,
        call: impl Fn(Server) -> F,
    ) -> CallOutcome<T>
    where
        F: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        let (mut timeout, max_timeout) = timeouts.into_inner();
        let mut was_repeated = false;
        loop {
            let node = self.pick_node();
            if node.server.lock().is_some() {
                match self.runtime.timeout(timeout, node.call_server(&call)).await {
                    Ok(Some(result)) if !result.as_ref().is_err_and(ApiError::is_retryable) => {
                        return CallOutcome { result, was_repeated };
                    }
                    Ok(Some(Err(error))) => tracing::debug!(%error, "an API call is repeated"),
                    Ok(_) => {}
                    Err(_) => timeout = (timeout * 2).min(max_timeout),
                }
                was_repeated = true;
            }
            self.runtime.sleep(CALL_RETRY_DELAY).await;
        }
    }
}
