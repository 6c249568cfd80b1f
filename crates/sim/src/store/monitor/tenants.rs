//! The true usage of tenants, from the stored manifests.

use snapdisk_format::envelope::Record;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::tenant::{TenantRecord, get_tenant_key};
use snapdisk_store::StoreBackend;

use super::MonitoredStore;

impl MonitoredStore {
    /// Returns the ready volumes of `tenant`, in ascending order of name.
    pub fn list_tenant_volumes(&self, tenant: &str) -> Vec<Manifest> {
        let state = self.state.lock();
        let manifests = state.manifests.values().map(|record| &record.manifest);
        let is_selected =
            |it: &&Manifest| it.state == VolumeState::Ready && it.tenant.as_deref() == Some(tenant);
        let mut volumes: Vec<_> = manifests.filter(is_selected).cloned().collect();
        volumes.sort_by(|left, right| left.name.cmp(&right.name));
        volumes
    }

    /// Follows each commit of a manifest. The simulator never lowers a quota.
    pub(super) async fn check_quota(&self, tenant: &str) {
        let key = get_tenant_key(tenant);
        let object = self.memory.get(&key, None).await.expect("the tenant exists");
        let record = TenantRecord::decode(&key, &object.bytes).expect("the record is intact");
        let volumes = self.list_tenant_volumes(tenant);
        let size_bytes: u64 = volumes.iter().map(|volume| volume.size_bytes).sum();
        assert!(
            record.max_volume_count.is_none_or(|limit| volumes.len() as u64 <= limit)
                && record.max_size_bytes.is_none_or(|limit| size_bytes <= limit),
            "tenant {tenant} has {} volumes with {size_bytes} bytes, which exceeds {record:?}",
            volumes.len()
        );
    }
}
