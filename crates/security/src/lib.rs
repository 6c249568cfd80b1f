//! Certificates, API tokens and TLS.
//!
//! A cluster has its own certificate authority. Each certificate and each token carries its
//! [`Grant`](snapdisk_api::Grant), so servers keep no list of users. All servers share one
//! certificate, and snapdisk's own clients verify its fixed name instead of a host name, so adding
//! a server changes no credential. The file names are those that libnbd and QEMU expect.
// Nothing in this crate runs in the simulator.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod authority;
mod credentials;
mod cursor;
mod files;
mod grant_uri;
mod identity;
mod renewal;
mod revocation;
mod stream;
#[cfg(test)]
mod tests;
mod token;

use std::io;
use std::path::PathBuf;

pub use authority::{Authority, is_valid_host};
pub use credentials::{ServerCredentials, TlsNetwork, load_api_credentials};
pub use cursor::CursorCipher;

/// The DNS name in every server certificate.
const SERVER_NAME: &str = "snapdisk";

/// No message contains a secret.
#[derive(Debug, thiserror::Error)]
pub enum CredentialError {
    #[error("cannot {action} {}: {cause}", path.display())]
    File { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("{} is malformed: expected {expected}", path.display())]
    Malformed { path: PathBuf, expected: &'static str },
    #[error("the certificates and the key in {} are unusable: {cause}", directory.display())]
    Tls { directory: PathBuf, cause: rustls::Error },
    #[error("{} belongs to another authority, which needs a restart", directory.display())]
    AuthorityChanged { directory: PathBuf },
    #[error("cannot create a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    #[error("cannot create a token: {0}")]
    Token(#[from] jsonwebtoken::errors::Error),
}
