//! Issuing credentials.

use std::path::Path;
use std::time::SystemTime;

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, SanType,
};
use rustls::pki_types::{DnsName, ServerName};
use snapdisk_api::Grant;
use time::{Duration, OffsetDateTime};

use crate::grant_uri::format_grant_uris;
use crate::token::TokenKey;
use crate::{CredentialError, SERVER_NAME, files};

const AUTHORITY_LIFETIME: Duration = Duration::days(20 * 365);
/// A new certificate is valid at once on a host whose clock is behind by up to this much.
const CLOCK_SKEW_ALLOWANCE: Duration = Duration::days(1);
const LOOPBACK_HOSTS: [&str; 3] = ["localhost", "127.0.0.1", "::1"];

/// A cluster's certificate authority. No server needs it.
pub struct Authority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
    token_key: TokenKey,
}

impl Authority {
    /// Generates new keys and saves them in a new `directory`.
    pub fn create(directory: &Path) -> Result<Self, CredentialError> {
        let key = KeyPair::generate()?;
        let certificate = create_authority_parameters().self_signed(&key)?;
        files::create_directory(
            directory,
            &[
                (files::AUTHORITY_CERTIFICATE, &certificate.pem()),
                (files::AUTHORITY_KEY, &key.serialize_pem()),
                (files::TOKEN_KEY, &TokenKey::generate().0),
            ],
        )?;
        Self::load(directory)
    }

    pub fn load(directory: &Path) -> Result<Self, CredentialError> {
        let key =
            files::parse_file(directory, files::AUTHORITY_KEY, "a PEM private key", |text| {
                KeyPair::from_pem(text).ok()
            })?;
        Ok(Self {
            certificate_pem: files::read_certificate_pem(directory)?,
            issuer: Issuer::new(create_authority_parameters(), key),
            token_key: TokenKey::load(directory)?,
        })
    }

    /// Saves a certificate for NBD and a token for the API in a new `directory`.
    pub fn issue_client_credentials(
        &self,
        directory: &Path,
        grant: &Grant,
        expiry: SystemTime,
    ) -> Result<(), CredentialError> {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let grant = &grant.clone().with_issue_time(unix_time.as_millis() as u64);
        let parameters = create_parameters(&grant.name, expiry.into());
        let (certificate, key) = self.sign_certificate(parameters, grant)?;
        files::create_directory(
            directory,
            &[
                (files::AUTHORITY_CERTIFICATE, &self.certificate_pem),
                (files::CLIENT_CERTIFICATE, &certificate),
                (files::CLIENT_KEY, &key),
                (files::API_TOKEN, &self.token_key.create_token(grant, expiry.into())?),
            ],
        )
    }

    /// Saves credentials that any number of servers can share in a new `directory`. `hosts` are
    /// the names, wildcard names and IP addresses that other programs will verify.
    pub fn issue_server_credentials(
        &self,
        directory: &Path,
        name: &str,
        hosts: &[String],
        expiry: SystemTime,
    ) -> Result<(), CredentialError> {
        let fixed_hosts = [SERVER_NAME].into_iter().chain(LOOPBACK_HOSTS).map(str::to_owned);
        let hosts: Vec<_> = fixed_hosts.chain(hosts.iter().cloned()).collect();
        let mut parameters = create_parameters(SERVER_NAME, expiry.into());
        parameters.subject_alt_names = CertificateParams::new(hosts)?.subject_alt_names;
        // Only this purpose distinguishes a server from a client that poses as one.
        parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        let grant = Grant { name: name.to_owned(), ..Grant::create_unrestricted() };
        let (certificate, key) = self.sign_certificate(parameters, &grant)?;
        files::create_directory(
            directory,
            &[
                (files::AUTHORITY_CERTIFICATE, &self.certificate_pem),
                (files::SERVER_CERTIFICATE, &certificate),
                (files::SERVER_KEY, &key),
                (files::TOKEN_KEY, &self.token_key.0),
            ],
        )
    }

    /// Returns the PEM certificate and its new PEM private key.
    fn sign_certificate(
        &self,
        mut parameters: CertificateParams,
        grant: &Grant,
    ) -> Result<(String, String), CredentialError> {
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.use_authority_key_identifier_extension = true;
        parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        for uri in format_grant_uris(grant) {
            parameters.subject_alt_names.push(SanType::URI(uri.try_into()?));
        }
        let key = KeyPair::generate()?;
        Ok((parameters.signed_by(&key, &self.issuer)?.pem(), key.serialize_pem()))
    }
}

/// Returns whether `host` is a DNS name, a wildcard name or an IP address.
pub fn is_valid_host(host: &str) -> bool {
    ServerName::try_from(host).is_ok()
        || host.strip_prefix("*.").is_some_and(|domain| DnsName::try_from(domain).is_ok())
}

fn create_authority_parameters() -> CertificateParams {
    let mut parameters =
        create_parameters("snapdisk authority", OffsetDateTime::now_utc() + AUTHORITY_LIFETIME);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}

fn create_parameters(common_name: &str, expiry: OffsetDateTime) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.not_before = OffsetDateTime::now_utc() - CLOCK_SKEW_ALLOWANCE;
    parameters.not_after = expiry;
    parameters
}
