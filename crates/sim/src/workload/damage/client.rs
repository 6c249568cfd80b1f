//! Sequential clients that check each read, and accept EIO only from an affected volume.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_nbd::{Client, ClientError, ErrorCode};
use snapdisk_sim_runtime::Process;
use snapdisk_workload::BLOCK_BYTES;

use super::{BLOCK_COUNT, Round, TestVolume};
use crate::cluster::{CLIENT_HOST, Cluster, CrashKind};
use crate::workload::{RETRY_DELAY, Workload};

const MAX_REQUEST_GAP: Duration = Duration::from_millis(200);

/// One connection, with the last value that it wrote to each block.
pub(super) struct Connection<'a> {
    client: Client,
    volume: &'a TestVolume,
    written_values: BTreeMap<usize, u64>,
}

/// Kills its process on drop, which leaves the volume attached.
struct GatewayProcess<'a> {
    cluster: &'a Cluster,
    host: String,
    process: Process,
}

impl Drop for GatewayProcess<'_> {
    fn drop(&mut self) {
        self.cluster.crash_process(&self.host, &self.process, CrashKind::Kill);
    }
}

fn create_block(value: u64) -> Bytes {
    value.to_le_bytes().repeat(BLOCK_BYTES as usize / 8).into()
}

impl<'a> Connection<'a> {
    pub fn new(client: Client, volume: &'a TestVolume) -> Self {
        Self { client, volume, written_values: BTreeMap::new() }
    }

    pub async fn write_block(&mut self, index: usize, value: u64) -> Result<(), ClientError> {
        {
            let block = &mut self.volume.blocks.lock()[index];
            block.allowed_values.insert(value);
            block.history.push(value);
        }
        self.client.write(index as u64 * BLOCK_BYTES, create_block(value)).await?;
        self.written_values.insert(index, value);
        Ok(())
    }

    pub async fn flush_writes(&self) -> Result<(), ClientError> {
        self.client.flush().await?;
        for (&index, &value) in &self.written_values {
            self.volume.blocks.lock()[index].allowed_values = [value].into();
        }
        Ok(())
    }

    /// From now on, reads must show the writes that other connections have saved.
    pub fn clear_written_values(&mut self) {
        self.written_values.clear();
    }

    pub async fn verify_block(&self, index: usize) -> Result<(), ClientError> {
        let data = self.client.read(index as u64 * BLOCK_BYTES, BLOCK_BYTES as u32).await?;
        let expected = match self.written_values.get(&index) {
            Some(&value) => [value].into(),
            None => self.volume.blocks.lock()[index].allowed_values.clone(),
        };
        assert!(
            expected.iter().any(|&value| data == create_block(value)),
            "block {index} of {} starts with {:?}; expected one of {expected:?}",
            self.volume.name,
            data.first_chunk().copied().map(u64::from_le_bytes),
        );
        Ok(())
    }
}

impl Round<'_> {
    /// Runs until it is cancelled.
    pub(super) async fn run_client(&self, volume: &TestVolume) {
        loop {
            if volume.uses_gateway {
                self.run_gateway_client(volume).await;
            } else {
                self.send_requests(self.connect_to_server(volume).await).await;
            }
            self.workload.runtime.sleep(RETRY_DELAY).await;
        }
    }

    async fn run_gateway_client(&self, volume: &TestVolume) -> Option<()> {
        let workload @ Workload { cluster, .. } = self.workload;
        let host = format!("gateway-{}", workload.allocate_number());
        let guard = GatewayProcess { cluster, process: cluster.start_process(&host), host };
        let GatewayProcess { host, process, .. } = &guard;
        let config =
            GatewayConfig { is_forced: true, ..workload.create_gateway_config(&volume.name, host) };
        let network = cluster.network.get_host_network(host);
        let attach = process.run_task(NbdGateway::attach(process.get_runtime(), network, config));
        let gateway = attach.await?.ok()?;
        workload.serve_gateway(host, process, &gateway);
        let client = workload.open_export(host, host, &gateway.get_export_name()).await.ok()?;
        self.send_requests(Connection::new(client, volume)).await;
        Some(())
    }

    async fn connect_to_server<'a>(&self, volume: &'a TestVolume) -> Connection<'a> {
        loop {
            let export_name = format!("{}+{}", volume.name, self.get_manifest(volume).token);
            let address = &self.workload.cluster.pick_node().address;
            match self.workload.open_export(CLIENT_HOST, address, &export_name).await {
                Ok(client) => return Connection::new(client, volume),
                Err(error) => tracing::info!(export_name, %error, "cannot open an export"),
            }
            self.workload.runtime.sleep(RETRY_DELAY).await;
        }
    }

    /// Returns when the connection fails.
    async fn send_requests(&self, mut connection: Connection<'_>) {
        let workload @ Workload { random, runtime, .. } = self.workload;
        loop {
            let index = random.draw_index(BLOCK_COUNT);
            let result = match random.draw_index(4) {
                0 => connection.verify_block(index).await,
                1 => connection.flush_writes().await,
                _ => connection.write_block(index, workload.allocate_number().into()).await,
            };
            if let Err(error) = result {
                if matches!(error, ClientError::Server(_))
                    && !self.has_attachment_expired(connection.volume)
                {
                    self.assert_affected(connection.volume, &format!("has failed with {error}"));
                }
                return;
            }
            runtime.sleep(runtime.random_duration(MAX_REQUEST_GAP)).await;
        }
    }

    /// A gateway whose attachment has expired also returns EIO.
    fn has_attachment_expired(&self, volume: &TestVolume) -> bool {
        volume.uses_gateway && self.get_manifest(volume).attachment.is_none()
    }

    /// Verifies every readable block, and returns the number of the others.
    pub(super) async fn count_unreadable_blocks(&self, volume: &TestVolume) -> usize {
        let mut connection = self.connect_to_server(volume).await;
        let mut unreadable_count = 0;
        for index in 0..BLOCK_COUNT {
            while let Err(error) = connection.verify_block(index).await {
                if matches!(error, ClientError::Server(_)) {
                    self.assert_affected(volume, &format!("has failed with {error}"));
                    unreadable_count += 1;
                    break;
                }
                connection = self.connect_to_server(volume).await;
            }
        }
        unreadable_count
    }

    /// Saves a new value in every block.
    pub(super) async fn overwrite_volume(&self, volume: &TestVolume) {
        let overwrite = async || {
            let mut connection = self.connect_to_server(volume).await;
            for index in 0..BLOCK_COUNT {
                connection.write_block(index, self.workload.allocate_number().into()).await?;
            }
            connection.flush_writes().await
        };
        while let Err(error) = overwrite().await {
            match error {
                // The request of a gateway that has been killed can still start an attachment.
                ClientError::Server(ErrorCode::NotPermitted) => self.detach_volume(volume).await,
                ClientError::Server(_) => panic!("a write to {} failed: {error}", volume.name),
                _ => {}
            }
        }
    }
}
