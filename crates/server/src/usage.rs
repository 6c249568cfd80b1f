//! Samples the request rates of the volumes of all members.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, IoCounts, UsageReport, VolumeUsage};
use snapdisk_cluster::{Cluster, FailureDetector, Membership, Node, ServerRequest};
use snapdisk_format::BLOCK_SIZE;
use snapdisk_format::manifest::Incarnation;

use crate::export::ExportResources;

const SAMPLE_DURATION: Duration = Duration::from_secs(1);
const MAX_VOLUME_COUNT: usize = 1000;
const MAX_CONCURRENT_SAMPLES: usize = 256;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SampleUsage;

impl ServerRequest for SampleUsage {
    const NAME: &str = "SampleUsage";
    type Handler = UsageSampler;
    type Response = Vec<VolumeUsage>;

    async fn execute(self, sampler: &UsageSampler) -> Result<Vec<VolumeUsage>, ApiError> {
        Ok(sampler.sample_own_volumes().await)
    }
}

#[derive(Clone)]
pub(crate) struct UsageSampler {
    node: Arc<Node>,
    membership: Arc<Membership>,
    failure_detector: Arc<FailureDetector>,
    exports: Arc<ExportResources>,
}

impl UsageSampler {
    pub fn new(cluster: &Cluster, exports: Arc<ExportResources>) -> Self {
        Self {
            node: cluster.node.clone(),
            membership: cluster.membership.clone(),
            failure_detector: cluster.failure_detector.clone(),
            exports,
        }
    }

    pub async fn sample_cluster(&self) -> UsageReport {
        let members = self.membership.get_members().to_vec();
        // A restarted server is a member twice until its previous log has been reclaimed.
        let mut unreachable: BTreeSet<_> = members.iter().map(|it| it.name.clone()).collect();
        let mut samples = stream::iter(members)
            .map(|member| async move { (self.sample_member(&member).await, member.name) })
            .buffer_unordered(MAX_CONCURRENT_SAMPLES);
        let mut volumes = Vec::new();
        while let Some((sample, name)) = samples.next().await {
            if let Some(sample) = sample {
                unreachable.remove(&name);
                volumes.extend(sample);
                retain_busiest_volumes(&mut volumes);
            }
        }
        UsageReport { volumes, unreachable_servers: unreachable.into_iter().collect() }
    }

    async fn sample_member(&self, member: &Incarnation) -> Option<Vec<VolumeUsage>> {
        if self.node.is_self(member) {
            Some(self.sample_own_volumes().await)
        } else {
            self.failure_detector.call_peer(member, SampleUsage).await.ok()
        }
    }

    async fn sample_own_volumes(&self) -> Vec<VolumeUsage> {
        let meters = self.exports.meters.list_meters();
        let start_counts: Vec<_> = meters.iter().map(|meter| meter.get_counts()).collect();
        self.node.runtime.sleep(SAMPLE_DURATION).await;
        let volumes = meters.iter().zip(start_counts).map(|(meter, start_counts)| VolumeUsage {
            name: meter.name.clone(),
            owner: self.node.name.clone(),
            per_second: meter.get_counts() - start_counts,
            read_memory_bytes: self.exports.get_read_memory_bytes(meter.volume),
        });
        let mut volumes = volumes.collect();
        retain_busiest_volumes(&mut volumes);
        volumes
    }
}

/// Sorts by bytes, to which each request adds one block.
fn retain_busiest_volumes(volumes: &mut Vec<VolumeUsage>) {
    volumes.sort_by_cached_key(|volume| {
        let IoCounts { read_count, read_bytes, write_count, written_bytes, flush_count, .. } =
            volume.per_second;
        let request_bytes = (read_count + write_count + flush_count) * BLOCK_SIZE as u64;
        (Reverse(read_bytes + written_bytes + request_bytes), volume.name.clone())
    });
    volumes.truncate(MAX_VOLUME_COUNT);
}
