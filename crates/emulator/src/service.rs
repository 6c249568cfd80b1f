//! The S3-compatible HTTP service.
// The service never runs in the simulator.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod admin;
mod backend;
mod disk;
mod s3;

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, SystemTime};

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use s3s::auth::SimpleAuth;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::validation::NameValidation;
use s3s::{Body, HttpError, HttpRequest, HttpResponse};
use serde::Serialize;
use snapdisk_runtime::system::create_precise_runtime;
use snapdisk_store::StoreBackend;
use tokio::net::{TcpListener, TcpStream};

use self::backend::Backend;
pub use self::disk::DiskError;
use self::disk::DiskStore;
use crate::{FaultConfig, FaultyStore, InvalidFaultConfig, MemoryStore};

/// The pause after a failed `accept`, such as at the limit of open files.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);

pub struct EmulatorConfig {
    /// `None` keeps the objects in memory.
    pub data_directory: Option<PathBuf>,
    pub access_key_id: String,
    pub secret_access_key: String,
    pub faults: FaultConfig,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Faults(#[from] InvalidFaultConfig),
    #[error("cannot open the data directory {}: {cause}", path.display())]
    DataDirectory { path: PathBuf, cause: DiskError },
}

#[derive(Default, Serialize)]
#[serde(rename_all = "UPPERCASE")]
struct RequestCounters {
    put: AtomicU64,
    get: AtomicU64,
    head: AtomicU64,
    list: AtomicU64,
    delete: AtomicU64,
}

struct State {
    backend: Arc<dyn Backend>,
    /// `backend` with latency and faults.
    store: FaultyStore,
    requests: RequestCounters,
    /// The total size of PUT bodies.
    received_bytes: AtomicU64,
    /// The total size of GET bodies.
    sent_bytes: AtomicU64,
    start_time: SystemTime,
}

#[derive(Clone)]
pub struct Emulator {
    state: Arc<State>,
    s3: S3Service,
}

impl Emulator {
    /// Blocks while an on-disk store recovers from a crash.
    pub fn open(config: EmulatorConfig) -> Result<Self, OpenError> {
        config.faults.validate()?;
        let backend: Arc<dyn Backend> = match config.data_directory {
            None => Arc::new(MemoryStore::with_clock(backend::get_unix_seconds)),
            Some(path) => Arc::new(
                DiskStore::open(&path).map_err(|cause| OpenError::DataDirectory { path, cause })?,
            ),
        };
        let state = Arc::new(State {
            store: FaultyStore::new(create_precise_runtime(), backend.clone(), config.faults),
            backend,
            requests: RequestCounters::default(),
            received_bytes: AtomicU64::new(0),
            sent_bytes: AtomicU64::new(0),
            start_time: SystemTime::now(),
        });
        let mut builder = S3ServiceBuilder::new(s3::Operations(state.clone()));
        builder.set_auth(SimpleAuth::from_single(config.access_key_id, config.secret_access_key));
        builder.set_validation(AnyBucketName);
        Ok(Self { state, s3: builder.build() })
    }

    /// Returns the stored objects, without latency, faults or request counts.
    pub fn get_backend(&self) -> Arc<dyn StoreBackend> {
        self.state.backend.clone()
    }

    /// Accepts connections until the future is dropped.
    pub async fn serve(self, listener: TcpListener) -> Infallible {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => drop(tokio::spawn(self.clone().serve_connection(stream))),
                Err(_) => tokio::time::sleep(ACCEPT_RETRY_DELAY).await,
            }
        }
    }

    async fn serve_connection(self, stream: TcpStream) {
        let service = service_fn(|request| self.handle_request(request.map(Body::from)));
        // Clients close connections at any time, to cancel requests. The error is not propagated.
        if stream.set_nodelay(true).is_ok() {
            http1::Builder::new().serve_connection(TokioIo::new(stream), service).await.ok();
        }
    }

    async fn handle_request(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.uri().path().starts_with(admin::PATH_PREFIX) {
            return Ok(admin::handle_request(&self.state, request).await);
        }
        self.s3.call(request).await
    }
}

struct AnyBucketName;

impl NameValidation for AnyBucketName {
    fn validate_bucket_name(&self, name: &str) -> bool {
        !name.is_empty()
    }
}
