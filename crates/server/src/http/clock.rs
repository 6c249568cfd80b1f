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
    /// The latest ticks, oldest first. A paused process has none, so they span its pauses too.
    ticks: Mutex<VecDeque<Instant>>,
}

impl ServerClock {
    pub fn new(runtime: Runtime) -> Arc<Self> {
        let ticks = Mutex::new([runtime.now(); TICK_COUNT].into());
        Arc::new(Self { runtime, ticks })
    }

    pub async fn record_ticks(self: Arc<Self>) {
        loop {
            self.runtime.sleep(TICK_INTERVAL).await;
            let mut ticks = self.ticks.lock();
            ticks.pop_front();
            ticks.push_back(self.runtime.now());
        }
    }

    /// Returns an upper bound on the time since a request was sent. The server read the request
    /// `wait_duration` ago.
    pub fn compute_max_delay(&self, wait_duration: Duration) -> Duration {
        let oldest_tick = self.ticks.lock()[0];
        (self.runtime.now() - oldest_tick).max(MAX_REQUEST_DELAY) + wait_duration
    }
}

#[cfg(test)]
mod tests {
    use snapdisk_sim_runtime::Simulation;

    use super::*;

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
            assert!(clock.compute_max_delay(Duration::ZERO) > pause);
            runtime.sleep(MAX_REQUEST_DELAY).await;
            assert!(
                clock.compute_max_delay(Duration::ZERO) < MAX_REQUEST_DELAY + 2 * TICK_INTERVAL
            );
        });
    }
}
