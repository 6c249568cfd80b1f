//! The list of volumes. It takes one GET for each volume, so all members share those of a page.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, Page, PageRequest, VolumeFilter, VolumeSummary};
use snapdisk_catalog::{get_label_values, list_filtered_index_page, read_listed_manifest};
use snapdisk_cluster::durability::encode_durability;
use snapdisk_cluster::{Cluster, Node, ServerRequest};
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::Manifest;
use snapdisk_records::ObjectError;
use tokio::sync::Semaphore;

use crate::distribution::RequestDistributor;

/// For all listings of one server. It is below the store client's limit for metadata reads, so that
/// failure detection and the opening of volumes do not queue behind a listing.
const MAX_CONCURRENT_READS: usize = 200;
const VOLUMES_PER_BATCH: usize = 50;
/// One more than the reads allow, so that a member has work while a response is in transit.
const CONCURRENT_BATCHES_PER_MEMBER: usize = MAX_CONCURRENT_READS / VOLUMES_PER_BATCH + 1;
/// A volume whose manifest the store fails to serve, unlike other objects, is listed with a problem
/// after a multiple of this.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SummarizeVolumes(Vec<IndexEntry>);

impl ServerRequest for SummarizeVolumes {
    const NAME: &str = "SummarizeVolumes";
    type Handler = VolumeLister;
    type Response = Vec<VolumeSummary>;

    async fn execute(self, lister: &VolumeLister) -> Result<Vec<VolumeSummary>, ApiError> {
        let reader = lister.clone();
        let summaries = lister.node.runtime.spawn_background(async move {
            try_join_all(self.0.iter().map(|entry| reader.summarize_volume(entry))).await
        });
        Ok(summaries.await?.into_iter().flatten().collect())
    }
}

#[derive(Clone)]
pub struct VolumeLister {
    node: Arc<Node>,
    distributor: RequestDistributor,
    listing_permits: Arc<Semaphore>,
    read_permits: Arc<Semaphore>,
}

impl VolumeLister {
    pub(crate) fn new(cluster: &Cluster, max_listing_count: usize) -> Self {
        Self {
            node: cluster.node.clone(),
            distributor: RequestDistributor::new(cluster),
            listing_permits: Arc::new(Semaphore::new(max_listing_count)),
            read_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_READS)),
        }
    }

    /// Lists in ascending order of name.
    pub async fn list_volumes(
        &self,
        request: PageRequest,
    ) -> Result<Page<VolumeSummary>, ApiError> {
        self.list_selected_volumes(&request, &VolumeFilter::default(), |_| true).await
    }

    /// Reads no manifest of a volume whose name `is_selected` rejects.
    pub async fn list_selected_volumes(
        &self,
        request: &PageRequest,
        filter: &VolumeFilter,
        is_selected: impl Fn(&str) -> bool,
    ) -> Result<Page<VolumeSummary>, ApiError> {
        let _permit = self.listing_permits.acquire().await;
        let Page { items: mut entries, next_cursor } =
            list_filtered_index_page(&self.node.store, request, filter).await?;
        entries.retain(|entry| is_selected(&entry.name));
        let batches: Vec<_> = entries
            .chunks(VOLUMES_PER_BATCH)
            .map(|batch| SummarizeVolumes(batch.to_vec()))
            .collect();
        let mut items = Vec::<VolumeSummary>::new();
        let consume = |summaries| items.extend(summaries);
        self.distributor
            .distribute_requests(self, batches.into_iter(), CONCURRENT_BATCHES_PER_MEMBER, consume)
            .await?;
        items.retain(|it| {
            it.problem.is_some() || filter.matches_volume(it.tenant.as_deref(), &it.labels)
        });
        items.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        Ok(Page { items, next_cursor })
    }

    async fn summarize_volume(
        &self,
        entry: &IndexEntry,
    ) -> Result<Option<VolumeSummary>, ApiError> {
        let _permit = self.read_permits.acquire().await;
        match read_manifest_for_page(&self.node, entry).await {
            Ok(manifest) => Ok(manifest.map(|manifest| VolumeSummary {
                snapshot_count: manifest.iterate_visible_snapshots().count() as u64,
                labels: get_label_values(&manifest),
                name: manifest.name,
                tenant: manifest.tenant,
                size_bytes: manifest.size_bytes,
                created_at_unix_seconds: manifest.created_at_unix_seconds,
                owner: manifest.owner.map(|owner| owner.name),
                durability: encode_durability(manifest.settings.durability),
                is_attached: manifest.attachment.is_some(),
                problem: None,
            })),
            Err(error @ ObjectError::Store(_)) => Err(error.into()),
            Err(error) => Ok(Some(VolumeSummary {
                name: entry.name.clone(),
                problem: Some(error.to_string()),
                ..VolumeSummary::default()
            })),
        }
    }
}

/// Like [`read_listed_manifest`], but a volume whose records fail does not delay its page for long.
pub(crate) async fn read_manifest_for_page(
    node: &Node,
    entry: &IndexEntry,
) -> Result<Option<Manifest>, ObjectError> {
    let (store, key) = (node.store.limit_retries(), get_manifest_key(entry.volume));
    let (mut read, mut timeout) = (pin!(read_listed_manifest(&store, entry)), Duration::ZERO);
    loop {
        if let Ok(result) = node.runtime.timeout(MANIFEST_TIMEOUT, &mut read).await {
            return result;
        }
        timeout += MANIFEST_TIMEOUT;
        if store.are_volume_records_failing(&key) {
            return Err(ObjectError::TimedOut { key, timeout });
        }
    }
}
