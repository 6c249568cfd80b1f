//! Decides which backups a prune removes, and finds the objects that the others reference.
//!
//! A backup supersedes another only if it started after that one ended, omits no volume, and has all
//! of its objects. Of two that overlapped, one can have the newer content and the other be the repair
//! of damage, so neither supersedes the other.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use futures::StreamExt;
use snapdisk_records::ObjectError;
use xxhash_rust::xxh3::xxh3_64;

use crate::format::{Backup, Catalog, Index, RecordId, RunNumber, Scope};
use crate::inspection::{InspectedRecord, RecordInspector};
use crate::location::LocationClient;
use crate::order::OrderedBackup;

/// The backups that a prune removes.
pub(crate) struct RetentionPolicy<'a> {
    pub removed_ids: &'a [RunNumber],
    /// A backup is removed if this many others of its scope supersede it.
    pub keep: Option<u32>,
    /// Limits `keep` to the backups of one cluster.
    pub cluster: Option<u64>,
}

/// The result of a policy.
#[derive(Default)]
pub(crate) struct RetentionPlan {
    pub removed_ids: BTreeSet<RunNumber>,
    pub expiries: BTreeMap<Scope, Expiry>,
    /// The remaining backups whose index or one of whose records is damaged.
    pub unreadable_backups: BTreeMap<RunNumber, ObjectError>,
}

/// The backups that justify the removals of one scope by [`RetentionPolicy::keep`].
pub(crate) struct Expiry {
    pub removed_backups: Vec<Backup>,
    /// The oldest and the newest of the backups that supersede all removed ones, or the only one.
    pub successors: Vec<Backup>,
}

#[derive(Clone)]
struct InspectedBackup {
    ordered: OrderedBackup,
    has_all_objects: bool,
}

/// Reads each index and record once, for any number of catalogs.
pub(crate) struct RetentionPlanner<'a> {
    location: &'a LocationClient,
    inspector: RecordInspector<'a>,
    /// By the key of the index.
    backups: BTreeMap<String, InspectedBackup>,
    /// Whether each record has all of its packs.
    records: BTreeMap<RecordId, bool>,
    /// The hashes of the keys that `backups` reference. A collision only keeps garbage.
    referenced_keys: BTreeSet<u64>,
}

impl<'a> RetentionPlanner<'a> {
    pub fn new(location: &'a LocationClient) -> Self {
        Self {
            location,
            inspector: RecordInspector::new(location),
            backups: BTreeMap::new(),
            records: BTreeMap::new(),
            referenced_keys: BTreeSet::new(),
        }
    }

    /// If a remaining backup is unreadable, the plan removes only [`RetentionPolicy::removed_ids`].
    pub async fn select_backups(
        &mut self,
        catalog: &Catalog,
        policy: &RetentionPolicy<'_>,
    ) -> Result<RetentionPlan, ObjectError> {
        let mut plan = RetentionPlan::default();
        let mut counted_backups = BTreeMap::<Scope, Vec<OrderedBackup>>::new();
        for backup in Vec::from_iter(catalog.iterate_live_backups().rev()) {
            let successors = counted_backups.entry(backup.scope).or_default();
            let later =
                Vec::from_iter(successors.iter().filter(|it| it.has_started_after_end(backup)));
            let is_expired = policy.cluster.is_none_or(|cluster| cluster == backup.scope.cluster)
                && policy.keep.is_some_and(|keep| later.len() >= keep as usize);
            let is_named = policy.removed_ids.contains(&backup.number);
            if is_expired && !is_named {
                let expiry = plan.expiries.entry(backup.scope).or_insert_with(|| {
                    let ends = [later.last(), later.first()].into_iter().flatten();
                    let mut successors = Vec::from_iter(ends.map(|it| it.backup.clone()));
                    successors.dedup();
                    Expiry { removed_backups: Vec::new(), successors }
                });
                expiry.removed_backups.push(backup.clone());
            }
            if is_expired || is_named {
                plan.removed_ids.insert(backup.number);
                continue;
            }
            let InspectedBackup { ordered, has_all_objects } =
                match self.inspect_backup(backup).await {
                    Err(error) if error.is_damage() => {
                        plan.unreadable_backups.insert(backup.number, error);
                        continue;
                    }
                    result => result?,
                };
            if has_all_objects && backup.omitted_volume_count == 0 && !backup.is_recovered() {
                successors.push(ordered);
            }
        }
        if !plan.unreadable_backups.is_empty() {
            plan.removed_ids.retain(|id| policy.removed_ids.contains(id));
            // The expired backups remain too, and so can prevent the next prune.
            let expiries = std::mem::take(&mut plan.expiries).into_values();
            for backup in Vec::from_iter(expiries.flat_map(|expiry| expiry.removed_backups)) {
                match self.inspect_backup(&backup).await {
                    Err(error) if error.is_damage() => {
                        plan.unreadable_backups.insert(backup.number, error);
                    }
                    result => drop(result?),
                }
            }
        }
        Ok(plan)
    }

    /// Makes [`Self::is_referenced`] cover all backups of `catalog`, also the retired ones.
    pub async fn read_references(&mut self, catalog: &Catalog) -> Result<(), ObjectError> {
        for backup in &catalog.backups {
            self.inspect_backup(backup).await?;
        }
        Ok(())
    }

    pub fn is_referenced(&self, key: &str) -> bool {
        self.referenced_keys.contains(&xxh3_64(key.as_bytes()))
    }

    /// Returns the live backups of `catalog` that were found to lack an object.
    pub fn list_damaged_backups(&self, catalog: &Catalog) -> Vec<RunNumber> {
        let is_damaged = |backup: &&Backup| {
            self.backups.get(&backup.get_index_key()).is_some_and(|it| !it.has_all_objects)
        };
        catalog.iterate_live_backups().filter(is_damaged).map(|backup| backup.number).collect()
    }

    async fn inspect_backup(&mut self, backup: &Backup) -> Result<InspectedBackup, ObjectError> {
        let index_key = backup.get_index_key();
        if let Some(inspected) = self.backups.get(&index_key) {
            return Ok(inspected.clone());
        }
        let index = ignore_pruned(backup, self.location.read_object::<Index>(&index_key).await)?;
        let entries = index.iter().flat_map(|index| &index.volumes);
        let ids = Vec::from_iter(entries.map(|entry| entry.record));
        let mut new_ids = ids.clone();
        new_ids.retain(|id| !self.records.contains_key(id));
        let mut add_reference = |key: &str| self.referenced_keys.insert(xxh3_64(key.as_bytes()));
        add_reference(&index_key);
        let mut results = pin!(self.inspector.inspect_records(new_ids));
        while let Some((id, result)) = results.next().await {
            if let Some(InspectedRecord { packs, damaged_pack }) = ignore_pruned(backup, result)? {
                add_reference(&id.get_key());
                packs.iter().for_each(|pack| _ = add_reference(&pack.get_key()));
                self.records.insert(id, damaged_pack.is_none());
            }
        }
        let inspected = InspectedBackup {
            has_all_objects: index.is_some()
                && ids.iter().all(|id| self.records.get(id) == Some(&true)),
            ordered: OrderedBackup { backup: backup.clone(), start: index.and_then(|it| it.start) },
        };
        self.backups.insert(index_key, inspected.clone());
        Ok(inspected)
    }
}

/// Returns `None` for a missing object of a recovered backup, which an earlier prune may have deleted.
fn ignore_pruned<T>(
    backup: &Backup,
    result: Result<T, ObjectError>,
) -> Result<Option<T>, ObjectError> {
    match result {
        Err(ObjectError::Missing { .. }) if backup.is_recovered() => Ok(None),
        result => result.map(Some),
    }
}
