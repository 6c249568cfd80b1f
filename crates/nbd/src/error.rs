//! Errors that end a handshake or a connection.

use std::io;

use crate::reply_type::ReplyType;

/// The peer sent something that the specification does not allow.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("invalid {field} {value:#x}")]
    InvalidField { field: &'static str, value: u64 },
    #[error("{message} of {length} bytes exceeds the limit of {limit} bytes")]
    TooLong { message: &'static str, length: usize, limit: usize },
    #[error("malformed {0}")]
    Malformed(&'static str),
}

impl ProtocolError {
    pub(crate) fn check_field(
        field: &'static str,
        value: impl Into<u64>,
        expected: impl Into<u64>,
    ) -> Result<(), Self> {
        let value = value.into();
        if value == expected.into() { Ok(()) } else { Err(Self::InvalidField { field, value }) }
    }

    pub(crate) fn check_length(
        message: &'static str,
        length: usize,
        limit: usize,
    ) -> Result<(), Self> {
        if length <= limit { Ok(()) } else { Err(Self::TooLong { message, length, limit }) }
    }
}

/// The connection is unusable and must be closed.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error("NBD connection failed: {0}")]
    Io(#[from] io::Error),
    #[error("NBD protocol violation: {0}")]
    Protocol(#[from] ProtocolError),
    #[error("NBD connection closed locally, with a request unanswered")]
    Aborted,
}

/// A client's option failed.
#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    /// The connection remains usable for other options.
    #[error("the NBD server answered {reply_type}: {message}")]
    Refused { reply_type: ReplyType, message: String },
}

impl From<io::Error> for HandshakeError {
    fn from(error: io::Error) -> Self {
        Self::Transport(error.into())
    }
}

impl From<ProtocolError> for HandshakeError {
    fn from(error: ProtocolError) -> Self {
        Self::Transport(error.into())
    }
}

/// The error values that the specification defines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ErrorCode {
    #[error("operation not permitted (EPERM)")]
    NotPermitted = 1,
    #[error("input/output error (EIO)")]
    Io = 5,
    #[error("cannot allocate memory (ENOMEM)")]
    NoMemory = 12,
    #[error("invalid argument (EINVAL)")]
    Invalid = 22,
    #[error("no space left on device (ENOSPC)")]
    NoSpace = 28,
    #[error("value too large (EOVERFLOW)")]
    Overflow = 75,
    #[error("operation not supported (ENOTSUP)")]
    NotSupported = 95,
    #[error("server is shutting down (ESHUTDOWN)")]
    Shutdown = 108,
}

impl ErrorCode {
    /// Maps an undefined value to EINVAL, as the specification requires.
    pub(crate) fn decode(value: u32) -> Self {
        use ErrorCode::*;
        [NotPermitted, Io, NoMemory, NoSpace, Overflow, NotSupported, Shutdown]
            .into_iter()
            .find(|code| *code as u32 == value)
            .unwrap_or(Invalid)
    }
}
