//! The first call of a connection, which says whom the caller expects at the address.
//!
//! An address identifies nothing: it is reused, and a copy of a bucket holds the addresses of the
//! original's servers. A copy also holds any identifier that the bucket could give its cluster. What
//! it lacks is the logs that are created afterwards, so a cluster is named by one of its logs.

use serde::{Deserialize, Serialize};
use snapdisk_format::LogId;
use snapdisk_format::manifest::Incarnation;
use snapdisk_nbd::option::ReplyType;
use snapdisk_nbd::{ClientHandshake, HandshakeError};
use snapdisk_runtime::Network;

use crate::{CallError, Service, call_service, dial_server};

/// The reply of a server whose process has never run [`Introduction::recipient`].
pub const WRONG_RECIPIENT_REPLY: ReplyType = ReplyType::ERR_UNKNOWN;

/// Applies to all later calls of its connection. The response is the server's latest log.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Introduction {
    /// An incarnation of the process that the caller expects. `None` for any server.
    pub recipient: Option<LogId>,
    /// A log that the recipient's bucket must hold: a calling server's own, or that of the last
    /// server that has answered a gateway. `None` only until a gateway has its first answer.
    pub cluster_log: Option<LogId>,
}

/// Returns the server's latest log.
pub async fn send_introduction(
    handshake: &mut ClientHandshake,
    introduction: Introduction,
) -> Result<LogId, CallError> {
    match call_service(handshake, Service::Introduction, &introduction).await {
        Err(CallError::Handshake(HandshakeError::Refused {
            reply_type: WRONG_RECIPIENT_REPLY,
            message,
        })) => Err(CallError::WrongRecipient(message)),
        result => result,
    }
}

/// Connects the server with the log `caller` to the process that runs `member`. It sets no timeout.
pub async fn dial_member(
    network: &dyn Network,
    caller: LogId,
    member: &Incarnation,
) -> Result<ClientHandshake, CallError> {
    let mut handshake = dial_server(network, &member.address).await?;
    let introduction = Introduction { recipient: Some(member.log), cluster_log: Some(caller) };
    send_introduction(&mut handshake, introduction).await?;
    Ok(handshake)
}
