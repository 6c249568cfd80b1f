//! One connection to the server that owns the volume.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use snapdisk_block::{BlockError, BlockResult, Completion, Output, Query, QueryKind};
use snapdisk_format::manifest::Incarnation;
use snapdisk_protocol::gateway::{
    Answer, Call, Event, Export, FrameReader, FrameWriter, GATEWAY_HEARTBEAT_INTERVAL, Opened,
    Refusal,
};
use snapdisk_runtime::{BatchLimiter, Connection, Runtime};

use crate::busy_poll::BusyPoller;
use crate::context::Context;
use crate::device::QueuedDevice;
use crate::error::GatewayError;
use crate::liveness::Liveness;

#[derive(Debug, thiserror::Error)]
pub(crate) enum LinkError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Ended(#[from] Refusal),
    #[error(transparent)]
    Fatal(#[from] GatewayError),
    /// The next link can continue after that write.
    #[error("a write failed: {0}")]
    WriteFailed(String),
}

/// Opens a link, replays what its server lacks, and carries requests until the link fails.
pub(crate) async fn run_link(
    context: &Context<impl Completion + Send + 'static>,
    owner: &Incarnation,
    liveness: &Liveness,
) -> LinkError {
    let Err(error) = try_run_link(context, owner, liveness).await;
    error
}

async fn try_run_link(
    context: &Context<impl Completion + Send + 'static>,
    owner: &Incarnation,
    liveness: &Liveness,
) -> Result<Infallible, LinkError> {
    let Context { cluster, config, export, hold, .. } = context;
    let held_link = match hold {
        Some(hold) => hold.open_link(cluster, config, owner).await?,
        None => None,
    };
    let call = match (*export, context.get_handover_source()) {
        (Export::Volume { volume, .. }, Some(source)) => {
            let detached_source =
                context.is_handover_deferred.load(Ordering::Relaxed).then_some(source);
            Call::OpenIncoming { volume, source: source.attachment, detached_source }
        }
        _ => Call::Open(*export),
    };
    let (opened, connection) = match held_link {
        Some(link) => link,
        None => open_link(context, owner, &call).await?,
    };
    context.last_owner.lock().clone_from(owner);
    let replayed_write_count = context.device.start_link(&opened)?;
    if replayed_write_count > 0 {
        context.runtime.mark_coverage("gateway_replay");
    }
    tracing::info!(address = owner.address, replayed_write_count, "connected to the server");
    context.device.set_size_bytes(opened.progress.size_bytes);
    let reader = FrameReader::new(liveness.observe_reader(connection.reader));
    tokio::select! {
        biased;
        result = receive_events(context, reader) => result,
        result = send_commands(context, liveness, FrameWriter::new(connection.writer)) => result,
    }
}

/// The first link of a resumed gateway also continues an attachment that has expired meanwhile.
/// A running gateway fails instead. See `journal/expiry-of-a-running-gateway.md`.
async fn open_link(
    context: &Context<impl Completion>,
    owner: &Incarnation,
    call: &Call,
) -> Result<(Opened, Connection), Refusal> {
    let result = context.cluster.call_server(owner, call).await;
    if let (Err(Refusal::AttachmentEnded), &Call::Open(Export::Volume { volume, attachment })) =
        (&result, call)
        && context.is_resuming()
    {
        let call = Call::OpenExpired { volume, attachment };
        let link = context.cluster.call_server_if_supported(owner, &call).await?;
        return link.ok_or(Refusal::AttachmentEnded);
    }
    result
}

async fn send_commands(
    context: &Context<impl Completion + Send + 'static>,
    liveness: &Liveness,
    mut writer: FrameWriter,
) -> Result<Infallible, LinkError> {
    // Starts the auxiliary thread now, and not when the host is short of memory.
    context.runtime.spawn_auxiliary(async {}).await;
    let mut heartbeat = context.runtime.sleep(GATEWAY_HEARTBEAT_INTERVAL);
    let mut poller = BusyPoller::new(context.runtime.clone(), context.config.busy_poll_duration);
    let mut exported_size_bytes = 0;
    let mut size_change = pin!(context.device.wait_for_exported_size(exported_size_bytes));
    loop {
        let mut is_idle = false;
        tokio::select! {
            biased;
            size_bytes = &mut size_change => {
                // The first one precedes the replay.
                exported_size_bytes = size_bytes;
                size_change.set(context.device.wait_for_exported_size(size_bytes));
                let command = context.device.create_heartbeat(size_bytes, is_idle);
                writer.push_frame(&command, Bytes::new());
            }
            () = context.device.fill_batch(&mut writer) => {}
            () = &mut heartbeat => {
                is_idle = context.device.is_idle();
                let command = context.device.create_heartbeat(exported_size_bytes, is_idle);
                writer.push_frame(&command, Bytes::new());
                heartbeat = context.runtime.sleep_aligned(GATEWAY_HEARTBEAT_INTERVAL);
            }
            () = poller.poll_sockets() => {}
        }
        liveness.record_send(is_idle);
        if writer.is_full() {
            writer = send_backlog(&context.runtime, context.device.clone(), writer).await?;
            poller.record_sleep();
        } else {
            writer.write_frames().await?;
        }
        poller.record_send();
    }
}

/// Lets another thread take commands until it is dropped. A cancelled task can still be running, and
/// must not take those of the next link.
struct SendPermission(Arc<Mutex<bool>>);

impl Drop for SendPermission {
    fn drop(&mut self) {
        *self.0.lock() = false;
    }
}

/// Sends batches until no command is left. The auxiliary thread encrypts and writes them, while this
/// one receives the next writes.
async fn send_backlog(
    runtime: &Runtime,
    device: Arc<QueuedDevice<impl Completion + Send + 'static>>,
    mut writer: FrameWriter,
) -> io::Result<FrameWriter> {
    let permission = SendPermission(Arc::new(Mutex::new(true)));
    let is_permitted = permission.0.clone();
    let send = async move {
        while !writer.is_empty() {
            writer.write_frames().await?;
            let is_permitted = is_permitted.lock();
            if *is_permitted {
                device.fill_batch(&mut writer).now_or_never();
            }
        }
        Ok(writer)
    };
    runtime.spawn_auxiliary(send).await
}

async fn receive_events(
    context: &Context<impl Completion>,
    mut reader: FrameReader,
) -> Result<Infallible, LinkError> {
    let mut batch_limiter = BatchLimiter::default();
    loop {
        let (event, payload_length) =
            batch_limiter.receive_message(pin!(reader.read_message())).await?;
        let payload = reader.read_payload(payload_length).await?;
        match event {
            Event::Progress(progress) => {
                context.device.apply_progress(&progress)?;
                context.device.set_size_bytes(progress.size_bytes);
            }
            Event::Answer { id, answer } => {
                let pending = context.device.take_query(id);
                let (query, completion) =
                    pending.ok_or_else(|| io::Error::other(format!("unknown query {id}")))?;
                completion.complete(convert_answer(&query, answer, payload));
            }
            Event::Servers(servers) => context.cluster.learn_servers(servers),
            Event::End(refusal) => {
                if refusal == Refusal::AttachmentEnded {
                    context.device.confirm_sent_detach();
                }
                return Err(refusal.into());
            }
            Event::WriteFailed { number, cause } => {
                return Err(match context.device.fail_write(number) {
                    true => LinkError::WriteFailed(cause),
                    false => Refusal::Unavailable(format!("cannot replay write {number}: {cause}"))
                        .into(),
                });
            }
        }
        batch_limiter.count_message().await;
    }
}

fn convert_answer(query: &Query, answer: Answer, payload: Bytes) -> BlockResult {
    match (query.kind, answer) {
        (QueryKind::Read, Answer::Done) if payload.len() == query.length as usize => {
            Ok(Output::Data(payload))
        }
        (QueryKind::DataRanges, Answer::DataRanges(ranges)) => {
            Ok(Output::DataRanges { length: query.length, ranges })
        }
        (QueryKind::Prefetch, Answer::Done) => Ok(Output::Done),
        (_, answer) => {
            tracing::error!(?query, ?answer, "the server failed a request");
            Err(BlockError::Io)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::BoxFuture;
    use snapdisk_block::BlockDevice;
    use snapdisk_sim_runtime::Simulation;
    use tokio_util::io::InspectWriter;

    use super::*;
    use crate::config::GatewayConfig;

    struct IgnoredCompletion;

    impl Completion for IgnoredCompletion {
        fn complete(self, _: BlockResult) {}
    }

    /// The socket drops `send_backlog` within a poll of its task, as another thread can.
    #[test]
    fn backlog_task_takes_no_command_after_its_link_is_cancelled() {
        for is_cancelled in [false, true] {
            Simulation::run(0, async |simulation| {
                let runtime = simulation.get_runtime();
                let config = GatewayConfig::new("volume", Vec::new(), "host");
                let device = Arc::new(QueuedDevice::new(runtime.clone(), &config, false));
                let query = Query { kind: QueryKind::Read, offset: 0, length: 1 };
                device.submit_query(query, IgnoredCompletion);

                let link = Arc::new(Mutex::new(None::<BoxFuture<'static, ()>>));
                let socket_link = link.clone();
                let socket = InspectWriter::new(tokio::io::sink(), move |_: &[u8]| {
                    drop(socket_link.lock().take_if(|_| is_cancelled));
                });
                let mut writer = FrameWriter::new(Box::new(socket));
                writer.push_frame(&device.create_heartbeat(0, false), Bytes::new());
                let (link_runtime, link_device) = (runtime.clone(), device.clone());
                let send =
                    async move { drop(send_backlog(&link_runtime, link_device, writer).await) };
                assert_eq!(link.lock().insert(send.boxed()).now_or_never(), None);

                runtime.sleep(Duration::from_secs(1)).await;
                assert_eq!(device.take_command().now_or_never().is_some(), is_cancelled);
            });
        }
    }
}
