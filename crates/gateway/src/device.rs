//! The request queue as a block device.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use snapdisk_block::{
    BlockDevice, Completion, DeviceInfo, MAX_DATA_RANGES_QUERY_BYTES, MemoryAccount, Query,
    QueryKind, Write, WriteBuffer, WriteSubmission,
};
use snapdisk_format::manifest::GatewayPosition;
use snapdisk_protocol::gateway::{Command, FrameWriter, Opened, Progress, QueryId};
use snapdisk_runtime::{Instant, Runtime, Watch};

use crate::config::GatewayConfig;
use crate::error::GatewayError;
use crate::handover_gate::{Arrival, HandoverGate};
use crate::queue::RequestQueue;
use crate::statistics::GatewayStatistics;
use crate::write_ring::{EMPTY_WRITE_KIND, Recovered, WriteRing};

/// The gateway flushes by itself after this fraction of the write buffer, so that several flushes
/// overlap and a bulk writer does not wait for one round trip to the store at a time.
const FLUSHES_PER_WRITE_BUFFER: u32 = 8;

/// The resolution of the stall timeout.
const TICK_INTERVAL: Duration = Duration::from_millis(500);

/// A device is idle after this many ticks without a request. Its ring has returned its memory by then.
const IDLE_TICK_COUNT: u64 = 12;
/// An idle device ticks at this interval, since a wait for the write buffer does not wake it.
const IDLE_TICK_INTERVAL: Duration = Duration::from_secs(4);

/// A [`BlockDevice`] that queues its requests for one executor: the link to the volume's owner, or
/// a layer above another device, such as an overlay.
pub struct QueuedDevice<C> {
    runtime: Runtime,
    is_read_only: bool,
    stall_timeout: Duration,
    queue: Watch<RequestQueue<C>>,
    handover_gate: HandoverGate,
    write_buffer: WriteBuffer,
    read_account: Option<Arc<MemoryAccount>>,
    status: Watch<Status>,
    statistics: Mutex<GatewayStatistics>,
}

#[derive(Default)]
struct Status {
    /// `None` until the executor is ready.
    size_bytes: Option<u64>,
    /// The volume's size that a kernel device reflects, if the gateway serves one.
    device_size_bytes: Option<u64>,
    /// `Ok` after a clean detach.
    outcome: Option<Result<(), GatewayError>>,
    is_detach_confirmed: bool,
    /// True once a detach or a failure has begun to answer every request with EIO.
    is_failing_requests: bool,
    failure_callback: Option<Box<dyn FnOnce() + Send>>,
}

impl<C: Completion> QueuedDevice<C> {
    pub fn new(runtime: Runtime, config: &GatewayConfig, is_read_only: bool) -> Self {
        let flush_threshold_bytes = config.write_buffer_bytes / FLUSHES_PER_WRITE_BUFFER;
        // Unflushed writes hold less than the flush threshold, and flushed ones are freed without
        // further input. So a permit of at most this size always becomes available.
        let max_permit_bytes = config.write_buffer_bytes - flush_threshold_bytes;
        let create_account = || config.memory_pool.as_ref().map(|pool| pool.create_account());
        let mut queue = RequestQueue::new(flush_threshold_bytes as usize);
        if config.memory_pool.is_some() {
            queue.limit_uncharged_memory();
        }
        Self {
            runtime,
            is_read_only,
            stall_timeout: config.stall_timeout,
            queue: Watch::new(queue),
            handover_gate: HandoverGate::default(),
            write_buffer: WriteBuffer::new(
                config.write_buffer_bytes,
                max_permit_bytes,
                create_account(),
            ),
            read_account: create_account(),
            status: Watch::default(),
            statistics: Mutex::default(),
        }
    }

    /// Makes an unused device keep its writes in `ring`, after those of an earlier process.
    pub(crate) fn set_ring(
        &self,
        ring: WriteRing,
        recovered: Recovered,
    ) -> Result<(), GatewayError> {
        let mut writes = Vec::new();
        let recorded =
            recovered.writes.into_iter().map(|(offset, kind, it)| (offset, kind, Some(it)));
        // A server may have applied them, so no other write may get their numbers.
        let unrecorded = (0..recovered.unrecorded_count).map(|_| (0, EMPTY_WRITE_KIND, None));
        for (offset, kind, record) in recorded.chain(unrecorded) {
            self.runtime.mark_coverage("gateway_recovered_write");
            let payload_bytes = record.map_or(0, |record| record.payload_bytes);
            let permit =
                tokio::task::unconstrained(self.write_buffer.acquire_permit(payload_bytes));
            let permit = permit.now_or_never().ok_or_else(|| {
                GatewayError::InvalidState("its writes exceed the write buffer".to_owned())
            })?;
            let account = self.write_buffer.account.as_ref();
            let charge = account.map(|it| it.force_charge(permit.num_permits() as u64));
            writes.push((
                Write { offset, kind, payload: Bytes::new(), is_fua: false, permit, charge },
                record,
            ));
        }
        let mut queue = self.queue.lock();
        queue.set_ring(ring, recovered.durable, writes);
        if queue.get_write_time().is_none() && queue.get_last_write_number() > 0 {
            queue.record_write_time(self.runtime.now());
        }
        drop(queue);
        if recovered.is_detaching {
            self.runtime.mark_coverage("gateway_resumed_detach");
            self.start_failing_requests(RequestQueue::close);
        }
        Ok(())
    }

    pub(crate) async fn wait_until_ready(&self) -> Result<(), GatewayError> {
        let get_result =
            |status: &mut Status| status.outcome.clone().or(status.size_bytes.map(|_| Ok(())));
        self.status.wait_for(get_result).await
    }

    /// After the first call, a resize of the volume waits until this reports its size.
    pub fn set_device_size_bytes(&self, size_bytes: u64) {
        self.status.update(|status| status.device_size_bytes = Some(size_bytes));
    }

    /// Returns the size that clients see, once it differs from `known_size_bytes`.
    pub(crate) async fn wait_for_exported_size(&self, known_size_bytes: u64) -> u64 {
        let get_changed_size = |status: &mut Status| {
            status.device_size_bytes.or(status.size_bytes).filter(|it| *it != known_size_bytes)
        };
        self.status.wait_for(get_changed_size).await
    }

    /// A write may be submitted only once the gate is open.
    pub fn get_handover_gate(&self) -> &HandoverGate {
        &self.handover_gate
    }

    /// Records that an incoming gateway's kernel device had no write at `time`.
    pub fn record_idle_kernel_device(&self, time: Instant) {
        let mut queue = self.queue.lock();
        if queue.is_incoming {
            queue.record_write_time(time);
        }
        drop(queue);
        self.handover_gate.record_idle_kernel_device(time);
    }

    /// Requests the handover for a kernel device's write, which may have waited for a paused or dead gateway.
    /// Without a recorded time, as in a state of format version 4, it can be as old as the host's boot.
    pub fn register_kernel_write(&self) {
        let now = self.runtime.now();
        let time = self.queue.lock().get_write_time().unwrap_or_default();
        self.handover_gate.register_device_write(Arrival { time, uncertainty: now - time });
    }

    pub fn get_statistics(&self) -> GatewayStatistics {
        let retained_bytes = self.queue.lock().count_retained_bytes();
        GatewayStatistics { retained_bytes, ..*self.statistics.lock() }
    }

    /// Runs `callback` before a detach or a failure answers any request with EIO, or at once if
    /// either has begun.
    pub fn set_failure_callback(&self, callback: impl FnOnce() + Send + 'static) {
        let mut status = self.status.lock();
        if status.is_failing_requests {
            drop(status);
            callback();
        } else {
            status.failure_callback = Some(Box::new(callback));
        }
    }

    /// Applies `transition`, after which the queue fails requests. Every such transition must use this
    /// function, so that the failure callback precedes the first failed request.
    fn start_failing_requests(&self, transition: fn(&mut RequestQueue<C>)) {
        let callback = {
            let mut status = self.status.lock();
            status.is_failing_requests = true;
            status.failure_callback.take()
        };
        if let Some(callback) = callback {
            callback();
        }
        self.queue.update(transition);
        self.handover_gate.set_closed(false);
    }

    /// After a failure every request gets EIO, and writes that were not flushed may be lost.
    pub async fn wait_until_failed(&self) -> GatewayError {
        self.status.wait_for(|status| status.outcome.clone()?.err()).await
    }

    /// Waits until the writes are durable that have no record, since the state directory was full.
    pub async fn wait_until_resumable(&self) {
        self.queue.wait_until(|queue| queue.get_first_unrecorded_number().is_none()).await;
    }

    /// Refuses new requests, makes all writes durable and ends the attachment, unless a handover has
    /// done so. An incoming gateway leaves the source's attachment as it is.
    pub async fn detach(&self) -> Result<(), GatewayError> {
        self.start_failing_requests(RequestQueue::close);
        match self.wait_until_ended().await {
            Err(GatewayError::HandedOver) => Ok(()),
            result => result,
        }
    }

    /// Reports whether the attachment has ended with exactly this gateway's writes. After another successful
    /// [`Self::detach`], a clone of the gateway may have written to the volume and detached it.
    pub fn is_detach_confirmed(&self) -> bool {
        self.status.lock().is_detach_confirmed
    }

    pub async fn wait_until_ended(&self) -> Result<(), GatewayError> {
        self.status.wait_for(|status| status.outcome.clone()).await
    }
}

/// The executor's interface.
impl<C: Completion> QueuedDevice<C> {
    /// The first call makes the device ready.
    pub fn set_size_bytes(&self, size_bytes: u64) {
        if self.status.lock().size_bytes != Some(size_bytes) {
            self.status.update(|status| status.size_bytes = Some(size_bytes));
        }
    }

    /// See [`RequestQueue::start_link`].
    pub(crate) fn start_link(&self, opened: &Opened) -> Result<u64, GatewayError> {
        let replayed_write_count =
            self.queue.update(|queue| queue.start_link(&opened.progress, opened.applied_hash))?;
        let mut statistics = self.statistics.lock();
        statistics.link_count += 1;
        statistics.replayed_write_count += replayed_write_count;
        Ok(replayed_write_count)
    }

    /// Call it if the current link's server reports the end of the attachment. A link of a clone would
    /// have ended this link before, with another refusal.
    pub(crate) fn confirm_sent_detach(&self) {
        let is_detach_sent = self.queue.lock().is_detach_sent();
        self.status.lock().is_detach_confirmed = is_detach_sent;
    }

    /// Call it if the manifest records a clean detach of this attachment at `end`.
    pub(crate) fn confirm_recorded_detach(&self, end: GatewayPosition) {
        let is_own_detach = self.is_drained() && self.queue.lock().is_complete_history(end);
        self.status.lock().is_detach_confirmed = is_own_detach;
    }

    /// See [`RequestQueue::complete_handover`].
    pub(crate) fn complete_handover(&self, end: GatewayPosition) -> bool {
        self.queue.update(|queue| queue.complete_handover(end))
    }

    pub(crate) fn set_incoming(&self, is_incoming: bool) {
        self.queue.update(|queue| queue.is_incoming = is_incoming);
        self.handover_gate.set_closed(is_incoming);
    }

    pub(crate) fn create_heartbeat(&self, size_bytes: u64, is_idle: bool) -> Command {
        let queue = self.queue.lock();
        let write_time = queue.get_write_time();
        queue.create_heartbeat(size_bytes, is_idle, write_time.map(|it| self.runtime.now() - it))
    }

    /// Reports the count of the clients' flushes before the next command.
    pub(crate) fn request_flush_report(&self) {
        self.queue.lock().is_flush_report_due = true;
    }

    /// Waits for the next command, and returns it with its payload. Cancel-safe.
    pub async fn take_command(&self) -> (Command, Bytes) {
        self.queue.wait_for(RequestQueue::take_command).await
    }

    /// Waits for commands, and moves as many to `writer` as it accepts. Cancel-safe.
    pub(crate) async fn fill_batch(&self, writer: &mut FrameWriter) {
        let move_commands = |queue: &mut RequestQueue<C>| {
            while !writer.is_full()
                && let Some((command, payload)) = queue.take_command()
            {
                // The detach stores the volume's counts.
                if std::mem::take(&mut queue.is_flush_report_due) || command == Command::Detach {
                    writer.push_frame(&queue.create_heartbeat(0, false, None), Bytes::new());
                }
                writer.push_frame(&command, payload);
            }
            (!writer.is_empty()).then_some(())
        };
        self.queue.wait_for(move_commands).await
    }

    /// Completes the writes and flushes that `progress` covers, and frees the durable writes.
    pub fn apply_progress(&self, progress: &Progress) -> Result<(), GatewayError> {
        self.queue.update(|queue| queue.apply_progress(progress))
    }

    /// See [`RequestQueue::fail_write`].
    pub(crate) fn fail_write(&self, number: u64) -> bool {
        self.queue.update(|queue| queue.fail_write(number))
    }

    /// See [`RequestQueue::get_first_unapplied_number`].
    pub(crate) fn get_first_unapplied_number(&self) -> Option<u64> {
        self.queue.lock().get_first_unapplied_number()
    }

    /// Reports whether the device has had no request for several seconds.
    pub(crate) fn is_idle(&self) -> bool {
        self.queue.lock().count_idle_ticks() >= IDLE_TICK_COUNT
    }

    /// Returns the oldest unanswered query.
    pub(crate) fn get_first_query_id(&self) -> Option<QueryId> {
        self.queue.lock().get_first_query_id()
    }

    /// Removes a query, for the caller to complete.
    pub fn take_query(&self, id: QueryId) -> Option<(Query, C)> {
        self.queue.update(|queue| queue.take_query(id))
    }

    /// Reports whether a detach has begun, and every request is complete and durable.
    pub(crate) fn is_drained(&self) -> bool {
        self.queue.lock().is_drained()
    }

    pub async fn wait_until_drained(&self) {
        self.queue.wait_until(RequestQueue::is_drained).await
    }

    /// Returns when a request has exceeded the stall timeout, or is stalled while `is_rejected` holds.
    /// It advances the queue's clock, so only one call may run at a time.
    pub async fn wait_for_stall(&self, is_rejected: impl Fn() -> bool) {
        let tick_limit = self.stall_timeout.div_duration_f64(TICK_INTERVAL).ceil() as u64;
        loop {
            let (age_ticks, idle_ticks) = {
                let mut queue = self.queue.lock();
                queue.set_buffer_full(
                    self.write_buffer.has_waiter() || self.handover_gate.has_waiting_write(),
                );
                (queue.advance_tick(), queue.count_ticks_since_progress())
            };
            if age_ticks.min(idle_ticks) > tick_limit || (age_ticks > 1 && is_rejected()) {
                return;
            }
            if self.queue.lock().has_abandoned_query() {
                self.queue.update(|_| ());
            }
            // A request may have arrived just before its first tick.
            let age = TICK_INTERVAL.mul_f64(age_ticks.saturating_sub(1) as f64);
            self.statistics.lock().record_request_age(age, TICK_INTERVAL);
            if self.is_idle() {
                tokio::select! {
                    biased;
                    () = self.queue.wait_until(|queue| queue.count_idle_ticks() == 0) => {}
                    () = self.runtime.sleep_aligned(IDLE_TICK_INTERVAL) => {}
                }
            } else {
                self.runtime.sleep(TICK_INTERVAL).await;
            }
        }
    }

    /// Fails the remaining requests, and all later ones.
    pub fn fail_requests(&self) {
        self.start_failing_requests(RequestQueue::fail);
    }

    /// Like [`Self::fail_requests`], and reports `outcome`, after which the process may exit.
    pub fn end_attachment(&self, outcome: Result<(), GatewayError>) {
        if outcome.is_err() {
            self.runtime.mark_coverage("gateway_failed");
        }
        self.fail_requests();
        self.status.update(|status| status.outcome = Some(outcome));
    }
}

#[async_trait]
impl<C: Completion + Send> BlockDevice<C> for QueuedDevice<C> {
    fn get_info(&self) -> DeviceInfo {
        let size_bytes = self.status.lock().size_bytes.unwrap_or_default();
        DeviceInfo { size_bytes, is_read_only: self.is_read_only }
    }

    fn get_write_buffer(&self) -> &WriteBuffer {
        &self.write_buffer
    }

    fn get_read_account(&self) -> Option<&Arc<MemoryAccount>> {
        self.read_account.as_ref()
    }

    fn request_write_back(&self) {
        self.queue.update(RequestQueue::flush_unflushed_writes);
    }

    fn get_last_write_number(&self) -> u64 {
        self.queue.lock().get_last_write_number()
    }

    fn submit_write(
        &self,
        write: Write,
        completion: C,
        precondition: &dyn Fn(u64) -> bool,
    ) -> WriteSubmission<C> {
        self.queue.update(|queue| {
            if !precondition(queue.get_last_write_number()) {
                return WriteSubmission::PreconditionFailed(write, completion);
            }
            queue.record_write_time(self.runtime.now());
            queue.push_write(write, completion);
            WriteSubmission::Accepted { last_write_number: queue.get_last_write_number() }
        })
    }

    fn submit_flush(&self, completion: C) {
        self.queue.update(|queue| queue.push_flush(completion));
    }

    fn submit_query(&self, mut query: Query, completion: C) {
        if query.kind == QueryKind::DataRanges {
            query.length = query.length.min(MAX_DATA_RANGES_QUERY_BYTES);
        }
        self.queue.update(|queue| queue.push_query(query, completion));
    }

    async fn wait_for_resize(&self, known_size_bytes: u64) -> u64 {
        let status = &self.status;
        status.wait_for(|status| status.size_bytes.filter(|size| *size != known_size_bytes)).await
    }
}

#[cfg(test)]
mod tests {
    use snapdisk_block::BlockResult;
    use snapdisk_sim_runtime::Simulation;

    use super::*;

    #[derive(Clone, Default)]
    struct EventLog(Arc<Mutex<Vec<&'static str>>>);

    impl Completion for EventLog {
        fn complete(self, result: BlockResult) {
            self.0.lock().push(if result.is_ok() { "success" } else { "error" });
        }
    }

    #[test]
    fn failure_callback_precedes_the_first_failed_request() {
        Simulation::run(0, async |simulation| {
            let config = GatewayConfig::new("work", Vec::new(), "host");
            let device = QueuedDevice::new(simulation.get_runtime(), &config, false);
            let events = EventLog::default();
            let set_callback = |name| {
                let events = events.clone();
                device.set_failure_callback(move || events.0.lock().push(name));
            };
            set_callback("callback");
            device.submit_query(
                Query { kind: QueryKind::Read, offset: 0, length: 1 },
                events.clone(),
            );
            device.end_attachment(Err(GatewayError::AttachmentEnded));
            set_callback("late callback");
            assert_eq!(*events.0.lock(), ["callback", "error", "late callback"]);
        });
    }

    #[test]
    fn failure_callback_precedes_the_first_request_that_a_detach_fails() {
        Simulation::run(0, async |simulation| {
            let config = GatewayConfig::new("work", Vec::new(), "host");
            let device = QueuedDevice::new(simulation.get_runtime(), &config, false);
            let events = EventLog::default();
            let callback_events = events.clone();
            device.set_failure_callback(move || callback_events.0.lock().push("callback"));
            assert!(device.detach().now_or_never().is_none());
            device.submit_flush(events.clone());
            assert_eq!(*events.0.lock(), ["callback", "error"]);
        });
    }
}
