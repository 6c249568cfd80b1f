//! The API errors that several operations return.

use snapdisk_model::CatalogError;
use snapdisk_records::ObjectError;
use snapdisk_store::StoreError;

pub(crate) fn convert_store_error(error: StoreError) -> CatalogError {
    ObjectError::from(error).into()
}

pub fn create_missing_volume_error(name: &str) -> CatalogError {
    CatalogError::NotFound(format!("volume {name} does not exist"))
}

pub(crate) fn create_unreadable_manifest_error(name: &str, cause: ObjectError) -> CatalogError {
    // The volume may be another tenant's.
    if cause.is_damage() && crate::access_scope::is_access_scoped() {
        return CatalogError::Damaged(format!(
            "volume {name} needs a repair by the cluster's operator"
        ));
    }
    let mut error = CatalogError::from(cause);
    if let CatalogError::Damaged(message) = &mut error {
        *message += &format!(
            "; restore that object, or fork the snapshots to keep and delete volume {name} with \
             --force --with-snapshots"
        );
    }
    error
}

/// It must not be a refusal, which states that the request has had no effect.
pub fn create_unknown_result_error(name: &str) -> CatalogError {
    CatalogError::Internal(format!(
        "an earlier attempt of this request took effect on volume {name}, but its result was then \
         deleted"
    ))
}

pub fn create_in_use_error(name: &str) -> CatalogError {
    CatalogError::InUse(format!("volume {name} is in use: a client is connected or attached"))
}

pub fn create_pending_replay_error(name: &str) -> CatalogError {
    CatalogError::Unavailable(format!(
        "volume {name} is waiting for its gateway to resend writes after a failover"
    ))
}
