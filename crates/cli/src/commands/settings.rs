//! `snapdisk settings`.

use std::time::Duration;

use anyhow::{Result, ensure};
use snapdisk_api::{ClusterSettings, DurabilityClass, UpdateSettingsRequest};

use crate::client::ClientOptions;
use crate::output::format_fields;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the cluster's settings
    Show,
    /// Change settings on all servers, without a restart
    #[command(after_help = "Examples:
  snapdisk settings set --snapshot-interval 6h --snapshot-retention 90days
  snapdisk settings set --revoke laptop")]
    Set(SetArguments),
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct SetArguments {
    /// The time between the scheduled snapshots of a volume without its own schedule; 0s turns
    /// them off
    #[arg(long, value_name = "DURATION", value_parser = parse_whole_seconds)]
    snapshot_interval: Option<u64>,
    /// The age at which those snapshots expire; a shorter one deletes snapshots
    #[arg(long, value_name = "DURATION", value_parser = parse_whole_seconds)]
    snapshot_retention: Option<u64>,
    /// The absence of a gateway after which its attachment expires
    #[arg(long, value_name = "DURATION", value_parser = parse_whole_seconds)]
    attachment_timeout: Option<u64>,
    /// The class of volumes that are created or imported without --durability: store or replicated
    #[arg(long, value_name = "CLASS")]
    default_durability: Option<DurabilityClass>,
    /// Names of credentials to refuse
    #[arg(long, value_name = "NAME[,...]", value_delimiter = ',')]
    revoke: Vec<String>,
    /// Names of revoked credentials to accept again
    #[arg(long, value_name = "NAME[,...]", value_delimiter = ',')]
    reinstate: Vec<String>,
}

pub async fn run(command: Command, options: &ClientOptions) -> Result<()> {
    let client = options.create_client()?;
    let settings = match command {
        Command::Show => client.get_settings().await?,
        Command::Set(arguments) => {
            let request = UpdateSettingsRequest {
                snapshot_interval_seconds: arguments.snapshot_interval,
                snapshot_retention_seconds: arguments.snapshot_retention,
                attachment_timeout_seconds: arguments.attachment_timeout,
                default_durability: arguments.default_durability,
                revoke_credentials: arguments.revoke,
                reinstate_credentials: arguments.reinstate,
            };
            client.update_settings(&request).await?
        }
    };
    options.print(&settings, format_settings)
}

fn parse_whole_seconds(text: &str) -> Result<u64> {
    let duration = humantime::parse_duration(text)?;
    ensure!(duration.subsec_nanos() == 0, "expected a whole number of seconds");
    Ok(duration.as_secs())
}

fn format_settings(settings: &ClusterSettings) -> String {
    let format_seconds = |seconds| match seconds {
        0 => "off".to_owned(),
        _ => humantime::format_duration(Duration::from_secs(seconds)).to_string(),
    };
    let revoked = &settings.revoked_credentials;
    let retention_suffix = match settings.is_expiry_suspended {
        true => " (not applied; confirm it with `settings set --snapshot-retention`)",
        false => "",
    };
    format_fields([
        ("Snapshot interval", format_seconds(settings.snapshot_interval_seconds)),
        (
            "Snapshot retention",
            format_seconds(settings.snapshot_retention_seconds) + retention_suffix,
        ),
        ("Attachment timeout", format_seconds(settings.attachment_timeout_seconds)),
        ("Default durability", settings.default_durability.to_string()),
        ("Revoked credentials", if revoked.is_empty() { "-".into() } else { revoked.join(", ") }),
    ])
}
