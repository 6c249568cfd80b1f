//! Names, and the life cycle of volumes and snapshots.
//!
//! A name record holds the identifier of the newest volume of that name, whose manifest decides
//! whether the name is taken. Every later change is an [`Edit`] of one manifest.

mod access_scope;
mod bare_name;
mod creation;
mod damage;
mod edit;
mod errors;
mod filter_index;
mod first_owner;
mod limits;
mod listing;
mod lookup;
mod loss_age;
mod loss_guard;
mod name_repair;
mod precondition;
mod refusal;
mod request_ids;
mod restoration;
mod restored_exports;
mod routing;
pub mod schedule;
mod schedule_revision;
mod settings;
mod source_cache;
pub mod tenants;
mod unrecoverable;
mod volume_ids;

pub use access_scope::{
    AccessScope, is_access_scoped, is_foreign_entry, is_foreign_volume, run_in_scope,
};
pub use bare_name::{BareName, StoredExportRecord};
pub use creation::{CreationConfig, Creator, abandon_creation, reserve_quota, write_pin};
pub use damage::read_indexed_manifest;
pub use damage::{DISCARDED_EPOCH, discard_damaged_manifest, is_name_reused};
pub use edit::{Edit, EditOutcome, UnsavedWrites, UserEdit};
pub use errors::{
    create_in_use_error, create_missing_volume_error, create_pending_replay_error,
    create_unknown_result_error,
};
pub use filter_index::{
    LabelChanges, LabelIndexUpdate, create_label_changes, get_label_values, is_filter_entry_lost,
    maintain_filter_indexes,
};
pub use first_owner::FirstOwner;
pub use limits::{BACKGROUND_LIMIT_FACTOR, MAX_SNAPSHOT_COUNT, MAX_VOLUME_SIZE_BYTES};
pub use listing::{list_filtered_index_page, list_index_page, read_listed_manifest};
pub use lookup::{
    find_content_source, find_request_volume, find_snapshot, find_snapshot_source, find_volume,
};
pub use loss_age::{
    LOSS_REPLY_DELAY, RequestStart, WriteLossSource, find_scheduled_snapshot_loss,
    has_recent_write_loss,
};
pub use loss_guard::{LossGuard, convert_loss_id};
pub use name_repair::{find_missing_index_key, restore_index_entry};
pub use precondition::Precondition;
pub use request_ids::{check_not_refused, is_request_applied, record_request};
pub use restoration::{RESTORE_RENEWAL_INTERVAL, RestoreDraft, is_restore_running};
pub use restored_exports::{create_client_marker, find_required_reset_id, reset_restored_exports};
pub use routing::{Router, edit_expected_volume, edit_named_volume, edit_ownerless_volume};
pub use schedule_revision::{ScheduleRevision, advance_schedule_revision};
pub use settings::{NewVolume, VolumeSettings};
pub use snapdisk_records::list_complete_index;
pub use unrecoverable::{
    create_no_recovery_error, detach_unrecoverable_volume, discard_unreadable_writes,
    edit_unrecoverable_volume, end_sessions,
};
