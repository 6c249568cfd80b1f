//! One module for each command.

pub mod attach;
mod backup;
mod bench;
mod cluster;
mod completions;
mod credentials;
mod declare_lost;
mod dev;
mod host;
mod maintenance;
mod reload;
mod server;
mod settings;
mod snapshot;
mod store;
mod tenant;
mod top;
mod volume;

use anyhow::Result;

use crate::client::ClientOptions;
use crate::process::{pin_busy_workers, run_multi_threaded, run_single_threaded, run_with_workers};

/// Network block devices with snapshots and forks, stored in an object store.
#[derive(clap::Parser)]
#[command(
    name = "snapdisk",
    version,
    after_help = "Examples:
  snapdisk dev                               # start a local cluster
  snapdisk volume create work --size 20GiB
  snapdisk attach work                       # prints /dev/nbdN
  snapdisk snapshot create work@clean
  snapdisk volume fork work@clean experiment"
)]
pub struct Cli {
    #[command(subcommand)]
    pub command: Command,
    #[command(flatten)]
    pub client: ClientOptions,
}

#[derive(clap::Subcommand)]
pub enum Command {
    Dev(dev::Arguments),
    Store(store::Arguments),
    Server(Box<server::Arguments>),
    /// Create, inspect, fork and delete volumes
    #[command(subcommand)]
    Volume(volume::Command),
    /// Create, list, compare and delete snapshots
    #[command(subcommand)]
    Snapshot(snapshot::Command),
    /// Create tenants, set their quotas and show their usage
    #[command(subcommand)]
    Tenant(tenant::Command),
    /// Back up volumes to another bucket, and restore them
    #[command(subcommand)]
    Backup(backup::Command),
    Attach(attach::Arguments),
    Reload(reload::Arguments),
    Detach(volume::DetachArguments),
    Host(host::Arguments),
    /// List the cluster's servers
    Status,
    Top(top::Arguments),
    /// Show and change the settings that all servers share
    #[command(subcommand)]
    Settings(settings::Command),
    Drain(cluster::DrainArguments),
    DeclareLost(declare_lost::Arguments),
    Gc(maintenance::GcArguments),
    Check(maintenance::CheckArguments),
    /// Create and issue credentials for TLS and the API
    #[command(subcommand)]
    Credentials(credentials::Command),
    Bench(Box<bench::Arguments>),
    Completions(completions::Arguments),
}

impl Command {
    /// No thread exists yet, so a command can do process-wide set-up before it starts a runtime.
    pub fn run(self, options: &ClientOptions) -> Result<()> {
        match self {
            Self::Dev(arguments) => run_single_threaded(dev::run(arguments)),
            Self::Store(arguments) => run_multi_threaded(store::run(arguments)),
            Self::Server(arguments) => {
                run_with_workers(pin_busy_workers, server::run(*arguments, options))
            }
            Self::Volume(command) => run_single_threaded(volume::run(command, options)),
            Self::Snapshot(command) => run_single_threaded(snapshot::run(command, options)),
            Self::Tenant(command) => run_single_threaded(tenant::run(command, options)),
            Self::Backup(command) => run_single_threaded(backup::run(command, options)),
            Self::Attach(arguments) => attach::run(&arguments, options),
            Self::Detach(arguments) => run_single_threaded(volume::run_detach(arguments, options)),
            Self::Host(arguments) => host::run(arguments, options),
            Self::Reload(arguments) => run_single_threaded(reload::run(arguments, options)),
            Self::Status => run_single_threaded(cluster::run_status(options)),
            Self::Top(arguments) => run_single_threaded(top::run(arguments, options)),
            Self::Settings(command) => run_single_threaded(settings::run(command, options)),
            Self::Drain(arguments) => run_single_threaded(cluster::run_drain(arguments, options)),
            Self::DeclareLost(arguments) => {
                run_single_threaded(declare_lost::run(arguments, options))
            }
            Self::Gc(arguments) => run_single_threaded(maintenance::run_gc(arguments, options)),
            Self::Check(arguments) => {
                run_single_threaded(maintenance::run_check(arguments, options))
            }
            Self::Credentials(command) => credentials::run(command, options),
            Self::Bench(arguments) if arguments.is_single_threaded() => run_with_workers(
                |builder| _ = builder.worker_threads(1),
                bench::run(*arguments, options),
            ),
            Self::Bench(arguments) => run_multi_threaded(bench::run(*arguments, options)),
            Self::Completions(arguments) => completions::run(&arguments),
        }
    }
}
