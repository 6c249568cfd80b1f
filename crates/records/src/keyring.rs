//! The records of tenants' keys, and the keys that one server has in memory.
//!
//! Each key has two records, since its loss would lose the tenant's data. If either says that the key
//! is destroyed, it is. Only a compare-and-swap replaces a record, and none replaces a destroyed one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use futures::future::{BoxFuture, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use snapdisk_format::encryption::{
    KEY_LENGTH, KEYS_PREFIX, KeyError, KeyName, KeyRecord, MasterKeys, TenantKey,
};
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{KeyId, keys};
use snapdisk_model::CatalogError;
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use crate::error::ObjectError;
use crate::records::{SwapOutcome, Versioned, read_record, swap_record};
use crate::repair::find_record_damage;

const MAX_CONCURRENT_READS: usize = 64;

/// One for each server. It keeps a key only while a volume or a reader of a snapshot uses it.
pub struct Keyring {
    store: Store,
    master_keys: MasterKeys,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The lock lets the volumes of one takeover share one read of the key's records.
    keys: BTreeMap<KeyName, (Weak<TenantKey>, Arc<futures::lock::Mutex<()>>)>,
    /// A load that read a record before its purge must not make the key usable again.
    revoked_names: BTreeSet<KeyName>,
}

impl Keyring {
    pub fn new(store: Store, master_keys: MasterKeys) -> Self {
        Self { store, master_keys, state: Mutex::default() }
    }

    pub fn get_master_keys(&self) -> &MasterKeys {
        &self.master_keys
    }

    /// Returns the key of an encrypted volume, which may need [`Self::load_key`].
    pub fn find_key(&self, manifest: &Manifest) -> Option<Arc<TenantKey>> {
        let name = manifest.get_key_name()?;
        let mut state = self.state.lock();
        if let Some(key) = state.keys.get(&name).and_then(|(key, _)| key.upgrade()) {
            return Some(key);
        }
        let key = Arc::new(TenantKey::new(name.clone()));
        if state.revoked_names.contains(&name) {
            key.revoke_key();
        }
        state.keys.retain(|_, (key, _)| key.strong_count() > 0);
        state.keys.insert(name, (Arc::downgrade(&key), Arc::default()));
        Some(key)
    }

    /// Sends no request if `key` is loaded. Fails if it is revoked.
    pub async fn load_key(&self, key: &TenantKey) -> Result<(), ObjectError> {
        if !key.check_loaded()? {
            self.start_load(key).await?;
        }
        Ok(())
    }

    /// Erases the type of the future, which every read of a block would otherwise contain.
    fn start_load<'a>(&'a self, key: &'a TenantKey) -> BoxFuture<'a, Result<(), ObjectError>> {
        Box::pin(self.read_key_value(key))
    }

    async fn read_key_value(&self, key: &TenantKey) -> Result<(), ObjectError> {
        let lock = self.state.lock().keys.get(key.get_name()).map(|(_, lock)| lock.clone());
        let lock = lock.unwrap_or_default();
        let _guard = lock.lock().await;
        if !key.check_loaded()? {
            let (record, has_both_records) = read_records(&self.store, key.get_name()).await?;
            key.set_value(&self.master_keys.unwrap_key(&record)?);
            if !has_both_records {
                // A store that refuses writes must not prevent reads.
                let repair = write_records(&self.store.limit_retries(), &record, |_| true).await;
                if let Err(error) = repair {
                    tracing::warn!(%error, "cannot repair a record of an encryption key");
                }
            }
        }
        Ok(key.check_loaded().map(drop)?)
    }

    /// Makes this server refuse all further reads with these keys.
    pub fn revoke_keys(&self, names: &[KeyName]) {
        let mut state = self.state.lock();
        state.revoked_names.extend(names.iter().cloned());
        let keys = names.iter().filter_map(|name| state.keys.get(name)?.0.upgrade());
        keys.for_each(|key| key.revoke_key());
    }

    /// Revokes each key in memory whose records say that it is destroyed.
    pub async fn revoke_destroyed_keys(&self) -> Result<(), ObjectError> {
        let names = Vec::from_iter(self.state.lock().keys.keys().cloned());
        let check_key = |name: KeyName| async move {
            match read_key_record(&self.store, &name).await {
                Err(ObjectError::Key(KeyError::Destroyed(_))) => self.revoke_keys(&[name]),
                Ok(_) | Err(ObjectError::Key(_)) => {}
                Err(error) => return Err(error),
            }
            Ok(())
        };
        stream::iter(names)
            .map(check_key)
            .buffer_unordered(MAX_CONCURRENT_READS)
            .try_collect()
            .await
    }

    /// Stores a new random key, wrapped by each master key.
    pub async fn create_key(&self, runtime: &Runtime, tenant: &str) -> Result<KeyId, CatalogError> {
        let name = KeyName { tenant: tenant.to_owned(), id: KeyId(runtime.random_u64()) };
        let mut value = [0; KEY_LENGTH];
        for word in value.as_chunks_mut().0 {
            *word = runtime.random_u64().to_le_bytes();
        }
        let record = self.master_keys.wrap_key(&name, &value).ok_or_else(|| {
            let message =
                format!("tenant {tenant} is encrypted, but this server has no --master-key");
            CatalogError::FailedPrecondition(message)
        })?;
        write_records(&self.store, &record, |_| true).await?;
        Ok(name.id)
    }

    /// Stores the key of a backup, wrapped by each master key. Existing records stay unchanged.
    pub async fn import_key(&self, record: &KeyRecord) -> Result<(), ObjectError> {
        write_records(&self.store, &self.convert_record(record, &self.master_keys)?, |_| true).await
    }

    /// Afterwards the first master key alone wraps the key. Also repairs a damaged record.
    pub async fn rewrap_key(&self, name: &KeyName) -> Result<(), ObjectError> {
        let record = read_key_record(&self.store, name).await?;
        let record = self.convert_record(&record, &self.master_keys.select_first_key())?;
        write_records(&self.store, &record, KeyRecord::is_destroyed).await
    }

    fn convert_record(
        &self,
        record: &KeyRecord,
        target: &MasterKeys,
    ) -> Result<KeyRecord, KeyError> {
        let value = self.master_keys.unwrap_key(record)?;
        Ok(target.wrap_key(&record.name, &value).expect("a master key has unwrapped the key"))
    }
}

/// Returns the keys of `tenant` or, for `None`, of all tenants. Destroyed keys are included.
pub async fn list_key_names(
    store: &Store,
    tenant: Option<&str>,
) -> Result<BTreeSet<KeyName>, ObjectError> {
    let prefix = tenant.map_or(KEYS_PREFIX.to_owned(), |tenant| format!("{KEYS_PREFIX}{tenant}/"));
    let prefixes = [keys::get_copy_key(&prefix), prefix];
    let listings = try_join_all(prefixes.iter().map(|it| store.list_all(it, None))).await?;
    let objects = listings.iter().flat_map(|listing| listing.iter());
    Ok(objects.filter_map(|object| KeyName::parse_object_key(&object.key)).collect())
}

/// Fails with [`ObjectError::Key`] if the key is destroyed, or if both records are damaged.
pub async fn read_key_record(store: &Store, name: &KeyName) -> Result<KeyRecord, ObjectError> {
    Ok(read_records(store, name).await?.0)
}

/// Replaces both records with ones that contain no key.
pub async fn destroy_key(store: &Store, name: &KeyName) -> Result<(), ObjectError> {
    let tombstone = KeyRecord { name: name.clone(), wrapped_keys: Vec::new() };
    write_records(store, &tombstone, |_| false).await
}

/// Returns the wrapped keys of both records, which an interrupted rewrap leaves different, and
/// whether both are intact.
async fn read_records(store: &Store, name: &KeyName) -> Result<(KeyRecord, bool), ObjectError> {
    let object_keys = name.list_object_keys();
    let reads = object_keys.iter().map(|key| read_intact_record(store, key));
    let records = Vec::from_iter(try_join_all(reads).await?.into_iter().flatten());
    if records.is_empty() {
        return Err(KeyError::RecordsLost(name.clone()).into());
    }
    if records.iter().any(|record| record.is_destroyed()) {
        return Err(KeyError::Destroyed(name.clone()).into());
    }
    let has_both_records = records.len() == object_keys.len();
    let mut wrapped_keys = Vec::from_iter(records.into_iter().flat_map(|it| it.value.wrapped_keys));
    wrapped_keys.sort_by_key(|wrapped| wrapped.master_key);
    wrapped_keys.dedup();
    Ok((KeyRecord { name: name.clone(), wrapped_keys }, has_both_records))
}

/// Returns `None` if the record is missing or corrupt.
async fn read_intact_record(
    store: &Store,
    key: &str,
) -> Result<Option<Versioned<KeyRecord>>, ObjectError> {
    match read_record(store, key).await {
        Err(error) if error.is_damage() => Ok(None),
        result => result,
    }
}

/// Writes `record` under both object keys, except over an intact record that `is_retained` accepts.
async fn write_records(
    store: &Store,
    record: &KeyRecord,
    is_retained: fn(&KeyRecord) -> bool,
) -> Result<(), ObjectError> {
    let write = |key: String| async move {
        loop {
            let outcome = match read_intact_record(store, &key).await? {
                Some(stored) if stored.value == *record || is_retained(&stored) => return Ok(()),
                Some(stored) => {
                    swap_record(store, &key, Some(&stored.etag), record.clone()).await?
                }
                None => match find_record_damage::<KeyRecord>(store, &key).await? {
                    None => continue,
                    Some(damage) if damage.get_etag().is_none() => {
                        swap_record(store, &key, None, record.clone()).await?
                    }
                    // A tombstone may replace any record. Any other record must not replace one.
                    Some(damage) if record.is_destroyed() => {
                        damage.replace_record_without_proof(store, record.clone()).await?
                    }
                    Some(damage) => damage.replace_record(store, record.clone()).await?,
                },
            };
            match outcome {
                SwapOutcome::Superseded(stored) if !is_retained(&stored) => {}
                _ => return Ok::<_, ObjectError>(()),
            }
        }
    };
    try_join_all(record.name.list_object_keys().map(write)).await.map(drop)
}
