//! `snapdisk host`: the gateways and devices of this host.

mod api;
mod directories;
mod gateway_options;
mod metrics;
mod serve;

use anyhow::Result;
use snapdisk_attach::kernel::run_device_operation;
use snapdisk_host::inventory::{Entry, Inventory};
use snapdisk_host::process::create_device_command;

pub use self::directories::{RecordOptions, StateOptions};
pub use self::gateway_options::GatewayOptions;
use crate::client::ClientOptions;
use crate::output::{format_size, format_table};
use crate::process::run_single_threaded;

/// Serve, list, free and monitor this host's attachments
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    state: StateOptions,
    #[command(flatten)]
    records: RecordOptions,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Serve any number of devices and sockets in one process, behind an HTTP API on a Unix socket
    ///
    /// After a crash or SIGTERM, the same command resumes all attachments. SIGINT or Ctrl-C
    /// detaches them.
    #[command(after_help = "Examples:
  snapdisk host serve --listen /run/snapdisk-host.sock
  curl --unix-socket /run/snapdisk-host.sock -X PUT -d '{}' http://localhost/v1/attachments/work")]
    Serve(serve::Arguments),
    #[command(flatten)]
    Inventory(InventoryCommand),
}

#[derive(clap::Subcommand)]
enum InventoryCommand {
    /// List this host's attachments and their devices or sockets
    List,
    /// Free the device, socket and state of a dead gateway, without touching its volume
    ///
    /// Writes that the gateway had not flushed are discarded. To keep them, run its `attach`
    /// command again instead.
    #[command(after_help = "Examples:
  snapdisk host free /dev/nbd3
  snapdisk host free work
  snapdisk host free --all")]
    Free(FreeArguments),
    /// Print or serve the Prometheus metrics of this host's gateways
    #[command(after_help = "Example:\n  snapdisk host metrics --listen 127.0.0.1:10807")]
    Metrics(metrics::Arguments),
    /// Run an operation that opens a device, for its gateway
    #[command(hide = true)]
    RunDeviceOperation { request_json: String },
}

#[derive(clap::Args)]
struct FreeArguments {
    /// A device, a socket or a volume from `snapdisk host list`
    #[arg(value_name = "PATH|NAME", required_unless_present = "all")]
    subject: Option<String>,
    /// Free every attachment whose gateway does not run
    #[arg(long, conflicts_with = "subject")]
    all: bool,
    /// Also disconnect a device that is mounted, whose requests then fail
    #[arg(long)]
    force: bool,
}

pub fn run(arguments: Arguments, options: &ClientOptions) -> Result<()> {
    let Arguments { command, state, records } = arguments;
    let inventory =
        Inventory { state: state.to_state_root(), records: records.to_record_directory() };
    match command {
        Command::Serve(arguments) => serve::run(arguments, inventory, options),
        Command::Inventory(command) => {
            run_single_threaded(run_inventory_command(command, inventory, options))
        }
    }
}

async fn run_inventory_command(
    command: InventoryCommand,
    inventory: Inventory,
    options: &ClientOptions,
) -> Result<()> {
    match command {
        InventoryCommand::List => {
            options.print(&inventory.list_entries()?, |it| format_entries(it))
        }
        InventoryCommand::Free(arguments) => {
            let freed =
                inventory.free_entries(arguments.subject.as_deref(), arguments.force).await?;
            options.print(&freed, |freed| {
                let lines: Vec<_> = freed.iter().map(|entry| format!("Freed {entry}.")).collect();
                if lines.is_empty() { "Nothing to free.".to_owned() } else { lines.join("\n") }
            })
        }
        InventoryCommand::Metrics(arguments) => metrics::run(arguments, inventory).await,
        InventoryCommand::RunDeviceOperation { request_json } => {
            let (identity, operation) = serde_json::from_str(&request_json)?;
            Ok(run_device_operation(&identity, operation, create_device_command).await?)
        }
    }
}

fn format_entries(entries: &[Entry]) -> String {
    let rows = entries.iter().map(|entry| {
        let status = entry.status.as_ref();
        let cells = [
            Some(entry.target.clone()),
            entry.get_location().map(|path| path.escape_debug().to_string()),
            Some(format!("{:?}", entry.state).to_lowercase()),
            status.map(|status| status.pid.to_string()),
            status.map(|status| status.version.clone()),
            status.map(|status| format_size(status.statistics.retained_bytes)),
        ];
        cells.map(|cell| cell.unwrap_or_else(|| "-".to_owned()))
    });
    format_table(["VOLUME", "PATH", "STATE", "PID", "VERSION", "RETAINED"], rows)
}
