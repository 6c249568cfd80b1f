//! The requests of one NBD connection.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use snapdisk_nbd::{ClientError, ErrorCode};
use snapdisk_runtime::Instant;
use snapdisk_workload::{BLOCK_BYTES, CheckedClient, OperationError, PendingOperation};

use super::model::VolumeModel;
use super::{Stage, Workload};

pub(super) const MAX_QUEUE_DEPTH: usize = 8;
const SECTOR_BYTES: u64 = 512;
/// Half of the requests start in this many blocks, so that they conflict.
const HOT_BLOCK_COUNT: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Read,
    Write,
    WriteZeroes,
    Trim,
    Flush,
    BlockStatus,
    Cache,
}

impl Operation {
    fn is_modification(self) -> bool {
        matches!(self, Self::Write | Self::WriteZeroes | Self::Trim)
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub operation: Operation,
    pub offset: u64,
    pub length: u32,
}

#[derive(Debug)]
pub(super) enum Failure {
    Client(ClientError),
    /// The request was sent in this stage.
    Timeout(Stage),
}

/// The documented wait that can delay a request.
#[derive(Clone, Copy)]
pub(super) enum AllowedWait<'a> {
    /// For a client of the gateway on this host.
    Close { gateway_host: &'a str },
    /// For a plain connection's modification, and for its requests that are queued behind one.
    OlderRequests { volume_name: &'a str },
}

/// One connection's part in a usage of a volume.
pub(super) struct Load<'a> {
    pub volume: &'a VolumeModel,
    pub end: Instant,
    pub request_timeout: Duration,
    /// Requests to send before any random ones. After a failure, those that got no reply.
    pub backlog: Vec<Request>,
    /// `None` for a plain connection, whose writes may be refused because a gateway is attached.
    pub gateway_host: Option<&'a str>,
    /// The start of the current or last period in which requests were outstanding.
    pub busy_since: Instant,
}

impl<'a> Load<'a> {
    pub fn new(
        volume: &'a VolumeModel,
        end: Instant,
        request_timeout: Duration,
        gateway_host: Option<&'a str>,
    ) -> Self {
        Self {
            volume,
            end,
            request_timeout,
            backlog: Vec::new(),
            gateway_host,
            busy_since: Instant::default(),
        }
    }
}

impl Workload {
    pub(super) fn is_load_over(&self, load: &Load) -> bool {
        self.runtime.now() >= load.end
            || self.get_stage() == Stage::Stopping
            || load.volume.idle_requests.is_active()
    }

    /// Sends requests until the load is over and all are answered, or until one fails.
    pub(super) async fn send_requests(
        &self,
        client: &CheckedClient,
        load: &mut Load<'_>,
    ) -> Result<(), Failure> {
        let attachments = load.volume.attachments.begin_observation();
        let queue_depth = self.random.pick_item(&[1, 2, 4, MAX_QUEUE_DEPTH]);
        let is_plain = load.gateway_host.is_none();
        // No write holds up a reader, so it keeps reading from a server that has been replaced.
        let is_reader = is_plain && load.backlog.is_empty() && self.random.draw_bool(0.25);
        let is_read_only = client.get_client().get_export().is_read_only();
        let mut backlog = std::mem::take(&mut load.backlog);
        let mut unanswered = Vec::new();
        let mut replies = FuturesUnordered::new();
        let mut next_send_time = self.runtime.now();
        let mut last_reply_time = Instant::default();
        // A server cannot tell a shorter gap from a backlog that the socket held back.
        let min_idle_duration = self.cluster.config.server.connections.stall_limit / 10;
        for number in 0_u64.. {
            let is_over = self.is_load_over(load);
            if is_over && replies.is_empty() {
                break;
            }
            tokio::select! {
                biased;
                Some((number, is_refusable, result)) = replies.next() => match result {
                    Err(Failure::Client(ClientError::Server(ErrorCode::NotPermitted)))
                        if is_refusable && (is_read_only || attachments.was_disrupted()) => {}
                    Err(failure) => {
                        load.backlog = unanswered.into_iter().map(|(_, request)| request).collect();
                        return Err(failure);
                    }
                    Ok(()) => {
                        assert!(!(is_refusable && is_read_only), "a read-only export was modified");
                        unanswered.retain(|&(unanswered, _)| unanswered != number);
                        last_reply_time = self.runtime.now();
                    }
                },
                () = self.runtime.sleep_until(next_send_time), if !is_over && replies.len() < queue_depth => {
                    let request = backlog.pop().filter(|request| fits_export(client, request));
                    let request = request.unwrap_or_else(|| self.draw_request(client, is_reader));
                    if replies.is_empty() && self.runtime.now() - last_reply_time >= min_idle_duration {
                        load.busy_since = self.runtime.now();
                    }
                    unanswered.push((number, request));
                    let reply = self.send_request(client, request);
                    let queued_count = Arc::strong_count(&load.volume.pending_requests) - 1;
                    let pending_request = load.volume.pending_requests.clone();
                    let has_modification = unanswered.iter().any(|(_, it)| it.operation.is_modification());
                    let allowed_wait = match load.gateway_host {
                        Some(gateway_host) => Some(AllowedWait::Close { gateway_host }),
                        None => has_modification.then_some(AllowedWait::OlderRequests { volume_name: &load.volume.name }),
                    };
                    let reply = self.await_client_reply(reply, load.request_timeout, allowed_wait, queued_count);
                    let is_refusable = is_plain && request.operation.is_modification();
                    replies.push(async move {
                        let _pending_request = pending_request;
                        (number, is_refusable, reply.await)
                    });
                    next_send_time = self.runtime.now() + self.draw_request_gap();
                }
            }
        }
        Ok(())
    }

    /// Requests come in bursts.
    fn draw_request_gap(&self) -> Duration {
        if self.random.draw_bool(0.5) {
            Duration::ZERO
        } else {
            self.runtime.random_duration(self.config.operation_interval * 4)
        }
    }

    pub(super) fn await_reply(
        &self,
        reply: PendingOperation,
        timeout: Duration,
    ) -> impl Future<Output = Result<(), Failure>> {
        self.await_client_reply(reply, timeout, None, 0)
    }

    fn await_client_reply(
        &self,
        reply: PendingOperation,
        timeout: Duration,
        allowed_wait: Option<AllowedWait<'_>>,
        queued_count: usize,
    ) -> impl Future<Output = Result<(), Failure>> {
        let stage = self.get_stage();
        async move {
            match self
                .limit_latency(self.runtime.timeout(timeout, reply), allowed_wait, queued_count)
                .await
            {
                Ok(Ok(())) => {
                    self.runtime.mark_coverage("total_operations");
                    Ok(())
                }
                Ok(Err(OperationError::Client(error))) => Err(Failure::Client(error)),
                Ok(Err(OperationError::Violation(violation))) => panic!("{violation}"),
                Err(_) => Err(Failure::Timeout(stage)),
            }
        }
    }

    pub(super) fn draw_request(&self, client: &CheckedClient, is_reader: bool) -> Request {
        let operation = self.random.pick_weighted(&self.config.operation_weights);
        let is_allowed = |operation: &Operation| {
            !is_reader || matches!(operation, Operation::BlockStatus | Operation::Cache)
        };
        let operation = match operation.filter(is_allowed).unwrap_or(Operation::Read) {
            Operation::BlockStatus if !client.get_client().get_features().has_block_status => {
                Operation::Read
            }
            operation => operation,
        };
        let (offset, length) = self.draw_range(client.get_client().get_export().size_bytes);
        Request { operation, offset, length }
    }

    fn draw_range(&self, size_bytes: u64) -> (u64, u32) {
        let alignment = if self.random.draw_bool(self.config.unaligned_probability) {
            self.random.pick_item(&[SECTOR_BYTES, SECTOR_BYTES, SECTOR_BYTES, 1])
        } else {
            BLOCK_BYTES
        };
        let span_bytes = self.random.pick_item(&[size_bytes, HOT_BLOCK_COUNT * BLOCK_BYTES]);
        let offset = self.random.draw_number(0..=span_bytes.min(size_bytes) - 1);
        let offset = offset - offset % alignment;
        let max_block_count =
            self.random.pick_item(&[1, 1, 2, self.config.max_request_block_count]);
        let length = self.random.draw_number(1..=max_block_count * BLOCK_BYTES);
        (offset, length.next_multiple_of(alignment).min(size_bytes - offset) as u32)
    }

    pub(super) fn send_request(
        &self,
        client: &CheckedClient,
        request: Request,
    ) -> PendingOperation {
        let Request { operation, offset, length } = request;
        let is_fua = self.random.draw_bool(self.config.fua_probability);
        tracing::trace!(?request, is_fua);
        match operation {
            Operation::Read => client.read(offset, length),
            Operation::Write => client.write(offset, length, is_fua),
            Operation::WriteZeroes => client.write_zeroes(offset, length, is_fua),
            Operation::Trim => client.trim(offset, length, is_fua),
            Operation::Flush => client.flush(),
            Operation::BlockStatus => client.get_block_status(offset, length),
            Operation::Cache => client.prefetch(offset, length),
        }
    }
}

/// A new connection can have another size and other features than the one that it replaces.
fn fits_export(client: &CheckedClient, request: &Request) -> bool {
    request.operation != Operation::BlockStatus
        && request.offset + u64::from(request.length) <= client.get_client().get_export().size_bytes
}
