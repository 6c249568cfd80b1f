//! The entry of the revoked credentials that stands for all earlier credentials of one tenant.
//!
//! It has the syntax of a credential's name, so every release stores, backs up and restores it.

use std::collections::BTreeSet;

use crc_fast::CrcAlgorithm;

use crate::Grant;

/// Keeps an entry within the length of a name. The checksum distinguishes longer names.
const MAX_TENANT_LENGTH: usize = 64;

fn format_prefix(tenant: &str) -> String {
    let checksum = crc_fast::checksum(CrcAlgorithm::Crc64Nvme, tenant.as_bytes());
    format!("tenant-{tenant:.MAX_TENANT_LENGTH$}-{checksum:016x}-until-")
}

/// Returns the entry that revokes the credentials of `tenant` that were issued until `unix_milliseconds`.
pub fn format_tenant_revocation(tenant: &str, unix_milliseconds: u64) -> String {
    format!("{}{unix_milliseconds}", format_prefix(tenant))
}

/// Returns the times, in Unix milliseconds, of the entries of `revoked_names` that are for `tenant`.
pub fn list_tenant_revocations(revoked_names: &BTreeSet<String>, tenant: &str) -> Vec<u64> {
    let prefix = format_prefix(tenant);
    let names = revoked_names.range(prefix.clone()..);
    let suffixes = names.map_while(|name| name.strip_prefix(&prefix));
    suffixes.filter_map(|suffix| suffix.parse().ok()).collect()
}

impl Grant {
    /// Returns the reason if `revoked_names` revokes this credential.
    pub fn describe_revocation(&self, revoked_names: &BTreeSet<String>) -> Option<String> {
        if revoked_names.contains(&self.name) {
            return Some(format!("credential {:?} is revoked", self.name));
        }
        let tenant = self.tenant.as_ref()?;
        let time = list_tenant_revocations(revoked_names, &tenant.name).into_iter().max()?;
        let cause = match tenant.issued_at_unix_milliseconds {
            0 => ", and the credential has no time of issue; issue it again with this release",
            issue_time if issue_time <= time => " or created again after its issue",
            _ => return None,
        };
        Some(format!(
            "credential {:?} is revoked, because tenant {} was deleted{cause}",
            self.name, tenant.name
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Access, validate_name};

    #[test]
    fn entry_revokes_only_the_earlier_credentials_of_its_tenant() {
        let [tenant, other] = ["a", "b"].map(|last| "t".repeat(127) + last);
        let entry = format_tenant_revocation(&tenant, u64::MAX - 1);
        assert_eq!(validate_name("credential", &entry), Ok(()));
        let describe_revocation = |tenant: &str, time| {
            let grant = Grant::new("host", Access::Read, Vec::new()).unwrap();
            let grant = grant.limit_to_tenant(tenant, Vec::new()).unwrap().with_issue_time(time);
            grant.describe_revocation(&[entry.clone()].into())
        };
        assert!(describe_revocation(&tenant, 0).unwrap().contains("has no time of issue"));
        assert!(describe_revocation(&tenant, u64::MAX - 1).unwrap().ends_with("after its issue"));
        assert_eq!(describe_revocation(&tenant, u64::MAX), None);
        assert_eq!(describe_revocation(&other, 0), None);
    }
}
