//! Bounds the time for which a request was in the network, or in a socket of this server.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_api::MAX_REQUEST_DELAY;
use snapdisk_runtime::{Instant, Runtime};

const TICK_INTERVAL: Duration = Duration::from_secs(1);
const TICK_COUNT: usize = (MAX_REQUEST_DELAY.as_secs() / TICK_INTERVAL.as_secs()) as usize;

pub struct ServerClock {
    runtime: Runtime,
    /// Distinguishes the readings of this process from those of any other.
    id: u64,
    origin: Instant,
    /// The latest ticks, oldest first. A paused process has none, so they span its pauses too.
    ticks: Mutex<VecDeque<Instant>>,
}

impl ServerClock {
    pub fn new(runtime: Runtime) -> Arc<Self> {
        let (id, origin) = (runtime.random_u64(), runtime.now());
        Arc::new(Self { runtime, id, origin, ticks: Mutex::new([origin; TICK_COUNT].into()) })
    }

    pub async fn record_ticks(self: Arc<Self>) {
        loop {
            self.runtime.sleep(TICK_INTERVAL).await;
            let mut ticks = self.ticks.lock();
            ticks.pop_front();
            ticks.push_back(self.runtime.now());
        }
    }

    pub fn format_reading(&self) -> String {
        format!("{}-{}", self.id, (self.runtime.now() - self.origin).as_micros())
    }

    /// Returns an upper bound on the time since a request was sent. It was read `wait_duration`
    /// ago, and sent after `reading`, which counts only if it is from this process.
    pub fn compute_max_delay(&self, reading: Option<&str>, wait_duration: Duration) -> Duration {
        reading.and_then(|reading| self.measure_reading_age(reading)).unwrap_or_else(|| {
            let oldest_tick = self.ticks.lock()[0];
            (self.runtime.now() - oldest_tick).max(MAX_REQUEST_DELAY) + wait_duration
        })
    }

    fn measure_reading_age(&self, reading: &str) -> Option<Duration> {
        let (_, microseconds) =
            reading.split_once('-').filter(|(id, _)| id.parse() == Ok(self.id))?;
        (self.runtime.now() - self.origin)
            .checked_sub(Duration::from_micros(microseconds.parse().ok()?))
    }
}

#[cfg(test)]
mod tests {
    use snapdisk_sim_runtime::Simulation;

    use super::*;

    #[test]
    fn only_a_reading_of_this_process_shortens_the_delay() {
        Simulation::run(1, async |simulation| {
            let [clock, other_clock] = [(); 2].map(|()| ServerClock::new(simulation.get_runtime()));
            let (reading, other_reading) = (clock.format_reading(), other_clock.format_reading());
            clock.runtime.sleep(TICK_INTERVAL).await;
            assert_eq!(clock.compute_max_delay(Some(&reading), Duration::ZERO).as_secs(), 1);
            let future_reading = format!("{}-99000000", clock.id);
            for reading in [None, Some(&*other_reading), Some(&future_reading), Some("")] {
                assert_eq!(clock.compute_max_delay(reading, Duration::ZERO), MAX_REQUEST_DELAY);
            }
        });
    }

    #[test]
    fn delay_includes_a_recent_pause_of_the_process() {
        Simulation::run(1, async |simulation| {
            let (runtime, process) = (simulation.get_runtime(), simulation.start_process("a", 0));
            let (clock, pause) = (ServerClock::new(process.get_runtime()), MAX_REQUEST_DELAY * 10);
            let _ticker = clock.runtime.spawn(clock.clone().record_ticks());
            process.pause();
            runtime.sleep(pause).await;
            process.resume();
            runtime.sleep(MAX_REQUEST_DELAY / 2).await;
            assert!(clock.compute_max_delay(None, Duration::ZERO) > pause);
            runtime.sleep(MAX_REQUEST_DELAY).await;
            assert!(
                clock.compute_max_delay(None, Duration::ZERO)
                    < MAX_REQUEST_DELAY + 2 * TICK_INTERVAL
            );
        });
    }
}
