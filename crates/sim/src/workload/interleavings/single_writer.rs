//! A round in which one client writes to a single-writer volume on several connections, and abandons
//! its writes after any delay. Each write has a greater value than all earlier ones, so the value that
//! reads return must never decrease.

use std::time::Duration;

use snapdisk_api::{MoveVolumeRequest, UpdateVolumeRequest};
use snapdisk_attach::StartMode;
use snapdisk_nbd::{Client, TransmissionFlags};
use snapdisk_workload::BLOCK_BYTES;

use super::gateway::GatewayProcess;
use super::{MAX_FAULT_DURATION, Round, VOLUME_BYTES, create_block};
use crate::cluster::CLIENT_HOST;
use crate::workload::gateway::shared_memory::SimulatedMemory;

const WRITE_COUNT: u8 = 16;
const MAX_REPLY_TIMEOUT: Duration = Duration::from_millis(600);

struct Writer {
    client: Client,
    /// The value of a write that a proxy holds. It precedes the connection's next write.
    held_value: Option<u8>,
    /// A write that another connection sent after this one's handshake has been acknowledged.
    is_outdated: bool,
}

impl Round<'_> {
    pub(super) async fn write_to_single_writer_volume(&self) -> Option<()> {
        let random = &self.workload.random;
        let name = self.create_single_writer_volume().await?;
        let memory = Box::<SimulatedMemory>::default();
        let mut gateway = match random.draw_bool(0.5) {
            true => Some(self.start_gateway(&name, StartMode::Resumable(memory.clone())).await?),
            false => None,
        };
        let (mut writers, mut min_value) = (Vec::<Writer>::new(), 0);
        for value in 1..=WRITE_COUNT {
            if let Some(killed) = gateway.take_if(|_| random.draw_bool(0.1)) {
                let mode = StartMode::Resume(killed.gateway.get_resume_state(), memory.clone());
                drop(killed);
                gateway = Some(self.start_gateway(&name, mode).await?);
            }
            writers.retain(|writer| writer.client.get_close_reason().is_none());
            while writers.is_empty() || random.draw_bool(0.4) {
                let client = self.connect_writer(&name, gateway.as_ref()).await?;
                writers.push(Writer { client, held_value: None, is_outdated: false });
            }
            if random.draw_bool(0.3) {
                self.move_to_random_node(&name).await?;
            }
            let index = random.draw_index(writers.len());
            if let Some(held_value) = writers[index].held_value.take() {
                self.send_write(&writers[index].client, held_value).await;
            } else if random.draw_bool(0.3) {
                writers[index].held_value = Some(value);
            } else if self.send_write(&writers[index].client, value).await {
                assert!(
                    !writers[index].is_outdated,
                    "{name} applied a write of an outdated connection"
                );
                for (other_index, other) in writers.iter_mut().enumerate() {
                    other.is_outdated |= other_index != index;
                }
                min_value = value;
            }
            if random.draw_bool(0.3) || value == WRITE_COUNT {
                let reader = self.connect_writer(&name, gateway.as_ref()).await?;
                let actual = reader.read(0, BLOCK_BYTES as u32).await.ok()?[0];
                assert!(actual >= min_value, "write {actual} replaced write {min_value} in {name}");
                min_value = actual;
            }
        }
        self.cluster.runtime.mark_coverage("single_writer_verified");
        Some(())
    }

    async fn create_single_writer_volume(&self) -> Option<String> {
        let name = self.workload.create_unchecked_volume(VOLUME_BYTES).await?;
        let enable_setting = async || {
            let (id, name) = (self.workload.allocate_request_id(), name.clone());
            let request = UpdateVolumeRequest { single_writer: Some(true), ..Default::default() };
            self.node
                .call_server(async move |it| {
                    it.volumes.update_volume(id, &name, request).await.is_ok()
                })
                .await
        };
        let client = self.workload.connect_with_token(CLIENT_HOST, self.node, &name).await?;
        if enable_setting().await? {
            assert!(
                client.flush().await.is_err(),
                "{name} became single-writer with an open connection"
            );
        }
        client.disconnect().await;
        self.workload.wait_for_close_delivery().await;
        enable_setting().await?.then_some(name)
    }

    /// A plain connection uses the name without a token, so a failover loses no acknowledged write.
    async fn connect_writer(
        &self,
        name: &str,
        gateway: Option<&GatewayProcess<'_>>,
    ) -> Option<Client> {
        let client = match gateway {
            Some(gateway) => gateway.connect_client().await?,
            None => self
                .workload
                .open_export(CLIENT_HOST, &self.cluster.pick_node().address, name)
                .await
                .ok()?,
        };
        assert!(!client.get_export().flags.contains(TransmissionFlags::CAN_MULTI_CONN));
        Some(client)
    }

    async fn move_to_random_node(&self, name: &str) -> Option<()> {
        let (target, id, name) =
            (self.cluster.pick_node(), self.workload.allocate_request_id(), name.to_owned());
        let request = MoveVolumeRequest { to: Some(target.name.clone()) };
        target
            .call_server(async move |it| it.volumes.move_volume(id, &name, request).await)
            .await
            .map(drop)
    }

    /// Returns whether the write was acknowledged before the client abandoned it.
    async fn send_write(&self, client: &Client, value: u8) -> bool {
        let runtime = &self.cluster.runtime;
        let timeouts =
            [Duration::ZERO, runtime.random_duration(MAX_REPLY_TIMEOUT), MAX_FAULT_DURATION];
        let write = client.write(0, create_block(value));
        matches!(runtime.timeout(self.workload.random.pick_item(&timeouts), write).await, Ok(Ok(_)))
    }
}
