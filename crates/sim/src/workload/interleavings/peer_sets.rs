//! Rounds that pause an owner with some of its peers, and replace it while their clocks are stopped.

use std::convert::Infallible;
use std::sync::Arc;

use snapdisk_api::{CreateSnapshotRequest, DetachVolumeRequest};
use snapdisk_attach::StartMode;
use snapdisk_emulator::FaultConfig;
use snapdisk_nbd::Client;
use snapdisk_store::Operation;
use snapdisk_workload::BLOCK_BYTES;

use super::gateway::GatewayProcess;
use super::{
    DELIVERY_DELAY, MAX_FAULT_DURATION, NEW_VALUE, OLD_VALUE, Round, SNAPSHOT_NAME, VOLUME_BYTES,
    check_read_result, create_block,
};
use crate::cluster::{CLIENT_HOST, Node};
use crate::workload::gateway::shared_memory::SimulatedMemory;

impl Round<'_> {
    pub(super) async fn read_after_peer_set_pause(&self) -> Option<()> {
        let name = &self.workload.create_unchecked_volume(VOLUME_BYTES).await?;
        let result = match self.workload.random.draw_index(7) {
            0 => self.read_marked_volume(name).await,
            1 => self.read_unmarked_volume(name).await,
            2 => self.read_during_unmarking(name).await,
            3 => self.read_beside_gateway(name).await,
            4 => self.read_through_incoming_gateway(name).await,
            _ => self.read_through_detached_gateway(name).await,
        };
        // The paused servers rejoin, and the next round needs a cluster without faults.
        self.cluster.runtime.sleep(MAX_FAULT_DURATION).await;
        result
    }

    async fn read_marked_volume(&self, name: &str) -> Option<()> {
        let reader = self.write_on_node(self.node, name, OLD_VALUE).await?;
        let overwrite =
            async |taker: &Node| self.write_on_node(taker, name, NEW_VALUE).await.map(drop);
        self.replace_paused_owner(name, &reader, None, overwrite).await
    }

    /// A checkpoint removes the mark, and the CAS that would restore it fails.
    async fn read_unmarked_volume(&self, name: &str) -> Option<()> {
        drop(self.write_on_node(self.node, name, OLD_VALUE).await?);
        self.workload.wait_for_close_delivery().await;
        let volume_name = name.to_owned();
        self.call_server(async move |server, id, _| {
            let request = CreateSnapshotRequest { name: SNAPSHOT_NAME.into() };
            server.volumes.create_snapshot(id, &volume_name, request).await
        })
        .await?;
        let owner = self.cluster.find_owner(name)?;
        let selection = self.select_requests(Operation::Put, "/manifest");
        owner.store.set_config(FaultConfig { error_probability: 1.0, ..selection });
        let read = async {
            let open = self.workload.open_export(CLIENT_HOST, &owner.address, name);
            let reader = self.cluster.runtime.timeout(MAX_FAULT_DURATION, open).await.ok()?.ok()?;
            let overwrite =
                async |taker: &Node| self.write_on_node(taker, name, NEW_VALUE).await.map(drop);
            self.replace_paused_owner(name, &reader, None, overwrite).await
        };
        let result = read.await;
        owner.store.set_config(self.healed_config.clone());
        result
    }

    /// The CAS of a checkpoint removes the mark, but the owner gets no response to it.
    async fn read_during_unmarking(&self, name: &str) -> Option<()> {
        let (runtime, store) = (&self.cluster.runtime, &self.cluster.store);
        drop(self.write_on_node(self.node, name, OLD_VALUE).await?);
        self.workload.wait_for_close_delivery().await;
        let owner = self.cluster.find_owner(name)?;
        let selection = self.select_requests(Operation::Put, "/manifest");
        let faults = FaultConfig { lost_response_probability: 1.0, ..selection };
        owner.store.set_config(faults.clone());
        let (id, volume_name) = (self.workload.allocate_request_id(), name.to_owned());
        let snapshot = owner.call_server(async move |server| {
            let request = CreateSnapshotRequest { name: SNAPSHOT_NAME.into() };
            server.volumes.create_snapshot(id, &volume_name, request).await
        });
        let open_reader = async {
            while store.find_manifest(name)?.confirming_log.is_some() {
                runtime.sleep(DELIVERY_DELAY / 10).await;
            }
            self.workload.open_export(CLIENT_HOST, &owner.address, name).await.ok()
        };
        let read = async {
            let reader = runtime.timeout(MAX_FAULT_DURATION, open_reader).await.ok().flatten();
            let result = async {
                owner.store.set_config(FaultConfig { operations: Vec::new(), ..faults });
                let overwrite =
                    async |taker: &Node| self.write_on_node(taker, name, NEW_VALUE).await.map(drop);
                self.replace_paused_owner(name, reader.as_ref()?, None, overwrite).await
            };
            let result = result.await;
            owner.store.set_config(self.healed_config.clone());
            result
        };
        futures::join!(read, snapshot).0
    }

    /// The gateway follows the volume, and a plain reader stays with the old owner.
    async fn read_beside_gateway(&self, name: &str) -> Option<()> {
        let (_gateway, writer) = self.attach_and_write(name).await?;
        let address = &self.cluster.find_owner(name)?.address;
        let reader = self.workload.open_export(CLIENT_HOST, address, name).await.ok()?;
        let overwrite =
            async |_: &Node| writer.write(0, create_block(NEW_VALUE)).await.ok().map(drop);
        self.replace_paused_owner(name, &reader, None, overwrite).await
    }

    /// The source follows the volume, and the incoming gateway stays with the old owner.
    async fn read_through_incoming_gateway(&self, name: &str) -> Option<()> {
        let (source, incoming) = self.start_source_and_incoming(name).await?;
        let overwrite =
            async |_: &Node| source.client.write(0, create_block(NEW_VALUE)).await.ok().map(drop);
        self.replace_paused_owner(name, &incoming.client, Some(&incoming.gateway), overwrite).await
    }

    async fn read_through_detached_gateway(&self, name: &str) -> Option<()> {
        let (gateway, reader) = self.attach_and_write(name).await?;
        let attachment = self.cluster.store.find_manifest(name)?.attachment?.position.attachment;
        let overwrite = async |taker: &Node| {
            // The taker then acquires the volume without a fence, and the detach has to wait for one.
            if self.workload.random.draw_bool(0.5) {
                self.workload.open_export(CLIENT_HOST, &taker.address, name).await.ok()?;
            }
            let (id, volume_name) = (self.workload.allocate_request_id(), name.to_owned());
            let request =
                DetachVolumeRequest { attachment_id: attachment.to_string(), force: true };
            let detach = taker.call_server(async move |it| {
                it.volumes.detach_volume(id, &volume_name, request).await
            });
            detach.await?.ok()?;
            self.write_on_node(taker, name, NEW_VALUE).await.map(drop)
        };
        self.replace_paused_owner(name, &reader, Some(&gateway), overwrite).await
    }

    async fn attach_and_write(&self, name: &str) -> Option<(GatewayProcess<'_>, Client)> {
        let mode = StartMode::Resumable(Box::<SimulatedMemory>::default());
        let gateway = self.start_gateway(name, mode).await?;
        let client = gateway.connect_client().await?;
        client.write(0, create_block(OLD_VALUE)).await.ok()?;
        Some((gateway, client))
    }

    async fn write_on_node(&self, node: &Node, name: &str, value: u8) -> Option<Client> {
        let client = self.workload.open_export(CLIENT_HOST, &node.address, name).await.ok()?;
        client.write(0, create_block(value)).await.ok().map(|_| client)
    }

    /// Runs `overwrite` on a running server during the pause. If that succeeds, `reader` must not get
    /// the old value, although the paused servers resume without the store, and receive no fence.
    async fn replace_paused_owner(
        &self,
        name: &str,
        reader: &Client,
        paused_gateway: Option<&GatewayProcess<'_>>,
        overwrite: impl AsyncFnOnce(&Node) -> Option<()>,
    ) -> Option<()> {
        let (cluster, runtime) = (self.cluster, &self.cluster.runtime);
        // The owner forms its peer set.
        runtime.sleep(MAX_FAULT_DURATION / 4).await;
        check_read_result(Ok(reader.read(0, BLOCK_BYTES as u32).await.ok()?), OLD_VALUE)?;
        let (paused_nodes, running_nodes) = self.select_paused_nodes(name)?;
        let (owner, taker) = (cluster.find_owner(name)?, running_nodes.first()?);
        let is_owner_resumed = self.workload.random.draw_bool(0.3);
        let processes = paused_nodes.iter().map(|node| node.get_process());
        let processes =
            Vec::from_iter(processes.chain(paused_gateway.map(|it| it.process.clone())));
        processes.iter().for_each(|process| process.pause_and_stop_clock());
        for node in &paused_nodes {
            node.store
                .set_config(FaultConfig { is_unavailable: true, ..self.healed_config.clone() });
            running_nodes.iter().for_each(|other| cluster.refuse_connections(&other.name, node));
        }
        let resume_owner = async {
            // Then only the owner can receive the fence, while its peers still confirm its replies.
            if is_owner_resumed {
                runtime.sleep(MAX_FAULT_DURATION).await;
                running_nodes
                    .iter()
                    .for_each(|other| cluster.allow_connections(&other.name, &owner));
                processes.iter().for_each(|process| process.resume());
            }
            std::future::pending::<Infallible>().await
        };
        let result = tokio::select! {
            biased;
            result = runtime.timeout(MAX_FAULT_DURATION * 2, overwrite(taker)) => result,
            never = resume_owner => match never {},
        };
        let read = reader.read(0, BLOCK_BYTES as u32);
        processes.iter().for_each(|process| process.resume());
        let data = runtime.timeout(DELIVERY_DELAY * 10, read).await;
        for node in &paused_nodes {
            node.store.set_config(self.healed_config.clone());
            running_nodes.iter().for_each(|other| cluster.allow_connections(&other.name, node));
        }
        result.ok()??;
        runtime.mark_coverage("paused_peer_set_replaced");
        check_read_result(Ok(data.ok()?.ok()?), NEW_VALUE)
    }

    /// Returns the owner of `name` with a random number of its peers, and the other nodes.
    #[expect(clippy::type_complexity)]
    fn select_paused_nodes(&self, name: &str) -> Option<(Vec<&Arc<Node>>, Vec<&Arc<Node>>)> {
        let Self { cluster, workload, .. } = self;
        let set =
            cluster.store.find_log_state(cluster.store.find_manifest(name)?.owner?.log)?.peer_set?;
        let paused_count = workload.random.pick_item(&[1, 2, 3, 4, 4]).min(cluster.nodes.len() - 1);
        let is_paused = |node: &&Arc<Node>| {
            set.iterate_members().take(paused_count).any(|it| it.server.name == node.name)
        };
        (paused_count > 0).then(|| cluster.nodes.iter().partition(is_paused))
    }
}
