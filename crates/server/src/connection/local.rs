//! Executes requests on a volume that this server owns.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_api::{ApiError, ErrorCode as ApiErrorCode};
use snapdisk_engine::BufferPermit;
use snapdisk_engine::volume::{Session, SessionKind, Volume, VolumeError, Write, WriteData};
use snapdisk_format::WriteSequence;
use snapdisk_nbd::{Command, ErrorCode, Request, Response, build_extents};

use super::backend::{Binding, Origin, Reservation, VolumeView};
use super::in_flight::{BackendEnd, InFlight, Outcome, PendingRequest};
use super::shorten_status_request;
use super::write_history::{ConnectionId, ReconnectBarrier, SharedHistory, WriterState};
use crate::Server;
use crate::error::OwnerError;

/// A longer read is worth a task, so that its decompression runs beside the connection's socket.
pub(crate) const MAX_INLINE_READ_BYTES: u32 = 64 << 10;

const BARRIER_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct LocalBackend {
    executor: Arc<Executor>,
    connection: ConnectionId,
    origin: Mutex<Origin>,
    barrier: ReconnectBarrier,
    has_passed_barrier: AtomicBool,
    /// Set by the first write.
    writer: OnceLock<Arc<WriterState>>,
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
    ) -> Result<(Self, VolumeView), OwnerError> {
        let session = match volume.open_session(SessionKind::Plain { token: binding.token }).await {
            Err(VolumeError::TokenMismatch) => {
                server.runtime.count_event("stale_token_refused");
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
        let stall_limit = server.config.connections.stall_limit;
        let barrier = history.lock().create_reconnect_barrier(server.runtime.now(), stall_limit);
        let backend = Self {
            executor: Arc::new(Executor { server: server.clone(), session, history }),
            connection: binding.connection,
            origin: Mutex::new(origin.clone()),
            barrier,
            has_passed_barrier: AtomicBool::new(binding.has_written),
            writer: OnceLock::new(),
        };
        if binding.has_written {
            backend.executor.session.mark_as_writer();
            backend.register_writer();
        }
        Ok((backend, view))
    }

    pub async fn reserve(&self, request: &Request) -> Result<Reservation, BackendEnd> {
        let Executor { server, session, .. } = &*self.executor;
        if request.command.is_modification() && !self.has_passed_barrier.load(Ordering::Relaxed) {
            self.wait_for_barrier().await;
        }
        Ok(match request.command {
            Command::Write => Reservation::WriteBuffer(
                self.wait_as_writer(session.reserve_buffer(request.length)).await?,
            ),
            Command::Read => {
                let reservation =
                    self.origin.lock().reserve_bytes(&server.read_budget, request.length);
                reservation.await
            }
            _ => Reservation::None,
        })
    }

    pub async fn submit(
        &self,
        in_flight: &InFlight,
        pending: PendingRequest,
        permit: Option<BufferPermit>,
    ) {
        let (executor, request) = (self.executor.clone(), pending.request);
        let runtime = &self.executor.server.runtime;
        if request.command.is_modification() {
            let applied = self.apply_write(&pending, permit).await;
            let pending = match applied {
                // The write buffer accounts for the payload only until it has been uploaded.
                Ok(_) => PendingRequest { payload: Bytes::new(), ..pending },
                Err(_) => pending,
            };
            in_flight.run_request(runtime, pending, async move {
                let result = async { executor.finish_write(&request, applied?).await }.await;
                executor.convert_result(&request, result)
            });
        } else if request.command == Command::Read && request.length > MAX_INLINE_READ_BYTES {
            let task = runtime.spawn(async move { executor.execute_query(request).await });
            in_flight.run_request(runtime, pending, task);
        } else {
            let execution = async move { executor.execute_query(request).await };
            in_flight.run_request(runtime, pending, execution);
        }
    }

    pub async fn wait_for_lease(&self) -> Result<(), BackendEnd> {
        Ok(self.executor.session.wait_for_lease().await?)
    }

    pub async fn wait_until_ended(&self) -> BackendEnd {
        self.executor.session.wait_until_ended().await.into()
    }

    fn register_writer(&self) -> &WriterState {
        self.writer.get_or_init(|| {
            let monitor = self.origin.lock().monitor.clone();
            let state = Arc::new(WriterState { monitor, is_blocked: AtomicBool::new(false) });
            self.executor.history.lock().add_writer(self.connection, state.clone());
            state
        })
    }

    async fn wait_for_barrier(&self) {
        // This connection's own successor must wait for the write that is held here.
        self.register_writer();
        let runtime = &self.executor.server.runtime;
        while !self.barrier.is_passed(runtime.now()) {
            runtime.count_event("first_write_delayed_by_link");
            runtime.sleep(BARRIER_POLL_INTERVAL).await;
        }
        self.has_passed_barrier.store(true, Ordering::Relaxed);
    }

    async fn wait_as_writer<T>(&self, future: impl Future<Output = T>) -> T {
        let is_blocked = &self.register_writer().is_blocked;
        is_blocked.store(true, Ordering::Relaxed);
        let output = future.await;
        is_blocked.store(false, Ordering::Relaxed);
        output
    }

    async fn apply_write(
        &self,
        pending: &PendingRequest,
        permit: Option<BufferPermit>,
    ) -> Result<WriteSequence, VolumeError> {
        let Executor { server, session, history } = &*self.executor;
        let Request { offset, length, .. } = pending.request;
        let data = match permit {
            Some(permit) => WriteData::Bytes(pending.payload.clone(), permit),
            None => WriteData::Zeros(length.into()),
        };
        let range = offset..offset + u64::from(length);
        let record_unless_abandoned = || {
            let mut history = history.lock();
            let now = server.runtime.now();
            let has_conflict = |since| history.has_conflict(self.connection, &range, since);
            if has_conflict(pending.resend_time) || self.origin.lock().is_closed(now, has_conflict)
            {
                server.runtime.count_event("abandoned_write_refused");
                return false;
            }
            history.record_write(self.connection, range.clone(), now);
            true
        };
        let write = Write { offset, data, gateway_write_number: None };
        self.wait_as_writer(session.apply_write(write, &record_unless_abandoned)).await
    }
}

impl Drop for LocalBackend {
    fn drop(&mut self) {
        self.executor.history.lock().remove_writer(self.connection);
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
            runtime.count_event("acknowledgement_delayed_by_backlog");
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
