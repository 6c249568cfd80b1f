//! Limits a listener's connections, so that unauthenticated ones cannot exclude the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// The eviction signals of the unauthenticated connections, in order of arrival.
type EvictionSignals = Arc<Mutex<BTreeMap<u64, Arc<Notify>>>>;

pub(crate) struct ConnectionSlots {
    permits: Arc<Semaphore>,
    unauthenticated: EvictionSignals,
    last_id: u64,
}

pub(crate) struct ConnectionSlot {
    id: u64,
    eviction: Arc<Notify>,
    unauthenticated: EvictionSignals,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionSlots {
    pub fn new(slot_count: usize) -> Self {
        Self {
            permits: Arc::new(Semaphore::new(slot_count)),
            unauthenticated: Arc::default(),
            last_id: 0,
        }
    }

    /// At the limit, evicts the oldest unauthenticated connection. Returns `None` if there is none.
    pub async fn acquire_slot(&mut self) -> Option<Arc<ConnectionSlot>> {
        if self.permits.available_permits() == 0 {
            self.unauthenticated.lock().pop_first()?.1.notify_one();
        }
        let _permit = self.permits.clone().acquire_owned().await.ok()?;
        self.last_id += 1;
        let (id, eviction) = (self.last_id, Arc::new(Notify::new()));
        self.unauthenticated.lock().insert(id, eviction.clone());
        Some(Arc::new(ConnectionSlot {
            id,
            eviction,
            unauthenticated: self.unauthenticated.clone(),
            _permit,
        }))
    }
}

impl ConnectionSlot {
    pub fn mark_authenticated(&self) {
        self.unauthenticated.lock().remove(&self.id);
    }

    /// The caller must then drop the slot at once, since the listener waits for it.
    pub async fn wait_for_eviction(&self) {
        self.eviction.notified().await;
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.unauthenticated.lock().remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_the_oldest_unauthenticated_connection_is_evicted() {
        let mut slots = ConnectionSlots::new(3);
        let held = [(); 3].map(|()| slots.acquire_slot().now_or_never().flatten().unwrap());
        held[0].mark_authenticated();
        assert!(slots.acquire_slot().now_or_never().is_none());
        let evictions = held.each_ref().map(|it| it.wait_for_eviction().now_or_never().is_some());
        assert_eq!(evictions, [false, true, false]);
        held[2].mark_authenticated();
        assert!(matches!(slots.acquire_slot().now_or_never(), Some(None)));
    }
}
