//! Two gateways with the state of one attachment, during failovers and with a full state directory.

use futures::future::try_join_all;
use snapdisk_api::{CreateSnapshotRequest, RequestContext, RequestId};
use snapdisk_attach::{GatewayConfig, GatewayError, NbdGateway, StartMode};
use snapdisk_nbd::Client;
use snapdisk_server::{Server, ServerConfig};
use snapdisk_sim_runtime::Process;

use super::shared_memory::TestMemory;
use crate::harness::{
    BLOCK_BYTES, Cluster, create_block, expect_fresh_block, run_configured_cluster,
};

/// The size of the ring's header with the default write buffer. No write gets a record.
const FULL_MEMORY_BYTES: u64 = 4096;
const WRITE_BUFFER_BYTES: u32 = 192 << 20;

struct Host {
    name: &'static str,
    process: Process,
    gateway: NbdGateway,
    client: Client,
    memory: TestMemory,
}

impl Host {
    async fn attach_volume(cluster: &Cluster, memory: TestMemory) -> Self {
        Self::attach_with_write_buffer(cluster, memory, WRITE_BUFFER_BYTES).await
    }

    async fn attach_with_write_buffer(
        cluster: &Cluster,
        memory: TestMemory,
        write_buffer_bytes: u32,
    ) -> Self {
        cluster.create_volume("v0").await;
        cluster.move_volume("v0", 0, 0).await;
        let mode = StartMode::Resumable(Box::new(memory.clone()));
        Self::start_gateway(cluster, "original", mode, memory, write_buffer_bytes).await.unwrap()
    }

    /// Starts a gateway on the host `name`, with a copy of this host's state.
    async fn resume_copy(
        &self,
        cluster: &Cluster,
        name: &'static str,
    ) -> Result<Self, GatewayError> {
        let memory = self.memory.copy_content();
        let mode = StartMode::Resume(self.gateway.get_resume_state(), Box::new(memory.clone()));
        Self::start_gateway(cluster, name, mode, memory, WRITE_BUFFER_BYTES).await
    }

    async fn start_gateway(
        cluster: &Cluster,
        name: &'static str,
        mode: StartMode,
        memory: TestMemory,
        write_buffer_bytes: u32,
    ) -> Result<Self, GatewayError> {
        let process = cluster.simulation.start_process(name, 0);
        let servers = cluster.nodes.iter().map(|node| node.name.clone()).collect();
        let config =
            GatewayConfig { write_buffer_bytes, ..GatewayConfig::new("v0", servers, name) };
        let network = cluster.network.get_host_network(name);
        let start = NbdGateway::start(process.get_runtime(), network.clone(), config, mode);
        let gateway = process.run_task(start).await.unwrap()?;
        let (served, listener) = (gateway.clone(), cluster.network.listen(name, name));
        drop(process.run_task(async move { served.serve(&*listener).await }));
        let connection = network.connect(name).await.unwrap();
        let client = Client::connect(&cluster.runtime, connection, "v0").await.unwrap();
        Ok(Self { name, process, gateway, client, memory })
    }

    fn set_partitioned(&self, cluster: &Cluster, is_blocked: bool) {
        for node in &cluster.nodes {
            cluster.network.set_route_blocked(self.name, &node.name, is_blocked);
        }
    }

    async fn read_block(&self, index: u64) -> bytes::Bytes {
        self.client.read(index * u64::from(BLOCK_BYTES), BLOCK_BYTES).await.unwrap()
    }
}

fn disable_write_back(config: &mut ServerConfig) {
    config.engine.write_back_delay = std::time::Duration::from_secs(3600);
}

/// The original has saved value 1 in block 0, and has acknowledged value 2, which a failover loses.
/// Returns the paused original, and a clone without that write, which has ended the replay.
async fn finish_replay_with_lagging_clone(cluster: &Cluster) -> (Host, Host) {
    let original = Host::attach_volume(cluster, TestMemory::default()).await;
    original.client.write(0, create_block(1)).await.unwrap();
    original.client.flush().await.unwrap();
    let clone = original.resume_copy(cluster, "clone").await.unwrap();
    clone.process.pause();
    original.client.write(0, create_block(2)).await.unwrap();
    original.process.pause();
    cluster.kill_node(0);
    clone.process.resume();
    assert!(clone.read_block(0).await == create_block(1));
    (original, clone)
}

#[test]
fn original_replays_the_write_that_an_idle_clone_lacks() {
    run_configured_cluster(2, disable_write_back, async |cluster| {
        let (original, clone) = finish_replay_with_lagging_clone(cluster).await;
        let reader = cluster.connect(1, "v0").await;
        original.process.resume();
        assert!(original.read_block(0).await == create_block(2));
        original.client.flush().await.unwrap();
        assert!(reader.read(0, BLOCK_BYTES).await.unwrap() == create_block(2));
        clone.client.read(0, BLOCK_BYTES).await.unwrap_err();
        clone.client.flush().await.unwrap_err();
    });
}

#[test]
fn original_fails_once_a_lagging_clone_has_written_or_detached() {
    for is_detached in [false, true] {
        run_configured_cluster(2, disable_write_back, async |cluster| {
            let (original, clone) = finish_replay_with_lagging_clone(cluster).await;
            match is_detached {
                true => clone.gateway.detach().await.unwrap(),
                false => {
                    drop(clone.client.write(BLOCK_BYTES.into(), create_block(3)).await.unwrap())
                }
            }
            let requests = (original.client.flush(), original.client.read(0, BLOCK_BYTES));
            original.process.resume();
            requests.0.await.unwrap_err();
            requests.1.await.unwrap_err();
            original.gateway.detach().await.unwrap_err();
            if !is_detached {
                clone.client.flush().await.unwrap();
                assert!(clone.read_block(0).await == create_block(1));
                assert!(clone.read_block(1).await == create_block(3));
            }
        });
    }
}

/// A limit: until one of them writes, both copies send the same messages.
#[test]
#[should_panic(expected = "the detach of the clone has failed the original")]
fn original_outlasts_the_detach_of_an_identical_clone() {
    run_configured_cluster(2, disable_write_back, async |cluster| {
        let original = Host::attach_volume(cluster, TestMemory::default()).await;
        original.client.write(0, create_block(1)).await.unwrap();
        original.client.flush().await.unwrap();
        original.process.pause();
        original.resume_copy(cluster, "clone").await.unwrap().gateway.detach().await.unwrap();
        let read = original.client.read(0, BLOCK_BYTES);
        original.process.resume();
        assert!(read.await.is_ok(), "the detach of the clone has failed the original");
    });
}

#[test]
fn snapshot_in_a_failover_has_the_write_of_an_original_that_reconnects_before_its_clone() {
    run_configured_cluster(2, disable_write_back, async |cluster| {
        let original = Host::attach_volume(cluster, TestMemory::default()).await;
        original.client.write(0, create_block(1)).await.unwrap();
        original.client.flush().await.unwrap();
        let clone = original.resume_copy(cluster, "clone").await.unwrap();
        clone.process.pause();
        original.client.write(0, create_block(2)).await.unwrap();
        let started_at = cluster.runtime.now();
        cluster.kill_node(0);
        assert!(original.read_block(0).await == create_block(2));
        clone.process.resume();
        let age = cluster.runtime.now() - started_at;
        let create_snapshot = async move |server: Server| {
            let context = RequestContext { age, ..RequestId(1).into() };
            let request = CreateSnapshotRequest { name: "saved".into() };
            server.volumes.create_snapshot(context, "v0", request).await
        };
        cluster.nodes[1].call(create_snapshot).await.unwrap();
        let block = cluster.connect(1, "v0@saved").await.read(0, BLOCK_BYTES).await.unwrap();
        assert!(block == create_block(2));
    });
}

/// A limit: nothing durable distinguishes the clone from a sole gateway without unsaved writes.
#[test]
#[should_panic(expected = "the snapshot lacks a write that only the other copy retains")]
fn snapshot_in_a_failover_has_the_write_that_a_lagging_clone_lacks() {
    run_configured_cluster(2, disable_write_back, async |cluster| {
        let started_at = cluster.runtime.now();
        let _hosts = finish_replay_with_lagging_clone(cluster).await;
        let age = cluster.runtime.now() - started_at;
        let create_snapshot = async move |server: Server| {
            let context = RequestContext { age, ..RequestId(1).into() };
            let request = CreateSnapshotRequest { name: "saved".into() };
            server.volumes.create_snapshot(context, "v0", request).await
        };
        if cluster.nodes[1].call(create_snapshot).await.is_ok() {
            let block = cluster.connect(1, "v0@saved").await.read(0, BLOCK_BYTES).await.unwrap();
            let symptom = "the snapshot lacks a write that only the other copy retains";
            expect_fresh_block(&block, 2, 1, symptom);
        }
    });
}

#[test]
fn clone_with_unrecorded_writes_is_not_resumed_after_the_originals_write() {
    run_configured_cluster(1, disable_write_back, async |cluster| {
        let memory = TestMemory::with_max_bytes(FULL_MEMORY_BYTES);
        let original = Host::attach_volume(cluster, memory).await;
        let clone = original.resume_copy(cluster, "clone").await.unwrap();
        clone.set_partitioned(cluster, true);
        for index in 1..3 {
            drop(clone.client.write(index * u64::from(BLOCK_BYTES), create_block(2)));
        }
        original.client.write(0, create_block(1)).await.unwrap();
        clone.process.crash();
        let result = clone.resume_copy(cluster, "resumed-clone").await;
        assert_eq!(result.err(), Some(GatewayError::Diverged { applied: 1 }));
        original.client.write(0, create_block(3)).await.unwrap();
        original.gateway.detach().await.unwrap();
    });
}

/// The writes outnumber the ring's hash slots, and the kills leave each count of them at the owner.
#[test]
fn sole_gateway_with_unrecorded_writes_is_resumed_at_any_time() {
    for (delay_index, is_owner_killed) in (0..12).flat_map(|index| [(index, false), (index, true)])
    {
        run_configured_cluster(2, disable_write_back, async |cluster| {
            let memory = TestMemory::with_max_bytes(FULL_MEMORY_BYTES);
            let host = Host::attach_volume(cluster, memory).await;
            let write_blocks = |host: &Host, value| {
                let offsets = (0..200).map(|index| index * u64::from(BLOCK_BYTES));
                try_join_all(offsets.map(|offset| host.client.write(offset, create_block(value))))
            };
            drop(write_blocks(&host, 1));
            cluster.sleep(0.0005 * 1.7_f64.powi(delay_index)).await;
            host.process.crash();
            if is_owner_killed {
                cluster.kill_node(0);
            }
            let resumed = host.resume_copy(cluster, "resumed").await.unwrap();
            write_blocks(&resumed, 2).await.unwrap();
            assert!(resumed.read_block(199).await == create_block(2));
            resumed.gateway.detach().await.unwrap();
        });
    }
}

/// The page table of a write buffer of 218.5 MiB would fill the ring's header.
#[test]
fn sole_gateway_with_unrecorded_writes_is_resumed_with_any_write_buffer() {
    for write_buffer_bytes in (872..877).map(|page_count| page_count << 18) {
        run_configured_cluster(1, disable_write_back, async |cluster| {
            let memory = TestMemory::with_max_bytes(FULL_MEMORY_BYTES * 2);
            let host = Host::attach_with_write_buffer(cluster, memory, write_buffer_bytes).await;
            drop(host.client.write(0, create_block(1)));
            cluster.sleep(0.005).await;
            host.process.crash();
            let resumed = host.resume_copy(cluster, "resumed").await.unwrap();
            assert!(resumed.read_block(0).await == create_block(1));
            resumed.gateway.detach().await.unwrap();
        });
    }
}
