//! Passes the requests of one NBD connection to a block device.

use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use snapdisk_block::{BlockDevice, Operation, Write, WriteSubmission};
use snapdisk_nbd::{
    Command, Features, ReplyQueue, ReplySlot, Request, RequestReader, ServerTransmission,
    TransportError,
};
use snapdisk_runtime::{BatchLimiter, PeerCloseProbe, Runtime};

use crate::client_reply::ClientReply;

/// A payload holds a permit of the write buffer while it is received.
const PAYLOAD_TIMEOUT: Duration = Duration::from_secs(60);

/// The interval at which a connection updates its `open_write_number`.
const OPEN_CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ConnectionEnd {
    Disconnect,
    /// The input has ended between two requests, and every request has been answered.
    EndOfInput,
    Failure,
}

pub(crate) async fn serve_requests(
    runtime: &Runtime,
    device: &dyn BlockDevice<ClientReply>,
    transmission: ServerTransmission,
    last_write_number: u64,
) -> ConnectionEnd {
    let ServerTransmission { requests, replies, writer, features, is_peer_closed, .. } =
        transmission;
    let open_write_number = &AtomicU64::new(last_write_number);
    let is_peer_closed = &is_peer_closed;
    // Otherwise an old write of another connection would cancel the writes that precede a DISC.
    let follow_other_writes = async {
        loop {
            runtime.sleep(OPEN_CHECK_INTERVAL).await;
            let number = device.get_last_write_number();
            if number != open_write_number.load(Ordering::Relaxed) && !is_peer_closed() {
                open_write_number.store(number, Ordering::Relaxed);
            }
        }
    };
    let client = Client {
        runtime,
        device,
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
        .map_or(ConnectionEnd::Failure, |(end, ())| end)
}

struct Client<'a> {
    runtime: &'a Runtime,
    device: &'a dyn BlockDevice<ClientReply>,
    requests: RequestReader,
    replies: ReplyQueue,
    features: Features,
    is_peer_closed: &'a PeerCloseProbe,
    /// The device's last write when this connection last wrote, or was accepted.
    last_write_number: u64,
    /// The device's last write when this connection was last seen to be open.
    open_write_number: &'a AtomicU64,
}

impl Client<'_> {
    async fn read_requests(mut self) -> Result<ConnectionEnd, TransportError> {
        let mut batch_limiter = BatchLimiter::default();
        loop {
            let next = batch_limiter.receive_message(pin!(self.requests.read_request())).await?;
            let Some((cookie, request)) = next else { return Ok(ConnectionEnd::EndOfInput) };
            if request.command == Command::Disconnect {
                return Ok(ConnectionEnd::Disconnect);
            }
            let slot = self.replies.reserve(cookie, request).await;
            match request.validate(&self.device.get_info().into(), self.features) {
                Ok(()) => self.submit_request(request, slot).await?,
                Err(code) => {
                    self.requests.discard_payload().await?;
                    slot.send(Err(code));
                }
            }
            batch_limiter.count_message().await;
        }
    }

    async fn submit_request(
        &mut self,
        request: Request,
        slot: ReplySlot,
    ) -> Result<(), TransportError> {
        let reply = ClientReply::Connection { request, slot };
        match request.to_operation().expect("the request is valid, and is not DISC") {
            Operation::Query(query) => self.device.submit_query(query, reply),
            Operation::Flush => self.device.submit_flush(reply),
            Operation::Write { offset, kind, is_fua } => {
                let write_buffer = self.device.get_write_buffer();
                let permit = write_buffer.acquire_permit(request.get_payload_length()).await;
                let payload =
                    self.runtime.timeout(PAYLOAD_TIMEOUT, self.requests.read_payload()).await;
                let payload =
                    payload.map_err(|error| io::Error::new(io::ErrorKind::TimedOut, error))??;
                self.submit_write(Write { offset, kind, payload, is_fua, permit }, reply).await?;
            }
        }
        Ok(())
    }

    /// Fails instead if the client may have abandoned `write`.
    async fn submit_write(
        &mut self,
        mut write: Write,
        mut reply: ClientReply,
    ) -> Result<(), TransportError> {
        let Self {
            runtime,
            device,
            requests,
            is_peer_closed,
            last_write_number,
            open_write_number,
            ..
        } = self;
        loop {
            // A client closes a connection before it resends that connection's requests. If another
            // connection has written meanwhile, this write may be such an abandoned copy, and would
            // overwrite newer data. A sole writer never needs the system call.
            let is_current = |number| number == *last_write_number || !is_peer_closed();
            (write, reply) = match device.submit_write(write, reply, &is_current) {
                WriteSubmission::Accepted { last_write_number: number } => {
                    *last_write_number = number;
                    return Ok(());
                }
                WriteSubmission::PreconditionFailed(write, reply) => (write, reply),
            };
            // After DISC, only a write that may have followed the close counts.
            let open_write_number = open_write_number.load(Ordering::Relaxed);
            if open_write_number <= *last_write_number || !requests.find_disconnect().await {
                runtime.mark_coverage("gateway_abandoned_write");
                return Err(TransportError::Aborted);
            }
            *last_write_number = open_write_number;
        }
    }
}
