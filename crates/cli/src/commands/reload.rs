//! `snapdisk reload`.

use anyhow::Result;
use snapdisk_host::STATE_VERSION;
use snapdisk_host::reload::{ReloadSelection, reload_gateways};

use super::host::StateOptions;
use crate::client::ClientOptions;
use crate::output::print_line;

/// Replace this host's gateways with the installed executable, while their volumes stay mounted
#[derive(clap::Args)]
pub struct Arguments {
    /// Only the gateways of this volume or snapshot [default: all]
    #[arg(value_name = "NAME[@SNAPSHOT]")]
    target: Option<String>,
    /// Only the agents of `snapdisk host serve`
    #[arg(long, conflicts_with = "target")]
    agents: bool,
    #[command(flatten)]
    state: StateOptions,
    /// Only print the version of the state that this executable can resume
    #[arg(long, hide = true)]
    print_state_version: bool,
}

pub async fn run(arguments: Arguments, options: &ClientOptions) -> Result<()> {
    if arguments.print_state_version {
        return print_line(&STATE_VERSION.to_string());
    }
    let selection = match &arguments.target {
        Some(target) => ReloadSelection::Target(target),
        None if arguments.agents => ReloadSelection::Agents,
        None => ReloadSelection::All,
    };
    let targets = reload_gateways(&arguments.state.to_state_root(), selection).await?;
    options.print(&targets, |targets| format!("Gateways reloaded: {}.", targets.len()))
}
