//! The checks at the end of a run.

use std::collections::BTreeSet;
use std::time::Duration;

use snapdisk_api::{CheckRequest, ErrorCode, GcRequest, PageRequest};
use snapdisk_nbd::{ClientError, HandshakeError};
use snapdisk_workload::{CacheMode, CheckedClient, Session};

use super::model::VolumeModel;
use super::operations::Failure;
use super::plain::PROGRESS_TIMEOUT;
use super::{RETRY_DELAY, STEP_TIMEOUT, Workload};
use crate::cluster::CLIENT_HOST;

/// A chain of forks needs several passes, and logs are trimmed and reclaimed in the background.
const MAX_COLLECTION_COUNT: usize = 40;
const COLLECTION_INTERVAL: Duration = Duration::from_secs(2);

impl Workload {
    async fn open_checked_export(
        &self,
        export_name: &str,
        session: Session,
    ) -> Result<CheckedClient, HandshakeError> {
        let client =
            self.open_export(CLIENT_HOST, &self.cluster.pick_node().address, export_name).await?;
        Ok(CheckedClient::new(client, self.checker.clone(), session))
    }

    /// Reads a whole export. For a volume, also shows that it accepts a write.
    pub(super) async fn verify_export(&self, export_name: &str, session: Session) {
        loop {
            // A connection can still fail through a takeover that began during the faults.
            if let Ok(client) = self.open_checked_export(export_name, session).await {
                let export = *client.get_client().get_export();
                let read = client.read(0, export.size_bytes as u32);
                let mut result = self.await_reply(read, PROGRESS_TIMEOUT).await;
                if result.is_ok() && !export.is_read_only() {
                    result = self.await_reply(client.write(0, 1, true), PROGRESS_TIMEOUT).await;
                }
                match result {
                    Ok(()) => return,
                    Err(Failure::Client(ClientError::Disconnected(_))) => {}
                    Err(failure) => {
                        panic!("the final requests to {export_name} failed: {failure:?}")
                    }
                }
            }
            self.runtime.sleep(RETRY_DELAY).await;
        }
    }

    async fn verify_volume(&self, volume: &VolumeModel) {
        let manifest = self.cluster.store.find_manifest(&volume.name);
        let manifest = manifest.unwrap_or_else(|| panic!("volume {} has no manifest", volume.name));
        self.end_leftover_attachment(volume).await;
        let client_id = self.allocate_number();
        let session = self.checker.open_session(volume.key, client_id, CacheMode::WriteThrough);
        self.verify_export(&volume.name, session).await;

        let snapshots = volume.snapshots.lock().clone();
        let expected: BTreeSet<_> = snapshots.iter().map(|snapshot| &snapshot.name).collect();
        let manual =
            manifest.iterate_visible_snapshots().filter(|found| found.request_id.is_some());
        let actual: BTreeSet<_> = manual.map(|snapshot| &snapshot.name).collect();
        assert_eq!(actual, expected, "wrong snapshots of {}", volume.name);
        for snapshot in &snapshots {
            let export_name = format!("{}@{}", volume.name, snapshot.name);
            self.verify_export(&export_name, self.checker.open_snapshot(snapshot.key)).await;
        }
    }

    /// Checks the content of every volume and snapshot, the list of volumes, and the store.
    pub async fn verify_volumes(&self) {
        let volumes = self.state.lock().volumes.clone();
        futures::future::join_all(volumes.iter().map(|volume| self.verify_volume(volume))).await;

        let actual = self.list_volume_names().await;
        let expected: BTreeSet<_> = volumes.iter().map(|volume| volume.name.clone()).collect();
        assert_eq!(actual, expected, "wrong list of volumes");

        // A check starts again when it is repeated, so only the timeout of the step may end it.
        let timeouts = STEP_TIMEOUT..=STEP_TIMEOUT;
        let outcome = self.cluster.call_api_with_timeouts(timeouts, async |server| {
            server.jobs.run_check(CheckRequest { volume: None, verify_data: true }, &|_| ()).await
        });
        let report = outcome.await.result.unwrap_or_else(|error| panic!("check failed: {error:?}"));
        assert!(report.problems.is_empty(), "check reports {:?}", report.problems);
    }

    pub(super) async fn list_volume_names(&self) -> BTreeSet<String> {
        let mut names = BTreeSet::new();
        let mut request = PageRequest::default();
        loop {
            let outcome = self.cluster.call_api(|server| {
                let request = request.clone();
                async move { server.lister.list_volumes(request).await }
            });
            let page =
                outcome.await.result.unwrap_or_else(|error| panic!("list failed: {error:?}"));
            names.extend(page.items.into_iter().map(|volume| volume.name));
            request.cursor = page.next_cursor;
            if request.cursor.is_none() {
                return names;
            }
        }
    }

    /// Returns once no server holds anything for the deleted volumes.
    pub async fn wait_until_servers_are_empty(&self) {
        for node in &self.cluster.nodes {
            loop {
                let statistics = node.call_server(async |server| server.get_statistics()).await;
                let usage =
                    statistics.map(|it| (it.volume_count, it.engine.write_buffer_used_bytes));
                if usage == Some((0, 0)) {
                    break;
                }
                tracing::info!(node.name, ?usage, "a server holds volumes or buffered bytes");
                self.runtime.sleep(COLLECTION_INTERVAL).await;
            }
        }
    }

    /// Deletes every volume, and collects until only tombstones remain.
    pub async fn delete_and_collect_volumes(&self) {
        let mut garbage_keys = Vec::new();
        for _ in 0..MAX_COLLECTION_COUNT {
            let names = self.list_volume_names().await;
            let deletions = names.iter().map(|name| self.delete_by_name(name));
            for result in futures::future::join_all(deletions).await {
                let error = result.err().filter(|error| error.code != ErrorCode::NotFound);
                assert!(error.is_none(), "a final deletion failed: {error:?}");
            }
            let outcome = self.cluster.call_api(async |server| {
                server.jobs.run_gc(GcRequest { volume: None, dry_run: false }, &|_| ()).await
            });
            outcome.await.result.unwrap_or_else(|error| panic!("gc failed: {error:?}"));
            garbage_keys = self.cluster.store.list_garbage_keys();
            if garbage_keys.is_empty() {
                return;
            }
            self.runtime.sleep(COLLECTION_INTERVAL).await;
        }
        panic!("objects remain after everything was deleted and collected: {garbage_keys:?}");
    }
}
