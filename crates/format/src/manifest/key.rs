//! The key of an encrypted volume.

use super::Manifest;
use crate::encryption::KeyName;

impl Manifest {
    /// Returns `None` unless the volume is encrypted.
    pub fn get_key_name(&self) -> Option<KeyName> {
        // A key without a tenant has no record, so the volume fails instead of storing plaintext.
        self.key_id.map(|id| KeyName { tenant: self.tenant.clone().unwrap_or_default(), id })
    }
}
