//! `snapdisk completions`.

use anyhow::Result;
use clap::CommandFactory;
use clap_complete::Shell;

use super::Cli;
use crate::output::print_line;

/// Print a shell completion script
#[derive(clap::Args)]
#[command(after_help = "Example:\n  source <(snapdisk completions bash)")]
pub struct Arguments {
    shell: Shell,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut Cli::command(), "snapdisk", &mut script);
    print_line(str::from_utf8(&script)?)
}
