//! Executes the commands of one gateway connection, and reports their progress.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use snapdisk_engine::volume::{DetachKind, VolumeError, Write, WriteData};
use snapdisk_nbd::{MAX_PAYLOAD_BYTES, TransportError};
use snapdisk_protocol::gateway::{
    Answer, Command, Event, FrameReader, FrameWriter, GATEWAY_HEARTBEAT_INTERVAL, Query, QueryId,
    QueryKind, Refusal, SERVER_HEARTBEAT_INTERVAL, WriteKind,
};
use snapdisk_runtime::{
    BatchLimiter, Connection, Task, TimeoutError, Watch, run_with_inline_wakes,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::refuse_session;
use super::source::Source;
use crate::Server;
use crate::connection::request_memory::{
    REQUEST_OVERHEAD_BYTES, estimate_map_query_memory, estimate_read_memory,
};
use crate::connection::{ConnectionError, MAX_INLINE_READ_BYTES, Origin, Reservation};

/// The queries and flushes of one link that are executing, or whose answers are unsent.
const MAX_OUTSTANDING_COMMAND_COUNT: usize = 1024;

/// A gateway that is silent for this long no longer keeps its attachment from expiring.
const RECEIVE_TIMEOUT: Duration = GATEWAY_HEARTBEAT_INTERVAL.saturating_mul(5);
const SEND_TIMEOUT: Duration = Duration::from_secs(60);

/// A replay keeps the socket full, so the receiver must let the heartbeat timer fire.
const COMMANDS_PER_YIELD: u64 = 256;

/// What the sender has yet to send.
#[derive(Default)]
struct Outbox {
    answers: Vec<(Event, Bytes, (OwnedSemaphorePermit, Reservation))>,
    is_progress_due: bool,
    end: Option<Refusal>,
}

struct Link {
    server: Server,
    source: Source,
    outbox: Watch<Outbox>,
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
}

pub(super) async fn serve_link(
    server: &Server,
    source: Source,
    connection: Connection,
    origin: Origin,
) -> Result<(), ConnectionError> {
    let link = Arc::new(Link { server: server.clone(), source, outbox: Watch::default() });
    let receiver = Receiver {
        link: &link,
        reader: FrameReader::new(connection.reader),
        origin,
        slots: Arc::new(Semaphore::new(MAX_OUTSTANDING_COMMAND_COUNT)),
        tasks: FuturesUnordered::new(),
    };
    let receive = async {
        let stop = tokio::select! {
            biased;
            Err(stop) = receiver.run() => stop,
            refusal = link.source.wait_until_ended() => refusal.into(),
        };
        match stop {
            Stop::Io(error) => return TransportError::from(error).into(),
            Stop::Timeout(error) => return error.into(),
            Stop::Refused(refusal) => link.end_link(refusal),
        }
        std::future::pending().await
    };
    // Both run in one task, so the results of a batch of commands leave in one write.
    let serve = async {
        tokio::select! {
            biased;
            result = link.send_events(FrameWriter::new(connection.writer)) => result,
            error = receive => Err(error),
        }
    };
    run_with_inline_wakes(serve).await
}

impl Link {
    fn end_link(&self, refusal: Refusal) {
        self.outbox.update(|outbox| outbox.end = outbox.end.take().or(Some(refusal)));
    }

    fn request_progress(&self) {
        if !std::mem::replace(&mut self.outbox.lock().is_progress_due, true) {
            self.outbox.update(|_| ());
        }
    }

    /// Without a lease it sends nothing, and that silence makes the gateway look for another owner.
    async fn send_events(&self, mut writer: FrameWriter) -> Result<(), ConnectionError> {
        let runtime = &self.server.runtime;
        let sample_seed = runtime.random_u64();
        let mut reported_servers = Vec::new();
        let mut heartbeat = runtime.sleep(Duration::ZERO);
        loop {
            let take_outbox = self.outbox.wait_for(|outbox| {
                let has_work =
                    outbox.is_progress_due || !outbox.answers.is_empty() || outbox.end.is_some();
                has_work.then(|| std::mem::take(outbox))
            });
            let mut outbox = tokio::select! {
                biased;
                () = &mut heartbeat => {
                    heartbeat = runtime.sleep(SERVER_HEARTBEAT_INTERVAL);
                    let servers = self.server.sample_server_addresses(sample_seed);
                    if servers != reported_servers {
                        writer.push_frame(&Event::Servers(servers.clone()), Bytes::new());
                        reported_servers = servers;
                    }
                    Outbox { is_progress_due: true, ..Outbox::default() }
                }
                outbox = take_outbox => outbox,
            };
            if outbox.is_progress_due {
                match self.source.get_progress().await {
                    Ok(progress) => writer.push_frame(&Event::Progress(progress), Bytes::new()),
                    Err(refusal) => outbox.end = Some(refusal),
                }
            }
            for (event, payload, _) in &mut outbox.answers {
                writer.push_frame(event, std::mem::take(payload));
            }
            if let Some(refusal) = &outbox.end {
                writer.push_frame(&Event::End(refusal.clone()), Bytes::new());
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
        let (answer, payload) = match self.source.execute_query(query).await {
            Ok(output) => output,
            Err(error @ (VolumeError::Object(_) | VolumeError::OutOfRange { .. })) => {
                tracing::error!(?query, %error, "a gateway's request failed");
                self.server.metrics.error_count.inc();
                (Answer::Failed(error.to_string()), Bytes::new())
            }
            Err(error) => return self.end_link(refuse_session(error)),
        };
        if query.kind == QueryKind::Read {
            self.server.metrics.record_read(query.length);
        }
        let event = Event::Answer { id, answer };
        self.outbox.update(|outbox| outbox.answers.push((event, payload, reservations)));
    }

    async fn flush_writes(&self) -> Result<(), Refusal> {
        let (session, _) = self.source.get_session()?;
        self.server.measure_commit(session.flush()).await.map_err(refuse_session)?;
        self.request_progress();
        Ok(())
    }
}

struct Receiver<'a> {
    link: &'a Arc<Link>,
    reader: FrameReader,
    origin: Origin,
    slots: Arc<Semaphore>,
    /// Dropping them cancels the commands.
    tasks: FuturesUnordered<Task<()>>,
}

impl Receiver<'_> {
    /// Applies each write before it reads on, so that every later command observes it.
    async fn run(mut self) -> Result<Infallible, Stop> {
        let Link { server, source, .. } = &**self.link;
        let mut batch_limiter = BatchLimiter::default();
        let mut command_count = 0;
        loop {
            let (command, payload_length) =
                server.runtime.timeout(RECEIVE_TIMEOUT, self.reader.read_message()).await??;
            if payload_length > 0
                && !matches!(command, Command::Write { kind: WriteKind::Data, .. })
            {
                return Err(io::Error::other(format!("{command:?} has a payload")).into());
            }
            match command {
                Command::Write { number, offset, kind } => {
                    self.apply_write(number, offset, kind, payload_length).await?;
                }
                Command::Query { id, query } => self.start_query(id, query).await?,
                Command::Flush => self.start_flush().await,
                Command::FinishReplay => {
                    if let Source::Volume { session, .. } = source {
                        session.finish_replay();
                    }
                }
                Command::Detach => {
                    let (session, attachment) = source.get_session()?;
                    let detach = session.get_volume().detach(DetachKind::Clean(attachment));
                    Box::pin(detach).await.map_err(refuse_session)?;
                    return Err(Refusal::AttachmentEnded.into());
                }
                Command::Heartbeat => {}
            }
            batch_limiter.count_message().await;
            command_count += 1;
            if command_count % COMMANDS_PER_YIELD == 0 {
                server.runtime.yield_now().await;
            }
        }
    }

    async fn apply_write(
        &mut self,
        number: u64,
        offset: u64,
        kind: WriteKind,
        payload_length: u32,
    ) -> Result<(), Stop> {
        let Link { server, source, .. } = &**self.link;
        let (session, _) = source.get_session()?;
        let data = match kind {
            WriteKind::Data => {
                let permit =
                    session.reserve_buffer(payload_length).await.map_err(refuse_session)?;
                let payload = self.reader.read_payload(payload_length);
                WriteData::Bytes(
                    self.origin.monitor.limit_payload_time(payload_length, payload).await??,
                    permit,
                )
            }
            WriteKind::Zeros { length } => WriteData::Zeros(length.into()),
        };
        // The number rules out an abandoned write, so there is no precondition.
        let write = Write { offset, data, gateway_write_number: Some(number) };
        session.apply_write(write, &|| true).await.map_err(refuse_session)?;
        server.metrics.write_count.inc();
        server.metrics.written_bytes.inc_by(payload_length.into());
        self.link.request_progress();
        Ok(())
    }

    async fn start_query(&mut self, id: QueryId, query: Query) -> Result<(), Stop> {
        let reply_length = if query.kind == QueryKind::Read { query.length } else { 0 };
        if reply_length > MAX_PAYLOAD_BYTES {
            return Err(io::Error::other(format!("{query:?} is too long")).into());
        }
        let slot = self.reserve_slot().await;
        let byte_count = match query.kind {
            QueryKind::Read => estimate_read_memory(query.length),
            QueryKind::DataRanges | QueryKind::Prefetch => estimate_map_query_memory(query.length),
        };
        let reservation = self.origin.reserve_bytes(&self.link.server.read_budget, byte_count);
        let (link, reservations) = (self.link.clone(), (slot, reservation.await));
        let mut execution =
            Box::pin(async move { link.answer_query(id, query, reservations).await });
        if reply_length > MAX_INLINE_READ_BYTES || execution.as_mut().now_or_never().is_none() {
            self.spawn_command(execution);
        }
        Ok(())
    }

    async fn start_flush(&mut self) {
        let (link, slot) = (self.link.clone(), self.reserve_slot().await);
        let budget = &link.server.connections.request_budget;
        let reservation = self.origin.reserve_bytes(budget, REQUEST_OVERHEAD_BYTES).await;
        self.spawn_command(async move {
            link.flush_writes().await.unwrap_or_else(|refusal| link.end_link(refusal));
            drop((slot, reservation));
        });
    }

    async fn reserve_slot(&mut self) -> OwnedSemaphorePermit {
        self.slots.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    fn spawn_command(&mut self, execution: impl Future<Output = ()> + Send + 'static) {
        while let Some(Some(())) = self.tasks.next().now_or_never() {}
        self.tasks.push(self.link.server.runtime.spawn(execution));
    }
}
