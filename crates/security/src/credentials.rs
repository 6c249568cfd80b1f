//! Using issued credentials, as a client and as a server.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use aws_lc_rs::hmac;
use rustls::pki_types::ServerName;
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use snapdisk_api::{ApiCredentials, ApiError, ErrorCode, Grant};
use snapdisk_protocol::{AuthenticatedClient, Authenticator};
use snapdisk_runtime::system::SystemNetwork;
use snapdisk_runtime::{Connection, Network, TlsUpgrade};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::grant_uri::read_certificate_grant;
use crate::identity::{Identity, Role, read_expiry_unix_seconds};
use crate::renewal::Renewable;
use crate::revocation::{RevocationVerifier, RevokedNames};
use crate::stream::{join_halves, split_stream};
use crate::token::TokenKey;
use crate::{CredentialError, CursorCipher, SERVER_NAME, files};

/// The operating system's sockets, with a certificate for servers that require STARTTLS. New
/// connections use a renewed certificate.
#[derive(Clone)]
pub struct TlsNetwork(Arc<Renewable<ClientSettings>>);

#[derive(Clone)]
struct ClientSettings {
    connector: TlsConnector,
    expiry_unix_seconds: Option<u64>,
    /// `None` for a client's certificate.
    server_credential_name: Option<String>,
}

impl TlsNetwork {
    /// Loads a client's credentials.
    pub fn load(directory: &Path) -> Result<Self, CredentialError> {
        Self::load_for_role(directory, Role::Client)
    }

    fn load_for_role(directory: &Path, role: Role) -> Result<Self, CredentialError> {
        let build = |identity: &Identity| {
            Ok(ClientSettings {
                connector: identity.create_connector()?,
                expiry_unix_seconds: identity.get_expiry_unix_seconds(),
                server_credential_name: identity.get_server_credential_name().ok(),
            })
        };
        Ok(Self(Renewable::load(directory, role, build)?.into()))
    }

    /// Returns when the certificate of the next connection expires.
    pub fn get_expiry_unix_seconds(&self) -> Option<u64> {
        self.0.get_current().expiry_unix_seconds
    }
}

#[async_trait]
impl Network for TlsNetwork {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        SystemNetwork.connect(address).await
    }

    fn get_tls_upgrade(&self) -> Option<&dyn TlsUpgrade> {
        Some(self)
    }
}

#[async_trait]
impl TlsUpgrade for TlsNetwork {
    async fn upgrade(&self, connection: Connection) -> io::Result<Connection> {
        let name = ServerName::try_from(SERVER_NAME).map_err(io::Error::other)?;
        let connector = self.0.get_current().connector;
        let stream =
            connector.connect(name, join_halves(connection.reader, connection.writer)).await?;
        let (reader, writer) = split_stream(stream.into());
        Ok(Connection { reader, writer, ..connection })
    }
}

/// Loads the part of a client's credentials that is for HTTPS.
pub fn load_api_credentials(directory: &Path) -> Result<ApiCredentials, CredentialError> {
    let parse_token =
        |text: &str| text.bytes().all(|byte| byte.is_ascii_graphic()).then(|| text.to_owned());
    Ok(ApiCredentials {
        authority_certificate_pem: files::read_certificate_pem(directory)?,
        bearer_token: files::parse_file(directory, files::API_TOKEN, "a token", parse_token)?,
    })
}

/// New connections use a renewed certificate.
pub struct ServerCredentials {
    /// For calls to other servers.
    pub network: TlsNetwork,
    pub cursor_cipher: CursorCipher,
    acceptors: Renewable<Acceptors>,
    token_key: TokenKey,
    revoked_names: RevokedNames,
}

#[derive(Clone)]
struct Acceptors {
    api: TlsAcceptor,
    nbd: TlsAcceptor,
    client_verifier: Arc<dyn ClientCertVerifier>,
}

impl ServerCredentials {
    pub fn load(directory: &Path) -> Result<Self, CredentialError> {
        let revoked_names = RevokedNames::default();
        let verifier_names = revoked_names.clone();
        let acceptors = Renewable::load(directory, Role::Server, move |identity| {
            identity.get_server_credential_name()?;
            let (inner, revoked_names) =
                (identity.create_client_verifier(), verifier_names.clone());
            Ok(Acceptors {
                api: identity.create_acceptor(WebPkiClientVerifier::no_client_auth())?,
                nbd: identity
                    .create_acceptor(Arc::new(RevocationVerifier { inner, revoked_names }))?,
                client_verifier: identity.create_client_verifier(),
            })
        })?;
        let token_key = TokenKey::load(directory)?;
        Ok(Self {
            network: TlsNetwork::load_for_role(directory, Role::Server)?,
            cursor_cipher: CursorCipher::new(&token_key),
            acceptors,
            token_key,
            revoked_names,
        })
    }

    /// It requests no client certificate: API clients present a token.
    pub fn get_api_acceptor(&self) -> TlsAcceptor {
        self.acceptors.get_current().api
    }

    pub fn verify_token(&self, token: &str) -> Result<Grant, ApiError> {
        let grant = self.token_key.verify_token(token).map_err(|error| {
            let cause = match error.kind() {
                jsonwebtoken::errors::ErrorKind::ExpiredSignature => "has expired",
                _ => "was not issued by this cluster's authority",
            };
            ApiError::new(ErrorCode::Unauthenticated, format!("the bearer token {cause}"))
        })?;
        self.check_revocation(grant)
    }

    /// Returns 16 hexadecimal digits that are equal on all servers, and do not reveal `text`.
    pub fn compute_keyed_digest(&self, text: &str) -> String {
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.token_key.0.as_bytes());
        hex::encode(&hmac::sign(&key, format!("digest {text}").as_bytes()).as_ref()[..8])
    }

    /// Returns the revoked names once they differ from `known_names`.
    pub async fn wait_for_revocation_change(
        &self,
        known_names: &BTreeSet<String>,
    ) -> BTreeSet<String> {
        self.revoked_names.wait_for(|names| (names != known_names).then(|| names.clone())).await
    }

    /// Fails if `revoked_names` has this server's own credential, which its peers would refuse.
    pub fn check_not_self_revocation<'a>(
        &self,
        revoked_names: impl IntoIterator<Item = &'a String>,
    ) -> Result<(), ApiError> {
        let name = self.get_credential_name();
        if revoked_names.into_iter().any(|revoked| *revoked == name) {
            let message = format!("credential {name:?} cannot be revoked, because servers use it");
            return Err(ApiError::new(ErrorCode::InvalidArgument, message));
        }
        Ok(())
    }

    fn check_revocation(&self, grant: Grant) -> Result<Grant, ApiError> {
        match grant.describe_revocation(&self.revoked_names.lock()) {
            Some(message) => Err(ApiError::new(ErrorCode::Unauthenticated, message)),
            None => Ok(grant),
        }
    }
}

#[async_trait]
impl Authenticator for ServerCredentials {
    async fn authenticate(
        &self,
        connection: Connection,
    ) -> io::Result<(Connection, AuthenticatedClient)> {
        let Acceptors { nbd: acceptor, client_verifier, .. } = self.acceptors.get_current();
        let stream = acceptor.accept(join_halves(connection.reader, connection.writer)).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let grant = certificate
            .and_then(read_certificate_grant)
            .ok_or_else(|| io::Error::other("the client's certificate has no grant"))?;
        let client = AuthenticatedClient {
            grant: self.check_revocation(grant).map_err(io::Error::other)?,
            expiry_unix_seconds: certificate
                .and_then(|certificate| read_expiry_unix_seconds(&*client_verifier, certificate)),
        };
        let (reader, writer) = split_stream(stream.into());
        Ok((Connection { reader, writer, ..connection }, client))
    }

    fn get_credential_name(&self) -> String {
        self.network.0.get_current().server_credential_name.unwrap_or_default()
    }

    fn set_revoked_names(&self, names: &BTreeSet<String>) {
        // An update wakes the task of every connection.
        if *self.revoked_names.lock() != *names {
            self.revoked_names.update(|revoked| revoked.clone_from(names));
        }
    }

    async fn wait_until_revoked(&self, grant: &Grant) {
        self.revoked_names.wait_until(|names| grant.describe_revocation(names).is_some()).await;
    }
}
