//! The permissions of a credential.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{ApiError, ErrorCode, MAX_IMPORT_PREFIX_LENGTH, parse_import_name, validate_name};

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
    /// Volume names, or prefixes of names followed by `*`.
    pub volumes: Vec<String>,
}

impl Grant {
    /// An empty `volumes` stands for all volumes.
    pub fn new(name: &str, access: Access, mut volumes: Vec<String>) -> Result<Self, ApiError> {
        validate_name("credential", name)?;
        for pattern in volumes.iter().filter(|pattern| *pattern != WILDCARD) {
            validate_name("volume", pattern.strip_suffix(WILDCARD).unwrap_or(pattern))?;
        }
        if volumes.is_empty() {
            volumes.push(WILDCARD.to_owned());
        }
        Ok(Self { name: name.to_owned(), access, volumes })
    }

    /// The grant of every client of a server that runs without credentials.
    pub fn create_unrestricted() -> Self {
        Self {
            name: "anonymous".to_owned(),
            access: Access::Peer,
            volumes: vec![WILDCARD.to_owned()],
        }
    }

    pub fn permits(&self, access: Access, volume: &str) -> bool {
        // An import needs the access of its volume. A truncated name may be that of any longer one.
        let target = parse_import_name(volume);
        let may_be_truncated = target.is_some_and(|name| name.len() >= MAX_IMPORT_PREFIX_LENGTH);
        let target = target.unwrap_or(volume);
        let is_match = |pattern: &String| match pattern.strip_suffix(WILDCARD) {
            Some(prefix) => target.starts_with(prefix),
            None => volume == pattern || (target == pattern && !may_be_truncated),
        };
        access <= self.access && self.volumes.iter().any(is_match)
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

    fn create_denial(&self, access: Access, target: &str) -> ApiError {
        let message = format!("credential {:?} has no {access} access to {target}", self.name);
        ApiError::new(ErrorCode::PermissionDenied, message)
    }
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
