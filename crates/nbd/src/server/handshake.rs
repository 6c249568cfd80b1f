//! The server's side of fixed-newstyle negotiation.

use bytes::{Buf, BufMut, Bytes};
use snapdisk_runtime::Connection;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::io::read_bytes;
use crate::option::{self, OptionCode, ReplyType};
use crate::reply::ALLOCATION_CONTEXT_ID;
use crate::{
    ExportInfo, Features, MAX_PAYLOAD_BYTES, ProtocolError, ServerTransmission, TransmissionFlags,
    TransportError,
};

const MIN_BLOCK_BYTES: u32 = 1;
const PREFERRED_BLOCK_BYTES: u32 = 4096;
/// Bounds the memory that a client can occupy before it has authenticated.
const MAX_PLAINTEXT_OPTION_BYTES: usize = 2 * option::MAX_STRING_BYTES;
const EXPORT_NAME_PADDING_BYTES: usize = 124;

/// An option that the caller must answer, with the named method or [`ServerHandshake::reject`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HandshakeEvent {
    /// LIST: [`ServerHandshake::send_export_list`].
    List,
    /// INFO: [`ServerHandshake::send_export_info`].
    Info { export_name: String },
    /// GO or EXPORT_NAME: [`ServerHandshake::accept_export`].
    Open { export_name: String },
    /// Any other option: [`ServerHandshake::send_reply`], or reject it with `ERR_UNSUP`.
    Other { code: OptionCode, data: Bytes },
}

/// Answers the options that only concern the protocol, and returns the others as events.
///
/// It never reads ahead, so the connection can be taken over after any option. It sets no
/// timeout, and no method is cancel-safe.
pub struct ServerHandshake {
    connection: Connection,
    omits_padding: bool,
    /// The option that replies refer to.
    current_option: OptionCode,
    is_ended: bool,
    features: Features,
    /// The export for which the client selected `base:allocation`.
    context_export_name: Option<String>,
    output: Vec<u8>,
}

impl ServerHandshake {
    /// Sends the greeting and reads the client's flags.
    pub async fn start(mut connection: Connection) -> Result<Self, TransportError> {
        let server_flags = option::FLAG_FIXED_NEWSTYLE | option::FLAG_NO_ZEROES;
        let mut greeting = Vec::new();
        greeting.put_u64(option::GREETING_MAGIC);
        greeting.put_u64(option::OPTION_MAGIC);
        greeting.put_u16(server_flags);
        connection.writer.write_all(&greeting).await?;
        connection.writer.flush().await?;
        let client_flags = connection.reader.read_u32().await?;
        let unknown_flags = client_flags & !u32::from(server_flags);
        ProtocolError::check_field("client flags", unknown_flags, 0u32)?;
        Ok(Self {
            connection,
            omits_padding: client_flags & u32::from(option::FLAG_NO_ZEROES) != 0,
            current_option: OptionCode::ABORT,
            is_ended: false,
            features: Features::default(),
            context_export_name: None,
            output: Vec::new(),
        })
    }

    /// Refuses every option until STARTTLS (the specification's FORCEDTLS mode), and continues on
    /// the connection that `upgrade` returns. Returns `None` if the client gives up.
    pub async fn require_tls<T, F>(
        mut self,
        upgrade: impl FnOnce(Connection) -> F,
    ) -> Result<Option<(Self, T)>, TransportError>
    where
        F: Future<Output = std::io::Result<(Connection, T)>>,
    {
        while !self.is_ended {
            let Some(data) = self.read_option(MAX_PLAINTEXT_OPTION_BYTES).await? else { break };
            match self.current_option {
                OptionCode::STARTTLS if data.is_empty() => {
                    self.send_reply(ReplyType::ACK, &[]).await?;
                    let (connection, output) = upgrade(self.connection).await?;
                    return Ok(Some((Self { connection, ..self }, output)));
                }
                OptionCode::STARTTLS => {
                    self.reject(ReplyType::ERR_INVALID, "STARTTLS takes no data").await?
                }
                OptionCode::ABORT => self.acknowledge_abort().await,
                _ => {
                    let message = "the server requires TLS with a client certificate";
                    self.reject(ReplyType::ERR_TLS_REQD, message).await?;
                }
            }
        }
        Ok(None)
    }

    pub fn get_connection(&self) -> &Connection {
        &self.connection
    }

    /// Ends negotiation after a private option that changes the protocol.
    pub fn into_connection(self) -> Connection {
        self.connection
    }

    /// Returns `None` when the connection must be closed without an error.
    pub async fn read_event(&mut self) -> Result<Option<HandshakeEvent>, TransportError> {
        while !self.is_ended {
            let Some(data) = self.read_option(option::MAX_OPTION_BYTES).await? else { break };
            if self.current_option == OptionCode::ABORT {
                self.acknowledge_abort().await;
                break;
            }
            match self.handle_option(data) {
                Ok(Some(event)) => return Ok(Some(event)),
                Ok(None) => self.send_reply(ReplyType::ACK, &[]).await?,
                Err(error) => self.reject(ReplyType::ERR_INVALID, &error.to_string()).await?,
            }
        }
        Ok(None)
    }

    /// Sends one reply to the current option.
    pub async fn send_reply(
        &mut self,
        reply_type: ReplyType,
        data: &[u8],
    ) -> Result<(), TransportError> {
        ProtocolError::check_length("option reply", data.len(), option::MAX_OPTION_REPLY_BYTES)?;
        self.queue_reply(reply_type, data);
        self.send_output().await
    }

    /// Refuses the current option. EXPORT_NAME has no error reply, so it ends the handshake.
    pub async fn reject(&mut self, error: ReplyType, message: &str) -> Result<(), TransportError> {
        if self.current_option == OptionCode::EXPORT_NAME {
            self.is_ended = true;
            return Ok(());
        }
        let length = message.floor_char_boundary(option::MAX_STRING_BYTES);
        self.send_reply(error, &message.as_bytes()[..length]).await
    }

    pub async fn send_export_list(&mut self, names: &[String]) -> Result<(), TransportError> {
        for name in names {
            let mut data = Vec::new();
            option::put_string(&mut data, name.as_bytes());
            self.queue_reply(ReplyType::SERVER, &data);
        }
        self.send_reply(ReplyType::ACK, &[]).await
    }

    pub async fn send_export_info(&mut self, export: &ExportInfo) -> Result<(), TransportError> {
        let mut data = option::INFO_EXPORT.to_be_bytes().to_vec();
        self.put_export_info(&mut data, export);
        self.queue_reply(ReplyType::INFO, &data);
        let mut data = option::INFO_BLOCK_SIZE.to_be_bytes().to_vec();
        for size in [MIN_BLOCK_BYTES, PREFERRED_BLOCK_BYTES, MAX_PAYLOAD_BYTES] {
            data.put_u32(size);
        }
        self.queue_reply(ReplyType::INFO, &data);
        self.send_reply(ReplyType::ACK, &[]).await
    }

    /// Enters the transmission phase. After a private option it replies as it does to GO.
    pub async fn accept_export(
        mut self,
        export: &ExportInfo,
    ) -> Result<ServerTransmission, TransportError> {
        if self.current_option == OptionCode::EXPORT_NAME {
            let mut output = Vec::new();
            self.put_export_info(&mut output, export);
            output.put_bytes(0, if self.omits_padding { 0 } else { EXPORT_NAME_PADDING_BYTES });
            self.output = output;
            self.send_output().await?;
        } else {
            self.send_export_info(export).await?;
        }
        Ok(ServerTransmission::new(self.connection, self.features))
    }

    async fn acknowledge_abort(&mut self) {
        // The specification allows the client to close without waiting for this reply.
        let _ = self.send_reply(ReplyType::ACK, &[]).await;
        self.is_ended = true;
    }

    async fn read_option(&mut self, max_length: usize) -> Result<Option<Bytes>, TransportError> {
        let mut header = [0; 16];
        let reader = &mut self.connection.reader;
        match reader.read(&mut header).await? {
            0 => return Ok(None),
            byte_count => reader.read_exact(&mut header[byte_count..]).await?,
        };
        let mut input = header.as_slice();
        ProtocolError::check_field("option magic", input.get_u64(), option::OPTION_MAGIC)?;
        self.current_option = OptionCode(input.get_u32());
        let length = input.get_u32() as usize;
        ProtocolError::check_length("option", length, max_length)?;
        Ok(Some(read_bytes(reader, length).await?))
    }

    /// Returns `None` if the option needs only an acknowledgement.
    fn handle_option(&mut self, data: Bytes) -> Result<Option<HandshakeEvent>, ProtocolError> {
        let event = match self.current_option {
            OptionCode::EXPORT_NAME => self.open_export(option::decode_name(&data)?),
            OptionCode::GO => self.open_export(option::decode_export_request(&data)?),
            OptionCode::INFO => {
                HandshakeEvent::Info { export_name: option::decode_export_request(&data)? }
            }
            OptionCode::LIST => {
                ProtocolError::check_length("LIST option", data.len(), 0)?;
                HandshakeEvent::List
            }
            OptionCode::STRUCTURED_REPLY => {
                ProtocolError::check_length("STRUCTURED_REPLY option", data.len(), 0)?;
                self.features.has_structured_replies = true;
                return Ok(None);
            }
            OptionCode::LIST_META_CONTEXT => return self.list_contexts(&data).map(|()| None),
            OptionCode::SET_META_CONTEXT => return self.select_contexts(&data).map(|()| None),
            code => HandshakeEvent::Other { code, data },
        };
        Ok(Some(event))
    }

    fn open_export(&mut self, export_name: String) -> HandshakeEvent {
        self.features.has_block_status = self.context_export_name.as_ref() == Some(&export_name);
        HandshakeEvent::Open { export_name }
    }

    fn list_contexts(&mut self, data: &[u8]) -> Result<(), ProtocolError> {
        let (_, queries) = option::decode_context_request(data)?;
        let is_match = |query: &&[u8]| *query == b"base:" || *query == option::ALLOCATION_CONTEXT;
        if queries.is_empty() || queries.iter().any(is_match) {
            self.queue_context(0);
        }
        Ok(())
    }

    fn select_contexts(&mut self, data: &[u8]) -> Result<(), ProtocolError> {
        // Even a failed selection replaces the previous one.
        self.context_export_name = None;
        if !self.features.has_structured_replies {
            return Err(ProtocolError::Malformed("SET_META_CONTEXT before STRUCTURED_REPLY"));
        }
        let (export_name, queries) = option::decode_context_request(data)?;
        if queries.contains(&option::ALLOCATION_CONTEXT) {
            self.context_export_name = Some(export_name);
            self.queue_context(ALLOCATION_CONTEXT_ID);
        }
        Ok(())
    }

    fn put_export_info(&self, output: &mut Vec<u8>, export: &ExportInfo) {
        let mut export = *export;
        export.flags.set(TransmissionFlags::SEND_DF, self.features.has_structured_replies);
        option::put_export_info(output, &export);
    }

    fn queue_context(&mut self, context_id: u32) {
        let data = [&context_id.to_be_bytes(), option::ALLOCATION_CONTEXT].concat();
        self.queue_reply(ReplyType::META_CONTEXT, &data);
    }

    fn queue_reply(&mut self, reply_type: ReplyType, data: &[u8]) {
        self.output.put_u64(option::OPTION_REPLY_MAGIC);
        self.output.put_u32(self.current_option.0);
        self.output.put_u32(reply_type.0);
        option::put_string(&mut self.output, data);
    }

    async fn send_output(&mut self) -> Result<(), TransportError> {
        self.connection.writer.write_all(&std::mem::take(&mut self.output)).await?;
        Ok(self.connection.writer.flush().await?)
    }
}
