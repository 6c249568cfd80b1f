//! Bounds the arrival of a device's first write before a handover.
//!
//! The driver does not say when it queued a request, and holds it for any time while the gateway is
//! paused or dead. So the gateway records the last time at which the device had no write.

use std::time::Duration;

use snapdisk_runtime::Task;

use super::device_path::DevicePath;
use super::request_load::may_have_pending_write;
use crate::nbd_gateway::NbdGateway;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// The driver does not count a request while it waits for a socket, or is queued again.
const MIN_IDLE_SAMPLE_COUNT: u32 = 4;

struct IdleMonitor<F> {
    gateway: NbdGateway,
    path: DevicePath,
    is_socket_open: F,
    idle_sample_count: u32,
}

impl<F: Fn() -> bool> IdleMonitor<F> {
    /// Returns false once the handover has taken place.
    async fn take_next_sample(&mut self) -> bool {
        let (runtime, device) = (self.gateway.get_runtime(), self.gateway.get_device());
        if device.get_handover_gate().is_open() {
            return false;
        }
        runtime.sleep(SAMPLE_INTERVAL).await;
        let now = runtime.now();
        let is_idle = (self.is_socket_open)() && !may_have_pending_write(self.path);
        self.idle_sample_count = if is_idle { self.idle_sample_count + 1 } else { 0 };
        if self.idle_sample_count >= MIN_IDLE_SAMPLE_COUNT {
            device.record_idle_kernel_device(now);
        }
        true
    }
}

/// Returns once the first time is recorded, unless a write waits. The task ends at the handover.
pub(super) async fn start_idle_monitor(
    gateway: &NbdGateway,
    path: DevicePath,
    is_socket_open: impl Fn() -> bool + Send + 'static,
) -> Task<()> {
    let mut monitor =
        IdleMonitor { gateway: gateway.clone(), path, is_socket_open, idle_sample_count: 0 };
    for _ in 0..MIN_IDLE_SAMPLE_COUNT {
        monitor.take_next_sample().await;
    }
    gateway.get_runtime().spawn(async move { while monitor.take_next_sample().await {} })
}
