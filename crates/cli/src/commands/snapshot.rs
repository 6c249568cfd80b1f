//! `snapdisk snapshot`.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use snapdisk_api::{
    CreateSnapshotRequest, HoldInfo, SetScheduleRequest, SnapshotInfo, SnapshotSchedule,
    TokenCondition,
};

use crate::arguments::SnapshotName;
use crate::client::ClientOptions;
use crate::output::{format_size, format_table, format_time};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Take a snapshot that contains every write acknowledged so far
    #[command(after_help = "Example:\n  snapdisk snapshot create work@before-upgrade")]
    Create {
        #[arg(value_name = "NAME@SNAPSHOT")]
        name: SnapshotName,
        /// Fail unless the volume still has this token (TOKEN, NAME+TOKEN or its URI)
        #[arg(long, value_name = "TOKEN")]
        expected_token: Option<String>,
    },
    /// List a volume's snapshots, oldest first, and the holds of their gateways
    List { name: String },
    /// List the holds that keep snapshots for their gateways, also of a deleted volume
    Holds { name: String },
    /// Release the holds of dead gateways, so that gc can free their deleted snapshots
    #[command(after_help = "Example:\n  snapdisk snapshot release work 5f0c2a9e41d7b386")]
    Release {
        name: String,
        /// An identifier that `snapshot holds` prints
        #[arg(value_name = "HOLD", required = true)]
        ids: Vec<String>,
    },
    /// Delete a snapshot; its forks are not affected
    Delete {
        #[arg(value_name = "NAME@SNAPSHOT")]
        name: SnapshotName,
    },
    /// List the byte ranges that were written between two snapshots of a volume
    #[command(after_help = "Example:\n  snapdisk snapshot diff work@monday work@tuesday")]
    Diff {
        #[arg(value_name = "NAME@OLD")]
        old: SnapshotName,
        #[arg(value_name = "NAME@NEW")]
        new: SnapshotName,
    },
    /// Set a volume's schedule of automatic snapshots
    #[command(after_help = "Examples:
  snapdisk snapshot schedule work --every 1h --keep 2days
  snapdisk snapshot schedule work --off
  snapdisk snapshot schedule work --default")]
    Schedule(ScheduleArguments),
    /// Take all scheduled snapshots that are due now, such as after downtime
    RunSchedules,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("mode").required(true))]
pub struct ScheduleArguments {
    name: String,
    /// The time between snapshots
    #[arg(long, group = "mode", value_name = "DURATION", value_parser = parse_seconds)]
    every: Option<u64>,
    /// Take no scheduled snapshots
    #[arg(long, group = "mode")]
    off: bool,
    /// Follow the cluster's schedule
    #[arg(long, group = "mode", conflicts_with = "keep")]
    default: bool,
    /// The age at which a scheduled snapshot expires
    #[arg(long, value_name = "DURATION", default_value = "30days", value_parser = parse_seconds)]
    keep: u64,
}

pub async fn run(command: Command, options: &ClientOptions) -> Result<()> {
    let client = options.create_client()?;
    match command {
        Command::Create { name, expected_token } => {
            let request = CreateSnapshotRequest { name: name.snapshot.clone() };
            let condition = TokenCondition { expected_token };
            let snapshot = client.create_snapshot_if(&name.volume, &request, &condition).await?;
            options.print(&snapshot, |_| format!("Created snapshot {name}.\nURI: {}", snapshot.uri))
        }
        Command::List { name } => {
            let (snapshots, holds) = tokio::join!(client.list_snapshots(&name), async {
                if options.json { Ok(Vec::new()) } else { client.list_holds(&name).await }
            });
            options.print(&snapshots?, |snapshots| {
                let table = format_table(
                    ["SNAPSHOT", "SIZE", "KIND", "CREATED", "URI"],
                    snapshots.iter().map(format_snapshot),
                );
                match &holds {
                    Ok(holds) if holds.is_empty() => table,
                    Ok(holds) => format!("{table}\n\n{}", format_holds(holds)),
                    // A server of format version 3 has no such call.
                    Err(error) => format!("{table}\n\nCannot list the holds: {error}"),
                }
            })
        }
        Command::Holds { name } => {
            options.print(&client.list_holds(&name).await?, |holds| format_holds(holds))
        }
        Command::Release { name, ids } => {
            let holds = client.list_holds(&name).await?;
            for id in &ids {
                ensure!(
                    holds.iter().any(|hold| hold.id == *id),
                    "volume {name} has no hold {id:?}; `snapdisk snapshot holds {name}` lists them"
                );
            }
            for id in &ids {
                client.release_hold(&name, id).await?;
            }
            options.print(&json!({ "released": ids }), |_| format!("Released {}.", ids.join(", ")))
        }
        Command::Delete { name } => {
            client.delete_snapshot(&name.volume, &name.snapshot).await?;
            let result = json!({ "deleted": name.to_string() });
            options.print(&result, |_| format!("Deleted snapshot {name}."))
        }
        Command::Diff { old, new } => {
            ensure!(old.volume == new.volume, "{old} and {new} are snapshots of different volumes");
            let ranges = client.diff_snapshots(&old.volume, &old.snapshot, &new.snapshot).await?;
            options.print(&ranges, |ranges| {
                let rows =
                    ranges.iter().map(|range| [range.offset, range.length].map(|n| n.to_string()));
                let total = format_size(ranges.iter().map(|range| range.length).sum());
                format!("{}\nChanged: {total}", format_table(["OFFSET", "LENGTH"], rows))
            })
        }
        Command::RunSchedules => super::maintenance::run_schedules(options).await,
        Command::Schedule(ScheduleArguments { name, every, default, keep, .. }) => {
            let schedule = (!default).then_some(SnapshotSchedule {
                interval_seconds: every.unwrap_or(0),
                retention_seconds: keep,
            });
            let volume = client.set_schedule(&name, &SetScheduleRequest { schedule }).await?;
            options.print(&volume, |volume| {
                format!("Schedule of {name}: {}.", format_schedule(volume.schedule))
            })
        }
    }
}

fn parse_seconds(text: &str) -> Result<u64> {
    let seconds = humantime::parse_duration(text)?.as_secs();
    ensure!(seconds > 0, "expected at least 1s");
    Ok(seconds)
}

fn format_snapshot(snapshot: &SnapshotInfo) -> [String; 5] {
    [
        format!("{}@{}", snapshot.volume, snapshot.name),
        format_size(snapshot.size_bytes),
        if snapshot.is_scheduled { "scheduled" } else { "manual" }.to_owned(),
        format_time(snapshot.created_at_unix_seconds),
        snapshot.uri.clone(),
    ]
}

fn format_holds(holds: &[HoldInfo]) -> String {
    let format_hold = |hold: &HoldInfo| {
        let suffix = if hold.is_snapshot_deleted { " (deleted)" } else { "" };
        [
            hold.id.clone(),
            format!("{}@{}{suffix}", hold.volume, hold.snapshot),
            hold.created_at_unix_seconds.map_or("unknown".to_owned(), format_time),
            hold.holder.as_deref().unwrap_or("unknown").escape_debug().to_string(),
        ]
    };
    format_table(["HOLD", "SNAPSHOT", "SINCE", "HOLDER"], holds.iter().map(format_hold))
}

pub fn format_schedule(schedule: Option<SnapshotSchedule>) -> String {
    let format_seconds = |seconds| humantime::format_duration(Duration::from_secs(seconds));
    match schedule {
        None => "cluster default".to_owned(),
        Some(SnapshotSchedule { interval_seconds: 0, .. }) => "off".to_owned(),
        Some(schedule) => format!(
            "every {}, kept for {}",
            format_seconds(schedule.interval_seconds),
            format_seconds(schedule.retention_seconds)
        ),
    }
}
