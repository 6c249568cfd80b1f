//! Automatic maintenance.
//!
//! A volume's owner maintains it. Each ownerless volume is assigned to one member by rendezvous
//! hashing. The assignment only spreads the work: two servers may safely maintain one volume.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use futures::{StreamExt, stream};
use snapdisk_api::ApiError;
use snapdisk_engine::error::ObjectError;
use snapdisk_engine::log::takeover::collect_log;
use snapdisk_engine::maintenance::{Pacer, Target};
use snapdisk_engine::records::read_record;
use snapdisk_engine::volume::Volume;
use snapdisk_format::catalog::{IndexEntry, SHARD_COUNT, VOLUMES_PREFIX, get_index_prefix};
use snapdisk_format::keys::{LOGS_PREFIX, get_manifest_key};
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::{VolumeId, WriteSequence};
use snapdisk_runtime::{Instant, Watch};
use snapdisk_store::ListedObject;

use super::sweep::{find_logs, find_volumes};
use crate::Server;

const MAX_CONCURRENT_OWNED_COLLECTIONS: usize = 2;
const MAX_CONCURRENT_OWNED_SCHEDULES: usize = 4;

struct Background {
    server: Server,
    scan_pacer: Pacer,
    collection_pacer: Pacer,
    /// It holds each volume of this server's share at most once.
    backlog: Watch<Backlog>,
}

#[derive(Default)]
struct Backlog {
    queue: VecDeque<Target>,
    queued: BTreeSet<VolumeId>,
    /// The last collection of each volume: its time and, if it succeeded, the manifest's version.
    collected: BTreeMap<VolumeId, (Instant, Option<u64>)>,
}

/// What the previous scan saw of an owned volume.
struct OwnedVolume {
    covered_sequence: WriteSequence,
    next_collection: Instant,
}

impl Server {
    pub(crate) async fn run_maintenance(self) {
        let requests_per_second = self.config.maintenance.idle_requests_per_second / 2.0;
        let background = Background {
            scan_pacer: Pacer::new(self.runtime.clone(), requests_per_second),
            collection_pacer: Pacer::new(self.runtime.clone(), requests_per_second),
            backlog: Watch::default(),
            server: self,
        };
        tokio::join!(biased;
            background.scan_ownerless_volumes(),
            background.collect_owned_volumes(),
            background.run_owned_schedules(),
            background.collect_backlog(),
        );
    }
}

impl Background {
    async fn scan_ownerless_volumes(&self) {
        let runtime = &self.server.runtime;
        // Each server starts its sweeps elsewhere.
        let mut cursors = [VOLUMES_PREFIX, LOGS_PREFIX]
            .map(|prefix| Some(format!("{prefix}{}", VolumeId(runtime.random_u64()))));
        loop {
            runtime.sleep(self.server.config.maintenance.scan_interval).await;
            let scan = async { self.sweep_pages(&self.scan_index().await?, &mut cursors).await };
            if let Err(error) = scan.await {
                tracing::warn!(%error, "the maintenance scan failed");
            }
        }
    }

    /// Visits this server's share of the index, and returns all indexed volumes.
    async fn scan_index(&self) -> Result<BTreeSet<VolumeId>, ObjectError> {
        let mut indexed = BTreeSet::new();
        for shard in 0..SHARD_COUNT {
            let mut cursor = None;
            loop {
                let objects = self.list_next_page(&get_index_prefix(shard), &mut cursor).await?;
                for entry in objects.iter().filter_map(|object| IndexEntry::parse_key(&object.key))
                {
                    indexed.insert(entry.volume);
                    if self.is_assigned(entry.volume)
                        && let Err(error) = self.visit_volume(&entry).await
                    {
                        tracing::warn!(volume = entry.name, %error, "cannot maintain a volume");
                    }
                }
                if cursor.is_none() {
                    break;
                }
            }
        }
        self.backlog.lock().collected.retain(|volume, _| indexed.contains(volume));
        Ok(indexed)
    }

    fn is_assigned(&self, volume: VolumeId) -> bool {
        let members = self.server.get_members();
        // Both identifiers are random, so one multiplication mixes them well enough.
        let compute_weight = |log: u64| (volume.0 ^ log).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let assignee = members.iter().max_by_key(|member| compute_weight(member.log.0));
        assignee.is_none_or(|member| self.server.is_self(member))
    }

    async fn visit_volume(&self, entry: &IndexEntry) -> Result<(), ApiError> {
        self.scan_pacer.wait_for_turn(1).await;
        let key = get_manifest_key(entry.volume);
        let manifest = match read_record::<Manifest>(&self.server.store, &key).await {
            // The collector reports it or, if the volume is deleted, replaces it.
            Err(ObjectError::Corrupt { .. }) => None,
            result => result?,
        };
        match manifest {
            None => self.enqueue_target(Target::new(entry.volume, Some(entry.name.clone())), true),
            Some(manifest) if manifest.owner.is_some() => {
                self.server.replace_departed_owner(&manifest).await;
            }
            Some(manifest) => {
                self.enqueue_if_due(&manifest);
                if self.server.plan_schedule(&manifest).is_some() {
                    self.scan_pacer.wait_for_turn(1).await;
                    self.server.run_schedule(manifest).await?;
                }
            }
        }
        Ok(())
    }

    /// Continues the sweeps of all volumes' and all logs' objects, by one page each.
    async fn sweep_pages(
        &self,
        indexed: &BTreeSet<VolumeId>,
        [volume_cursor, log_cursor]: &mut [Option<String>; 2],
    ) -> Result<(), ObjectError> {
        let volumes = find_volumes(&self.list_next_page(VOLUMES_PREFIX, volume_cursor).await?);
        for &volume in volumes.difference(indexed) {
            self.enqueue_target(Target::new(volume, None), false);
        }
        for log in find_logs(&self.list_next_page(LOGS_PREFIX, log_cursor).await?) {
            // The logs of members are reclaimed by their monitors.
            if !self.server.get_members().iter().any(|member| member.log == log) {
                self.scan_pacer.wait_for_turn(4).await;
                if let Err(error) = collect_log(&self.server.runtime, &self.server.store, log).await
                {
                    tracing::warn!(%log, %error, "cannot collect a log");
                }
            }
        }
        Ok(())
    }

    /// Sets `cursor` to `None` after the last page.
    async fn list_next_page(
        &self,
        prefix: &str,
        cursor: &mut Option<String>,
    ) -> Result<Vec<ListedObject>, ObjectError> {
        loop {
            self.scan_pacer.wait_for_turn(1).await;
            let page = self.server.store.list_page(prefix, cursor.as_deref()).await?;
            if !page.is_truncated || !page.objects.is_empty() {
                *cursor =
                    page.objects.last().filter(|_| page.is_truncated).map(|last| last.key.clone());
                return Ok(page.objects);
            }
        }
    }

    async fn collect_owned_volumes(&self) {
        let server = &self.server;
        let config = &server.config.maintenance;
        let mut known = BTreeMap::new();
        loop {
            server.runtime.sleep(config.owned_scan_interval).await;
            let now = server.runtime.now();
            let mut previous = std::mem::take(&mut known);
            let mut written = Vec::new();
            for volume in server.get_engine().await.list_volumes() {
                let manifest = volume.get_manifest();
                let mut state = previous.remove(&manifest.id).unwrap_or_else(|| OwnedVolume {
                    covered_sequence: manifest.covered_sequence,
                    next_collection: now
                        + config.min_collection_interval / 2
                        + server.runtime.random_duration(config.min_collection_interval),
                });
                // The idle rate would not keep up with the garbage of a volume that is written to.
                if now >= state.next_collection {
                    let is_written = state.covered_sequence != manifest.covered_sequence;
                    state.covered_sequence = manifest.covered_sequence;
                    state.next_collection = now + config.min_collection_interval;
                    if is_written {
                        written.push(Target::new(manifest.id, Some(manifest.name.clone())));
                    } else {
                        self.enqueue_if_due(&manifest);
                    }
                }
                known.insert(manifest.id, state);
            }
            let collect = |target| async move {
                self.collect_volume(&target, &server.maintenance.job_pacer).await;
            };
            stream::iter(written)
                .for_each_concurrent(MAX_CONCURRENT_OWNED_COLLECTIONS, collect)
                .await;
        }
    }

    /// Apart from the collections, since a compaction may take many snapshot intervals.
    async fn run_owned_schedules(&self) {
        let server = &self.server;
        let run_schedule = |volume: Volume| async move {
            let manifest = volume.get_manifest();
            if server.plan_schedule(&manifest).is_some()
                && let Err(error) = server.run_schedule((*manifest).clone()).await
                && !error.is_retryable()
            {
                tracing::warn!(volume = manifest.name, %error, "cannot take a scheduled snapshot");
            }
        };
        loop {
            server.runtime.sleep(server.config.maintenance.owned_scan_interval).await;
            let volumes = stream::iter(server.get_engine().await.list_volumes());
            volumes.for_each_concurrent(MAX_CONCURRENT_OWNED_SCHEDULES, run_schedule).await;
        }
    }

    fn enqueue_if_due(&self, manifest: &Manifest) {
        let config = &self.server.config.maintenance;
        let last_collection = self.backlog.lock().collected.get(&manifest.id).copied();
        let is_due = last_collection.is_none_or(|(time, version)| {
            let is_changed = version != Some(manifest.version);
            let interval = if is_changed {
                config.min_collection_interval
            } else {
                config.max_collection_interval
            };
            self.server.runtime.now() - time >= interval
        });
        if is_due {
            let target = Target::new(manifest.id, Some(manifest.name.clone()));
            self.enqueue_target(target, manifest.state == VolumeState::Tombstone);
        }
    }

    fn enqueue_target(&self, target: Target, is_urgent: bool) {
        self.backlog.update(|backlog| match backlog.queued.insert(target.volume) {
            true if is_urgent => backlog.queue.push_front(target),
            true => backlog.queue.push_back(target),
            false => {}
        });
    }

    async fn collect_backlog(&self) {
        loop {
            let target = self.backlog.wait_for(|backlog| backlog.queue.pop_front()).await;
            self.collect_volume(&target, &self.collection_pacer).await;
            self.backlog.lock().queued.remove(&target.volume);
        }
    }

    async fn collect_volume(&self, target: &Target, pacer: &Pacer) {
        pacer.wait_for_turn(1).await;
        let maintainer = &self.server.maintenance.maintainer;
        let collection = maintainer.collect_family(&self.server, target.clone());
        let version = match collection.await {
            Ok(collection) => {
                self.server.runtime.count_event("background_collection_completed");
                pacer.add_cost(collection.request_count);
                collection.version
            }
            Err(error) => {
                self.server.runtime.count_event("background_collection_failed");
                tracing::warn!(volume = %target.volume, %error, "cannot collect a volume");
                None
            }
        };
        self.backlog.lock().collected.insert(target.volume, (self.server.runtime.now(), version));
    }
}
