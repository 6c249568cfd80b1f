//! One volume under load: its connections, its checker, and reconnection.

use std::error::Error;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use snapdisk_nbd::{Client, ClientError, ClientHandshake, NbdUri};
use snapdisk_runtime::{BatchLimiter, Instant, Network, Runtime, TimeoutError};

use super::Recorder;
use super::recorder::Sample;
use crate::content::mix;
use crate::{
    BLOCK_BYTES, CacheMode, CheckedClient, Checker, OperationError, Pattern, Violation, VolumeKey,
};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(20);

pub type ResolveError = Box<dyn Error + Send + Sync>;

/// Finds a volume's export, each time that its connections are opened.
#[async_trait]
pub trait ExportResolver: Send + Sync {
    /// The mode is `WriteBack` only if a later call may return an export that has lost writes.
    async fn resolve_export(&self) -> Result<(NbdUri, CacheMode), ResolveError>;
}

/// An export that accepts a connection under the same name must not have lost any write.
#[async_trait]
impl ExportResolver for NbdUri {
    async fn resolve_export(&self) -> Result<(NbdUri, CacheMode), ResolveError> {
        Ok((self.clone(), CacheMode::WriteThrough))
    }
}

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("cannot find the export: {0}")]
    Resolve(ResolveError),
    #[error("cannot connect to {uri}: {cause}")]
    Connect { uri: NbdUri, cause: Box<dyn Error + Send + Sync> },
    #[error("the export has {0} bytes, which is less than one block")]
    TooSmall(u64),
    #[error("a request failed: {0}")]
    Request(ClientError),
    #[error("an operation {timeout}")]
    Timeout {
        timeout: TimeoutError,
        #[source]
        last_failure: Option<Box<LoadError>>,
    },
    #[error(transparent)]
    Violation(Violation),
}

impl From<OperationError> for LoadError {
    fn from(error: OperationError) -> Self {
        match error {
            OperationError::Client(error) => Self::Request(error),
            OperationError::Violation(violation) => Self::Violation(violation),
        }
    }
}

#[derive(Clone, Debug)]
pub struct TargetConfig {
    pub connection_count: usize,
    pub pattern: Pattern,
    /// An earlier run has filled the range that this run reads.
    pub is_filled: bool,
    /// Limits the load to the start of the export.
    pub max_span_bytes: u64,
    /// An operation that takes longer, reconnects included, ends the run.
    pub operation_timeout: Duration,
    /// Repeats an operation on new connections if it fails or takes this long.
    pub reconnect_after: Option<Duration>,
}

pub(super) enum Operation {
    Read(Range<u64>),
    Write(Range<u64>),
    /// Concurrent writes, then a flush, then optionally a FUA write.
    Commit {
        writes: Vec<Range<u64>>,
        fua_write: Option<Range<u64>>,
    },
}

impl Operation {
    fn get_byte_count(&self) -> u64 {
        match self {
            Self::Read(range) | Self::Write(range) => range.end - range.start,
            Self::Commit { writes, fua_write } => {
                writes.iter().chain(fua_write).map(|range| range.end - range.start).sum()
            }
        }
    }

    async fn execute(&self, client: &CheckedClient) -> Result<(), OperationError> {
        let get_length = |range: &Range<u64>| (range.end - range.start) as u32;
        let write =
            |range: &Range<u64>, is_fua| client.write(range.start, get_length(range), is_fua);
        match self {
            Self::Read(range) => client.read(range.start, get_length(range)).await,
            Self::Write(range) => write(range, false).await,
            Self::Commit { writes, fua_write } => {
                let pending_writes: Vec<_> =
                    writes.iter().map(|range| write(range, false)).collect();
                try_join_all(pending_writes).await?;
                client.flush().await?;
                match fua_write {
                    Some(range) => write(range, true).await,
                    None => Ok(()),
                }
            }
        }
    }
}

/// The connections of a volume are replaced together, because they share one export name.
type Connections = Arc<[CheckedClient]>;

pub struct Target {
    pub(super) runtime: Runtime,
    pub(super) name: Arc<str>,
    pub(super) config: TargetConfig,
    network: Arc<dyn Network>,
    resolver: Box<dyn ExportResolver>,
    checker: Checker,
    volume: VolumeKey,
    connections: Mutex<Option<Connections>>,
    connect_lock: tokio::sync::Mutex<()>,
    size_bytes: u64,
}

impl Target {
    /// Opens the connections, and records the time for that as metric `connect`.
    pub async fn connect(
        runtime: Runtime,
        network: Arc<dyn Network>,
        name: &str,
        resolver: Box<dyn ExportResolver>,
        config: TargetConfig,
        recorder: &Recorder,
    ) -> Result<Arc<Self>, LoadError> {
        let checker = Checker::new(runtime.random_u64(), config.pattern);
        checker.set_loss_allowed(config.reconnect_after.is_some());
        let volume =
            if config.is_filled { checker.import_volume() } else { checker.create_volume() };
        let started_at = runtime.now();
        let mut target = Self {
            runtime,
            name: name.into(),
            config,
            network,
            resolver,
            checker,
            volume,
            connections: Mutex::default(),
            connect_lock: tokio::sync::Mutex::default(),
            size_bytes: 0,
        };
        let opening =
            target.runtime.timeout(target.config.operation_timeout, target.get_connections());
        let connections = opening
            .await
            .map_err(|timeout| LoadError::Timeout { timeout, last_failure: None })??;
        target.size_bytes = connections[0].get_client().get_export().size_bytes;
        if target.get_span_bytes() == 0 {
            return Err(LoadError::TooSmall(target.size_bytes));
        }
        target.record_sample(recorder, "connect", 0, started_at, Some(started_at));
        Ok(Arc::new(target))
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Returns the length of the range under load, in whole blocks.
    pub fn get_span_bytes(&self) -> u64 {
        self.config.max_span_bytes.min(self.size_bytes) / BLOCK_BYTES * BLOCK_BYTES
    }

    /// Closes the connections cleanly. A later operation opens new ones.
    pub async fn disconnect(&self) {
        let connections = self.connections.lock().take();
        for client in connections.iter().flat_map(|connections| connections.iter()) {
            // A server that does not close its end has no effect on the results.
            let closing = client.get_client().disconnect();
            let _ = self.runtime.timeout(self.config.operation_timeout, closing).await;
        }
    }

    pub(super) fn list_written_ranges(&self) -> Vec<Range<u64>> {
        self.checker.list_written_ranges(self.volume)
    }

    /// Returns a generator that depends only on `seed` and the target's name.
    pub(super) fn create_random(&self, seed: u64) -> ChaCha8Rng {
        ChaCha8Rng::seed_from_u64(
            self.name.bytes().fold(seed, |hash, byte| mix(hash) ^ u64::from(byte)),
        )
    }

    /// Executes `operation` on connection `lane` (modulo their number) and records its latency.
    pub(super) async fn execute(
        &self,
        recorder: &Recorder,
        metric: &'static str,
        scheduled_at: Instant,
        lane: usize,
        operation: &Operation,
    ) -> Result<(), LoadError> {
        let sent_at = self.runtime.now();
        let mut last_failure = None;
        let attempts = self.execute_with_retries(recorder, lane, operation, &mut last_failure);
        let result = self.runtime.timeout(self.config.operation_timeout, attempts).await;
        result.map_err(|timeout| LoadError::Timeout { timeout, last_failure })??;
        self.record_sample(
            recorder,
            metric,
            operation.get_byte_count(),
            scheduled_at,
            Some(sent_at),
        );
        Ok(())
    }

    pub(super) fn record_sample(
        &self,
        recorder: &Recorder,
        metric: &'static str,
        byte_count: u64,
        scheduled_at: Instant,
        sent_at: Option<Instant>,
    ) {
        let (volume, finished_at) = (&self.name, self.runtime.now());
        recorder.record_sample(Sample {
            metric,
            volume,
            byte_count,
            scheduled_at,
            sent_at,
            finished_at,
        });
    }

    async fn execute_with_retries(
        &self,
        recorder: &Recorder,
        lane: usize,
        operation: &Operation,
        last_failure: &mut Option<Box<LoadError>>,
    ) -> Result<(), LoadError> {
        let Some(reconnect_after) = self.config.reconnect_after else {
            let connections = self.get_connections().await?;
            return Ok(operation.execute(&connections[lane % connections.len()]).await?);
        };
        loop {
            let connections =
                match self.runtime.timeout(reconnect_after, self.get_connections()).await {
                    Ok(Ok(connections)) => connections,
                    Ok(Err(error)) => {
                        *last_failure = Some(Box::new(error));
                        continue;
                    }
                    Err(_) => continue,
                };
            let attempt = operation.execute(&connections[lane % connections.len()]);
            let result = self.runtime.timeout(reconnect_after, attempt).await;
            // This also finds a violation in the late reply to an earlier attempt.
            if let Some(violation) = self.checker.get_violation() {
                return Err(LoadError::Violation(violation));
            }
            match result {
                Ok(Ok(())) => return Ok(()),
                Ok(Err(error)) => *last_failure = Some(Box::new(error.into())),
                Err(_) => {}
            }
            let is_same = |current: &mut Connections| Arc::ptr_eq(current, &connections);
            if self.connections.lock().take_if(is_same).is_some() {
                recorder.record_reconnect();
            }
        }
    }

    async fn get_connections(&self) -> Result<Connections, LoadError> {
        if let Some(connections) = self.connections.lock().clone() {
            return Ok(connections);
        }
        let _guard = self.connect_lock.lock().await;
        if let Some(connections) = self.connections.lock().clone() {
            return Ok(connections);
        }
        match self.open_connections().await {
            Ok(connections) => Ok(self.connections.lock().insert(connections).clone()),
            Err(error) => {
                // Sleeping with the lock held paces all of the volume's waiting operations.
                self.runtime.sleep(RECONNECT_INTERVAL).await;
                Err(error)
            }
        }
    }

    async fn open_connections(&self) -> Result<Connections, LoadError> {
        let (uri, mode) = self.resolver.resolve_export().await.map_err(LoadError::Resolve)?;
        let session = self.checker.open_session(self.volume, 0, mode);
        let clients = (0..self.config.connection_count.max(1)).map(|_| async {
            if uri.requires_tls && self.network.get_tls_upgrade().is_none() {
                return Err(std::io::Error::other("the URI requires TLS credentials").into());
            }
            let connection = self.network.connect(&uri.address).await?;
            let handshake =
                ClientHandshake::start_with_tls(connection, self.network.get_tls_upgrade()).await?;
            let transmission = handshake.open_export(&uri.export_name).await?;
            let client = Client::start_with_limiter(
                &self.runtime,
                transmission,
                Some(BatchLimiter::default()),
            );
            Ok(CheckedClient::new(client, self.checker.clone(), session))
        });
        let clients = try_join_all(clients).await;
        Ok(clients.map_err(|cause| LoadError::Connect { uri: uri.clone(), cause })?.into())
    }
}
