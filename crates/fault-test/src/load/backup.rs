//! Backups that overlap, a prune, and a restore that must have the last saved write.

use std::time::Duration;

use anyhow::Result;
use snapdisk_api::client::Client;
use snapdisk_api::{
    ApiError, BackupLocation, CreateBackupRequest, DeleteVolumeRequest, ErrorCode, Problem,
    PruneBackupsRequest, RestoreBackupRequest,
};
use snapdisk_workload::{BLOCK_BYTES, CacheMode, CheckedClient};
use tokio::time::{sleep, timeout};

use super::admin::has_code;
use super::family::{Family, Volume};
use super::requests::{HANDSHAKE_TIMEOUT, Outcome, await_reply};
use super::{PROGRESS_TIMEOUT, RETRY_DELAY};
use crate::random::draw_duration;

/// About the time until a backup has selected its point in the volume's order of writes.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(300);

impl Family<'_> {
    /// The volume's clients must have disconnected.
    pub async fn verify_backups(&self, volume: &Volume) -> Result<()> {
        let url = format!("s3://backups/{}", self.load.allocate_name("location"));
        let location = BackupLocation { url, ..Default::default() };
        self.create_backup(volume, &location, false).await?;
        let create_later_backup = async {
            sleep(draw_duration(MAX_WRITE_DELAY)).await;
            self.save_block(volume).await?;
            // This read saves the writes that it returns, so a backup must have all of them.
            self.verify_content(volume).await?;
            let key = self.checker.begin_snapshot(volume.key);
            self.create_backup(volume, &location, false).await?;
            Ok(key)
        };
        let ((), key) =
            tokio::try_join!(self.create_backup(volume, &location, true), create_later_backup)?;
        self.checker.finish_snapshot(key);

        let request =
            PruneBackupsRequest { location: location.clone(), keep: Some(1), ..Default::default() };
        self.load.call_api("prune_backups", async |api| api.prune_backups(&request).await).await?;

        // The name lacks the run's prefix, since a delayed attempt may create the volume again.
        let name = format!("restored-{:016x}", rand::random::<u64>());
        let (volumes, new_name) = (vec![volume.name.clone()], Some(name.clone()));
        let request = RestoreBackupRequest { location, volumes, new_name, ..Default::default() };
        self.repeat_job("restore_backup", async |api| {
            Ok(api.restore_backup(&request, |_| ()).await?.problems)
        })
        .await?;
        let session = self.checker.open_snapshot(key);
        self.read_whole_export(&name, volume.get_size_bytes(), session).await?;
        for mut snapshot in self.list_snapshots(volume) {
            snapshot.volume.clone_from(&name);
            self.verify_snapshot(&snapshot).await?;
        }
        self.load.report.add("verified_backups", 1);
        let request = DeleteVolumeRequest { with_snapshots: true, force: true };
        self.load.call_api("delete", async |api| api.delete_volume(&name, &request).await).await
    }

    async fn create_backup(
        &self,
        volume: &Volume,
        location: &BackupLocation,
        full: bool,
    ) -> Result<()> {
        let (location, volumes) = (location.clone(), vec![volume.name.clone()]);
        let request = CreateBackupRequest { location, volumes, full, omit_failed: false };
        self.repeat_job("create_backup", async |api| {
            Ok(api.create_backup(&request, |_| ()).await?.problems)
        })
        .await
    }

    /// Repeats a job that a failover has failed, or that an overlapping job has ended.
    async fn repeat_job(
        &self,
        name: &str,
        call: impl AsyncFn(&Client) -> Result<Vec<Problem>, ApiError>,
    ) -> Result<()> {
        let retry = async {
            loop {
                match self.load.call_api(name, &call).await {
                    Ok(problems) if problems.is_empty() => return Ok(()),
                    Err(error) if !has_code(&error, ErrorCode::FailedPrecondition) => {
                        return Err(error);
                    }
                    result => tracing::warn!(name, ?result, "repeating the job"),
                }
                self.load.report.add(&format!("repeated_jobs.{name}"), 1);
                sleep(RETRY_DELAY).await;
            }
        };
        self.load.require_progress(name, retry).await
    }

    async fn save_block(&self, volume: &Volume) -> Result<()> {
        let retry = async {
            loop {
                let address = self.pick_plain_address();
                let open = self.open_plain_export(&address, &volume.name);
                if let Ok(Ok(client)) = timeout(HANDSHAKE_TIMEOUT, open).await {
                    let (client_id, mode) = (self.load.allocate_number(), CacheMode::WriteThrough);
                    let session = self.checker.open_session(volume.key, client_id, mode);
                    let client = CheckedClient::new(client, self.checker.clone(), session);
                    let reply = client.write(0, BLOCK_BYTES as u32, true);
                    if await_reply(reply, PROGRESS_TIMEOUT).await? == Outcome::Completed {
                        client.get_client().disconnect().await;
                        return Ok(());
                    }
                }
                sleep(RETRY_DELAY).await;
            }
        };
        self.load.require_progress("saved_write", retry).await
    }
}
