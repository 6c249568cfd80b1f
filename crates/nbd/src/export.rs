//! The parameters that a handshake negotiates for the transmission phase.

/// The longest READ or WRITE, which is also the limit that clients assume without negotiation.
pub const MAX_PAYLOAD_BYTES: u32 = 32 << 20;

bitflags::bitflags! {
    /// The `NBD_FLAG_*` properties of an export.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct TransmissionFlags: u16 {
        const HAS_FLAGS = 1 << 0;
        const READ_ONLY = 1 << 1;
        const SEND_FLUSH = 1 << 2;
        const SEND_FUA = 1 << 3;
        const SEND_TRIM = 1 << 5;
        const SEND_WRITE_ZEROES = 1 << 6;
        const SEND_DF = 1 << 7;
        const CAN_MULTI_CONN = 1 << 8;
        const SEND_CACHE = 1 << 10;
        const SEND_FAST_ZERO = 1 << 11;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExportInfo {
    pub size_bytes: u64,
    pub flags: TransmissionFlags,
}

impl ExportInfo {
    /// Describes an export that supports every command, and whose connections share one cache.
    pub fn new(size_bytes: u64, is_read_only: bool) -> Self {
        type Flags = TransmissionFlags;
        let common = Flags::HAS_FLAGS
            | Flags::SEND_FLUSH
            | Flags::SEND_FUA
            | Flags::CAN_MULTI_CONN
            | Flags::SEND_CACHE;
        let writable = Flags::SEND_TRIM | Flags::SEND_WRITE_ZEROES | Flags::SEND_FAST_ZERO;
        Self { size_bytes, flags: common | if is_read_only { Flags::READ_ONLY } else { writable } }
    }

    /// Sets or clears `CAN_MULTI_CONN`.
    pub fn with_multi_conn(mut self, is_supported: bool) -> Self {
        self.flags.set(TransmissionFlags::CAN_MULTI_CONN, is_supported);
        self
    }

    pub fn is_read_only(&self) -> bool {
        self.flags.contains(TransmissionFlags::READ_ONLY)
    }
}

/// The optional protocol features of one connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Features {
    pub has_structured_replies: bool,
    /// The `base:allocation` context is selected, so BLOCK_STATUS is allowed.
    pub has_block_status: bool,
}

impl Features {
    pub const ALL: Self = Self { has_structured_replies: true, has_block_status: true };
}
