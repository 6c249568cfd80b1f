//! Reads of snapshots, and the calls whose results follow from a snapshot's content.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_api::{ChangedRange, ErrorCode, PageRequest};
use snapdisk_attach::NbdGateway;
use snapdisk_nbd::{Client, ClientError, Command, ExtentFlags, Request, Response};
use snapdisk_workload::{BLOCK_BYTES, CheckedClient};

use super::model::{SnapshotModel, VolumeModel};
use super::operations::Failure;
use super::{RETRY_DELAY, Workload};
use crate::cluster::{CLIENT_HOST, CrashKind};

const SAMPLE_READ_COUNT: usize = 4;
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(10);

impl Workload {
    /// Queries random ranges of a snapshot, which only its deletion or a disconnect may prevent.
    pub(super) async fn sample_snapshot(&self, volume: &VolumeModel, snapshot: &SnapshotModel) {
        let _name_use = snapshot.name_users.begin_disruption();
        let export_name = format!("{}@{}", volume.name, snapshot.name);
        let send_queries = async |client: Client| {
            let session = self.checker.open_snapshot(snapshot.key);
            let client = CheckedClient::new(client, self.checker.clone(), session);
            for _ in 0..SAMPLE_READ_COUNT {
                let reply = self.send_request(&client, self.draw_request(&client, true));
                self.await_reply(reply, SAMPLE_TIMEOUT).await?;
                self.runtime.sleep(self.runtime.random_duration(RETRY_DELAY)).await;
            }
            Ok(())
        };
        let is_gateway = self.random.draw_bool(0.3);
        let result = if is_gateway {
            self.use_snapshot_gateway(&export_name, send_queries).await
        } else {
            let Some(client) = self.open_snapshot_export(&export_name).await else { return };
            send_queries(client).await
        };
        let is_allowed = match &result {
            Ok(()) | Err(Failure::Timeout(_)) => true,
            Err(Failure::Client(ClientError::Disconnected(_))) if !is_gateway => true,
            Err(Failure::Client(_)) => volume.is_deleting_snapshot(snapshot),
        };
        assert!(is_allowed, "a query of {export_name} failed: {result:?}");
    }

    async fn open_snapshot_export(&self, export_name: &str) -> Option<Client> {
        let node = self.cluster.pick_node();
        let open = self.open_export(CLIENT_HOST, &node.address, export_name);
        self.runtime.timeout(SAMPLE_TIMEOUT, open).await.ok()?.ok()
    }

    /// Calls `use_client` if a gateway for `export_name` starts in time.
    async fn use_snapshot_gateway(
        &self,
        export_name: &str,
        use_client: impl AsyncFnOnce(Client) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let host = format!("gateway-{}", self.allocate_number());
        let config = self.create_gateway_config(export_name, &host);
        let process = self.cluster.start_process(&host);
        let network = self.cluster.network.get_host_network(&host);
        let attach = process.run_task(NbdGateway::attach(process.get_runtime(), network, config));
        let mut result = Ok(());
        if let Ok(Some(Ok(gateway))) = self.runtime.timeout(SAMPLE_TIMEOUT, attach).await {
            self.runtime.mark_coverage("client_snapshot_attached");
            self.serve_gateway(&host, &process, &gateway);
            if let Ok(client) = self.open_export(&host, &host, &gateway.get_export_name()).await {
                assert!(client.get_export().is_read_only(), "{export_name} is writable");
                result = use_client(client).await;
            }
        }
        self.cluster.crash_process(&host, &process, CrashKind::Kill);
        result
    }

    /// Returns a snapshot's checked content, unless a fault or a deletion prevents the read.
    async fn read_snapshot(&self, volume: &VolumeModel, snapshot: &SnapshotModel) -> Option<Bytes> {
        let client =
            self.open_snapshot_export(&format!("{}@{}", volume.name, snapshot.name)).await?;
        let ticket = self.checker.begin_read(self.checker.open_snapshot(snapshot.key));
        let read = client.read(0, client.get_export().size_bytes as u32);
        let content = self.runtime.timeout(SAMPLE_TIMEOUT, read).await.ok()?.ok()?;
        self.checker.finish_read(ticket, [(0, &content[..])]).ok();
        self.check_history();
        if client.get_features().has_block_status {
            self.check_block_status(&client, &content).await;
        }
        Some(content)
    }

    /// A map stores no block of zeros, so a snapshot's holes are exactly those blocks.
    async fn check_block_status(&self, client: &Client, content: &[u8]) {
        let request = Request::new(Command::BlockStatus, 0, content.len() as u32);
        let reply = self.runtime.timeout(SAMPLE_TIMEOUT, client.send(request, Bytes::new()));
        let Ok(Ok(Response::Extents(extents))) = reply.await else { return };
        let mut rest = content;
        for extent in &extents {
            let data =
                rest.split_off(..extent.length as usize).expect("an extent is in the export");
            for block in data.chunks(BLOCK_BYTES as usize) {
                let is_hole = block.iter().all(|&byte| byte == 0);
                let expected = if is_hole { ExtentFlags::all() } else { ExtentFlags::empty() };
                assert_eq!(extent.flags, expected, "wrong block status: {extents:?}");
            }
        }
        assert!(rest.is_empty(), "block status omits {} bytes: {extents:?}", rest.len());
        self.runtime.mark_coverage("client_block_status_compared");
    }

    /// Two snapshots must be equal outside the ranges of their diff, with zeros past their ends.
    pub(super) async fn compare_snapshots(
        &self,
        volume: &VolumeModel,
        snapshots: &[Arc<SnapshotModel>],
    ) -> Option<()> {
        let [old, .., new] = snapshots else { return None };
        let _name_uses = [old, new].map(|snapshot| snapshot.name_users.begin_disruption());
        let ranges = self.list_changed_ranges(volume, old, new).await?;
        let is_sorted =
            ranges.is_sorted_by(|left, right| left.offset + left.length <= right.offset);
        assert!(is_sorted, "the ranges of a diff of {} overlap: {ranges:?}", volume.name);
        let (old_content, new_content) =
            futures::join!(self.read_snapshot(volume, old), self.read_snapshot(volume, new));
        let mut contents = [old_content?.to_vec(), new_content?.to_vec()];
        let length = contents[0].len().max(contents[1].len());
        for content in &mut contents {
            content.resize(length, 0);
            for range in &ranges {
                content[range.offset as usize..][..range.length as usize].fill(0);
            }
        }
        assert!(
            contents[0] == contents[1],
            "{} and {} of {} differ outside {ranges:?}",
            old.name,
            new.name,
            volume.name
        );
        self.runtime.mark_coverage("client_diff_compared");
        Some(())
    }

    async fn list_changed_ranges(
        &self,
        volume: &VolumeModel,
        old: &SnapshotModel,
        new: &SnapshotModel,
    ) -> Option<Vec<ChangedRange>> {
        let mut ranges = Vec::new();
        let mut page = PageRequest { cursor: None, limit: self.random.pick_item(&[Some(2), None]) };
        loop {
            let (old_name, new_name, request) = (old.name.clone(), new.name.clone(), page.clone());
            let call = self.call_once("diff", volume, &[], |server, name| async move {
                Ok(server.volumes.diff_snapshots(&name, &old_name, &new_name, request).await)
            });
            let result = call.await?.inspect_err(|error| {
                let is_deleted = [old, new].iter().any(|it| volume.is_deleting_snapshot(it));
                let is_allowed =
                    error.is_retryable() || is_deleted && error.code == ErrorCode::NotFound;
                assert!(is_allowed, "diff of {} failed: {error:?}", volume.name);
            });
            let response = result.ok()?;
            ranges.extend(response.items);
            page.cursor = response.next_cursor;
            if page.cursor.is_none() {
                return Some(ranges);
            }
        }
    }
}
