//! Translates a connection's NBD requests for an [`Export`] on this server.

use std::sync::Arc;

use bytes::Bytes;
use snapdisk_block::{Operation, Query, QueryKind};
use snapdisk_blockmap::reader::SnapshotReader;
use snapdisk_cluster::OwnerError;
use snapdisk_format::manifest::{ClientConnection, Incarnation};
use snapdisk_format::{Feature, WriteSequence};
use snapdisk_nbd::Request;
use snapdisk_runtime::{Instant, Runtime};
use snapdisk_volume::BufferPermit;
use snapdisk_volume::volume::{Reply, Session, SessionKind, Volume, VolumeError};
use snapdisk_write_order::EpochTime;

use super::abandoned_writes::{AcknowledgementBarrier, OrderGuard, WriteGuard};
use super::context::ConnectionContext;
use super::export_name::create_stale_token_error;
use super::in_flight::{BackendEnd, InFlight, Outcome, PendingRequest};
use super::link::{Binding, VolumeView};
use super::origin::Origin;
use crate::export::{ConfirmedOutput, Export, ExportSource, Reservation, ThrottleDelay};

pub(super) struct LocalBackend {
    runtime: Runtime,
    executor: Arc<Executor>,
    /// `None` for a snapshot, where validation refuses every modification.
    guard: Option<WriteGuard>,
    /// `None` for a snapshot.
    order: Option<OrderGuard>,
}

/// The part of the backend that its requests share.
struct Executor {
    export: Export,
    /// `None` for a snapshot.
    barrier: Option<AcknowledgementBarrier>,
    /// See [`Binding::needs_durable_reads`].
    needs_durable_reads: bool,
}

impl LocalBackend {
    pub async fn open_volume(
        context: &ConnectionContext,
        volume: &Volume,
        binding: Binding,
        origin: &Origin,
        forwarder: Option<Incarnation>,
    ) -> Result<(Self, VolumeView), OwnerError> {
        let engine = context.cluster.node.get_latest_engine();
        // Only a write-through connection needs durable reads.
        let is_write_back = !binding.needs_durable_reads;
        let store = &context.cluster.node.store;
        let connection = ClientConnection {
            id: binding.connection.0,
            server: forwarder.as_ref().unwrap_or(engine.get_incarnation()).clone(),
            is_write_through: !is_write_back
                && store.is_feature_active(Feature::WriteThroughConnections),
            has_written: binding.has_written,
            is_sole_writer: binding.is_new,
            is_server_stopping: false,
            absent_milliseconds: 0,
        };
        let kind = SessionKind::Plain { token: binding.token };
        let session =
            match volume.open_connection_session(kind, Some(&connection), is_write_back).await {
                Err(VolumeError::TokenMismatch) => {
                    context.runtime.mark_coverage("stale_token_refused");
                    return Err(create_stale_token_error(&volume.get_manifest().name).into());
                }
                result => result?,
            };
        if forwarder.is_none() {
            session.mark_as_established();
        }
        let manifest = volume.get_manifest();
        let view = VolumeView {
            token: binding.token.unwrap_or(manifest.token),
            size_bytes: manifest.size_bytes,
            is_attached: manifest.attachment.is_some(),
            is_single_writer: manifest.settings.is_single_writer,
            epoch: Some(manifest.epoch),
        };
        let (filter, monitor) = (&context.write_filter, origin.monitor.clone());
        let order = filter.create_order_guard(
            volume,
            binding.connection,
            monitor.clone(),
            forwarder.is_some(),
        );
        let mut guard =
            filter.create_write_guard(&manifest, binding.connection, monitor, forwarder);
        guard.skip_earlier_writes_if(|| binding.is_new || session.is_sole_writer());
        if let Some(time) = binding.previous_open_time {
            guard.import_open_time(time);
        }
        if binding.has_written {
            guard.register_writer();
        }
        let source = ExportSource::Volume(session);
        let backend = Self::new(context, origin, source, Some(guard), binding.needs_durable_reads);
        Ok((Self { order: Some(order), ..backend }, view))
    }

    /// Returns the last time at which the connection is known to have been open.
    pub fn export_open_time(&self) -> Option<EpochTime> {
        self.guard.as_ref()?.export_open_time()
    }

    pub fn open_snapshot(
        context: &ConnectionContext,
        reader: SnapshotReader,
        origin: &Origin,
    ) -> Self {
        Self::new(context, origin, ExportSource::Snapshot(reader), None, false)
    }

    fn new(
        context: &ConnectionContext,
        origin: &Origin,
        source: ExportSource,
        guard: Option<WriteGuard>,
        needs_durable_reads: bool,
    ) -> Self {
        let export = Export::new(context.exports.clone(), origin.budget.clone(), source);
        let barrier = guard.as_ref().map(WriteGuard::create_acknowledgement_barrier);
        let executor = Arc::new(Executor { export, barrier, needs_durable_reads });
        Self { runtime: context.runtime.clone(), executor, guard, order: None }
    }

    pub async fn admit_request(
        &self,
        request: &Request,
        resend_time: Option<Instant>,
    ) -> Result<Reservation, BackendEnd> {
        let (export, operation) = (&self.executor.export, decode_operation(request));
        if let Some(order) = self.order.as_ref().filter(|_| request.command.is_modification()) {
            order.wait_for_older_requests(resend_time).await;
        }
        Ok(match request.command.is_modification() {
            true => self.get_guard().admit_write(export, request, operation, resend_time).await?,
            false => export.admit_request(operation, 0).await?,
        })
    }

    pub async fn submit_request(
        &self,
        in_flight: &InFlight,
        pending: PendingRequest,
        permit: Option<BufferPermit>,
        query_delay: Option<ThrottleDelay>,
    ) -> Option<PendingRequest> {
        let (executor, request) = (self.executor.clone(), pending.request);
        match decode_operation(&request) {
            Operation::Query(query) => in_flight.run_request(&self.runtime, pending, async move {
                let output = executor.execute_query(query, query_delay).await;
                executor.convert_result(&request, output)
            }),
            Operation::Flush => in_flight.run_request(&self.runtime, pending, async move {
                executor.convert_result(&request, executor.export.execute_plain_flush().await)
            }),
            Operation::Write { .. } => {
                let result = self.get_guard().apply_write(&executor.export, &pending, permit).await;
                let Some(applied) = result.transpose() else { return Some(pending) };
                let PendingRequest { resend_time, is_delayed_by_move, .. } = pending;
                let pending = match applied {
                    // The write buffer accounts for the payload only until it has been uploaded.
                    Ok(_) => PendingRequest { payload: Bytes::new(), ..pending },
                    Err(_) => pending,
                };
                in_flight.run_request(&self.runtime, pending, async move {
                    let finish = async {
                        executor
                            .finish_write(&request, resend_time, is_delayed_by_move, applied?)
                            .await
                    };
                    let result = finish.await;
                    executor.convert_result(&request, result)
                });
            }
        }
        None
    }

    /// Answers a forwarder's control request, which also shows that its link is open.
    pub async fn wait_for_lease(&self) -> Result<(), BackendEnd> {
        self.executor.export.get_session().into_iter().for_each(Session::mark_as_established);
        self.order.iter().for_each(OrderGuard::record_control_request);
        Ok(self.executor.export.confirm_reply(Reply::Heartbeat, ()).await?)
    }

    /// See [`OrderGuard::wait_for_move`].
    pub async fn wait_for_move(&self) {
        match &self.order {
            Some(order) => order.wait_for_move().await,
            None => std::future::pending().await,
        }
    }

    pub async fn wait_until_ended(&self) -> BackendEnd {
        self.executor.export.wait_until_ended().await.into()
    }

    fn get_guard(&self) -> &WriteGuard {
        self.guard.as_ref().expect("validation refuses writes to a snapshot")
    }
}

impl Executor {
    async fn execute_query(
        &self,
        query: Query,
        delay: Option<ThrottleDelay>,
    ) -> Result<ConfirmedOutput, VolumeError> {
        let output = self.export.execute_query(query, delay).await?;
        if self.needs_durable_reads
            && query.kind != QueryKind::Prefetch
            && let Some(session) = self.export.get_session()
        {
            Box::pin(session.flush_range(query.offset, query.length.into())).await?;
        }
        Ok(output)
    }

    /// Waits until an applied write may be acknowledged.
    async fn finish_write(
        &self,
        request: &Request,
        resend_time: Instant,
        is_delayed_by_move: bool,
        sequence: WriteSequence,
    ) -> Result<ConfirmedOutput, VolumeError> {
        let delay = self.export.meter_write(request.get_payload_length());
        let commit = self.export.finish_plain_write(sequence, request.is_fua());
        // The delay starts first, since it charges a write whose client leaves during the commit.
        let output = futures::future::join(self.export.wait_for_delay(delay), commit).await.1?;
        let barrier = self.barrier.as_ref().expect("validation refuses writes to a snapshot");
        barrier.wait_until_acknowledgeable(&self.export).await?;
        barrier.check_clock_stop(request, resend_time, is_delayed_by_move)?;
        Ok(output)
    }

    fn convert_result(
        &self,
        request: &Request,
        result: Result<ConfirmedOutput, VolumeError>,
    ) -> Outcome {
        Ok(request.convert_result(match result {
            Ok(output) => Ok(output.into()),
            Err(error) => {
                Err(self.export.classify_error(decode_operation(request), &error).ok_or(error)?)
            }
        }))
    }
}

fn decode_operation(request: &Request) -> Operation {
    request.to_operation().expect("the dispatcher submits neither DISC nor an unknown command")
}
