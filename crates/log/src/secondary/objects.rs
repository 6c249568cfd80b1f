//! The keys of a log on its secondary shard, and their deletion.

use snapdisk_format::log::{LogState, SEAL_LENGTH};
use snapdisk_format::{EntryNumber, LogId, keys};
use snapdisk_records::ObjectError;
use snapdisk_store::{ListedObject, Store};

pub(crate) struct SecondaryObjects {
    pub store: Store,
    pub log: LogId,
    pub prefix: String,
}

impl SecondaryObjects {
    /// Returns `None` if `store` has one shard. The choice of the prefix is part of the stored format.
    pub fn new(store: &Store, log: LogId) -> Option<Self> {
        if store.get_shard_count() == 1 {
            return None;
        }
        let primary_index = store.get_shard_index(&keys::get_log_state_key(log));
        let mut prefixes = (0..).map(|salt| keys::get_secondary_prefix(log, salt));
        let prefix = prefixes.find(|prefix| store.get_shard_index(prefix) != primary_index)?;
        Some(Self { store: store.clone(), log, prefix })
    }

    pub fn get_keys(&self, number: EntryNumber) -> [String; 2] {
        keys::get_secondary_keys(&self.prefix, number)
    }

    /// Returns the last possible key below entry `number`.
    pub fn get_previous_key(&self, number: EntryNumber) -> Option<String> {
        let [_, key] = self.get_keys(EntryNumber(number.0.checked_sub(1)?));
        Some(key)
    }

    /// Deletes the entries from `start` to `end`, which the primary shard must have stored.
    pub async fn delete_entries(
        &self,
        start: EntryNumber,
        end: EntryNumber,
    ) -> Result<(), ObjectError> {
        let [start_after, last_key] = [start, end].map(|number| self.get_previous_key(number));
        let listing =
            self.store.list_unverified(&self.prefix, start_after.as_deref(), last_key.as_deref());
        let listing = listing.await?;
        let is_obsolete =
            |it: &&ListedObject| find_entry_number(it).is_some_and(|number| number < end);
        let objects = listing.iterate_found_objects().filter(is_obsolete);
        Ok(self.store.delete(&Vec::from_iter(objects.map(|object| object.key.clone()))).await?)
    }
}

/// Returns `None` for a seal, which is never deleted, and for an object that is not on a secondary shard.
pub(crate) fn find_entry_number(object: &ListedObject) -> Option<EntryNumber> {
    let (_, number) = keys::parse_secondary_key(&object.key)?;
    (object.size_bytes != SEAL_LENGTH).then_some(number)
}

/// Deletes the repeated entries that no takeover will read, in a log of any phase. The log's own server
/// leaves late duplicates, and its last entries.
pub async fn collect_secondary_entries(
    store: &Store,
    log: LogId,
    state: &LogState,
) -> Result<(), ObjectError> {
    let Some(objects) = SecondaryObjects::new(store, log) else { return Ok(()) };
    let end = if state.is_closed() { EntryNumber::MAX } else { state.stored_end };
    objects.delete_entries(EntryNumber(0), end).await
}
