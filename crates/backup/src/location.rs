//! Clients of backup locations. A request names a location, but never carries its credentials.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_api::{ApiError, BackupLocation, ErrorCode};
use snapdisk_format::cluster::CLUSTER_RECORD_KEY;
use snapdisk_format::envelope::Record;
use snapdisk_records::{ObjectError, read_required_record};
use snapdisk_runtime::Runtime;
use snapdisk_store::{Outage, Shard, Store, StoreConfig, open_backend_with_version};
use tokio::sync::OnceCell;

use crate::format::LOCATION_FORMAT_VERSION;

const MAX_CACHED_CLIENT_COUNT: usize = 16;
/// Below the API client's first timeout, so that the client of a listing learns the cause.
const FIRST_RESPONSE_TIMEOUT: Duration = Duration::from_secs(4);
const STORE_TEST_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_DECODE_ATTEMPT_COUNT: usize = 3;
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(60);
const OUTAGE_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Creates the client of a location, with this server's own credentials. Sends no request.
pub trait BackupConnector: Send + Sync {
    fn connect_location(&self, location: &BackupLocation) -> Result<Shard, ApiError>;
}

/// A reader sends no PUT, so it works with read-only credentials.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub(crate) enum Access {
    Read,
    Write,
}

#[derive(Clone)]
pub(crate) struct LocationClient {
    pub runtime: Runtime,
    pub access: Access,
    /// For messages. Unlike the request's text, it cannot contain a secret.
    pub name: String,
    pub store: Store,
}

type ClientCell = Arc<OnceCell<LocationClient>>;

pub(crate) struct Locations {
    runtime: Runtime,
    connector: Option<Arc<dyn BackupConnector>>,
    clients: Mutex<BTreeMap<(BackupLocation, Access), ClientCell>>,
}

impl Locations {
    pub fn new(runtime: Runtime, connector: Option<Arc<dyn BackupConnector>>) -> Self {
        Self { runtime, connector, clients: Mutex::default() }
    }

    pub async fn open_location(
        &self,
        location: &BackupLocation,
        access: Access,
    ) -> Result<LocationClient, ApiError> {
        let cell = {
            let mut clients = self.clients.lock();
            if clients.len() > MAX_CACHED_CLIENT_COUNT {
                clients.clear();
            }
            clients.entry((location.clone(), access)).or_default().clone()
        };
        cell.get_or_try_init(|| Box::pin(self.create_client(location, access))).await.cloned()
    }

    async fn create_client(
        &self,
        location: &BackupLocation,
        access: Access,
    ) -> Result<LocationClient, ApiError> {
        let runtime = &self.runtime;
        let connector = self.connector.as_ref().ok_or_else(|| {
            ApiError::new(ErrorCode::FailedPrecondition, "this server has no S3 client")
        })?;
        let shard = connector.connect_location(location)?;
        let name = shard.name.clone();
        let fail = |code, cause: String| {
            ApiError::new(code, format!("cannot use backup location {name}: {cause}"))
        };
        let refuse = |cause| fail(ErrorCode::FailedPrecondition, cause);
        // A rejection ends a request before its timeout, which therefore means an outage.
        let report_outage = |cause| fail(ErrorCode::Unavailable, cause);
        // A hedge would send a pack twice, and no client waits for these requests.
        let config = StoreConfig {
            is_hedging_enabled: false,
            is_read_only: access == Access::Read,
            ..StoreConfig::default()
        };
        let mut store = Store::new(runtime.clone(), shard.backend.clone(), config.clone());
        match runtime.timeout(FIRST_RESPONSE_TIMEOUT, store.get(CLUSTER_RECORD_KEY)).await {
            // A server that was started on the location by mistake must not prevent a restore.
            Ok(Ok(Some(_))) if access == Access::Write => {
                return Err(refuse("it is the store of a cluster".into()));
            }
            Ok(Ok(_)) => {}
            Ok(Err(error)) => return Err(refuse(error.to_string())),
            Err(timeout) => {
                let cause = store.get_outage().map(|outage| outage.last_error.to_string());
                return Err(report_outage(cause.unwrap_or_else(|| timeout.to_string())));
            }
        }
        if access == Access::Write {
            // The catalog needs conditional writes, which this tests.
            let opening =
                open_backend_with_version(runtime, vec![shard], None, LOCATION_FORMAT_VERSION);
            let backend = runtime.timeout(STORE_TEST_TIMEOUT, opening).await;
            let backend = backend.map_err(|timeout| report_outage(timeout.to_string()))?;
            let backend = backend.map_err(|error| refuse(error.to_string()))?;
            store = Store::new(runtime.clone(), backend, config);
        }
        Ok(LocationClient { runtime: runtime.clone(), access, name, store: store.limit_retries() })
    }
}

impl LocationClient {
    /// Runs `job`, whose requests would outlast any outage of the location.
    pub async fn run_until_outage<T>(
        &self,
        job: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        tokio::select! {
            biased;
            result = Box::pin(job) => result,
            outage = wait_for_outage(&self.runtime, &self.store) => {
                let (name, cause) = (&self.name, outage.last_error);
                let message = format!("backup location {name} has failed for {OUTAGE_TIMEOUT:?}: {cause}");
                Err(ApiError::new(ErrorCode::Unavailable, message))
            }
        }
    }

    pub async fn read_object<T: Record>(&self, key: &str) -> Result<T, ObjectError> {
        match self.access {
            Access::Write => Ok(read_required_record(&self.store, key).await?.value),
            // The proof of damage needs PUTs, and a reader replaces nothing on the strength of it.
            Access::Read => read_unproven_record(&self.store, key, None).await,
        }
    }

    /// Returns the size of the new object.
    pub async fn create_object(&self, key: &str, value: &impl Record) -> Result<u64, ObjectError> {
        let bytes = value.encode_with_version(key, LOCATION_FORMAT_VERSION);
        self.store.create_immutable(key, bytes.clone()).await?;
        Ok(bytes.len() as u64)
    }
}

/// Returns once both this call and an outage of `store` have lasted for [`OUTAGE_TIMEOUT`].
pub(crate) async fn wait_for_outage(runtime: &Runtime, store: &Store) -> Outage {
    runtime.sleep(OUTAGE_TIMEOUT).await;
    loop {
        match store.get_outage().filter(|outage| outage.duration >= OUTAGE_TIMEOUT) {
            Some(outage) => return outage,
            None => runtime.sleep(OUTAGE_POLL_INTERVAL).await,
        }
    }
}

/// Reads the record in `range` of `key`, or in all of it. Repeats the read of a body that it cannot
/// decode, which may be a wrong response.
pub(crate) async fn read_unproven_record<T: Record>(
    store: &Store,
    key: &str,
    range: Option<Range<u64>>,
) -> Result<T, ObjectError> {
    let mut attempt_count = 0;
    loop {
        let bytes = match range.clone() {
            Some(range) => store.get_range(key, range).await?,
            None => store.get(key).await?.map(|object| object.bytes),
        };
        let bytes = bytes.ok_or_else(|| ObjectError::Missing { key: key.to_owned() })?;
        attempt_count += 1;
        match T::decode(key, &bytes) {
            Err(_) if attempt_count < MAX_DECODE_ATTEMPT_COUNT => {}
            result => return result.map_err(|it| ObjectError::from_decode_error(key.into(), it)),
        }
    }
}
