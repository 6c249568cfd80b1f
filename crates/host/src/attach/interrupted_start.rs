//! Ends the attachments whose process has died between their request and their first client.

use std::time::Duration;

use snapdisk_attach::{GatewayError, ResumeState, StartMode};
use snapdisk_format::AttachmentId;
use snapdisk_runtime::system::create_runtime;
use tokio::time::{Instant, sleep};

use super::Attachment;
use super::discovery::sample_servers;
use super::gateway_config::create_config;
use super::state_search::lock_interrupted_starts;
use crate::error::{HostError, Result};

/// The time in which the owner is expected to commit a request that the dead process has sent.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(200);

impl Attachment<'_> {
    /// It affects no other attachment, and creates nothing. A start that the cluster does not have keeps
    /// its state, with which this host's next attach replaces it after a later commit.
    pub(super) async fn end_interrupted_starts(&mut self) -> Result<()> {
        let deadline = Instant::now() + COMMIT_TIMEOUT;
        for (attachment, directory) in lock_interrupted_starts(self.options, &self.saved.record)? {
            let supervisor = self.supervisor;
            loop {
                let result =
                    supervisor.run_until_stop_request(self.detach_unused_attachment(attachment));
                let Err(error) = result.await else { break directory.remove()? };
                let is_absent = matches!(
                    error.get_root_cause(),
                    HostError::Gateway(GatewayError::AttachmentEnded | GatewayError::Rejected(_))
                );
                if !is_absent || Instant::now() >= deadline {
                    break tracing::warn!(%attachment, "cannot end an interrupted attach: {error}");
                }
                sleep(RETRY_DELAY).await;
            }
        }
        Ok(())
    }

    async fn detach_unused_attachment(&mut self, attachment: AttachmentId) -> Result<()> {
        let options = self.options;
        let servers = sample_servers(&options.servers, &options.cluster).await?;
        let mut config = create_config(options, servers);
        // No client waits for this gateway.
        config.stall_timeout = config.attach_timeout;
        let network = options.cluster.create_network()?;
        let state =
            ResumeState::describe_unused_attachment(create_runtime(), network, &config, attachment);
        let mode = StartMode::ResumeUnused(state.await?);
        let gateway = self.start_gateway(config, mode).await?;
        self.detach_gateway(&gateway).await
    }
}
