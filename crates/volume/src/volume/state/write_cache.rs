//! Maintains [`Manifest::is_write_cache_disabled`], which lets a takeover record no loss of writes.
//!
//! A write-back session is a plain session that acknowledges a write before it is durable.

use snapdisk_format::WriteSequence;
use snapdisk_format::manifest::Manifest;

use super::State;

pub(super) struct WriteCache {
    session_count: usize,
    /// The last applied write when a write-back session last ended.
    last_cached_sequence: WriteSequence,
    /// The stored manifest, or that of a pending CAS, has `is_write_cache_disabled`.
    pub may_be_disabled: bool,
}

impl WriteCache {
    pub fn new(manifest: &Manifest) -> Self {
        Self {
            session_count: 0,
            last_cached_sequence: WriteSequence::default(),
            may_be_disabled: manifest.is_write_cache_disabled,
        }
    }
}

impl State {
    pub fn add_write_back_session(&mut self) {
        self.write_cache.session_count += 1;
    }

    pub fn remove_write_back_session(&mut self) {
        self.write_cache.session_count -= 1;
        self.write_cache.last_cached_sequence = self.applied.sequence;
    }

    /// Reports whether a new write-back session must wait for a manifest update.
    pub fn may_write_cache_be_disabled(&self) -> bool {
        self.write_cache.may_be_disabled
    }

    /// Records the use of the write cache in `next`, which the caller must then store and adopt.
    pub fn record_write_cache(&mut self, next: &mut Manifest) {
        let cache = &mut self.write_cache;
        let is_empty =
            cache.last_cached_sequence <= self.durable.sequence.max(next.covered_sequence);
        // A connection that has yet to follow the volume must not need another manifest update.
        let is_expected = !cache.may_be_disabled
            && self.connections.list_absent_connections().iter().any(|it| !it.is_write_through);
        next.set_write_cache_enabled(cache.session_count > 0 || !is_empty || is_expected);
        cache.may_be_disabled |= next.is_write_cache_disabled;
    }
}
