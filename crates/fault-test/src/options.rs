//! The command-line options.

use std::path::PathBuf;
use std::time::Duration;

use snapdisk_api::DurabilityClass;

use crate::random::pick_item;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DurabilityMix {
    Store,
    Replicated,
    /// Both classes, and changes of the class under load
    Mixed,
}

impl DurabilityMix {
    /// Returns `None` for `Store`, which is the default class.
    pub(crate) fn draw_class(self) -> Option<DurabilityClass> {
        match self {
            Self::Store => None,
            Self::Replicated => Some(DurabilityClass::Replicated),
            Self::Mixed => Some(pick_item(&[DurabilityClass::Store, DurabilityClass::Replicated])),
        }
    }
}

/// A kind of load on one volume, which lasts for some seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Phase {
    /// Clients of the servers
    Plain,
    /// Clients of `snapdisk attach`
    Gateway,
    /// Clients of two host agents, which hand the volume over to each other
    Migration,
    /// Clients of the servers, and then backups, a prune and a restore
    Backup,
}

#[derive(clap::Args)]
pub struct Options {
    /// The `snapdisk` binary
    #[arg(long, value_name = "FILE")]
    pub snapdisk: PathBuf,
    /// A new or empty directory for the history, the logs, the caches and the store
    #[arg(long, value_name = "DIR")]
    pub output_directory: PathBuf,
    /// The duration of the load; the final verification follows it
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// The number of volumes under load at any time
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    pub volumes: u16,
    /// The number of servers to start
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(2..))]
    pub servers: u16,
    /// The durability class of the volumes
    #[arg(long, value_name = "CLASS", default_value = "store")]
    pub durability: DurabilityMix,
    /// The kinds of load, which alternate on each volume
    #[arg(long, value_delimiter = ',', default_value = "plain,gateway,migration,backup")]
    pub phases: Vec<Phase>,
    /// Only move volumes and drain and restart servers, which must lose no write and change no token
    #[arg(long, conflicts_with = "api")]
    pub planned: bool,
    /// Start with this binary of an earlier release, and upgrade the servers one at a time; gateways keep it
    #[arg(long, value_name = "FILE", conflicts_with = "api")]
    pub upgrade_from: Option<PathBuf>,
    /// Use this running cluster, whose faults something else injects, instead of starting one
    #[arg(long, value_name = "URL[,URL...]", value_delimiter = ',', conflicts_with = "servers")]
    pub api: Vec<String>,
}
