//! The `snapdisk` binary: arguments, configuration, output, and the real clock, sockets and disk.
// Nothing in this crate runs in the simulator.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod allocator;
mod arguments;
mod client;
mod commands;
mod output;
mod process;

use std::io::{self, Write};
use std::process::ExitCode;

use clap::Parser;
use snapdisk_host::HostError;

use crate::commands::Cli;

/// `EX_TEMPFAIL`, on which the attach unit repeats its command.
const RETRY_EXIT_CODE: u8 = 75;

fn main() -> ExitCode {
    process::reset_child_signal();
    let cli = Cli::parse();
    match cli.command.run(&cli.client) {
        Ok(()) => ExitCode::SUCCESS,
        // The reader of standard output, such as `head`, has all that it needs.
        Err(error) if error.is::<output::OutputClosed>() => ExitCode::SUCCESS,
        Err(error) => {
            let _ = writeln!(io::stderr(), "error: {error:#}");
            if error.downcast_ref().is_some_and(HostError::is_retryable) {
                RETRY_EXIT_CODE.into()
            } else {
                ExitCode::FAILURE
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn command_definitions_are_consistent() {
        super::Cli::command().debug_assert();
    }
}
