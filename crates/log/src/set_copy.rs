//! A set of servers in the state of an incarnation's log: its peer set, or the copy of its replicated
//! log's set. Without that copy, one damaged object would hide the members that grant the owner a
//! lease, and that hold its last saved writes.

use snapdisk_runtime::Watch;

/// Passes a set to the lease renewals, which store it.
pub(crate) struct SetCopy<T>(Watch<Versions<T>>);

struct Versions<T> {
    requested: Option<T>,
    stored: Option<T>,
}

impl<T> Default for SetCopy<T> {
    fn default() -> Self {
        Self(Watch::new(Versions { requested: None, stored: None }))
    }
}

impl<T: Clone + PartialEq> SetCopy<T> {
    /// Returns once a renewal has stored `set`.
    pub async fn store_set(&self, set: T) {
        self.0.update(|versions| versions.requested = Some(set));
        self.0.wait_until(|versions| versions.stored == versions.requested).await;
    }

    pub async fn wait_for_request(&self) {
        self.0.wait_until(|versions| versions.stored != versions.requested).await;
    }

    pub fn get_requested_set(&self) -> Option<T> {
        self.0.lock().requested.clone()
    }

    pub fn mark_stored(&self, set: Option<T>) {
        self.0.update(|versions| versions.stored = set);
    }
}
