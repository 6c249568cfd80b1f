//! The object store: its trait, the S3 client, and the retry, hedging and ambiguity rules.

mod backend;
mod counting;
mod date_observer;
mod entry_latency;
mod health;
mod hedging;
mod listing;
mod pacing;
mod progress;
mod reliable;
mod request_class;
#[cfg(feature = "s3")]
mod s3;
mod scheduler;
mod shard_map;
mod sharded;
mod staged_uploads;
mod stalls;
mod startup;

pub use self::backend::{
    ETag, ListPage, ListRequest, ListResponse, ListedObject, Object, Operation, PutCondition,
    RequestError, StoreBackend,
};
pub use counting::{CountingStore, RequestCounts};
pub use date_observer::{DateObserver, MAX_DATE_LAG};
pub use health::Outage;
pub use hedging::LatencyTracker;
pub use listing::{CompleteListing, UnverifiedListing};
pub use pacing::{PacingPolicy, UploadPacer};
pub use progress::TransferProgress;
pub use reliable::{DamageEvidence, DecodedObject, PutOutcome, Store, StoreConfig, StoreError};
#[cfg(feature = "s3")]
pub use s3::{
    Addressing, ConfigError, S3Config, StoreLocation, connect_shards,
    connect_shards_with_variables, parse_locations,
};
pub use scheduler::Priority;
pub use startup::{
    Shard, StartupError, StartupFailure, has_key_write_limit, open_backend,
    open_backend_with_version, raise_layout_version, read_layout_version, read_store_id,
};
