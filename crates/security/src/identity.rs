//! A certificate, its key and the authority that it trusts.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustls::client::Resumption;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::version::{TLS12, TLS13};
use rustls::{CertificateError, ClientConfig, RootCertStore, ServerConfig};
use snapdisk_api::Access;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::grant_uri::read_certificate_grant;
use crate::{CredentialError, files};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Client,
    Server,
}

pub struct Identity {
    directory: PathBuf,
    role: Role,
    authority: CertificateDer<'static>,
    roots: Arc<RootCertStore>,
    certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
}

impl Identity {
    pub fn load(directory: &Path, role: Role) -> Result<Self, CredentialError> {
        let (certificate_name, key_name) = match role {
            Role::Client => (files::CLIENT_CERTIFICATE, files::CLIENT_KEY),
            Role::Server => (files::SERVER_CERTIFICATE, files::SERVER_KEY),
        };
        let authority: CertificateDer<'_> =
            files::read_pem(directory, files::AUTHORITY_CERTIFICATE)?;
        let mut roots = RootCertStore::empty();
        roots.add(authority.clone()).map_err(describe_error(directory))?;
        let identity = Self {
            directory: directory.to_owned(),
            role,
            authority,
            roots: roots.into(),
            certificate: files::read_pem(directory, certificate_name)?,
            key: files::read_pem(directory, key_name)?,
        };
        if role == Role::Server {
            identity.get_server_credential_name()?;
        }
        Ok(identity)
    }

    pub fn has_same_certificates(&self, other: &Self) -> bool {
        self.certificate == other.certificate && self.authority == other.authority
    }

    /// Refuses an identity that other processes would reject, or that `previous` cannot change to.
    pub fn check_renewal_of(&self, previous: &Self) -> Result<(), CredentialError> {
        // The token key belongs to the authority, and is read only at the start.
        if self.role == Role::Server && self.authority != previous.authority {
            return Err(CredentialError::AuthorityChanged { directory: self.directory.clone() });
        }
        self.verify_certificate(UnixTime::now()).map_err(describe_error(&self.directory))
    }

    /// Returns `None` for a malformed certificate.
    pub fn get_expiry_unix_seconds(&self) -> Option<u64> {
        read_expiry_unix_seconds(&*self.create_client_verifier(), &self.certificate)
    }

    /// Returns the name in a server's certificate, and fails for a client's.
    pub fn get_server_credential_name(&self) -> Result<String, CredentialError> {
        let grant = read_certificate_grant(&self.certificate);
        grant.filter(|grant| grant.access == Access::Peer).map(|grant| grant.name).ok_or_else(
            || CredentialError::Malformed {
                path: self.directory.join(files::SERVER_CERTIFICATE),
                expected: "a server's certificate, from `snapdisk credentials issue-server`",
            },
        )
    }

    /// A server's certificate is also a client's, for its calls to other servers.
    fn verify_certificate(&self, time: UnixTime) -> Result<(), rustls::Error> {
        self.create_client_verifier().verify_client_cert(&self.certificate, &[], time).map(drop)
    }

    pub fn create_client_verifier(&self) -> Arc<dyn ClientCertVerifier> {
        WebPkiClientVerifier::builder_with_provider(self.roots.clone(), default_provider().into())
            .build()
            .expect("there is one root and no revocation list")
    }

    pub fn create_connector(&self) -> Result<TlsConnector, CredentialError> {
        let mut config = ClientConfig::builder_with_provider(default_provider().into())
            .with_protocol_versions(&[&TLS13])
            .map_err(describe_error(&self.directory))?
            .with_root_certificates(self.roots.clone())
            .with_client_auth_cert(vec![self.certificate.clone()], self.key.clone_key())
            .map_err(describe_error(&self.directory))?;
        config.resumption = Resumption::disabled();
        Ok(Arc::new(config).into())
    }

    pub fn create_acceptor(
        &self,
        verifier: Arc<dyn ClientCertVerifier>,
    ) -> Result<TlsAcceptor, CredentialError> {
        // NBD requires TLS 1.2. All of rustls's suites for it have forward secrecy and AEAD.
        let mut provider = default_provider();
        if verifier.offer_client_auth() {
            // TLS 1.2 cannot update its keys, so AES-GCM would end an NBD connection at 2^24 records.
            provider.cipher_suites.retain(|suite| match suite {
                rustls::SupportedCipherSuite::Tls12(suite) => {
                    suite.common.confidentiality_limit == u64::MAX
                }
                rustls::SupportedCipherSuite::Tls13(_) => true,
            });
        }
        let mut config = ServerConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[&TLS13, &TLS12])
            .map_err(describe_error(&self.directory))?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![self.certificate.clone()], self.key.clone_key())
            .map_err(describe_error(&self.directory))?;
        // A resumed session would skip the check of the certificate's expiry.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        config.require_ems = true;
        Ok(Arc::new(config).into())
    }
}

/// Returns `None` for a malformed certificate.
pub fn read_expiry_unix_seconds(
    verifier: &dyn ClientCertVerifier,
    certificate: &CertificateDer<'_>,
) -> Option<u64> {
    // rustls exposes the validity period only in its error.
    match verifier.verify_client_cert(certificate, &[], UnixTime::since_unix_epoch(Duration::MAX)) {
        Err(rustls::Error::InvalidCertificate(CertificateError::ExpiredContext {
            not_after,
            ..
        })) => Some(not_after.as_secs()),
        _ => None,
    }
}

fn describe_error(directory: &Path) -> impl Fn(rustls::Error) -> CredentialError {
    |cause| CredentialError::Tls { directory: directory.to_owned(), cause }
}
