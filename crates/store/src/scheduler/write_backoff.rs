//! Derives from a shard's throttled writes how far this server should lower its write rate.
//!
//! The factor depends only on recent responses, so all servers that share a limit converge on the
//! same rate. See `journal/fleet-on-one-machine.md`.

use std::time::Duration;

use snapdisk_runtime::Instant;

const FACTOR_PER_THROTTLED_WRITE: f64 = 1.15;
/// The weight of a throttled write falls to 1/e in this time.
const DECAY_DURATION: Duration = Duration::from_secs(5);
const MAX_FACTOR: f64 = 16.0;

#[derive(Default)]
pub(crate) struct WriteBackoff {
    /// The factor at `last_throttled_at` is e to this power.
    exponent: f64,
    last_throttled_at: Instant,
}

impl WriteBackoff {
    pub(crate) fn record_throttled_write(&mut self, now: Instant) {
        self.exponent = (self.get_factor(now) * FACTOR_PER_THROTTLED_WRITE).min(MAX_FACTOR).ln();
        self.last_throttled_at = now;
    }

    pub(crate) fn get_factor(&self, now: Instant) -> f64 {
        let age = (now - self.last_throttled_at).div_duration_f64(DECAY_DURATION);
        (self.exponent * (-age).exp()).exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn factor_is_bounded_and_returns_to_one() {
        let (mut backoff, now) = (WriteBackoff::default(), Instant::default());
        assert_eq!(backoff.get_factor(now), 1.0);
        (0..1000).for_each(|_| backoff.record_throttled_write(now));
        assert!((backoff.get_factor(now) - MAX_FACTOR).abs() < 1e-9);
        assert!(backoff.get_factor(now + Duration::from_secs(20)) < 1.06);
    }
}
