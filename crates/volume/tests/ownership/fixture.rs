//! A store with 50 ms of latency, and engines that can crash or pause.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use snapdisk_blockmap::object_cache::{ObjectCache, ObjectCacheConfig};
use snapdisk_emulator::{FaultConfig, FaultyStore, MemoryStore};
use snapdisk_format::log::{EntryMetadata, LogPhase};
use snapdisk_format::manifest::{GatewayPosition, Manifest, VolumeState, WriteHash};
use snapdisk_format::{LogId, VolumeId, WriteSequence, keys};
use snapdisk_log::takeover::{close_log, read_log_state};
use snapdisk_records::swap_record;
use snapdisk_runtime::Runtime;
use snapdisk_sim_runtime::{Process, Simulation};
use snapdisk_store::{Store, StoreBackend, StoreConfig};
use snapdisk_volume::volume::{Session, SessionKind, VolumeError, Write, WriteData};
use snapdisk_volume::{Engine, EngineConfig};

pub const VOLUME: VolumeId = VolumeId(1);
pub const LATENCY: Duration = Duration::from_millis(50);
pub const PLAIN: SessionKind = SessionKind::Plain { token: None };

pub struct Fixture {
    pub simulation: Simulation,
    pub runtime: Runtime,
    pub objects: Arc<MemoryStore>,
    pub store: Store,
    pub config: EngineConfig,
    pub storage_config: ObjectCacheConfig,
}

pub struct Server {
    pub process: Process,
    pub engine: Engine,
    pub faults: Arc<FaultyStore>,
}

/// Runs `test` on a store that holds [`VOLUME`].
pub fn run_test(test: impl AsyncFnOnce(Fixture)) {
    Simulation::run(1, async |simulation| {
        let runtime = simulation.get_runtime();
        let objects = Arc::new(MemoryStore::new());
        let store = Store::new(runtime.clone(), objects.clone(), StoreConfig::default());
        let config = EngineConfig::default();
        let storage_config = ObjectCacheConfig::default();
        let fixture = Fixture { simulation, runtime, objects, store, config, storage_config };
        fixture.create_volume(VOLUME).await;
        test(fixture).await;
    });
}

impl Fixture {
    pub async fn create_volume(&self, id: VolumeId) {
        let manifest =
            Manifest { size_bytes: 1 << 30, ..Manifest::new(id, "", VolumeState::Ready) };
        swap_record(&self.store, &keys::get_manifest_key(id), None, manifest).await.unwrap();
    }

    pub async fn start_server(&self, name: &str) -> Server {
        let process = self.simulation.start_process(name, 0);
        let runtime = process.get_runtime();
        self.start_server_with_runtime(name, process, runtime).await
    }

    pub async fn start_server_with_runtime(
        &self,
        name: &str,
        process: Process,
        runtime: Runtime,
    ) -> Server {
        let faults = Arc::new(FaultyStore::new(
            self.runtime.clone(),
            self.objects.clone(),
            FaultConfig::with_latency(LATENCY),
        ));
        let store = Store::new(runtime.clone(), faults.clone(), StoreConfig::default());
        let object_cache =
            ObjectCache::open(runtime.clone(), store.clone(), self.storage_config.clone(), None)
                .await;
        let engine = Engine::start(
            runtime,
            store,
            object_cache,
            self.config.clone(),
            name.to_owned(),
            name.to_owned(),
            0,
        )
        .await
        .unwrap();
        Server { process, engine, faults }
    }

    pub async fn close_log(&self, log: LogId) -> LogPhase {
        // Lets the requests that the log's server has already sent arrive.
        self.runtime.sleep(LATENCY).await;
        let state = read_log_state(&self.store, log).await.unwrap();
        close_log(&self.runtime, &self.store, log, state, self.runtime.now()).await.unwrap().phase
    }

    /// Crashes `server`, closes its log and returns a new server.
    pub async fn replace_server(&self, server: &Server) -> Server {
        server.process.crash();
        assert!(matches!(self.close_log(server.get_log()).await, LogPhase::Closed { .. }));
        self.start_server("replacement").await
    }

    /// Omits the last entry if it is the empty one of an idle log.
    pub fn list_log_entries(&self, log: LogId) -> Vec<String> {
        let objects = self.objects.list_objects(&keys::get_log_entry_prefix(log));
        let mut keys = Vec::from_iter(objects.into_iter().map(|object| object.key));
        keys.pop_if(|key| {
            let bytes = self.objects.get(key, None).now_or_never().unwrap().unwrap().bytes;
            EntryMetadata::decode_suffix(key, &bytes).is_ok_and(|it| it.batches.is_empty())
        });
        keys
    }
}

impl Server {
    pub fn get_log(&self) -> LogId {
        self.engine.get_incarnation().log
    }

    pub async fn open_session(&self, volume: VolumeId, kind: SessionKind) -> Session {
        self.engine.acquire_volume(volume, None).await.unwrap().open_session(kind).await.unwrap()
    }

    pub fn set_store_unavailable(&self, is_unavailable: bool) {
        self.faults
            .set_config(FaultConfig { is_unavailable, ..FaultConfig::with_latency(LATENCY) });
    }
}

pub async fn try_write(
    session: &Session,
    offset: u64,
    length: usize,
    value: u8,
    gateway_write_number: Option<u64>,
) -> Result<WriteSequence, VolumeError> {
    let data = WriteData::Bytes(
        Bytes::from(vec![value; length]),
        session.reserve_buffer(length as u32).await?,
    );
    let attachment = session.get_volume().get_manifest().attachment.clone();
    let gateway_position =
        attachment.zip(gateway_write_number).map(|(attachment, write_number)| {
            let write_hash = Some(WriteHash(write_number));
            GatewayPosition { write_number, write_hash, ..attachment.position }
        });
    session.apply_write(Write { offset, data, gateway_position }).await
}

pub async fn write_block(session: &Session, block: u64, value: u8) {
    try_write(session, block * 4096, 4096, value, None).await.unwrap();
}

pub async fn save_block(session: &Session, block: u64, value: u8) {
    write_block(session, block, value).await;
    session.flush().await.unwrap();
}

/// Returns the value that fills a block.
pub async fn read_block(session: &Session, block: u64) -> u8 {
    let data = read_range(session, block * 4096, 4096).await.unwrap();
    assert!(data.iter().all(|&byte| byte == data[0]), "block {block} has mixed content");
    data[0]
}

pub async fn read_range(
    session: &Session,
    offset: u64,
    length: u32,
) -> Result<bytes::Bytes, VolumeError> {
    Ok(session.read(offset, length).await?.confirm().await?)
}
