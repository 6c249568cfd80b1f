//! Changes of a manifest, as values that any server can apply or send to the owner.
//!
//! Every edit can be repeated: a user's edit is recorded by its request identifier, and the others
//! state a fact that stays true or a goal that is reached once.

use serde::{Deserialize, Serialize};
use snapdisk_format::manifest::{
    CompactionBound, Manifest, Schedule, Snapshot, SnapshotKind, VolumeState,
};
use snapdisk_format::{ExportToken, SnapshotId};
use snapdisk_model::{CatalogError, RequestId, validate_name};
use snapdisk_records::attempt_snapshot_copy;
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use crate::errors::{
    create_in_use_error, create_missing_volume_error, create_pending_replay_error,
};
use crate::filter_index::{LabelChanges, apply_label_changes};
use crate::find_snapshot;
use crate::limits::{BACKGROUND_LIMIT_FACTOR, MAX_SNAPSHOT_COUNT, validate_size};
use crate::precondition::Precondition;
use crate::request_ids::{
    check_not_refused, find_created_snapshot, is_request_applied, push_request_id,
    record_dropped_snapshots, record_request,
};
use crate::schedule::{ScheduleState, format_snapshot_name, validate_schedule};
use crate::settings::VolumeSettings;

/// A scheduled snapshot keeps its sender's time for this long, since that time also decides the
/// expiry in the same commit.
const MAX_DATE_LAG_SECONDS: u64 = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    User(RequestId, UserEdit),
    /// Keeps the request from having an effect, unless it has had one.
    RefuseRequest(RequestId),
    /// Yields a live hidden snapshot of the head. An unchanged head reuses the previous one.
    CreateForkSource,
    /// Creates the scheduled snapshot if it is due at the sender's `unix_seconds`.
    RunSchedule {
        cluster_schedule: Schedule,
        unix_seconds: u64,
        /// The store's `Date`, by which an expiring snapshot must also have reached its retention.
        #[serde(default)]
        store_unix_seconds: Option<u64>,
        is_expiry_enabled: bool,
    },
    RetireSnapshots(Vec<SnapshotId>),
    /// The sender saw these snapshots retired, and then listed no pin or valid lease on them.
    DropSnapshots(Vec<SnapshotId>),
    /// The sender saw the volume discarded, and then listed no pin on it.
    DropUnknownRoots,
    /// The sender saw that no root references an inherited segment.
    ReleaseOrigin,
    /// Makes the owner save its writes to the root and advance the watermark.
    Checkpoint,
    /// The sender is about to compact the segments within this bound.
    SetCompactionBound(CompactionBound),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UserEdit {
    CreateSnapshot {
        name: String,
        #[serde(flatten)]
        precondition: Precondition,
        #[serde(default)]
        is_temporary: bool,
    },
    DeleteSnapshot {
        name: String,
    },
    Resize {
        size_bytes: u64,
    },
    SetSchedule(Option<Schedule>),
    Configure(VolumeSettings),
    /// The index entries of the new labels must exist.
    SetLabels(LabelChanges),
    /// [`Self::Configure`] and [`Self::SetLabels`] in one commit. Needs `Feature::LabeledUpdates`.
    ConfigureWithLabels(VolumeSettings, LabelChanges),
    Restore {
        snapshot: String,
        unsaved_writes: UnsavedWrites,
        /// Applies to the backup snapshot.
        #[serde(flatten)]
        precondition: Precondition,
    },
    Delete {
        with_snapshots: bool,
        force: bool,
    },
    /// Only records a request whose effect is a change of the owner.
    RecordMove,
}

/// A restore's handling of the writes that the volume's root lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UnsavedWrites {
    /// They are part of its backup snapshot.
    Keep,
    KeepUnlessDamaged,
    Discard,
}

/// The snapshot that an edit created, if it is still recorded.
pub type EditOutcome = Option<Snapshot>;

impl Edit {
    /// Returns the outcome if `manifest` shows that the request has already taken effect.
    pub fn find_earlier_outcome(&self, manifest: &Manifest) -> Option<EditOutcome> {
        let &Edit::User(request_id, _) = self else { return None };
        is_request_applied(manifest, request_id)
            .then(|| find_created_snapshot(manifest, request_id).cloned())
    }

    /// Like [`Edit::find_earlier_outcome`] for a stored `manifest`, before a reply. The earlier
    /// attempt may have ended between its commit and the copy of the snapshots.
    pub async fn complete_earlier_attempt(
        &self,
        store: &Store,
        manifest: &Manifest,
    ) -> Option<EditOutcome> {
        let outcome = self.find_earlier_outcome(manifest)?;
        let is_deletion = matches!(self, Edit::User(_, UserEdit::DeleteSnapshot { .. }));
        if (outcome.is_some() || is_deletion) && manifest.state == VolumeState::Ready {
            attempt_snapshot_copy(store, manifest).await;
        }
        Some(outcome)
    }

    /// Returns whether users may request many such edits of one volume at once. Its owner commits
    /// them together.
    pub fn is_batchable(&self) -> bool {
        matches!(
            self,
            Edit::CreateForkSource
                | Edit::RefuseRequest(_)
                | Edit::User(_, UserEdit::CreateSnapshot { .. } | UserEdit::DeleteSnapshot { .. })
        )
    }

    pub(crate) fn find_settings(&self) -> Option<(RequestId, VolumeSettings)> {
        match *self {
            Edit::User(
                id,
                UserEdit::Configure(settings) | UserEdit::ConfigureWithLabels(settings, _),
            ) => Some((id, settings)),
            _ => None,
        }
    }

    /// An epoch has one log, so an owner must commit such an edit together with its release.
    pub fn changes_durability(&self, manifest: &Manifest) -> bool {
        let Some((request_id, settings)) = self.find_settings() else { return false };
        settings.durability.is_some_and(|durability| durability != manifest.settings.durability)
            && !is_request_applied(manifest, request_id)
    }

    /// Clients and gateways read that setting only when they connect, so an owner must commit such an
    /// edit together with the release of an unused volume.
    pub fn changes_single_writer(&self, manifest: &Manifest) -> bool {
        self.find_settings().is_some_and(|(_, settings)| settings.changes_single_writer(manifest))
    }

    /// Returns the edit to apply instead, if damage prevents a checkpoint and the user permits that.
    pub fn permit_data_loss(&self) -> Option<Self> {
        let mut edit = self.clone();
        match &mut edit {
            Edit::User(_, UserEdit::Restore { unsaved_writes, .. })
                if *unsaved_writes != UnsavedWrites::Keep =>
            {
                *unsaved_writes = UnsavedWrites::Discard;
            }
            Edit::User(_, UserEdit::Delete { .. }) => {}
            _ => return None,
        }
        Some(edit)
    }

    /// Changes `manifest`, which must be discarded after an error. For an edit that creates a
    /// snapshot, its root must contain every acknowledged write.
    pub fn apply(
        &self,
        runtime: &Runtime,
        manifest: &mut Manifest,
    ) -> Result<EditOutcome, CatalogError> {
        self.apply_with_limit(runtime, manifest, MAX_SNAPSHOT_COUNT)
    }

    /// Like [`Edit::apply`], with a configured `max_snapshot_count`.
    pub fn apply_with_limit(
        &self,
        runtime: &Runtime,
        manifest: &mut Manifest,
        max_count: usize,
    ) -> Result<EditOutcome, CatalogError> {
        self.apply_to_root(runtime, manifest, max_count, 0)
    }

    /// Like [`Edit::apply_with_limit`], for a root that has the writes until `root_unix_seconds`. A
    /// scheduled snapshot gets that time if its sender has read the clock over 2 s earlier.
    pub fn apply_to_root(
        &self,
        runtime: &Runtime,
        manifest: &mut Manifest,
        max_count: usize,
        root_unix_seconds: u64,
    ) -> Result<EditOutcome, CatalogError> {
        if let Some(outcome) = self.find_earlier_outcome(manifest) {
            runtime.mark_coverage("catalog_request_repeated");
            return Ok(outcome);
        }
        let is_ready = manifest.state == VolumeState::Ready;
        match self {
            Edit::RetireSnapshots(ids) => retire_snapshots(manifest, |old| ids.contains(&old.id)),
            Edit::DropSnapshots(ids) => {
                let is_dropped = |old: &mut Snapshot| old.is_retired && ids.contains(&old.id);
                let dropped = manifest.snapshots.extract_if(.., is_dropped).collect();
                record_dropped_snapshots(manifest, dropped);
                manifest.mark_tombstone_if_rootless();
            }
            Edit::ReleaseOrigin => {
                manifest.origin.iter_mut().for_each(|origin| origin.is_pin_required = false);
            }
            Edit::DropUnknownRoots if manifest.state == VolumeState::Discarded => {
                manifest.state = VolumeState::Tombstone;
            }
            Edit::DropUnknownRoots | Edit::Checkpoint => {}
            &Edit::SetCompactionBound(bound) => manifest.compaction_bound = Some(bound),
            _ if !is_ready => return Err(create_missing_volume_error(&manifest.name)),
            Edit::CreateForkSource => {
                return create_fork_source(runtime, manifest, max_count).map(Some);
            }
            &Edit::RunSchedule {
                cluster_schedule,
                unix_seconds,
                store_unix_seconds,
                is_expiry_enabled,
            } => {
                let is_delayed =
                    root_unix_seconds > unix_seconds.saturating_add(MAX_DATE_LAG_SECONDS);
                let created_at = if is_delayed { root_unix_seconds } else { unix_seconds };
                let created = create_scheduled_snapshot(
                    runtime,
                    manifest,
                    cluster_schedule,
                    unix_seconds..=created_at,
                    max_count * BACKGROUND_LIMIT_FACTOR,
                );
                let state = ScheduleState::new(manifest, cluster_schedule, unix_seconds);
                let expired = state
                    .filter(|_| is_expiry_enabled)
                    .map(|state| state.list_expired_snapshots(store_unix_seconds))
                    .unwrap_or_default();
                retire_snapshots(manifest, |snapshot| expired.contains(&snapshot.id));
                // An error would discard the expiry, which the creation may need. The next run reports it.
                return if expired.is_empty() { created } else { Ok(created.unwrap_or(None)) };
            }
            Edit::User(request_id, edit) => {
                record_request(manifest, *request_id);
                let outcome = edit.apply(runtime, *request_id, manifest, max_count)?;
                // Last, so that a repetition gets the original refusal while its cause persists.
                return check_not_refused(manifest, *request_id).map(|()| outcome);
            }
            &Edit::RefuseRequest(request_id) => {
                if !is_request_applied(manifest, request_id) {
                    runtime.mark_coverage("catalog_refusal_recorded");
                    push_request_id(&mut manifest.refused_request_ids, request_id);
                }
            }
        }
        Ok(None)
    }
}

impl UserEdit {
    fn apply(
        &self,
        runtime: &Runtime,
        request_id: RequestId,
        manifest: &mut Manifest,
        max_count: usize,
    ) -> Result<EditOutcome, CatalogError> {
        let unix_seconds = runtime.get_unix_time().as_secs();
        let add_manual_snapshot = |manifest: &mut Manifest, name| {
            add_snapshot(
                runtime,
                manifest,
                name,
                SnapshotKind::Manual,
                unix_seconds,
                Some(request_id),
                max_count,
            )
        };
        match self {
            UserEdit::CreateSnapshot { name, precondition, is_temporary } => {
                validate_name("snapshot", name)?;
                if find_snapshot(manifest, name).is_ok() {
                    let message = format!("snapshot {}@{name} already exists", manifest.name);
                    return Err(CatalogError::AlreadyExists(message));
                }
                precondition.check_manifest(runtime, manifest)?;
                add_manual_snapshot(manifest, name.clone())?;
                return Ok(update_newest_snapshot(manifest, |new| {
                    new.is_temporary = *is_temporary
                }));
            }
            UserEdit::DeleteSnapshot { name } => {
                let id = find_snapshot(manifest, name)?.id;
                retire_snapshots(manifest, |snapshot| snapshot.id == id);
            }
            &UserEdit::Resize { size_bytes } => resize_volume(manifest, size_bytes)?,
            &UserEdit::SetSchedule(schedule) => {
                schedule.map(validate_schedule).transpose()?;
                manifest.schedule = schedule;
            }
            UserEdit::Restore { snapshot, unsaved_writes, precondition } => {
                let Snapshot { root, size_bytes, sector_size, .. } =
                    find_snapshot(manifest, snapshot)?.clone();
                if manifest.attachment.is_some() {
                    return Err(create_in_use_error(&manifest.name));
                }
                precondition.check_manifest(runtime, manifest)?;
                let prefix = match unsaved_writes {
                    UnsavedWrites::Discard => "before-restore-incomplete",
                    _ => "before-restore",
                };
                let name = choose_snapshot_name(manifest, prefix, unix_seconds);
                add_manual_snapshot(manifest, name)?;
                let backup = update_newest_snapshot(manifest, |backup| {
                    backup.token.take_if(|_| *unsaved_writes == UnsavedWrites::Discard);
                });
                manifest.root = root;
                manifest.sector_size = sector_size;
                manifest.size_bytes = size_bytes;
                manifest.revoke_all_tokens(ExportToken(runtime.random_u64()));
                return Ok(backup);
            }
            &UserEdit::Delete { with_snapshots, force } => {
                delete_volume(manifest, with_snapshots, force)?;
            }
            &UserEdit::Configure(settings) => configure_volume(manifest, settings)?,
            UserEdit::SetLabels(changes) => apply_label_changes(manifest, changes)?,
            UserEdit::ConfigureWithLabels(settings, changes) => {
                configure_volume(manifest, *settings)?;
                apply_label_changes(manifest, changes)?;
            }
            UserEdit::RecordMove => {}
        }
        Ok(None)
    }
}

fn update_newest_snapshot(
    manifest: &mut Manifest,
    update: impl FnOnce(&mut Snapshot),
) -> EditOutcome {
    let snapshot = manifest.snapshots.last_mut()?;
    update(snapshot);
    Some(snapshot.clone())
}

fn configure_volume(manifest: &mut Manifest, settings: VolumeSettings) -> Result<(), CatalogError> {
    settings.check_attachment(manifest)?;
    if settings.changes_single_writer(manifest) && manifest.attachment.is_some() {
        return Err(create_in_use_error(&manifest.name));
    }
    settings.apply(manifest);
    Ok(())
}

fn resize_volume(manifest: &mut Manifest, size_bytes: u64) -> Result<(), CatalogError> {
    validate_size(size_bytes)?;
    if size_bytes < manifest.size_bytes {
        let message = format!(
            "volume {} cannot shrink from {} to {size_bytes} bytes",
            manifest.name, manifest.size_bytes
        );
        return Err(CatalogError::FailedPrecondition(message));
    }
    manifest.size_bytes = size_bytes;
    Ok(())
}

fn delete_volume(
    manifest: &mut Manifest,
    with_snapshots: bool,
    force: bool,
) -> Result<(), CatalogError> {
    if manifest.attachment.is_some() && !force {
        return Err(create_in_use_error(&manifest.name));
    }
    let snapshot_count = manifest.iterate_visible_snapshots().count();
    if snapshot_count > 0 && !with_snapshots {
        let message = format!(
            "volume {} has {snapshot_count} snapshot(s); use --with-snapshots to delete them too",
            manifest.name
        );
        return Err(CatalogError::FailedPrecondition(message));
    }
    manifest.delete_volume(force);
    Ok(())
}

fn retire_snapshots(manifest: &mut Manifest, is_selected: impl Fn(&Snapshot) -> bool) {
    for snapshot in &mut manifest.snapshots {
        snapshot.is_retired |= is_selected(snapshot);
    }
}

fn create_fork_source(
    runtime: &Runtime,
    manifest: &mut Manifest,
    max_count: usize,
) -> Result<Snapshot, CatalogError> {
    check_replay(manifest)?;
    let reusable = manifest.snapshots.iter().find(|snapshot| {
        snapshot.kind == SnapshotKind::Hidden
            && !snapshot.is_retired
            && snapshot.sector_size == manifest.sector_size
            && (&snapshot.root, snapshot.size_bytes) == (&manifest.root, manifest.size_bytes)
    });
    if let Some(snapshot) = reusable {
        runtime.mark_coverage("catalog_fork_source_reused");
        return Ok(snapshot.clone());
    }
    let unix_seconds = runtime.get_unix_time().as_secs();
    add_snapshot(
        runtime,
        manifest,
        String::new(),
        SnapshotKind::Hidden,
        unix_seconds,
        None,
        max_count,
    )
}

/// Adds a snapshot dated at the end of `unix_seconds`, if one is due at both ends.
fn create_scheduled_snapshot(
    runtime: &Runtime,
    manifest: &mut Manifest,
    cluster_schedule: Schedule,
    unix_seconds: std::ops::RangeInclusive<u64>,
    max_count: usize,
) -> Result<EditOutcome, CatalogError> {
    let (sent_at, created_at) = unix_seconds.into_inner();
    let is_due = |time| {
        ScheduleState::new(manifest, cluster_schedule, time).is_some_and(|it| it.is_snapshot_due())
    };
    if !is_due(sent_at) || !is_due(created_at) {
        return Ok(None);
    }
    let (name, kind) =
        (choose_snapshot_name(manifest, "auto", created_at), SnapshotKind::Scheduled);
    add_snapshot(runtime, manifest, name, kind, created_at, None, max_count).map(Some)
}

fn choose_snapshot_name(manifest: &Manifest, prefix: &str, unix_seconds: u64) -> String {
    let base_name = format_snapshot_name(prefix, unix_seconds);
    let mut name = base_name.clone();
    let mut suffix = 1;
    while find_snapshot(manifest, &name).is_ok() {
        suffix += 1;
        name = format!("{base_name}-{suffix}");
    }
    name
}

/// The root of a volume whose gateway has yet to replay lacks acknowledged writes.
fn check_replay(manifest: &Manifest) -> Result<(), CatalogError> {
    match &manifest.attachment {
        Some(attachment) if attachment.is_replay_pending => {
            Err(create_pending_replay_error(&manifest.name))
        }
        _ => Ok(()),
    }
}

fn add_snapshot(
    runtime: &Runtime,
    manifest: &mut Manifest,
    name: String,
    kind: SnapshotKind,
    created_at_unix_seconds: u64,
    request_id: Option<RequestId>,
    max_count: usize,
) -> Result<Snapshot, CatalogError> {
    check_replay(manifest)?;
    if manifest.count_limited_snapshots() >= max_count {
        let message = format!(
            "volume {} has reached the limit of {max_count} snapshots, which includes the \
             sources of its forks and deleted snapshots that gc has not yet dropped",
            manifest.name
        );
        return Err(CatalogError::LimitExceeded(message));
    }
    manifest.last_snapshot_id = manifest.last_snapshot_id.create_next(runtime.random_u64());
    let snapshot = Snapshot {
        id: manifest.last_snapshot_id,
        name,
        kind,
        is_retired: false,
        created_at_unix_seconds,
        size_bytes: manifest.size_bytes,
        sector_size: manifest.sector_size,
        root: manifest.root.clone(),
        root_id: manifest.last_snapshot_id,
        request_id: request_id.map(|request_id| request_id.0),
        token: request_id.map(|_| manifest.token),
        last_loss: Some(manifest.last_write_loss.get_id()),
        is_temporary: false,
    };
    manifest.snapshots.push(snapshot.clone());
    Ok(snapshot)
}
