//! Derives a gateway's configuration from the options of its attachment.

use std::sync::Arc;

use snapdisk_attach::GatewayConfig;
use snapdisk_runtime::system::create_runtime;

use super::discovery::ApiDiscovery;
use super::export_record::identify_endpoint;
use super::options::AttachOptions;
use crate::identity::get_host_name;
use crate::snapshot_holds::HoldDirectory;

pub fn create_config(options: &AttachOptions, mut servers: Vec<String>) -> GatewayConfig {
    // Every gateway would otherwise send its calls to the same server.
    let rotation = create_runtime().random_u64() as usize % servers.len().max(1);
    servers.rotate_left(rotation);
    let target = options.target.to_string();
    let host = get_host_name();
    GatewayConfig {
        discovery: options
            .servers
            .is_empty()
            .then(|| Arc::new(ApiDiscovery(options.cluster.clone())) as _),
        endpoint: identify_endpoint(options.socket.as_deref()),
        fork_of: options.fork_of.as_ref().map(ToString::to_string),
        is_forced: options.is_forced,
        is_incoming: options.is_incoming,
        hold_registry: Some(Arc::new(HoldDirectory::new(
            options.records.get_path().join("holds"),
            options.host.clone(),
        ))),
        history: Some(Arc::new(options.records.get_history())),
        skip_overwrite_waits: options.skip_overwrite_waits,
        busy_poll_duration: options.busy_poll_duration,
        write_buffer_bytes: options.write_buffer_bytes,
        memory_pool: options.memory_pool.clone(),
        stall_timeout: options.stall_timeout,
        ..GatewayConfig::new(&target, servers, format!("{host} (pid {})", std::process::id()))
    }
}
