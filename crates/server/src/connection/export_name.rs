//! The syntax of export names, and the conditions under which each kind is accepted.

use snapdisk_api::{ApiError, ErrorCode, split_snapshot_name};
use snapdisk_catalog::find_snapshot;
use snapdisk_format::ExportToken;
use snapdisk_format::export::compute_snapshot_token;
use snapdisk_format::manifest::Manifest;

/// `NAME[@SNAPSHOT][+TOKEN]`
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ExportName<'a> {
    pub volume: &'a str,
    pub snapshot: Option<&'a str>,
    /// Without one, a write is acknowledged when it is durable, and the client is registered.
    pub token: Option<ExportToken>,
}

impl<'a> ExportName<'a> {
    pub fn parse(export_name: &'a str) -> Result<Self, ApiError> {
        let (target, token) = export_name
            .split_once('+')
            .map_or((export_name, None), |(target, token)| (target, Some(token)));
        let (volume, snapshot) = split_snapshot_name(target);
        let parse_token = |token: &str| {
            token.parse().map_err(|_| {
                let message =
                    format!("export token {token:?} is not a hexadecimal number of 16 digits");
                ApiError::new(ErrorCode::InvalidArgument, message)
            })
        };
        Ok(Self { volume, snapshot, token: token.map(parse_token).transpose()? })
    }

    pub fn find_current_token(&self, manifest: &Manifest) -> Result<ExportToken, ApiError> {
        let Some(snapshot) = self.snapshot else { return Ok(manifest.token) };
        Ok(compute_snapshot_token(manifest.id, find_snapshot(manifest, snapshot)?.id))
    }

    /// A token never comes back, so a stale one is refused without the volume's owner.
    pub fn check_token(&self, manifest: &Manifest) -> Result<(), ApiError> {
        let (current_token, volume) = (self.find_current_token(manifest)?, self.volume);
        match (self.token.filter(|&token| token != current_token), self.snapshot) {
            (None, _) => Ok(()),
            (Some(_), None) => Err(create_stale_token_error(volume)),
            (Some(token), Some(snapshot)) => {
                let message = format!(
                    "export token {token} is not that of the current snapshot {volume}@{snapshot}; \
                     unmount it, and connect with the URI that `snapdisk snapshot list {volume}` \
                     prints"
                );
                Err(ApiError::new(ErrorCode::FailedPrecondition, message))
            }
        }
    }
}

pub(super) fn create_stale_token_error(volume_name: &str) -> ApiError {
    let message = format!(
        "the export token of volume {volume_name} has changed, so unflushed writes may be lost; \
         unmount it, and connect with the name that `snapdisk volume show {volume_name}` prints"
    );
    ApiError::new(ErrorCode::FailedPrecondition, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_the_four_export_kinds() {
        for (text, snapshot, token) in [
            ("a", None, None),
            ("a+1f", None, Some(ExportToken(31))),
            ("a@b", Some("b"), None),
            ("a@b+1f", Some("b"), Some(ExportToken(31))),
        ] {
            assert_eq!(ExportName::parse(text), Ok(ExportName { volume: "a", snapshot, token }));
        }
        assert_eq!(ExportName::parse("a+").unwrap_err().code, ErrorCode::InvalidArgument);
    }
}
