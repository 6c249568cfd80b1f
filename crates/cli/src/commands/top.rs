//! `snapdisk top`.

use std::num::NonZeroUsize;

use anyhow::Result;
use snapdisk_api::VolumeUsage;

use crate::client::ClientOptions;
use crate::output::{format_size, format_table};

const HEADER: [&str; 9] = [
    "VOLUME",
    "OWNER",
    "READS/S",
    "READ/S",
    "WRITES/S",
    "WRITTEN/S",
    "FLUSHES/S",
    "THROTTLED/S",
    "READ MEMORY",
];

/// Show the busiest volumes, from a sample of one second
#[derive(clap::Args)]
#[command(after_help = "Example:\n  snapdisk top --limit 5")]
pub struct Arguments {
    /// The number of volumes to show; the servers report at most 1,000
    #[arg(long, value_name = "COUNT", default_value = "20")]
    limit: NonZeroUsize,
}

pub async fn run(arguments: Arguments, options: &ClientOptions) -> Result<()> {
    let mut report = options.create_client()?.sample_usage().await?;
    report.volumes.truncate(arguments.limit.get());
    options.print(&report, |report| {
        let mut text = format_table(HEADER, report.volumes.iter().map(format_usage));
        if !report.unreachable_servers.is_empty() {
            text += &format!("\n\nNo sample from: {}", report.unreachable_servers.join(", "));
        }
        text
    })
}

fn format_usage(volume: &VolumeUsage) -> [String; HEADER.len()] {
    let counts = volume.per_second;
    [
        volume.name.clone(),
        volume.owner.clone(),
        counts.read_count.to_string(),
        format_size(counts.read_bytes),
        counts.write_count.to_string(),
        format_size(counts.written_bytes),
        counts.flush_count.to_string(),
        counts.throttled_count.to_string(),
        format_size(volume.read_memory_bytes),
    ]
}
