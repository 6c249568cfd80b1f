//! The permissions of a credential.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{
    ApiError, ErrorCode, MAX_IMPORT_PREFIX_LENGTH, VolumeFilter, parse_import_name, validate_name,
};

const WILDCARD: &str = "*";

/// A client's HTTPS settings. It has no `Debug`, so that the token cannot reach a log.
#[derive(Clone)]
pub struct ApiCredentials {
    /// The only authority to trust.
    pub authority_certificate_pem: String,
    pub bearer_token: String,
}

/// Each level includes the lower ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    Read,
    /// Attaching and I/O, without any administrative operation.
    Attach,
    Write,
    /// Calls between servers.
    Peer,
}

impl fmt::Display for Access {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Read => "read",
            Self::Attach => "attach",
            Self::Write => "write",
            Self::Peer => "peer",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// Identifies the credential in logs, errors and revocation lists.
    pub name: String,
    pub access: Access,
    /// Volume names, or prefixes of names followed by `*`. Empty in a tenant's grant, so a release
    /// that ignores `tenant` permits nothing.
    pub volumes: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<TenantGrant>,
}

/// Limits a credential to the volumes of one tenant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantGrant {
    pub name: String,
    /// The patterns of the tenant's volumes that it covers.
    pub volumes: Vec<String>,
    /// The patterns of the volumes without a tenant that it may read and fork.
    pub templates: Vec<String>,
    /// Zero in a credential of a release that did not record it.
    #[serde(default)]
    pub issued_at_unix_milliseconds: u64,
    /// See [`Grant::assume_tenant_check`].
    #[serde(skip)]
    is_tenant_checked: bool,
}

impl Grant {
    /// An empty `volumes` stands for all volumes.
    pub fn new(name: &str, access: Access, mut volumes: Vec<String>) -> Result<Self, ApiError> {
        validate_name("credential", name)?;
        validate_patterns(&volumes)?;
        if volumes.is_empty() {
            volumes.push(WILDCARD.to_owned());
        }
        Ok(Self { name: name.to_owned(), access, volumes, tenant: None })
    }

    /// Keeps only the access to the volumes of `tenant`, and adds read access to `templates`.
    pub fn limit_to_tenant(
        mut self,
        tenant: &str,
        templates: Vec<String>,
    ) -> Result<Self, ApiError> {
        validate_name("tenant", tenant)?;
        validate_patterns(&templates)?;
        let (name, volumes) = (tenant.to_owned(), std::mem::take(&mut self.volumes));
        let tenant = TenantGrant {
            name,
            volumes,
            templates,
            issued_at_unix_milliseconds: 0,
            is_tenant_checked: false,
        };
        Ok(Self { tenant: Some(tenant), ..self })
    }

    /// Only a tenant's grant keeps the time.
    #[must_use]
    pub fn with_issue_time(mut self, unix_milliseconds: u64) -> Self {
        self.tenant.iter_mut().for_each(|it| it.issued_at_unix_milliseconds = unix_milliseconds);
        self
    }

    pub fn get_tenant(&self) -> Option<&str> {
        self.tenant.as_ref().map(|tenant| &*tenant.name)
    }

    /// A name does not show its tenant, so a tenant's grant permits nothing by name. The result does,
    /// for a caller that also checks [`Self::permits_volume`] for the volume that the name resolves to.
    #[must_use]
    pub fn assume_tenant_check(mut self) -> Self {
        self.tenant.iter_mut().for_each(|tenant| tenant.is_tenant_checked = true);
        self
    }

    /// The grant of every client of a server that runs without credentials.
    pub fn create_unrestricted() -> Self {
        Self {
            name: "anonymous".to_owned(),
            access: Access::Peer,
            volumes: vec![WILDCARD.to_owned()],
            tenant: None,
        }
    }

    pub fn permits(&self, access: Access, volume: &str) -> bool {
        self.tenant.as_ref().is_none_or(|tenant| tenant.is_tenant_checked)
            && [self.get_tenant(), None]
                .into_iter()
                .any(|it| self.permits_volume(access, volume, it))
    }

    /// `tenant` is that in the volume's manifest.
    pub fn permits_volume(&self, access: Access, volume: &str, tenant: Option<&str>) -> bool {
        let (max_access, patterns) = match (&self.tenant, tenant) {
            (None, _) => (self.access, &self.volumes),
            (Some(own), Some(tenant)) if own.name == tenant => (self.access, &own.volumes),
            (Some(own), None) => (Access::Read, &own.templates),
            (Some(_), Some(_)) => return false,
        };
        access <= max_access && matches_patterns(patterns, volume)
    }

    pub fn authorize_resolved_volume(
        &self,
        access: Access,
        volume: &str,
        tenant: Option<&str>,
    ) -> Result<(), ApiError> {
        match self.permits_volume(access, volume, tenant) {
            true => Ok(()),
            false => Err(self.create_denial(access, &format!("volume {volume:?}"))),
        }
    }

    pub fn authorize_volume(&self, access: Access, volume: &str) -> Result<(), ApiError> {
        match self.permits(access, volume) {
            true => Ok(()),
            false => Err(self.create_denial(access, &format!("volume {volume:?}"))),
        }
    }

    /// Authorizes an operation that concerns all volumes, or servers.
    pub fn authorize_cluster(&self, access: Access) -> Result<(), ApiError> {
        match access <= self.access && self.volumes.iter().any(|pattern| pattern == WILDCARD) {
            true => Ok(()),
            false => Err(self.create_denial(access, "the whole cluster")),
        }
    }

    /// Authorizes the reading of a tenant's quota and usage.
    pub fn authorize_tenant(&self, name: &str) -> Result<(), ApiError> {
        match &self.tenant {
            None => self.authorize_cluster(Access::Read),
            Some(own) if own.name == name && own.volumes.iter().any(|it| it == WILDCARD) => Ok(()),
            Some(_) => Err(self.create_denial(Access::Read, &format!("all of tenant {name:?}"))),
        }
    }

    /// Returns the tenant of a new volume. A credential for only some names cannot choose one, since
    /// the volume would use that tenant's quota.
    pub fn select_tenant(&self, requested: Option<String>) -> Result<Option<String>, ApiError> {
        match (self.get_tenant(), requested) {
            (own, None) => Ok(own.map(str::to_owned)),
            (own, Some(name))
                if own == Some(&name) || self.authorize_cluster(Access::Write).is_ok() =>
            {
                Ok(Some(name))
            }
            (_, Some(name)) => Err(self.create_denial(Access::Write, &format!("tenant {name:?}"))),
        }
    }

    /// A tenant's credential lists only that tenant's index.
    pub fn restrict_filter(&self, filter: VolumeFilter) -> Result<VolumeFilter, ApiError> {
        match (self.get_tenant(), &filter.tenant) {
            (None, _) => Ok(filter),
            (Some(own), Some(name)) if own != name => {
                Err(self.create_denial(Access::Read, &format!("tenant {name:?}")))
            }
            (Some(own), _) => Ok(VolumeFilter { tenant: Some(own.to_owned()), ..filter }),
        }
    }

    /// Only for a volume that a result of [`Self::restrict_filter`] has selected.
    pub fn permits_listing(&self, volume: &str) -> bool {
        self.permits_volume(Access::Read, volume, self.get_tenant())
    }

    fn create_denial(&self, access: Access, target: &str) -> ApiError {
        let message = format!("credential {:?} has no {access} access to {target}", self.name);
        ApiError::new(ErrorCode::PermissionDenied, message)
    }
}

fn validate_patterns(patterns: &[String]) -> Result<(), ApiError> {
    for pattern in patterns.iter().filter(|pattern| *pattern != WILDCARD) {
        validate_name("volume", pattern.strip_suffix(WILDCARD).unwrap_or(pattern))?;
    }
    Ok(())
}

fn matches_patterns(patterns: &[String], volume: &str) -> bool {
    // An import needs the access of its volume. A truncated name may be that of any longer one.
    let target = parse_import_name(volume);
    let may_be_truncated = target.is_some_and(|name| name.len() >= MAX_IMPORT_PREFIX_LENGTH);
    let target = target.unwrap_or(volume);
    patterns.iter().any(|pattern| match pattern.strip_suffix(WILDCARD) {
        Some(prefix) => target.starts_with(prefix),
        None => volume == pattern || (target == pattern && !may_be_truncated),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_access_to_matching_volumes() {
        let grant = Grant::new("host", Access::Read, vec!["a".into(), "team-*".into()]).unwrap();
        for (volume, expected) in [("a", true), ("ab", false), ("team-1", true), ("team", false)] {
            assert_eq!(grant.permits(Access::Read, volume), expected, "{volume}");
            assert!(!grant.permits(Access::Write, volume));
        }
        assert_eq!(
            grant.authorize_cluster(Access::Read).unwrap_err().code,
            ErrorCode::PermissionDenied
        );
    }

    #[test]
    fn covers_an_import_only_if_it_covers_its_volume() {
        let long_name = "a".repeat(MAX_IMPORT_PREFIX_LENGTH + 1);
        for (pattern, volume, expected) in [
            ("acme", "acme", true),
            ("acme*", "acme", true),
            ("acme.*", "acme.base", true),
            ("a*", &long_name, true),
            ("acme.*", "acme", false),
            ("acme.snap*", "acme", false),
            (&long_name[1..], &long_name, false),
        ] {
            let grant = Grant::new("host", Access::Write, vec![pattern.into()]).unwrap();
            let is_permitted = grant.permits(Access::Read, &crate::format_import_name(volume));
            assert_eq!(is_permitted, expected, "{pattern} for {volume}");
        }
    }

    #[test]
    fn tenant_grant_covers_its_own_volumes_and_reads_templates() {
        let grant = Grant::new("host", Access::Write, Vec::new()).unwrap();
        let grant = grant.limit_to_tenant("acme", vec!["base-*".into()]).unwrap();
        for (access, name, tenant, expected) in [
            (Access::Write, "a", Some("acme"), true),
            (Access::Read, "a", Some("other"), false),
            (Access::Read, "a", None, false),
            (Access::Read, "base-1", None, true),
            (Access::Attach, "base-1", None, false),
            (Access::Read, "base-1", Some("other"), false),
        ] {
            assert_eq!(
                grant.permits_volume(access, name, tenant),
                expected,
                "{name} of {tenant:?}"
            );
            assert!(!grant.permits(access, name));
        }
        assert!(grant.assume_tenant_check().authorize_cluster(Access::Read).is_err());
    }

    #[test]
    fn administrator_is_not_a_peer() {
        let grant = Grant::new("admin", Access::Write, Vec::new()).unwrap();
        assert_eq!(grant.authorize_cluster(Access::Write), Ok(()));
        assert!(grant.authorize_cluster(Access::Peer).is_err());
    }

    #[test]
    fn rejects_malformed_patterns() {
        for pattern in ["", "**", "a*b", "a/b", "a@b"] {
            assert!(Grant::new("host", Access::Read, vec![pattern.into()]).is_err(), "{pattern:?}");
        }
    }
}
