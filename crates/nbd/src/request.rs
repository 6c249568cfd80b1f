//! Requests of the transmission phase, and their validation.

use bytes::{Buf, BufMut};

use crate::{ErrorCode, ExportInfo, Features, MAX_PAYLOAD_BYTES, ProtocolError};

const REQUEST_MAGIC: u32 = 0x2560_9513;

/// The client's identifier of a request, which the reply repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cookie(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Read,
    Write,
    Disconnect,
    Flush,
    Trim,
    Cache,
    WriteZeroes,
    BlockStatus,
    Unknown(u16),
}

impl Command {
    /// Reports whether the command changes the export's content.
    pub fn is_modification(self) -> bool {
        matches!(self, Self::Write | Self::Trim | Self::WriteZeroes)
    }

    fn decode(code: u16) -> Self {
        match code {
            0 => Self::Read,
            1 => Self::Write,
            2 => Self::Disconnect,
            3 => Self::Flush,
            4 => Self::Trim,
            5 => Self::Cache,
            6 => Self::WriteZeroes,
            7 => Self::BlockStatus,
            _ => Self::Unknown(code),
        }
    }

    fn encode(self) -> u16 {
        match self {
            Self::Read => 0,
            Self::Write => 1,
            Self::Disconnect => 2,
            Self::Flush => 3,
            Self::Trim => 4,
            Self::Cache => 5,
            Self::WriteZeroes => 6,
            Self::BlockStatus => 7,
            Self::Unknown(code) => code,
        }
    }
}

bitflags::bitflags! {
    /// The `NBD_CMD_FLAG_*` modifiers of a request.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct CommandFlags: u16 {
        const FUA = 1 << 0;
        const NO_HOLE = 1 << 1;
        const DF = 1 << 2;
        const REQ_ONE = 1 << 3;
        const FAST_ZERO = 1 << 4;
    }
}

/// A request without its cookie and payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub command: Command,
    pub flags: CommandFlags,
    pub offset: u64,
    pub length: u32,
}

impl Request {
    pub const HEADER_BYTES: usize = 28;
    pub const FLUSH: Self = Self::new(Command::Flush, 0, 0);

    pub const fn new(command: Command, offset: u64, length: u32) -> Self {
        Self { command, flags: CommandFlags::empty(), offset, length }
    }

    pub fn with_flags(self, flags: CommandFlags) -> Self {
        Self { flags, ..self }
    }

    pub fn is_fua(&self) -> bool {
        self.flags.contains(CommandFlags::FUA)
    }

    /// Returns the number of bytes that follow the header.
    pub fn get_payload_length(&self) -> u32 {
        if self.command == Command::Write { self.length } else { 0 }
    }

    pub fn encode(&self, cookie: Cookie) -> [u8; Self::HEADER_BYTES] {
        let mut header = [0; Self::HEADER_BYTES];
        let mut output = header.as_mut_slice();
        output.put_u32(REQUEST_MAGIC);
        output.put_u16(self.flags.bits());
        output.put_u16(self.command.encode());
        output.put_u64(cookie.0);
        output.put_u64(self.offset);
        output.put_u32(self.length);
        header
    }

    /// Keeps unknown commands and flags, because [`Request::validate`] must answer them.
    pub fn decode(header: &[u8; Self::HEADER_BYTES]) -> Result<(Cookie, Self), ProtocolError> {
        let mut input = header.as_slice();
        ProtocolError::check_field("request magic", input.get_u32(), REQUEST_MAGIC)?;
        let flags = CommandFlags::from_bits_retain(input.get_u16());
        let command = Command::decode(input.get_u16());
        let cookie = Cookie(input.get_u64());
        Ok((cookie, Self { command, flags, offset: input.get_u64(), length: input.get_u32() }))
    }

    /// Returns the specification's error for a request that must not be executed.
    ///
    /// A valid request other than FLUSH and DISC has a non-empty range inside the export.
    pub fn validate(&self, export: &ExportInfo, features: Features) -> Result<(), ErrorCode> {
        let command_flags = match self.command {
            Command::Unknown(_) => return Err(ErrorCode::Invalid),
            Command::BlockStatus if !features.has_block_status => return Err(ErrorCode::Invalid),
            Command::BlockStatus => CommandFlags::REQ_ONE,
            Command::Read if features.has_structured_replies => CommandFlags::DF,
            Command::WriteZeroes => CommandFlags::NO_HOLE | CommandFlags::FAST_ZERO,
            _ => CommandFlags::empty(),
        };
        if !(command_flags | CommandFlags::FUA).contains(self.flags) {
            return Err(ErrorCode::Invalid);
        }
        if matches!(self.command, Command::Flush | Command::Disconnect) {
            let has_range = self.offset != 0 || self.length != 0;
            return if has_range { Err(ErrorCode::Invalid) } else { Ok(()) };
        }
        if self.command.is_modification() && export.is_read_only() {
            return Err(ErrorCode::NotPermitted);
        }
        let transfers_data = matches!(self.command, Command::Read | Command::Write);
        if self.length == 0 || (transfers_data && self.length > MAX_PAYLOAD_BYTES) {
            return Err(ErrorCode::Invalid);
        }
        match self.offset.checked_add(self.length.into()) {
            Some(end) if end <= export.size_bytes => Ok(()),
            _ => Err(self.get_out_of_range_error()),
        }
    }

    pub fn get_out_of_range_error(&self) -> ErrorCode {
        match self.command {
            Command::Write | Command::WriteZeroes => ErrorCode::NoSpace,
            _ => ErrorCode::Invalid,
        }
    }
}
