//! Bounds the arrival of a device's first write before a handover.
//!
//! The driver does not say when it queued a request, and holds it for any time while the gateway is
//! paused or dead. So the gateway records the last time at which the device had no write.

use std::fs;
use std::time::Duration;

use snapdisk_runtime::Task;

use super::device_path::DevicePath;
use super::request_load::read_counters;
use super::request_sampler::RequestSample;
use super::scheduler::is_scheduler_disabled;
use crate::nbd_gateway::NbdGateway;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// The driver does not count a request while it waits for a socket, or is queued again.
const MIN_IDLE_SAMPLE_COUNT: u32 = 4;

struct IdleMonitor<F> {
    gateway: NbdGateway,
    path: DevicePath,
    sample_requests: F,
    previous_sample: Option<RequestSample>,
    idle_sample_count: u32,
}

impl<F: Fn() -> Option<RequestSample>> IdleMonitor<F> {
    /// Returns false once the handover has taken place.
    async fn take_next_sample(&mut self) -> bool {
        let (runtime, device) = (self.gateway.get_runtime(), self.gateway.get_device());
        if device.get_handover_gate().is_open() {
            return false;
        }
        runtime.sleep(SAMPLE_INTERVAL).await;
        let (now, path) = (runtime.now(), self.path);
        let sample = (self.sample_requests)();
        let is_unchanged = std::mem::replace(&mut self.previous_sample, sample) == sample;
        let is_idle = match sample {
            Some(sample) => {
                let check = move || may_have_unsent_write(path, sample, is_unchanged);
                // A waiter for a tag can send its write during the check.
                !tokio::task::spawn_blocking(check).await.unwrap_or(true)
                    && (self.sample_requests)().is_some()
            }
            None => false,
        };
        self.idle_sample_count = if is_idle { self.idle_sample_count + 1 } else { 0 };
        if self.idle_sample_count >= MIN_IDLE_SAMPLE_COUNT {
            device.record_idle_kernel_device(now);
        }
        true
    }
}

/// Reports whether the driver may hold a write or a discard that the current socket has not received:
/// one of an earlier socket, or one that waits for a tag. It is also true if `inflight` is unreadable.
/// `is_unchanged` says that `sample` equals the previous one.
///
/// It must not run on the thread that serves the device: a change of a queue attribute holds the lock
/// of all attributes while it waits for the device's requests.
fn may_have_unsent_write(path: DevicePath, sample: RequestSample, is_unchanged: bool) -> bool {
    let [read_count, write_count] = read_counters(path, "inflight")[..] else { return true };
    if read_counters(path, "queue/iostats") != [1] {
        // `inflight` is disabled, so only a device without any request is known to have no write.
        return write_count > 0
            || !(sample.is_first_socket && is_unchanged && sample.unanswered_count == 0);
    }
    // `inflight` omits the requests that were queued while `iostats` was 0.
    let read_count = read_count.max(sample.unanswered_count);
    // The kernel wakes the waiters in batches, so one free tag proves nothing.
    let are_tags_used =
        || read_counters(path, "queue/nr_requests").first() <= Some(&(2 * read_count));
    // A waiter can get its tag between the first sample of `inflight` and that of the waiters.
    let has_no_write = || read_counters(path, "inflight").get(1) == Some(&0);
    write_count > 0
        || read_count > 0 && are_tags_used() && !(has_no_tag_waiter(path) && has_no_write())
}

/// Returns false without debugfs. The kernel counts a waiter until it runs again, and does not serve
/// waiters in order. See `journal/waiters-for-a-devices-tags.md`.
fn has_no_tag_waiter(path: DevicePath) -> bool {
    let name = path.get_name();
    let tags = fs::read_to_string(format!("/sys/kernel/debug/block/{name}/hctx0/tags"));
    let tags = tags.unwrap_or_default();
    // A scheduler queues requests elsewhere.
    tags.lines().find_map(|line| line.strip_prefix("ws_active=")) == Some("0")
        && is_scheduler_disabled(&name)
}

/// Returns once the first time is recorded, unless a write waits. The task ends at the handover.
pub(super) async fn start_idle_monitor(
    gateway: &NbdGateway,
    path: DevicePath,
    sample_requests: impl Fn() -> Option<RequestSample> + Send + 'static,
) -> Task<()> {
    let previous_sample = sample_requests();
    let mut monitor = IdleMonitor {
        gateway: gateway.clone(),
        path,
        sample_requests,
        previous_sample,
        idle_sample_count: 0,
    };
    for _ in 0..MIN_IDLE_SAMPLE_COUNT {
        monitor.take_next_sample().await;
    }
    gateway.get_runtime().spawn(async move { while monitor.take_next_sample().await {} })
}
