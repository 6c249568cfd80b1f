//! Messages of the handshake phase.

use bytes::{Buf, BufMut, Bytes};

pub use crate::reply_type::ReplyType;
use crate::{ExportInfo, ProtocolError, TransmissionFlags};

pub(crate) const GREETING_MAGIC: u64 = u64::from_be_bytes(*b"NBDMAGIC");
pub(crate) const OPTION_MAGIC: u64 = u64::from_be_bytes(*b"IHAVEOPT");
pub(crate) const OPTION_REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;
pub(crate) const FLAG_FIXED_NEWSTYLE: u16 = 1 << 0;
pub(crate) const FLAG_NO_ZEROES: u16 = 1 << 1;
pub(crate) const INFO_EXPORT: u16 = 0;
pub(crate) const INFO_BLOCK_SIZE: u16 = 3;
pub(crate) const ALLOCATION_CONTEXT: &[u8] = b"base:allocation";

/// The specification's limit on export names and messages.
pub const MAX_STRING_BYTES: usize = 4096;

/// A server closes the connection of a client that sends a longer option.
pub const MAX_OPTION_BYTES: usize = 1 << 20;

/// A client closes the connection to a server that sends a longer option reply.
pub const MAX_OPTION_REPLY_BYTES: usize = 32 << 20;

/// An `NBD_OPT_*` value, or a private option.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OptionCode(pub u32);

impl OptionCode {
    pub const EXPORT_NAME: Self = Self(1);
    pub const ABORT: Self = Self(2);
    pub const LIST: Self = Self(3);
    pub const STARTTLS: Self = Self(5);
    pub const INFO: Self = Self(6);
    pub const GO: Self = Self(7);
    pub const STRUCTURED_REPLY: Self = Self(8);
    pub const LIST_META_CONTEXT: Self = Self(9);
    pub const SET_META_CONTEXT: Self = Self(10);
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OptionReply {
    pub reply_type: ReplyType,
    pub data: Bytes,
}

pub(crate) fn put_string(output: &mut Vec<u8>, string: &[u8]) {
    output.put_u32(string.len() as u32);
    output.put_slice(string);
}

pub(crate) fn take_string<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = input.try_get_u32().ok()? as usize;
    input.split_off(..length)
}

pub(crate) fn decode_name(name: &[u8]) -> Result<String, ProtocolError> {
    ProtocolError::check_length("export name", name.len(), MAX_STRING_BYTES)?;
    String::from_utf8(name.to_vec()).map_err(|_| ProtocolError::Malformed("UTF-8 in export name"))
}

/// Returns the export name of INFO or GO. The list of requested information is only validated,
/// because the server sends the same information to every client.
pub(crate) fn decode_export_request(mut data: &[u8]) -> Result<String, ProtocolError> {
    match (take_string(&mut data), data.try_get_u16()) {
        (Some(name), Ok(count)) if data.len() == 2 * usize::from(count) => decode_name(name),
        _ => Err(ProtocolError::Malformed("INFO or GO option")),
    }
}

/// Returns the export name and the queries of LIST_META_CONTEXT or SET_META_CONTEXT.
pub(crate) fn decode_context_request(
    mut data: &[u8],
) -> Result<(String, Vec<&[u8]>), ProtocolError> {
    let mut decode = || {
        let name = take_string(&mut data)?;
        let query_count = data.try_get_u32().ok()?;
        let queries = (0..query_count).map(|_| take_string(&mut data)).collect::<Option<_>>()?;
        data.is_empty().then_some((name, queries))
    };
    let (name, queries) = decode().ok_or(ProtocolError::Malformed("metadata context option"))?;
    Ok((decode_name(name)?, queries))
}

pub(crate) fn put_export_info(output: &mut Vec<u8>, export: &ExportInfo) {
    output.put_u64(export.size_bytes);
    output.put_u16(export.flags.bits());
}

pub(crate) fn decode_export_info(mut data: &[u8]) -> Result<ExportInfo, ProtocolError> {
    match (data.try_get_u64(), data.try_get_u16()) {
        (Ok(size_bytes), Ok(flags)) if data.is_empty() => {
            Ok(ExportInfo { size_bytes, flags: TransmissionFlags::from_bits_retain(flags) })
        }
        _ => Err(ProtocolError::Malformed("export information")),
    }
}
