//! `snapdisk status` and `snapdisk drain`.

mod replication;

use anyhow::{Result, ensure};
use snapdisk_api::{ServerState, ServerStatus};

use crate::client::ClientOptions;
use crate::output::{format_size, format_table};

/// Move all volumes and replicas off a server, which until its restart takes a volume only if no
/// other can
#[derive(clap::Args)]
#[command(after_help = "Example:\n  snapdisk drain server-2")]
pub struct DrainArguments {
    /// The server's name, as `snapdisk status` lists it
    server: String,
}

pub async fn run_status(options: &ClientOptions) -> Result<()> {
    options.print(&options.create_client()?.get_status().await?, |status| {
        let header = ["SERVER", "STATE", "NBD ADDRESS", "VOLUMES", "CONNECTIONS", "DIRTY"];
        let table = format_table(header, status.servers.iter().map(format_server));
        let sets = replication::format_replica_sets(&status.servers);
        let mut text = format!("{table}{sets}\n\nFormat version: {}", status.format_version);
        for log in &status.waiting_logs {
            let (volumes, condition) = match log.is_awaiting_fence {
                true => {
                    ("Some of the volumes", "an answer or `snapdisk declare-lost` of any one of")
                }
                false => ("The replicated volumes", "the replica disks of"),
            };
            text += &format!(
                "\n{volumes} of {} ({}) wait for {condition}: {}",
                log.owner,
                log.volume_count,
                log.awaited_servers.join(", ")
            );
        }
        if !status.outdated_servers.is_empty() {
            text += &format!("\nThe upgrade waits for: {}", status.outdated_servers.join(", "));
        }
        text
    })
}

fn format_server(server: &ServerStatus) -> [String; 6] {
    let state = match server.state {
        ServerState::Serving => "serving",
        ServerState::Draining => "draining",
        ServerState::Unreachable => "unreachable",
    };
    let hide_unknown =
        |text| if server.state == ServerState::Unreachable { "-".into() } else { text };
    [
        server.name.clone(),
        state.to_owned(),
        server.nbd_address.clone(),
        hide_unknown(server.volume_count.to_string()),
        hide_unknown(server.connection_count.to_string()),
        hide_unknown(format_size(server.dirty_bytes)),
    ]
}

pub async fn run_drain(arguments: DrainArguments, options: &ClientOptions) -> Result<()> {
    let report = options.create_client()?.drain_server(&arguments.server).await?;
    options.print(&report, |report| {
        format!("Drained {}. Volumes moved: {}.", arguments.server, report.moved_volume_count)
    })?;
    // The advice to delete the directory is valid only if this bucket needs none of its replicas.
    ensure!(
        report.remaining_replica_count == 0
            || report.remaining_replica_count != report.other_bucket_replica_count,
        "{} keeps {} replica(s) of logs that its --store lacks: they were written for another bucket or \
         location, or by an earlier release, and `drain` never discards them. If --store is wrong, correct it \
         and keep --replica-dir. If it is a restored backup, and the writes after that backup are not needed, \
         stop the server and delete its --replica-dir",
        arguments.server,
        report.other_bucket_replica_count
    );
    ensure!(
        report.remaining_replica_count == 0,
        "logs may still need {} replica(s) on {}; keep its --replica-dir, check its --store, and run `drain` again",
        report.remaining_replica_count,
        arguments.server
    );
    Ok(())
}
