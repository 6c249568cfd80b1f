//! `snapdisk declare-lost`.

use anyhow::Result;

use crate::client::ClientOptions;

/// Stop waiting for a server, or its replica disk, that will not return
///
/// Stop the server first: one that is only paused or cut off could still help to serve stale data.
/// A running one is refused while it may hold an intact replica. If no
/// replica is left, the waiting volumes lose the saved writes that had not reached the store, their
/// tokens change, and their attachments end.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  snapdisk declare-lost server-2")]
pub struct Arguments {
    /// A server that `snapdisk status` says volumes wait for; NAME@ADDRESS if several have the name
    server: String,
}

pub async fn run(arguments: Arguments, options: &ClientOptions) -> Result<()> {
    let report = options.create_client()?.declare_server_lost(&arguments.server).await?;
    options.print(&report, |report| {
        format!("Logs that no longer wait for {}: {}.", arguments.server, report.log_count)
    })
}
