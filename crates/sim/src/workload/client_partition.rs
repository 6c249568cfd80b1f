//! A plain client is cut off with a write in flight, and saves a newer value from another address.

use std::time::Duration;

use bytes::Bytes;
use snapdisk_workload::BLOCK_BYTES;

use super::Workload;
use super::plain::ABANDON_TIMEOUT;
use crate::cluster::CLIENT_HOST;

const PARTITIONED_HOST: &str = "partitioned-client";
const DELIVERY_DELAY: Duration = Duration::from_secs(1);

impl Workload {
    pub async fn run_client_partition_round(&self) {
        if !self.config.is_fault_free
            && self.random.draw_bool(0.2)
            && self.abandon_partitioned_write().await.is_some()
        {
            self.runtime.mark_coverage("client_abandoned_partitioned_write");
        }
    }

    /// Returns `None` if a connection fails.
    async fn abandon_partitioned_write(&self) -> Option<()> {
        let name = self.create_unchecked_volume(BLOCK_BYTES).await?;
        let [node, other_node] = [(); 2].map(|()| self.cluster.pick_node());
        let healthy = self.connect_with_token(CLIENT_HOST, &other_node, &name).await?;
        let partitioned = self.connect_with_token(PARTITIONED_HOST, &node, &name).await?;
        let [old_data, new_data] = [1, 2].map(|it| Bytes::from(vec![it; BLOCK_BYTES as usize]));

        self.cluster.network.set_route_blocked(PARTITIONED_HOST, &node.name, true);
        drop(partitioned.write(0, old_data));
        self.runtime.sleep(self.random.draw_duration(ABANDON_TIMEOUT..=ABANDON_TIMEOUT * 3)).await;
        let _open_connection = self.random.draw_bool(0.5).then_some(partitioned);
        healthy.write(0, new_data.clone()).await.ok()?;
        healthy.flush().await.ok()?;
        self.cluster.network.set_route_blocked(PARTITIONED_HOST, &node.name, false);

        self.runtime.sleep(DELIVERY_DELAY).await;
        let actual = healthy.read(0, BLOCK_BYTES as u32).await.ok()?;
        assert!(
            actual == new_data,
            "a write that a partition delayed replaced a saved one in {name}"
        );
        Some(())
    }
}
