//! ETags that do not depend on the content, as in a bucket with SSE-KMS.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use snapdisk_store::{PutCondition, StoreBackend};

use crate::cluster::Cluster;

/// Longer than a compare-and-swap and its retry.
const REWRITE_INTERVAL: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(4);

/// In half of the seeds, makes each ETag unique, and periodically rewrites the mutable objects with
/// their own bytes. That is no fault: it must cost no server its lease, and no client its connection.
pub async fn vary_etags(cluster: Arc<Cluster>) {
    let (random, store) = (cluster.simulation.create_random(), cluster.store.get_memory_store());
    if random.draw_bool(0.5) {
        return;
    }
    store.enable_unique_etags();
    loop {
        cluster.runtime.sleep(random.draw_duration(REWRITE_INTERVAL)).await;
        for key in store.list_objects("").into_iter().map(|object| object.key) {
            let is_mutable =
                key.ends_with("/manifest") || key.ends_with("/state") || key.starts_with("names/");
            // Neither request yields, so no other write can come between them.
            if is_mutable
                && random.draw_bool(0.5)
                && let Ok(object) = store.get(&key, None).await
            {
                let result = store.put(&key, object.bytes, PutCondition::Always).await;
                result.expect("an unconditional PUT to memory succeeds");
            }
        }
    }
}
