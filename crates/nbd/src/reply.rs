//! Replies of the transmission phase.

use std::ops::Range;

use bytes::{BufMut, Bytes};

use crate::io::WriteBatch;
use crate::{Command, CommandFlags, Cookie, ErrorCode, Features, Request};

pub(crate) const SIMPLE_REPLY_MAGIC: u32 = 0x6744_6698;
pub(crate) const STRUCTURED_REPLY_MAGIC: u32 = 0x668e_33ef;
pub(crate) const CHUNK_FLAG_DONE: u16 = 1;
pub(crate) const CHUNK_NONE: u16 = 0;
pub(crate) const CHUNK_OFFSET_DATA: u16 = 1;
pub(crate) const CHUNK_OFFSET_HOLE: u16 = 2;
pub(crate) const CHUNK_BLOCK_STATUS: u16 = 5;
pub(crate) const CHUNK_ERROR_BIT: u16 = 1 << 15;
const CHUNK_ERROR: u16 = CHUNK_ERROR_BIT | 1;

/// The identifier that a server assigns to `base:allocation`, its only metadata context.
pub(crate) const ALLOCATION_CONTEXT_ID: u32 = 1;

/// The specification's limit on the extents of one reply.
const MAX_EXTENT_COUNT: usize = 1 << 20;

bitflags::bitflags! {
    /// The status of an extent in the `base:allocation` context. No flag means data.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct ExtentFlags: u32 {
        const HOLE = 1 << 0;
        const ZERO = 1 << 1;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub length: u32,
    pub flags: ExtentFlags,
}

/// The result of a successful request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    Done,
    /// The whole range of a READ.
    Data(Bytes),
    /// Consecutive extents from the offset of a BLOCK_STATUS.
    Extents(Vec<Extent>),
}

/// Answers a valid BLOCK_STATUS request from the ascending byte ranges that hold data.
pub fn build_extents(request: &Request, data_ranges: &[Range<u64>]) -> Vec<Extent> {
    let end = request.offset + u64::from(request.length);
    let mut extents: Vec<Extent> = Vec::new();
    let mut position = request.offset;
    let mut extend_to = |boundary: u64, flags| {
        let length = boundary.min(end).saturating_sub(position) as u32;
        position += u64::from(length);
        match extents.last_mut() {
            Some(last) if last.flags == flags => last.length += length,
            _ if length > 0 => extents.push(Extent { length, flags }),
            _ => {}
        }
    };
    for range in data_ranges {
        extend_to(range.start, ExtentFlags::all());
        extend_to(range.end, ExtentFlags::empty());
    }
    extend_to(end, ExtentFlags::all());
    let is_single = request.flags.contains(CommandFlags::REQ_ONE);
    extents.truncate(if is_single { 1 } else { MAX_EXTENT_COUNT });
    extents
}

/// Appends a complete reply. A structured reply is always one chunk, which satisfies the DF flag.
pub(crate) fn encode_reply(
    batch: &mut WriteBatch,
    features: Features,
    cookie: Cookie,
    request: &Request,
    result: Result<Response, ErrorCode>,
) {
    let is_structured = features.has_structured_replies
        && matches!(request.command, Command::Read | Command::BlockStatus);
    let output = batch.get_header_buffer();
    match result {
        Ok(Response::Done) => put_simple_header(output, cookie, 0),
        Ok(Response::Data(data)) => {
            assert_eq!(data.len(), request.length as usize, "READ reply of the wrong length");
            if is_structured {
                put_chunk_header(output, cookie, CHUNK_OFFSET_DATA, 8 + data.len());
                output.put_u64(request.offset);
            } else {
                put_simple_header(output, cookie, 0);
            }
            batch.push_payload(data);
        }
        Ok(Response::Extents(extents)) => {
            put_chunk_header(output, cookie, CHUNK_BLOCK_STATUS, 4 + 8 * extents.len());
            output.put_u32(ALLOCATION_CONTEXT_ID);
            for extent in extents {
                output.put_u32(extent.length);
                output.put_u32(extent.flags.bits());
            }
        }
        Err(code) if is_structured => {
            put_chunk_header(output, cookie, CHUNK_ERROR, 6);
            output.put_u32(code as u32);
            let message_length = 0;
            output.put_u16(message_length);
        }
        Err(code) => put_simple_header(output, cookie, code as u32),
    }
}

fn put_simple_header(output: &mut impl BufMut, cookie: Cookie, error: u32) {
    output.put_u32(SIMPLE_REPLY_MAGIC);
    output.put_u32(error);
    output.put_u64(cookie.0);
}

fn put_chunk_header(output: &mut impl BufMut, cookie: Cookie, chunk_type: u16, length: usize) {
    output.put_u32(STRUCTURED_REPLY_MAGIC);
    output.put_u16(CHUNK_FLAG_DONE);
    output.put_u16(chunk_type);
    output.put_u64(cookie.0);
    output.put_u32(length as u32);
}
