//! `snapdisk volume set`.

use anyhow::Result;
use snapdisk_api::{DurabilityClass, UpdateVolumeRequest};

use super::format_volume;
use crate::client::ClientOptions;

/// Change a volume's settings, also while it is in use
#[derive(clap::Args)]
#[command(after_help = "Example:\n  snapdisk volume set work --durability replicated")]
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
}

pub async fn run(arguments: Arguments, options: &ClientOptions) -> Result<()> {
    let Changes { durability } = arguments.changes;
    let request = UpdateVolumeRequest { durability };
    let volume = options.create_client()?.update_volume(&arguments.name, &request).await?;
    options.print(&volume, format_volume)
}
