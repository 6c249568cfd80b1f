//! The servers that an owner avoids as peers, and the rate at which it replaces slow ones.

use std::collections::BTreeMap;
use std::time::Duration;

use snapdisk_format::LogId;
use snapdisk_runtime::Instant;

/// An incarnation that has failed or has been slow in a set is chosen last for this long.
const FAILURE_DURATION: Duration = Duration::from_secs(60);
/// A slow incarnation is chosen only instead of an avoided one for this long. Each return to one that
/// is still slow delays commits for about 2 s, which must stay well below 1% of the time.
const SLOWNESS_DURATION: Duration = Duration::from_secs(600);
/// The least time between two searches for the replacement of a slow peer.
const SEARCH_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Avoidance {
    /// By incarnation, so that a restarted server gets its share of replicas at once.
    faults: BTreeMap<LogId, Fault>,
    last_search_time: Instant,
}

struct Fault {
    time: Instant,
    is_slow: bool,
}

impl Avoidance {
    /// A server that fails again after its [`FAILURE_DURATION`] counts as slow.
    pub fn record_failure(&mut self, server: LogId, now: Instant) {
        self.remove_expired_faults(now);
        let is_repeated = |fault: &Fault| fault.is_slow || now - fault.time >= FAILURE_DURATION;
        let is_slow = self.faults.get(&server).is_some_and(is_repeated);
        self.faults.insert(server, Fault { time: now, is_slow });
    }

    /// Returns whether a search for the replacement of a slow peer may start at `now`.
    pub fn admit_search(&mut self, now: Instant) -> bool {
        let is_admitted = now >= self.last_search_time + SEARCH_INTERVAL;
        if is_admitted {
            self.last_search_time = now;
        }
        is_admitted
    }

    pub fn record_replacement(&mut self, slow_servers: impl Iterator<Item = LogId>, now: Instant) {
        self.remove_expired_faults(now);
        self.faults.extend(slow_servers.map(|log| (log, Fault { time: now, is_slow: true })));
    }

    /// Gives a formerly slow server that has become a peer again the rank of any other.
    pub fn record_choice(&mut self, server: LogId, now: Instant) {
        if self.is_slow(server, now) && !self.is_avoided(server, now) {
            self.faults.remove(&server);
        }
    }

    pub fn is_slow(&self, server: LogId, now: Instant) -> bool {
        let is_current = |fault: &Fault| fault.is_slow && now - fault.time < SLOWNESS_DURATION;
        self.faults.get(&server).is_some_and(is_current)
    }

    pub fn is_avoided(&self, server: LogId, now: Instant) -> bool {
        self.faults.get(&server).is_some_and(|fault| now - fault.time < FAILURE_DURATION)
    }

    fn remove_expired_faults(&mut self, now: Instant) {
        self.faults.retain(|_, fault| now - fault.time < SLOWNESS_DURATION);
    }
}
