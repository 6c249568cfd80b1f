//! Exponential delays between retries.

use std::time::Duration;

use crate::Runtime;

/// A delay that doubles with each use, up to a maximum.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    initial_delay: Duration,
    max_delay: Duration,
    delay: Duration,
}

impl Backoff {
    pub const fn new(initial_delay: Duration, max_delay: Duration) -> Self {
        Self { initial_delay, max_delay, delay: initial_delay }
    }

    /// Returns the current delay, without changing it.
    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    /// Doubles the delay, and returns the new value.
    pub fn increase_delay(&mut self) -> Duration {
        self.delay = self.delay.saturating_mul(2).min(self.max_delay);
        self.delay
    }

    /// Returns the current delay, and doubles it for the next call.
    pub fn take_delay(&mut self) -> Duration {
        let delay = self.delay;
        self.increase_delay();
        delay
    }

    /// Sleeps for a random fraction of [`Backoff::take_delay`], so that callers which failed
    /// together do not retry together.
    pub async fn sleep_with_jitter(&mut self, runtime: &Runtime) {
        runtime.sleep(runtime.random_duration(self.take_delay())).await;
    }

    pub fn reset_delay(&mut self) {
        self.delay = self.initial_delay;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_doubles_up_to_the_maximum_until_it_is_reset() {
        let mut backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(5));
        assert_eq!([(); 5].map(|()| backoff.take_delay().as_secs()), [1, 2, 4, 5, 5]);
        backoff.reset_delay();
        assert_eq!(backoff.get_delay().as_secs(), 1);
        assert_eq!(backoff.increase_delay().as_secs(), 2);
    }

    #[test]
    fn delay_saturates() {
        assert_eq!(Backoff::new(Duration::MAX, Duration::MAX).increase_delay(), Duration::MAX);
    }
}
