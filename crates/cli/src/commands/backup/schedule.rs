//! `snapdisk backup schedule`.

use std::time::Duration;

use anyhow::Result;
use humantime::{format_duration, parse_duration};
use snapdisk_api::{BackupLocation, BackupSchedule, BackupScheduleInfo};

use crate::client::ClientOptions;
use crate::output::{format_fields, format_time};

/// Show, set or remove the cluster's schedule of backups
#[derive(clap::Args)]
#[command(after_help = "Examples:
  snapdisk backup schedule --location s3://backups/disks --every 6h --keep 28
  snapdisk backup schedule --off")]
pub struct Arguments {
    /// The bucket of the backups
    #[arg(long, value_name = "s3://BUCKET[/PREFIX]", requires_all = ["every", "keep"])]
    location: Option<String>,
    /// The URL of its S3-compatible service [default: the servers'
    /// $SNAPDISK_BACKUP_AWS_ENDPOINT_URL, or that of their store]
    #[arg(long, value_name = "URL", requires = "location")]
    endpoint: Option<String>,
    /// Its region [default: the servers' $SNAPDISK_BACKUP_AWS_REGION, or that of their store]
    #[arg(long, requires = "location")]
    region: Option<String>,
    /// The time between the starts of two backups
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, requires = "location")]
    every: Option<Duration>,
    /// The number of this cluster's backups that remain after each scheduled one
    #[arg(long, value_name = "COUNT", requires = "location")]
    keep: Option<u32>,
    /// Remove the schedule
    #[arg(long, conflicts_with_all = ["location", "endpoint", "region", "every", "keep"])]
    off: bool,
}

pub async fn run(arguments: Arguments, options: &ClientOptions) -> Result<()> {
    let Arguments { location, endpoint, region, every, keep, off } = arguments;
    let schedule = location.zip(every).zip(keep).map(|((url, interval), keep)| BackupSchedule {
        location: BackupLocation { url, endpoint, region },
        interval_seconds: interval.as_secs(),
        keep,
    });
    let client = options.create_client()?;
    let info = match off || schedule.is_some() {
        true => client.set_backup_schedule(schedule.as_ref()).await?,
        false => client.get_backup_schedule().await?,
    };
    options.print(&info, format_schedule)
}

fn format_schedule(info: &BackupScheduleInfo) -> String {
    let describe = |BackupSchedule { location, interval_seconds, keep }: &BackupSchedule| {
        let interval = format_duration(Duration::from_secs(*interval_seconds));
        let endpoint = location.endpoint.as_ref().map_or(String::new(), |it| format!(" at {it}"));
        format!("every {interval} to {}{endpoint}, keeping {keep}", location.url)
    };
    format_fields([
        ("Schedule", info.schedule.as_ref().map_or("off".to_owned(), describe)),
        ("Last backup", info.last_backup_at_unix_seconds.map_or("none".to_owned(), format_time)),
    ])
}
