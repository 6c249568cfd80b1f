//! Dialling, and the framing of one call.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use snapdisk_nbd::option::OptionCode;
use snapdisk_nbd::{ClientHandshake, HandshakeError};
use snapdisk_runtime::{Network, TimeoutError};

/// The recipient of a call. An incompatible change of a service needs a new option code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// Requests between servers.
    Peer,
    /// Opens a volume for a plain connection that another server accepted.
    Forward,
    Gateway,
}

impl Service {
    pub fn get_option_code(self) -> OptionCode {
        OptionCode(u32::from_be_bytes(match self {
            Self::Peer => *b"SDP1",
            Self::Forward => *b"SDF1",
            Self::Gateway => *b"SDG1",
        }))
    }

    pub fn from_option_code(code: OptionCode) -> Option<Self> {
        [Self::Peer, Self::Forward, Self::Gateway]
            .into_iter()
            .find(|service| service.get_option_code() == code)
    }
}

/// A call has no response. It may have been executed, unless the error is `Connect`.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error("cannot connect to {address}: {cause}")]
    Connect { address: String, cause: io::Error },
    #[error(transparent)]
    Handshake(#[from] HandshakeError),
    #[error("malformed message: {0}")]
    Malformed(#[from] rmp_serde::decode::Error),
    #[error(transparent)]
    Timeout(#[from] TimeoutError),
}

/// Connects to a server's NBD address. Every outgoing connection starts here. It sets no timeout.
pub async fn dial_server(
    network: &dyn Network,
    address: &str,
) -> Result<ClientHandshake, CallError> {
    let create_error = |cause| CallError::Connect { address: address.to_owned(), cause };
    let connection = network.connect(address).await.map_err(create_error)?;
    Ok(ClientHandshake::start_with_tls(connection, network.get_tls_upgrade()).await?)
}

/// Sends one request and reads its response. After an error or a cancellation, the connection
/// must be closed.
pub async fn call_service<Response: DeserializeOwned>(
    handshake: &mut ClientHandshake,
    service: Service,
    request: &impl Serialize,
) -> Result<Response, CallError> {
    let code = service.get_option_code();
    handshake.send_option(code, &encode_message(request)).await?;
    decode_message(&handshake.read_reply(code).await?.data)
}

/// Messages carry field names, so that servers of adjacent releases understand each other.
pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    rmp_serde::to_vec_named(message).expect("messages have no fallible field")
}

pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, CallError> {
    Ok(rmp_serde::from_slice(bytes)?)
}
