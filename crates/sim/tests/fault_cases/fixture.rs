//! A cluster with one volume, and the steps that the scenarios share.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_api::{
    ApiError, CreateSnapshotRequest, CreateVolumeRequest, ForkVolumeRequest, GcReport, GcRequest,
    MoveVolumeRequest, RequestId,
};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_format::manifest::Manifest;
use snapdisk_nbd::{Client, HandshakeError};
use snapdisk_sim::cluster::{CLIENT_HOST, Cluster, ClusterConfig, CrashKind, Node};
use snapdisk_sim_runtime::{DiskImage, Process, Simulation};
use snapdisk_workload::{
    CacheMode, CheckedClient, Checker, Pattern, Session, SnapshotKey, VolumeKey,
};

pub const VOLUME: &str = "volume";
pub const BLOCK_BYTES: u32 = 4096;
pub const VOLUME_BYTES: u32 = 64 * BLOCK_BYTES;
pub const SECOND: Duration = Duration::from_secs(1);
const SEED_COUNT: u64 = 5;
const SCENARIO_TIMEOUT: Duration = Duration::from_secs(3600);

pub struct Fixture {
    pub cluster: Arc<Cluster>,
    pub checker: Checker,
    pub volume: VolumeKey,
}

pub struct Attachment {
    pub host: String,
    pub process: Process,
    pub gateway: NbdGateway,
    pub client: CheckedClient,
}

/// Returns a configuration in which every read is one GET, and a held request stays the only one.
pub fn create_uncached_config() -> ClusterConfig {
    let mut config = ClusterConfig::default();
    config.server.object_cache.memory_cache_bytes = 0;
    config.server.store.is_hedging_enabled = false;
    config.server.store.request_timeout = SCENARIO_TIMEOUT;
    config.server.maintenance.compaction.min_reclaimed_bytes = 0;
    config
}

/// Runs `scenario` with several task orders.
pub fn run_scenario(config: &ClusterConfig, scenario: impl AsyncFn(&Fixture)) {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(&simulation, config.clone()).await;
            let checker = Checker::new(seed, Pattern::HalfCompressible);
            checker.set_loss_allowed(true);
            let creation = cluster.call_api(async |server| {
                let request = CreateVolumeRequest {
                    name: VOLUME.into(),
                    size_bytes: VOLUME_BYTES.into(),
                    ..Default::default()
                };
                server.volumes.create_volume(RequestId(0), request).await
            });
            creation.await.result.unwrap();
            let fixture = Fixture { cluster, volume: checker.create_volume(), checker };
            // Each server learns of the others.
            fixture.sleep(config.server.cluster.member_refresh_interval * 2).await;
            simulation.get_runtime().timeout(SCENARIO_TIMEOUT, scenario(&fixture)).await.unwrap();
            assert_eq!(fixture.checker.get_violation(), None);
        });
    }
}

impl Fixture {
    pub fn get_node(&self, index: usize) -> &Arc<Node> {
        &self.cluster.nodes[index]
    }

    pub fn get_manifest(&self) -> Manifest {
        self.cluster.store.find_manifest(VOLUME).unwrap()
    }

    pub fn get_owner(&self) -> Arc<Node> {
        self.cluster.find_owner(VOLUME).unwrap()
    }

    pub fn get_other_node(&self, excluded: &Node) -> Arc<Node> {
        self.cluster.nodes.iter().find(|node| node.name != excluded.name).unwrap().clone()
    }

    pub fn get_event_count(&self, name: &str) -> u64 {
        self.cluster.simulation.get_event_count(name)
    }

    pub async fn sleep(&self, duration: Duration) {
        self.cluster.runtime.sleep(duration).await;
    }

    pub async fn open_export(
        &self,
        host: &str,
        address: &str,
        export_name: &str,
        session: Session,
    ) -> Result<CheckedClient, HandshakeError> {
        let connection = self.cluster.network.get_host_network(host).connect(address).await?;
        let client = Client::connect(&self.cluster.runtime, connection, export_name).await?;
        Ok(CheckedClient::new(client, self.checker.clone(), session))
    }

    pub async fn connect_write_through(
        &self,
        node: &Node,
        name: &str,
        key: VolumeKey,
    ) -> CheckedClient {
        let session = self.checker.open_session(key, 0, CacheMode::WriteThrough);
        self.open_export(CLIENT_HOST, &node.address, name, session).await.unwrap()
    }

    /// Connects with the volume's current token. The first connection makes `node` the owner.
    pub async fn connect_write_back(&self, node: &Node) -> CheckedClient {
        let export_name = format!("{VOLUME}+{}", self.get_manifest().token);
        let session =
            self.checker.open_session(self.volume, 0, CacheMode::WriteBack(export_name.clone()));
        self.open_export(CLIENT_HOST, &node.address, &export_name, session).await.unwrap()
    }

    pub async fn connect_snapshot(
        &self,
        node: &Node,
        name: &str,
        key: SnapshotKey,
    ) -> CheckedClient {
        let (export_name, session) = (format!("{VOLUME}@{name}"), self.checker.open_snapshot(key));
        self.open_export(CLIENT_HOST, &node.address, &export_name, session).await.unwrap()
    }

    pub async fn attach_gateway(
        &self,
        name: &str,
        key: VolumeKey,
        configure: impl FnOnce(&mut GatewayConfig),
    ) -> Attachment {
        let host = format!("gateway-{}", self.cluster.random.draw_u64());
        let addresses = self.cluster.nodes.iter().map(|node| node.address.clone()).collect();
        let mut config = GatewayConfig::new(name, addresses, &host);
        configure(&mut config);
        let process = self.cluster.start_process(&host);
        let network = self.cluster.network.get_host_network(&host);
        let attach = process.run_task(NbdGateway::attach(process.get_runtime(), network, config));
        let gateway = attach.await.unwrap().unwrap();
        let (listener, serving_gateway) =
            (self.cluster.network.listen(&host, &host), gateway.clone());
        drop(process.run_task(async move { serving_gateway.serve(&*listener).await }));
        let session = self.checker.open_session(key, 0, CacheMode::WriteBack(host.clone()));
        let client = self.open_export(&host, &host, &gateway.get_export_name(), session).await;
        Attachment { client: client.unwrap(), host, process, gateway }
    }

    fn create_request_id(&self) -> RequestId {
        RequestId(self.cluster.random.draw_u64())
    }

    pub async fn create_snapshot(&self, node: &Node, name: &'static str) -> SnapshotKey {
        let (id, key) = (self.create_request_id(), self.checker.begin_snapshot(self.volume));
        let call = node.call_server(async move |server| {
            server
                .volumes
                .create_snapshot(id, VOLUME, CreateSnapshotRequest { name: name.into() })
                .await
        });
        call.await.unwrap().unwrap();
        self.checker.finish_snapshot(key);
        key
    }

    pub async fn delete_snapshot(&self, node: &Node, name: &'static str) {
        let id = self.create_request_id();
        let call = node.call_server(async move |server| {
            server.volumes.delete_snapshot(id, VOLUME, name).await
        });
        call.await.unwrap().unwrap();
    }

    pub async fn fork_snapshot(
        &self,
        snapshot: &'static str,
        key: SnapshotKey,
        name: &'static str,
    ) -> VolumeKey {
        let id = self.create_request_id();
        let call = self.cluster.call_api(|server| async move {
            let request = ForkVolumeRequest {
                name: name.into(),
                snapshot: Some(snapshot.into()),
                ..Default::default()
            };
            server.volumes.fork_volume(id, VOLUME, request).await
        });
        call.await.result.unwrap();
        self.checker.fork_volume(key)
    }

    pub async fn move_volume(&self, target: &Node) {
        let (id, to) = (self.create_request_id(), Some(target.name.clone()));
        let call = target.call_server(async move |server| {
            server.volumes.move_volume(id, VOLUME, MoveVolumeRequest { to }).await
        });
        call.await.unwrap().unwrap();
    }

    /// Compacts and collects one volume, on `node`.
    pub async fn collect_volume(&self, node: &Node, name: &str) -> Result<GcReport, ApiError> {
        let request = GcRequest { volume: Some(name.into()), dry_run: false };
        node.call_server(async |server| server.jobs.run_gc(request, &|_| ()).await).await.unwrap()
    }

    /// Saves the volume's writes in its own segments, and leaves no snapshot.
    pub async fn write_checkpoint(&self, node: &Node) {
        self.create_snapshot(node, "temporary").await;
        self.delete_snapshot(node, "temporary").await;
    }

    /// Leaves a segment that is mostly dead, so that a collection compacts and deletes it.
    pub async fn write_sparse_segment(&self, node: &Node, client: &CheckedClient) {
        for length in [VOLUME_BYTES, VOLUME_BYTES - 4 * BLOCK_BYTES] {
            client.write(0, length, true).await.unwrap();
            self.write_checkpoint(node).await;
        }
    }

    pub async fn restart_all_servers(&self) {
        for node in &self.cluster.nodes {
            self.cluster.crash_server(node, CrashKind::Kill);
            node.disk.set_image(DiskImage::default());
        }
        let starts = self.cluster.nodes.iter().map(|node| self.cluster.start_server(node));
        futures::future::join_all(starts).await;
    }

    /// Reads the whole volume, before and after a restart of every server with a wiped disk.
    pub async fn verify_volume(&self) {
        for _ in 0..2 {
            let client = self.connect_write_through(self.get_node(1), VOLUME, self.volume).await;
            client.read(0, VOLUME_BYTES).await.unwrap();
            self.restart_all_servers().await;
        }
    }
}

impl Attachment {
    pub async fn detach(self) {
        let gateway = self.gateway;
        self.process.run_task(async move { gateway.detach().await }).await.unwrap().unwrap();
    }
}
