//! Enforces a tenant's credential on the requests that name a volume.

use std::sync::Arc;

use snapdisk_api::{Access, ApiError, CatalogError, Grant};
use snapdisk_catalog::{AccessScope, create_missing_volume_error, run_in_scope};
use snapdisk_format::manifest::Manifest;

/// The only source of a tenant's [`Grant`] that permits anything by name.
pub(crate) struct GrantScope {
    /// Only for the future that is passed to [`GrantScope::run_request`].
    pub grant: Grant,
    scope: Option<Arc<dyn AccessScope>>,
}

struct TenantScope {
    tenant: String,
    grant: Grant,
    access: Access,
}

impl AccessScope for TenantScope {
    fn get_tenant(&self) -> &str {
        &self.tenant
    }

    fn check_volume(&self, manifest: &Manifest) -> Result<(), CatalogError> {
        let (name, tenant) = (&manifest.name, manifest.get_grant_tenant());
        if !self.grant.permits_volume(Access::Read, name, tenant) {
            return Err(create_missing_volume_error(name));
        }
        let result = self.grant.authorize_resolved_volume(self.access, name, tenant);
        result.map_err(ApiError::into_catalog_error)
    }
}

impl GrantScope {
    /// The request resolves only the names of volumes to which `grant` has `access`.
    pub fn new(grant: &Grant, access: Access) -> Self {
        let scope = grant.get_tenant().map(|tenant| {
            let scope = TenantScope { tenant: tenant.to_owned(), grant: grant.clone(), access };
            Arc::new(scope) as Arc<dyn AccessScope>
        });
        Self { grant: grant.clone().assume_tenant_check(), scope }
    }

    pub fn run_request<F: Future>(&self, request: F) -> impl Future<Output = F::Output> + use<F> {
        run_in_scope(self.scope.clone(), request)
    }
}

#[cfg(test)]
mod tests {
    use snapdisk_format::VolumeId;
    use snapdisk_format::manifest::{RestoreOrigin, VolumeState};

    use super::*;

    #[test]
    fn temporary_volume_of_a_restore_is_no_template() {
        let grant = Grant::new("acme", Access::Write, vec!["*".into()]).unwrap();
        let grant = grant.limit_to_tenant("acme", vec!["*".into()]).unwrap();
        let scope = GrantScope::new(&grant, Access::Read).scope.unwrap();
        let volume = VolumeId(1);
        let mut manifest = Manifest::new(volume, "restore-1", VolumeState::Ready);
        manifest.restored_from = Some(RestoreOrigin { backup: 1, volume, client_marker: None });
        assert!(scope.check_volume(&manifest).is_ok());
        manifest.is_temporary = true;
        assert!(matches!(scope.check_volume(&manifest), Err(CatalogError::NotFound(_))));
    }
}
