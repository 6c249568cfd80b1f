//! Reads request headers and, separately, their payloads.

use std::io;

use bytes::Bytes;
use snapdisk_runtime::{PooledReader, ReadHalf};
use tokio::io::{AsyncBufReadExt, AsyncReadExt};

use crate::io::read_bytes;
use crate::{Command, Cookie, MAX_PAYLOAD_BYTES, ProtocolError, Request, TransportError};

pub struct RequestReader {
    reader: PooledReader,
    header: [u8; Request::HEADER_BYTES],
    header_length: usize,
    unread_payload_length: usize,
}

impl RequestReader {
    pub(super) fn new(reader: ReadHalf) -> Self {
        Self {
            reader: PooledReader::new(reader),
            header: [0; Request::HEADER_BYTES],
            header_length: 0,
            unread_payload_length: 0,
        }
    }

    /// Returns the next request, not yet validated, or `None` if the stream ends between requests.
    ///
    /// It first discards the previous request's payload if the caller did not read it. After
    /// DISC the caller finishes the outstanding requests and closes. Cancel-safe.
    pub async fn read_request(&mut self) -> Result<Option<(Cookie, Request)>, TransportError> {
        self.discard_payload().await?;
        while self.header_length < Request::HEADER_BYTES {
            match self.reader.read(&mut self.header[self.header_length..]).await? {
                0 if self.header_length == 0 => return Ok(None),
                0 => return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into()),
                byte_count => self.header_length += byte_count,
            }
        }
        self.header_length = 0;
        let (cookie, request) = Request::decode(&self.header)?;
        self.unread_payload_length = request.get_payload_length() as usize;
        Ok(Some((cookie, request)))
    }

    /// Returns the payload of the last request, which is empty unless that is a WRITE.
    ///
    /// After a cancellation, such as a timeout, the connection must be closed.
    pub async fn read_payload(&mut self) -> Result<Bytes, TransportError> {
        let length = self.unread_payload_length;
        ProtocolError::check_length("WRITE payload", length, MAX_PAYLOAD_BYTES as usize)?;
        self.unread_payload_length = 0;
        Ok(read_bytes(&mut self.reader, length).await?)
    }

    /// Reports whether one of the unread requests is DISC. They can still be read afterwards.
    ///
    /// Call it only once the peer has closed: it moves the rest of the stream, which the socket's
    /// receive buffer bounds, into memory.
    pub async fn find_disconnect(&mut self) -> bool {
        let mut bytes = Vec::new();
        // TLS reports a close without `close_notify` as an error, after the data.
        let _ = self.reader.read_to_end(&mut bytes).await;
        let input = io::Cursor::new(Bytes::from(bytes));
        self.reader = PooledReader::new(Box::new(input.clone()));
        self.scan_for_disconnect(Box::new(input)).await
    }

    /// Like [`Self::find_disconnect`], with a copy of the stream from which this reader has yet to read.
    pub async fn scan_for_disconnect(&mut self, input: ReadHalf) -> bool {
        let buffered = io::Cursor::new(self.reader.get_buffered_bytes().to_vec());
        let reader = PooledReader::new(Box::new(buffered.chain(input)));
        let mut scanner = Self { reader, ..*self };
        while let Ok(Some((_, request))) = scanner.read_request().await {
            if request.command == Command::Disconnect {
                return true;
            }
        }
        false
    }

    /// Consumes the payload of a rejected WRITE without allocating for it. Cancel-safe.
    ///
    /// Call it before sending the error: some clients fail on a reply to a partly sent request.
    pub async fn discard_payload(&mut self) -> Result<(), TransportError> {
        while self.unread_payload_length > 0 {
            let byte_count = self.reader.fill_buf().await?.len().min(self.unread_payload_length);
            if byte_count == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            }
            self.reader.consume(byte_count);
            self.unread_payload_length -= byte_count;
        }
        Ok(())
    }
}
