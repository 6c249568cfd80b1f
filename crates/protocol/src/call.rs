//! Dialling, and the framing of one call.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use snapdisk_nbd::option::OptionCode;
use snapdisk_nbd::{ClientHandshake, HandshakeError, TransportError};
use snapdisk_runtime::{Network, TimeoutError};

/// The recipient of a call. Its option code is three letters and a digit, the version, which an
/// incompatible change must raise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// Requests between servers.
    Peer,
    /// Opens a volume for a plain connection that another server accepted.
    Forward,
    Gateway,
    /// See [`crate::Introduction`].
    Introduction,
    /// Creates or seals a replica of a log.
    Replica,
}

impl Service {
    pub fn get_option_code(self) -> OptionCode {
        OptionCode(u32::from_be_bytes(match self {
            Self::Peer => *b"SDP1",
            Self::Forward => *b"SDF1",
            Self::Gateway => *b"SDG1",
            Self::Introduction => *b"SDI1",
            Self::Replica => *b"SDR1",
        }))
    }

    /// Returns the service that `code` names, in any version.
    pub fn from_option_code(code: OptionCode) -> Option<Self> {
        [Self::Peer, Self::Forward, Self::Gateway, Self::Introduction, Self::Replica]
            .into_iter()
            .find(|service| service.get_option_code().0 >> 8 == code.0 >> 8)
    }

    /// Decodes the request of a call with option `code`.
    pub fn decode_request<T: DeserializeOwned>(
        self,
        code: OptionCode,
        data: &[u8],
    ) -> Result<T, IncompatibleCall> {
        let get_version = |code: OptionCode| char::from(code.0.to_be_bytes()[3]);
        let (supported, received) = (get_version(self.get_option_code()), get_version(code));
        if received != supported {
            return Err(IncompatibleCall::Version { service: self, supported, received });
        }
        Ok(rmp_serde::from_slice(data)?)
    }
}

/// The caller runs another release. The messages complete "server NAME ...".
#[derive(Debug, thiserror::Error)]
pub enum IncompatibleCall {
    #[error("supports version {supported} of the {service:?} protocol, not version {}", received.escape_default())]
    Version { service: Service, supported: char, received: char },
    #[error("cannot decode the request: {0}")]
    Request(#[from] rmp_serde::decode::Error),
}

/// A call has no response. It may have been executed, unless the error is `Connect` or
/// `WrongRecipient`.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error("cannot connect to {address}: {cause}")]
    Connect { address: String, cause: io::Error },
    /// Another process than the expected one listens at the address.
    #[error("{0}")]
    WrongRecipient(String),
    #[error(transparent)]
    Handshake(#[from] HandshakeError),
    #[error("malformed message: {0}")]
    Malformed(#[from] rmp_serde::decode::Error),
    #[error(transparent)]
    Timeout(#[from] TimeoutError),
}

impl CallError {
    /// Reports whether no process, or another one than the recipient, appears to have its address.
    pub fn is_process_absent(&self) -> bool {
        match self {
            Self::Connect { cause, .. } => cause.kind() == io::ErrorKind::ConnectionRefused,
            error => matches!(error, Self::WrongRecipient(_)),
        }
    }

    /// Reports whether the server is running, but does not accept this caller's protocol or
    /// credentials, or the caller does not accept its certificate.
    pub fn is_rejection(&self) -> bool {
        match self {
            Self::Handshake(HandshakeError::Refused { .. }) => true,
            Self::Handshake(HandshakeError::Transport(TransportError::Io(error))) => {
                error.kind() == io::ErrorKind::InvalidData
            }
            _ => false,
        }
    }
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
