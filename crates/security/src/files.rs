//! The files of a credentials directory.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::CredentialError;

pub const AUTHORITY_CERTIFICATE: &str = "ca-cert.pem";
pub const AUTHORITY_KEY: &str = "ca-key.pem";
pub const SERVER_CERTIFICATE: &str = "server-cert.pem";
pub const SERVER_KEY: &str = "server-key.pem";
pub const CLIENT_CERTIFICATE: &str = "client-cert.pem";
pub const CLIENT_KEY: &str = "client-key.pem";
pub const TOKEN_KEY: &str = "token-key";
pub const API_TOKEN: &str = "api-token";

/// Reads a text file and parses it without surrounding whitespace. `expected` describes the content.
pub fn parse_file<T>(
    directory: &Path,
    name: &str,
    expected: &'static str,
    parse: impl FnOnce(&str) -> Option<T>,
) -> Result<T, CredentialError> {
    let path = directory.join(name);
    match fs::read_to_string(&path) {
        Ok(text) => parse(text.trim()).ok_or(CredentialError::Malformed { path, expected }),
        Err(cause) => Err(CredentialError::File { action: "read", path, cause }),
    }
}

/// Creates a directory and its files, for their owner only. It never replaces existing credentials.
pub fn create_directory(directory: &Path, files: &[(&str, &str)]) -> Result<(), CredentialError> {
    let convert_error = |path: &Path| {
        let path = path.to_owned();
        |cause| CredentialError::File { action: "create", path, cause }
    };
    if let Some(parent) = directory.parent() {
        fs::create_dir_all(parent).map_err(convert_error(parent))?;
    }
    DirBuilder::new().mode(0o700).create(directory).map_err(convert_error(directory))?;
    for (name, content) in files {
        let path = directory.join(name);
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path);
        file.and_then(|mut file| file.write_all(content.as_bytes()).and_then(|()| file.sync_all()))
            .map_err(convert_error(&path))?;
    }
    Ok(())
}

/// Returns the authority's certificate as text.
pub fn read_certificate_pem(directory: &Path) -> Result<String, CredentialError> {
    parse_file(directory, AUTHORITY_CERTIFICATE, "a PEM certificate", |text| {
        CertificateDer::from_pem_slice(text.as_bytes()).ok().map(|_| format!("{text}\n"))
    })
}

pub fn read_pem<T: PemObject>(directory: &Path, name: &str) -> Result<T, CredentialError> {
    parse_file(directory, name, "a PEM file of the kind that its name states", |text| {
        T::from_pem_slice(text.as_bytes()).ok()
    })
}
