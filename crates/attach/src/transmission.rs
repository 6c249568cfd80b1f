//! Passes the requests of one NBD connection to a block device.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_block::{BlockDevice, MemoryAccount, MemoryCharge, Operation, Write, WriteSubmission};
use snapdisk_gateway::{ClientKind, QueuedDevice};
use snapdisk_nbd::{
    Command, Features, ReplyQueue, ReplySlot, Request, RequestReader, ServerTransmission,
    TransportError,
};
use snapdisk_runtime::{BatchLimiter, PeerCloseProbe, Runtime, TimeoutError};
use snapdisk_write_order::{ConnectionStatus, WriteRefusal};

use crate::abandoned_writes::WriteGuard;
use crate::client_reply::ClientReply;
use crate::first_write::FirstWriteGuard;

/// A payload holds a permit of the write buffer while it is received. The timeout applies only
/// while another write waits for that buffer.
const PAYLOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// The timeout is counted in intervals, so that a pause of this process does not count against a client.
const PAYLOAD_INTERVAL_COUNT: u32 = 60;

/// The interval at which a request retries a memory pool that other devices have filled.
const CHARGE_RETRY_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ConnectionEnd {
    Disconnect,
    /// The input has ended between two requests, and every request has been answered.
    EndOfInput,
    Failure,
}

pub(crate) async fn serve_requests(
    runtime: &Runtime,
    device: &QueuedDevice<ClientReply>,
    transmission: ServerTransmission,
    guard: &WriteGuard,
    client_kind: ClientKind,
) -> ConnectionEnd {
    let ServerTransmission { requests, replies, writer, features, is_peer_closed, .. } =
        transmission;
    let is_peer_closed = &is_peer_closed;
    // Otherwise an old write of another connection would cancel the writes that precede a DISC.
    guard.clear_recent_ranges_if_open(is_peer_closed);
    guard.start_transmission();
    let first_write_guard =
        &FirstWriteGuard::new(runtime, device, client_kind, is_peer_closed, guard);
    let follow_other_writes = async {
        loop {
            guard.wait_for_open_check().await;
            guard.clear_recent_ranges_if_open(is_peer_closed);
            guard.sample_sockets();
            first_write_guard.confirm_open_connection();
        }
    };
    let client = Client {
        runtime,
        device,
        requests,
        replies,
        features,
        is_peer_closed,
        guard,
        first_write_guard,
        has_disconnect: false,
    };
    let result = tokio::select! {
        biased;
        result = futures::future::try_join(client.read_requests(), writer.run()) => result,
        never = follow_other_writes => never,
        never = first_write_guard.record_idle_times(guard) => match never {},
    };
    result
        .inspect_err(|error| tracing::info!(%error, "a client's connection failed"))
        .map_or(ConnectionEnd::Failure, |(end, ())| end)
}

/// Calls `free_memory` before each wait.
async fn acquire_charge(
    runtime: &Runtime,
    account: &MemoryAccount,
    try_charge: impl Fn() -> Option<MemoryCharge>,
    free_memory: impl Fn(),
) -> MemoryCharge {
    let _queue_position = account.lock_wait_queue().await;
    loop {
        if let Some(charge) = try_charge() {
            return charge;
        }
        free_memory();
        runtime.timeout(CHARGE_RETRY_INTERVAL, account.wait_for_release()).await.ok();
    }
}

struct Client<'a> {
    runtime: &'a Runtime,
    device: &'a QueuedDevice<ClientReply>,
    requests: RequestReader,
    replies: ReplyQueue,
    features: Features,
    is_peer_closed: &'a PeerCloseProbe,
    guard: &'a WriteGuard,
    first_write_guard: &'a FirstWriteGuard<'a>,
    /// The client has closed the connection, and the unread input contains DISC.
    has_disconnect: bool,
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
            self.guard.begin_request(&request);
            let slot = self.replies.reserve(cookie, request).await;
            match request.validate(&self.device.get_info().into(), self.features) {
                Ok(()) => self.submit_request(request, slot).await?,
                Err(code) => {
                    self.requests.discard_payload().await?;
                    slot.send(Err(code));
                }
            }
            self.guard.end_request();
            batch_limiter.count_message().await;
        }
    }

    async fn submit_request(
        &mut self,
        request: Request,
        mut slot: ReplySlot,
    ) -> Result<(), TransportError> {
        let operation = request.to_operation().expect("the request is valid, and is not DISC");
        if let (Operation::Query(query), Some(account)) =
            (operation, self.device.get_read_account())
            && let size_bytes @ 1.. = query.get_max_result_bytes()
        {
            let try_charge = || account.try_charge(size_bytes.into());
            slot.set_guard(acquire_charge(self.runtime, account, try_charge, || {}).await);
        }
        let reply = ClientReply::Connection { request, slot };
        match operation {
            Operation::Query(query) => self.device.submit_query(query, reply),
            Operation::Flush => self.device.submit_flush(reply),
            Operation::Write { offset, kind, is_fua } => {
                let range = offset..offset + u64::from(request.length);
                if !self.first_write_guard.wait_for_handover(self.guard).await? {
                    Box::pin(self.wait_after_early_close()).await?;
                }
                self.guard.wait_for_older_backlogs().await;
                let write_buffer = self.device.get_write_buffer();
                let permit = write_buffer.acquire_permit(request.get_payload_length());
                let permit = self.guard.wait_as_writer(permit).await;
                let mut charge = None;
                if let Some(account) = &write_buffer.account {
                    let (size_bytes, device) = (permit.num_permits() as u64, self.device);
                    let try_charge = || account.try_charge_write(size_bytes);
                    let wait = acquire_charge(self.runtime, account, try_charge, || {
                        device.request_write_back()
                    });
                    charge = Some(self.guard.wait_as_writer(wait).await);
                }
                let payload = self.read_payload().await?;
                let write = Write { offset, kind, payload, is_fua, permit, charge };
                if let Err(refusal) = self.submit_write(write, &range, reply).await? {
                    self.runtime.mark_coverage("gateway_abandoned_write");
                    tracing::info!(?range, %refusal, "refused a write");
                    return Err(TransportError::Aborted);
                }
            }
        }
        Ok(())
    }

    async fn wait_after_early_close(&mut self) -> Result<(), TransportError> {
        let has_disconnect = self.find_disconnect().await?;
        self.first_write_guard.wait_after_close(self.guard, has_disconnect).await
    }

    async fn read_payload(&mut self) -> Result<Bytes, TransportError> {
        let mut read = pin!(self.requests.read_payload());
        let mut remaining_count = PAYLOAD_INTERVAL_COUNT;
        while remaining_count > 0 || !self.device.get_write_buffer().has_waiter() {
            remaining_count = remaining_count.saturating_sub(1);
            let interval = PAYLOAD_TIMEOUT / PAYLOAD_INTERVAL_COUNT;
            if let Ok(result) = self.runtime.timeout(interval, &mut read).await {
                return result;
            }
        }
        Err(io::Error::new(io::ErrorKind::TimedOut, TimeoutError(PAYLOAD_TIMEOUT)).into())
    }

    /// Each refusal that it returns is final.
    async fn submit_write(
        &mut self,
        mut write: Write,
        range: &Range<u64>,
        mut reply: ClientReply,
    ) -> Result<Result<(), WriteRefusal>, TransportError> {
        let Self { device, is_peer_closed, guard, .. } = *self;
        if guard.detect_delayed_close(range, is_peer_closed).await?
            && !self.find_disconnect().await?
        {
            return Ok(Err(WriteRefusal::ConnectionClosed));
        }
        let last_write_number = guard.last_write_number.load(Ordering::Relaxed);
        loop {
            // A client closes a connection before it resends that connection's requests. If another
            // connection has written meanwhile, this write may be such an abandoned copy, and would
            // overwrite newer data. A sole writer never needs the system call.
            let outcome = Cell::new(Err(WriteRefusal::ConnectionClosed));
            let submission = device.submit_write(write, reply, &|number| {
                let is_current = number == last_write_number || !is_peer_closed();
                let status = match (is_current, self.has_disconnect) {
                    (true, _) => ConnectionStatus::Open,
                    (false, true) => ConnectionStatus::Disconnected,
                    (false, false) => ConnectionStatus::Closed,
                };
                outcome.set(guard.try_record_write(range, status).map(|()| status));
                outcome.get().is_ok()
            });
            (write, reply) = match submission {
                WriteSubmission::Accepted { last_write_number: number } => {
                    if outcome.get() == Ok(ConnectionStatus::Open) {
                        guard.last_write_number.store(number, Ordering::Relaxed);
                    }
                    return Ok(Ok(()));
                }
                WriteSubmission::PreconditionFailed(write, reply) => (write, reply),
            };
            let result = outcome.get().map(drop);
            if result != Err(WriteRefusal::ConnectionClosed) || !self.find_disconnect().await? {
                return Ok(result);
            }
        }
    }

    /// The client must have closed the connection.
    async fn find_disconnect(&mut self) -> io::Result<bool> {
        if !self.has_disconnect {
            let input = self.guard.peek_remaining_input().await?;
            self.has_disconnect = self.requests.scan_for_disconnect(input).await;
        }
        Ok(self.has_disconnect)
    }
}
