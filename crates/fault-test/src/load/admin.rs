//! API calls on a volume that is under load.

use std::time::Duration;

use anyhow::{Result, ensure};
use snapdisk_api::{
    ApiError, CreateSnapshotRequest, ErrorCode, ForkVolumeRequest, MoveVolumeRequest,
    ResizeVolumeRequest, RestoreVolumeRequest, UpdateVolumeRequest,
};
use snapdisk_workload::{SnapshotKey, WriteOutcome};
use tokio::time::{Instant, sleep};

use super::RETRY_DELAY;
use super::family::{Family, Snapshot, Volume};
use crate::options::DurabilityMix;
use crate::random::{draw_duration, pick_item, pick_weighted};

const MAX_ACTION_GAP: Duration = Duration::from_secs(2);
const MAX_SNAPSHOT_COUNT: usize = 3;
const CLASS_CHANGE_PROBABILITY: f64 = 0.1;
const GROWTH_BYTES: u64 = 4608;

#[derive(Clone, Copy, Debug)]
enum Action {
    Snapshot,
    ReadSnapshot,
    ForkVolume,
    ForkSnapshot,
    Move,
    Resize,
    Collect,
}

const ACTION_WEIGHTS: [(Action, u32); 7] = [
    (Action::Snapshot, 6),
    (Action::ReadSnapshot, 3),
    (Action::ForkVolume, 1),
    (Action::ForkSnapshot, 1),
    (Action::Move, 6),
    (Action::Resize, 1),
    (Action::Collect, 5),
];

impl Family<'_> {
    pub async fn run_administrator(&self, volume: &Volume, end: Instant) -> Result<()> {
        while Instant::now() < end {
            sleep(draw_duration(MAX_ACTION_GAP)).await;
            let snapshots = self.list_snapshots(volume);
            let snapshot = (!snapshots.is_empty()).then(|| pick_item(&snapshots));
            let action = pick_weighted(&ACTION_WEIGHTS);
            tracing::debug!(volume.name, ?action, "action starts");
            match (action, &snapshot) {
                (Action::ReadSnapshot, Some(snapshot)) => self.verify_snapshot(snapshot).await?,
                (Action::ForkVolume, _) => self.fork_volume(volume, None).await?,
                (Action::ForkSnapshot, Some(_)) => self.fork_volume(volume, snapshot).await?,
                (Action::Move, _) => self.move_volume(volume).await?,
                (Action::Resize, _) => self.resize_volume(volume).await?,
                (Action::Collect, _) => {
                    self.load.collect_garbage(Some(volume.name.clone())).await?;
                }
                (_, Some(snapshot)) if snapshots.len() >= MAX_SNAPSHOT_COUNT => {
                    self.verify_snapshot(snapshot).await?;
                    self.delete_snapshot(snapshot).await?;
                }
                _ => self.create_snapshot(volume).await?,
            }
            if self.load.durability == DurabilityMix::Mixed
                && rand::random_bool(CLASS_CHANGE_PROBABILITY)
            {
                self.change_class(volume).await?;
            }
        }
        Ok(())
    }

    async fn change_class(&self, volume: &Volume) -> Result<()> {
        let (durability, mut request) =
            (self.load.durability.draw_class(), UpdateVolumeRequest::default());
        request.durability = durability;
        let call = self
            .load
            .call_api("change_class", async |api| api.update_volume(&volume.name, &request).await);
        let actual = call.await?.durability;
        ensure!(Some(actual) == request.durability, "the class is {actual:?} after {request:?}");
        Ok(())
    }

    async fn create_snapshot(&self, volume: &Volume) -> Result<()> {
        let request = CreateSnapshotRequest { name: self.load.allocate_name("snapshot") };
        let key = self
            .capture_volume(volume, "snapshot", async |api, condition| {
                api.create_snapshot_if(&volume.name, &request, condition).await
            })
            .await?;
        self.add_snapshot(volume, request.name, key);
        Ok(())
    }

    fn add_snapshot(&self, volume: &Volume, name: String, key: SnapshotKey) {
        self.checker.finish_snapshot(key);
        tracing::debug!(
            checker = self.checker.get_id(),
            volume.name,
            name,
            ?key,
            "snapshot exists"
        );
        let size_bytes = volume.get_size_bytes();
        self.snapshots.lock().push(Snapshot { volume: volume.name.clone(), name, key, size_bytes });
    }

    async fn delete_snapshot(&self, snapshot: &Snapshot) -> Result<()> {
        self.snapshots.lock().retain(|other| other.key != snapshot.key);
        let Snapshot { volume, name, .. } = snapshot;
        self.load
            .call_api("delete_snapshot", async |api| api.delete_snapshot(volume, name).await)
            .await?;
        let export_name = snapshot.get_export_name();
        self.verify_export_refused(&self.pick_plain_address(), &export_name, "delete").await
    }

    async fn fork_volume(&self, source: &Volume, snapshot: Option<Snapshot>) -> Result<()> {
        let name = self.load.allocate_name("fork");
        let request = ForkVolumeRequest {
            name,
            snapshot: snapshot.as_ref().map(|it| it.name.clone()),
            ..Default::default()
        };
        let (key, size_bytes) = match snapshot {
            Some(snapshot) => {
                self.load
                    .call_api("fork", async |api| api.fork_volume(&source.name, &request).await)
                    .await?;
                (snapshot.key, snapshot.size_bytes)
            }
            None => {
                let capture = self.capture_volume(source, "fork", async |api, condition| {
                    api.fork_volume_if(&source.name, &request, condition).await
                });
                (capture.await?, source.get_size_bytes())
            }
        };
        self.add_volume(request.name, self.checker.fork_volume(key), size_bytes);
        Ok(())
    }

    async fn move_volume(&self, volume: &Volume) -> Result<()> {
        let request = MoveVolumeRequest { to: None };
        let call =
            self.load.call_api("move", async |api| api.move_volume(&volume.name, &request).await);
        match call.await {
            // No other server is available.
            Err(error) if has_code(&error, ErrorCode::FailedPrecondition) => {
                self.load.report.add("refused_moves", 1);
                Ok(())
            }
            result => result.map(drop),
        }
    }

    async fn resize_volume(&self, volume: &Volume) -> Result<()> {
        let size_bytes = volume.get_size_bytes() + GROWTH_BYTES;
        let request = ResizeVolumeRequest { size_bytes };
        self.load
            .call_api("resize", async |api| api.resize_volume(&volume.name, &request).await)
            .await?;
        volume.state.lock().size_bytes = size_bytes;
        Ok(())
    }

    pub async fn get_volume_info(&self, volume: &Volume) -> Result<snapdisk_api::VolumeInfo> {
        self.load.call_api("show", async |api| api.get_volume(&volume.name).await).await
    }

    /// Does nothing if the volume has no snapshot. The volume's clients must have disconnected.
    pub async fn restore_volume(&self, volume: &Volume) -> Result<()> {
        let Some(snapshot) = self.list_snapshots(volume).into_iter().next() else { return Ok(()) };
        let token_name = self.get_volume_info(volume).await?.export_name;
        let backup = self.checker.begin_snapshot(volume.key);
        let write = self.checker.begin_restore(volume.key, snapshot.key);
        let request = RestoreVolumeRequest { snapshot: snapshot.name.clone(), force: false };
        let retry = async {
            loop {
                let call = self.load.call_api("restore", async |api| {
                    api.restore_volume(&volume.name, &request).await
                });
                match call.await {
                    // The close of a connection has yet to reach the owner.
                    Err(error) if has_code(&error, ErrorCode::InUse) => {}
                    // The same, but the client repeated the call because the response was lost.
                    Err(error) if has_code(&error, ErrorCode::FailedPrecondition) => {}
                    result => return result,
                }
                self.load.report.add("refused_restores", 1);
                sleep(RETRY_DELAY).await;
            }
        };
        let response = self.load.require_progress("restore", retry).await?;
        self.add_snapshot(volume, response.backup_snapshot, backup);
        self.checker.finish_write(write, WriteOutcome::Acknowledged)?;
        volume.state.lock().size_bytes = snapshot.size_bytes;
        volume.state.lock().invalidate_gateway_name();
        self.verify_export_refused(&self.pick_plain_address(), &token_name, "restore").await?;
        self.verify_content(volume).await
    }
}

pub(super) fn has_code(error: &anyhow::Error, code: ErrorCode) -> bool {
    error.downcast_ref::<ApiError>().is_some_and(|error| error.code == code)
}
