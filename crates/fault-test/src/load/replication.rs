//! Evidence that a run has exercised replication, since a log without a set also keeps every promise.

use std::time::Duration;

use anyhow::{Result, bail};
use tokio::time::{Instant, sleep, timeout};

use super::Load;
use crate::options::DurabilityMix;
use crate::random::pick_item;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

impl Load<'_> {
    /// Returns at once if the run has no replicated volumes.
    pub(super) async fn wait_for_replica_commit(&self) -> Result<()> {
        if self.durability == DurabilityMix::Store {
            return Ok(());
        }
        while Instant::now() < self.end {
            let api = pick_item(&self.api_clients);
            if let Ok(Ok(status)) = timeout(STATUS_TIMEOUT, api.get_status()).await {
                let mut logs = status.servers.iter().filter_map(|it| it.replication.as_ref());
                if logs.any(|log| log.replica_commit_count > 0) {
                    return Ok(());
                }
            }
            sleep(POLL_INTERVAL).await;
        }
        bail!(
            "no replica set acknowledged a commit; it needs --replica-dir in three failure domains"
        )
    }
}
