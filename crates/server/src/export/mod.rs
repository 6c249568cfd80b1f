//! Executes block requests on a volume that this server owns, or on a snapshot.
//!
//! Plain connections, forwarded connections and gateway links each decode their own protocol, and
//! pass every request to an [`Export`]: first to [`Export::admit_request`], and then to the method
//! that executes it.
//!
//! A volume's limits never stop the reading of a plain connection, because a write that waits in its
//! socket may have been abandoned. They delay the execution of a query and the reply to a write.

mod budgets;
mod meter;
mod metrics;
mod priority;
mod stalled_reads;

use std::sync::Arc;

use bytes::Bytes;
use snapdisk_block::{
    BlockError, MAX_DATA_RANGES_QUERY_BYTES, Operation, Output, Query, QueryKind, WriteKind,
};
use snapdisk_blockmap::reader::SnapshotReader;
use snapdisk_format::manifest::IoTotals;
use snapdisk_format::{VolumeId, WriteSequence};
use snapdisk_runtime::{FairBudget, FairPermit, Runtime, TenantId};
use snapdisk_store::Store;
use snapdisk_volume::BufferPermit;
use snapdisk_volume::volume::{Reply, Session, VolumeError, Write, WriteData};

pub(crate) use budgets::{
    ConnectionBudget, REQUEST_OVERHEAD_BYTES, ReservedData, create_request_budget,
};
use budgets::{MAX_QUERY_BYTES, OWN_BUDGET_BYTES, attach_reservation, estimate_query_memory};
pub(crate) use meter::ThrottleDelay;
use meter::{ClientClass, VolumeMeter, VolumeMeters};
pub use metrics::RequestMetrics;
use priority::QueryGate;

/// A longer read gets a task, so that its decompression runs in parallel with the socket's I/O.
pub(crate) const MAX_INLINE_READ_BYTES: u32 = 64 << 10;

/// The budgets and metrics that all exports of one server share.
pub(crate) struct ExportResources {
    runtime: Runtime,
    store: Store,
    /// For queries, until their replies have been sent.
    pub read_budget: FairBudget,
    /// For flushes and writes of zeros, which must not wait behind reads, and throttled queries.
    pub request_budget: FairBudget,
    query_gate: QueryGate,
    pub metrics: RequestMetrics,
    pub meters: VolumeMeters,
}

impl ExportResources {
    pub fn new(
        runtime: Runtime,
        store: Store,
        read_budget_bytes: usize,
        request_budget_bytes: usize,
    ) -> Self {
        Self {
            query_gate: QueryGate::new(runtime.clone()),
            runtime,
            store,
            read_budget: FairBudget::with_headroom(read_budget_bytes, MAX_QUERY_BYTES),
            request_budget: create_request_budget(request_budget_bytes),
            metrics: RequestMetrics::default(),
            meters: VolumeMeters::default(),
        }
    }

    pub fn get_read_memory_bytes(&self, volume: VolumeId) -> u64 {
        self.read_budget.get_held_bytes(TenantId(volume.0))
    }

    pub fn is_read_budget_exhausted(&self) -> bool {
        self.read_budget.is_exhausted()
    }
}

/// The memory of one admitted request.
pub(crate) enum Reservation {
    /// The caller keeps it until the reply has been sent.
    UntilReply(FairPermit),
    /// Likewise, for a query that reserves the memory of its result only after the delay.
    Throttled(FairPermit, ThrottleDelay),
    /// The volume keeps it until the payload has been uploaded.
    WriteBuffer(BufferPermit),
}

impl Reservation {
    pub fn get_throttle_delay(&self) -> Option<ThrottleDelay> {
        match self {
            Self::Throttled(_, delay) => Some(*delay),
            Self::UntilReply(_) | Self::WriteBuffer(_) => None,
        }
    }

    /// `self` must be the reservation of a [`WriteKind::Data`] write.
    pub fn into_write_data(self, payload: Bytes) -> WriteData {
        match self {
            Self::WriteBuffer(permit) => WriteData::Bytes(payload, permit),
            _ => unreachable!("the request was not admitted as a write"),
        }
    }
}

/// The output of a request that has its proof of ownership, or of a snapshot's, which needs none.
/// Only [`Export`] creates one.
pub(crate) struct ConfirmedOutput(Output);

impl From<ConfirmedOutput> for Output {
    fn from(output: ConfirmedOutput) -> Self {
        output.0
    }
}

pub(crate) enum ExportSource {
    Volume(Session),
    /// Any server can serve it, because a snapshot never changes.
    Snapshot(SnapshotReader),
}

/// One connection's access to a volume or a snapshot. The caller refuses writes to a snapshot.
pub(crate) struct Export {
    resources: Arc<ExportResources>,
    connection_budget: ConnectionBudget,
    source: ExportSource,
    /// The volume, or that of the snapshot.
    volume: VolumeId,
    /// `None` for a snapshot.
    meter: Option<Arc<VolumeMeter>>,
    class: ClientClass,
}

impl Export {
    pub fn new(
        resources: Arc<ExportResources>,
        connection_budget: ConnectionBudget,
        source: ExportSource,
    ) -> Self {
        let (volume, meter) = match &source {
            ExportSource::Volume(session) => {
                let manifest = session.get_volume().get_manifest();
                (manifest.id, Some(resources.meters.get_or_create_meter(&manifest)))
            }
            ExportSource::Snapshot(reader) => (reader.get_volume_id(), None),
        };
        Self { resources, connection_budget, source, volume, meter, class: ClientClass::Plain }
    }

    pub fn create_for_gateway(resources: Arc<ExportResources>, source: ExportSource) -> Self {
        Self {
            class: ClientClass::Gateway,
            ..Self::new(resources, ConnectionBudget::new(), source)
        }
    }

    /// Returns `None` for a snapshot.
    pub fn get_session(&self) -> Option<&Session> {
        match &self.source {
            ExportSource::Volume(session) => Some(session),
            ExportSource::Snapshot(_) => None,
        }
    }

    pub fn get_volume_id(&self) -> VolumeId {
        self.volume
    }

    pub fn get_size_bytes(&self) -> u64 {
        match &self.source {
            ExportSource::Volume(session) => session.get_size_bytes(),
            ExportSource::Snapshot(reader) => reader.get_size_bytes(),
        }
    }

    /// The admission point of every request that this server executes. It waits until the request
    /// fits into memory, and precedes the read of the payload. Cancel-safe.
    pub async fn admit_request(
        &self,
        operation: Operation,
        payload_length: u32,
    ) -> Result<Reservation, VolumeError> {
        let ExportResources { read_budget, request_budget, .. } = &*self.resources;
        let (shared_budget, byte_count) = match operation {
            Operation::Write { offset, kind: WriteKind::Data, .. } => {
                let permit =
                    self.get_writable_session().reserve_write(offset, payload_length).await?;
                return Ok(Reservation::WriteBuffer(permit));
            }
            Operation::Query(query) => {
                if let Some(delay) = self.meter_query(query) {
                    let permit = self.reserve_memory(request_budget, REQUEST_OVERHEAD_BYTES).await;
                    return Ok(Reservation::Throttled(permit, delay));
                }
                (read_budget, estimate_query_memory(query))
            }
            Operation::Write { kind: WriteKind::Zeros { .. }, .. } | Operation::Flush => {
                (request_budget, REQUEST_OVERHEAD_BYTES)
            }
        };
        Ok(Reservation::UntilReply(self.reserve_memory(shared_budget, byte_count).await))
    }

    /// `delay` is that of the query's [`Reservation`].
    pub async fn execute_query(
        &self,
        query: Query,
        delay: Option<ThrottleDelay>,
    ) -> Result<ConfirmedOutput, VolumeError> {
        let mut permit = None;
        if delay.is_some() {
            self.wait_for_delay(delay).await;
            let (budget, byte_count) = (&self.resources.read_budget, estimate_query_memory(query));
            permit = Some(Box::pin(self.reserve_memory(budget, byte_count)).await);
        }
        let output = if query.kind == QueryKind::Read && query.length as usize > OWN_BUDGET_BYTES {
            Box::pin(self.run_large_read(query)).await?
        } else {
            self.run_query(query).await?
        };
        Ok(ConfirmedOutput(attach_reservation(output, permit)))
    }

    async fn run_query(&self, query: Query) -> Result<Output, VolumeError> {
        let ExportResources { query_gate, read_budget, .. } = &*self.resources;
        if query_gate.is_gated(read_budget, self.volume) {
            let length = if query.kind == QueryKind::Read { query.length } else { 0 };
            let start_query = || {
                match &self.source {
                    ExportSource::Volume(session) => session.clear_miss_history(),
                    ExportSource::Snapshot(reader) => reader.clear_miss_history(),
                }
                self.read_source(query)
            };
            Box::pin(query_gate.run_query(self.volume, length, start_query)).await
        } else {
            self.read_source(query).await
        }
    }

    /// Counts a write against the volume's limits. Call it once for each write.
    pub fn meter_write(&self, payload_length: u32) -> Option<ThrottleDelay> {
        let limits = self.get_session()?.get_limits();
        self.meter.as_ref()?.record_write(
            &self.resources.runtime,
            limits,
            self.class,
            payload_length,
        )
    }

    pub async fn wait_for_delay(&self, delay: Option<ThrottleDelay>) {
        if let (Some(delay), Some(meter), Some(session)) = (delay, &self.meter, self.get_session())
        {
            Box::pin(meter.wait_for_delay(&self.resources.runtime, session, delay)).await;
        }
    }

    fn meter_query(&self, query: Query) -> Option<ThrottleDelay> {
        let limits = self.get_session()?.get_limits();
        let length = if query.kind == QueryKind::Read { query.length } else { 0 };
        self.meter.as_ref()?.record_read(&self.resources.runtime, limits, self.class, length)
    }

    async fn reserve_memory(&self, shared_budget: &FairBudget, byte_count: u32) -> FairPermit {
        self.connection_budget.reserve(shared_budget, self.volume, byte_count).await
    }

    async fn read_source(&self, query: Query) -> Result<Output, VolumeError> {
        use ExportSource::{Snapshot, Volume};
        let Query { kind, offset, length } = query;
        // A session checks the range itself.
        if let Snapshot(reader) = &self.source
            && self.is_out_of_range(query)
        {
            let size_bytes = reader.get_size_bytes();
            return Err(VolumeError::OutOfRange { offset, length: length.into(), size_bytes });
        }
        match kind {
            QueryKind::Read => {
                let ExportResources { runtime, metrics, .. } = &*self.resources;
                let start = runtime.now();
                let data = match &self.source {
                    Volume(session) => session.read_and_count(offset, length).await?,
                    Snapshot(reader) => reader.read(offset, length).await?,
                };
                metrics.read_seconds.observe((runtime.now() - start).as_secs_f64());
                metrics.read_count.inc();
                metrics.read_bytes.inc_by(length.into());
                Ok(Output::Data(data))
            }
            QueryKind::DataRanges => Box::pin(self.find_data_ranges(query)).await,
            QueryKind::Prefetch => {
                match &self.source {
                    Volume(session) => {
                        Box::pin(session.prefetch(offset, length.into())).await?.confirm().await?
                    }
                    Snapshot(reader) => Box::pin(reader.prefetch(offset, length.into())).await,
                }
                Ok(Output::Done)
            }
        }
    }

    /// Applies a gateway's `write`.
    pub async fn apply_write(&self, write: Write) -> Result<WriteSequence, VolumeError> {
        let payload_length = match &write.data {
            WriteData::Bytes(payload, _) => payload.len() as u64,
            WriteData::Zeros(_) | WriteData::ReservedZeros(..) => 0,
        };
        let sequence = self.get_writable_session().apply_write(write).await?;
        self.count_write(payload_length);
        Ok(sequence)
    }

    /// Adds an applied write to the metrics.
    pub fn count_write(&self, payload_length: u64) {
        self.resources.metrics.write_count.inc();
        self.resources.metrics.written_bytes.inc_by(payload_length);
        self.record_io(IoTotals {
            write_count: 1,
            written_bytes: payload_length,
            ..IoTotals::default()
        });
    }

    fn record_io(&self, counts: IoTotals) {
        self.get_session().iter().for_each(|session| session.get_volume().record_io(counts));
    }

    /// Makes all applied writes durable.
    pub async fn flush_writes(&self) -> Result<(), VolumeError> {
        let Some(session) = self.get_session() else { return Ok(()) };
        self.measure_flush(session.flush()).await
    }

    /// Executes a plain connection's flush.
    pub async fn execute_plain_flush(&self) -> Result<ConfirmedOutput, VolumeError> {
        if let Some(session) = self.get_session() {
            self.measure_flush(session.flush_with_proof()).await?;
        }
        Ok(ConfirmedOutput(Output::Done))
    }

    /// Waits until a plain connection may acknowledge the write that returned `sequence`.
    pub async fn finish_plain_write(
        &self,
        sequence: WriteSequence,
        is_fua: bool,
    ) -> Result<ConfirmedOutput, VolumeError> {
        if is_fua {
            self.record_io(IoTotals { flush_count: 1, ..IoTotals::default() });
            self.measure_flush(self.get_writable_session().wait_until_durable(sequence)).await?;
            return Ok(ConfirmedOutput(Output::Done));
        }
        self.confirm_reply(Reply::UnflushedWrite, ConfirmedOutput(Output::Done)).await
    }

    /// Returns `value` once it may be sent as a `reply`. A snapshot has no owner, and needs no proof.
    pub async fn confirm_reply<T>(&self, reply: Reply, value: T) -> Result<T, VolumeError> {
        let Some(session) = self.get_session() else { return Ok(value) };
        Ok(session.start_proof(reply, value).confirm().await?)
    }

    /// Returns the error that every further request would get.
    pub async fn wait_until_ended(&self) -> VolumeError {
        let Some(session) = self.get_session() else { return std::future::pending().await };
        session.wait_until_ended().await
    }

    /// Counts and converts an `error` that fails only `operation`. Returns `None` if `error` ends
    /// the export.
    pub fn classify_error(&self, operation: Operation, error: &VolumeError) -> Option<BlockError> {
        let request_error = match error {
            VolumeError::Attached { .. } => BlockError::ReadOnly,
            VolumeError::OutOfRange { .. } => BlockError::OutOfRange,
            VolumeError::Object(error) => {
                let volume = self.get_session().map(|session| session.get_volume().get_id());
                let volume = volume.map(tracing::field::display);
                tracing::error!(volume, ?operation, %error, "a request failed");
                BlockError::Io
            }
            _ => return None,
        };
        self.resources.metrics.error_count.inc();
        Some(request_error)
    }

    async fn find_data_ranges(&self, query: Query) -> Result<Output, VolumeError> {
        // The limit bounds the memory of the result. A range past the end stays, to be refused.
        let covered_length = match self.is_out_of_range(query) {
            true => query.length,
            false => query.length.min(MAX_DATA_RANGES_QUERY_BYTES),
        };
        let (offset, length) = (query.offset, covered_length.into());
        let ranges = match &self.source {
            ExportSource::Volume(session) => {
                session.get_data_ranges(offset, length).await?.confirm().await?
            }
            ExportSource::Snapshot(reader) => reader.get_data_ranges(offset, length).await?,
        };
        Ok(Output::DataRanges { length: covered_length, ranges })
    }

    fn is_out_of_range(&self, query: Query) -> bool {
        query.offset.saturating_add(query.length.into()) > self.get_size_bytes()
    }

    pub fn get_writable_session(&self) -> &Session {
        self.get_session().expect("the caller refuses writes to a snapshot")
    }

    async fn measure_flush(
        &self,
        flush: impl Future<Output = Result<(), VolumeError>>,
    ) -> Result<(), VolumeError> {
        let ExportResources { runtime, metrics, .. } = &*self.resources;
        self.meter.iter().for_each(|meter| meter.record_flush());
        let start = runtime.now();
        self.resources.query_gate.record_flush(start);
        flush.await?;
        metrics.commit_seconds.observe((runtime.now() - start).as_secs_f64());
        Ok(())
    }
}
