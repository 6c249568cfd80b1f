//! A server's copy of the cluster record.

use parking_lot::Mutex;
use snapdisk_engine::error::ObjectError;
use snapdisk_engine::records::{
    SwapOutcome, Versioned, read_record, read_required_record, swap_record,
};
use snapdisk_format::BASE_FORMAT_VERSION;
use snapdisk_format::cluster::{CLUSTER_RECORD_KEY, ClusterRecord};
use snapdisk_runtime::Runtime;
use snapdisk_store::{Store, read_layout_version};

use crate::StartError;

pub(crate) struct ClusterRecordCache {
    runtime: Runtime,
    store: Store,
    latest: Mutex<ClusterRecord>,
}

impl ClusterRecordCache {
    /// Reads or creates the record, and sets the format version of `store`.
    pub async fn open(runtime: &Runtime, store: &Store) -> Result<Self, StartError> {
        store.reset_format_version(BASE_FORMAT_VERSION);
        // An upgrade creates the record before it raises the layout's version, so this read comes
        // first: without a record, the layout has the version of the release that created it.
        let format_version = read_layout_version(store).await?;
        let record = match read_record(store, CLUSTER_RECORD_KEY).await? {
            Some(record) => record,
            None => {
                let record = ClusterRecord {
                    version: 0,
                    commit_id: runtime.random_u64(),
                    format_version,
                    outdated_servers: Default::default(),
                };
                let (SwapOutcome::Applied(record) | SwapOutcome::Superseded(record)) =
                    swap_record(store, CLUSTER_RECORD_KEY, None, record).await?;
                record
            }
        };
        store.raise_format_version(record.format_version);
        let latest = Mutex::new(record.value);
        Ok(Self { runtime: runtime.clone(), store: store.clone(), latest })
    }

    pub fn get_latest(&self) -> ClusterRecord {
        self.latest.lock().clone()
    }

    pub async fn refresh(&self) -> Result<Versioned<ClusterRecord>, ObjectError> {
        let record = read_required_record(&self.store, CLUSTER_RECORD_KEY).await?;
        self.publish_record(&record);
        Ok(record)
    }

    /// Applies `edit`, which must be idempotent, to the stored record. Returns the result.
    pub async fn update(
        &self,
        edit: impl Fn(&mut ClusterRecord),
    ) -> Result<ClusterRecord, ObjectError> {
        let mut current = self.refresh().await?;
        loop {
            let mut next = current.value.clone();
            edit(&mut next);
            if next == current.value {
                return Ok(next);
            }
            next.version += 1;
            next.commit_id = self.runtime.random_u64();
            let (SwapOutcome::Applied(stored) | SwapOutcome::Superseded(stored)) =
                swap_record(&self.store, CLUSTER_RECORD_KEY, Some(&current.etag), next).await?;
            self.publish_record(&stored);
            current = stored;
        }
    }

    fn publish_record(&self, record: &ClusterRecord) {
        self.store.raise_format_version(record.format_version);
        let mut latest = self.latest.lock();
        if record.version > latest.version {
            latest.clone_from(record);
        }
    }
}
