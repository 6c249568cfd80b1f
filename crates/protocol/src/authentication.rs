//! The start of every incoming connection.

use std::collections::BTreeSet;
use std::io;

use async_trait::async_trait;
use snapdisk_api::Grant;
use snapdisk_nbd::{ServerHandshake, TransportError};
use snapdisk_runtime::Connection;

/// What a client's certificate permits, and until when.
pub struct AuthenticatedClient {
    pub grant: Grant,
    /// The last second of its validity. `None` on a server without credentials.
    pub expiry_unix_seconds: Option<u64>,
}

/// The server's side of a TLS handshake that requires a client certificate.
#[async_trait]
pub trait Authenticator: Send + Sync + 'static {
    /// Returns the encrypted connection, and what the client's certificate permits.
    async fn authenticate(
        &self,
        connection: Connection,
    ) -> io::Result<(Connection, AuthenticatedClient)>;

    /// Returns the name of the credential that this server presents on its next outgoing connection.
    fn get_credential_name(&self) -> String;

    /// Replaces the names of the credentials that are refused.
    fn set_revoked_names(&self, names: &BTreeSet<String>);

    /// Returns once the credential with `grant` is refused.
    async fn wait_until_revoked(&self, grant: &Grant);
}

/// Sends the greeting and, with an `authenticator`, requires STARTTLS. Returns `None` if the client
/// gives up. It sets no timeout.
pub async fn accept_client(
    connection: Connection,
    authenticator: Option<&dyn Authenticator>,
) -> Result<Option<(ServerHandshake, AuthenticatedClient)>, TransportError> {
    let handshake = ServerHandshake::start(connection).await?;
    match authenticator {
        Some(authenticator) => {
            handshake.require_tls(|connection| authenticator.authenticate(connection)).await
        }
        None => {
            let grant = Grant::create_unrestricted();
            Ok(Some((handshake, AuthenticatedClient { grant, expiry_unix_seconds: None })))
        }
    }
}
