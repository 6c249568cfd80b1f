//! The order of backups whose attempts may have overlapped.
//!
//! The catalog has the order of completion, in which a slow backup follows one with newer content.
//! An index of format version 4 has no [`AttemptStart`], so its backup is ordered by the servers' clocks.

use crate::format::{AttemptStart, Backup, Catalog};

impl Catalog {
    /// Call it on the result of [`Catalog::join_run`].
    pub fn get_attempt_start(&self) -> AttemptStart {
        let open_runs = self.open_runs.iter().map(|run| run.number).collect();
        AttemptStart { last_run: self.last_run, open_runs }
    }
}

#[derive(Clone)]
pub(crate) struct OrderedBackup {
    pub backup: Backup,
    pub start: Option<AttemptStart>,
}

impl OrderedBackup {
    /// `other` must precede this backup in the catalog.
    pub fn has_started_after_end(&self, other: &Backup) -> bool {
        match &self.start {
            Some(AttemptStart { last_run, open_runs }) => {
                other.number <= *last_run && !open_runs.contains(&other.number)
            }
            None => {
                (other.completed_at_unix_seconds, other.number)
                    < (self.backup.started_at_unix_seconds, self.backup.number)
            }
        }
    }

    pub fn has_started_after_start(&self, other: &Self) -> bool {
        let get_clock_position = |it: &Self| (it.backup.started_at_unix_seconds, it.backup.number);
        match (&self.start, &other.start) {
            (Some(own_start), Some(other_start)) => own_start.last_run > other_start.last_run,
            _ => get_clock_position(self) > get_clock_position(other),
        }
    }
}
