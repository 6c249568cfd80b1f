use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use snapdisk_api::{Access, Grant};
use snapdisk_protocol::Authenticator;
use snapdisk_runtime::{Connection, TlsUpgrade};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use crate::identity::{Identity, Role};
use crate::{Authority, ServerCredentials, TlsNetwork, files, load_api_credentials};

const HOUR: Duration = Duration::from_secs(3600);

struct Fixture {
    directory: TempDir,
    authority: Authority,
    server: ServerCredentials,
}

impl Fixture {
    fn create() -> Self {
        let directory = TempDir::new().unwrap();
        let authority = Authority::create(&directory.path().join("authority")).unwrap();
        let path = directory.path().join("server");
        authority.issue_server_credentials(&path, "server", &[], SystemTime::now() + HOUR).unwrap();
        let server = ServerCredentials::load(&path).unwrap();
        server.set_revoked_names(&["revoked".to_owned()].into());
        Self { directory, authority, server }
    }

    fn issue(&self, name: &str, expiry: SystemTime) -> (PathBuf, Grant) {
        let grant = Grant::new(name, Access::Read, vec!["a".into(), "team-*".into()]).unwrap();
        let path = self.directory.path().join(name);
        self.authority.issue_client_credentials(&path, &grant, expiry).unwrap();
        (path, grant)
    }
}

/// Returns the client's connection, the server's, and the grant.
async fn connect(
    client: &TlsNetwork,
    server: &ServerCredentials,
) -> io::Result<(Connection, Connection, Grant)> {
    let (left, right) = UnixStream::pair()?;
    let (client, (server, authenticated)) =
        tokio::try_join!(client.upgrade(left.try_into()?), server.authenticate(right.try_into()?))?;
    Ok((client, server, authenticated.grant))
}

#[tokio::test]
async fn certificate_and_token_carry_the_grant() {
    let fixture = Fixture::create();
    let (path, grant) = fixture.issue("host", SystemTime::now() + HOUR);
    let network = TlsNetwork::load(&path).unwrap();
    assert_eq!(connect(&network, &fixture.server).await.unwrap().2, grant);
    let token = load_api_credentials(&path).unwrap().bearer_token;
    assert_eq!(fixture.server.verify_token(&token), Ok(grant));
    let peer_grant = connect(&fixture.server.network, &fixture.server).await.unwrap().2;
    assert_eq!(peer_grant.authorize_cluster(Access::Peer), Ok(()));
}

#[tokio::test]
async fn rejects_expired_revoked_and_foreign_credentials() {
    let (fixture, other) = (Fixture::create(), Fixture::create());
    let now = SystemTime::now();
    let (foreign, _) = other.issue("foreign", now + HOUR);
    // The client then accepts the server, so the refusal is the server's.
    let trusted = fixture.directory.path().join("server").join(files::AUTHORITY_CERTIFICATE);
    fs::copy(trusted, foreign.join(files::AUTHORITY_CERTIFICATE)).unwrap();
    for (path, expected) in [
        (fixture.issue("expired", now - HOUR).0, "has expired"),
        (fixture.issue("revoked", now + HOUR).0, "is revoked"),
        (foreign, "not issued by"),
    ] {
        assert!(connect(&TlsNetwork::load(&path).unwrap(), &fixture.server).await.is_err());
        let token = load_api_credentials(&path).unwrap().bearer_token;
        let message = fixture.server.verify_token(&token).unwrap_err().message;
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test]
async fn client_certificate_cannot_serve() {
    let fixture = Fixture::create();
    let (path, _) = fixture.issue("snapdisk", SystemTime::now() + HOUR);
    fs::copy(path.join(files::CLIENT_CERTIFICATE), path.join(files::SERVER_CERTIFICATE)).unwrap();
    fs::copy(path.join(files::CLIENT_KEY), path.join(files::SERVER_KEY)).unwrap();
    fs::write(path.join(files::TOKEN_KEY), crate::token::TokenKey::generate().0).unwrap();
    let error = ServerCredentials::load(&path).err().unwrap();
    assert!(error.to_string().contains("expected a server's certificate"), "{error}");

    // Another program can still present it.
    let identity = Identity::load(&path, Role::Client).unwrap();
    let acceptor = identity.create_acceptor(identity.create_client_verifier()).unwrap();
    let (left, right) = UnixStream::pair().unwrap();
    let upgrade = fixture.server.network.upgrade(left.try_into().unwrap());
    assert!(tokio::join!(biased; upgrade, acceptor.accept(right)).0.is_err());
}

#[tokio::test]
async fn client_certificate_does_not_renew_a_server() {
    let fixture = Fixture::create();
    let (path, _) = fixture.issue("host", SystemTime::now() + HOUR);
    let server_path = fixture.directory.path().join("server");
    for (source, target) in [
        (files::CLIENT_CERTIFICATE, files::SERVER_CERTIFICATE),
        (files::CLIENT_KEY, files::SERVER_KEY),
    ] {
        fs::copy(path.join(source), server_path.join(target)).unwrap();
    }
    std::thread::sleep(Duration::from_millis(1100));
    let peer_grant = connect(&fixture.server.network, &fixture.server).await.unwrap().2;
    assert_eq!(peer_grant.name, "server");
}

#[tokio::test]
async fn dropping_the_writer_ends_only_the_outgoing_direction() {
    let fixture = Fixture::create();
    let (mut client, mut server, _) =
        connect(&fixture.server.network, &fixture.server).await.unwrap();
    client.writer.write_all(b"request").await.unwrap();
    drop(client.writer);
    let mut request = Vec::new();
    server.reader.read_to_end(&mut request).await.unwrap();
    assert_eq!(request, b"request");
    assert!((server.is_peer_closed)());
    server.writer.write_u8(7).await.unwrap();
    assert_eq!(client.reader.read_u8().await.unwrap(), 7);
}

#[test]
fn files_are_private_and_never_replaced() {
    let fixture = Fixture::create();
    let path = fixture.directory.path().join("authority");
    let key = fs::read(path.join(files::AUTHORITY_KEY)).unwrap();
    assert!(Authority::create(&path).is_err());
    assert_eq!(fs::read(path.join(files::AUTHORITY_KEY)).unwrap(), key);
    for entry in fs::read_dir(&path).unwrap() {
        assert_eq!(entry.unwrap().metadata().unwrap().permissions().mode() & 0o077, 0);
    }
}

#[test]
fn rejects_truncated_token_key() {
    let fixture = Fixture::create();
    let path = fixture.directory.path().join("server");
    fs::write(path.join(files::TOKEN_KEY), "").unwrap();
    let error = ServerCredentials::load(&path).err().unwrap();
    assert!(error.to_string().contains("token-key is malformed"), "{error}");
}

#[test]
fn nbd_has_no_tls_12_suite_with_a_record_limit() {
    let fixture = Fixture::create();
    let identity = Identity::load(&fixture.directory.path().join("server"), Role::Server).unwrap();
    let acceptor = identity.create_acceptor(identity.create_client_verifier()).unwrap();
    let suites = acceptor.config().crypto_provider().cipher_suites.iter();
    let limits = suites.filter_map(|suite| match suite {
        rustls::SupportedCipherSuite::Tls12(suite) => Some(suite.common.confidentiality_limit),
        rustls::SupportedCipherSuite::Tls13(_) => None,
    });
    assert_eq!(limits.min(), Some(u64::MAX));
}
