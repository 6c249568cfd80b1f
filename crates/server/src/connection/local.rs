//! Executes requests on a volume that this server owns.

use std::sync::Arc;

use bytes::Bytes;
use snapdisk_api::{ApiError, ErrorCode as ApiErrorCode};
use snapdisk_engine::BufferPermit;
use snapdisk_engine::volume::{Session, SessionKind, Volume, VolumeError};
use snapdisk_format::WriteSequence;
use snapdisk_format::manifest::Incarnation;
use snapdisk_nbd::{Command, ErrorCode, Request, Response, build_extents};

use super::backend::{Binding, Origin, Reservation, VolumeView};
use super::confirmation::ForwardedClient;
use super::in_flight::{BackendEnd, InFlight, Outcome, PendingRequest};
use super::shorten_status_request;
use super::write_guard::WriteGuard;
use super::write_history::SharedHistory;
use crate::Server;
use crate::error::OwnerError;

pub(super) struct LocalBackend {
    executor: Arc<Executor>,
    origin: Origin,
    guard: WriteGuard,
}

/// The part of the backend that its requests share.
struct Executor {
    server: Server,
    session: Session,
    history: SharedHistory,
}

impl LocalBackend {
    pub async fn open(
        server: &Server,
        volume: &Volume,
        binding: Binding,
        origin: &Origin,
        forwarder: Option<Incarnation>,
    ) -> Result<(Self, VolumeView), OwnerError> {
        let session = match volume.open_session(SessionKind::Plain { token: binding.token }).await {
            Err(VolumeError::TokenMismatch) => {
                server.runtime.mark_coverage("stale_token_refused");
                return Err(create_stale_token_error(&volume.get_manifest().name).into());
            }
            result => result?,
        };
        let manifest = volume.get_manifest();
        let view = VolumeView {
            token: binding.token.unwrap_or(manifest.token),
            size_bytes: manifest.size_bytes,
            is_attached: manifest.attachment.is_some(),
        };
        let history = server.connections.histories.get_history(manifest.id, manifest.epoch);
        let guard = WriteGuard::new(
            server.clone(),
            history.clone(),
            binding.connection,
            origin.monitor.clone(),
            forwarder.map(ForwardedClient::new),
        );
        let executor = Arc::new(Executor { server: server.clone(), session, history });
        let backend = Self { executor, origin: origin.clone(), guard };
        if binding.has_written {
            backend.executor.session.mark_as_writer();
            backend.guard.register_writer();
        }
        Ok((backend, view))
    }

    pub async fn reserve(&self, request: &Request) -> Result<Reservation, BackendEnd> {
        let Executor { server, session, .. } = &*self.executor;
        if request.command.is_modification() {
            self.guard.wait_for_range(request).await;
        }
        Ok(match request.command {
            Command::Write => {
                Reservation::WriteBuffer(self.guard.reserve_buffer(session, request.length).await?)
            }
            _ => self.origin.reserve_request(server, request).await,
        })
    }

    pub async fn submit(
        &self,
        in_flight: &InFlight,
        pending: PendingRequest,
        permit: Option<BufferPermit>,
    ) -> Option<PendingRequest> {
        let (executor, request) = (self.executor.clone(), pending.request);
        let runtime = &self.executor.server.runtime;
        if request.command.is_modification() {
            let result = self.guard.apply_write(&executor.session, &pending, permit).await;
            let Some(applied) = result.transpose() else { return Some(pending) };
            let pending = match applied {
                // The write buffer accounts for the payload only until it has been uploaded.
                Ok(_) => PendingRequest { payload: Bytes::new(), ..pending },
                Err(_) => pending,
            };
            in_flight.run_request(runtime, pending, async move {
                let result = async { executor.finish_write(&request, applied?).await }.await;
                executor.convert_result(&request, result)
            });
        } else {
            let execution = async move { executor.execute_query(request).await };
            in_flight.run_request(runtime, pending, execution);
        }
        None
    }

    pub async fn wait_for_lease(&self) -> Result<(), BackendEnd> {
        Ok(self.executor.session.wait_for_lease().await?)
    }

    pub async fn wait_until_ended(&self) -> BackendEnd {
        self.executor.session.wait_until_ended().await.into()
    }
}

impl Executor {
    /// Waits until an applied write may be acknowledged.
    async fn finish_write(
        &self,
        request: &Request,
        sequence: WriteSequence,
    ) -> Result<Response, VolumeError> {
        let (runtime, metrics) = (&self.server.runtime, &self.server.metrics);
        if request.is_fua() {
            self.server.measure_commit(self.session.wait_until_durable(sequence)).await?;
        }
        let timeout = self.server.config.connections.stall_limit;
        let interval = self.server.connections.clock.get_tick_interval();
        loop {
            self.session.wait_for_lease().await?;
            if !self.history.lock().should_delay_acknowledgement(runtime.now(), interval, timeout) {
                break;
            }
            runtime.mark_coverage("acknowledgement_delayed_by_backlog");
            runtime.sleep(interval).await;
        }
        metrics.write_count.inc();
        metrics.written_bytes.inc_by(request.get_payload_length().into());
        Ok(Response::Done)
    }

    /// Executes a request that changes no data.
    async fn execute_query(&self, request: Request) -> Outcome {
        let Request { offset, length, .. } = request;
        let result = match request.command {
            Command::Read => self.session.read(offset, length).await.map(|data| {
                self.server.metrics.record_read(length);
                Response::Data(data)
            }),
            Command::BlockStatus => {
                let request = shorten_status_request(request, self.session.get_size_bytes());
                let ranges =
                    Box::pin(self.session.get_data_ranges(offset, request.length.into())).await;
                ranges.map(|ranges| Response::Extents(build_extents(&request, &ranges)))
            }
            Command::Cache => Box::pin(self.session.prefetch(offset, length.into()))
                .await
                .map(|()| Response::Done),
            _ => self.server.measure_commit(self.session.flush()).await.map(|()| Response::Done),
        };
        self.convert_result(&request, result)
    }

    fn convert_result(&self, request: &Request, result: Result<Response, VolumeError>) -> Outcome {
        let code = match result {
            Ok(response) => return Ok(Ok(response)),
            Err(VolumeError::Attached { .. }) => ErrorCode::NotPermitted,
            Err(VolumeError::OutOfRange { .. }) => request.get_out_of_range_error(),
            Err(VolumeError::Object(error)) => {
                let volume = self.session.get_volume().get_id();
                tracing::error!(%volume, ?request, %error, "a request failed");
                ErrorCode::Io
            }
            Err(error) => return Err(error.into()),
        };
        self.server.metrics.error_count.inc();
        Ok(Err(code))
    }
}

pub(super) fn create_stale_token_error(volume_name: &str) -> ApiError {
    let message = format!(
        "the export token of volume {volume_name} has changed, so unflushed writes may be lost; \
         unmount it, and connect with the name that `snapdisk volume show {volume_name}` prints"
    );
    ApiError::new(ApiErrorCode::FailedPrecondition, message)
}
