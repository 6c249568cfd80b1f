//! The types of replies to options.

use std::fmt;

/// An `NBD_REP_*` value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplyType(pub u32);

impl ReplyType {
    const ERROR_BIT: u32 = 1 << 31;

    pub const ACK: Self = Self(1);
    pub const SERVER: Self = Self(2);
    pub const INFO: Self = Self(3);
    pub const META_CONTEXT: Self = Self(4);
    /// The option is unknown.
    pub const ERR_UNSUP: Self = Self(Self::ERROR_BIT | 1);
    /// The server's policy forbids the option.
    pub const ERR_POLICY: Self = Self(Self::ERROR_BIT | 2);
    /// The option is malformed.
    pub const ERR_INVALID: Self = Self(Self::ERROR_BIT | 3);
    /// The option is allowed only after STARTTLS.
    pub const ERR_TLS_REQD: Self = Self(Self::ERROR_BIT | 5);
    /// The export is not available.
    pub const ERR_UNKNOWN: Self = Self(Self::ERROR_BIT | 6);
    /// The server is shutting down.
    pub const ERR_SHUTDOWN: Self = Self(Self::ERROR_BIT | 7);

    pub fn is_error(self) -> bool {
        self.0 & Self::ERROR_BIT != 0
    }
}

impl fmt::Display for ReplyType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::ERR_UNSUP => formatter.write_str("NBD_REP_ERR_UNSUP"),
            Self::ERR_POLICY => formatter.write_str("NBD_REP_ERR_POLICY"),
            Self::ERR_INVALID => formatter.write_str("NBD_REP_ERR_INVALID"),
            Self::ERR_TLS_REQD => formatter.write_str("NBD_REP_ERR_TLS_REQD"),
            Self::ERR_UNKNOWN => formatter.write_str("NBD_REP_ERR_UNKNOWN"),
            Self::ERR_SHUTDOWN => formatter.write_str("NBD_REP_ERR_SHUTDOWN"),
            Self(value) => write!(formatter, "reply type {value:#x}"),
        }
    }
}
