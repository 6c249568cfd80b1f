//! Limits the volumes to which the names in a tenant's request resolve.
//!
//! A name can pass to another tenant's volume at any time. So the check applies to the very manifest
//! that a resolution returns, and the request then continues by the volume's identifier. The scope is
//! local to the request's task: a request that resolves a name in another task must not be permitted.

use std::sync::Arc;

use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::tenant::get_tenant_index_prefix;
use snapdisk_model::CatalogError;
use snapdisk_records::ObjectError;
use snapdisk_store::Store;

use crate::damage::read_indexed_manifest;

/// The permissions of one request of a tenant's credential.
pub trait AccessScope: Send + Sync {
    fn get_tenant(&self) -> &str;
    fn check_volume(&self, manifest: &Manifest) -> Result<(), CatalogError>;
}

tokio::task_local! {
    static ACCESS_SCOPE: Option<Arc<dyn AccessScope>>;
}

/// For `None`, `future` may resolve every name.
pub fn run_in_scope<F: Future>(
    scope: Option<Arc<dyn AccessScope>>,
    future: F,
) -> impl Future<Output = F::Output> {
    ACCESS_SCOPE.scope(scope, future)
}

fn get_scope() -> Option<Arc<dyn AccessScope>> {
    ACCESS_SCOPE.try_with(Clone::clone).ok().flatten()
}

pub fn is_access_scoped() -> bool {
    get_scope().is_some()
}

pub(crate) fn check_access(manifest: &Manifest) -> Result<(), CatalogError> {
    get_scope().map_or(Ok(()), |scope| scope.check_volume(manifest))
}

/// Reports whether the current request is of a tenant that `manifest` does not belong to.
pub fn is_foreign_volume(manifest: &Manifest) -> bool {
    get_scope().is_some_and(|scope| manifest.tenant.as_deref() != Some(scope.get_tenant()))
}

/// Like [`is_foreign_volume`], also for a volume whose manifest is damaged or does not exist yet.
pub async fn is_foreign_entry(store: &Store, entry: &IndexEntry) -> Result<bool, ObjectError> {
    let Some(scope) = get_scope() else { return Ok(false) };
    match read_indexed_manifest(store, entry).await {
        Err(error) if error.is_damage() => {
            let key = get_tenant_index_prefix(scope.get_tenant()) + &entry.get_cursor();
            Ok(store.get(&key).await?.is_none())
        }
        result => Ok(result?.is_none_or(|manifest| is_foreign_volume(&manifest))),
    }
}
