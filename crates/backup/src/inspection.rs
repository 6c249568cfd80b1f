//! Finds the volume records that reference a lost or truncated pack, without reading any pack.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use snapdisk_records::ObjectError;
use tokio::sync::OnceCell;

use crate::format::{Pack, RecordId, RunNumber, VolumeRecord, parse_hex};
use crate::location::LocationClient;

const MAX_CONCURRENT_RECORD_READS: usize = 128;

/// The size of each pack of one run, by [`Pack::random`].
type PackSizes = BTreeMap<u64, u64>;

/// Lists the packs of each run once, so a record of an open run must exist before the first call.
pub(crate) struct RecordInspector<'a> {
    location: &'a LocationClient,
    runs: Mutex<BTreeMap<RunNumber, Arc<OnceCell<PackSizes>>>>,
}

pub(crate) struct InspectedRecord {
    pub packs: Vec<Pack>,
    /// One of `packs` that is missing, or has another size.
    pub damaged_pack: Option<Pack>,
}

impl<'a> RecordInspector<'a> {
    pub fn new(location: &'a LocationClient) -> Self {
        Self { location, runs: Mutex::default() }
    }

    /// Yields the results in any order.
    pub fn inspect_records(
        &self,
        ids: Vec<RecordId>,
    ) -> impl Stream<Item = (RecordId, Result<InspectedRecord, ObjectError>)> {
        stream::iter(ids)
            .map(move |id| async move { (id, self.inspect_record(id).await) })
            .buffer_unordered(MAX_CONCURRENT_RECORD_READS)
    }

    async fn inspect_record(&self, id: RecordId) -> Result<InspectedRecord, ObjectError> {
        let VolumeRecord { packs, .. } = self.location.read_object(&id.get_key()).await?;
        for &pack in &packs {
            let cell = self.runs.lock().entry(pack.run).or_default().clone();
            let sizes = cell.get_or_try_init(|| self.list_pack_sizes(pack.run)).await?;
            if sizes.get(&pack.random) != Some(&pack.get_table_range().end) {
                return Ok(InspectedRecord { packs, damaged_pack: Some(pack) });
            }
        }
        Ok(InspectedRecord { packs, damaged_pack: None })
    }

    async fn list_pack_sizes(&self, run: RunNumber) -> Result<PackSizes, ObjectError> {
        let prefix = Pack::get_run_prefix(run);
        let objects = self.location.store.list_all(&prefix, None).await?.into_iter();
        let parse_key = |key: &str| parse_hex(key.strip_prefix(&prefix)?);
        Ok(objects.filter_map(|it| Some((parse_key(&it.key)?, it.size_bytes))).collect())
    }
}
