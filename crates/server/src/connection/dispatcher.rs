//! Reads a connection's requests, and submits them in that order to its current backend.

mod read_ahead;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_format::VolumeId;
use snapdisk_nbd::{
    Command, CommandFlags, Cookie, ErrorCode, ExportInfo, Features, ReplyQueue, ReplySlot, Request,
    RequestReader, ServerTransmission,
};
use snapdisk_runtime::{BatchLimiter, Instant, run_with_inline_wakes};

use super::backend::Backend;
use super::context::ConnectionContext;
use super::error::ConnectionError;
use super::in_flight::{BackendEnd, InFlight, PendingRequest};
use super::link::{Binding, decode_age_request, decode_control_request, encode_control_response};
use super::origin::Origin;
use super::registry::ClientGuard;

/// The kind of the connection's peer.
pub(super) enum Role {
    /// It follows the volume from owner to owner.
    VolumeClient {
        binding: Binding,
        is_write_through: bool,
        is_read_only: bool,
        _guard: ClientGuard,
    },
    SnapshotClient {
        size_bytes: u64,
    },
    /// Another server, which follows the volume itself.
    Forwarder {
        volume: VolumeId,
    },
}

/// A request whose payload has not been read. It survives a change of backend.
enum Incoming {
    Read(Cookie, Request),
    Admitted(Request, ReplySlot),
}

/// Why the dispatcher has stopped reading.
enum Stop {
    /// The client sent DISC, so the outstanding requests are finished.
    Disconnect,
    /// The client closed without DISC, so the outstanding requests are dropped.
    EndOfStream,
    Backend(BackendEnd),
}

impl<E: Into<BackendEnd>> From<E> for Stop {
    fn from(end: E) -> Self {
        Self::Backend(end.into())
    }
}

pub(super) struct Dispatcher<'a> {
    context: &'a Arc<ConnectionContext>,
    requests: RequestReader,
    replies: ReplyQueue,
    features: Features,
    origin: Origin,
    role: Role,
    incoming: Option<Incoming>,
    /// The requests that an earlier backend has released or that were read ahead, by their numbers.
    queue: BTreeMap<u64, PendingRequest>,
    /// The last value that was passed to the monitor's `set_queued_resend_time`.
    queued_resend_time: Option<Instant>,
    /// On a link: the time at which its first control request was read.
    first_control_request_at: Option<Instant>,
    /// On a link: whether a peer's clock was read after that time. `None` before the first age request.
    are_short_stops_known: Option<bool>,
    /// On a link: the result of the age request that precedes the next request.
    forwarded_arrival: Option<Instant>,
    request_count: u64,
    is_disconnecting: bool,
}

impl<'a> Dispatcher<'a> {
    pub async fn serve(
        context: &'a Arc<ConnectionContext>,
        transmission: ServerTransmission,
        origin: Origin,
        role: Role,
        backend: Backend,
    ) -> Result<(), ConnectionError> {
        let ServerTransmission { requests, replies, writer, features, .. } = transmission;
        if matches!(role, Role::VolumeClient { is_read_only: false, .. }) {
            origin.monitor.start_partition_detection();
        }
        let dispatcher = Self {
            context,
            requests,
            replies,
            features,
            origin,
            role,
            incoming: None,
            queue: BTreeMap::new(),
            queued_resend_time: None,
            first_control_request_at: None,
            are_short_stops_known: None,
            forwarded_arrival: None,
            request_count: 0,
            is_disconnecting: false,
        };
        let mut writer = pin!(writer.run());
        let in_flight = InFlight::default();
        // All run in one task, so that the replies to several requests leave in one write.
        let serve = async {
            let should_flush = tokio::select! {
                biased;
                never = in_flight.run_requests() => match never {},
                result = tokio::task::coop::unconstrained(&mut writer) => return Ok(result?),
                result = dispatcher.run(backend, &in_flight) => result?,
            };
            if should_flush {
                writer.await?;
            }
            Ok(())
        };
        run_with_inline_wakes(serve).await
    }

    /// Returns whether the client waits for the queued replies.
    async fn run(
        mut self,
        mut backend: Backend,
        in_flight: &InFlight,
    ) -> Result<bool, ConnectionError> {
        let (context, origin) = (self.context, self.origin.clone());
        loop {
            match self.dispatch(&backend, in_flight).await {
                Stop::EndOfStream => return Ok(false),
                Stop::Backend(BackendEnd::Failed(error)) => return Err(error),
                Stop::Disconnect => self.is_disconnecting = true,
                Stop::Backend(BackendEnd::Released) => {}
            }
            self.origin.monitor.stop_waiting();
            let is_link = matches!(self.role, Role::Forwarder { .. });
            let is_link_outdated =
                || matches!(&backend, Backend::Remote(link) if link.has_outdated_credential());
            let needs_heartbeats = self.is_disconnecting || is_link_outdated();
            let drain = async {
                tokio::select! {
                    biased;
                    result = in_flight.drain() => result,
                    error = backend.wait_until_lost() => Err(error),
                    never = release_queries(context, in_flight), if is_link => match never {},
                    never = send_heartbeats(&backend), if needs_heartbeats => match never {},
                }
            };
            let mut released = self.read_ahead_during(pin!(drain), ready(()), None).await??;
            self.queue.append(&mut released);
            if self.is_disconnecting && self.queue.is_empty() {
                return Ok(true);
            }
            self.publish_queued_resend_time();
            // Only a write has data yet, and the next backend may charge another budget.
            self.queue
                .values_mut()
                .filter(|pending| pending.request.command != Command::Write)
                .for_each(|pending| pending.slot.set_guard(()));
            let previous_open_time = backend.export_open_time();
            // If the owner stays, the old link keeps the volume in use until the new one is open.
            let old_link = is_link_outdated().then_some(backend);
            if let Some(Backend::Remote(link)) = &old_link
                && let Role::VolumeClient { binding, .. } = self.role
                && let Some(link) = Box::pin(link.reopen_link(binding)).await
            {
                backend = Backend::Remote(link);
                continue;
            }
            backend = match self.role {
                Role::VolumeClient { binding, is_read_only, .. } => {
                    self.context.runtime.mark_coverage("connection_followed_move");
                    let binding = Binding { previous_open_time, ..binding };
                    let mut open = Box::pin(async {
                        let result = Backend::open_volume(context, binding, &origin, None).await;
                        // An undetected stop would make the writes of the move look newer than they are.
                        if !is_read_only {
                            context.write_filter.clock_probes.detect_short_stops().await;
                        }
                        result
                    });
                    self.read_ahead_during(open.as_mut(), ready(()), None).await??.0
                }
                Role::Forwarder { volume } => return self.report_release(volume).await,
                Role::SnapshotClient { .. } => unreachable!("a snapshot is never released"),
            };
        }
    }

    /// Submits the queued requests, and then new ones.
    async fn dispatch(&mut self, backend: &Backend, in_flight: &InFlight) -> Stop {
        let mut ended = pin!(async {
            tokio::select! {
                biased;
                end = in_flight.wait_until_ended() => end,
                end = backend.wait_until_ended() => end,
            }
        });
        let mut batch_limiter = BatchLimiter::default();
        loop {
            if let Some(end) = in_flight.take_end() {
                return end.into();
            }
            self.publish_queued_resend_time();
            let next = {
                let peek = pin!(self.peek_next(backend));
                tokio::select! {
                    biased;
                    next = batch_limiter.receive_message(peek) => next,
                    end = &mut ended => Err(end.into()),
                }
            };
            let (request, resend_time) = match next {
                Ok(next) => next,
                Err(stop) => return stop,
            };
            let admission = {
                let admit = pin!(async {
                    // The payload is in memory already, and waiting for the forwarding budget while
                    // holding a share of it could deadlock.
                    let has_payload = resend_time.is_some() && request.command == Command::Write;
                    if has_payload && matches!(backend, Backend::Remote(_)) {
                        return Ok(None);
                    }
                    let admit = pin!(backend.admit_request(&request, resend_time));
                    tokio::select! {
                        biased;
                        admission = batch_limiter.receive_message(admit) => admission.map(Some),
                        end = &mut ended => Err(end),
                    }
                });
                self.read_ahead_during(admit, backend.wait_for_move(), resend_time).await
            };
            let reservation = match admission {
                Ok(Ok(reservation)) => reservation,
                Ok(Err(end)) => return end.into(),
                Err(error) => return error.into(),
            };
            let pending = match self.queue.pop_first() {
                Some((_, pending)) => pending,
                None => match self.finish_incoming().await {
                    // No heartbeat is sent during a payload, so the owner may have released the
                    // volume and exited. If it has crashed instead, the token is refused.
                    Ok(pending)
                        if !pending.payload.is_empty()
                            && matches!(backend, Backend::Remote(link) if link.is_link_closed()) =>
                    {
                        self.queue.insert(pending.number, pending);
                        return BackendEnd::Released.into();
                    }
                    Ok(pending) => pending,
                    Err(error) => return error.into(),
                },
            };
            let returned = {
                let resend_time = Some(pending.resend_time);
                let submit = pin!(backend.submit_request(in_flight, pending, reservation));
                match self.read_ahead_during(submit, backend.wait_for_move(), resend_time).await {
                    Ok(returned) => returned,
                    Err(error) => return error.into(),
                }
            };
            if let Some(pending) = returned {
                if !self.find_disconnect().await {
                    self.context.runtime.mark_coverage(match backend {
                        Backend::Remote(_) => "abandoned_write_not_forwarded",
                        _ => "abandoned_write_refused",
                    });
                    return Stop::EndOfStream;
                }
                self.context.runtime.mark_coverage("disconnect_found_after_close");
                self.origin.monitor.get_close_detector().record_pending_disconnect();
                self.queue.insert(pending.number, pending);
            }
            batch_limiter.count_message().await;
        }
    }

    /// Reports whether a peer that has closed sent DISC first.
    async fn find_disconnect(&mut self) -> bool {
        matches!(
            self.incoming,
            Some(Incoming::Read(_, Request { command: Command::Disconnect, .. }))
        ) || self.requests.find_disconnect().await
    }

    /// Returns the first queued request with its resend time, or else the next valid one on the
    /// socket. Cancel-safe.
    async fn peek_next(&mut self, backend: &Backend) -> Result<(Request, Option<Instant>), Stop> {
        if let Some(pending) = self.queue.values().next() {
            return Ok((pending.request, Some(pending.resend_time)));
        }
        let is_link = matches!(self.role, Role::Forwarder { .. });
        loop {
            let request = self.read_incoming().await?;
            if is_link && let Some(resend_time) = decode_control_request(&request) {
                self.first_control_request_at.get_or_insert_with(|| self.context.runtime.now());
                self.origin.monitor.set_forwarded_resend_time(resend_time);
                backend.wait_for_lease().await?;
            } else if is_link && let Some(age) = decode_age_request(&request) {
                self.forwarded_arrival = Box::pin(self.convert_forwarded_age(age)).await;
            } else if self.validate_incoming(&request).await? {
                return Ok((request, None));
            } else {
                continue;
            }
            self.take_incoming().1.send(Ok(encode_control_response(self.context.runtime.now())));
        }
    }

    /// Returns the arrival time for the `age` of an age request, unless an undetected stop of this
    /// server's clock could make that too early. Cancel-safe.
    async fn convert_forwarded_age(&mut self, age: Duration) -> Option<Instant> {
        let time = self.first_control_request_at?;
        if self.are_short_stops_known.is_none() {
            let probes = &self.context.write_filter.clock_probes;
            self.are_short_stops_known = Some(probes.detect_short_stops().await);
        }
        (self.are_short_stops_known == Some(true)).then(|| Instant(time.0.saturating_sub(age)))
    }

    /// Returns whether the incoming `request` is valid, and otherwise answers it. Cancel-safe.
    async fn validate_incoming(&mut self, request: &Request) -> Result<bool, Stop> {
        let Err(code) = request.validate(&self.get_export_limits(), self.features) else {
            return Ok(true);
        };
        self.requests.discard_payload().await?;
        self.context.exports.metrics.error_count.inc();
        self.forwarded_arrival = None;
        self.take_incoming().1.send(Err(code));
        Ok(false)
    }

    /// Returns the next request once it has a slot in the reply queue. Cancel-safe.
    async fn read_incoming(&mut self) -> Result<Request, Stop> {
        loop {
            self.incoming = Some(match self.incoming {
                Some(Incoming::Admitted(request, _)) => return Ok(request),
                Some(Incoming::Read(_, Request { command: Command::Disconnect, .. })) => {
                    self.origin.has_disconnected.store(true, Ordering::Relaxed);
                    return Err(Stop::Disconnect);
                }
                Some(Incoming::Read(cookie, request)) => {
                    Incoming::Admitted(request, self.replies.reserve(cookie, request).await)
                }
                None => {
                    let next = self.requests.read_request().await?;
                    self.origin.monitor.stop_waiting();
                    let (cookie, request) = next.ok_or(Stop::EndOfStream)?;
                    Incoming::Read(cookie, request)
                }
            });
        }
    }

    fn take_incoming(&mut self) -> (Request, ReplySlot) {
        match self.incoming.take() {
            Some(Incoming::Admitted(request, slot)) => (request, slot),
            _ => unreachable!("read_incoming has not returned a request"),
        }
    }

    async fn finish_incoming(&mut self) -> Result<PendingRequest, ConnectionError> {
        let (mut request, slot) = self.take_incoming();
        // Before the payload, since its transfer counts toward the client's timeout.
        let resend_time = self.origin.monitor.get_resend_time();
        let forwarded_arrival = self.forwarded_arrival.take();
        let received_at = forwarded_arrival.unwrap_or_else(|| self.context.runtime.now());
        let mut payload = Bytes::new();
        if request.command == Command::Write {
            let read = self.requests.read_payload();
            payload = self.origin.monitor.limit_payload_time(request.length, read).await??;
            self.origin.monitor.stop_waiting();
        }
        if request.command.is_modification()
            && let Role::VolumeClient { binding, is_write_through, .. } = &mut self.role
        {
            binding.has_written = true;
            request.flags.set(CommandFlags::FUA, request.is_fua() || *is_write_through);
        }
        self.request_count += 1;
        // A partition during the payload can have moved the bound back.
        let resend_time = resend_time.min(self.origin.monitor.get_resend_time());
        Ok(PendingRequest {
            number: self.request_count,
            request,
            payload,
            resend_time,
            received_at,
            is_delayed_by_move: forwarded_arrival.is_some(),
            slot,
        })
    }

    /// A volume can grow while it is connected, so its owner checks the range.
    fn get_export_limits(&self) -> ExportInfo {
        match self.role {
            Role::VolumeClient { is_read_only, .. } => ExportInfo::new(u64::MAX, is_read_only),
            Role::SnapshotClient { size_bytes } => ExportInfo::new(size_bytes, true),
            Role::Forwarder { .. } => ExportInfo::new(u64::MAX, false),
        }
    }

    /// Refuses all requests until the forwarder closes. The first refusal waits for the next owner,
    /// since the forwarder would otherwise acquire the volume itself.
    async fn report_release(mut self, volume: VolumeId) -> Result<bool, ConnectionError> {
        self.context.cluster.mover.wait_for_move(volume).await;
        for pending in std::mem::take(&mut self.queue).into_values() {
            pending.slot.send(Err(ErrorCode::Shutdown));
        }
        loop {
            match self.read_incoming().await {
                Ok(_) => self.requests.discard_payload().await?,
                Err(Stop::Backend(BackendEnd::Failed(error))) => return Err(error),
                Err(_) => return Ok(false),
            }
            self.take_incoming().1.send(Err(ErrorCode::Shutdown));
        }
    }
}

/// A stopping owner does not wait for a slow read, which its forwarder repeats on the next owner.
async fn release_queries(context: &ConnectionContext, in_flight: &InFlight) -> Infallible {
    context.cluster.node.wait_until_stopping().await;
    in_flight.release_queries();
    std::future::pending().await
}

/// Keeps the owner from closing a silent link. The outstanding requests report the link's end.
async fn send_heartbeats(backend: &Backend) -> Infallible {
    if let Backend::Remote(link) = backend {
        while matches!(Box::pin(link.wait_until_ended()).await, BackendEnd::Released)
            && link.has_outdated_credential()
        {}
    }
    std::future::pending().await
}
