//! The times of the faults that change what a plain client may expect.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A cut ends a little later than its duration says, and its held bytes then take time to arrive.
const CUT_MARGIN: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct FaultTimes {
    /// Until then the network may hold the bytes of an NBD connection.
    cut_end: Mutex<Option<Instant>>,
    /// When each server's last planned stop ended, by plain address. `None` during the stop.
    stop_ends: Mutex<BTreeMap<String, Option<Instant>>>,
}

impl FaultTimes {
    pub fn record_cut(&self, duration: Duration) {
        let mut end = self.cut_end.lock();
        *end = (*end).max(Some(Instant::now() + duration + CUT_MARGIN));
    }

    pub fn was_cut_since(&self, time: Instant) -> bool {
        *self.cut_end.lock() > Some(time)
    }

    pub fn record_stop_start(&self, address: String) {
        self.stop_ends.lock().insert(address, None);
    }

    pub fn record_stop_end(&self, address: String) {
        self.stop_ends.lock().insert(address, Some(Instant::now()));
    }

    pub fn was_stopped_since(&self, address: &str, time: Instant) -> bool {
        self.stop_ends.lock().get(address).is_some_and(|end| end.is_none_or(|end| end > time))
    }
}
