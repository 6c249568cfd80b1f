//! The stored bytes and the cumulative I/O of volumes. All members share the measurements of a page.

use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, CumulativeIo, CumulativeUsage, Page, PageRequest, VolumeFilter};
use snapdisk_catalog::{get_label_values, list_filtered_index_page};
use snapdisk_cluster::{Cluster, Node, Peers, ServerRequest};
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::manifest::{IoTotals, Manifest};
use snapdisk_format::{Epoch, VolumeId};
use snapdisk_maintenance::Maintainer;
use snapdisk_records::{ObjectError, read_manifest};
use tokio::sync::Semaphore;

use crate::distribution::RequestDistributor;
use crate::listing::read_manifest_for_page;

/// For all requests of one server. Each holds a segment table and the listing of a volume's segments.
const MAX_CONCURRENT_MEASUREMENTS: usize = 64;
/// Each holds a page of every shard of the index, which is up to 4 MiB.
const MAX_CONCURRENT_PAGES: usize = 8;
const VOLUMES_PER_BATCH: usize = 16;
const CONCURRENT_BATCHES_PER_MEMBER: usize = MAX_CONCURRENT_MEASUREMENTS / VOLUMES_PER_BATCH + 1;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MeasureVolumes(Vec<IndexEntry>);

impl ServerRequest for MeasureVolumes {
    const NAME: &str = "MeasureVolumes";
    type Handler = UsageReporter;
    type Response = Vec<CumulativeUsage>;

    async fn execute(self, reporter: &UsageReporter) -> Result<Self::Response, ApiError> {
        let reader = reporter.clone();
        let measurements = reporter.node.runtime.spawn_background(async move {
            try_join_all(self.0.iter().map(|entry| reader.measure_volume(entry))).await
        });
        Ok(measurements.await?.into_iter().flatten().collect())
    }
}

/// The response is `None` if the recipient does not serve that epoch of the volume.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct GetIoTotals(VolumeId, Epoch);

impl ServerRequest for GetIoTotals {
    const NAME: &str = "GetIoTotals";
    type Handler = UsageReporter;
    type Response = Option<IoTotals>;

    async fn execute(self, reporter: &UsageReporter) -> Result<Self::Response, ApiError> {
        let volume = reporter.node.get_latest_engine().get_volume(self.0);
        Ok(volume.filter(|it| it.get_manifest().epoch == self.1).map(|it| it.get_io_totals()))
    }
}

#[derive(Clone)]
pub struct UsageReporter {
    node: Arc<Node>,
    peers: Arc<Peers>,
    maintainer: Arc<Maintainer>,
    distributor: RequestDistributor,
    page_permits: Arc<Semaphore>,
    measurement_permits: Arc<Semaphore>,
}

impl UsageReporter {
    pub(crate) fn new(cluster: &Cluster, maintainer: Arc<Maintainer>) -> Self {
        Self {
            node: cluster.node.clone(),
            peers: cluster.peers.clone(),
            maintainer,
            distributor: RequestDistributor::new(cluster),
            page_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_PAGES)),
            measurement_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_MEASUREMENTS)),
        }
    }

    /// Lists in ascending order of name, and measures no volume whose name `is_selected` rejects.
    pub async fn list_usage(
        &self,
        request: &PageRequest,
        filter: &VolumeFilter,
        is_selected: impl Fn(&str) -> bool,
    ) -> Result<Page<CumulativeUsage>, ApiError> {
        let _permit = self.page_permits.acquire().await;
        let Page { items: mut entries, next_cursor } =
            list_filtered_index_page(&self.node.store, request, filter).await?;
        entries.retain(|entry| is_selected(&entry.name));
        let batches: Vec<_> =
            entries.chunks(VOLUMES_PER_BATCH).map(|batch| MeasureVolumes(batch.to_vec())).collect();
        let mut items = Vec::<CumulativeUsage>::new();
        let consume = |measurements| items.extend(measurements);
        self.distributor
            .distribute_requests(self, batches.into_iter(), CONCURRENT_BATCHES_PER_MEMBER, consume)
            .await?;
        items.retain(|it| {
            it.problem.is_some() || filter.matches_volume(it.tenant.as_deref(), &it.labels)
        });
        items.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        Ok(Page { items, next_cursor })
    }

    async fn measure_volume(
        &self,
        entry: &IndexEntry,
    ) -> Result<Option<CumulativeUsage>, ApiError> {
        let _permit = self.measurement_permits.acquire().await;
        let (name, id) = (entry.name.clone(), entry.volume.to_string());
        let mut usage = CumulativeUsage { name, id, ..CumulativeUsage::default() };
        let measure = async {
            let Some(manifest) = read_manifest_for_page(&self.node, entry).await? else {
                return Ok(false);
            };
            (usage.tenant, usage.labels) = (manifest.tenant.clone(), get_label_values(&manifest));
            usage.provisioned_bytes = manifest.size_bytes;
            let (io_totals, space) = futures::join!(
                self.read_io_totals(&manifest),
                self.maintainer.measure_space(&manifest)
            );
            usage.io = encode_io_totals(io_totals?);
            usage.stored_bytes = space?.stored_bytes;
            Ok(true)
        };
        match measure.await {
            Ok(is_ready) => Ok(is_ready.then_some(usage)),
            Err(error @ ObjectError::Store(_)) => Err(error.into()),
            Err(error) => Ok(Some(CumulativeUsage { problem: Some(error.to_string()), ..usage })),
        }
    }

    async fn read_io_totals(&self, manifest: &Manifest) -> Result<IoTotals, ObjectError> {
        let Some(owner) = &manifest.owner else { return Ok(manifest.io_totals) };
        let request = GetIoTotals(manifest.id, manifest.epoch);
        let response = match self.node.is_self(owner) {
            true => request.execute(self).await.ok(),
            false => self.peers.query_peer(owner, request).await,
        };
        match response.flatten() {
            Some(io_totals) => Ok(io_totals),
            // A release since the read of `manifest` has stored later counts.
            None => Ok(read_manifest(&self.node.store, manifest.id).await?.io_totals),
        }
    }
}

pub(crate) fn encode_io_totals(totals: IoTotals) -> CumulativeIo {
    let IoTotals { read_count, read_bytes, write_count, written_bytes, flush_count } = totals;
    CumulativeIo { read_count, read_bytes, write_count, written_bytes, flush_count }
}

pub(crate) fn decode_io_totals(io: CumulativeIo) -> IoTotals {
    let CumulativeIo { read_count, read_bytes, write_count, written_bytes, flush_count } = io;
    IoTotals { read_count, read_bytes, write_count, written_bytes, flush_count }
}
