//! Expiry of the volumes and snapshots of killed imports and exports.
//!
//! It rests on the wall clock. An early expiry only makes the command fail.

use snapdisk_catalog::{Edit, UserEdit};
use snapdisk_format::manifest::{Manifest, Snapshot, VolumeState};
use snapdisk_model::RequestId;
use snapdisk_runtime::Runtime;

const MIN_LIFETIME_SECONDS: u64 = 3600;
const MAX_LIFETIME_SECONDS: u64 = 7 * 24 * 3600;
const MIN_EXPORT_BYTES_PER_SECOND: u64 = 1 << 20;

/// Returns the edit that removes what has expired. A running import makes it fail as `InUse`.
pub(crate) fn plan_temporary_expiry(runtime: &Runtime, manifest: &Manifest) -> Option<Edit> {
    let get_age = |unix_seconds| runtime.get_unix_time().as_secs().saturating_sub(unix_seconds);
    if manifest.state == VolumeState::Ready
        && manifest.is_temporary
        && get_age(manifest.created_at_unix_seconds) >= MIN_LIFETIME_SECONDS
    {
        let deletion = UserEdit::Delete { with_snapshots: true, force: false };
        return Some(Edit::User(RequestId(runtime.random_u64()), deletion));
    }
    let is_expired = |snapshot: &&Snapshot| {
        let lifetime = MIN_LIFETIME_SECONDS + snapshot.size_bytes / MIN_EXPORT_BYTES_PER_SECOND;
        snapshot.is_temporary
            && get_age(snapshot.created_at_unix_seconds) >= lifetime.min(MAX_LIFETIME_SECONDS)
    };
    let expired = manifest.iterate_visible_snapshots().filter(is_expired);
    let ids: Vec<_> = expired.map(|snapshot| snapshot.id).collect();
    (!ids.is_empty()).then_some(Edit::RetireSnapshots(ids))
}
