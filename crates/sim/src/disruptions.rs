//! Tracks the periods in which an otherwise forbidden outcome is allowed.

use std::sync::Arc;

use parking_lot::Mutex;

#[derive(Clone, Default)]
pub struct Disruptions(Arc<Mutex<Counts>>);

#[derive(Default)]
struct Counts {
    started: u64,
    ended: u64,
}

/// A period, which ends on drop.
pub struct Disruption(Disruptions);

/// The time from its creation until now.
pub struct Observation {
    disruptions: Disruptions,
    ended_count: u64,
}

impl Disruptions {
    pub fn begin_disruption(&self) -> Disruption {
        self.0.lock().started += 1;
        Disruption(self.clone())
    }

    /// Starts a period without an end, for a request that may take effect at any later time.
    pub fn begin_endless_disruption(&self) {
        self.0.lock().started += 1;
    }

    pub fn is_active(&self) -> bool {
        self.begin_observation().was_disrupted()
    }

    pub fn begin_observation(&self) -> Observation {
        Observation { disruptions: self.clone(), ended_count: self.0.lock().ended }
    }
}

impl Drop for Disruption {
    fn drop(&mut self) {
        self.0.0.lock().ended += 1;
    }
}

impl Observation {
    pub fn was_disrupted(&self) -> bool {
        self.disruptions.0.lock().started > self.ended_count
    }
}
