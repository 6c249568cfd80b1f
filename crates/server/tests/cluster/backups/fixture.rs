//! A backup bucket, and volumes whose expected content the test knows.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use snapdisk_api::{
    ApiError, BackupInfo, BackupLocation, BackupReport, CheckRequest, CreateBackupRequest,
    CreateSnapshotRequest, DeleteVolumeRequest, GcRequest, PruneBackupsReport, PruneBackupsRequest,
    RequestId, RestoreBackupReport, RestoreBackupRequest, VerifyBackupReport, VerifyBackupRequest,
};
use snapdisk_catalog::find_snapshot;
use snapdisk_emulator::{FaultConfig, FaultyStore, MemoryStore};
use snapdisk_format::export::compute_snapshot_token;
use snapdisk_runtime::Runtime;
use snapdisk_server::{BackupConnector, Server};
use snapdisk_store::{
    CountingStore, Operation, PutCondition, Shard, Store, StoreBackend, StoreConfig, open_backend,
};

use crate::harness::{BLOCK_BYTES, Cluster, get_write_back_name};

pub const LATENCY: Duration = Duration::from_millis(50);
/// The tests write only to these first blocks of a volume.
pub const BLOCK_COUNT: u64 = 1024;

pub struct BackupBucket {
    pub objects: Arc<MemoryStore>,
    pub faults: Arc<FaultyStore>,
    pub requests: Arc<CountingStore>,
    /// What the next clients get instead of this bucket, as with other variables.
    pub substitutes: Mutex<Vec<Arc<dyn StoreBackend>>>,
}

impl BackupBucket {
    pub fn new(runtime: &Runtime) -> Arc<Self> {
        let (objects, config) = (Arc::new(MemoryStore::new()), FaultConfig::with_latency(LATENCY));
        let faults = Arc::new(FaultyStore::new(runtime.clone(), objects.clone(), config));
        let requests = Arc::new(CountingStore::new(faults.clone()));
        Arc::new(Self { objects, faults, requests, substitutes: Mutex::default() })
    }

    pub fn set_latency(&self, latency: Duration) {
        self.faults.set_config(FaultConfig::with_latency(latency));
    }

    pub fn fail_puts(&self, key_substring: &str) {
        self.faults.set_config(FaultConfig {
            operations: vec![Operation::Put],
            key_substring: key_substring.into(),
            error_probability: 1.0,
            ..FaultConfig::with_latency(LATENCY)
        });
    }

    /// `kind` is `indexes`, `records` or `packs`.
    pub fn list_keys(&self, kind: &str, run: u64) -> Vec<String> {
        let objects = self.objects.list_objects(&format!("backups/{kind}/{run:016x}/"));
        objects.into_iter().map(|object| object.key).collect()
    }

    pub async fn edit_object(&self, key: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = self.objects.get(key, None).await.unwrap().bytes.to_vec();
        edit(&mut bytes);
        self.objects.put(key, bytes.into(), PutCondition::Always).await.unwrap();
    }

    /// Flips a bit in the first object of that kind and run. Its size stays the same.
    pub async fn corrupt_object(&self, kind: &str, run: u64) {
        self.edit_object(&self.list_keys(kind, run)[0], |bytes| bytes[100] ^= 1).await;
    }

    pub fn list_pack_keys(&self) -> Vec<String> {
        self.objects.list_objects("backups/packs/").into_iter().map(|it| it.key).collect()
    }
}

impl BackupConnector for BackupBucket {
    fn connect_location(&self, location: &BackupLocation) -> Result<Shard, ApiError> {
        let backend = self.substitutes.lock().pop().unwrap_or(self.requests.clone());
        Ok(Shard { name: location.url.clone(), backend })
    }
}

pub fn get_location() -> BackupLocation {
    BackupLocation { url: "s3://backups".into(), ..Default::default() }
}

/// The generation that each written block has.
pub type Content = BTreeMap<u64, u64>;

/// Returns incompressible bytes, or zeros for generation 0.
fn create_content_block(block: u64, generation: u64) -> Bytes {
    let mut state = (block + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_mul(generation);
    let create_word = |_| {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        state.to_le_bytes()
    };
    (0..BLOCK_BYTES / 8).flat_map(create_word).collect()
}

pub fn to_names(names: &[&str]) -> Vec<String> {
    names.iter().map(|&name| name.to_owned()).collect()
}

/// Server 0 takes all calls and connections.
impl Cluster {
    pub fn create_request_id(&self) -> RequestId {
        RequestId(self.runtime.random_u64())
    }

    pub async fn write_generation(
        &self,
        name: &str,
        content: &mut Content,
        blocks: Range<u64>,
        generation: u64,
    ) {
        let client = self.connect(0, &get_write_back_name(&self.read_manifest(name).await)).await;
        let write_block = |block| {
            content.insert(block, generation);
            client.write(block * u64::from(BLOCK_BYTES), create_content_block(block, generation))
        };
        join_all(Vec::from_iter(blocks.map(write_block)))
            .await
            .into_iter()
            .for_each(|reply| drop(reply.unwrap()));
        client.flush().await.unwrap();
    }

    /// `name` is `VOLUME` or `VOLUME@SNAPSHOT`.
    pub async fn has_content(&self, name: &str, content: &Content) -> bool {
        let export_name = match name.split_once('@') {
            None => get_write_back_name(&self.read_manifest(name).await),
            Some((volume, snapshot)) => {
                let manifest = self.read_manifest(volume).await;
                let id = find_snapshot(&manifest, snapshot).unwrap().id;
                format!("{name}+{}", compute_snapshot_token(manifest.id, id))
            }
        };
        let client = self.connect(0, &export_name).await;
        let data = client.read(0, BLOCK_COUNT as u32 * BLOCK_BYTES).await.unwrap();
        (0..).zip(data.chunks(BLOCK_BYTES as usize)).all(|(block, actual)| {
            actual == create_content_block(block, content.get(&block).copied().unwrap_or(0))
        })
    }

    pub async fn add_snapshot(&self, volume: &str, name: &str) {
        let (id, volume) = (self.create_request_id(), volume.to_owned());
        let request = CreateSnapshotRequest { name: name.into() };
        let call = async move |it: Server| it.volumes.create_snapshot(id, &volume, request).await;
        self.nodes[0].call(call).await.unwrap();
    }

    pub async fn add_fork(&self, source: &str, snapshot: Option<&str>, name: &str) {
        let (id, source) = (self.create_request_id(), source.to_owned());
        let request = snapdisk_api::ForkVolumeRequest {
            name: name.into(),
            snapshot: snapshot.map(str::to_owned),
            ..Default::default()
        };
        let call = async move |it: Server| it.volumes.fork_volume(id, &source, request).await;
        self.nodes[0].call(call).await.unwrap();
    }

    pub async fn remove_volume(&self, name: &str) {
        let (id, name) = (self.create_request_id(), name.to_owned());
        let request = DeleteVolumeRequest { with_snapshots: true, force: true };
        let call = async move |it: Server| it.volumes.delete_volume(id, &name, request).await;
        self.nodes[0].call(call).await.unwrap();
    }

    /// Runs `gc`, and requires that `check` then finds no problem.
    pub async fn collect_and_check(&self) {
        let call = async |server: Server| {
            let gc = server.jobs.run_gc(GcRequest::default(), &|_| ()).await.unwrap();
            let request = CheckRequest { volume: None, verify_data: true };
            [gc.problems, server.jobs.run_check(request, &|_| ()).await.unwrap().problems].concat()
        };
        assert_eq!(self.nodes[0].call(call).await, []);
    }

    pub async fn request_backup(&self, request: CreateBackupRequest) -> BackupReport {
        let (id, request) =
            (self.create_request_id(), CreateBackupRequest { location: get_location(), ..request });
        let call = async move |it: Server| it.backups.create_backup(id, request, &|_| ()).await;
        self.nodes[0].call(call).await.unwrap()
    }

    pub async fn back_up_all(&self) -> BackupInfo {
        let report = self.request_backup(CreateBackupRequest::default()).await;
        assert_eq!(report.problems, []);
        report.backup.unwrap()
    }

    pub async fn verify_backup(&self, backup: u64) -> VerifyBackupReport {
        let request =
            VerifyBackupRequest { location: get_location(), backup: Some(backup), volumes: vec![] };
        let call = async |it: Server| it.backups.verify_backup(request, &|_| ()).await;
        self.nodes[0].call(call).await.unwrap()
    }

    pub async fn request_restore(
        &self,
        request: RestoreBackupRequest,
    ) -> Result<RestoreBackupReport, ApiError> {
        let request = RestoreBackupRequest { location: get_location(), ..request };
        self.nodes[0]
            .call(async |it: Server| it.backups.restore_backup(request, &|_| ()).await)
            .await
    }

    pub async fn restore_as(&self, backup: u64, name: &str, new_name: &str) {
        let request = RestoreBackupRequest {
            backup: Some(backup),
            volumes: to_names(&[name]),
            new_name: Some(new_name.into()),
            ..Default::default()
        };
        let report = self.request_restore(request).await.unwrap();
        assert_eq!((report.restored_volume_count, report.problems), (1, vec![]));
    }

    pub async fn request_prune(
        &self,
        backups: &[u64],
        keep: Option<u32>,
    ) -> Result<PruneBackupsReport, ApiError> {
        let (location, backups) = (get_location(), backups.to_vec());
        let request = PruneBackupsRequest { location, backups, keep, dry_run: false };
        self.nodes[0].call(async |it: Server| it.backups.prune_backups(request).await).await
    }

    pub async fn prune_backups(&self, backups: &[u64], keep: Option<u32>) -> PruneBackupsReport {
        self.request_prune(backups, keep).await.unwrap()
    }

    /// Makes server `index` keep `backend` as its client of the location. It must have no writing client yet.
    pub async fn substitute_location(&self, index: usize, backend: Arc<dyn StoreBackend>) {
        self.backup_bucket.substitutes.lock().push(backend);
        let request = PruneBackupsRequest { location: get_location(), ..Default::default() };
        let prune = async |server: Server| server.backups.prune_backups(request).await;
        self.nodes[index].call(prune).await.unwrap();
    }

    pub async fn list_backups(&self) -> Vec<BackupInfo> {
        let list = async |server: Server| server.backups.list_backups(&get_location()).await;
        self.nodes[0].call(list).await.unwrap().backups
    }

    pub async fn list_backup_ids(&self) -> Vec<u64> {
        self.list_backups().await.iter().map(|backup| backup.id).collect()
    }

    /// Returns the backup that a restore of volume `name` takes by default.
    pub async fn restore_newest(&self, name: &str, new_name: &str) -> u64 {
        let (volumes, new_name) = (to_names(&[name]), Some(new_name.into()));
        let request = RestoreBackupRequest { volumes, new_name, ..Default::default() };
        let report = self.request_restore(request).await.unwrap();
        assert_eq!(report.problems, []);
        report.backup.id
    }

    /// Runs `during` while the backup of `request`, which gets `id`, has copied its volumes and waits
    /// for the PUT of its index.
    pub async fn overlap_backup<T>(
        &self,
        id: u64,
        request: CreateBackupRequest,
        during: impl Future<Output = T>,
    ) -> (BackupReport, T) {
        let bucket = &self.backup_bucket;
        bucket.fail_puts(&format!("backups/indexes/{id:016x}/"));
        let interpose = async {
            self.wait_until(async || !bucket.list_keys("records", id).is_empty()).await;
            self.sleep(2.0).await;
            let result = during.await;
            bucket.set_latency(LATENCY);
            result
        };
        join(self.request_backup(request), interpose).await
    }

    /// Destroys the servers and their bucket, and starts two servers on three new buckets.
    pub async fn replace_cluster(&mut self) -> Vec<Arc<MemoryStore>> {
        (0..self.nodes.len()).for_each(|index| self.kill_node(index));
        let buckets = Vec::from_iter((0..3).map(|_| Arc::new(MemoryStore::new())));
        let add_latency = |objects: &Arc<MemoryStore>| {
            let config = FaultConfig::with_latency(LATENCY);
            Arc::new(FaultyStore::new(self.runtime.clone(), objects.clone(), config))
        };
        self.shards = buckets.iter().map(add_latency).collect();
        let shards =
            self.shards.iter().map(|it| Shard { name: String::new(), backend: it.clone() });
        let backend = open_backend(&self.runtime, shards.collect(), None).await.unwrap();
        self.store = Store::new(self.runtime.clone(), backend, StoreConfig::default());
        self.nodes = join_all((0..2).map(|index| self.start_node(index))).await;
        self.sleep(3.0).await;
        buckets
    }
}
