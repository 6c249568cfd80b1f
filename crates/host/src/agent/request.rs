//! The body of `PUT /v1/attachments/NAME`.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_attach::kernel::SectorSize;

use crate::attach::AttachOptions;

/// Each field has the meaning of the option of `snapdisk attach` with the same name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AttachmentRequest {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub socket: Option<PathBuf>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub device: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sector_size_bytes: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fork_of: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub force: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub incoming: bool,
}

impl AttachmentRequest {
    /// Reports whether both requests describe the same attachment, however they start it.
    pub(super) fn is_equivalent(&self, other: &Self) -> bool {
        *self == Self { force: self.force, incoming: self.incoming, ..other.clone() }
    }

    /// Reports whether they differ only in how they treat the volume's current attachment.
    pub(super) fn has_other_start(&self, other: &Self) -> bool {
        self != other && self.is_equivalent(other)
    }

    pub(super) fn to_attach_options(
        &self,
        defaults: AttachOptions,
    ) -> Result<AttachOptions, ApiError> {
        if let Some(socket) = &self.socket {
            if !socket.is_absolute() || socket.as_os_str().as_encoded_bytes().contains(&0) {
                return Err(create_argument_error(format!(
                    "socket must be an absolute path without a NUL byte, but is {socket:?}"
                )));
            }
            if self.device.is_some() || self.sector_size_bytes.is_some() {
                return Err(create_argument_error(
                    "socket cannot be combined with device or sector_size_bytes",
                ));
            }
        }
        if self.incoming && (self.force || self.fork_of.is_some()) {
            return Err(create_argument_error("incoming cannot be combined with force or fork_of"));
        }
        let device = self.device.as_deref().map(str::parse).transpose();
        let sector_size = self.sector_size_bytes.map(SectorSize::from_bytes).transpose();
        let options = AttachOptions {
            fork_of: self.fork_of.as_deref().map(str::parse).transpose()?,
            socket: self.socket.clone(),
            device: device.map_err(create_argument_error)?,
            sector_size: sector_size.map_err(create_argument_error)?,
            is_forced: self.force,
            is_incoming: self.incoming,
            ..defaults
        };
        options.check_fork_source().map_err(create_argument_error)?;
        Ok(options)
    }
}

fn create_argument_error(message: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::InvalidArgument, message.to_string())
}
