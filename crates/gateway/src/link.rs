//! One connection to the server that owns the volume.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_format::manifest::Incarnation;
use snapdisk_nbd::{ErrorCode, Request, Response, build_extents};
use snapdisk_protocol::gateway::{
    Answer, Call, Command, Event, FrameReader, FrameWriter, GATEWAY_HEARTBEAT_INTERVAL, Progress,
    Query, QueryKind, Refusal,
};
use snapdisk_runtime::{BatchLimiter, Instant, ReadHalf, Runtime, Watch};
use tokio_util::io::InspectReader;

use crate::GatewayError;
use crate::busy_poll::BusyPoller;
use crate::gateway::Shared;
use crate::queue::Completion;

#[derive(Debug, thiserror::Error)]
pub(crate) enum LinkError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Ended(#[from] Refusal),
    #[error(transparent)]
    Fatal(#[from] GatewayError),
}

/// When the server last sent a byte. A long payload on a slow network is not silence.
#[derive(Clone)]
pub(crate) struct Liveness {
    runtime: Runtime,
    started_at: Instant,
    last_received_at: Arc<Watch<Instant>>,
}

impl Liveness {
    pub fn new(runtime: Runtime) -> Self {
        let started_at = runtime.now();
        Self { runtime, started_at, last_received_at: Arc::new(Watch::new(started_at)) }
    }

    /// Returns the time from the start of the attempt to the link's last message.
    pub fn get_lifetime(&self) -> Duration {
        *self.last_received_at.lock() - self.started_at
    }

    pub fn get_silence(&self) -> Duration {
        self.runtime.now() - *self.last_received_at.lock()
    }

    pub async fn wait_for_silence(&self, duration: Duration) {
        while self.get_silence() < duration {
            self.runtime.sleep(duration.saturating_sub(self.get_silence())).await;
        }
    }

    pub async fn wait_for_message(&self) {
        let previous = *self.last_received_at.lock();
        self.last_received_at.wait_until(|received_at| *received_at != previous).await;
    }

    fn observe_reader(&self, reader: ReadHalf) -> ReadHalf {
        let Self { runtime, last_received_at, .. } = self.clone();
        Box::new(InspectReader::new(reader, move |_: &[u8]| {
            last_received_at.update(|received_at| *received_at = runtime.now());
        }))
    }
}

/// Opens a link, replays what its server lacks, and carries requests until the link fails.
pub(crate) async fn run(shared: &Shared, owner: &Incarnation, liveness: &Liveness) -> LinkError {
    let Err(error) = open_and_run(shared, owner, liveness).await;
    error
}

async fn open_and_run(
    shared: &Shared,
    owner: &Incarnation,
    liveness: &Liveness,
) -> Result<Infallible, LinkError> {
    let (progress, connection) =
        shared.cluster.call_server::<Progress>(owner, &Call::Open(shared.export)).await?;
    let replayed_write_count = shared.queue.update(|queue| queue.start_link(&progress))?;
    if replayed_write_count > 0 {
        shared.runtime.mark_coverage("gateway_replay");
    }
    tracing::info!(address = owner.address, replayed_write_count, "connected to the server");
    update_size(shared, &progress);
    let reader = FrameReader::new(liveness.observe_reader(connection.reader));
    tokio::select! {
        biased;
        result = receive_events(shared, reader) => result,
        result = send_commands(shared, FrameWriter::new(connection.writer)) => result,
    }
}

async fn send_commands(shared: &Shared, mut writer: FrameWriter) -> Result<Infallible, LinkError> {
    let mut heartbeat = shared.runtime.sleep(GATEWAY_HEARTBEAT_INTERVAL);
    let mut poller = BusyPoller::new(shared.runtime.clone(), shared.config.busy_poll_duration);
    loop {
        let fill_batch = shared.queue.wait_for(|queue| {
            while !writer.is_full()
                && let Some((command, payload)) = queue.take_command()
            {
                writer.push_frame(&command, payload);
            }
            (!writer.is_empty()).then_some(())
        });
        tokio::select! {
            biased;
            () = fill_batch => {}
            () = &mut heartbeat => {
                writer.push_frame(&Command::Heartbeat, Bytes::new());
                heartbeat = shared.runtime.sleep(GATEWAY_HEARTBEAT_INTERVAL);
            }
            () = poller.poll_sockets() => {}
        }
        writer.write_frames().await?;
        poller.record_send();
    }
}

async fn receive_events(shared: &Shared, mut reader: FrameReader) -> Result<Infallible, LinkError> {
    let mut batch_limiter = BatchLimiter::default();
    loop {
        let (event, payload_length) = reader.read_message().await?;
        let payload = reader.read_payload(payload_length).await?;
        match event {
            Event::Progress(progress) => {
                shared.queue.update(|queue| queue.apply_progress(&progress))?;
                update_size(shared, &progress);
            }
            Event::Answer { id, answer } => {
                let pending = shared.queue.update(|queue| queue.take_query(id));
                let (query, reply) =
                    pending.ok_or_else(|| io::Error::other(format!("unknown query {id}")))?;
                let result = convert_answer(&query, &reply.request, answer, payload);
                reply.complete(result);
            }
            Event::Servers(servers) => shared.cluster.learn_servers(servers),
            Event::End(refusal) => return Err(refusal.into()),
        }
        batch_limiter.count_message().await;
    }
}

fn update_size(shared: &Shared, progress: &Progress) {
    let size_bytes = Some(progress.size_bytes);
    if shared.status.lock().size_bytes != size_bytes {
        shared.status.update(|status| status.size_bytes = size_bytes);
    }
}

fn convert_answer(
    query: &Query,
    request: &Request,
    answer: Answer,
    payload: Bytes,
) -> Result<Response, ErrorCode> {
    match (query.kind, answer) {
        (QueryKind::Read, Answer::Done) if payload.len() == query.length as usize => {
            Ok(Response::Data(payload))
        }
        (QueryKind::DataRanges, Answer::DataRanges(ranges)) => {
            let request = Request { length: query.length, ..*request };
            Ok(Response::Extents(build_extents(&request, &ranges)))
        }
        (QueryKind::Prefetch, Answer::Done) => Ok(Response::Done),
        (_, answer) => {
            tracing::error!(?query, ?answer, "the server failed a request");
            Err(ErrorCode::Io)
        }
    }
}
