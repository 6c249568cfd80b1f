//! What a process needs, beside the retained writes, to continue the attachment of another.

use serde::{Deserialize, Serialize};
use snapdisk_format::LogId;
use snapdisk_protocol::gateway::Export;

use crate::config::GatewayConfig;

/// Keeps the list of servers from growing with each resume.
const MAX_SAVED_SERVER_COUNT: usize = 64;

/// Only `servers` and `cluster_log` change during an attachment, and older values stay valid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumeState {
    pub(crate) export: Export,
    pub(crate) export_name: String,
    pub(crate) has_default_name: bool,
    pub(crate) write_buffer_bytes: u32,
    pub(crate) checksum_seed: u64,
    pub servers: Vec<String>,
    pub(crate) cluster_log: Option<LogId>,
}

impl ResumeState {
    pub(crate) fn update_config(&self, config: &mut GatewayConfig) {
        let saved_servers = &self.servers[..self.servers.len().min(MAX_SAVED_SERVER_COUNT)];
        config.servers.retain(|address| !saved_servers.contains(address));
        config.servers = [saved_servers, &config.servers].concat();
        // The layout of the retained writes depends on it.
        config.write_buffer_bytes = self.write_buffer_bytes;
        // For the clients, an outage during a resume is a stall like any other.
        config.attach_timeout = config.stall_timeout;
    }
}
