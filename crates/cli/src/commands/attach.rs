//! `snapdisk attach`: runs a gateway in the foreground.

use std::path::PathBuf;

use anyhow::Result;
use futures::TryFutureExt;
use snapdisk_attach::GatewayConfig;
use snapdisk_attach::kernel::{DevicePath, SectorSize};
use snapdisk_host::attach::{AttachOptions, check_credentials};
use snapdisk_host::process::{is_dry_run, run_only_attachment};
use snapdisk_host::{HostIdentity, ReadyReport, STATE_VERSION};

use super::host::{RecordOptions, StateOptions};
use crate::arguments::{VolumeOrSnapshot, parse_address, parse_sector_size, parse_size};
use crate::client::ClientOptions;
use crate::output::print_line;
use crate::process::{
    LogFormat, ignore_incidental_signals, notify_ready, run_single_threaded, start_logging,
};

/// Serve a volume on this host, as a block device that survives the loss of its server
///
/// Runs in the foreground, and prints the device or URI when it is ready. SIGTERM or Ctrl-C
/// flushes and detaches; a second signal exits at once. After a crash, the same command resumes.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  snapdisk attach work                          # prints /dev/nbdN
  snapdisk attach work --socket /run/work.sock  # prints a URI for QEMU; needs no driver or root
  snapdisk attach work@nightly --ephemeral      # a snapshot that can be mounted
  snapdisk attach work@nightly                  # read-only")]
pub struct Arguments {
    /// The volume, or one of its snapshots
    #[arg(value_name = "NAME[@SNAPSHOT]")]
    target: VolumeOrSnapshot,
    /// The kernel device to use [default: a free one]
    #[arg(long, value_name = "/dev/nbdN")]
    device: Option<DevicePath>,
    /// The sector size that the volume must have, 512 or 4096; it replaces the default of an empty volume [default: $SNAPDISK_SECTOR_SIZE]
    #[arg(long, value_name = "SIZE", value_parser = parse_sector_size, conflicts_with = "socket")]
    sector_size: Option<SectorSize>,
    // A separate argument, since `conflicts_with` would also apply to the variable.
    #[arg(long, hide = true, env = "SNAPDISK_SECTOR_SIZE", value_name = "SNAPDISK_SECTOR_SIZE")]
    #[arg(value_parser = parse_sector_size)]
    default_sector_size: Option<SectorSize>,
    /// Accept writes to a snapshot and discard them at the end, so that a mount can replay its journal
    #[arg(long)]
    ephemeral: bool,
    /// The directory for the writes of --ephemeral [default: $TMPDIR, or /var/tmp]
    #[arg(long, value_name = "DIR", requires = "ephemeral")]
    overlay_dir: Option<PathBuf>,
    /// Serve NBD on this Unix socket instead of a kernel device
    #[arg(long, value_name = "PATH", conflicts_with = "device")]
    socket: Option<PathBuf>,
    /// End the volume's current attachment, whose unflushed writes may be lost, unless it can be resumed
    #[arg(long)]
    force: bool,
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
    /// Do not wait for a proxy's close before a write replaces another connection's data; unsafe
    /// unless all clients connect to the socket directly
    #[arg(long, requires = "socket")]
    skip_overwrite_waits: bool,
    /// Retain writes only in this process, so that it can neither resume nor reload
    // It saves one copy of each write, which gained no throughput, and a crash then fails the mount.
    // Use it without a tmpfs, or to measure that copy. See `journal/gateway-resume.md`.
    #[arg(long, env = "SNAPDISK_NO_RESUME", value_parser = clap::builder::BoolishValueParser::new())]
    no_resume: bool,
    #[command(flatten)]
    records: RecordOptions,
    #[command(flatten)]
    state: StateOptions,
}

impl Arguments {
    fn to_attach_options(&self, options: &ClientOptions) -> AttachOptions {
        AttachOptions {
            target: self.target.clone(),
            device: self.device,
            sector_size: self.sector_size.or(self.default_sector_size),
            is_ephemeral: self.ephemeral,
            overlay_directory: self.overlay_dir.clone(),
            socket: self.socket.clone(),
            is_forced: self.force,
            host: HostIdentity::read_current(self.host_id.as_deref()),
            servers: self.server.clone(),
            stall_timeout: self.stall_timeout.into(),
            write_buffer_bytes: self.write_buffer,
            busy_poll_duration: self.busy_poll.into(),
            skip_overwrite_waits: self.skip_overwrite_waits,
            is_resumable: !self.no_resume,
            records: self.records.to_record_directory(),
            state: self.state.to_state_root(),
            cluster: options.get_cluster_access().clone(),
        }
    }
}

pub fn run(arguments: &Arguments, options: &ClientOptions) -> Result<()> {
    let attach_options = arguments.to_attach_options(options);
    if is_dry_run() {
        run_single_threaded(check_credentials(&attach_options).err_into())?;
        return print_line(&STATE_VERSION.to_string());
    }
    ignore_incidental_signals();
    start_logging(LogFormat::Text);
    run_single_threaded(async {
        #[cfg(target_env = "gnu")]
        tokio::spawn(crate::allocator::trim_heap_periodically());
        Ok(run_only_attachment(&attach_options, &|report| print_report(options, &report)).await?)
    })
}

fn print_report(options: &ClientOptions, report: &ReadyReport) {
    notify_ready();
    let text: String = report.device.iter().chain(&report.uri).cloned().collect();
    if let Err(error) = options.print(report, |_| text.clone()) {
        tracing::warn!("serving {text}, but {error:#}");
    }
}

fn parse_buffer_size(text: &str) -> Result<u32, String> {
    parse_size(text)?.try_into().map_err(|_| format!("{text:?} is not below the limit of 4GiB"))
}
