//! The NBD server that the gateway's own clients connect to.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use snapdisk_nbd::option::ReplyType;
use snapdisk_nbd::{
    Command, ErrorCode, Features, HandshakeEvent, ReplyQueue, ReplySlot, Request, RequestReader,
    Response, ServerHandshake, ServerTransmission, TransportError,
};
use snapdisk_protocol::gateway::{MAX_DATA_RANGES_QUERY_BYTES, Query, QueryKind, WriteKind};
use snapdisk_runtime::{BatchLimiter, Connection, Listener, PeerCloseProbe};

use crate::gateway::Shared;
use crate::queue::{Completion, Write};

const MAX_CLIENT_COUNT: usize = 64;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Limits a handshake, which holds a client slot, and a payload, which holds buffer space.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);

/// How often a connection notes the writes of the others that it has outlived.
const OPEN_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// What a retained write costs beside its payload. It also bounds the number of retained trims.
const WRITE_OVERHEAD_BYTES: u32 = 256;

pub(crate) struct ClientReply {
    pub request: Request,
    receiver: ReplyReceiver,
}

enum ReplyReceiver {
    Connection(ReplySlot),
    Callback(Box<dyn FnOnce(Result<Response, ErrorCode>) + Send>),
}

impl ClientReply {
    /// For a request from within this process. `callback` may run while the queue is locked.
    pub fn with_callback(
        request: Request,
        callback: impl FnOnce(Result<Response, ErrorCode>) + Send + 'static,
    ) -> Self {
        Self { request, receiver: ReplyReceiver::Callback(Box::new(callback)) }
    }
}

impl Completion for ClientReply {
    fn complete(self, result: Result<Response, ErrorCode>) {
        match self.receiver {
            ReplyReceiver::Connection(slot) => slot.send(result),
            ReplyReceiver::Callback(callback) => callback(result),
        }
    }
}

pub(crate) async fn accept_clients(shared: &Arc<Shared>, listener: &dyn Listener) {
    let mut clients = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(()) = clients.next() => {}
            result = listener.accept(), if clients.len() < MAX_CLIENT_COUNT => match result {
                Ok(connection) => {
                    clients.push(shared.runtime.spawn(serve_client(shared.clone(), connection)));
                }
                Err(error) => {
                    tracing::warn!(%error, "accepting a client failed");
                    shared.runtime.sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
        }
    }
}

pub(crate) async fn serve_transmission(shared: Arc<Shared>, connection: Connection) {
    serve_requests(&shared, ServerTransmission::new(connection, Features::default()), 0).await;
}

async fn serve_client(shared: Arc<Shared>, connection: Connection) {
    let last_write_number = shared.queue.lock().get_last_write_number();
    match shared.runtime.timeout(CLIENT_TIMEOUT, negotiate_export(&shared, connection)).await {
        Ok(Ok(Some((transmission, is_default_name)))) => {
            let has_disconnected = serve_requests(&shared, transmission, last_write_number).await;
            if is_default_name && has_disconnected {
                shared.default_name_client_count.update(|count| *count -= 1);
            }
        }
        Ok(Ok(None)) => {}
        Ok(Err(error)) => tracing::info!(%error, "a client's handshake failed"),
        Err(error) => tracing::info!(%error, "a client's handshake failed"),
    }
}

/// Also returns whether the client has used a default name.
async fn negotiate_export(
    shared: &Shared,
    connection: Connection,
) -> Result<Option<(ServerTransmission, bool)>, TransportError> {
    let is_known = |name: &str| {
        let is_default = name.is_empty() || name == shared.config.target;
        name == shared.export_name || is_default && shared.has_default_name.load(Ordering::Relaxed)
    };
    let mut handshake = ServerHandshake::start(connection).await?;
    while let Some(event) = handshake.read_event().await? {
        match event {
            HandshakeEvent::List => {
                handshake.send_export_list(std::slice::from_ref(&shared.export_name)).await?
            }
            HandshakeEvent::Info { export_name } if is_known(&export_name) => {
                handshake.send_export_info(&shared.get_export_info()).await?;
            }
            HandshakeEvent::Open { export_name } if is_known(&export_name) => {
                let is_default_name = export_name != shared.export_name;
                *shared.default_name_client_count.lock() += u64::from(is_default_name);
                let transmission = handshake.accept_export(&shared.get_export_info()).await?;
                return Ok(Some((transmission, is_default_name)));
            }
            HandshakeEvent::Info { export_name } | HandshakeEvent::Open { export_name } => {
                let message = describe_unknown_export(shared, &export_name);
                tracing::warn!("refused a client: {message}");
                handshake.reject(ReplyType::ERR_UNKNOWN, &message).await?;
            }
            HandshakeEvent::Other { .. } => {
                handshake.reject(ReplyType::ERR_UNSUP, "unsupported option").await?;
            }
        }
    }
    Ok(None)
}

fn describe_unknown_export(shared: &Shared, export_name: &str) -> String {
    format!(
        "the export name is {:?}, not {export_name:?}; a client that has mounted another name must \
         remount instead of reconnecting, since the content is different or lacks unflushed writes",
        shared.export_name
    )
}

/// Returns whether the connection has ended with DISC.
async fn serve_requests(
    shared: &Shared,
    transmission: ServerTransmission,
    last_write_number: u64,
) -> bool {
    let ServerTransmission { requests, replies, writer, features, is_peer_closed, .. } =
        transmission;
    let open_write_number = &AtomicU64::new(last_write_number);
    let is_peer_closed = &is_peer_closed;
    // Otherwise an old write of another connection would cancel the writes that precede a DISC.
    let follow_other_writes = async {
        loop {
            shared.runtime.sleep(OPEN_CHECK_INTERVAL).await;
            let number = shared.queue.lock().get_last_write_number();
            if number != open_write_number.load(Ordering::Relaxed) && !is_peer_closed() {
                open_write_number.store(number, Ordering::Relaxed);
            }
        }
    };
    let client = Client {
        shared,
        requests,
        replies,
        features,
        is_peer_closed,
        last_write_number,
        open_write_number,
    };
    let result = tokio::select! {
        biased;
        result = futures::future::try_join(client.read_requests(), writer.run()) => result,
        never = follow_other_writes => never,
    };
    result
        .inspect_err(|error| tracing::info!(%error, "a client's connection failed"))
        .is_ok_and(|(has_disconnected, ())| has_disconnected)
}

struct Client<'a> {
    shared: &'a Shared,
    requests: RequestReader,
    replies: ReplyQueue,
    features: Features,
    is_peer_closed: &'a PeerCloseProbe,
    /// The gateway's last write when this connection last wrote, or was accepted.
    last_write_number: u64,
    /// The gateway's last write when this connection was last seen to be open.
    open_write_number: &'a AtomicU64,
}

impl Client<'_> {
    /// Returns whether the last request was DISC.
    async fn read_requests(mut self) -> Result<bool, TransportError> {
        let mut batch_limiter = BatchLimiter::default();
        while let Some((cookie, request)) = self.requests.read_request().await? {
            if request.command == Command::Disconnect {
                return Ok(true);
            }
            let receiver = ReplyReceiver::Connection(self.replies.reserve(cookie, request).await);
            let reply = ClientReply { request, receiver };
            match request.validate(&self.shared.get_export_info(), self.features) {
                Ok(()) => self.queue_request(reply).await?,
                Err(code) => {
                    self.requests.discard_payload().await?;
                    reply.complete(Err(code));
                }
            }
            batch_limiter.count_message().await;
        }
        Ok(false)
    }

    async fn queue_request(&mut self, reply: ClientReply) -> Result<(), TransportError> {
        let Request { command, offset, length, .. } = reply.request;
        let (kind, length) = match command {
            Command::Write => return self.queue_write(WriteKind::Data, reply).await,
            Command::Trim | Command::WriteZeroes => {
                return self.queue_write(WriteKind::Zeros { length }, reply).await;
            }
            Command::Flush => {
                self.shared.queue.update(|queue| queue.push_flush(reply));
                return Ok(());
            }
            Command::Read => (QueryKind::Read, length),
            Command::Cache => (QueryKind::Prefetch, length),
            // A block status reply may cover less than its request.
            Command::BlockStatus => {
                (QueryKind::DataRanges, length.min(MAX_DATA_RANGES_QUERY_BYTES))
            }
            Command::Disconnect | Command::Unknown(_) => {
                reply.complete(Err(ErrorCode::Invalid));
                return Ok(());
            }
        };
        self.shared.queue.update(|queue| queue.push_query(Query { kind, offset, length }, reply));
        Ok(())
    }

    async fn queue_write(
        &mut self,
        kind: WriteKind,
        reply: ClientReply,
    ) -> Result<(), TransportError> {
        let Self { shared, requests, is_peer_closed, last_write_number, open_write_number, .. } =
            self;
        let request = reply.request;
        let share_bytes = (request.get_payload_length() + WRITE_OVERHEAD_BYTES)
            .min(shared.get_max_buffer_share_bytes());
        let permit = shared.write_buffer.clone().acquire_many_owned(share_bytes).await;
        let permit = permit.expect("the semaphore is never closed");
        let payload = shared.runtime.timeout(CLIENT_TIMEOUT, requests.read_payload()).await;
        let payload = payload.map_err(|error| io::Error::new(io::ErrorKind::TimedOut, error))??;
        let mut pending = Some((Write { offset: request.offset, kind, payload, permit }, reply));
        loop {
            shared.queue.update(|queue| {
                // A client closes a connection before it resends that connection's requests. If
                // another connection has written meanwhile, this write may be such an abandoned copy,
                // and would overwrite newer data. A sole writer never needs the system call.
                if (queue.get_last_write_number() == *last_write_number || !is_peer_closed())
                    && let Some((write, reply)) = pending.take()
                {
                    queue.push_write(write, request.is_fua(), reply);
                    *last_write_number = queue.get_last_write_number();
                }
            });
            if pending.is_none() {
                return Ok(());
            }
            // After DISC, only a write that may have followed the close counts.
            let open_write_number = open_write_number.load(Ordering::Relaxed);
            if open_write_number <= *last_write_number || !requests.find_disconnect().await {
                shared.runtime.mark_coverage("gateway_abandoned_write");
                return Err(TransportError::Aborted);
            }
            *last_write_number = open_write_number;
        }
    }
}
