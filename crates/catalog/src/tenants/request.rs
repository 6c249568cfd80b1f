//! The request for a reservation, and its result.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use snapdisk_format::VolumeId;
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::manifest::Manifest;
use snapdisk_model::{CatalogError, RequestId, validate_name};

use crate::limits::validate_size;
use crate::{Edit, UserEdit};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaRequest {
    pub tenant: String,
    pub(super) volume: IndexEntry,
    pub(super) is_temporary: bool,
    /// `None` for a creation.
    pub(super) request_id: Option<RequestId>,
    pub(super) target: TargetSize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum TargetSize {
    /// Zero for a deletion.
    Bytes(u64),
    /// That of the snapshot with this name.
    Snapshot(String),
}

/// An unfinished creation or, with a request, an unfinished growth. It may never take effect.
pub type PendingChange = (VolumeId, Option<RequestId>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuotaDecision {
    Granted,
    /// The request would fit if all of `pending_changes` failed, unless there are none.
    Exceeded {
        message: String,
        pending_changes: BTreeSet<PendingChange>,
        /// The limit is not a quota, but that of the pending requests in the tenant's record.
        #[serde(default)]
        is_record_full: bool,
    },
}

impl QuotaRequest {
    /// `content` is what the stored draft is about to become. Returns `None` without a tenant.
    pub(crate) fn for_creation(content: &Manifest) -> Option<Self> {
        Self::new(content, None, TargetSize::Bytes(content.size_bytes))
    }

    /// Returns `None` if `edit` cannot change what a tenant is charged.
    pub fn for_edit(manifest: &Manifest, edit: &Edit) -> Result<Option<Self>, CatalogError> {
        let (Some(_), Edit::User(request_id, edit)) = (&manifest.tenant, edit) else {
            return Ok(None);
        };
        let target = match edit {
            &UserEdit::Resize { size_bytes } => {
                validate_size(size_bytes)?;
                TargetSize::Bytes(size_bytes)
            }
            UserEdit::Restore { snapshot, .. } => {
                validate_name("snapshot", snapshot)?;
                TargetSize::Snapshot(snapshot.clone())
            }
            UserEdit::Delete { .. } => TargetSize::Bytes(0),
            UserEdit::CreateSnapshot { .. }
            | UserEdit::DeleteSnapshot { .. }
            | UserEdit::SetSchedule(_)
            | UserEdit::SetLabels(_)
            | UserEdit::Configure(_)
            | UserEdit::ConfigureWithLabels(..)
            | UserEdit::RecordMove => return Ok(None),
        };
        Ok(Self::new(manifest, Some(*request_id), target))
    }

    fn new(manifest: &Manifest, request_id: Option<RequestId>, target: TargetSize) -> Option<Self> {
        let (tenant, volume) = (manifest.tenant.clone()?, manifest.get_index_entry());
        Some(Self { tenant, volume, is_temporary: manifest.is_temporary, request_id, target })
    }
}
