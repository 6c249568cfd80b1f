//! Ends the attachments that a crash or a timeout has abandoned between their request and their first client.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use snapdisk_attach::{GatewayError, NbdGateway, ResumeState, StartMode};
use snapdisk_format::AttachmentId;
use snapdisk_runtime::system::create_runtime;
use tokio::time::{Instant, sleep};

use super::discovery::sample_servers;
use super::gateway_config::create_config;
use super::options::AttachOptions;
use super::state_search::lock_interrupted_starts;
use crate::error::{HostError, Result};
use crate::state::StateDirectory;
use crate::supervisor::Supervisor;

/// The time in which the owner is expected to commit a request that the dead process has sent.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// An empty file, for its modification time.
const FIRST_CHECK_FILE_NAME: &str = "first-check";
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Ends those of `options.target`. It affects no other attachment, and creates nothing. A start that the
/// cluster does not have keeps its state, with which a later call or attach ends it after a late commit.
pub(crate) async fn end_interrupted_starts(
    options: &AttachOptions,
    supervisor: &dyn Supervisor,
) -> Result<()> {
    let starts = lock_interrupted_starts(options)?.into_iter();
    let starts: Vec<_> = starts.map(|it| (get_commit_deadline(it.1.get_path()), it)).collect();
    for (deadline, (attachment, directory)) in starts {
        let has_socket =
            StateDirectory::read_record(directory.get_path()).is_ok_and(|it| it.socket.is_some());
        loop {
            let result = tokio::select! {
                result = detach_unused_attachment(options, attachment, has_socket) => result,
                () = supervisor.wait_for_abort_request() => return Err(HostError::InterruptedDetach),
            };
            match result.map_err(HostError::classify_start_error) {
                Ok(()) => break directory.remove()?,
                Err(error) if error.is_retryable() => return Err(error),
                Err(error) if Instant::now() >= deadline => {
                    break tracing::info!("found no interrupted attach: {error}");
                }
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }
    Ok(())
}

/// The timeout runs from the first call for `state_directory`, so calls with a shorter one add up.
fn get_commit_deadline(state_directory: &Path) -> Instant {
    let path = state_directory.join(FIRST_CHECK_FILE_NAME);
    let file = File::options().create(true).append(true).open(path);
    let first_check = file.and_then(|file| file.metadata()?.modified()).ok();
    let elapsed = first_check.and_then(|time| time.elapsed().ok()).unwrap_or_default();
    Instant::now() + COMMIT_TIMEOUT.saturating_sub(elapsed)
}

async fn detach_unused_attachment(
    options: &AttachOptions,
    attachment: AttachmentId,
    has_socket: bool,
) -> Result<()> {
    let mut config =
        create_config(options, sample_servers(&options.servers, &options.cluster).await?);
    // No client waits for this gateway.
    config.stall_timeout = config.attach_timeout;
    let (runtime, network) = (create_runtime(), options.cluster.create_network()?);
    let state = ResumeState::describe_unused_attachment(
        runtime.clone(),
        network.clone(),
        &config,
        attachment,
    );
    let mode = StartMode::ResumeUnused(state.await?);
    let gateway = NbdGateway::start(runtime, network, config, mode).await?;
    gateway.detach().await.map_err(|error| match error {
        GatewayError::Stalled { .. } => HostError::ClusterUnavailable(Box::new(error.into())),
        error => error.into(),
    })?;
    options.records.record_detach(gateway.get_export());
    if has_socket {
        options.records.get_history().record_attachment(&gateway);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commit_timeout_runs_from_the_first_check() {
        let (directory, start) = (tempfile::tempdir().unwrap(), Instant::now());
        assert!(get_commit_deadline(directory.path()) > start + COMMIT_TIMEOUT / 2);
        let file = File::open(directory.path().join(FIRST_CHECK_FILE_NAME)).unwrap();
        file.set_modified(std::time::SystemTime::now() - COMMIT_TIMEOUT).unwrap();
        assert!(get_commit_deadline(directory.path()) <= Instant::now());
    }
}
