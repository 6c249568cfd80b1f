//! `snapdisk volume set`.

use anyhow::Result;
use snapdisk_api::{DurabilityClass, UpdateVolumeRequest, parse_labels};
use snapdisk_format::manifest::SectorSize;

use super::format_volume;
use crate::arguments::{parse_sector_size, parse_size};
use crate::client::ClientOptions;

/// Change a volume's settings
#[derive(clap::Args)]
#[command(after_help = "Examples:
  snapdisk volume set work --durability replicated
  snapdisk volume set work --max-iops 3000 --max-bandwidth 125MiB
  snapdisk volume set work --single-writer true")]
pub struct Arguments {
    name: String,
    #[command(flatten)]
    changes: Changes,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
struct Changes {
    /// store or replicated; clients see a stall, as in a move
    #[arg(long, value_name = "CLASS")]
    durability: Option<DurabilityClass>,
    /// 512 or 4096; a change moves the partitions of an MBR, and is refused while the volume is attached
    #[arg(long, value_name = "SIZE", value_parser = parse_sector_size)]
    sector_size: Option<SectorSize>,
    /// The most reads and writes a second; 0 removes the limit
    #[arg(long, value_name = "COUNT")]
    max_iops: Option<u64>,
    /// The most bytes read and written a second, such as 125MiB; 0 removes the limit
    #[arg(long, value_name = "SIZE", value_parser = parse_bandwidth)]
    max_bandwidth: Option<u64>,
    /// Refuse a write if another connection has written since its own connected; a change needs a
    /// volume without clients
    #[arg(long, value_name = "BOOL", value_parser = clap::builder::BoolishValueParser::new())]
    single_writer: Option<bool>,
    /// Add or replace a label, or with an empty VALUE remove it; repeatable
    #[arg(long = "label", value_name = "KEY=VALUE")]
    labels: Vec<String>,
}

fn parse_bandwidth(text: &str) -> Result<u64, String> {
    parse_size(text.trim().trim_end_matches("/s"))
}

pub async fn run(arguments: Arguments, options: &ClientOptions) -> Result<()> {
    let Changes { durability, sector_size, max_iops, max_bandwidth, single_writer, labels } =
        arguments.changes;
    let sector_size_bytes = sector_size.map(SectorSize::get_bytes);
    let request = UpdateVolumeRequest {
        durability,
        sector_size_bytes,
        max_iops,
        max_bandwidth,
        single_writer,
        labels: parse_labels(labels)?,
    };
    let volume = options.create_client()?.update_volume(&arguments.name, &request).await?;
    options.print(&volume, format_volume)
}
