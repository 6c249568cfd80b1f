//! Empty objects with the times of tenants' deletions that the revoked names lack.
//!
//! Each server keeps reading the revoked names, but only a tenant's creation reads these.

use std::collections::BTreeMap;

use snapdisk_format::tenant::{
    get_deletion_marker_key, get_deletion_marker_prefix, parse_deletion_marker_key,
};
use snapdisk_records::ObjectError;
use snapdisk_store::Store;

use crate::filter_index::create_empty_objects;

pub async fn create_deletion_marker(
    store: &Store,
    tenant: &str,
    unix_milliseconds: u64,
) -> Result<(), ObjectError> {
    create_empty_objects(store, &[get_deletion_marker_key(tenant, unix_milliseconds)]).await
}

/// Returns the latest deletion, in Unix milliseconds, of `tenant` or of each tenant.
pub async fn list_deletion_markers(
    store: &Store,
    tenant: Option<&str>,
) -> Result<BTreeMap<String, u64>, ObjectError> {
    let listing = store.list_all(&get_deletion_marker_prefix(tenant), None).await?;
    let mut deletions = BTreeMap::new();
    for (name, time) in listing.iter().filter_map(|it| parse_deletion_marker_key(&it.key)) {
        let latest: &mut u64 = deletions.entry(name.to_owned()).or_default();
        *latest = time.max(*latest);
    }
    Ok(deletions)
}
