//! The owner's end of a replica.

mod send_queue;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use snapdisk_clock::{ClockMonitor, ReplicaClockSample};
use snapdisk_format::{LogId, RecordNumber, ReplicaId};
use snapdisk_runtime::{
    Backoff, Connection, Instant, Runtime, Task, TimeoutError, Watch, run_with_inline_wakes,
};

use self::send_queue::{RecordLengths, SendQueue};
use crate::disk::ReplicaWriter;
use crate::interface::{
    GRANT_DURATION, MAX_RECORD_BYTES, ReplicaError, StreamEvent, StreamObserver,
};
use crate::member::Member;
use crate::wire::{HEARTBEAT_INTERVAL, Message, STREAM_IDLE_TIMEOUT, split_connection};

const RECONNECT_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(5), Duration::from_millis(200));
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns a new connection to the stream's replica.
type Reconnect = Box<dyn Fn() -> BoxFuture<'static, Result<Connection, ReplicaError>> + Send>;

/// Sends records to one replica. It reconnects, since no set can change in a store outage.
pub struct ReplicaStream {
    id: ReplicaId,
    progress: Arc<Progress>,
    target: Target,
}

enum Target {
    Local(ReplicaWriter),
    Remote { queue: Arc<Watch<SendQueue>>, task: Mutex<Option<Task<()>>> },
}

struct Progress {
    observer: StreamObserver,
    state: Mutex<ProgressState>,
}

#[derive(Default)]
struct ProgressState {
    next_number: Option<RecordNumber>,
    durable_end: RecordNumber,
    /// The records from `durable_end`.
    backlog: RecordLengths,
    grant_expiry: Instant,
    last_heartbeat_time: Instant,
    /// From the last grant.
    clock_sample: Option<ReplicaClockSample>,
    is_failed: bool,
    /// The replica will never accept another record.
    is_stopped: bool,
}

impl ProgressState {
    fn advance_durable_end(&mut self, end: RecordNumber) {
        self.durable_end = self.durable_end.max(end);
        self.backlog.remove_records(self.durable_end);
    }
}

impl Progress {
    fn new(observer: StreamObserver) -> Arc<Self> {
        Arc::new(Self { observer, state: Mutex::default() })
    }

    /// Returns the heartbeat's time. It exceeds all earlier ones even if the clock has not advanced,
    /// so a grant identifies its heartbeat.
    fn queue_heartbeat(&self, queue: &Watch<SendQueue>, now: Instant) -> Instant {
        let mut state = self.state.lock();
        let time = now.max(state.last_heartbeat_time + Duration::from_nanos(1));
        state.last_heartbeat_time = time;
        queue.update(|queue| queue.heartbeat_time = Some(time));
        time
    }

    fn report_event(&self, event: StreamEvent) {
        let mut state = self.state.lock();
        match event {
            StreamEvent::Durable(end) => state.advance_durable_end(end),
            StreamEvent::Granted(expiry) => state.grant_expiry = expiry,
            StreamEvent::Failed | StreamEvent::Sealed => state.is_failed = true,
        }
        drop(state);
        (self.observer)(event);
    }
}

impl ReplicaStream {
    pub(crate) async fn create_local(
        member: &Member,
        log: LogId,
        set_version: u64,
        observer: StreamObserver,
    ) -> Result<Self, ReplicaError> {
        let progress = Progress::new(observer);
        let observed_progress = progress.clone();
        let observer = Arc::new(move |event| observed_progress.report_event(event));
        let writer = member.create_replica(log, set_version, observer).await?;
        // A seal of this replica fences the log, so its grant need not expire.
        progress.report_event(StreamEvent::Granted(Instant(Duration::MAX)));
        Ok(Self { id: writer.id, progress, target: Target::Local(writer) })
    }

    pub(crate) fn start_remote(
        runtime: &Runtime,
        clock_monitor: Arc<ClockMonitor>,
        id: ReplicaId,
        connection: Connection,
        reconnect: Reconnect,
        observer: StreamObserver,
    ) -> Self {
        let (progress, queue) = (Progress::new(observer), Arc::<Watch<SendQueue>>::default());
        let task = runtime.spawn({
            let (runtime, progress, queue) = (runtime.clone(), progress.clone(), queue.clone());
            run_with_inline_wakes(async move {
                run_stream(&runtime, &clock_monitor, id, connection, reconnect, &progress, &queue)
                    .await;
                progress.state.lock().is_stopped = true;
                *queue.lock() = SendQueue::default();
            })
        });
        Self { id, progress, target: Target::Remote { queue, task: Mutex::new(Some(task)) } }
    }

    pub fn get_id(&self) -> ReplicaId {
        self.id
    }

    /// Queues `record`. The first number trims all earlier ones, and the others are consecutive.
    /// The caller bounds [`Self::get_queued_bytes`].
    pub fn append(&self, number: RecordNumber, record: Bytes) {
        assert!(record.len() <= MAX_RECORD_BYTES, "record {number} has {} bytes", record.len());
        let mut state = self.progress.state.lock();
        match state.next_number.replace(RecordNumber(number.0 + 1)) {
            Some(expected) => assert_eq!(number, expected, "record numbers must be consecutive"),
            None => self.trim_records(&mut state, number),
        }
        if state.is_stopped || number < state.durable_end {
            return;
        }
        state.backlog.push_record(number, record.len());
        match &self.target {
            Target::Local(writer) => writer
                .append_record(number, record, usize::MAX)
                .expect("the record number was checked"),
            Target::Remote { queue, .. } => queue.update(|queue| queue.push_record(number, record)),
        }
    }

    /// Drops the records below `trim_point`, which the store must have.
    pub fn trim(&self, trim_point: RecordNumber) {
        self.trim_records(&mut self.progress.state.lock(), trim_point);
    }

    fn trim_records(&self, state: &mut ProgressState, trim_point: RecordNumber) {
        state.advance_durable_end(trim_point);
        match &self.target {
            Target::Local(writer) => writer.trim_records(trim_point),
            Target::Remote { queue, .. } => queue.update(|queue| queue.trim_records(trim_point)),
        }
    }

    /// Every record below the result is fsynced or trimmed.
    pub fn get_durable_end(&self) -> RecordNumber {
        self.progress.state.lock().durable_end
    }

    /// Returns the time of the last [`StreamEvent::Granted`], or one in the past.
    pub fn get_grant_expiry(&self) -> Instant {
        self.progress.state.lock().grant_expiry
    }

    /// Returns an expiry that [`Self::get_grant_expiry`] reaches only if a peer's replica is unsealed
    /// after this call. A seal of the owner's replica is reported by [`StreamEvent::Sealed`] instead.
    pub fn request_grant(&self, now: Instant) -> Instant {
        match &self.target {
            Target::Local(_) => now,
            Target::Remote { queue, .. } => {
                self.progress.queue_heartbeat(queue, now) + GRANT_DURATION
            }
        }
    }

    /// Returns the size of the records that are neither fsynced nor trimmed.
    pub fn get_queued_bytes(&self) -> usize {
        self.progress.state.lock().backlog.total_bytes
    }

    /// Stays `true` after a reconnection.
    pub fn is_failed(&self) -> bool {
        self.progress.state.lock().is_failed
    }

    /// Reads a durable, untrimmed record of the owner's own replica.
    pub async fn read_record(&self, number: RecordNumber) -> Result<Bytes, ReplicaError> {
        match &self.target {
            Target::Local(writer) => writer.read_record(number).await,
            Target::Remote { .. } => Err(ReplicaError::NotLocal(self.id)),
        }
    }

    /// Discards the replica at once. No CAS that names it may ever have been sent.
    pub fn abandon(&self) {
        match &self.target {
            Target::Local(writer) => writer.discard_replica(),
            Target::Remote { queue, task } => {
                queue.update(|queue| queue.is_abandoned = true);
                task.lock().take().into_iter().for_each(Task::forget);
            }
        }
    }
}

/// Returns once the replica is abandoned, or its member refuses to resume it.
async fn run_stream(
    runtime: &Runtime,
    clock_monitor: &ClockMonitor,
    id: ReplicaId,
    mut connection: Connection,
    reconnect: Reconnect,
    progress: &Progress,
    queue: &Watch<SendQueue>,
) {
    let peer = connection.peer_address.clone();
    let mut backoff = RECONNECT_BACKOFF;
    let mut connected_at = runtime.now();
    while let Err(error) = run_connection(runtime, clock_monitor, connection, progress, queue).await
    {
        tracing::info!(peer, replica = %id, %error, "a replica stream failed");
        progress.report_event(StreamEvent::Failed);
        if runtime.now() - connected_at > HEARTBEAT_INTERVAL {
            backoff.reset_delay();
        }
        connection = loop {
            runtime.sleep(backoff.take_delay()).await;
            let attempt = reconnect();
            match runtime.timeout(RECONNECT_TIMEOUT, attempt).await {
                Ok(Ok(connection)) => break connection,
                Ok(Err(ReplicaError::Refused { .. })) => return,
                _ if queue.lock().is_abandoned => return,
                _ => {}
            }
        };
        runtime.mark_coverage("replica_stream_resumed");
        queue.lock().rewind_window();
        connected_at = runtime.now();
    }
}

/// Succeeds only for an abandoned replica.
async fn run_connection(
    runtime: &Runtime,
    clock_monitor: &ClockMonitor,
    connection: Connection,
    progress: &Progress,
    queue: &Watch<SendQueue>,
) -> Result<(), ReplicaError> {
    let (mut reader, mut writer) = split_connection(connection);
    let send_messages = async {
        loop {
            let messages = queue.wait_for(SendQueue::take_messages).await;
            writer.send_messages(&messages).await?;
            if matches!(messages[..], [Message::Abandon]) {
                return Ok(());
            }
        }
    };
    let receive_messages = async {
        let mut member_time = None;
        loop {
            match reader.read_message().await? {
                // So a stop of this clock is known before any write that follows it is acknowledged.
                Message::Heartbeat(time) => {
                    member_time = Some(time);
                    let sample = &mut progress.state.lock().clock_sample;
                    sample.take_if(|sample| clock_monitor.record_replica_time(*sample, time));
                }
                Message::Durable(end) if Some(end) <= progress.state.lock().next_number => {
                    progress.report_event(StreamEvent::Durable(end));
                    queue.update(|queue| queue.acknowledge_records(end));
                }
                Message::Grant(send_time)
                    if send_time <= progress.state.lock().last_heartbeat_time =>
                {
                    progress.state.lock().clock_sample = member_time
                        .map(|peer_time| ReplicaClockSample { sent_at: send_time, peer_time });
                    progress.report_event(StreamEvent::Granted(send_time + GRANT_DURATION));
                }
                message => return Err(message.create_unexpected_error()),
            }
        }
    };
    let send_heartbeats = async {
        // Counting heartbeats, not time, keeps a pause of this process from failing the stream.
        let (mut grant_expiry, mut unanswered_count) = (Instant::default(), 0);
        while HEARTBEAT_INTERVAL * unanswered_count < STREAM_IDLE_TIMEOUT {
            progress.queue_heartbeat(queue, runtime.now());
            runtime.sleep(HEARTBEAT_INTERVAL).await;
            let previous = std::mem::replace(&mut grant_expiry, progress.state.lock().grant_expiry);
            unanswered_count = if grant_expiry == previous { unanswered_count + 1 } else { 0 };
        }
        Err(TimeoutError(STREAM_IDLE_TIMEOUT).into())
    };
    tokio::select! {
        biased;
        result = send_messages => result,
        result = receive_messages => result,
        result = send_heartbeats => result,
    }
}
