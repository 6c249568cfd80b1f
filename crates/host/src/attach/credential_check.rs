//! The check of its credentials that a program makes before a gateway reloads into it.

use std::path::PathBuf;

use snapdisk_attach::GatewayConfig;
use snapdisk_runtime::system::create_runtime;

use super::options::AttachOptions;
use super::saved_state::PROBE_TIMEOUT;
use super::state_search::is_same_endpoint;
use crate::error::{HostError, Result};
use crate::state::StateDirectory;

/// Fails unless a server of this command's running gateway accepts the files of `--credentials`. That
/// gateway may have rejected them, and may still use earlier ones.
pub async fn check_credentials(options: &AttachOptions) -> Result<()> {
    if options.cluster.credentials.is_none() {
        return Ok(());
    }
    let network = options.cluster.create_network()?;
    let config = GatewayConfig {
        stall_timeout: PROBE_TIMEOUT,
        ..GatewayConfig::new(options.target.to_string(), Vec::new(), "")
    };
    let start_probe = |path: PathBuf| {
        let saved = StateDirectory::read_record(&path).ok()?;
        let is_own = saved.target == config.target
            && is_same_endpoint(options, &saved)
            && StateDirectory::is_in_use(&path).ok()?;
        let state = saved.gateway.filter(|_| is_own)?;
        Some(Box::pin(state.probe_cluster(create_runtime(), network.clone(), config.clone())))
    };
    let probes: Vec<_> =
        options.state.list_directories()?.into_iter().filter_map(start_probe).collect();
    if !probes.is_empty() {
        futures::future::select_ok(probes).await.map_err(HostError::CredentialsRejected)?;
    }
    Ok(())
}
