//! The condition that a snapshot, a live fork or a restore has at its commit.

use serde::{Deserialize, Serialize};
use snapdisk_format::ExportToken;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::manifest::write_loss::WriteLossId;
use snapdisk_model::CatalogError;
use snapdisk_runtime::Runtime;

/// Neither a token nor a loss returns, so a manifest that satisfies the condition proves that all
/// manifests since the condition was determined have satisfied it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedPrecondition", into = "EncodedPrecondition")]
pub enum Precondition {
    None,
    /// The volume still has this token. Every loss replaces the token.
    Token(ExportToken),
    /// This is still the volume's last loss of writes.
    LastLoss(WriteLossId),
}

/// The fields of a [`Precondition`] in an edit that is sent to the owner.
#[derive(Default, Serialize, Deserialize)]
struct EncodedPrecondition {
    expected_token: Option<ExportToken>,
    last_loss: Option<WriteLossId>,
}

impl From<EncodedPrecondition> for Precondition {
    fn from(EncodedPrecondition { expected_token, last_loss }: EncodedPrecondition) -> Self {
        expected_token.map(Self::Token).or(last_loss.map(Self::LastLoss)).unwrap_or(Self::None)
    }
}

impl From<Precondition> for EncodedPrecondition {
    fn from(precondition: Precondition) -> Self {
        match precondition {
            Precondition::None => Self::default(),
            Precondition::Token(token) => Self { expected_token: Some(token), last_loss: None },
            Precondition::LastLoss(id) => Self { expected_token: None, last_loss: Some(id) },
        }
    }
}

impl Precondition {
    pub(crate) fn check_manifest(
        self,
        runtime: &Runtime,
        manifest: &Manifest,
    ) -> Result<(), CatalogError> {
        match self {
            Self::Token(token) if token != manifest.token => {
                runtime.mark_coverage("snapshot_refused_by_token");
                Err(CatalogError::FailedPrecondition(format!(
                    "expected_token {token} is not the token of volume {}; a failover, a restore, \
                     an attach or a detach has replaced it",
                    manifest.name
                )))
            }
            Self::LastLoss(id) if id != manifest.last_write_loss.get_id() => {
                runtime.mark_coverage("snapshot_refused_by_write_loss");
                Err(create_loss_error(manifest))
            }
            _ => Ok(()),
        }
    }
}

pub(crate) fn create_loss_error(manifest: &Manifest) -> CatalogError {
    let message = format!(
        "volume {} may have lost unflushed writes in a failover during this request, so the \
         request had no effect; a new command, or an API call with the current token as \
         expected_token, uses the content that remains",
        manifest.name
    );
    CatalogError::FailedPrecondition(message)
}
