//! Using issued credentials, as a client and as a server.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::RwLock;
use rustls::client::Resumption;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use snapdisk_api::{ApiCredentials, ApiError, ErrorCode, Grant};
use snapdisk_protocol::Authenticator;
use snapdisk_runtime::system::SystemNetwork;
use snapdisk_runtime::{Connection, Network, TlsUpgrade};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::grant_uri::read_certificate_grant;
use crate::stream::{join_halves, split_stream};
use crate::token::TokenKey;
use crate::{CredentialError, CursorCipher, SERVER_NAME, files};

/// A certificate, its key and the authority that it trusts.
struct Identity<'a> {
    directory: &'a Path,
    roots: Arc<RootCertStore>,
    certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
}

impl<'a> Identity<'a> {
    fn load(
        directory: &'a Path,
        certificate_name: &str,
        key_name: &str,
    ) -> Result<Self, CredentialError> {
        let mut roots = RootCertStore::empty();
        roots
            .add(files::read_pem(directory, files::AUTHORITY_CERTIFICATE)?)
            .map_err(describe_error(directory))?;
        let certificate = files::read_pem(directory, certificate_name)?;
        Ok(Self {
            directory,
            roots: roots.into(),
            certificate,
            key: files::read_pem(directory, key_name)?,
        })
    }

    fn create_network(&self) -> Result<TlsNetwork, CredentialError> {
        let mut config = ClientConfig::builder_with_provider(default_provider().into())
            .with_protocol_versions(&[&TLS13])
            .map_err(describe_error(self.directory))?
            .with_root_certificates(self.roots.clone())
            .with_client_auth_cert(vec![self.certificate.clone()], self.key.clone_key())
            .map_err(describe_error(self.directory))?;
        config.resumption = Resumption::disabled();
        Ok(TlsNetwork(Arc::new(config).into()))
    }

    fn create_acceptor(
        &self,
        verifier: Arc<dyn ClientCertVerifier>,
    ) -> Result<TlsAcceptor, CredentialError> {
        // NBD requires TLS 1.2. All of rustls's suites for it have forward secrecy and AEAD.
        let mut config = ServerConfig::builder_with_provider(default_provider().into())
            .with_protocol_versions(&[&TLS13, &TLS12])
            .map_err(describe_error(self.directory))?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![self.certificate.clone()], self.key.clone_key())
            .map_err(describe_error(self.directory))?;
        // A resumed session would skip the check of the certificate's expiry.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        config.require_ems = true;
        Ok(Arc::new(config).into())
    }
}

fn describe_error(directory: &Path) -> impl Fn(rustls::Error) -> CredentialError {
    |cause| CredentialError::Tls { directory: directory.to_owned(), cause }
}

/// The operating system's sockets, with a certificate for servers that require STARTTLS.
#[derive(Clone)]
pub struct TlsNetwork(TlsConnector);

impl TlsNetwork {
    /// Loads a client's credentials.
    pub fn load(directory: &Path) -> Result<Self, CredentialError> {
        Identity::load(directory, files::CLIENT_CERTIFICATE, files::CLIENT_KEY)?.create_network()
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
        let stream =
            self.0.connect(name, join_halves(connection.reader, connection.writer)).await?;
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

pub struct ServerCredentials {
    /// For calls to other servers.
    pub network: TlsNetwork,
    /// Requests no client certificate: API clients present a token.
    pub api_acceptor: TlsAcceptor,
    pub cursor_cipher: CursorCipher,
    nbd_acceptor: TlsAcceptor,
    token_key: TokenKey,
    revoked_names: RwLock<BTreeSet<String>>,
}

impl ServerCredentials {
    pub fn load(directory: &Path) -> Result<Self, CredentialError> {
        let identity = Identity::load(directory, files::SERVER_CERTIFICATE, files::SERVER_KEY)?;
        let token_key = TokenKey::load(directory)?;
        let verifier = WebPkiClientVerifier::builder_with_provider(
            identity.roots.clone(),
            default_provider().into(),
        )
        .build();
        Ok(Self {
            network: identity.create_network()?,
            api_acceptor: identity.create_acceptor(WebPkiClientVerifier::no_client_auth())?,
            nbd_acceptor: identity
                .create_acceptor(verifier.expect("there is one root and no revocation list"))?,
            cursor_cipher: CursorCipher::new(&token_key),
            token_key,
            revoked_names: RwLock::default(),
        })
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

    fn check_revocation(&self, grant: Grant) -> Result<Grant, ApiError> {
        if self.revoked_names.read().contains(&grant.name) {
            let message = format!("credential {:?} is revoked", grant.name);
            return Err(ApiError::new(ErrorCode::Unauthenticated, message));
        }
        Ok(grant)
    }
}

#[async_trait]
impl Authenticator for ServerCredentials {
    async fn authenticate(&self, connection: Connection) -> io::Result<(Connection, Grant)> {
        let stream =
            self.nbd_acceptor.accept(join_halves(connection.reader, connection.writer)).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let grant = certificate
            .and_then(read_certificate_grant)
            .ok_or_else(|| io::Error::other("the client's certificate has no grant"))?;
        let grant = self.check_revocation(grant).map_err(io::Error::other)?;
        let (reader, writer) = split_stream(stream.into());
        Ok((Connection { reader, writer, ..connection }, grant))
    }

    fn set_revoked_names(&self, names: &BTreeSet<String>) {
        self.revoked_names.write().clone_from(names);
    }
}
