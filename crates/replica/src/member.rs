//! A server as a member of replica sets: its end of the calls, and the discarding of replicas.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde::Serialize;
use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{LogId, RecordNumber, ReplicaId, keys};
use snapdisk_nbd::ServerHandshake;
use snapdisk_nbd::option::ReplyType;
use snapdisk_protocol::encode_message;
use snapdisk_records::{ObjectError, read_record};
use snapdisk_runtime::{
    InlinePoller, Instant, Runtime, TimeoutError, Watch, add_max_clock_drift, run_with_inline_wakes,
};
use snapdisk_store::Store;

use crate::disk::{ReplicaDescriptor, ReplicaDisk, ReplicaWriter};
use crate::interface::{
    GRANT_DURATION, ReplicaCondition, ReplicaError, StreamEvent, StreamObserver,
};
use crate::sealed::SealedReplica;
use crate::wire::{
    HEARTBEAT_INTERVAL, Message, MessageReader, MessageWriter, ReplicaCall, STREAM_IDLE_TIMEOUT,
    SealResult, WINDOW_BYTES, split_connection,
};

/// A third of the time for which a takeover waits after it has rebuilt a log state.
const REBUILD_CHECK_INTERVAL: Duration = Duration::from_secs(20);

const MIN_DISCARD_INTERVAL: Duration = Duration::from_secs(1);
const MAX_DISCARD_INTERVAL: Duration = Duration::from_secs(30);
const LOG_LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);

/// A taker reads the records only after it has all responses, and as fast as it uploads them.
const SEALED_RECORD_SEND_TIMEOUT: Duration = Duration::from_secs(120);

/// Just below [`STREAM_IDLE_TIMEOUT`], after which a taker closes the stream.
const RECORD_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(8);

pub struct Member {
    pub runtime: Runtime,
    pub name: String,
    pub address: String,
    pub disk: Option<Arc<ReplicaDisk>>,
    pub start_time: Instant,
    pub is_draining: AtomicBool,
}

/// What a stream has yet to send to its owner.
#[derive(Default)]
struct Responses {
    durable_end: Option<RecordNumber>,
    granted_heartbeat: Option<Instant>,
    is_stopped: bool,
    has_recent_heartbeat: bool,
}

impl Member {
    fn get_disk(&self) -> Result<&Arc<ReplicaDisk>, ReplicaError> {
        self.disk.as_ref().ok_or(ReplicaError::NoDirectory)
    }

    pub async fn create_replica(
        &self,
        log: LogId,
        set_version: u64,
        observer: StreamObserver,
    ) -> Result<ReplicaWriter, ReplicaError> {
        if self.is_draining.load(Ordering::Relaxed) {
            return Err(ReplicaError::Draining);
        }
        self.get_disk()?.create_replica(log, set_version, observer).await
    }

    pub async fn seal_replica(
        &self,
        member: &Incarnation,
        id: ReplicaId,
    ) -> Result<Option<SealedReplica>, ReplicaError> {
        let disk = self.get_disk()?;
        let (summary, last_grant_time) = disk.seal_replica(id).await?.unzip();
        // Any server may return a copy, but only the member can tell that its disk has none.
        if summary.is_none() && (member.name != self.name || member.address != self.address) {
            let (name, address) = (self.name.clone(), self.address.clone());
            return Err(ReplicaError::WrongMember { id, name, address });
        }
        // The previous process may have sent a grant just before this one started.
        let grant_time = last_grant_time.flatten().unwrap_or(self.start_time);
        let grant_expiry = grant_time + add_max_clock_drift(GRANT_DURATION);
        if summary.is_none_or(|summary| summary.condition != ReplicaCondition::Complete) {
            self.runtime.sleep_until(grant_expiry).await;
        }
        Ok(summary.map(|mut summary| {
            summary.remaining_grant = grant_expiry - self.runtime.now();
            SealedReplica::new(summary, disk.read_records(id, summary.first..summary.end))
        }))
    }

    pub async fn serve_call(
        &self,
        handshake: ServerHandshake,
        call: ReplicaCall,
    ) -> Result<(), ReplicaError> {
        match call {
            ReplicaCall::Create { log, set_version } => {
                let create = |observer| self.create_replica(log, set_version, observer);
                run_with_inline_wakes(self.serve_stream(handshake, create)).await
            }
            ReplicaCall::Resume { id } => {
                let resume =
                    |observer| async move { self.get_disk()?.resume_replica(id, observer) };
                run_with_inline_wakes(self.serve_stream(handshake, resume)).await
            }
            ReplicaCall::Seal { member, id } => self.serve_seal(handshake, &member, id).await,
        }
    }

    async fn serve_stream<F: Future<Output = Result<ReplicaWriter, ReplicaError>>>(
        &self,
        mut handshake: ServerHandshake,
        open_replica: impl FnOnce(StreamObserver) -> F,
    ) -> Result<(), ReplicaError> {
        let responses = Arc::new(Watch::<Responses>::default());
        let sender = Arc::<InlinePoller>::default();
        let (observed_responses, observer_sender) = (responses.clone(), sender.clone());
        let observer = Arc::new(move |event| {
            let record_event = |responses: &mut Responses| match event {
                StreamEvent::Durable(end) => responses.durable_end = Some(end),
                StreamEvent::Failed | StreamEvent::Sealed => responses.is_stopped = true,
                StreamEvent::Granted(_) => {}
            };
            observer_sender.poll_after(|| observed_responses.update(record_event));
        });
        let result = open_replica(observer).await;
        send_response(&mut handshake, result.as_ref().map(|replica| replica.id)).await?;
        let replica = result?;
        // The previous connection may have lost this acknowledgement.
        let durable_end = replica.get_durable_end().filter(|end| end.0 > 0);
        responses
            .update(|responses| responses.durable_end = responses.durable_end.max(durable_end));
        let (reader, writer) = split_connection(handshake.into_connection());
        let wait_until_idle = async {
            self.runtime.sleep(STREAM_IDLE_TIMEOUT).await;
            while std::mem::take(&mut responses.lock().has_recent_heartbeat) {
                self.runtime.sleep(STREAM_IDLE_TIMEOUT).await;
            }
        };
        let send = send_acknowledgements(self.runtime.clone(), writer, responses.clone());
        tokio::select! {
            biased;
            result = sender.run_future(send) => result,
            result = receive_records(reader, &replica, &responses) => result,
            () = wait_until_idle => Err(TimeoutError(STREAM_IDLE_TIMEOUT).into()),
        }
    }

    async fn serve_seal(
        &self,
        mut handshake: ServerHandshake,
        member: &Incarnation,
        id: ReplicaId,
    ) -> Result<(), ReplicaError> {
        send_response(&mut handshake, Ok(())).await?;
        let (_reader, mut writer) = split_connection(handshake.into_connection());
        // Heartbeats let the taker tell a long verification from a paused or unreachable member.
        let seal = self.seal_replica(member, id);
        let result = self.run_with_heartbeats(&mut writer, HEARTBEAT_INTERVAL, seal).await?;
        let response: SealResult = match &result {
            Ok(replica) => Ok(replica.as_ref().map(SealedReplica::get_summary)),
            Err(error) => Err(error.to_string()),
        };
        writer.send_messages(&[Message::SealResult(encode_message(&response).into())]).await?;
        let Some(mut replica) = result? else { return Ok(()) };
        let mut number = replica.first;
        loop {
            let read = replica.read_next_record();
            let read = self.run_with_heartbeats(&mut writer, RECORD_HEARTBEAT_INTERVAL, read);
            let Some(record) = read.await?? else { return Ok(()) };
            let messages = [Message::Record(number, record)];
            self.runtime
                .timeout(SEALED_RECORD_SEND_TIMEOUT, writer.send_messages(&messages))
                .await??;
            number.0 += 1;
        }
    }

    async fn run_with_heartbeats<T>(
        &self,
        writer: &mut MessageWriter,
        interval: Duration,
        operation: impl Future<Output = T>,
    ) -> Result<T, ReplicaError> {
        let mut operation = pin!(operation);
        loop {
            match self.runtime.timeout(interval, &mut operation).await {
                Ok(output) => return Ok(output),
                Err(_) => writer.send_messages(&[Message::Heartbeat(self.runtime.now())]).await?,
            }
        }
    }
}

async fn send_response(
    handshake: &mut ServerHandshake,
    result: Result<impl Serialize, &ReplicaError>,
) -> Result<(), ReplicaError> {
    let response = encode_message(&result.map_err(ToString::to_string));
    Ok(handshake.send_reply(ReplyType::ACK, &response).await?)
}

async fn receive_records(
    mut reader: MessageReader,
    replica: &ReplicaWriter,
    responses: &Watch<Responses>,
) -> Result<(), ReplicaError> {
    loop {
        match reader.read_message().await? {
            Message::Record(number, record) => {
                replica.append_record(number, record, WINDOW_BYTES)?
            }
            Message::Trim(trim_point) => replica.trim_records(trim_point),
            Message::Heartbeat(send_time) => {
                if !replica.record_grant() {
                    return Ok(());
                }
                responses.update(|responses| {
                    responses.granted_heartbeat = Some(send_time);
                    responses.has_recent_heartbeat = true;
                });
            }
            Message::Abandon => {
                replica.discard_replica();
                return Ok(());
            }
            message => return Err(message.create_unexpected_error()),
        }
    }
}

async fn send_acknowledgements(
    runtime: Runtime,
    mut writer: MessageWriter,
    responses: Arc<Watch<Responses>>,
) -> Result<(), ReplicaError> {
    let take_messages = |responses: &mut Responses| {
        let durable = responses.durable_end.take().map(Message::Durable);
        let grant = responses.granted_heartbeat.take().map(Message::Grant);
        let messages: Vec<_> = durable.into_iter().chain(grant).collect();
        (responses.is_stopped || !messages.is_empty()).then_some(messages)
    };
    loop {
        let mut messages = responses.wait_for(take_messages).await;
        if messages.is_empty() {
            return Ok(());
        }
        messages.insert(0, Message::Heartbeat(runtime.now()));
        writer.send_messages(&messages).await?;
    }
}

/// A rebuilt log state names no set, so no takeover seals that log's replicas. Their grants would
/// let an owner that cannot reach the store reply indefinitely.
pub async fn stop_replicas_of_rebuilt_logs(runtime: Runtime, store: Store, disk: Arc<ReplicaDisk>) {
    let (runtime, store, disk) = (&runtime, &store, &disk);
    let mut check_time = runtime.now();
    loop {
        runtime.sleep_until(check_time + REBUILD_CHECK_INTERVAL).await;
        check_time = runtime.now();
        let check_replica = |replica: ReplicaDescriptor| async move {
            let key = keys::get_log_state_key(replica.log);
            let read =
                runtime.timeout(REBUILD_CHECK_INTERVAL, read_record::<LogState>(store, &key));
            if matches!(read.await, Ok(Ok(Some(state))) if state.is_rebuilt) {
                disk.stop_replica(replica.id);
            }
        };
        futures::future::join_all(disk.list_active_replicas().into_iter().map(check_replica)).await;
    }
}

/// Reads the log state of each replica without a stream, at growing intervals, until it is obsolete.
pub async fn discard_obsolete_replicas(runtime: Runtime, store: Store, disk: Arc<ReplicaDisk>) {
    // For each such replica, the time of its next check and the interval before that.
    let mut schedule = BTreeMap::<ReplicaId, (Instant, Duration)>::new();
    loop {
        runtime.sleep(MIN_DISCARD_INTERVAL).await;
        let replicas = disk.list_replicas_without_stream();
        schedule.retain(|id, _| replicas.iter().any(|replica| replica.id == *id));
        for replica in replicas {
            let (check_time, interval) = schedule.entry(replica.id).or_default();
            if runtime.now() < *check_time {
                continue;
            }
            let key = keys::get_log_state_key(replica.log);
            let read = runtime.timeout(MAX_DISCARD_INTERVAL, read_record(&store, &key));
            if matches!(read.await, Ok(Ok(Some(state))) if is_obsolete(&replica, &state.value)) {
                runtime.mark_coverage("replica_discarded");
                disk.discard_replica(replica.id);
            } else if disk.is_space_needed() {
                discard_if_log_is_unknown(&runtime, &store, &disk, replica).await;
            }
            *interval = (*interval * 3 / 2).clamp(MIN_DISCARD_INTERVAL, MAX_DISCARD_INTERVAL);
            *check_time = runtime.now() + *interval;
        }
    }
}

/// A restored bucket lacks the logs that followed its backup. The restore may yet be undone, so such
/// a replica is kept until a drain, or until its space is needed. That of another bucket is always kept.
pub async fn discard_if_log_is_unknown(
    runtime: &Runtime,
    store: &Store,
    disk: &ReplicaDisk,
    ReplicaDescriptor { id, log, bucket_id, .. }: ReplicaDescriptor,
) {
    if bucket_id != Some(store.get_bucket_id()) {
        return;
    }
    if let Ok(Ok(true)) = runtime.timeout(LOG_LOOKUP_TIMEOUT, is_log_unknown(store, log)).await {
        tracing::warn!(%log, replica = %id, "discarding a replica of a log that the bucket lacks");
        runtime.mark_coverage("replica_of_unknown_log_discarded");
        disk.discard_replica(id);
    }
}

/// A missing state alone may be damage, after which a takeover needs the replicas.
async fn is_log_unknown(store: &Store, log: LogId) -> Result<bool, ObjectError> {
    let key = keys::get_log_state_key(log.get_incarnation_log());
    let state = read_record::<LogState>(store, &key).await?;
    Ok(state
        .is_none_or(|state| state.phase == LogPhase::Reclaimed && state.replica_set_copy.is_none())
        && store.list_all(&keys::get_log_prefix(log), None).await?.is_empty())
}

/// A state that merely does not name the replica proves nothing: its CAS may still be in flight.
fn is_obsolete(replica: &ReplicaDescriptor, state: &LogState) -> bool {
    match state.phase {
        LogPhase::Reclaimed => true,
        LogPhase::Closed { .. } => !state.is_rebuilt,
        _ => state.replication.as_ref().is_some_and(|next| next.set.version > replica.set_version),
    }
}
