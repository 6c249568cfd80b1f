//! The forwarder's end of a [link](super::link) to a volume's owner.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use snapdisk_clock::{ClockSample, OwnerClock};
use snapdisk_cluster::OwnerError;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{Epoch, Feature, VolumeId};
use snapdisk_nbd::{
    Client, ClientError, ClientTransmission, ErrorCode, ExportInfo, Features, PendingResponse,
    Request, Response,
};
use snapdisk_protocol::{Service, call_service, dial_member};
use snapdisk_runtime::{FairPermit, Instant, TenantId, get_max_clock_drift};
use snapdisk_write_order::EpochTime;

use super::abandoned_writes::ForwardingGuard;
use super::context::ConnectionContext;
use super::error::ConnectionError;
use super::forwarded_read::ForwardedRead;
use super::in_flight::{BackendEnd, InFlight, Outcome, PendingRequest};
use super::link::{
    Binding, LinkOpened, LinkRequest, VolumeView, decode_control_response, encode_age_request,
    encode_control_request,
};
use super::origin::Origin;
use crate::export::Reservation;

pub(super) struct RemoteBackend {
    context: Arc<ConnectionContext>,
    owner: Incarnation,
    volume: VolumeId,
    epoch: Option<Epoch>,
    guard: ForwardingGuard,
    origin: Origin,
    /// Large reads have weak references, so that the link closes when this is dropped.
    client: Arc<Client>,
    opened_at: Instant,
    /// The link has this credential of this server, or a later one.
    credential_name: Option<String>,
    state: Mutex<LinkState>,
}

struct LinkState {
    clock: OwnerClock,
    /// The resend time that the owner applies to the next request, on this server's clock.
    sent_resend_time: Option<Instant>,
    first_control_request_at: Option<Instant>,
}

impl RemoteBackend {
    pub async fn open_volume(
        context: &Arc<ConnectionContext>,
        owner: Incarnation,
        binding: Binding,
        origin: &Origin,
    ) -> Result<(Self, VolumeView), OwnerError> {
        Self::open_link(context, owner, binding, origin, None).await
    }

    /// Opens another link to the same owner, without a request to the store. Returns `None` if
    /// that owner does not accept it.
    pub async fn reopen_link(&self, binding: Binding) -> Option<Self> {
        let clock = Some(self.state.lock().clock);
        let open = Self::open_link(&self.context, self.owner.clone(), binding, &self.origin, clock);
        tokio::select! {
            biased;
            result = open => result.ok().map(|(backend, _)| backend),
            _ = self.wait_until_lost() => None,
        }
    }

    /// `previous_clock` is that of an earlier link to `owner`.
    async fn open_link(
        context: &Arc<ConnectionContext>,
        owner: Incarnation,
        binding: Binding,
        origin: &Origin,
        previous_clock: Option<OwnerClock>,
    ) -> Result<(Self, VolumeView), OwnerError> {
        let forwarder = context.cluster.node.get_latest_engine().get_incarnation().clone();
        let credential_name = context.get_forwarded_clients().get_credential_name();
        let mut handshake =
            dial_member(&*context.cluster.node.network, forwarder.log, &owner).await?;
        let requested_at = context.runtime.now();
        let request = LinkRequest { binding, forwarder };
        let open_link = async {
            let response: Result<LinkOpened, OwnerError> =
                call_service(&mut handshake, Service::Forward, &request).await?;
            let LinkOpened { view, owner_time } = response?;
            let received_at = context.runtime.now();
            Ok::<_, OwnerError>((
                view,
                ClockSample { owner_time: Instant(owner_time), received_at },
            ))
        };
        // The new owner's clock reveals only the pauses that follow the request.
        let check_clock = async {
            if binding.is_new || previous_clock.is_some() {
                return Ok(());
            }
            let since = origin.monitor.get_start_time();
            let check = context.write_filter.clock_probes.check_clock(request.forwarder.log, since);
            check.await.map_err(|error| error.to_string())
        }
        .shared();
        let (view, latest) = tokio::select! {
            biased;
            result = open_link => result?,
            Err(message) = check_clock.clone() => return Err(OwnerError::Retry(message)),
        };
        let clock = match previous_clock {
            Some(mut clock) => {
                clock.add_sample(latest, requested_at, context.config.stall_limit);
                clock
            }
            None => OwnerClock::new(latest, requested_at),
        };
        let transmission = ClientTransmission {
            connection: handshake.into_connection(),
            export: ExportInfo::new(view.size_bytes, view.is_attached),
            features: Features::ALL,
        };
        context.runtime.mark_coverage("connection_forwarded");
        let monitor = origin.monitor.clone();
        let guard = context.write_filter.create_forwarding_guard(
            binding.connection,
            monitor,
            credential_name.clone(),
        );
        guard.record_clock_sample(latest);
        let backend = Self {
            context: context.clone(),
            owner,
            volume: binding.volume,
            epoch: view.epoch,
            guard,
            origin: origin.clone(),
            client: Arc::new(Client::start(&context.runtime, transmission)),
            opened_at: latest.received_at,
            credential_name,
            state: Mutex::new(LinkState {
                clock,
                sent_resend_time: None,
                first_control_request_at: None,
            }),
        };
        // The check lasts as long as an outage of its shard, and the owner closes a link without heartbeats.
        tokio::select! {
            biased;
            result = check_clock => result.map_err(OwnerError::Retry)?,
            _ = Box::pin(backend.wait_until_ended()) => {
                return Err(OwnerError::Retry("the link ended during the clock check".to_owned()));
            }
        }
        if !binding.is_new {
            // The owner orders the writes of other connections by it.
            let resend_time = backend.correct_resend_time(origin.monitor.get_oldest_resend_time());
            drop(backend.send_control_request(&mut backend.state.lock(), resend_time));
        }
        Ok((backend, view))
    }

    /// Returns the last time of the owner after which the connection was found open.
    pub fn export_open_time(&self) -> Option<EpochTime> {
        Some(EpochTime { epoch: self.epoch?, time: self.guard.get_open_sample()?.owner_time.0 })
    }

    pub async fn admit_request(&self, request: &Request) -> Reservation {
        self.context
            .budgets
            .reserve_forwarding_memory(&self.origin.budget, self.volume, request)
            .await
    }

    pub fn submit_request(
        &self,
        in_flight: &InFlight,
        pending: PendingRequest,
    ) -> Option<PendingRequest> {
        let PendingRequest { request, resend_time, .. } = pending;
        if request.command.is_modification() {
            if self.guard.is_write_abandoned(self.context.runtime.now()) {
                return Some(pending);
            }
            let resend_time = self.correct_resend_time(resend_time);
            let mut state = self.state.lock();
            if state.sent_resend_time != Some(resend_time) {
                drop(self.send_control_request(&mut state, resend_time));
            }
            if let Some(received_at) = pending.get_sent_before() {
                self.send_age_request(&state, received_at);
            }
        }
        self.context.exports.metrics.forwarded_count.inc();
        let payload = pending.payload.clone();
        let completion = in_flight.add_request(pending);
        let on_reply = |result| completion.complete(convert_reply(result));
        self.client.send_with_callback(request, payload, on_reply);
        None
    }

    pub fn submit_large_read(
        &self,
        in_flight: &InFlight,
        pending: PendingRequest,
        permit: FairPermit,
    ) {
        self.context.exports.metrics.forwarded_count.inc();
        let read = ForwardedRead {
            runtime: self.context.runtime.clone(),
            budget: self.context.budgets.forwarded_reads.clone(),
            tenant: TenantId(self.volume.0),
            request: pending.request,
        };
        let reply = read.send_request(&self.client, permit, in_flight.create_drain_probe());
        in_flight.run_request(&self.context.runtime, pending, reply.map(convert_reply));
    }

    /// Sends heartbeats until one shows that the owner no longer serves the volume, or until this
    /// server has another credential.
    pub async fn wait_until_ended(&self) -> BackendEnd {
        let runtime = &self.context.runtime;
        let interval = self.context.config.heartbeat_interval;
        loop {
            if let Ok(error) = runtime.timeout(interval, self.client.wait_until_closed()).await {
                return error.into();
            }
            let resend_time =
                self.correct_resend_time(self.origin.monitor.get_oldest_resend_time());
            let requested_at = runtime.now();
            let heartbeat = self.send_control_request(&mut self.state.lock(), resend_time);
            let result = tokio::select! {
                biased;
                result = heartbeat => result,
                error = self.wait_until_lost() => return error.into(),
            };
            match convert_reply(result) {
                Ok(response) => {
                    if let Some(owner_time) =
                        response.ok().as_ref().and_then(decode_control_response)
                    {
                        let sample = ClockSample { owner_time, received_at: runtime.now() };
                        self.guard.record_clock_sample(sample);
                        let stall_limit = self.context.config.stall_limit;
                        self.state.lock().clock.add_sample(sample, requested_at, stall_limit);
                    }
                }
                Err(end) => return end,
            }
            if self.has_outdated_credential() {
                return BackendEnd::Released;
            }
        }
    }

    /// The revocation of that credential would close the link, and so its client's connection.
    pub fn has_outdated_credential(&self) -> bool {
        self.credential_name != self.context.get_forwarded_clients().get_credential_name()
    }

    pub fn is_link_closed(&self) -> bool {
        self.client.wait_until_closed().now_or_never().is_some()
    }

    pub async fn wait_until_lost(&self) -> ConnectionError {
        let loss = self.context.cluster.failure_detector.wait_until_lost(&self.owner).await;
        self.context.runtime.mark_coverage("silent_link_closed");
        loss.into()
    }

    fn correct_resend_time(&self, resend_time: Instant) -> Instant {
        let filter = &self.context.write_filter;
        filter.correct_resend_time(&self.origin.monitor, self.opened_at, resend_time)
    }

    fn send_control_request(&self, state: &mut LinkState, resend_time: Instant) -> PendingResponse {
        state.sent_resend_time = Some(resend_time);
        state.first_control_request_at.get_or_insert_with(|| self.context.runtime.now());
        let request = encode_control_request(state.clock.convert_time(resend_time));
        self.client.send(request, Bytes::new())
    }

    fn send_age_request(&self, state: &LinkState, received_at: Instant) {
        if let Some(time) = state.first_control_request_at.filter(|&time| received_at <= time)
            && self.context.cluster.node.store.is_feature_active(Feature::MovedWriteAges)
        {
            let age = time - received_at;
            let request = encode_age_request(age - get_max_clock_drift(age));
            drop(self.client.send(request, Bytes::new()));
        }
    }
}

fn convert_reply(result: Result<Response, ClientError>) -> Outcome {
    match result {
        Ok(response) => Ok(Ok(response)),
        Err(ClientError::Server(ErrorCode::Shutdown)) => Err(BackendEnd::Released),
        Err(ClientError::Server(code)) => Ok(Err(code)),
        Err(error) => Err(error.into()),
    }
}
