//! Compares a forwarding server's clock with that of a volume's owner.

use std::time::Duration;

use snapdisk_runtime::{Instant, add_max_clock_drift, get_max_clock_drift};

/// A shorter pause is within the error of the samples, and of the age of a write.
const MIN_CLOCK_STOP: Duration = Duration::from_millis(500);

/// A reading of the owner's clock, which was taken before it was received.
#[derive(Clone, Copy)]
pub struct ClockSample {
    pub owner_time: Instant,
    pub received_at: Instant,
}

impl ClockSample {
    /// Returns a time that the owner's clock has passed when this server's clock reads `time`.
    pub fn convert_time(self, time: Instant) -> Instant {
        let (later, earlier) = (time - self.received_at, self.received_at - time);
        let drift = get_max_clock_drift(later + earlier);
        Instant((self.owner_time.0 + later).saturating_sub(earlier + drift))
    }
}

/// Converts resend times to the owner's clock, also across a pause that has stopped this server's.
#[derive(Clone, Copy)]
pub struct OwnerClock {
    latest: ClockSample,
    /// When the request for `latest` was sent.
    requested_at: Instant,
    /// The last sample before a pause, which makes writes older by that pause, and the last resend
    /// time that it applies to.
    before_pause: Option<(ClockSample, Instant)>,
}

impl OwnerClock {
    pub fn new(sample: ClockSample, requested_at: Instant) -> Self {
        Self { latest: sample, requested_at, before_pause: None }
    }

    pub fn add_sample(
        &mut self,
        sample: ClockSample,
        requested_at: Instant,
        stall_limit: Duration,
    ) {
        let max_elapsed = add_max_clock_drift(sample.received_at - self.requested_at);
        let pause = (sample.owner_time - self.latest.owner_time).saturating_sub(max_elapsed);
        if pause >= MIN_CLOCK_STOP {
            let earlier = self.before_pause.filter(|&(_, end)| sample.received_at <= end);
            let (before, start) = earlier.unwrap_or((self.latest, sample.received_at));
            // With exponential backoff, the client's kernel retransmits within the length of the pause.
            self.before_pause = Some((before, start + pause + stall_limit * 2));
        }
        (self.latest, self.requested_at) = (sample, requested_at);
    }

    pub fn convert_time(&self, resend_time: Instant) -> Instant {
        let before_pause = self.before_pause.filter(|&(_, end)| resend_time <= end);
        before_pause.map_or(self.latest, |(sample, _)| sample).convert_time(resend_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converted_time_errs_toward_the_past() {
        let create_time = |seconds| Instant(Duration::from_secs(seconds));
        let sample = ClockSample { owner_time: create_time(1000), received_at: create_time(100) };
        assert_eq!(sample.convert_time(create_time(120)), create_time(1019));
        assert_eq!(sample.convert_time(create_time(80)), create_time(979));
    }
}
