//! A copy of a bucket, in memory or as a directory with one file for each key.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use snapdisk_emulator::MemoryStore;
use snapdisk_format::envelope::Record;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{LogId, keys};
use snapdisk_store::{PutCondition, Shard, StartupError, StoreBackend, open_backend};

use crate::harness::Cluster;

pub struct Bucket {
    pub objects: BTreeMap<String, Bytes>,
}

fn get_fixture_directory(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

/// Records or verifies the store's layout, as `snapdisk server` does before it starts a server.
pub async fn open_layout(cluster: &Cluster) -> Result<(), StartupError> {
    let shard = Shard { name: "s3://fixture".to_owned(), backend: cluster.objects.clone() };
    open_backend(&cluster.runtime, vec![shard], None).await.map(drop)
}

impl Bucket {
    pub fn load_fixture(version: u16) -> Self {
        Self::load_directory(&format!("format-{version}"))
    }

    pub fn load_directory(name: &str) -> Self {
        let root = get_fixture_directory(name);
        let mut objects = BTreeMap::new();
        let mut pending_paths = vec![root.clone()];
        while let Some(path) = pending_paths.pop() {
            if path.is_dir() {
                pending_paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
            } else {
                let key = path.strip_prefix(&root).unwrap().to_str().unwrap().to_owned();
                let bytes = fs::read(&path)
                    .unwrap_or_else(|error| panic!("cannot read {}: {error}", path.display()));
                objects.insert(key, bytes.into());
            }
        }
        Self { objects }
    }

    pub fn save_fixture(&self, version: u16) {
        let root = get_fixture_directory(&format!("format-{version}"));
        assert!(!root.exists(), "the fixture {} must not be replaced", root.display());
        for (key, bytes) in &self.objects {
            let path = root.join(key);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
    }

    pub async fn download(cluster: &Cluster) -> Self {
        let mut objects = BTreeMap::new();
        for listed in cluster.objects.list_objects("") {
            let bytes = cluster.objects.get(&listed.key, None).await.unwrap().bytes;
            objects.insert(listed.key, bytes);
        }
        Self { objects }
    }

    pub async fn upload(&self, cluster: &Cluster) {
        self.upload_to(&cluster.objects).await;
    }

    pub async fn upload_to(&self, store: &MemoryStore) {
        for (key, bytes) in &self.objects {
            store.put(key, bytes.clone(), PutCondition::IfAbsent).await.unwrap();
        }
    }

    pub fn decode_manifests(&self) -> Vec<Manifest> {
        let manifests = self.objects.iter().filter(|(key, _)| key.ends_with("/manifest"));
        manifests.map(|(key, bytes)| Manifest::decode(key, bytes).unwrap()).collect()
    }

    pub fn find_manifest(&self, name: &str) -> Manifest {
        self.decode_manifests().into_iter().find(|manifest| manifest.name == name).unwrap()
    }

    pub fn list_entry_keys(&self, log: LogId) -> Vec<String> {
        let prefix = keys::get_log_entry_prefix(log);
        self.objects.keys().filter(|key| key.starts_with(&prefix)).cloned().collect()
    }
}
