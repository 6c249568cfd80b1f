//! Tenants, the filters of lists, and the usage that a bill is based on.

use serde::{Deserialize, Serialize};
use snapdisk_model::{Labels, PageRequest, VolumeFilter, format_labels, parse_labels};
use utoipa::{IntoParams, ToSchema};

use crate::ApiError;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantInfo {
    pub name: String,
    pub created_at_unix_seconds: u64,
    /// Whether its volumes are encrypted. That is decided when the tenant is created.
    #[serde(default)]
    pub is_encrypted: bool,
    /// A purge has started, and has not finished.
    #[serde(default)]
    pub is_purging: bool,
    /// The quota for `volume_count`. Null for none.
    pub max_volumes: Option<u64>,
    /// The quota for `provisioned_bytes`. Null for none.
    pub max_size_bytes: Option<u64>,
    /// Excludes the temporary volumes of imports.
    pub volume_count: u64,
    /// The sum of the sizes of those volumes.
    pub provisioned_bytes: u64,
    /// The sum of its volumes' `stored_bytes`. Null except in the response that shows one tenant.
    pub stored_bytes: Option<u64>,
    /// The sum over its volumes, deleted ones included. Null except in the response that shows one tenant.
    pub io: Option<CumulativeIo>,
    /// Why the tenant's record cannot be read, or which volumes the sums omit.
    pub problem: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PurgeTenantReport {
    pub name: String,
    /// Excludes the volumes that an earlier attempt has deleted.
    pub deleted_volume_count: u64,
    /// All of the tenant's data was encrypted, and neither the store nor a server has a usable key.
    /// Backups keep their own copies of the keys.
    pub is_unreadable: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RewrapKeysReport {
    /// The fingerprint of the master key that now wraps the tenants' keys.
    pub master_key: String,
    pub key_count: u64,
    /// One message for each key that could not be unwrapped.
    pub problems: Vec<String>,
}

/// The requests that were executed since a volume's creation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CumulativeIo {
    pub read_count: u64,
    pub read_bytes: u64,
    /// Includes TRIM and WRITE_ZEROES.
    pub write_count: u64,
    pub written_bytes: u64,
    /// Includes FUA writes and the writes of a write-through export.
    pub flush_count: u64,
}

/// One entry of the list of the volumes' usage.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CumulativeUsage {
    pub name: String,
    /// Unlike the name, never reused.
    pub id: String,
    pub tenant: Option<String>,
    #[schema(value_type = BTreeMap<String, String>)]
    pub labels: Labels,
    pub provisioned_bytes: u64,
    /// As in the volume's `space`.
    pub stored_bytes: u64,
    pub io: CumulativeIo,
    /// Why the volume cannot be measured. Unless it is null, unknown values are zero.
    pub problem: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTenantRequest {
    pub name: String,
    /// Null or 0 for no quota.
    pub max_volumes: Option<u64>,
    /// For the sum of the sizes of its volumes. Null or 0 for no quota.
    pub max_size_bytes: Option<u64>,
}

/// An absent field keeps its setting. A quota below the current use refuses only further growth.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct UpdateTenantRequest {
    /// 0 removes the quota.
    pub max_volumes: Option<u64>,
    /// 0 removes the quota.
    pub max_size_bytes: Option<u64>,
    /// Count the tenant's volumes again, after the deletion of one whose manifest was damaged.
    pub recount: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListVolumesRequest {
    /// The previous page's `next_cursor`. Absent for the first page.
    pub cursor: Option<String>,
    /// The maximum number of items, from 1 to 10,000. The default is 1,000.
    pub limit: Option<u32>,
    /// Only this tenant's volumes.
    pub tenant: Option<String>,
    /// Only the volumes with all of these labels: `KEY=VALUE[,KEY=VALUE...]`.
    pub label: Option<String>,
    /// Only the volumes whose names start with this text.
    pub prefix: Option<String>,
}

impl ListVolumesRequest {
    pub fn new(PageRequest { cursor, limit }: PageRequest, filter: &VolumeFilter) -> Self {
        let omit_empty = |text: String| (!text.is_empty()).then_some(text);
        Self {
            cursor,
            limit,
            tenant: filter.tenant.clone(),
            label: omit_empty(format_labels(&filter.labels)),
            prefix: omit_empty(filter.name_prefix.clone()),
        }
    }

    pub fn into_parts(self) -> Result<(PageRequest, VolumeFilter), ApiError> {
        let Self { cursor, limit, tenant, label, prefix } = self;
        let (labels, name_prefix) = (parse_labels(label)?, prefix.unwrap_or_default());
        Ok((PageRequest { cursor, limit }, VolumeFilter { tenant, labels, name_prefix }))
    }
}
