//! A copy of a bucket, in memory or as a directory with one file for each key.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use snapdisk_format::envelope::Record;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{LogId, keys};
use snapdisk_store::{PutCondition, Shard, StartupError, StoreBackend, open_backend};

use crate::harness::Cluster;

/// Precedes the keys of the backup location, which is another bucket.
pub const BACKUP_LOCATION_PREFIX: &str = "backup-location/";

pub struct Bucket {
    pub objects: BTreeMap<String, Bytes>,
}

fn get_fixture_directory(version: impl std::fmt::Display) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/format-{version}"))
}

/// Records or verifies the store's layout, as `snapdisk server` does before it starts a server.
pub async fn open_layout(cluster: &Cluster) -> Result<(), StartupError> {
    let shard = Shard { name: "s3://fixture".to_owned(), backend: cluster.objects.clone() };
    open_backend(&cluster.runtime, vec![shard], None).await.map(drop)
}

impl Bucket {
    pub fn load_fixture(version: impl std::fmt::Display) -> Self {
        let root = get_fixture_directory(version);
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

    pub fn save_fixture(&self, version: impl std::fmt::Display) {
        let root = get_fixture_directory(version);
        assert!(!root.exists(), "the fixture {} must not be replaced", root.display());
        for (key, bytes) in &self.objects {
            let path = root.join(key);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
    }

    pub async fn download(cluster: &Cluster) -> Self {
        let mut objects = BTreeMap::new();
        for (prefix, store) in
            [("", &cluster.objects), (BACKUP_LOCATION_PREFIX, &cluster.backup_bucket.objects)]
        {
            for listed in store.list_objects("") {
                let bytes = store.get(&listed.key, None).await.unwrap().bytes;
                objects.insert(format!("{prefix}{}", listed.key), bytes);
            }
        }
        Self { objects }
    }

    pub async fn upload(&self, cluster: &Cluster) {
        for (key, bytes) in &self.objects {
            let (store, key) = match key.strip_prefix(BACKUP_LOCATION_PREFIX) {
                Some(key) => (&cluster.backup_bucket.objects, key),
                None => (&cluster.objects, key.as_str()),
            };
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
