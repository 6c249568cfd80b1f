//! The options for tenants and labels, and `snapdisk volume usage`.

use std::io::{self, Write};

use anyhow::Result;
use snapdisk_api::{CumulativeUsage, Labels, VolumeFilter, parse_labels};

use crate::client::ClientOptions;
use crate::output::{format_size, format_table};

/// The tenant and the labels of a new volume.
#[derive(clap::Args)]
pub struct TenancyOptions {
    /// The tenant that it belongs to [default: the credential's, or that of a fork's source]
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
    /// A label by which `volume list` finds it; repeatable
    #[arg(long = "label", value_name = "KEY=VALUE")]
    labels: Vec<String>,
}

impl TenancyOptions {
    pub fn parse_values(self) -> Result<(Option<String>, Labels)> {
        let labels = parse_labels(self.labels)?;
        snapdisk_api::validate_labels(&labels)?;
        Ok((self.tenant, labels))
    }
}

#[derive(clap::Args)]
pub struct FilterOptions {
    /// Only this tenant's volumes
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
    /// Only the volumes with this label; repeatable
    #[arg(long = "label", value_name = "KEY=VALUE")]
    labels: Vec<String>,
    /// Only the volumes whose names start with this text
    #[arg(long, value_name = "TEXT")]
    prefix: Option<String>,
}

impl FilterOptions {
    pub fn parse_filter(self) -> Result<VolumeFilter> {
        let (labels, name_prefix) = (parse_labels(self.labels)?, self.prefix.unwrap_or_default());
        Ok(VolumeFilter { tenant: self.tenant, labels, name_prefix })
    }
}

pub async fn run_usage(filter: FilterOptions, options: &ClientOptions) -> Result<()> {
    let volumes = options.create_client()?.list_usage(&filter.parse_filter()?).await?;
    for volume in &volumes {
        if let Some(problem) = &volume.problem {
            writeln!(io::stderr(), "warning: cannot measure volume {}: {problem}", volume.name)?;
        }
    }
    let header =
        ["VOLUME", "TENANT", "SIZE", "STORED", "READS", "READ", "WRITES", "WRITTEN", "FLUSHES"];
    options.print(&volumes, |volumes| format_table(header, volumes.iter().map(format_row)))
}

fn format_row(volume: &CumulativeUsage) -> [String; 9] {
    [
        volume.name.clone(),
        volume.tenant.as_deref().unwrap_or("-").to_owned(),
        format_size(volume.provisioned_bytes),
        format_size(volume.stored_bytes),
        volume.io.read_count.to_string(),
        format_size(volume.io.read_bytes),
        volume.io.write_count.to_string(),
        format_size(volume.io.written_bytes),
        volume.io.flush_count.to_string(),
    ]
}
