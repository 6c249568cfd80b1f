//! Tenants and their quotas. `models/tenant-quotas.pml` is a model of the protocol.
//!
//! No transaction spans a tenant's record and a manifest. So a request first stores a *reservation*
//! in the record, which charges the largest size that the volume can reach, and only then commits
//! the manifest. A later transaction *settles* the reservation: once the manifest shows the outcome
//! of all its requests, the volume's actual size replaces it.
//!
//! A transaction reads the manifests after the version of the record that its compare-and-swap
//! expects. A volume without a reservation in that version cannot change before the swap, so late
//! and repeated requests charge nothing twice.

mod administration;
mod deletion_markers;
mod ledger;
mod request;
mod transaction;

pub use administration::{
    QuotaChange, TenantState, create_tenant, delete_tenant, read_tenant_state, update_tenant,
};
pub use deletion_markers::{create_deletion_marker, list_deletion_markers};
pub use ledger::{QuotaLedger, QuotaRouter};
pub use request::{PendingChange, QuotaDecision, QuotaRequest};
pub(crate) use transaction::{check_creation_quota, check_tenant_identity};
