//! Reads simple and structured replies, and completes their requests.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use snapdisk_runtime::{BatchLimiter, PooledReader, ReadHalf};
use tokio::io::AsyncReadExt;

use super::outstanding::OutstandingRequests;
use crate::io::read_bytes;
use crate::reply;
use crate::{
    Command, Cookie, ErrorCode, Extent, ExtentFlags, MAX_PAYLOAD_BYTES, ProtocolError, Request,
    Response, TransportError,
};

/// The longest payload, and the offset that precedes it in a data chunk.
const MAX_CHUNK_BYTES: usize = MAX_PAYLOAD_BYTES as usize + 8;

pub(super) struct ReplyReader {
    reader: PooledReader,
    outstanding: Arc<OutstandingRequests>,
    partial_replies: BTreeMap<Cookie, PartialReply>,
}

impl ReplyReader {
    pub fn new(reader: ReadHalf, outstanding: Arc<OutstandingRequests>) -> Self {
        let reader = PooledReader::new(reader);
        Self { reader, outstanding, partial_replies: BTreeMap::new() }
    }

    /// Returns the reason why the connection ended.
    pub async fn run(mut self, mut batch_limiter: Option<BatchLimiter>) -> TransportError {
        loop {
            let read = pin!(self.read_message());
            let result = match &mut batch_limiter {
                Some(limiter) => {
                    let result = limiter.receive_message(read).await;
                    limiter.count_message().await;
                    result
                }
                None => read.await,
            };
            if let Err(error) = result {
                return error;
            }
        }
    }

    async fn read_message(&mut self) -> Result<(), TransportError> {
        // Both reply formats begin with a magic number, four more bytes and the cookie.
        let mut header = [0; 16];
        self.reader.read_exact(&mut header).await?;
        let mut input = header.as_slice();
        let (magic, status, cookie) = (input.get_u32(), input.get_u32(), Cookie(input.get_u64()));
        if magic != reply::SIMPLE_REPLY_MAGIC {
            ProtocolError::check_field("reply magic", magic, reply::STRUCTURED_REPLY_MAGIC)?;
        }
        let request = self.outstanding.get_request(cookie);
        let request =
            request.ok_or(ProtocolError::InvalidField { field: "cookie", value: cookie.0 })?;
        if magic == reply::STRUCTURED_REPLY_MAGIC {
            return self.read_chunk(cookie, &request, (status >> 16) as u16, status as u16).await;
        }
        let result = match (status, request.command) {
            (1.., _) => Err(ErrorCode::decode(status)),
            (0, Command::Read) => {
                Ok(Response::Data(read_bytes(&mut self.reader, request.length as usize).await?))
            }
            (0, Command::BlockStatus) => Err(ProtocolError::Malformed("BLOCK_STATUS reply"))?,
            (0, _) => Ok(Response::Done),
        };
        self.outstanding.complete(cookie, result);
        Ok(())
    }

    async fn read_chunk(
        &mut self,
        cookie: Cookie,
        request: &Request,
        flags: u16,
        chunk_type: u16,
    ) -> Result<(), TransportError> {
        let length = self.reader.read_u32().await? as usize;
        ProtocolError::check_length("reply chunk", length, MAX_CHUNK_BYTES)?;
        if chunk_type == reply::CHUNK_OFFSET_DATA
            && flags & reply::CHUNK_FLAG_DONE != 0
            && !self.partial_replies.contains_key(&cookie)
            && !self.outstanding.accepts_data(cookie)
        {
            // If the stream ends early, the next message fails.
            let mut data = (&mut self.reader).take(length as u64);
            tokio::io::copy_buf(&mut data, &mut tokio::io::sink()).await?;
            self.outstanding.complete(cookie, Ok(Response::Done));
            return Ok(());
        }
        let payload = read_bytes(&mut self.reader, length).await?;
        let mut partial = self.partial_replies.remove(&cookie).unwrap_or_default();
        partial.add_chunk(request, chunk_type, payload).ok_or(ProtocolError::InvalidField {
            field: "chunk of type",
            value: chunk_type.into(),
        })?;
        if flags & reply::CHUNK_FLAG_DONE == 0 {
            self.partial_replies.insert(cookie, partial);
        } else {
            self.outstanding.complete(cookie, partial.finish(request)?);
        }
        Ok(())
    }
}

/// The chunks of a structured reply that have arrived so far.
#[derive(Default)]
struct PartialReply {
    /// The content chunks of a READ with their offsets, in any order.
    content: Vec<(u64, Bytes)>,
    content_length: usize,
    extents: Vec<Extent>,
    error: Option<ErrorCode>,
}

impl PartialReply {
    /// Returns `None` if the chunk is malformed or does not fit the request.
    fn add_chunk(&mut self, request: &Request, chunk_type: u16, mut payload: Bytes) -> Option<()> {
        match (chunk_type, request.command) {
            (reply::CHUNK_NONE, _) if payload.is_empty() => {}
            (reply::CHUNK_OFFSET_DATA | reply::CHUNK_OFFSET_HOLE, Command::Read) => {
                let offset = payload.try_get_u64().ok()?;
                let is_hole = chunk_type == reply::CHUNK_OFFSET_HOLE;
                let length =
                    if is_hole { payload.try_get_u32().ok()? as usize } else { payload.len() };
                self.content_length += length;
                if length == 0 || self.content_length > request.length as usize {
                    return None;
                }
                self.content.push((offset, if is_hole { vec![0; length].into() } else { payload }));
            }
            (reply::CHUNK_BLOCK_STATUS, Command::BlockStatus) if self.extents.is_empty() => {
                let _context_id = payload.try_get_u32().ok()?;
                while payload.has_remaining() {
                    let length = payload.try_get_u32().ok().filter(|length| *length > 0)?;
                    let flags = ExtentFlags::from_bits_truncate(payload.try_get_u32().ok()?);
                    self.extents.push(Extent { length, flags });
                }
            }
            _ if chunk_type & reply::CHUNK_ERROR_BIT != 0 => {
                self.error.get_or_insert(ErrorCode::decode(payload.try_get_u32().ok()?));
            }
            _ => return None,
        }
        Some(())
    }

    fn finish(self, request: &Request) -> Result<Result<Response, ErrorCode>, ProtocolError> {
        Ok(match (self.error, request.command) {
            (Some(code), _) => Err(code),
            (None, Command::Read) => Ok(Response::Data(join_content(request, self.content)?)),
            (None, Command::BlockStatus) if self.extents.is_empty() => {
                return Err(ProtocolError::Malformed("BLOCK_STATUS reply"));
            }
            (None, Command::BlockStatus) => Ok(Response::Extents(self.extents)),
            (None, _) => Ok(Response::Done),
        })
    }
}

fn join_content(request: &Request, mut content: Vec<(u64, Bytes)>) -> Result<Bytes, ProtocolError> {
    content.sort_by_key(|(offset, _)| *offset);
    let mut length = 0;
    for (offset, data) in &content {
        ProtocolError::check_field("chunk offset", *offset, request.offset.wrapping_add(length))?;
        length += data.len() as u64;
    }
    ProtocolError::check_field("total length of READ chunks", length, request.length)?;
    Ok(match content.as_slice() {
        [(_, data)] => data.clone(),
        _ => content.iter().map(|(_, data)| &data[..]).collect::<Vec<_>>().concat().into(),
    })
}
