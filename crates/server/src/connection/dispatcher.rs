//! Reads a connection's requests, and submits them in that order to its current backend.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use snapdisk_format::VolumeId;
use snapdisk_nbd::{
    Command, CommandFlags, Cookie, ErrorCode, ExportInfo, Features, ReplyQueue, ReplySlot, Request,
    RequestReader, ServerTransmission,
};
use snapdisk_runtime::{BatchLimiter, run_with_inline_wakes};

use super::backend::Backend;
use super::context::ConnectionContext;
use super::error::ConnectionError;
use super::in_flight::{BackendEnd, InFlight, PendingRequest};
use super::link::{Binding, decode_control_request, encode_control_response};
use super::origin::Origin;
use super::registry::ClientGuard;
use crate::export::Reservation;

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
        let mut released = BTreeMap::new();
        loop {
            match self.dispatch(&backend, in_flight, &mut released).await {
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
            released.append(&mut tokio::select! {
                biased;
                result = in_flight.drain() => result?,
                error = backend.wait_until_lost() => return Err(error),
                never = release_queries(self.context, in_flight), if is_link => match never {},
                never = send_heartbeats(&backend), if needs_heartbeats => match never {},
            });
            if self.is_disconnecting && released.is_empty() {
                return Ok(true);
            }
            // Only a write has data yet, and the next backend may charge another budget.
            released
                .values_mut()
                .filter(|pending| pending.request.command != Command::Write)
                .for_each(|pending| pending.slot.set_guard(()));
            if let (Backend::Remote(link), false) = (&backend, is_link_outdated()) {
                Box::pin(link.query_move_target()).await;
            }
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
                Role::VolumeClient { binding, .. } => {
                    self.context.runtime.mark_coverage("connection_followed_move");
                    Box::pin(Backend::open_volume(self.context, binding, &self.origin, None))
                        .await?
                        .0
                }
                Role::Forwarder { volume } => return self.report_release(volume, released).await,
                Role::SnapshotClient { .. } => unreachable!("a snapshot is never released"),
            };
        }
    }

    /// Submits the `released` requests of the previous backend, and then new ones.
    async fn dispatch(
        &mut self,
        backend: &Backend,
        in_flight: &InFlight,
        released: &mut BTreeMap<u64, PendingRequest>,
    ) -> Stop {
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
            let admission = {
                let admit = pin!(self.admit_next(backend, released));
                tokio::select! {
                    biased;
                    admission = batch_limiter.receive_message(admit) => admission,
                    end = &mut ended => Err(end.into()),
                }
            };
            let reservation = match admission {
                Ok(reservation) => reservation,
                Err(stop) => return stop,
            };
            let pending = match released.pop_first() {
                Some((_, pending)) => pending,
                None => match self.finish_incoming().await {
                    // No heartbeat is sent during a payload, so the owner may have released the
                    // volume and exited. If it has crashed instead, the token is refused.
                    Ok(pending)
                        if !pending.payload.is_empty()
                            && matches!(backend, Backend::Remote(link) if link.is_link_closed()) =>
                    {
                        released.insert(pending.number, pending);
                        return BackendEnd::Released.into();
                    }
                    Ok(pending) => pending,
                    Err(error) => return error.into(),
                },
            };
            if let Some(pending) = backend.submit_request(in_flight, pending, reservation).await {
                if !self.find_disconnect().await {
                    self.context.runtime.mark_coverage(match backend {
                        Backend::Remote(_) => "abandoned_write_not_forwarded",
                        _ => "abandoned_write_refused",
                    });
                    return Stop::EndOfStream;
                }
                self.context.runtime.mark_coverage("disconnect_found_after_close");
                self.origin.monitor.get_close_detector().record_pending_disconnect();
                released.insert(pending.number, pending);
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

    /// Reserves the memory of the first released request, or else of the next valid one on the
    /// socket. Cancel-safe.
    async fn admit_next(
        &mut self,
        backend: &Backend,
        released: &BTreeMap<u64, PendingRequest>,
    ) -> Result<Option<Reservation>, Stop> {
        if let Some(PendingRequest { request, resend_time, .. }) = released.values().next() {
            // The payload is in memory already, and waiting for the forwarding budget while
            // holding a share of it could deadlock.
            if request.command == Command::Write && matches!(backend, Backend::Remote(_)) {
                return Ok(None);
            }
            return Ok(Some(backend.admit_request(request, Some(*resend_time)).await?));
        }
        loop {
            let request = self.read_incoming().await?;
            let reply = if let Role::Forwarder { .. } = self.role
                && let Some(resend_time) = decode_control_request(&request)
            {
                self.origin.monitor.set_forwarded_resend_time(resend_time);
                backend.wait_for_lease().await?;
                Ok(encode_control_response(self.context.runtime.now()))
            } else if let Err(code) = request.validate(&self.get_export_limits(), self.features) {
                self.requests.discard_payload().await?;
                self.context.exports.metrics.error_count.inc();
                Err(code)
            } else {
                return Ok(Some(backend.admit_request(&request, None).await?));
            };
            self.take_incoming().1.send(reply);
        }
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
        Ok(PendingRequest { number: self.request_count, request, payload, resend_time, slot })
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
    async fn report_release(
        mut self,
        volume: VolumeId,
        released: BTreeMap<u64, PendingRequest>,
    ) -> Result<bool, ConnectionError> {
        self.context.cluster.mover.wait_for_move(volume).await;
        for pending in released.into_values() {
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
