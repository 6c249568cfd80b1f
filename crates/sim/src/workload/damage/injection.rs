//! The choice of an object, and its damage.

use std::time::Duration;

use bytes::Bytes;
use snapdisk_format::catalog::{IndexEntry, get_name_key, get_volume_prefix};
use snapdisk_format::envelope::Record;
use snapdisk_format::log::{LogState, SEAL_LENGTH};
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{LogId, ObjectId, keys};
use snapdisk_sim_runtime::DiskImage;
use snapdisk_store::{ListedObject, StoreBackend};

use super::{Damage, Round, Scope, TestVolume};
use crate::cluster::CrashKind;
use crate::workload::{RETRY_DELAY, Workload};

/// Above the longest checkpoint interval.
const OBJECT_TIMEOUT: Duration = Duration::from_secs(35);
const MAX_PAUSE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ObjectKind {
    Manifest,
    NameRecord,
    IndexEntry,
    Page,
    Segment,
    Spill,
    /// An entry and its copy.
    LogEntry,
    /// An entry or its copy, even if nothing proves that entry.
    LogEntryOrCopy,
    Seal,
    LogState,
    MemberEntry,
}

impl ObjectKind {
    const WEIGHTS: [(Self, u64); 11] = [
        (Self::Manifest, 3),
        (Self::NameRecord, 1),
        (Self::IndexEntry, 1),
        (Self::Page, 2),
        (Self::Segment, 2),
        (Self::Spill, 2),
        (Self::LogEntry, 4),
        (Self::LogEntryOrCopy, 2),
        (Self::Seal, 1),
        (Self::LogState, 3),
        (Self::MemberEntry, 1),
    ];

    fn get_event(self) -> &'static str {
        match self {
            Self::Manifest => "fault_damaged_manifest",
            Self::NameRecord => "fault_damaged_name_record",
            Self::IndexEntry => "fault_damaged_index_entry",
            Self::Page => "fault_damaged_page",
            Self::Segment => "fault_damaged_segment",
            Self::Spill => "fault_damaged_spill",
            Self::LogEntry => "fault_damaged_log_entry",
            Self::LogEntryOrCopy => "fault_damaged_log_entry_or_copy",
            Self::Seal => "fault_damaged_seal",
            Self::LogState => "fault_damaged_log_state",
            Self::MemberEntry => "fault_damaged_member_entry",
        }
    }
}

impl Round<'_> {
    /// Damages an object of `volume` or of its owner, and returns when the clients should stop.
    pub(super) async fn inject_damage(&self, volume: &TestVolume) {
        let random = &self.workload.random;
        let kind = random.pick_weighted(&ObjectKind::WEIGHTS).expect("the weights are positive");
        self.sleep_up_to(4).await;
        if kind == ObjectKind::Spill {
            self.damage_object(volume, ObjectKind::Page).await;
        }
        if matches!(kind, ObjectKind::Spill | ObjectKind::Seal) || random.draw_bool(0.3) {
            self.crash_servers(volume);
            self.sleep_up_to(4).await;
        }
        if kind == ObjectKind::LogState && random.draw_bool(0.4) {
            self.damage_object(volume, ObjectKind::LogEntry).await;
        }
        if random.draw_bool(0.3) {
            self.damage_during_takeover(volume, kind).await;
        } else {
            self.damage_object(volume, kind).await;
        }
        for crash_probability in [0.6, 0.2] {
            if random.draw_bool(crash_probability) {
                self.crash_servers(volume);
            }
            self.sleep_up_to(5).await;
        }
        // Long enough to reach a small limit of dirty blocks.
        if self.get_manifest(volume).spill.is_some() && random.draw_bool(0.5) {
            self.sleep_up_to(20).await;
        }
    }

    /// The previous owner is paused meanwhile, and only the store tells it of its replacement.
    async fn damage_during_takeover(&self, volume: &TestVolume, kind: ObjectKind) {
        let Workload { cluster, random, runtime, .. } = self.workload;
        let Some(owner) = cluster.find_owner(&volume.name) else { return };
        let set_isolated = |is_blocked| {
            for node in cluster.nodes.iter().filter(|node| node.name != owner.name) {
                cluster.network.set_route_blocked(&node.name, &owner.name, is_blocked);
            }
        };
        let (epoch, deadline) = (self.get_manifest(volume).epoch, runtime.now() + MAX_PAUSE);
        owner.get_process().pause();
        set_isolated(true);
        while self.get_manifest(volume).epoch == epoch && runtime.now() < deadline {
            runtime.sleep(RETRY_DELAY / 20).await;
        }
        if runtime.timeout(MAX_PAUSE, self.damage_object(volume, kind)).await.is_err() {
            tracing::info!(?kind, "no such object has appeared during the pause");
        }
        owner.get_process().resume();
        // Before the new owner has logged a write, no gap reveals a lost entry.
        if kind == ObjectKind::LogEntry && random.draw_bool(0.7) {
            self.crash_servers(volume);
        }
        self.sleep_up_to(1).await;
        set_isolated(false);
    }

    /// Restarts the owner of `volume`, or all servers, without the caches that hide damage.
    fn crash_servers(&self, volume: &TestVolume) {
        let Workload { cluster, random, .. } = self.workload;
        let owner = cluster.find_owner(&volume.name).filter(|_| random.draw_bool(0.7));
        for node in owner.map_or_else(|| cluster.nodes.clone(), |owner| vec![owner]) {
            tracing::info!(node.name, "a server crashes and loses its disk");
            cluster.crash_server(&node, CrashKind::Kill);
            node.disk.set_image(DiskImage::default());
            drop(cluster.start_server(&node));
        }
    }

    /// Does nothing if no object of `kind` appears.
    async fn damage_object(&self, volume: &TestVolume, kind: ObjectKind) {
        let Workload { cluster, runtime, .. } = self.workload;
        let deadline = runtime.now() + OBJECT_TIMEOUT;
        let damage = loop {
            match self.pick_object(&self.get_manifest(volume), kind).await {
                Some(damage) => break damage,
                None if runtime.now() >= deadline => return,
                None => runtime.sleep(RETRY_DELAY).await,
            }
        };
        let copy_key = keys::get_copy_key(&damage.key);
        if kind == ObjectKind::LogEntry
            && cluster.store.get_memory_store().get(&copy_key, None).await.is_ok()
        {
            self.apply_damage(Damage { key: copy_key, ..damage.clone() }, kind).await;
        }
        self.apply_damage(damage, kind).await;
    }

    async fn apply_damage(&self, damage: Damage, kind: ObjectKind) {
        let Workload { cluster, random, runtime, .. } = self.workload;
        let mut bytes = self.read_original(&damage.key).await.to_vec();
        let is_lost = bytes.is_empty() || random.draw_bool(0.5);
        if !is_lost {
            let index = random.draw_index(bytes.len());
            // Only its length identifies a seal.
            if random.draw_bool(0.7) || kind == ObjectKind::Seal || index as u64 == SEAL_LENGTH {
                bytes[index] ^= 1;
            } else {
                bytes.truncate(index);
            }
        }
        tracing::info!(?damage, is_lost, "an object is damaged");
        runtime.mark_coverage(kind.get_event());
        runtime.mark_coverage("total_faults");
        cluster.damage.damage_object(&damage.key, (!is_lost).then(|| bytes.into())).await;
        self.damages.lock().push(damage);
    }

    async fn pick_object(&self, manifest: &Manifest, kind: ObjectKind) -> Option<Damage> {
        let Manifest { id, ref name, .. } = *manifest;
        let owner_log =
            manifest.owner.iter().map(|owner| owner.log).chain(manifest.get_owner_log());
        let logs: Vec<_> = owner_log.chain(manifest.replay.iter().map(|it| it.log)).collect();
        let log = (!logs.is_empty()).then(|| self.workload.random.pick_item(&logs));
        let own_scope = Scope::Volume(id);
        let (key, scope) = match kind {
            ObjectKind::Manifest => (keys::get_manifest_key(id), own_scope),
            ObjectKind::NameRecord => (get_name_key(name), Scope::None),
            ObjectKind::IndexEntry => {
                (IndexEntry { name: name.clone(), volume: id }.get_key(), Scope::None)
            }
            ObjectKind::Page => (keys::get_object_key(manifest.root.page?.object), own_scope),
            ObjectKind::Segment => {
                (self.pick_recent_key(&(get_volume_prefix(id) + "segments/"), |_| true)?, own_scope)
            }
            ObjectKind::Spill => {
                (keys::get_object_key(ObjectId::Segment(manifest.spill?)), own_scope)
            }
            ObjectKind::LogEntry => (self.pick_log_entry(log?).await?, Scope::Log(log?)),
            ObjectKind::LogEntryOrCopy => {
                let prefix = keys::get_log_entry_prefix(log?);
                let is_copy = self.workload.random.draw_bool(0.3);
                let prefix = if is_copy { keys::get_copy_key(&prefix) } else { prefix };
                let is_entry = |object: &ListedObject| object.size_bytes != SEAL_LENGTH;
                (self.pick_recent_key(&prefix, is_entry)?, Scope::Log(log?))
            }
            ObjectKind::Seal => {
                let is_seal = |object: &ListedObject| object.size_bytes == SEAL_LENGTH;
                let own_seal = self.pick_recent_key(&keys::get_log_entry_prefix(log?), is_seal);
                (
                    own_seal.or_else(|| self.pick_recent_key(keys::LOGS_PREFIX, is_seal))?,
                    Scope::None,
                )
            }
            ObjectKind::LogState => (keys::get_log_state_key(log?), Scope::Log(log?)),
            ObjectKind::MemberEntry => {
                (self.pick_recent_key(&format!("cluster/members/{}", log?), |_| true)?, Scope::None)
            }
        };
        Some(Damage { key, scope })
    }

    /// Only a renewal makes the loss of a log's last entries and their copies detectable.
    async fn pick_log_entry(&self, log: LogId) -> Option<String> {
        let key = keys::get_log_state_key(log);
        let state = LogState::decode(&key, &self.read_original(&key).await).ok()?;
        let end_key = keys::get_log_entry_key(log, state.stored_end);
        self.pick_recent_key(&keys::get_log_entry_prefix(log), |object| object.key < end_key)
    }

    /// Prefers the last keys, since older objects are often garbage.
    fn pick_recent_key(
        &self,
        prefix: &str,
        is_eligible: impl Fn(&ListedObject) -> bool,
    ) -> Option<String> {
        let Workload { cluster, random, .. } = self.workload;
        let objects = cluster.store.get_memory_store().list_objects(prefix).into_iter();
        let recent = objects.filter(is_eligible).rev().take(random.pick_item(&[1, 4, 32]));
        let keys: Vec<_> = recent.map(|object| object.key).collect();
        (!keys.is_empty()).then(|| random.pick_item(&keys))
    }

    async fn read_original(&self, key: &str) -> Bytes {
        let object = self.workload.cluster.store.get_memory_store().get(key, None).await;
        object.unwrap_or_else(|error| panic!("cannot damage {key}: {error}")).bytes
    }
}
