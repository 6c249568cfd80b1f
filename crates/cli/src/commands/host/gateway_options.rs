//! The options that `attach` and `host serve` share.

use snapdisk_attach::GatewayConfig;
use snapdisk_host::attach::AttachOptions;
use snapdisk_host::inventory::Inventory;
use snapdisk_host::{ClusterAccess, HostIdentity};

use crate::arguments::{VolumeOrSnapshot, parse_address, parse_size};

#[derive(clap::Args)]
pub struct GatewayOptions {
    /// An identifier from outside this host's image, such as its instance id, with which it replaces its own attachment after a reboot
    #[arg(long, env = "SNAPDISK_HOST_ID", value_name = "ID")]
    host_id: Option<String>,
    /// NBD addresses of any of the cluster's servers [default: ask the API]
    #[arg(long, value_name = "HOST:PORT[,...]", value_delimiter = ',', value_parser = parse_address)]
    server: Vec<String>,
    /// Fail all I/O and exit when a request has waited this long for a server or the store
    #[arg(
        long,
        value_name = "DURATION",
        default_value_t = GatewayConfig::DEFAULT_STALL_TIMEOUT.into()
    )]
    stall_timeout: humantime::Duration,
    /// The most memory for writes that are not yet durable
    #[arg(long, value_name = "SIZE", default_value = "192MiB", value_parser = parse_buffer_size)]
    write_buffer: u32,
    /// Poll instead of sleeping while requests arrive at shorter intervals than this, and a CPU is free
    #[arg(
        long,
        value_name = "DURATION",
        default_value_t = GatewayConfig::DEFAULT_BUSY_POLL_DURATION.into()
    )]
    busy_poll: humantime::Duration,
}

impl GatewayOptions {
    /// Returns the options of a resumable attachment on a free kernel device.
    pub fn to_attach_options(
        &self,
        target: VolumeOrSnapshot,
        cluster: &ClusterAccess,
        inventory: Inventory,
    ) -> AttachOptions {
        AttachOptions {
            target,
            fork_of: None,
            socket: None,
            device: None,
            sector_size: None,
            is_ephemeral: false,
            overlay_directory: None,
            is_resumable: true,
            is_forced: false,
            is_incoming: false,
            servers: self.server.clone(),
            stall_timeout: self.stall_timeout.into(),
            write_buffer_bytes: self.write_buffer,
            memory_pool: None,
            busy_poll_duration: self.busy_poll.into(),
            skip_overwrite_waits: false,
            cluster: cluster.clone(),
            host: HostIdentity::read_current(self.host_id.as_deref()),
            records: inventory.records,
            state: inventory.state,
            agent: None,
        }
    }
}

fn parse_buffer_size(text: &str) -> Result<u32, String> {
    parse_size(text)?.try_into().map_err(|_| format!("{text:?} is not below the limit of 4GiB"))
}
