//! The replicas of one server. They share one file, so that one write and one fsync serve them all.

mod allocator;
mod layout;
mod reads;
mod replica;
mod scan;
mod state;

use std::collections::BTreeSet;
use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use snapdisk_format::{LogId, RecordNumber, ReplicaId};
use snapdisk_runtime::{DurableFile, Instant, Runtime, Stage, Watch};

use self::allocator::Allocator;
use self::layout::MAX_REPLICA_COUNT;
pub use self::layout::ReplicaDescriptor;
use self::replica::Replica;
use self::state::DiskState;
use crate::interface::{
    ReplicaCondition, ReplicaError, ReplicaStatistics, StreamEvent, StreamObserver,
};
use crate::wire::SealSummary;

/// With the window of a stream, this bounds the memory of queued records.
const MAX_ACTIVE_REPLICA_COUNT: usize = 32;

/// After a failed write, the disk takes no new replica for this long.
const FAILURE_BACKOFF: Duration = Duration::from_secs(5);

/// A seal lasts while its reads make progress, so only this ends one on a disk that hangs.
const DISK_TIMEOUT: Duration = Duration::from_secs(120);

pub struct ReplicaDisk {
    runtime: Runtime,
    file: Arc<dyn DurableFile>,
    bucket_id: u64,
    state: Watch<DiskState>,
}

impl ReplicaDisk {
    pub fn new(runtime: Runtime, file: Arc<dyn DurableFile>, bucket_id: u64) -> Arc<Self> {
        Arc::new(Self { runtime, file, bucket_id, state: Watch::default() })
    }

    /// Scans the file, and then writes one group commit at a time.
    pub async fn run_writer(self: Arc<Self>) {
        let report_error = |error: &io::Error| {
            self.report_read_failure(error);
            self.state.update(|state| state.scan_error = Some(error.to_string()));
        };
        let (catalog, replicas) = scan::scan_file(&self.runtime, &*self.file, &report_error).await;
        for replica in replicas.values() {
            if replica.condition == ReplicaCondition::Damaged {
                self.report_damage(replica.descriptor.id, replica.get_allocated_end());
            }
        }
        let scanned = DiskState::new(self.file.get_capacity_bytes(), &catalog, replicas);
        self.state.update(|state| *state = scanned);
        self.file.spawn_writer(&self.runtime, Box::pin(self.clone().write_commits())).await;
    }

    async fn write_commits(self: Arc<Self>) {
        loop {
            let (commit, writes) =
                self.state.wait_for(|state| state.start_commit(&self.runtime)).await;
            let sync = self.file.write_and_sync(writes);
            let notifications = match self.runtime.measure_stage(Stage::ReplicaSync, sync).await {
                Ok(()) => self.state.update(|state| state.finish_commit(commit)),
                Err(error) => {
                    tracing::error!(%error, "cannot write to the replica file");
                    self.runtime.record_event(&crate::events::REPLICA_WRITE_FAILED);
                    self.state.update(|state| state.fail_commit(self.runtime.now()))
                }
            };
            notifications.into_iter().for_each(|(observer, event)| observer(event));
        }
    }

    fn report_damage(&self, id: ReplicaId, number: RecordNumber) {
        tracing::error!("{}", ReplicaError::UnreadableRecord { id, number });
        self.runtime.record_event(&crate::events::REPLICA_DAMAGED);
    }

    fn report_read_failure(&self, error: &impl Display) {
        tracing::error!(%error, "cannot read the replica file");
        self.runtime.record_event(&crate::events::REPLICA_READ_FAILED);
    }

    /// Fails from the scan's first error until its end.
    async fn wait_for_scan(&self) -> Result<(), ReplicaError> {
        let get_result = |state: &mut DiskState| match &state.scan_error {
            Some(cause) => Some(Err(ReplicaError::ScanFailed(cause.clone()))),
            None => state.is_scanned.then_some(Ok(())),
        };
        self.state.wait_for(get_result).await
    }

    fn check_creation(&self, state: &DiskState) -> Result<(), ReplicaError> {
        if state.last_failure_time.is_some_and(|time| self.runtime.now() < time + FAILURE_BACKOFF) {
            Err(ReplicaError::WriteFailed)
        } else if state.replicas.len() >= MAX_REPLICA_COUNT {
            Err(ReplicaError::TooManyReplicas(MAX_REPLICA_COUNT))
        } else if count_active_replicas(state) >= MAX_ACTIVE_REPLICA_COUNT {
            Err(ReplicaError::TooManyReplicas(MAX_ACTIVE_REPLICA_COUNT))
        } else {
            Ok(())
        }
    }

    /// Returns once the new replica is durable.
    pub async fn create_replica(
        self: &Arc<Self>,
        log: LogId,
        set_version: u64,
        observer: StreamObserver,
    ) -> Result<ReplicaWriter, ReplicaError> {
        self.state.wait_until(|state| state.is_scanned).await;
        let (id, start) = (ReplicaId(self.runtime.random_u64()), RecordNumber(0));
        let descriptor = ReplicaDescriptor {
            id,
            log,
            set_version,
            bucket_id: Some(self.bucket_id),
            trim_point: start,
            durable_end: start,
        };
        self.state.update(|state| {
            self.check_creation(state)?;
            state.replicas.insert(id, Replica::new(descriptor, observer));
            state.is_catalog_outdated = true;
            Ok::<_, ReplicaError>(())
        })?;
        // No log state can name the replica before its id is returned.
        let mut writer = ReplicaWriter { disk: self.clone(), id, is_discarded_on_drop: true };
        let get_result = |state: &mut DiskState| match state.replicas.get(&id) {
            Some(replica) if replica.is_active => replica.is_listed.then_some(Ok(())),
            _ => Some(Err(ReplicaError::WriteFailed)),
        };
        self.state.wait_for(get_result).await?;
        writer.is_discarded_on_drop = false;
        Ok(writer)
    }

    /// Ends the previous stream. Only the creating process has an active replica, and a seal stops
    /// it for good.
    pub fn resume_replica(
        self: &Arc<Self>,
        id: ReplicaId,
        observer: StreamObserver,
    ) -> Result<ReplicaWriter, ReplicaError> {
        let resumed = self.update_replica(id, |replica, _| {
            replica.is_active.then(|| {
                replica.writer_count += 1;
                replica.observer.replace(observer)
            })
        });
        if let Some(previous_observer) = resumed.flatten().ok_or(ReplicaError::Stopped(id))? {
            previous_observer(StreamEvent::Failed);
        }
        Ok(ReplicaWriter { disk: self.clone(), id, is_discarded_on_drop: false })
    }

    fn update_replica<T>(
        &self,
        id: ReplicaId,
        change: impl FnOnce(&mut Replica, &mut Allocator) -> T,
    ) -> Option<T> {
        self.state.update(|state| Some(change(state.replicas.get_mut(&id)?, &mut state.allocator)))
    }

    /// Stops the replica and verifies its records. Also returns the time of its last grant.
    pub async fn seal_replica(
        self: &Arc<Self>,
        id: ReplicaId,
    ) -> Result<Option<(SealSummary, Option<Instant>)>, ReplicaError> {
        self.wait_for_scan().await?;
        let stopped = self.update_replica(id, |replica, allocator| {
            replica.stop_appends(allocator);
            let (first, end) = (replica.descriptor.trim_point, replica.get_allocated_end());
            let summary = SealSummary {
                condition: replica.condition,
                first,
                end,
                remaining_grant: Default::default(),
            };
            (summary, replica.last_grant_time, replica.observer.clone())
        });
        let Some((mut summary, last_grant_time, observer)) = stopped else { return Ok(None) };
        if let Some(observer) = observer {
            observer(StreamEvent::Sealed);
        }
        let mut records = self.read_records(id, summary.first..summary.end);
        while let Some(result) = records.next().await {
            match result {
                Ok(_) => {}
                // A replica that was discarded meanwhile is unknown, not damaged.
                Err(_) if !self.state.lock().replicas.contains_key(&id) => return Ok(None),
                Err(ReplicaError::UnreadableRecord { number, .. }) => {
                    self.report_damage(id, number);
                    (summary.condition, summary.end) = (ReplicaCondition::Damaged, number);
                    break;
                }
                // The record may be intact, and a shorter copy would then be selected instead.
                Err(error) => {
                    self.report_read_failure(&error);
                    return Err(error);
                }
            }
        }
        Ok(Some((summary, last_grant_time)))
    }

    pub fn list_active_replicas(&self) -> Vec<ReplicaDescriptor> {
        let state = self.state.lock();
        let replicas = state.replicas.values().filter(|replica| replica.is_active);
        replicas.map(|replica| replica.descriptor).collect()
    }

    /// Ends the replica's acknowledgements and grants, and keeps its records.
    pub fn stop_replica(&self, id: ReplicaId) {
        self.update_replica(id, Replica::stop_appends);
    }

    pub fn list_replicas_without_stream(&self) -> Vec<ReplicaDescriptor> {
        let state = self.state.lock();
        let replicas = state.replicas.values().filter(|replica| !replica.is_streaming());
        replicas.map(|replica| replica.descriptor).collect()
    }

    pub fn discard_replica(&self, id: ReplicaId) {
        // The observer may own a stream, so it is dropped without the lock.
        let _replica = self.state.update(|state| {
            let mut replica = state.replicas.remove(&id)?;
            state.allocator.release_records(replica.records.drain(..));
            state.is_catalog_outdated = true;
            Some(replica)
        });
    }

    pub fn list_active_logs(&self) -> BTreeSet<LogId> {
        let state = self.state.lock();
        let replicas = state.replicas.values().filter(|replica| replica.is_streaming());
        replicas.map(|replica| replica.descriptor.log).collect()
    }

    /// Reports whether replicas are in use while half of the file or of its catalog is occupied.
    pub fn is_space_needed(&self) -> bool {
        let state = self.state.lock();
        count_active_replicas(&state) > 0
            && (state.allocator.get_used_bytes() > self.file.get_capacity_bytes() / 2
                || state.replicas.len() > MAX_REPLICA_COUNT / 2)
    }

    pub fn get_statistics(&self) -> ReplicaStatistics {
        let state = self.state.lock();
        ReplicaStatistics {
            capacity_bytes: self.file.get_capacity_bytes(),
            used_bytes: state.allocator.get_used_bytes(),
            replica_count: state.replicas.len(),
            is_scanning: !state.is_scanned,
            can_create: self.check_creation(&state).is_ok(),
        }
    }
}

async fn run_with_disk_timeout<T>(
    runtime: &Runtime,
    request: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let result = runtime.timeout(DISK_TIMEOUT, request).await;
    result.map_err(|timeout| io::Error::new(io::ErrorKind::TimedOut, timeout))?
}

fn count_active_replicas(state: &DiskState) -> usize {
    state.replicas.values().filter(|replica| replica.is_streaming()).count()
}

/// The handle through which the owner's stream changes a replica.
pub struct ReplicaWriter {
    disk: Arc<ReplicaDisk>,
    pub id: ReplicaId,
    is_discarded_on_drop: bool,
}

impl ReplicaWriter {
    /// Returns `None`, and changes nothing, if the replica has stopped.
    fn update_active<T>(
        &self,
        change: impl FnOnce(&mut Replica, &mut Allocator) -> T,
    ) -> Option<T> {
        self.disk.update_replica(self.id, |replica, allocator| {
            replica.is_active.then(|| change(replica, allocator))
        })?
    }

    /// Fails at a gap, or if `window_bytes` are queued already. An earlier record is ignored.
    pub fn append_record(
        &self,
        number: RecordNumber,
        record: Bytes,
        window_bytes: usize,
    ) -> Result<(), ReplicaError> {
        let result = self.update_active(|replica, _| {
            let expected = replica.get_next_number();
            if number < expected {
                Ok(())
            } else if number != expected || number.0 == u64::MAX {
                Err(format!("received record {number}, expected record {expected}"))
            } else if replica.get_queued_bytes() >= window_bytes {
                Err(format!("record {number} exceeds the window of {window_bytes} bytes"))
            } else {
                replica.queue_record(record);
                Ok(())
            }
        });
        result.unwrap_or(Ok(())).map_err(ReplicaError::Protocol)
    }

    pub fn trim_records(&self, trim_point: RecordNumber) {
        self.update_active(|replica, allocator| replica.trim_records(trim_point, allocator));
    }

    pub fn get_durable_end(&self) -> Option<RecordNumber> {
        self.update_active(|replica, _| replica.descriptor.durable_end)
    }

    /// Delays the responses to seals. Returns false if the replica has stopped.
    pub fn record_grant(&self) -> bool {
        let now = self.disk.runtime.now();
        // An update of the state would wake the fsync thread, which has no work for a grant.
        let mut state = self.disk.state.lock();
        let replica = state.replicas.get_mut(&self.id).filter(|replica| replica.is_active);
        replica.map(|replica| replica.last_grant_time = Some(now)).is_some()
    }

    pub async fn read_record(&self, number: RecordNumber) -> Result<Bytes, ReplicaError> {
        self.disk.read_record(self.id, number).await
    }

    pub fn discard_replica(&self) {
        self.disk.discard_replica(self.id);
    }
}

impl Drop for ReplicaWriter {
    fn drop(&mut self) {
        self.disk.update_replica(self.id, |replica, _| replica.writer_count -= 1);
        if self.is_discarded_on_drop {
            self.discard_replica();
        }
    }
}
