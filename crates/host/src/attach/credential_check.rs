//! The check of its credentials that a program makes before a gateway reloads into it.

use std::path::{Path, PathBuf};

use snapdisk_attach::GatewayConfig;
use snapdisk_runtime::system::create_runtime;

use super::options::AttachOptions;
use super::saved_state::PROBE_TIMEOUT;
use super::state_search::is_same_endpoint;
use crate::cluster_access::ClusterAccess;
use crate::error::{HostError, Result};
use crate::reload::find_process_id;
use crate::state::{StateDirectory, StateRecord, StateRoot};

/// The attachments of an agent share their credentials. The running agent checks the access to each volume.
const MAX_PROBE_COUNT: usize = 16;

/// Fails unless a server of this command's running gateway accepts the files of `--credentials`. That
/// gateway may have rejected them, and may still use earlier ones.
pub async fn check_credentials(options: &AttachOptions) -> Result<()> {
    let target = options.target.to_string();
    let is_own =
        |_: &Path, saved: &StateRecord| saved.target == target && is_same_endpoint(options, saved);
    probe_running_gateways(&options.cluster, &options.state, is_own).await
}

/// Like [`check_credentials`], for the gateways of an agent.
pub async fn check_agent_credentials(cluster: &ClusterAccess, state: &StateRoot) -> Result<()> {
    let agent_pid = rustix::process::getppid().map(|pid| pid.as_raw_nonzero().get());
    let is_own =
        |path: &Path, _: &StateRecord| agent_pid.is_some() && find_process_id(path) == agent_pid;
    probe_running_gateways(cluster, state, is_own).await
}

async fn probe_running_gateways(
    cluster: &ClusterAccess,
    state: &StateRoot,
    is_own: impl Fn(&Path, &StateRecord) -> bool,
) -> Result<()> {
    if cluster.credentials.is_none() {
        return Ok(());
    }
    let network = cluster.create_network()?;
    let start_probe = |path: PathBuf| {
        let saved = StateDirectory::read_record(&path).ok()?;
        let is_probed = is_own(&path, &saved) && StateDirectory::is_in_use(&path).ok()?;
        let config = GatewayConfig {
            stall_timeout: PROBE_TIMEOUT,
            ..GatewayConfig::new(saved.target, Vec::new(), "")
        };
        let state = saved.gateway.filter(|_| is_probed)?;
        Some(Box::pin(state.probe_cluster(create_runtime(), network.clone(), config)))
    };
    let paths = state.list_directories()?.into_iter();
    let probes: Vec<_> = paths.filter_map(start_probe).take(MAX_PROBE_COUNT).collect();
    if !probes.is_empty() {
        futures::future::select_ok(probes).await.map_err(HostError::CredentialsRejected)?;
    }
    Ok(())
}
