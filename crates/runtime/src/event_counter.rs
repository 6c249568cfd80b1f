//! Counters of infrequent events, which servers export as metrics.

use std::sync::atomic::{AtomicU64, Ordering};

use crate::Runtime;

/// A process-wide counter, declared with [`declare_events`](crate::declare_events).
#[derive(Debug)]
pub struct EventCounter {
    name: &'static str,
    count: AtomicU64,
}

impl EventCounter {
    #[doc(hidden)]
    pub const fn new(name: &'static str) -> Self {
        Self { name, count: AtomicU64::new(0) }
    }

    pub fn get_name(&self) -> &'static str {
        self.name
    }

    /// Simulated processes share this total, so a test reads the simulation's coverage marks.
    pub fn get_count(&self) -> u64 {
        self.count.load(Ordering::Relaxed)
    }
}

impl Runtime {
    /// Increments `counter`, and sets the coverage mark of the same name.
    pub fn record_event(&self, counter: &EventCounter) {
        counter.count.fetch_add(1, Ordering::Relaxed);
        self.mark_coverage(counter.name);
    }
}

/// Declares a crate's [`EventCounter`]s, and `COUNTERS`, which lists them for the metrics endpoint.
#[macro_export]
macro_rules! declare_events {
    ($($(#[$attribute:meta])* $visibility:vis $counter:ident = $name:literal;)+) => {
        $(
            $(#[$attribute])*
            $visibility static $counter: $crate::EventCounter = $crate::EventCounter::new($name);
        )+
        pub static COUNTERS: &[&$crate::EventCounter] = &[$(&$counter),+];
    };
}
