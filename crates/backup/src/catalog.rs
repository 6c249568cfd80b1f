//! The rules of a location's catalog, which order runs against prunes without a clock or a lock.
//!
//! A run references only its own objects, and those of backups that were not retired at some time
//! while it was open. A retired backup stays in the catalog until those runs have ended. A run becomes
//! a backup only while it is open. So no later catalog references an object that one read of the
//! catalog shows to be garbage, and a prune can pause for any time.

use snapdisk_api::{ApiError, BackupInfo, ErrorCode};
use snapdisk_format::envelope::Record;
use snapdisk_records::{ObjectError, Versioned, find_record_damage, read_required_record};
use snapdisk_store::{ETag, PutOutcome};

use crate::format::{
    Backup, CATALOG_KEY, Catalog, LOCATION_FORMAT_VERSION, RECOVERED_CATALOG_FORMAT_VERSION, Run,
    RunNumber, Scope,
};
use crate::location::LocationClient;

/// Each further repair requires that the catalog was damaged again during the previous one.
const MAX_REPAIR_COUNT: u32 = 10;
const MAX_ENTRY_COUNT: usize = 10_000;

impl Catalog {
    /// Returns the backups that users see, in the order of their completion.
    pub fn iterate_live_backups(&self) -> impl DoubleEndedIterator<Item = &Backup> {
        self.backups.iter().filter(|backup| backup.retired_after_run.is_none())
    }

    pub fn is_run_open(&self, number: RunNumber) -> bool {
        self.open_runs.iter().any(|run| run.number == number)
    }

    /// Numbers a new attempt. Returns the open run of `scope`, which it opens if there is none.
    pub fn join_run(
        &mut self,
        scope: Scope,
        is_full: bool,
        started_at_unix_seconds: u64,
    ) -> Result<RunNumber, ApiError> {
        let mut runs = self.open_runs.iter_mut();
        if let Some(run) = runs.find(|run| (run.scope, run.is_full) == (scope, is_full)) {
            run.started_at_unix_seconds = started_at_unix_seconds;
            self.last_run += 1;
            return Ok(run.number);
        }
        if self.backups.len() + self.open_runs.len() >= MAX_ENTRY_COUNT {
            let message = format!("the location has {MAX_ENTRY_COUNT} backups; prune some");
            return Err(ApiError::new(ErrorCode::LimitExceeded, message));
        }
        self.last_run += 1;
        self.open_runs.push(Run { number: self.last_run, scope, is_full, started_at_unix_seconds });
        Ok(self.last_run)
    }

    /// Does nothing if the run has ended, since a prune may then have deleted its objects.
    ///
    /// A full backup ends the incremental runs of which it has all volumes, and so all progress. They build
    /// on the backups whose damage it may repair, and the backup that completes last is the next base.
    pub fn complete_run(&mut self, backup: &Backup, is_full: bool) {
        if self.is_run_open(backup.number) {
            let is_covered = |scope: Scope| {
                backup.scope == scope || backup.scope == Scope { selection: None, ..scope }
            };
            let is_outdated = |run: &Run| is_full && !run.is_full && is_covered(run.scope);
            self.open_runs.retain(|run| run.number != backup.number && !is_outdated(run));
            self.backups.push(backup.clone());
        }
    }

    /// Retires the backups and ends the runs that `is_selected` accepts. Then drops each retired backup
    /// that no open run can reference.
    pub fn remove_entries(&mut self, is_selected: impl Fn(RunNumber) -> bool) {
        self.open_runs.retain(|run| !is_selected(run.number));
        for backup in self.backups.iter_mut().filter(|backup| is_selected(backup.number)) {
            backup.retired_after_run.get_or_insert(self.last_run);
        }
        let first_open_run = self.open_runs.iter().map(|run| run.number).min();
        self.backups.retain(|backup| {
            backup.retired_after_run.is_none_or(|last| first_open_run.is_some_and(|it| it <= last))
        });
    }

    /// Reports whether the objects that run `number` wrote are garbage unless a backup references them.
    pub fn has_run_ended(&self, number: RunNumber) -> bool {
        number <= self.last_run && !self.is_run_open(number)
    }
}

impl Backup {
    pub fn describe_backup(&self) -> BackupInfo {
        BackupInfo {
            id: self.number,
            cluster: format!("{:016x}", self.scope.cluster),
            has_all_volumes: self.scope.selection.is_none(),
            started_at_unix_seconds: self.started_at_unix_seconds,
            completed_at_unix_seconds: self.completed_at_unix_seconds,
            volume_count: self.volume_count,
            snapshot_count: self.snapshot_count,
            omitted_volume_count: self.omitted_volume_count,
            transferred_bytes: self.transferred_bytes,
            is_recovered: self.is_recovered(),
        }
    }
}

impl LocationClient {
    /// Rebuilds a missing or corrupt catalog, without storing the result.
    pub async fn read_catalog(&self) -> Result<Catalog, ObjectError> {
        match self.read_object(CATALOG_KEY).await {
            Err(error) if error.is_damage() => self.rebuild_catalog(false).await,
            result => result,
        }
    }

    /// Returns a stored catalog that `edit` leaves unchanged, or its stored result. After a conflict,
    /// `edit` can get a catalog that has its earlier result.
    pub async fn edit_catalog(
        &self,
        mut edit: impl FnMut(&mut Catalog) -> Result<(), ApiError>,
    ) -> Result<Catalog, ApiError> {
        loop {
            let stored = self.read_or_create_catalog().await?;
            let mut next = stored.value.clone();
            edit(&mut next)?;
            if next == stored.value || self.swap_catalog(Some(&stored.etag), &mut next).await? {
                return Ok(next);
            }
        }
    }

    /// Makes every replacement fail that is based on an earlier read of the catalog.
    pub async fn fence_catalog(&self) -> Result<(), ObjectError> {
        let Versioned { mut value, etag } = self.read_or_create_catalog().await?;
        self.swap_catalog(Some(&etag), &mut value).await.map(drop)
    }

    /// Returns `false` if another write is current, before which this one may have been applied.
    pub async fn swap_catalog(
        &self,
        expected: Option<&ETag>,
        next: &mut Catalog,
    ) -> Result<bool, ObjectError> {
        next.commit_id = self.runtime.random_u64();
        let version = match next.backups.iter().any(Backup::is_recovered) {
            true => RECOVERED_CATALOG_FORMAT_VERSION,
            false => LOCATION_FORMAT_VERSION,
        };
        let bytes = next.encode_with_version(CATALOG_KEY, version);
        let outcome = self.store.compare_and_swap(CATALOG_KEY, expected, bytes).await?;
        Ok(matches!(outcome, PutOutcome::Applied(_)))
    }

    pub async fn read_or_create_catalog(&self) -> Result<Versioned<Catalog>, ObjectError> {
        let mut repair_count = 0;
        loop {
            match read_required_record(&self.store, CATALOG_KEY).await {
                Err(error) if error.is_damage() && repair_count < MAX_REPAIR_COUNT => {}
                result => return result,
            }
            self.repair_catalog().await?;
            repair_count += 1;
        }
    }

    /// Replaces a missing or certainly corrupt catalog with a rebuilt one.
    async fn repair_catalog(&self) -> Result<(), ObjectError> {
        let Some(damage) = find_record_damage::<Catalog>(&self.store, CATALOG_KEY).await? else {
            return Ok(());
        };
        damage.require_proof()?;
        let mut catalog = self.rebuild_catalog(damage.get_etag().is_some()).await?;
        // The first run of a location also finds no catalog.
        if self.swap_catalog(damage.get_etag(), &mut catalog).await? && catalog.last_run > 0 {
            tracing::warn!(location = self.name, "rebuilt the corrupt or missing {CATALOG_KEY}");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCOPE: Scope = Scope { cluster: 1, selection: None };

    fn create_backup(number: RunNumber) -> Backup {
        Backup { number, scope: SCOPE, ..Backup::default() }
    }

    #[test]
    fn retired_backup_stays_until_the_runs_that_may_reference_it_have_ended() {
        let mut catalog = Catalog::default();
        assert_eq!(catalog.join_run(SCOPE, false, 0), Ok(1));
        catalog.complete_run(&create_backup(1), false);
        assert_eq!(catalog.join_run(SCOPE, false, 0), Ok(2));
        assert_eq!(catalog.join_run(SCOPE, false, 0), Ok(2));
        catalog.remove_entries(|number| number == 1);
        assert_eq!((catalog.backups.len(), catalog.iterate_live_backups().count()), (1, 0));
        assert_eq!(catalog.join_run(SCOPE, true, 0), Ok(4));
        catalog.remove_entries(|number| number == 2);
        catalog.complete_run(&create_backup(2), false);
        assert_eq!(catalog.backups, []);
        assert_eq!([1, 2, 4, 5].map(|it| catalog.has_run_ended(it)), [true, true, false, false]);
    }
}
