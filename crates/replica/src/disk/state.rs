//! The replicas of one file, and the group commits that make their changes durable.

use std::collections::BTreeMap;

use snapdisk_format::{RecordNumber, ReplicaId};
use snapdisk_runtime::{Instant, Runtime, SectorWrite};

use super::allocator::Allocator;
use super::layout::Catalog;
use super::replica::Replica;
use crate::interface::{StreamEvent, StreamObserver};

/// Bounds the time for which one replica's backlog delays the records of the others.
const MAX_COMMIT_BYTES_PER_REPLICA: usize = 1 << 20;

/// The catalog is rewritten once for this many extents that are released, or added to the file.
const EXTENTS_PER_CATALOG: usize = 16;

#[derive(Default)]
pub struct DiskState {
    pub is_scanned: bool,
    /// The last error of a scan that has yet to finish.
    pub scan_error: Option<String>,
    pub replicas: BTreeMap<ReplicaId, Replica>,
    pub allocator: Allocator,
    /// A replica was created or discarded after the last catalog was encoded.
    pub is_catalog_outdated: bool,
    pub last_failure_time: Option<Instant>,
    is_full: bool,
    /// These two describe the last catalog that is known to be durable.
    catalog_generation: u64,
    catalog_extent_count: u64,
}

/// What is durable once the writes of a group commit are.
pub struct GroupCommit {
    /// Has all replicas if there is a catalog, and otherwise those with new records.
    ends: Vec<(ReplicaId, RecordNumber)>,
    catalog: Option<Catalog>,
    released_extent_count: usize,
}

pub type Notifications = Vec<(StreamObserver, StreamEvent)>;

impl DiskState {
    pub fn new(
        capacity_bytes: u64,
        catalog: &Catalog,
        replicas: BTreeMap<ReplicaId, Replica>,
    ) -> Self {
        let frames = replicas.values().flat_map(|replica| &replica.records).flatten();
        Self {
            is_scanned: true,
            allocator: Allocator::new(capacity_bytes, frames),
            replicas,
            catalog_generation: catalog.generation,
            catalog_extent_count: catalog.extent_count,
            ..Self::default()
        }
    }

    /// Packs the queued records of all replicas into consecutive frames, for one fsync.
    pub fn start_commit(&mut self, runtime: &Runtime) -> Option<(GroupCommit, Vec<SectorWrite>)> {
        let (mut writes, mut write_end) = (Vec::<SectorWrite>::new(), 0);
        let was_full = std::mem::take(&mut self.is_full);
        for replica in self.replicas.values_mut() {
            let mut commit_bytes = 0;
            while replica.has_queued_records() && commit_bytes < MAX_COMMIT_BYTES_PER_REPLICA {
                let length = replica.encode_next_record(&mut self.allocator, |frame, parts| {
                    match writes.last_mut().filter(|_| write_end == frame.offset) {
                        Some(write) => write.parts.extend(parts),
                        None => {
                            writes.push(SectorWrite { offset: frame.offset, parts: parts.into() })
                        }
                    }
                    write_end = frame.offset + frame.length as u64;
                });
                let Some(length) = length else {
                    self.is_full = true;
                    break;
                };
                commit_bytes += length;
            }
        }
        self.allocator.finish_sector();
        if self.is_full && !was_full {
            runtime.record_event(&crate::events::REPLICA_DISK_FULL);
        }
        let catalog = self.is_catalog_due(!writes.is_empty()).then(|| self.create_catalog());
        writes.extend(catalog.as_ref().map(Catalog::encode_slot));
        if catalog.is_some() && self.catalog_generation == 0 {
            // The other slot may hold a higher generation that the scan has read as corrupt.
            writes.push(Catalog::default().encode_slot());
        }
        if writes.is_empty() {
            return None;
        }
        let is_changed = |replica: &&Replica| {
            catalog.is_some() || replica.get_allocated_end() > replica.descriptor.durable_end
        };
        let replicas = self.replicas.values().filter(is_changed);
        let ends = replicas.map(|replica| (replica.descriptor.id, replica.get_allocated_end()));
        let released_extent_count = self.allocator.count_released_extents();
        Some((GroupCommit { ends: ends.collect(), catalog, released_extent_count }, writes))
    }

    fn is_catalog_due(&self, has_records: bool) -> bool {
        let released_count = self.allocator.count_released_extents();
        let has_grown = self.allocator.get_used_extent_end() > self.catalog_extent_count;
        self.is_catalog_outdated
            || (self.is_full && released_count > 0)
            || (has_records && (has_grown || released_count >= EXTENTS_PER_CATALOG))
    }

    fn create_catalog(&mut self) -> Catalog {
        self.is_catalog_outdated = false;
        let used_extent_end = self.allocator.get_used_extent_end().max(1);
        Catalog {
            generation: self.catalog_generation + 1,
            extent_count: used_extent_end.next_multiple_of(EXTENTS_PER_CATALOG as u64),
            replicas: self.replicas.values().map(|replica| replica.descriptor).collect(),
        }
    }

    pub fn finish_commit(&mut self, commit: GroupCommit) -> Notifications {
        if let Some(catalog) = &commit.catalog {
            self.catalog_generation = catalog.generation;
            self.catalog_extent_count = catalog.extent_count;
            self.allocator.free_released_extents(commit.released_extent_count);
        }
        let mut notifications = Vec::new();
        for (id, end) in commit.ends {
            let Some(replica) = self.replicas.get_mut(&id) else { continue };
            replica.is_listed |= commit.catalog.is_some();
            if replica.is_active && end > replica.descriptor.durable_end {
                replica.descriptor.durable_end = end;
                notifications.extend(replica.observer.clone().zip(Some(StreamEvent::Durable(end))));
            }
        }
        notifications
    }

    /// A failed fsync is never retried: every active replica stops instead. It stays complete, since
    /// this process knows the records that it has acknowledged, and a seal verifies each of them.
    pub fn fail_commit(&mut self, now: Instant) -> Notifications {
        self.last_failure_time = Some(now);
        let mut notifications = Vec::new();
        for replica in self.replicas.values_mut().filter(|replica| replica.is_active) {
            replica.stop_appends(&mut self.allocator);
            notifications.extend(replica.observer.clone().zip(Some(StreamEvent::Failed)));
        }
        notifications
    }
}
