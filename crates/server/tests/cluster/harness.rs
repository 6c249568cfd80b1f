//! Simulated servers with the default configuration, on a store with a latency of 50 ms.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use send_wrapper::SendWrapper;
use snapdisk_api::{MoveVolumeRequest, RequestId};
use snapdisk_catalog::{CreationConfig, Creator, find_volume};
use snapdisk_emulator::{FaultConfig, FaultyStore, MemoryStore};
use snapdisk_format::manifest::Manifest;
use snapdisk_nbd::{Client, ClientHandshake, ClientTransmission, HandshakeError};
use snapdisk_runtime::{Runtime, Task};
use snapdisk_server::{Environment, Server, ServerConfig};
use snapdisk_sim_runtime::{
    NetworkConfig, Process, SimulatedDurableFile, SimulatedNetwork, Simulation,
};
use snapdisk_store::{
    CountingStore, Operation, Shard, Store, StoreBackend, StoreConfig, open_backend,
};
pub use snapdisk_volume::ConfirmationMode;

use crate::backups::BackupBucket;

pub const BLOCK_BYTES: u32 = 4096;
pub const VOLUME_BYTES: u64 = 1 << 30;
/// A commit of this size exceeds the default `large_commit_bytes`, so it needs a segment.
pub const SEGMENT_COMMIT_BYTES: usize = 6 << 20;
const STORE_LATENCY: Duration = Duration::from_millis(50);
/// A confirmation by the store starts within 20 ms. It is also the fallback for a silent peer.
pub const STORE_CONFIRMATION_TIME: Duration =
    STORE_LATENCY.saturating_add(Duration::from_millis(20));
const SEED_COUNT: u64 = 4;

pub struct Node {
    pub name: String,
    pub process: Process,
    pub server: Server,
    pub requests: Arc<CountingStore>,
    pub faults: Arc<FaultyStore>,
}

pub struct Cluster {
    pub simulation: Simulation,
    pub runtime: Runtime,
    pub network: SimulatedNetwork,
    pub nodes: Vec<Node>,
    pub objects: Arc<MemoryStore>,
    /// Empty unless the cluster is sharded. Then they replace `objects` and the nodes' own faults.
    pub shards: Vec<Arc<FaultyStore>>,
    pub store: Store,
    pub backup_bucket: Arc<BackupBucket>,
    configure: fn(&mut ServerConfig),
    confirmation: ConfirmationMode,
    /// Applies to the servers that start from now on.
    pub wall_clock_error_seconds: i64,
    /// Ends the names and addresses of the servers that start from now on. They keep their directories.
    pub name_suffix: &'static str,
    /// Of the servers that have a failure domain, by index. They survive restarts.
    replica_files: Mutex<BTreeMap<usize, Arc<SimulatedDurableFile>>>,
}

/// Runs `scenario` with several seeds.
pub fn run_cluster(server_count: usize, scenario: impl AsyncFn(&mut Cluster)) {
    run_configured_cluster(server_count, |_| {}, scenario);
}

pub fn run_configured_cluster(
    server_count: usize,
    configure: fn(&mut ServerConfig),
    scenario: impl AsyncFn(&mut Cluster),
) {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        run_seed(seed, server_count, 0, configure, &scenario);
    }
}

/// Runs `scenario` in both confirmation modes. See [`Cluster::get_confirmation_time`].
pub fn run_in_both_confirmation_modes(
    server_count: usize,
    configure: fn(&mut ServerConfig),
    scenario: impl AsyncFn(&mut Cluster),
) {
    for confirmation in [ConfirmationMode::Peers, ConfirmationMode::Store] {
        for seed in 0..SEED_COUNT {
            println!("seed {seed}, confirmation {confirmation:?}");
            run_seed_in_confirmation_mode(
                seed,
                server_count,
                0,
                confirmation,
                configure,
                &scenario,
            );
        }
    }
}

pub fn run_seed(
    seed: u64,
    server_count: usize,
    shard_count: usize,
    configure: fn(&mut ServerConfig),
    scenario: impl AsyncFn(&mut Cluster),
) {
    run_seed_in_confirmation_mode(
        seed,
        server_count,
        shard_count,
        ConfirmationMode::Peers,
        configure,
        scenario,
    );
}

pub fn run_seed_in_confirmation_mode(
    seed: u64,
    server_count: usize,
    shard_count: usize,
    confirmation: ConfirmationMode,
    configure: fn(&mut ServerConfig),
    scenario: impl AsyncFn(&mut Cluster),
) {
    let timeout = Duration::from_secs(900);
    run_seed_with_timeout(
        seed,
        server_count,
        shard_count,
        confirmation,
        timeout,
        configure,
        scenario,
    );
}

/// Runs `scenario` on one server, for up to three hours of virtual time.
pub fn run_long_scenario(configure: fn(&mut ServerConfig), scenario: impl AsyncFn(&mut Cluster)) {
    let timeout = Duration::from_secs(3 * 3600);
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        run_seed_with_timeout(seed, 1, 0, ConfirmationMode::Peers, timeout, configure, &scenario);
    }
}

fn run_seed_with_timeout(
    seed: u64,
    server_count: usize,
    shard_count: usize,
    confirmation: ConfirmationMode,
    timeout: Duration,
    configure: fn(&mut ServerConfig),
    scenario: impl AsyncFn(&mut Cluster),
) {
    Simulation::run(seed, async |simulation| {
        let runtime = simulation.get_runtime();
        let objects = Arc::new(MemoryStore::new());
        let create_shard = |_| {
            let faults = FaultConfig::with_latency(STORE_LATENCY);
            Arc::new(FaultyStore::new(runtime.clone(), Arc::new(MemoryStore::new()), faults))
        };
        let shards: Vec<_> = (0..shard_count).map(create_shard).collect();
        let backend = open_shards(&runtime, &shards).await.unwrap_or(objects.clone());
        let mut cluster = Cluster {
            network: SimulatedNetwork::new(&simulation, NetworkConfig::default()),
            store: Store::new(runtime.clone(), backend, StoreConfig::default()),
            nodes: Vec::new(),
            backup_bucket: BackupBucket::new(&runtime),
            runtime: runtime.clone(),
            simulation,
            objects,
            shards,
            configure,
            confirmation,
            wall_clock_error_seconds: 0,
            name_suffix: "",
            replica_files: Mutex::default(),
        };
        cluster.nodes = join_all((0..server_count).map(|index| cluster.start_node(index))).await;
        cluster.sleep(3.0).await;
        runtime.timeout(timeout, scenario(&mut cluster)).await.unwrap();
    });
}

async fn open_shards(
    runtime: &Runtime,
    shards: &[Arc<FaultyStore>],
) -> Option<Arc<dyn StoreBackend>> {
    if shards.is_empty() {
        return None;
    }
    let shards = shards.iter().map(|shard| Shard { name: String::new(), backend: shard.clone() });
    Some(open_backend(runtime, shards.collect(), None).await.unwrap())
}

pub fn create_block(value: u64) -> Bytes {
    value.to_le_bytes().repeat(BLOCK_BYTES as usize / 8).into()
}

/// Requires that `block` has `expected_value`. Only `stale_value` causes the panic `symptom`, so an
/// expected failure does not match other wrong bytes.
#[track_caller]
pub fn expect_fresh_block(block: &[u8], expected_value: u64, stale_value: u64, symptom: &str) {
    assert!(block != create_block(stale_value), "{symptom}");
    assert!(block == create_block(expected_value), "the block starts with {:?}", &block[..8]);
}

/// Requires success. Only a closed connection causes the panic `symptom`, and no error reply.
#[track_caller]
pub fn expect_open_connection<T>(result: Result<T, snapdisk_nbd::ClientError>, symptom: &str) {
    assert!(!matches!(result, Err(snapdisk_nbd::ClientError::Disconnected(_))), "{symptom}");
    result.unwrap();
}

pub fn get_write_back_name(manifest: &Manifest) -> String {
    format!("{}+{}", manifest.name, manifest.token)
}

impl Node {
    pub fn set_store_faults(&self, faults: FaultConfig) {
        self.faults.set_config(FaultConfig { latency: STORE_LATENCY, ..faults });
    }

    pub fn set_store_latency(&self, latency: Duration) {
        self.faults.set_config(FaultConfig::with_latency(latency));
    }

    /// Runs an administration call in the server's process.
    ///
    /// The simulation has one thread. A `Send` bound on `F` would make the compiler traverse the
    /// server's futures again for each call site, which takes minutes in total.
    pub async fn call<T: Send + 'static, F: Future<Output = T> + 'static>(
        &self,
        call: impl FnOnce(Server) -> F,
    ) -> T {
        let future = SendWrapper::new(call(self.server.clone()).boxed_local());
        self.process.run_task(future).await.unwrap()
    }

    /// Returns the number of store requests since the process started.
    pub fn count_requests(&self) -> u64 {
        Operation::ALL.iter().map(|&it| self.requests.get_counts(it).request_count).sum()
    }

    pub fn get_volume_count(&self) -> usize {
        self.server.get_statistics().volume_count
    }
}

impl Cluster {
    /// Returns the longest wait for `count` successive confirmations by the store, each of which
    /// starts within 20 ms. Zero if peers confirm.
    pub fn get_confirmation_time(&self, count: u32) -> Duration {
        STORE_CONFIRMATION_TIME * count * u32::from(self.confirmation == ConfirmationMode::Store)
    }

    pub async fn start_node(&self, index: usize) -> Node {
        self.try_start_node(index).await.unwrap()
    }

    /// Returns the message of a server that refuses to start.
    pub async fn try_start_node(&self, index: usize) -> Result<Node, String> {
        let name = format!("server-{index}{}", self.name_suffix);
        let process = self.simulation.start_process(&format!("server-{index}"), 0);
        process.set_wall_clock_error(self.wall_clock_error_seconds);
        let fault_config = FaultConfig::with_latency(STORE_LATENCY);
        let faults =
            Arc::new(FaultyStore::new(self.runtime.clone(), self.objects.clone(), fault_config));
        let backend = open_shards(&self.runtime, &self.shards).await.unwrap_or(faults.clone());
        let requests = Arc::new(CountingStore::new(backend));
        let mut config = ServerConfig::new(&name, &name);
        config.cluster.rebalance_interval = None;
        config.engine.confirmation = self.confirmation;
        (self.configure)(&mut config);
        let environment = Environment {
            runtime: process.get_runtime(),
            backend: requests.clone(),
            network: self.network.get_host_network(&name),
            listener: self.network.listen(&name, &name),
            authenticator: None,
            replica_file: config
                .cluster
                .failure_domain
                .is_some()
                .then(|| self.get_replica_file(index) as _),
            disk: None,
            backup_connector: Some(self.backup_bucket.clone()),
        };
        let result = process.run_task(Server::start(config, environment)).await.unwrap();
        Ok(Node {
            name,
            process,
            server: result.map_err(|error| error.to_string())?,
            requests,
            faults,
        })
    }

    pub fn get_replica_file(&self, index: usize) -> Arc<SimulatedDurableFile> {
        let create_file = || SimulatedDurableFile::new(&self.simulation, 64 << 20);
        self.replica_files.lock().entry(index).or_insert_with(create_file).clone()
    }

    pub fn set_shard_faults(&self, faults: FaultConfig) {
        let faults = FaultConfig { latency: STORE_LATENCY, ..faults };
        self.shards.iter().for_each(|shard| shard.set_config(faults.clone()));
    }

    pub fn count_index_entries(&self) -> usize {
        self.objects.list_objects("index/").len()
    }

    pub fn kill_node(&self, index: usize) {
        self.nodes[index].process.crash();
        self.network.close_sockets(&self.nodes[index].name);
    }

    /// Leaves nothing for a warm-up or a peer's fetch to transfer from server `index`.
    pub async fn restart_with_empty_cache(&mut self, index: usize) {
        self.kill_node(index);
        self.nodes[index] = self.start_node(index).await;
    }

    /// Blocks or restores the traffic between two servers.
    pub fn set_link_blocked(&self, first: usize, second: usize, is_blocked: bool) {
        let [first, second] = [first, second].map(|index| &self.nodes[index].name);
        self.network.set_route_blocked(first, second, is_blocked);
        self.network.set_route_blocked(second, first, is_blocked);
    }

    pub async fn sleep(&self, seconds: f64) {
        self.runtime.sleep(Duration::from_secs_f64(seconds)).await;
    }

    pub async fn wait_until(&self, mut condition: impl AsyncFnMut() -> bool) {
        while !condition().await {
            self.sleep(0.01).await;
        }
    }

    pub fn get_event_count(&self, name: &str) -> u64 {
        self.simulation.get_event_counts().get(name).copied().unwrap_or(0)
    }

    pub async fn create_volume(&self, name: &str) -> Manifest {
        let creator =
            Creator::new(self.runtime.clone(), self.store.clone(), CreationConfig::default());
        creator
            .create_volume(RequestId(self.runtime.random_u64()), name, VOLUME_BYTES)
            .await
            .unwrap()
    }

    pub async fn read_manifest(&self, name: &str) -> Manifest {
        find_volume(&self.store, name).await.unwrap().value
    }

    pub async fn get_owner_name(&self, volume: &str) -> Option<String> {
        self.read_manifest(volume).await.owner.map(|owner| owner.name)
    }

    pub async fn move_volume(&self, volume: &str, caller: usize, target: usize) {
        let (volume, target) = (volume.to_owned(), self.nodes[target].name.clone());
        let request = MoveVolumeRequest { to: Some(target.clone()) };
        let id = RequestId(self.runtime.random_u64());
        let call =
            async move |server: Server| server.volumes.move_volume(id, &volume, request).await;
        assert_eq!(self.nodes[caller].call(call).await.unwrap().owner, target);
    }

    pub async fn open_export(
        &self,
        index: usize,
        export_name: &str,
    ) -> Result<ClientTransmission, HandshakeError> {
        let network = self.network.get_host_network("client");
        let mut handshake =
            ClientHandshake::start(network.connect(&self.nodes[index].name).await?).await?;
        handshake.negotiate_features(export_name).await?;
        handshake.open_export(export_name).await
    }

    pub async fn connect(&self, index: usize, export_name: &str) -> Client {
        Client::start(&self.runtime, self.open_export(index, export_name).await.unwrap())
    }

    /// Creates volumes `v0`, `v1`, ..., each with a write-back connection to server `index`.
    pub async fn connect_new_volumes(&self, index: usize, count: usize) -> Vec<Client> {
        let connect = async |number| {
            let manifest = self.create_volume(&format!("v{number}")).await;
            self.connect(index, &get_write_back_name(&manifest)).await
        };
        join_all((0..count).map(connect)).await
    }
}

/// Rewrites a few blocks at once, reads them back and sometimes flushes, until it is stopped or
/// disconnected. A wrong read panics.
pub struct Load {
    is_stopped: Arc<AtomicBool>,
    task: Task<LoadReport>,
}

#[derive(Debug)]
pub struct LoadReport {
    pub longest_stall: Duration,
    pub flushed_value: u64,
    pub is_disconnected: bool,
}

impl Load {
    pub const BLOCK_COUNT: u64 = 8;

    pub fn start(runtime: &Runtime, client: Client, first_block: u64) -> Self {
        let is_stopped = Arc::new(AtomicBool::new(false));
        let (task_runtime, should_stop) = (runtime.clone(), is_stopped.clone());
        let task = runtime.spawn(async move {
            let mut report = LoadReport {
                longest_stall: Duration::ZERO,
                flushed_value: 0,
                is_disconnected: false,
            };
            let offsets = (first_block..first_block + Self::BLOCK_COUNT).map(|block| block * 4096);
            for value in (1..).take_while(|_| !should_stop.load(Ordering::Relaxed)) {
                let start = task_runtime.now();
                let round = async {
                    // Both writes of a block are in flight at once, so their order must be kept.
                    let writes: Vec<_> = (offsets.clone())
                        .flat_map(|offset| {
                            [value - 1, value].map(|it| client.write(offset, create_block(it)))
                        })
                        .collect();
                    futures::future::try_join_all(writes).await?;
                    let reads = offsets.clone().map(|offset| client.read(offset, BLOCK_BYTES));
                    for data in futures::future::try_join_all(reads).await? {
                        assert!(data == create_block(value));
                    }
                    if value % 4 == 0 {
                        client.flush().await?;
                        report.flushed_value = value;
                    }
                    Ok::<_, snapdisk_nbd::ClientError>(())
                };
                if let Err(error) = round.await {
                    assert!(matches!(error, snapdisk_nbd::ClientError::Disconnected(_)), "{error}");
                    report.is_disconnected = true;
                    break;
                }
                report.longest_stall = report.longest_stall.max(task_runtime.now() - start);
                task_runtime.sleep(Duration::from_millis(10)).await;
            }
            report
        });
        Self { is_stopped, task }
    }

    pub async fn stop(self) -> LoadReport {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.task.await
    }

    /// Requires that the connection has survived.
    pub async fn finish(self) -> LoadReport {
        let report = self.stop().await;
        assert!(!report.is_disconnected && report.flushed_value > 0, "{report:?}");
        report
    }
}

/// Makes every batch above 1 MiB a segment.
pub fn disable_large_commits(config: &mut ServerConfig) {
    config.engine.large_commit_bytes = 0;
}
