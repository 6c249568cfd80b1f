//! A round in which two gateways have the state of one attachment, as after the clone of a host.

use std::time::Duration;

use snapdisk_attach::{GatewayError, StartMode};
use snapdisk_nbd::Client;
use snapdisk_workload::BLOCK_BYTES;

use super::gateway::GatewayProcess;
use super::{DELIVERY_DELAY, OLD_VALUE, Round, VOLUME_BYTES, create_block};
use crate::workload::gateway::shared_memory::SimulatedMemory;

/// Each copy writes its own value to the first blocks of the volume, at most this many.
const MAX_BLOCK_COUNT: usize = 3;
/// Allows for a commit and a failover while a copy is cut off.
const MAX_STEP_DELAY: Duration = Duration::from_secs(2);

impl Round<'_> {
    /// Both copies write, read and flush, during partitions and a failover. Neither may read the
    /// other's data, and the volume must end with exactly the writes of one whose flush succeeds.
    pub(super) async fn clone_gateway(&self) -> Option<()> {
        let Self { cluster, workload, .. } = self;
        let name = workload.create_unchecked_volume(VOLUME_BYTES).await?;
        let memory = Box::<SimulatedMemory>::default();
        let original = self.start_gateway(&name, StartMode::Resumable(memory.clone())).await?;
        let client = original.connect_client().await?;
        client.write(0, create_block(OLD_VALUE)).await.ok()?;
        if workload.random.draw_bool(0.5) {
            client.flush().await.ok()?;
        }
        let image = Box::new(memory.copy_content());
        let mode = StartMode::Resume(original.gateway.get_resume_state(), image);
        let clone = self.start_gateway_on_host(format!("clone-{name}"), &name, mode).await?;
        let clone_client = clone.connect_client().await?;
        let restart_owner = async {
            if workload.random.draw_bool(0.7) {
                self.sleep_randomly().await;
                self.restart_volume_owner(&name).await;
            }
        };
        let (original_values, clone_values, ()) = futures::join!(
            self.write_through_copy(&original, &client, OLD_VALUE + 1),
            self.write_through_copy(&clone, &clone_client, OLD_VALUE + 2),
            restart_owner,
        );
        let (expected, survivor, diverged) = match (original_values, clone_values) {
            (Some(_), Some(_)) => panic!("both copies of the gateway of {name} completed a flush"),
            (Some(values), None) => (values, original, clone),
            (None, values) => (values?, clone, original),
        };
        match diverged.gateway.detach().await {
            Err(GatewayError::Diverged { .. }) => cluster.runtime.mark_coverage("gateway_diverged"),
            // The attachment has expired.
            Err(GatewayError::AttachmentEnded) => {}
            result => panic!("the diverged copy {} ended with {result:?}", diverged.host),
        }
        let result = survivor.gateway.detach().await;
        assert!(
            matches!(result, Ok(()) | Err(GatewayError::AttachmentEnded)),
            "the surviving copy {} ended with {result:?}",
            survivor.host
        );
        verify_values(&self.connect_without_token(&name).await?, expected).await
    }

    /// Returns the values of the first blocks if its flush succeeds.
    async fn write_through_copy(
        &self,
        copy: &GatewayProcess<'_>,
        client: &Client,
        value: u8,
    ) -> Option<[u8; MAX_BLOCK_COUNT]> {
        let (cluster, random) = (self.cluster, &self.workload.random);
        let set_partitioned = |is_blocked| {
            for node in &cluster.nodes {
                cluster.network.set_route_blocked(&copy.host, &node.name, is_blocked);
            }
        };
        // The copy then numbers its writes before it can learn of those of the other copy.
        set_partitioned(true);
        let mut expected = [0; MAX_BLOCK_COUNT];
        let block_count = 1 + random.draw_index(MAX_BLOCK_COUNT);
        expected[..block_count].fill(value);
        let writes = (0..block_count as u64)
            .map(|index| client.write(index * BLOCK_BYTES, create_block(value)));
        let writes = futures::future::try_join_all(writes);
        self.sleep_randomly().await;
        set_partitioned(false);
        writes.await.ok()?;
        verify_values(client, expected).await?;
        self.sleep_randomly().await;
        client.flush().await.ok().map(|_| expected)
    }

    async fn sleep_randomly(&self) {
        let runtime = &self.cluster.runtime;
        let max_delay = self.workload.random.pick_item(&[DELIVERY_DELAY, MAX_STEP_DELAY]);
        runtime.sleep(runtime.random_duration(max_delay)).await;
    }
}

/// Returns `None` if the read fails.
async fn verify_values(client: &Client, expected: [u8; MAX_BLOCK_COUNT]) -> Option<()> {
    let data = client.read(0, MAX_BLOCK_COUNT as u32 * BLOCK_BYTES as u32).await.ok()?;
    let actual: Vec<_> = data.iter().copied().step_by(BLOCK_BYTES as usize).collect();
    assert_eq!(actual, expected, "a read mixes the writes of a gateway and of its clone");
    Some(())
}
