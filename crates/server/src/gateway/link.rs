//! Executes the commands of one gateway connection, and reports their progress.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use snapdisk_block::{Operation, Output};
use snapdisk_cluster::Cluster;
use snapdisk_format::AttachmentId;
use snapdisk_format::manifest::{GatewayPosition, WriteHash};
use snapdisk_nbd::{MAX_PAYLOAD_BYTES, TransportError};
use snapdisk_protocol::gateway::{
    Answer, Command, Event, FrameReader, FrameWriter, GATEWAY_HEARTBEAT_INTERVAL,
    MAX_UNANSWERED_QUERY_COUNT, Opened, Progress, Query, QueryId, QueryKind, Refusal,
    SERVER_HEARTBEAT_INTERVAL, WriteKind,
};
use snapdisk_runtime::{
    BatchLimiter, Connection, InlineTasks, Task, TimeoutError, Watch, run_with_inline_wakes,
};
use snapdisk_volume::volume::{Reply, Session, VolumeError, Write, WriteData};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

use super::discovery::sample_server_addresses;
use super::flush_predictor::FlushPredictor;
use super::probe_store;
use super::refusal::convert_volume_error;
use crate::connection::{ConnectionError, SocketMonitor};
use crate::export::{Export, MAX_INLINE_READ_BYTES, Reservation};

/// The flushes of one link that are executing.
const MAX_OUTSTANDING_FLUSH_COUNT: usize = 1024;

/// A gateway that sends nothing for this long no longer keeps its attachment from expiring.
pub(super) const RECEIVE_TIMEOUT: Duration = GATEWAY_HEARTBEAT_INTERVAL.saturating_mul(5);
const SEND_TIMEOUT: Duration = Duration::from_secs(60);

/// A running host answers a TCP keepalive probe each second, also for a paused process.
const HOST_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// For a snapshot's query. One that the caches can answer completes sooner.
const LEASE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// For a snapshot's query on a server that can read the manifest, but perhaps not the data.
const QUERY_TIMEOUT_WITHOUT_LEASE: Duration = Duration::from_secs(120);

/// The resolution of the last contact that the API shows.
const CONTACT_RECORD_INTERVAL: Duration = Duration::from_millis(500);

/// A replay keeps the socket full, so the receiver must let the heartbeat timer fire.
const COMMANDS_PER_YIELD: u64 = 256;

/// The replayed writes that are received ahead of one that waits for the store.
const MAX_QUEUED_WRITE_COUNT: usize = 512;

/// The events that have not been sent.
#[derive(Default)]
struct Outbox {
    answers: Vec<(Event, Bytes, (OwnedSemaphorePermit, Reservation))>,
    is_progress_due: bool,
    write_failure: Option<Event>,
    end: Option<Refusal>,
}

struct Link {
    cluster: Cluster,
    export: Export,
    /// `None` for a snapshot and for an incoming gateway.
    attachment: Option<AttachmentId>,
    outbox: Watch<Outbox>,
    /// Held by the only waiting query that probes the store.
    probe_lock: Mutex<()>,
    /// The last command was a heartbeat with `is_idle`.
    is_idle: AtomicBool,
    /// The last write that this link has reported as durable.
    reported_durable_number: AtomicU64,
}

/// Why the receiver has stopped.
#[derive(Debug, thiserror::Error)]
enum Stop {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Timeout(#[from] TimeoutError),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("write {number} failed: {cause}")]
    WriteFailed { number: u64, cause: String },
}

pub(super) async fn serve_link(
    cluster: &Cluster,
    export: Export,
    attachment: Option<AttachmentId>,
    connection: Connection,
    monitor: SocketMonitor,
) -> Result<(), ConnectionError> {
    let link = Arc::new(Link {
        cluster: cluster.clone(),
        export,
        attachment,
        outbox: Watch::default(),
        probe_lock: Mutex::default(),
        is_idle: AtomicBool::new(false),
        reported_durable_number: AtomicU64::new(0),
    });
    let waiting_requests = InlineTasks::default();
    let (is_peer_closed, get_idle_time) =
        (connection.is_peer_closed, connection.get_peer_idle_time);
    let receiver = Receiver {
        host_probe: Arc::new(move || !is_peer_closed() && get_idle_time() < HOST_IDLE_TIMEOUT),
        waiting_requests: &waiting_requests,
        link: &link,
        reader: FrameReader::new(connection.reader),
        monitor,
        query_slots: Arc::new(Semaphore::new(MAX_UNANSWERED_QUERY_COUNT)),
        flush_slots: Arc::new(Semaphore::new(MAX_OUTSTANDING_FLUSH_COUNT)),
        tasks: FuturesUnordered::new(),
        is_replaying: true,
        queued_writes: VecDeque::new(),
        flush_predictor: FlushPredictor::new(),
    };
    let receive = async {
        let stop = tokio::select! {
            biased;
            Err(stop) = receiver.run() => stop,
            error = link.export.wait_until_ended() => convert_volume_error(error).into(),
        };
        match stop {
            Stop::Io(error) => return TransportError::from(error).into(),
            Stop::Timeout(error) => return error.into(),
            Stop::Refused(refusal) => link.end_link(refusal),
            Stop::WriteFailed { number, cause } => {
                let event = Event::WriteFailed { number, cause: cause.clone() };
                link.outbox.update(|outbox| {
                    (outbox.write_failure, outbox.is_progress_due) = (Some(event), true);
                });
                // A close with unread commands resets the connection, which can discard the event.
                cluster.node.runtime.sleep(RECEIVE_TIMEOUT).await;
                link.end_link(Refusal::Unavailable(cause));
            }
        }
        std::future::pending().await
    };
    // All run in one task, so the results of a batch of commands leave in one write.
    let serve = async {
        tokio::select! {
            biased;
            never = waiting_requests.run_futures() => match never {},
            result = link.send_events(FrameWriter::new(connection.writer)) => result,
            error = receive => Err(error),
        }
    };
    run_with_inline_wakes(serve).await
}

/// Returns once the result may be sent: like any acknowledgement, it needs the lease.
pub(super) async fn get_progress(export: &Export) -> Result<Opened, Refusal> {
    let numbers = export.get_session().map(Session::get_gateway_progress).unwrap_or_default();
    // The numbers of an ended attachment are zero, which would look like lost writes. Those of a
    // replaced link may include the writes of a clone of its gateway.
    if let Some(error) = export.wait_until_ended().now_or_never() {
        return Err(convert_volume_error(error));
    }
    let numbers = export
        .confirm_reply(Reply::GatewayProgress, numbers)
        .await
        .map_err(convert_volume_error)?;
    let size_bytes = export.get_size_bytes();
    let progress = Progress { applied: numbers.applied, durable: numbers.durable, size_bytes };
    Ok(Opened { progress, applied_hash: numbers.applied_hash })
}

impl Link {
    fn get_attachment(&self) -> Result<(&Session, AttachmentId), Refusal> {
        let attachment = self.export.get_session().zip(self.attachment);
        attachment.ok_or_else(|| Refusal::Rejected("the link is read-only".to_owned()))
    }

    async fn admit_request(
        &self,
        operation: Operation,
        payload_length: u32,
    ) -> Result<Reservation, Refusal> {
        self.export.admit_request(operation, payload_length).await.map_err(convert_volume_error)
    }

    fn end_link(&self, refusal: Refusal) {
        self.outbox.update(|outbox| outbox.end = outbox.end.take().or(Some(refusal)));
    }

    fn request_progress(&self) {
        if !std::mem::replace(&mut self.outbox.lock().is_progress_due, true) {
            self.outbox.update(|_| ());
        }
    }

    /// Without a lease it sends nothing, so the gateway times out and looks for another owner.
    async fn send_events(&self, mut writer: FrameWriter) -> Result<(), ConnectionError> {
        let runtime = &self.cluster.node.runtime;
        let sample_seed = runtime.random_u64();
        let mut reported_servers = Vec::new();
        let mut heartbeat = runtime.sleep(Duration::ZERO);
        let mut progress_due_at = runtime.now();
        let mut reported_size_bytes = 0;
        loop {
            let take_outbox = self.outbox.wait_for(|outbox| {
                let has_work =
                    outbox.is_progress_due || !outbox.answers.is_empty() || outbox.end.is_some();
                has_work.then(|| std::mem::take(outbox))
            });
            let mut outbox = tokio::select! {
                biased;
                () = &mut heartbeat => {
                    // The progress of a write or a flush also serves as a heartbeat.
                    let delay = progress_due_at - runtime.now();
                    let is_progress_due = delay <= SERVER_HEARTBEAT_INTERVAL / 4;
                    heartbeat = runtime.sleep(match is_progress_due {
                        true => SERVER_HEARTBEAT_INTERVAL,
                        false => delay,
                    });
                    let servers = sample_server_addresses(&self.cluster, sample_seed);
                    if servers != reported_servers {
                        writer.push_frame(&Event::Servers(servers.clone()), Bytes::new());
                        reported_servers = servers;
                    }
                    let is_expected = !self.is_idle.load(Ordering::Relaxed)
                        || self.export.get_size_bytes() != reported_size_bytes;
                    Outbox { is_progress_due: is_progress_due && is_expected, ..Outbox::default() }
                }
                outbox = take_outbox => outbox,
            };
            if outbox.is_progress_due {
                progress_due_at = runtime.now() + SERVER_HEARTBEAT_INTERVAL;
                match get_progress(&self.export).await {
                    Ok(Opened { progress, .. }) => {
                        reported_size_bytes = progress.size_bytes;
                        self.reported_durable_number.store(progress.durable, Ordering::Relaxed);
                        writer.push_frame(&Event::Progress(progress), Bytes::new())
                    }
                    Err(refusal) => outbox.end = Some(refusal),
                }
            }
            for (event, payload, _) in &mut outbox.answers {
                writer.push_frame(event, std::mem::take(payload));
            }
            if let Some(event) = outbox.end.clone().map(Event::End).or(outbox.write_failure.take())
            {
                writer.push_frame(&event, Bytes::new());
            }
            let written = runtime.timeout(SEND_TIMEOUT, writer.write_frames()).await?;
            written.map_err(TransportError::from)?;
            if outbox.end.is_some() {
                return Ok(());
            }
        }
    }

    async fn answer_query(
        &self,
        id: QueryId,
        query: Query,
        reservations: (OwnedSemaphorePermit, Reservation),
    ) {
        let delay = reservations.1.get_throttle_delay();
        let result = tokio::select! {
            biased;
            result = self.export.execute_query(query, delay) => result,
            // No takeover moves a snapshot, and its heartbeats need no lease.
            () = self.wait_until_store_unreachable(), if self.export.get_session().is_none() => {
                let message = "a read waits for the store, and the server has no lease";
                return self.end_link(Refusal::Unavailable(message.to_owned()));
            }
        };
        let (answer, payload) = match result.map(Output::from) {
            Ok(Output::Done) => (Answer::Done, Bytes::new()),
            Ok(Output::Data(data)) => (Answer::Done, data),
            Ok(Output::DataRanges { ranges, .. }) => (Answer::DataRanges(ranges), Bytes::new()),
            Err(error) => match self.export.classify_error(Operation::Query(query), &error) {
                Some(_) => (Answer::Failed(error.to_string()), Bytes::new()),
                None => return self.end_link(convert_volume_error(error)),
            },
        };
        let event = Event::Answer { id, answer };
        self.outbox.update(|outbox| outbox.answers.push((event, payload, reservations)));
    }

    async fn wait_until_store_unreachable(&self) {
        let node = &self.cluster.node;
        let deadline = node.runtime.now() + QUERY_TIMEOUT_WITHOUT_LEASE;
        node.runtime.sleep(LEASE_CHECK_INTERVAL).await;
        let _guard = self.probe_lock.lock().await;
        while node.is_ready()
            || (node.runtime.now() < deadline
                && probe_store(node, self.export.get_volume_id()).await)
        {
            node.runtime.sleep(LEASE_CHECK_INTERVAL).await;
        }
    }

    async fn flush_writes(&self) -> Result<(), Refusal> {
        let (session, _) = self.get_attachment()?;
        self.export.flush_writes().await.map_err(convert_volume_error)?;
        // The report of an early commit may have crossed the flush.
        let durable_number = session.get_gateway_progress().durable;
        if durable_number == 0
            || durable_number != self.reported_durable_number.load(Ordering::Relaxed)
        {
            self.request_progress();
        }
        Ok(())
    }
}

/// A write that has been received, and holds its memory.
struct QueuedWrite {
    write: Write,
    _reservation: Option<Reservation>,
    /// Loads the blocks that `write` covers in part.
    prefetch: Option<Task<()>>,
}

struct Receiver<'a> {
    link: &'a Arc<Link>,
    reader: FrameReader,
    monitor: SocketMonitor,
    host_probe: Arc<dyn Fn() -> bool + Send + Sync>,
    query_slots: Arc<Semaphore>,
    flush_slots: Arc<Semaphore>,
    /// The flushes and short queries that have not completed at once.
    waiting_requests: &'a InlineTasks,
    /// Dropping them cancels the long reads.
    tasks: FuturesUnordered<Task<()>>,
    /// A replay is exempt from the volume's limits, since snapshots and readers wait for it.
    is_replaying: bool,
    /// Empty after the replay. A new owner has cold caches, so the GETs of these writes must overlap.
    queued_writes: VecDeque<QueuedWrite>,
    flush_predictor: FlushPredictor,
}

impl Receiver<'_> {
    /// Applies writes in order, and before it starts any later command of another kind.
    async fn run(mut self) -> Result<Infallible, Stop> {
        let (link, runtime) = (self.link, &self.link.cluster.node.runtime);
        let mut batch_limiter = BatchLimiter::default();
        let mut command_count = 0;
        let mut contact_due_at = runtime.now();
        loop {
            let (command, payload_length) = {
                let read = pin!(runtime.timeout(RECEIVE_TIMEOUT, self.reader.read_message()));
                let result = batch_limiter.receive_message(read).await;
                if result.is_err()
                    && let Some(session) = link.export.get_session()
                {
                    session.record_gateway_timeout(self.host_probe.clone());
                }
                result??
            };
            let now = runtime.now();
            if now >= contact_due_at {
                contact_due_at = now + CONTACT_RECORD_INTERVAL;
                link.export.get_session().inspect(|session| session.record_gateway_contact());
            }
            if payload_length > 0
                && !matches!(command, Command::Write { kind: WriteKind::Data, .. })
            {
                return Err(io::Error::other(format!("{command:?} has a payload")).into());
            }
            if !matches!(command, Command::Write { .. }) {
                self.apply_queued_writes().await?;
            }
            let is_idle = matches!(command, Command::Heartbeat { is_idle: true, .. });
            link.is_idle.store(is_idle, Ordering::Relaxed);
            match command {
                Command::Write { number, offset, kind, hash } => {
                    self.receive_write(number, hash, offset, kind, payload_length).await?;
                }
                Command::Query { id, query } => self.start_query(id, query).await?,
                Command::Flush => self.start_flush().await?,
                Command::FinishReplay => {
                    self.is_replaying = false;
                    if let Some(session) = link.export.get_session() {
                        session.finish_replay();
                    }
                }
                Command::Detach => {
                    let (session, attachment) = link.get_attachment()?;
                    let detach = session.detach_gateway(attachment);
                    Box::pin(detach).await.map_err(convert_volume_error)?;
                    return Err(Refusal::AttachmentEnded.into());
                }
                Command::Heartbeat {
                    exported_size_bytes, write_idle_time, flush_count, ..
                } => {
                    if is_idle {
                        link.request_progress();
                    }
                    if let Some(session) = link.export.get_session() {
                        session.record_gateway_size(exported_size_bytes);
                        write_idle_time.inspect(|&time| session.record_gateway_idle_time(time));
                        flush_count.inspect(|&count| session.record_client_flush_count(count));
                    }
                }
            }
            if !self.is_replaying && !self.reader.has_buffered_bytes() {
                self.start_early_commit();
            }
            batch_limiter.count_message().await;
            command_count += 1;
            if command_count % COMMANDS_PER_YIELD == 0 {
                runtime.yield_now().await;
            }
        }
    }

    async fn receive_write(
        &mut self,
        write_number: u64,
        write_hash: Option<WriteHash>,
        offset: u64,
        kind: WriteKind,
        payload_length: u32,
    ) -> Result<(), Stop> {
        let link = self.link;
        let (session, attachment) = link.get_attachment()?;
        if !self.is_replaying {
            // The sender's heartbeats continue during the delay.
            let export = &self.link.export;
            export.wait_for_delay(export.meter_write(payload_length)).await;
        }
        let operation = Operation::Write { offset, kind, is_fua: false };
        let reservation =
            self.reserve_memory(|| link.admit_request(operation, payload_length)).await?;
        let (data, _reservation) = match kind {
            WriteKind::Data => {
                let read = self.reader.read_payload(payload_length);
                let payload = self.monitor.limit_payload_time(payload_length, read).await??;
                (reservation.into_write_data(payload), None)
            }
            // Later writes in the queue could otherwise hold the write buffer that this one needs.
            WriteKind::Zeros { length } if self.is_replaying => {
                let reserve =
                    || session.reserve_zeros(offset, length.into()).map_err(convert_volume_error);
                let permit = self.reserve_memory(reserve).await?;
                (WriteData::ReservedZeros(length.into(), permit), Some(reservation))
            }
            WriteKind::Zeros { length } => (WriteData::Zeros(length.into()), Some(reservation)),
        };
        self.flush_predictor.record_write(payload_length);
        let gateway_position = Some(GatewayPosition { attachment, write_number, write_hash });
        let write = Write { offset, data, gateway_position };
        let prefetch = self.is_replaying.then(|| self.start_prefetch(&write)).flatten();
        let is_ready = prefetch.is_none() && self.queued_writes.is_empty();
        self.queued_writes.push_back(QueuedWrite { write, _reservation, prefetch });
        if is_ready || self.queued_writes.len() >= MAX_QUEUED_WRITE_COUNT {
            self.apply_next_writes().await?;
        }
        Ok(())
    }

    /// Applies the queued writes while `reserve` waits, since they may hold the memory that it needs.
    async fn reserve_memory<T, F: Future<Output = Result<T, Refusal>>>(
        &mut self,
        reserve: impl Fn() -> F,
    ) -> Result<T, Stop> {
        loop {
            let prefetch = self.queued_writes.front_mut().and_then(|it| it.prefetch.as_mut());
            tokio::select! {
                biased;
                Some(()) = OptionFuture::from(prefetch) => {}
                result = reserve() => return Ok(result?),
            }
            self.apply_next_writes().await?;
        }
    }

    fn start_prefetch(&self, write: &Write) -> Option<Task<()>> {
        let blocks = Some(write.list_partial_blocks()).filter(|blocks| !blocks.is_empty())?;
        let (link, runtime) = (self.link.clone(), &self.link.cluster.node.runtime);
        runtime.mark_coverage("gateway_replayed_partial_write");
        Some(runtime.spawn(async move {
            let Some(session) = link.export.get_session() else { return };
            // The write repeats these reads, and reports their errors.
            let read = async |offset| session.read(offset, 1).await.ok()?.confirm().await.ok();
            join_all(blocks.iter().map(|block| read(block.get_offset()))).await;
        }))
    }

    async fn apply_queued_writes(&mut self) -> Result<(), Stop> {
        while !self.queued_writes.is_empty() {
            self.apply_next_writes().await?;
        }
        Ok(())
    }

    /// Applies the first queued write, and the following ones up to the next that has a prefetch.
    async fn apply_next_writes(&mut self) -> Result<(), Stop> {
        let mut next = self.queued_writes.pop_front();
        while let Some(QueuedWrite { write, .. }) = next {
            let number =
                write.gateway_position.expect("a gateway numbers every write").write_number;
            // The number rules out an abandoned write, so there is no precondition.
            self.link.export.apply_write(write).await.map_err(|error| match error {
                VolumeError::Object(error) if error.is_damage() => {
                    Stop::WriteFailed { number, cause: error.to_string() }
                }
                error => convert_volume_error(error).into(),
            })?;
            self.link.request_progress();
            next = self.queued_writes.pop_front_if(|queued| queued.prefetch.is_none());
        }
        Ok(())
    }

    async fn start_query(&mut self, id: QueryId, query: Query) -> Result<(), Stop> {
        let reply_length = if query.kind == QueryKind::Read { query.length } else { 0 };
        if reply_length > MAX_PAYLOAD_BYTES {
            return Err(io::Error::other(format!("{query:?} is too long")).into());
        }
        let (link, slot) = (self.link.clone(), reserve_slot(&self.query_slots).await);
        let mut admission =
            Box::pin(async move { link.admit_request(Operation::Query(query), 0).await });
        let Some(reservation) = admission.as_mut().now_or_never().transpose()? else {
            // Stalled reads can hold their memory for a whole outage, in which writes must continue.
            let link = self.link.clone();
            self.spawn_query(async move {
                match admission.await {
                    Ok(it) => Box::pin(link.answer_query(id, query, (slot, it))).await,
                    Err(refusal) => link.end_link(refusal),
                }
            });
            return Ok(());
        };
        let (link, reservations) = (self.link.clone(), (slot, reservation));
        let mut execution =
            Box::pin(async move { link.answer_query(id, query, reservations).await });
        if reply_length > MAX_INLINE_READ_BYTES {
            self.spawn_query(execution);
        } else if execution.as_mut().now_or_never().is_none() {
            self.waiting_requests.add_future(execution);
        }
        Ok(())
    }

    fn spawn_query(&mut self, execution: impl Future<Output = ()> + Send + 'static) {
        while let Some(Some(())) = self.tasks.next().now_or_never() {}
        self.tasks.push(self.link.cluster.node.runtime.spawn(execution));
    }

    fn start_early_commit(&mut self) {
        if let Some(session) = self.link.export.get_session()
            && let Some(permit) = self.flush_predictor.try_admit_commit()
            && let Some(commit) = session.start_early_commit()
        {
            let link = self.link.clone();
            link.cluster.node.runtime.mark_coverage("gateway_writes_committed_early");
            self.waiting_requests.add_future(async move {
                commit.await;
                link.request_progress();
                drop(permit);
            });
        }
    }

    async fn start_flush(&mut self) -> Result<(), Stop> {
        self.flush_predictor.record_flush();
        let (link, slot) = (self.link.clone(), reserve_slot(&self.flush_slots).await);
        let reservation = link.admit_request(Operation::Flush, 0).await?;
        self.waiting_requests.add_future(async move {
            link.flush_writes().await.unwrap_or_else(|refusal| link.end_link(refusal));
            drop((slot, reservation));
        });
        Ok(())
    }
}

async fn reserve_slot(slots: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    slots.clone().acquire_owned().await.expect("the semaphore is never closed")
}
