//! Rebuilds a missing or corrupt catalog from the indexes, each of which describes its backup.
//!
//! An index does not show whether a prune has removed its backup, or whether its run had ended before
//! it was written. A prune that has read the lost catalog can therefore still delete the objects of a
//! recovered backup. So no run builds on a recovered backup, and it displaces no other in a prune.

use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_records::ObjectError;

use crate::format::{
    Backup, Catalog, INDEXES_PREFIX, Index, PACKS_PREFIX, RECORDS_PREFIX, RunNumber, Scope,
    UNKNOWN_CLUSTER, parse_hex, parse_run_number,
};
use crate::location::{Access, LocationClient};

/// An index has about 100 bytes for each volume.
const MAX_CONCURRENT_INDEX_READS: usize = 16;
/// The runs without an object that a rebuild skips even if the wall clock is behind.
const MIN_RUN_GAP: RunNumber = 1000;

impl LocationClient {
    /// Returns a catalog without open runs. It is empty if no run has stored an object, unless
    /// `is_corrupt` shows that a catalog has existed.
    pub async fn rebuild_catalog(&self, is_corrupt: bool) -> Result<Catalog, ObjectError> {
        let keys = self.list_index_keys().await?;
        let last_writing_run = self.find_last_writing_run().await?;
        let has_runs = is_corrupt || !keys.is_empty() || last_writing_run.is_some();
        let backups: Vec<_> = stream::iter(keys)
            .map(|key| self.read_recovered_backup(key))
            .buffered(MAX_CONCURRENT_INDEX_READS)
            .try_collect()
            .await?;
        let mut backups = Vec::from_iter(backups.into_iter().flatten());
        let mut last_run = backups.iter().map(|backup| backup.number).max().unwrap_or(0);
        // Two attempts of one run can both store an index, and either may have completed the run.
        let mut numbers = std::collections::BTreeSet::new();
        backups.sort_by_key(|backup| (backup.completed_at_unix_seconds, backup.number));
        for backup in backups.iter_mut().filter(|backup| !numbers.insert(backup.number)) {
            last_run += 1;
            backup.number = last_run;
        }
        // No prune deletes the objects of a run above `last_run`.
        last_run = last_run.max(last_writing_run.unwrap_or(0));
        // The lost catalog may have had later runs, whose attempts or prunes may still be running. The
        // Unix time in milliseconds exceeds their numbers, also those that an earlier rebuild has set.
        if has_runs {
            self.runtime.mark_coverage("backup_catalog_rebuilt");
            last_run =
                (last_run + MIN_RUN_GAP).max(self.runtime.get_unix_time().as_millis() as u64);
        }
        Ok(Catalog { last_run, backups, ..Catalog::default() })
    }

    /// Returns the highest run that has a record or a pack. A reader opens no run, so it gets `None`.
    async fn find_last_writing_run(&self) -> Result<Option<RunNumber>, ObjectError> {
        let mut last_run = None;
        if self.access == Access::Write {
            for prefix in [RECORDS_PREFIX, PACKS_PREFIX] {
                let objects = self.store.list_all(prefix, None).await?;
                let runs = objects.iter().filter_map(|object| parse_run_number(&object.key));
                last_run = last_run.max(runs.max());
            }
        }
        Ok(last_run)
    }

    /// The verification of an empty listing can send a PUT, which a reader must not.
    async fn list_index_keys(&self) -> Result<Vec<String>, ObjectError> {
        Ok(match self.access {
            Access::Read => {
                let listing = self.store.list_unverified(INDEXES_PREFIX, None, None).await?;
                listing.iterate_found_objects().map(|object| object.key.clone()).collect()
            }
            Access::Write => {
                let listing = self.store.list_all(INDEXES_PREFIX, None).await?;
                listing.into_iter().map(|object| object.key).collect()
            }
        })
    }

    /// Returns `None` if the index is deleted or certainly corrupt, since no restore can use it.
    async fn read_recovered_backup(&self, key: String) -> Result<Option<Backup>, ObjectError> {
        match self.read_object::<Index>(&key).await {
            Ok(index) => {
                let backup = index.backup.clone().or_else(|| describe_index(&key, &index));
                Ok(backup.map(|backup| Backup { recovered_index_key: Some(key), ..backup }))
            }
            Err(error)
                if error.is_damage()
                    && (self.access == Access::Read || !error.is_unproven_damage()) =>
            {
                tracing::warn!(%error, "the rebuilt backup catalog omits an unreadable index");
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }
}

/// Returns the entry for an index of format version 4, which records no cluster, time or omission.
fn describe_index(key: &str, index: &Index) -> Option<Backup> {
    let named = || index.volumes.iter().filter(|entry| entry.name.is_some());
    Some(Backup {
        number: parse_run_number(key)?,
        scope: Scope { cluster: UNKNOWN_CLUSTER, selection: None },
        index_id: parse_hex(key.rsplit_once('/')?.1)?,
        volume_count: named().count() as u64,
        snapshot_count: named().map(|entry| entry.snapshot_count).sum(),
        ..Backup::default()
    })
}
