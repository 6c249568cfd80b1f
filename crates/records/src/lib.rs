//! Typed metadata objects in the store: reads, compare-and-swap, and replacement after damage.

mod error;
pub mod events;
mod index;
mod known_version;
mod manifest;
mod records;
mod repair;
mod requests;
mod rollback;
mod snapshot_copy;
mod version;

pub use error::ObjectError;
pub use index::{list_complete_index, parse_index_entries};
pub use known_version::KnownVersion;
pub use manifest::{ManifestCommit, begin_manifest_swap, swap_manifest};
pub use records::*;
pub use repair::{RecordDamage, find_record_damage};
pub use requests::{
    RequestArchive, archive_manifest_requests, bind_request_targets, may_be_archived,
};
pub use rollback::{
    VersionUpdate, advance_version_record, plan_version_update, repair_version_record,
};
pub use snapshot_copy::{
    attempt_snapshot_copy, have_equal_snapshots, read_snapshot_source, save_snapshot_copy,
};
pub use version::VersionedRecord;
