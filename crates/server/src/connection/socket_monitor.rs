//! Observes both directions of a socket: how old its unread requests can be, and whether its peer
//! reads the replies.

mod close_detector;
mod partition;
mod pause_detector;
mod poll_group;

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn};
use parking_lot::Mutex;
use snapdisk_runtime::{
    Connection, Instant, PeerIdleProbe, ReadHalf, Runtime, Task, TimeoutError, UnreadBytesProbe,
    WriteHalf,
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use self::close_detector::CloseDetector;
use self::partition::PartitionDetector;
use self::pause_detector::PauseDetector;
use self::poll_group::PollGroups;
use super::config::{ConnectionConfig, TICKS_PER_STALL_LIMIT};
use super::memory::SharedBudgets;

const IDLE_INTERVAL_COUNT: u32 = 10;

/// The allowance for input outside the socket's receive queue, which is measured: the buffers of
/// this process, and the client's send buffer, which Linux limits to 4 MiB by default.
const MAX_UNMEASURED_BYTES: u64 = 16 << 20;

/// The input between two measurements of the receive queue, each of which is a system call.
const MARK_INTERVAL_BYTES: u64 = 1 << 20;

/// After the socket has not been empty for this long, the client's kernel may hold old requests.
const LONG_STALL_TICK_COUNT: u32 = TICKS_PER_STALL_LIMIT / 2;
/// The same after this shorter time, if the socket then becomes empty within a payload.
const SHORT_STALL_TICK_COUNT: u32 = 2;
/// They have all arrived once this time, which exceeds Linux's shortest retransmission timeout,
/// passes with less than [`MAX_QUIET_PAYLOAD_BYTES`].
const QUIET_TICK_COUNT: u32 = 4;
const MAX_QUIET_PAYLOAD_BYTES: u64 = 64 << 10;

/// A client can abandon a write and send a newer one within a pause of this length.
const LONG_PAUSE_TICK_COUNT: u32 = 7;

/// A peer that reads less than this in one stall limit is not reading its replies.
const MIN_PROGRESS_BYTES: usize = 1 << 20;

/// The dependencies that all socket monitors of one server share.
pub(super) struct MonitorContext {
    runtime: Runtime,
    config: ConnectionConfig,
    clock: PauseClock,
    budgets: Arc<SharedBudgets>,
    partition_polls: PollGroups<MonitorState>,
}

impl MonitorContext {
    pub fn start(runtime: Runtime, config: ConnectionConfig, budgets: Arc<SharedBudgets>) -> Self {
        let clock = PauseClock::start(&runtime, config.get_tick_interval());
        let partition_polls =
            PollGroups::new(runtime.clone(), partition::POLL_INTERVAL / 2, |state| {
                SocketMonitor(state).get_resend_time();
            });
        Self { runtime, config, clock, budgets, partition_polls }
    }
}

/// Distinguishes an idle socket from a paused process: in both cases, a reader waits and then finds data.
struct PauseClock {
    /// The time of the tick before the last two, in nanoseconds.
    polled_at: Arc<AtomicU64>,
    pauses: Arc<PauseDetector>,
    tick_interval: Duration,
    _task: Task<()>,
}

impl PauseClock {
    fn start(runtime: &Runtime, tick_interval: Duration) -> Self {
        let get_nanoseconds = |runtime: &Runtime| runtime.now().0.as_nanos() as u64;
        let polled_at = Arc::new(AtomicU64::new(get_nanoseconds(runtime)));
        let (task_runtime, output) = (runtime.clone(), polled_at.clone());
        let pauses =
            Arc::new(PauseDetector::new(runtime.now(), tick_interval * LONG_PAUSE_TICK_COUNT));
        let task_pauses = pauses.clone();
        let _task = runtime.spawn(async move {
            let mut ticks = [get_nanoseconds(&task_runtime); 2];
            loop {
                task_runtime.sleep(tick_interval).await;
                task_pauses.record_tick(task_runtime.now());
                output.store(ticks[0], Ordering::Relaxed);
                ticks = [ticks[1], get_nanoseconds(&task_runtime)];
            }
        });
        Self { polled_at, pauses, tick_interval, _task }
    }

    /// Data that arrived before the result has woken its reader: the process has run since.
    fn get_polled_time(&self) -> Instant {
        Instant(Duration::from_nanos(self.polled_at.load(Ordering::Relaxed)))
    }
}

/// A lower bound on the time at which the client sent the requests that have not been applied.
struct SendTimeBound {
    /// The first value of `earliest` after the handshake.
    start: Instant,
    earliest: Instant,
    /// When the socket was empty. That proves nothing yet, since the client's kernel may have held
    /// data back while the receive window was closed. Without a stall, it has arrived one tick later.
    empty_at: Instant,
    /// Present after a stall, until that data has arrived: on a slow network, the socket is
    /// empty between its packets.
    sender_backlog: Option<SenderBacklog>,
    is_reading_payload: bool,
    /// The reader has found the socket empty, and will be woken by the next byte.
    is_waiting: bool,
    /// A saturated socket is never empty. Each mark has a time, and the `byte_count` at which
    /// everything that was sent before that time has been read.
    marks: VecDeque<(Instant, u64)>,
    /// The `byte_count` at the creation of the last mark.
    marked_byte_count: u64,
    count_unread_bytes: UnreadBytesProbe,
    /// The total that has been read from the socket.
    byte_count: u64,
}

/// The requests that a stall may have left in the client's kernel.
struct SenderBacklog {
    /// The `byte_count` at which all of them have been read.
    end_byte_count: u64,
    /// They have also been read once the reader has waited this long between requests, as sampled
    /// at each tick. During a backlog it waits within payloads.
    remaining_idle_time: Duration,
    quiet_since: Instant,
    /// Since `quiet_since`.
    payload_byte_count: u64,
}

impl SendTimeBound {
    fn record_empty(&mut self, clock: &PauseClock) {
        let polled_at = clock.get_polled_time();
        let elapsed = polled_at - self.empty_at;
        if elapsed < clock.tick_interval {
            return;
        }
        let long_stall = clock.tick_interval * LONG_STALL_TICK_COUNT;
        let has_stalled =
            !self.is_waiting && elapsed >= clock.tick_interval * SHORT_STALL_TICK_COUNT;
        if elapsed >= long_stall || has_stalled && self.is_reading_payload {
            self.sender_backlog = Some(SenderBacklog {
                end_byte_count: self.byte_count
                    + (self.count_unread_bytes)()
                    + MAX_UNMEASURED_BYTES,
                remaining_idle_time: elapsed.min(long_stall).max(
                    self.sender_backlog
                        .as_ref()
                        .map_or(Duration::ZERO, |it| it.remaining_idle_time),
                ),
                quiet_since: polled_at,
                payload_byte_count: 0,
            });
        } else if let Some(backlog) = &mut self.sender_backlog {
            if self.is_waiting && !self.is_reading_payload {
                backlog.remaining_idle_time = backlog.remaining_idle_time.saturating_sub(elapsed);
            }
            if self.is_reading_payload || backlog.payload_byte_count >= MAX_QUIET_PAYLOAD_BYTES {
                (backlog.quiet_since, backlog.payload_byte_count) = (polled_at, 0);
            }
        }
        self.sender_backlog.take_if(|backlog| {
            self.byte_count >= backlog.end_byte_count
                || backlog.remaining_idle_time.is_zero()
                || polled_at - backlog.quiet_since >= clock.tick_interval * QUIET_TICK_COUNT
        });
        if self.sender_backlog.is_none() {
            let settled_at = Instant(polled_at.0 - clock.tick_interval);
            let bound = if self.is_waiting { settled_at } else { self.empty_at };
            self.earliest = self.earliest.max(bound);
        }
        self.empty_at = polled_at;
    }

    fn start_payload(&mut self, length: u32) {
        self.is_reading_payload = true;
        if let Some(backlog) = &mut self.sender_backlog {
            backlog.payload_byte_count += u64::from(length);
        }
    }

    fn record_bytes(&mut self, clock: &PauseClock, byte_count: usize) {
        self.byte_count += byte_count as u64;
        if self.byte_count - self.marked_byte_count >= MARK_INTERVAL_BYTES {
            let time = clock.get_polled_time();
            let buffered_bytes = (self.count_unread_bytes)() + MAX_UNMEASURED_BYTES;
            self.marks.push_back((time, self.byte_count + buffered_bytes));
            self.marked_byte_count = self.byte_count;
        }
        while let Some((time, _)) = self.marks.pop_front_if(|(_, end)| *end <= self.byte_count) {
            self.earliest = self.earliest.max(time);
        }
    }
}

/// Supplies a connection's *resend time*: the earliest time at which the client can have given up
/// on one of its unapplied writes, and resent it on another connection.
#[derive(Clone)]
pub(crate) struct SocketMonitor(Arc<MonitorState>);

struct MonitorState {
    shared: Arc<MonitorContext>,
    bound: Mutex<SendTimeBound>,
    /// Replaces `bound` on a link, whose own socket says nothing about the client.
    forwarded_resend_time: Mutex<Option<Instant>>,
    /// Of the oldest request that has been read, and waits for a move.
    queued_resend_time: Mutex<Option<Instant>>,
    /// Of the first long pause in which an unapplied request can have waited.
    pause_end: Mutex<Option<Instant>>,
    close_detector: Arc<CloseDetector>,
    get_peer_idle_time: PeerIdleProbe,
    /// Present on the connection of a plain client.
    partition_detector: Mutex<Option<PartitionDetector>>,
}

impl SocketMonitor {
    pub(super) fn install(
        shared: &Arc<MonitorContext>,
        connection: Connection,
    ) -> (Connection, Self) {
        // The client sends no request before it has the greeting.
        let now = shared.runtime.now();
        let bound = SendTimeBound {
            start: now,
            earliest: now,
            empty_at: now,
            sender_backlog: None,
            is_reading_payload: false,
            is_waiting: false,
            marks: VecDeque::new(),
            marked_byte_count: 0,
            count_unread_bytes: connection.count_unread_bytes.clone(),
            byte_count: 0,
        };
        let close_detector = Arc::new(CloseDetector::new(connection.is_peer_closed.clone()));
        let monitor = Self(Arc::new(MonitorState {
            shared: shared.clone(),
            bound: Mutex::new(bound),
            forwarded_resend_time: Mutex::default(),
            queued_resend_time: Mutex::default(),
            pause_end: Mutex::default(),
            close_detector: close_detector.clone(),
            get_peer_idle_time: connection.get_peer_idle_time.clone(),
            partition_detector: Mutex::default(),
        }));
        let reader =
            Box::new(MonitoredReader { inner: connection.reader, monitor: monitor.clone() });
        let writer = Box::new(MonitoredWriter {
            inner: connection.writer,
            shared: shared.clone(),
            close_detector,
            stall: None,
        });
        (Connection { reader, writer, ..connection }, monitor)
    }

    /// The requests of a long pause have no known order, so they count as abandoned at its end.
    pub(super) fn get_resend_time(&self) -> Instant {
        let MonitorContext { runtime, config, clock, .. } = &*self.0.shared;
        let time = self.get_stall_deadline();
        let mut pause_end = self.0.pause_end.lock();
        let candidates = [*pause_end, clock.pauses.find_last_pause_end(runtime.now())];
        *pause_end = candidates.into_iter().flatten().find(|&end| time < end + config.stall_limit);
        pause_end.map_or(time, |end| time.min(end))
    }

    /// Like [`Self::get_resend_time`], but also covers the requests that wait for a move.
    pub(super) fn get_oldest_resend_time(&self) -> Instant {
        // In this order, since a request is queued before the next one is read.
        let time = self.get_resend_time();
        self.0.queued_resend_time.lock().map_or(time, |queued_time| queued_time.min(time))
    }

    pub(super) fn set_queued_resend_time(&self, time: Option<Instant>) {
        *self.0.queued_resend_time.lock() = time;
    }

    /// Returns the earliest time at which an unapplied request has waited for the stall limit.
    fn get_stall_deadline(&self) -> Instant {
        let MonitorState { shared, bound, forwarded_resend_time, .. } = &*self.0;
        if let Some(resend_time) = *forwarded_resend_time.lock() {
            return resend_time;
        }
        let mut bound = bound.lock();
        if bound.is_waiting {
            bound.record_empty(&shared.clock);
        }
        self.get_earliest_send_time(&bound) + shared.config.stall_limit
    }

    fn get_earliest_send_time(&self, bound: &SendTimeBound) -> Instant {
        let partition_start = self.0.partition_detector.lock().as_mut().and_then(|detector| {
            detector.expire_gap(bound.earliest);
            detector.find_partition_start(self.0.shared.runtime.now())
        });
        partition_start.map_or(bound.earliest, |start| start.min(bound.earliest))
    }

    /// Makes the resend time include the delay of a network partition.
    pub(super) fn start_partition_detection(&self) {
        let MonitorState { shared, get_peer_idle_time, partition_detector, .. } = &*self.0;
        let detector = PartitionDetector::new(get_peer_idle_time.clone(), shared.runtime.now());
        *partition_detector.lock() = Some(detector);
        shared.partition_polls.add_member(&self.0);
    }

    pub(super) fn set_forwarded_resend_time(&self, time: Instant) {
        *self.0.forwarded_resend_time.lock() = Some(time);
    }

    /// Returns a time before which the peer has sent no request.
    pub(super) fn get_start_time(&self) -> Instant {
        self.0.bound.lock().start
    }

    pub(super) fn get_close_detector(&self) -> &CloseDetector {
        &self.0.close_detector
    }

    /// Returns a time at which the connection was still open: that of a probe, or one before the
    /// peer sent the requests that have not been applied.
    pub(super) fn get_open_time(&self) -> Instant {
        self.0.close_detector.get_open_time().max(self.0.bound.lock().earliest)
    }

    /// Records that no request has been sent yet. Call it before the reply that ends the handshake.
    pub(super) fn record_no_requests(&self) {
        let (now, mut bound) = (self.0.shared.runtime.now(), self.0.bound.lock());
        (bound.start, bound.earliest, bound.empty_at, bound.sender_backlog) = (now, now, now, None);
    }

    /// Waits for `read`, which receives a payload that already has its memory reserved. A peer that
    /// stops sending loses that memory early if others need it.
    pub async fn limit_payload_time<T>(
        &self,
        length: u32,
        read: impl Future<Output = T>,
    ) -> Result<T, TimeoutError> {
        let MonitorState { shared, bound, .. } = &*self.0;
        let (runtime, config) = (&shared.runtime, &shared.config);
        let wait_for_stall = async {
            // In ticks, so that a pause of this process does not count against the peer.
            let mut idle_tick_count = 0;
            while idle_tick_count < TICKS_PER_STALL_LIMIT
                || !shared.budgets.is_write_memory_contended()
            {
                let byte_count = bound.lock().byte_count;
                runtime.sleep(shared.clock.tick_interval).await;
                let is_idle = bound.lock().byte_count == byte_count;
                idle_tick_count = if is_idle { idle_tick_count + 1 } else { 0 };
            }
            runtime.mark_coverage("stalled_payload_closed_connection");
        };
        bound.lock().start_payload(length);
        let result = tokio::select! {
            biased;
            result = runtime.timeout(config.get_payload_timeout(length), read) => result,
            () = wait_for_stall => Err(TimeoutError(config.stall_limit)),
        };
        bound.lock().is_reading_payload = false;
        result
    }

    /// Returns once the reader has waited for `timeout` without receiving a byte.
    pub(super) async fn wait_until_idle(&self, timeout: Duration) {
        let MonitorState { shared, bound, .. } = &*self.0;
        // In intervals, so that a pause of this process does not count against the peer.
        let mut idle_interval_count = 0;
        while idle_interval_count < IDLE_INTERVAL_COUNT {
            let byte_count = bound.lock().byte_count;
            shared.runtime.sleep(timeout / IDLE_INTERVAL_COUNT).await;
            let bound = bound.lock();
            let is_idle = bound.is_waiting && bound.byte_count == byte_count;
            idle_interval_count = if is_idle { idle_interval_count + 1 } else { 0 };
        }
    }

    /// Must be called when a read is cancelled, since new data no longer wakes a reader. The same holds
    /// after a read through TLS, which polls the socket until it is empty.
    pub(super) fn stop_waiting(&self) {
        let mut bound = self.0.bound.lock();
        if bound.is_waiting {
            bound.record_empty(&self.0.shared.clock);
            bound.is_waiting = false;
        }
    }
}

struct MonitoredReader {
    inner: ReadHalf,
    monitor: SocketMonitor,
}

impl AsyncRead for MonitoredReader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { inner, monitor } = self.get_mut();
        let previous_length = buffer.filled().len();
        // Otherwise tokio's cooperative scheduling reports `Pending` for a socket that has data.
        let read = poll_fn(|context| Pin::new(&mut *inner).poll_read(context, buffer));
        let result = pin!(tokio::task::coop::unconstrained(read)).poll(context);
        let clock = &monitor.0.shared.clock;
        let mut bound = monitor.0.bound.lock();
        if bound.is_waiting || result.is_pending() {
            bound.record_empty(clock);
        }
        bound.is_waiting = result.is_pending();
        bound.record_bytes(clock, buffer.filled().len() - previous_length);
        result
    }
}

/// Fails if the peer does not read its replies while other connections wait for a read budget.
struct MonitoredWriter {
    inner: WriteHalf,
    shared: Arc<MonitorContext>,
    close_detector: Arc<CloseDetector>,
    /// A timer that starts when the socket is full, and the bytes that were written since.
    stall: Option<(BoxFuture<'static, ()>, usize)>,
}

impl MonitoredWriter {
    fn check_progress(
        &mut self,
        context: &mut Context<'_>,
        result: Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let shared = &self.shared;
        if let Poll::Ready(result) = result {
            if let (Ok(byte_count), Some((_, progress_bytes))) = (&result, &mut self.stall) {
                *progress_bytes += byte_count;
            }
            return Poll::Ready(result);
        }
        loop {
            let (timer, progress_bytes) = self
                .stall
                .get_or_insert_with(|| (shared.runtime.sleep(shared.config.stall_limit), 0));
            ready!(timer.poll_unpin(context));
            if shared.budgets.is_read_memory_contended() && *progress_bytes < MIN_PROGRESS_BYTES {
                shared.runtime.mark_coverage("unread_replies_closed_connection");
                return Poll::Ready(Err(io::Error::other("the peer does not read its replies")));
            }
            self.stall = None;
        }
    }
}

/// Runs before `inner` is dropped, so before the peer can see the close.
impl Drop for MonitoredWriter {
    fn drop(&mut self) {
        self.close_detector.record_local_close();
    }
}

impl AsyncWrite for MonitoredWriter {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.inner).poll_write_vectored(context, buffers);
        self.check_progress(context, result)
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stall = None;
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.close_detector.record_local_close();
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}
