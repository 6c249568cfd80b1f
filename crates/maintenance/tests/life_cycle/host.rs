//! A server without a network: one engine, with the catalog and maintenance on top.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use snapdisk_api::{ApiError, CatalogError, GcReport, RequestId};
use snapdisk_blockmap::object_cache::{ObjectCache, ObjectCacheConfig};
use snapdisk_blockmap::reader::SnapshotReader;
use snapdisk_catalog::{
    CreationConfig, Creator, Edit, EditOutcome, Precondition, Router, UserEdit,
};
use snapdisk_emulator::{FaultConfig, FaultyStore, MemoryStore};
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{BLOCK_SIZE, SnapshotId, VolumeId};
use snapdisk_maintenance::{
    Collection, CollectionMode, CompactionConfig, CompactionRouter, CompactionTask, Maintainer,
    Target, VolumeCheck,
};
use snapdisk_records::Versioned;
use snapdisk_runtime::Runtime;
use snapdisk_sim_runtime::Simulation;
use snapdisk_store::{Store, StoreBackend, StoreConfig};
use snapdisk_volume::volume::{ReleaseKind, Session, SessionKind, Volume, Write, WriteData};
use snapdisk_volume::{Engine, EngineConfig};

pub const LATENCY: Duration = Duration::from_millis(50);
pub const BLOCK_COUNT: usize = 64;
pub const SIZE_BYTES: u64 = (BLOCK_COUNT * BLOCK_SIZE) as u64;

pub struct Host {
    pub runtime: Runtime,
    pub store: Store,
    pub object_cache: ObjectCache,
    pub engine: Engine,
    pub creator: Creator,
    pub maintainer: Maintainer,
}

/// A store with short LIST pages, and one host.
pub struct Fixture {
    pub memory: Arc<MemoryStore>,
    pub faulty: Arc<FaultyStore>,
    pub host: Arc<Host>,
}

impl Fixture {
    pub async fn start(simulation: &Simulation) -> Self {
        let runtime = simulation.get_runtime();
        let memory = Arc::new(MemoryStore::with_page_size(3));
        let faults = FaultConfig::with_latency(LATENCY);
        let faulty = Arc::new(FaultyStore::new(runtime.clone(), memory.clone(), faults));
        Self { host: Host::start(runtime, faulty.clone()).await, memory, faulty }
    }

    pub fn list_keys(&self, prefix: &str) -> Vec<String> {
        self.memory.list_objects(prefix).into_iter().map(|object| object.key).collect()
    }

    pub fn list_index_entries(&self) -> Vec<String> {
        self.list_keys("index/")
    }

    pub async fn assert_only_tombstones_remain(&self) {
        assert_eq!(self.list_index_entries(), [""; 0]);
        for key in self.list_keys("volumes/") {
            let manifest: Versioned<Manifest> =
                snapdisk_records::read_required_record(&self.host.store, &key).await.unwrap();
            assert_eq!(manifest.state, snapdisk_format::manifest::VolumeState::Tombstone, "{key}");
        }
    }
}

impl Host {
    /// Starts a host with tiny segments and pages.
    pub async fn start(runtime: Runtime, backend: Arc<dyn StoreBackend>) -> Arc<Self> {
        let object_cache = ObjectCacheConfig {
            segment_bytes: 16 * BLOCK_SIZE as u64,
            is_compression_enabled: false,
            page_slot_bits: 3,
            table_page_entry_count: 3,
            ..ObjectCacheConfig::default()
        };
        let compaction = CompactionConfig {
            min_reclaimed_bytes: 8192,
            batch_bytes: 40_000,
            max_listed_block_count: 13,
            ..Default::default()
        };
        Self::start_with(runtime, backend, object_cache, compaction).await
    }

    pub async fn start_with(
        runtime: Runtime,
        backend: Arc<dyn StoreBackend>,
        storage_config: ObjectCacheConfig,
        compaction_config: CompactionConfig,
    ) -> Arc<Self> {
        let store = Store::new(runtime.clone(), backend, StoreConfig::default());
        let object_cache =
            ObjectCache::open(runtime.clone(), store.clone(), storage_config, None).await;
        // A long lease keeps the renewals of simulated days cheap.
        let config = EngineConfig {
            commit_mode: snapdisk_volume::CommitMode::SharedLog,
            lease_duration: Duration::from_secs(600),
            ..EngineConfig::default()
        };
        let (name, address) = ("host".to_owned(), "host:1".to_owned());
        let engine = Engine::start(
            runtime.clone(),
            store.clone(),
            object_cache.clone(),
            config,
            name,
            address,
            0,
        );
        Arc::new(Self {
            engine: engine.await.unwrap(),
            creator: Creator::new(runtime.clone(), store.clone(), CreationConfig::default()),
            maintainer: Maintainer::new(
                runtime.clone(),
                store.clone(),
                &object_cache,
                compaction_config,
                CreationConfig::default(),
                f64::INFINITY,
            ),
            runtime,
            store,
            object_cache,
        })
    }

    pub fn draw_request_id(&self) -> RequestId {
        RequestId(self.runtime.random_u64())
    }

    pub async fn find_volume(&self, name: &str) -> Versioned<Manifest> {
        snapdisk_catalog::find_volume(&self.store, name).await.unwrap()
    }

    pub async fn create_volume(&self, name: &str) -> Manifest {
        self.creator.create_volume(self.draw_request_id(), name, SIZE_BYTES).await.unwrap()
    }

    pub async fn fork_volume(
        &self,
        source: &str,
        snapshot: Option<&str>,
        name: &str,
    ) -> Result<Manifest, ApiError> {
        self.send_fork_request(self.draw_request_id(), source, snapshot, name).await
    }

    pub async fn send_fork_request(
        &self,
        id: RequestId,
        source: &str,
        snapshot: Option<&str>,
        name: &str,
    ) -> Result<Manifest, ApiError> {
        let guard = self.creator.create_loss_guard(&id.into())?;
        Ok(self.creator.fork_volume(self, id, &guard, source, snapshot, name).await?)
    }

    pub async fn send_request(
        &self,
        id: RequestId,
        name: &str,
        edit: UserEdit,
    ) -> Result<EditOutcome, ApiError> {
        snapdisk_catalog::edit_named_volume(
            &self.runtime,
            &self.store,
            self,
            name,
            Edit::User(id, edit),
        )
        .await
        .map(|(_, outcome)| outcome)
        .map_err(ApiError::from)
    }

    pub async fn apply_edit(&self, name: &str, edit: UserEdit) -> Result<EditOutcome, ApiError> {
        self.send_request(self.draw_request_id(), name, edit).await
    }

    pub async fn create_snapshot(&self, volume: &str, name: &str) {
        self.apply_edit(
            volume,
            UserEdit::CreateSnapshot {
                name: name.into(),
                precondition: Precondition::None,
                is_temporary: false,
            },
        )
        .await
        .unwrap();
    }

    pub async fn delete_snapshot(&self, volume: &str, name: &str) {
        self.apply_edit(volume, UserEdit::DeleteSnapshot { name: name.into() }).await.unwrap();
    }

    pub async fn delete_volume(&self, name: &str) {
        self.apply_edit(name, UserEdit::Delete { with_snapshots: true, force: false })
            .await
            .unwrap();
    }

    pub async fn open_session(&self, name: &str) -> Session {
        let volume =
            self.engine.acquire_volume(self.find_volume(name).await.id, None).await.unwrap();
        volume.open_session(SessionKind::Plain { token: None }).await.unwrap()
    }

    /// Fills each of `blocks` with `value`, and leaves the volume ownerless.
    pub async fn write_blocks(
        &self,
        name: &str,
        blocks: impl IntoIterator<Item = usize>,
        value: u8,
    ) {
        let session = self.open_session(name).await;
        for block in blocks {
            write_block(&session, block, value).await;
        }
        close_session(session).await;
    }

    /// Returns the fill value of each block of `NAME` or `NAME@SNAPSHOT`, read past the caches.
    /// The volume's writes must be checkpointed.
    pub async fn read_values(&self, export: &str) -> Vec<u8> {
        let (name, snapshot_name) = snapdisk_model::split_snapshot_name(export);
        let mut manifest = self.find_volume(name).await.value;
        let snapshot = match snapshot_name {
            None => Edit::CreateForkSource.apply(&self.runtime, &mut manifest).unwrap().unwrap(),
            Some(snapshot_name) => {
                snapdisk_catalog::find_snapshot(&manifest, snapshot_name).unwrap().clone()
            }
        };
        let reader = SnapshotReader::new(self.object_cache.bypass_caches(), manifest.id, &snapshot);
        let bytes = reader.read(0, snapshot.size_bytes as u32).await.unwrap();
        let get_value = |block: &[u8]| {
            assert!(block.iter().all(|&byte| byte == block[0]));
            block[0]
        };
        bytes.chunks(BLOCK_SIZE).map(get_value).collect()
    }

    /// Sums a dry run of each volume by itself.
    pub async fn estimate_gc(&self) -> GcReport {
        let mut total = Collection::default();
        for entry in snapdisk_catalog::list_complete_index(&self.store).await.unwrap() {
            let target = Target::new(entry.volume, Some(entry.name));
            let mode = CollectionMode::DryRun;
            self.maintainer.collect_volume(self, &target, mode, &mut total).await.unwrap();
        }
        total.report
    }

    pub async fn run_gc(&self) -> GcReport {
        let mut report = GcReport::default();
        for entry in snapdisk_catalog::list_complete_index(&self.store).await.unwrap() {
            let target = Target::new(entry.volume, Some(entry.name));
            report += self.maintainer.collect_family(self, target).await.unwrap().report;
        }
        report
    }

    pub async fn check_volume(&self, name: &str, verify_data: bool) -> VolumeCheck {
        self.maintainer.check_volume(self.find_volume(name).await.id, Some(name), verify_data).await
    }
}

#[async_trait]
impl Router for Host {
    async fn edit_volume(
        &self,
        mut manifest: Versioned<Manifest>,
        edit: Edit,
    ) -> Result<EditOutcome, CatalogError> {
        match snapdisk_catalog::edit_ownerless_volume(
            &self.runtime,
            &self.store,
            &mut manifest,
            &edit,
            snapdisk_catalog::MAX_SNAPSHOT_COUNT,
        )
        .await?
        {
            Some(outcome) => Ok(outcome),
            None if manifest.owner.is_none() => self.edit_volume(manifest, edit).await,
            None => {
                let volume = self.engine.get_volume(manifest.id).unwrap();
                snapdisk_volume::edit_owned_volume(&self.runtime, &volume, &edit).await.unwrap()
            }
        }
    }
}

#[async_trait]
impl CompactionRouter for Host {
    async fn compact_volume(
        &self,
        id: VolumeId,
        task: CompactionTask,
    ) -> Result<u64, CatalogError> {
        let was_owned = self.engine.get_volume(id).is_some();
        let volume = self.engine.acquire_volume(id, None).await.unwrap();
        let rewritten_bytes = self.maintainer.compact_segments(&volume, &task).await.unwrap();
        if !was_owned {
            release_volume(&volume).await;
        }
        Ok(rewritten_bytes)
    }

    async fn is_snapshot_open(&self, volume: VolumeId, snapshot: SnapshotId) -> bool {
        self.object_cache.get_open_snapshots().is_open(volume, snapshot)
    }
}

pub async fn write_block(session: &Session, block: usize, value: u8) {
    let permit = session.reserve_buffer(BLOCK_SIZE as u32).await.unwrap();
    let data = WriteData::Bytes(Bytes::from(vec![value; BLOCK_SIZE]), permit);
    let write = Write { offset: (block * BLOCK_SIZE) as u64, data, gateway_position: None };
    session.apply_write(write).await.unwrap();
}

pub async fn close_session(session: Session) {
    let volume = session.get_volume().clone();
    drop(session);
    release_volume(&volume).await;
}

async fn release_volume(volume: &Volume) {
    volume.release(ReleaseKind::IfUnused, |_| Ok::<_, ()>(())).await.unwrap().unwrap();
}
