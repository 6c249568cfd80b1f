//! `snapdisk attach`: runs a gateway in the foreground.

use std::path::PathBuf;

use anyhow::Result;
use futures::TryFutureExt;
use snapdisk_attach::kernel::{DevicePath, SectorSize};
use snapdisk_host::ReadyReport;
use snapdisk_host::attach::{AttachOptions, check_credentials};
use snapdisk_host::inventory::Inventory;
use snapdisk_host::process::{get_dry_run_reply, run_only_attachment};

use super::host::{GatewayOptions, RecordOptions, StateOptions};
use crate::arguments::{VolumeOrSnapshot, parse_sector_size};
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
  snapdisk attach job --fork-of template@v1     # creates the volume job
  snapdisk attach work@nightly --ephemeral      # a snapshot that can be mounted
  snapdisk attach work@nightly                  # read-only")]
pub struct Arguments {
    /// The volume, or one of its snapshots
    #[arg(value_name = "NAME[@SNAPSHOT]")]
    target: VolumeOrSnapshot,
    /// Create the volume as a fork of this snapshot; the same command attaches that fork again
    #[arg(long, value_name = "SOURCE@SNAPSHOT", conflicts_with = "ephemeral")]
    fork_of: Option<VolumeOrSnapshot>,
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
    /// For a live migration: become ready while the volume's current attachment still runs, and take it over cleanly at the first write
    #[arg(long, conflicts_with_all = ["force", "ephemeral", "fork_of"])]
    incoming: bool,
    #[command(flatten)]
    gateway: GatewayOptions,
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
        let inventory = Inventory {
            state: self.state.to_state_root(),
            records: self.records.to_record_directory(),
        };
        AttachOptions {
            fork_of: self.fork_of.clone(),
            device: self.device,
            sector_size: self.sector_size.or(self.default_sector_size),
            is_ephemeral: self.ephemeral,
            overlay_directory: self.overlay_dir.clone(),
            socket: self.socket.clone(),
            is_forced: self.force,
            is_incoming: self.incoming,
            skip_overwrite_waits: self.skip_overwrite_waits,
            is_resumable: !self.no_resume,
            ..self.gateway.to_attach_options(
                self.target.clone(),
                options.get_cluster_access(),
                inventory,
            )
        }
    }
}

pub fn run(arguments: &Arguments, options: &ClientOptions) -> Result<()> {
    let attach_options = arguments.to_attach_options(options);
    if let Some(reply) = get_dry_run_reply() {
        run_single_threaded(check_credentials(&attach_options).err_into())?;
        return print_line(&reply);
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
