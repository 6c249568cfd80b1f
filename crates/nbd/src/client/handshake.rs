//! The client's side of fixed-newstyle negotiation.

use bytes::{Buf, BufMut};
use snapdisk_runtime::{Connection, TlsUpgrade};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::io::read_bytes;
use crate::option::{self, OptionCode, OptionReply, ReplyType};
use crate::{ExportInfo, Features, HandshakeError, ProtocolError};

/// A dialled connection in the transmission phase.
pub struct ClientTransmission {
    pub connection: Connection,
    pub export: ExportInfo,
    pub features: Features,
}

/// It never reads ahead, sets no timeout, and no method is cancel-safe.
pub struct ClientHandshake {
    connection: Connection,
    features: Features,
}

impl ClientHandshake {
    /// Reads the greeting and sends the client's flags.
    pub async fn start(mut connection: Connection) -> Result<Self, HandshakeError> {
        let mut greeting = [0; 18];
        connection.reader.read_exact(&mut greeting).await?;
        let mut input = greeting.as_slice();
        ProtocolError::check_field("greeting magic", input.get_u64(), option::GREETING_MAGIC)?;
        ProtocolError::check_field("newstyle magic", input.get_u64(), option::OPTION_MAGIC)?;
        let flags = input.get_u16() & option::FLAG_FIXED_NEWSTYLE;
        ProtocolError::check_field("fixed-newstyle flag", flags, option::FLAG_FIXED_NEWSTYLE)?;
        connection.writer.write_u32(flags.into()).await?;
        Ok(Self { connection, features: Features::default() })
    }

    /// Like [`ClientHandshake::start`], followed by STARTTLS if `tls` is given. A refusal of
    /// STARTTLS is an error, so there is no fallback to plaintext.
    pub async fn start_with_tls(
        connection: Connection,
        tls: Option<&dyn TlsUpgrade>,
    ) -> Result<Self, HandshakeError> {
        let mut handshake = Self::start(connection).await?;
        if let Some(tls) = tls {
            handshake.send_option(OptionCode::STARTTLS, &[]).await?;
            let reply_type = handshake.read_reply(OptionCode::STARTTLS).await?.reply_type;
            ProtocolError::check_field("reply type", reply_type.0, ReplyType::ACK.0)?;
            handshake.connection = tls.upgrade(handshake.connection).await?;
        }
        Ok(handshake)
    }

    pub fn get_connection(&self) -> &Connection {
        &self.connection
    }

    /// Ends negotiation after a private option that changes the protocol.
    pub fn into_connection(self) -> Connection {
        self.connection
    }

    pub async fn send_option(
        &mut self,
        code: OptionCode,
        data: &[u8],
    ) -> Result<(), HandshakeError> {
        ProtocolError::check_length("option", data.len(), option::MAX_OPTION_BYTES)?;
        let mut output = Vec::with_capacity(16 + data.len());
        output.put_u64(option::OPTION_MAGIC);
        output.put_u32(code.0);
        option::put_string(&mut output, data);
        self.connection.writer.write_all(&output).await?;
        Ok(self.connection.writer.flush().await?)
    }

    /// Reads one reply to option `code`. An error reply becomes [`HandshakeError::Refused`].
    pub async fn read_reply(&mut self, code: OptionCode) -> Result<OptionReply, HandshakeError> {
        let mut header = [0; 20];
        self.connection.reader.read_exact(&mut header).await?;
        let mut input = header.as_slice();
        ProtocolError::check_field("reply magic", input.get_u64(), option::OPTION_REPLY_MAGIC)?;
        ProtocolError::check_field("option in reply", input.get_u32(), code.0)?;
        let reply_type = ReplyType(input.get_u32());
        let length = input.get_u32() as usize;
        ProtocolError::check_length("option reply", length, option::MAX_OPTION_REPLY_BYTES)?;
        let data = read_bytes(&mut self.connection.reader, length).await?;
        if reply_type.is_error() {
            let message = String::from_utf8_lossy(&data).into_owned();
            return Err(HandshakeError::Refused { reply_type, message });
        }
        Ok(OptionReply { reply_type, data })
    }

    /// Requests structured replies and `base:allocation`, and returns what the server granted.
    pub async fn negotiate_features(
        &mut self,
        export_name: &str,
    ) -> Result<Features, HandshakeError> {
        match self.request_features(export_name).await {
            Ok(()) | Err(HandshakeError::Refused { .. }) => Ok(self.features),
            Err(error) => Err(error),
        }
    }

    /// Enters the transmission phase with GO.
    pub async fn open_export(
        mut self,
        export_name: &str,
    ) -> Result<ClientTransmission, HandshakeError> {
        let mut data = Vec::new();
        option::put_string(&mut data, export_name.as_bytes());
        let information_request_count = 0;
        data.put_u16(information_request_count);
        self.send_option(OptionCode::GO, &data).await?;
        self.finish_open(OptionCode::GO).await
    }

    /// Enters the transmission phase after option `code`, which the server answers like GO.
    pub async fn finish_open(
        mut self,
        code: OptionCode,
    ) -> Result<ClientTransmission, HandshakeError> {
        let mut export = None;
        while let Some(reply) = self.read_until_ack(code, ReplyType::INFO).await? {
            if let Some(data) = reply.data.strip_prefix(&option::INFO_EXPORT.to_be_bytes()) {
                export = Some(option::decode_export_info(data)?);
            }
        }
        let export = export.ok_or(ProtocolError::Malformed("GO reply without NBD_INFO_EXPORT"))?;
        Ok(ClientTransmission { connection: self.connection, export, features: self.features })
    }

    async fn request_features(&mut self, export_name: &str) -> Result<(), HandshakeError> {
        self.send_option(OptionCode::STRUCTURED_REPLY, &[]).await?;
        let reply_type = self.read_reply(OptionCode::STRUCTURED_REPLY).await?.reply_type;
        ProtocolError::check_field("reply type", reply_type.0, ReplyType::ACK.0)?;
        self.features.has_structured_replies = true;

        let code = OptionCode::SET_META_CONTEXT;
        let mut data = Vec::new();
        option::put_string(&mut data, export_name.as_bytes());
        let query_count = 1;
        data.put_u32(query_count);
        option::put_string(&mut data, option::ALLOCATION_CONTEXT);
        self.send_option(code, &data).await?;
        while let Some(reply) = self.read_until_ack(code, ReplyType::META_CONTEXT).await? {
            self.features.has_block_status |= reply.data.ends_with(option::ALLOCATION_CONTEXT);
        }
        Ok(())
    }

    /// Returns the next reply, which must have `expected_type`, or `None` for the final ACK.
    async fn read_until_ack(
        &mut self,
        code: OptionCode,
        expected_type: ReplyType,
    ) -> Result<Option<OptionReply>, HandshakeError> {
        let reply = self.read_reply(code).await?;
        if reply.reply_type == ReplyType::ACK {
            return Ok(None);
        }
        ProtocolError::check_field("reply type", reply.reply_type.0, expected_type.0)?;
        Ok(Some(reply))
    }
}
