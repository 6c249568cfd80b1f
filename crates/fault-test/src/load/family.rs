//! A volume with its snapshots and forks. Each family has its own checker, which bounds memory.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use snapdisk_api::{CreateVolumeRequest, DeleteVolumeRequest};
use snapdisk_workload::{CacheMode, Checker, Pattern, SnapshotKey, VolumeKey};
use tokio::time::Instant;

use super::Load;
use crate::options::Phase;
use crate::random::{cycle_shuffled, draw_duration, pick_item};

const LIFETIME: Duration = Duration::from_secs(300);
const MIN_PHASE_DURATION: Duration = Duration::from_secs(3);
const MAX_EXTRA_PHASE_DURATION: Duration = Duration::from_secs(15);
const VOLUME_SIZES: [u64; 3] = [1 << 20, (8 << 20) + 512, 32 << 20];
const MAX_VOLUME_COUNT: usize = 2;
const RESTORE_PROBABILITY: f64 = 0.2;

#[derive(Clone)]
pub struct Volume {
    pub name: String,
    pub key: VolumeKey,
    pub state: Arc<Mutex<VolumeState>>,
}

/// State that the checker does not track.
#[derive(Default)]
pub struct VolumeState {
    pub size_bytes: u64,
    /// The export name of the last gateway.
    pub gateway_name: Option<String>,
    /// The cache of the attached gateway, until it detaches or gets a fault that ends it.
    pub gateway_cache: Option<CacheMode>,
    /// A client of one of these names may have lost writes, so no gateway may accept it again.
    pub invalid_gateway_names: Vec<String>,
    is_attachment_changing: bool,
    attachment_changed_at: Option<Instant>,
}

impl VolumeState {
    pub fn invalidate_gateway_name(&mut self) {
        self.invalid_gateway_names.extend(self.gateway_name.take());
    }
}

impl Volume {
    pub fn get_size_bytes(&self) -> u64 {
        self.state.lock().size_bytes
    }

    /// Awaits `change`, an attach or a detach, which closes the volume's plain connections.
    pub async fn change_attachment<T>(&self, change: impl Future<Output = T>) -> T {
        self.state.lock().is_attachment_changing = true;
        let output = change.await;
        let mut state = self.state.lock();
        (state.is_attachment_changing, state.attachment_changed_at) = (false, Some(Instant::now()));
        output
    }

    pub fn has_attachment_changed_since(&self, time: Instant) -> bool {
        let state = self.state.lock();
        state.is_attachment_changing || state.attachment_changed_at > Some(time)
    }
}

#[derive(Clone)]
pub struct Snapshot {
    pub volume: String,
    pub name: String,
    pub key: SnapshotKey,
    pub size_bytes: u64,
}

impl Snapshot {
    pub fn get_export_name(&self) -> String {
        format!("{}@{}", self.volume, self.name)
    }
}

pub struct Family<'a> {
    pub load: &'a Load<'a>,
    pub checker: Checker,
    /// Names the gateway's socket and log.
    pub worker_index: u16,
    /// Oldest first.
    pub volumes: Mutex<Vec<Volume>>,
    pub snapshots: Mutex<Vec<Snapshot>>,
}

impl<'a> Family<'a> {
    pub async fn create(load: &'a Load<'a>, worker_index: u16) -> Result<Self> {
        let pattern = pick_item(&[Pattern::HalfCompressible, Pattern::Incompressible]);
        let checker = Checker::new(rand::random(), pattern);
        checker.set_loss_allowed(!load.endpoints.is_planned);
        let name = load.allocate_name("volume");
        let request = CreateVolumeRequest {
            name,
            size_bytes: pick_item(&VOLUME_SIZES),
            durability: load.durability.draw_class(),
            ..Default::default()
        };
        load.call_api("create", async |api| api.create_volume(&request).await).await?;
        let (volumes, snapshots) = Default::default();
        let family = Self { load, checker, worker_index, volumes, snapshots };
        family.add_volume(request.name, family.checker.create_volume(), request.size_bytes);
        Ok(family)
    }

    pub fn add_volume(&self, name: String, key: VolumeKey, size_bytes: u64) {
        tracing::debug!(checker = self.checker.get_id(), name, ?key, "volume exists");
        self.load.volume_names.lock().insert(name.clone());
        let state = Arc::new(Mutex::new(VolumeState { size_bytes, ..VolumeState::default() }));
        self.volumes.lock().push(Volume { name, key, state });
    }

    pub async fn run(&self) -> Result<()> {
        let end = self.load.end.min(Instant::now() + LIFETIME);
        let mut draw_phase = cycle_shuffled(&self.load.phases);
        while Instant::now() < end {
            let (volume, phase) = (pick_item(&self.volumes.lock()), draw_phase());
            let result = self.run_phase(&volume, phase).await;
            result.with_context(|| format!("in a {phase:?} phase of {}", volume.name))?;
            // Forks outlive the volumes that they inherit from.
            while self.volumes.lock().len() > MAX_VOLUME_COUNT {
                let oldest = self.volumes.lock().remove(0);
                self.verify_volume(&oldest).await?;
                self.delete_volume(&oldest).await?;
            }
        }
        let volumes = self.volumes.lock().clone();
        for volume in &volumes {
            self.verify_volume(volume).await?;
        }
        Ok(())
    }

    async fn run_phase(&self, volume: &Volume, phase: Phase) -> Result<()> {
        tracing::debug!(volume.name, ?phase, "phase starts");
        let end = Instant::now() + MIN_PHASE_DURATION + draw_duration(MAX_EXTRA_PHASE_DURATION);
        let clients = async {
            match phase {
                Phase::Plain | Phase::Backup => self.run_plain_clients(volume, end).await,
                Phase::Gateway => self.run_gateways(volume, end).await,
                Phase::Migration => Box::pin(self.run_migrations(volume, end)).await,
            }
        };
        tokio::try_join!(clients, self.run_administrator(volume, end))?;
        self.verify_content(volume).await?;
        if phase == Phase::Backup {
            Box::pin(self.verify_backups(volume)).await?;
        }
        if rand::random_bool(RESTORE_PROBABILITY) {
            self.restore_volume(volume).await?;
        }
        // A reply is checked even if its client has stopped waiting for it.
        self.checker.get_violation().map_or(Ok(()), |violation| Err(violation.into()))
    }

    pub async fn verify_content(&self, volume: &Volume) -> Result<()> {
        let client_id = self.load.allocate_number();
        let session = self.checker.open_session(volume.key, client_id, CacheMode::WriteThrough);
        self.read_whole_export(&volume.name, volume.get_size_bytes(), session).await
    }

    async fn verify_volume(&self, volume: &Volume) -> Result<()> {
        self.verify_content(volume).await?;
        self.verify_snapshot_list(volume).await?;
        for snapshot in self.list_snapshots(volume) {
            self.verify_snapshot(&snapshot).await?;
        }
        self.load.check_store(Some(volume.name.clone())).await
    }

    async fn verify_snapshot_list(&self, volume: &Volume) -> Result<()> {
        let expected: BTreeSet<_> =
            self.list_snapshots(volume).into_iter().map(|snapshot| snapshot.name).collect();
        let call = self
            .load
            .call_api("list_snapshots", async |api| api.list_snapshots(&volume.name).await);
        let manual = call.await?.into_iter().filter(|snapshot| !snapshot.is_scheduled);
        let actual: BTreeSet<_> = manual.map(|snapshot| snapshot.name).collect();
        ensure!(
            actual == expected,
            "{} has snapshots {actual:?}; expected {expected:?}",
            volume.name
        );
        Ok(())
    }

    pub async fn verify_snapshot(&self, snapshot: &Snapshot) -> Result<()> {
        self.load.report.add("verified_snapshots", 1);
        let session = self.checker.open_snapshot(snapshot.key);
        self.read_whole_export(&snapshot.get_export_name(), snapshot.size_bytes, session).await
    }

    /// Oldest first.
    pub fn list_snapshots(&self, volume: &Volume) -> Vec<Snapshot> {
        let snapshots = self.snapshots.lock();
        snapshots.iter().filter(|snapshot| snapshot.volume == volume.name).cloned().collect()
    }

    pub async fn delete(self) -> Result<()> {
        let volumes = std::mem::take(&mut *self.volumes.lock());
        for volume in &volumes {
            self.delete_volume(volume).await?;
        }
        Ok(())
    }

    async fn delete_volume(&self, volume: &Volume) -> Result<()> {
        self.snapshots.lock().retain(|snapshot| snapshot.volume != volume.name);
        let request = DeleteVolumeRequest { with_snapshots: true, force: true };
        self.load
            .call_api("delete", async |api| api.delete_volume(&volume.name, &request).await)
            .await?;
        self.load.volume_names.lock().remove(&volume.name);
        self.verify_export_refused(&self.pick_plain_address(), &volume.name, "delete").await
    }
}
