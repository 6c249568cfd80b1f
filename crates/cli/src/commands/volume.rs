//! `snapdisk volume` and `snapdisk detach`.

mod image;
mod set;
mod tenancy;

use std::io::{self, Write};

use anyhow::Result;
use serde_json::json;
use snapdisk_api::client::Client;
use snapdisk_api::{
    CreateVolumeRequest, DeleteVolumeRequest, DetachVolumeRequest, DurabilityClass, ErrorCode,
    ForkVolumeRequest, GatewayContact, MoveVolumeRequest, ResetExportRequest, ResizeVolumeRequest,
    RestoreVolumeRequest, TokenCondition, VolumeFilter, VolumeInfo, VolumeSummary, format_labels,
};
use snapdisk_format::manifest::SectorSize;

use self::tenancy::{FilterOptions, TenancyOptions};
use super::snapshot::format_schedule;
use crate::arguments::{SnapshotName, VolumeOrSnapshot, parse_sector_size, parse_size};
use crate::client::ClientOptions;
use crate::output::{format_fields, format_size, format_table, format_time, print_line};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create an empty volume, which takes space only as it is written
    #[command(after_help = "Example:\n  snapdisk volume create work --size 20GiB")]
    Create {
        name: String,
        /// Such as 512MiB or 20G; K, M, G and T are powers of 1024
        #[arg(long, value_parser = parse_size)]
        size: u64,
        /// The logical block size of its kernel devices: 512 or 4096 [default: 4096 if that divides --size]
        #[arg(long, value_name = "SIZE", value_parser = parse_sector_size)]
        sector_size: Option<SectorSize>,
        /// Where a flush saves: store (the object store) or replicated (three servers' disks) [default: the cluster's setting, at first store]
        #[arg(long, value_name = "CLASS")]
        durability: Option<DurabilityClass>,
        #[command(flatten)]
        tenancy: TenancyOptions,
    },
    /// List all volumes, or those of a tenant, label or prefix
    #[command(after_help = "Example:\n  snapdisk volume list --tenant acme --label project=web")]
    List(FilterOptions),
    /// List the stored bytes and the cumulative I/O of volumes
    #[command(after_help = "Example:\n  snapdisk volume usage --tenant acme --json")]
    Usage(FilterOptions),
    /// Show a volume's URI, owner, attachment and space
    #[command(
        after_help = "Example:\n  qemu-img info \"$(snapdisk volume show work --json | jq -r .uri)\""
    )]
    Show {
        name: String,
    },
    /// Grow a volume, also while it is in use
    #[command(after_help = "Example:\n  snapdisk volume resize work --size 40GiB")]
    Resize {
        name: String,
        /// The new size
        #[arg(long, value_parser = parse_size)]
        size: u64,
    },
    Set(set::Arguments),
    /// Delete a volume; its forks are not affected
    Delete {
        name: String,
        /// Also delete its snapshots
        #[arg(long)]
        with_snapshots: bool,
        /// Delete it although it is in use
        #[arg(long)]
        force: bool,
    },
    /// Create an independent copy of a volume or a snapshot, in constant time
    #[command(after_help = "Examples:
  snapdisk volume fork work experiment
  snapdisk volume fork work@clean experiment")]
    Fork {
        #[arg(value_name = "SOURCE[@SNAPSHOT]")]
        source: VolumeOrSnapshot,
        /// The name of the new volume
        new: String,
        /// Fail unless the volume still has this token (TOKEN, NAME+TOKEN or its URI)
        #[arg(long, value_name = "TOKEN")]
        expected_token: Option<String>,
        /// store or replicated [default: the source's class]
        #[arg(long, value_name = "CLASS")]
        durability: Option<DurabilityClass>,
        #[command(flatten)]
        tenancy: TenancyOptions,
    },
    /// Return an unused volume to a snapshot, after taking a snapshot of its current content
    #[command(after_help = "Example:\n  snapdisk volume restore work@clean")]
    Restore {
        #[arg(value_name = "NAME@SNAPSHOT")]
        name: SnapshotName,
        /// If damage prevents that snapshot, discard the writes since the last checkpoint
        #[arg(long)]
        force: bool,
    },
    /// Reopen a volume whose log is damaged, and give up its writes from the first unreadable one
    #[command(
        after_help = "This ends the attachment and changes the URI. It is refused for a volume that can be opened."
    )]
    Recover {
        name: String,
    },
    /// Move a volume to another server, without disconnecting its clients
    #[command(after_help = "Example:\n  snapdisk volume move work --to server-2")]
    Move {
        name: String,
        /// The target [default: a lightly loaded server]
        #[arg(long, value_name = "SERVER")]
        to: Option<String>,
    },
    /// Permit an export name without a token again, after its content has changed
    ///
    /// Such a name is refused while a client of its earlier content may reconnect. Stop those
    /// clients first: afterwards they would read and overwrite the new content.
    #[command(after_help = "Example:\n  snapdisk volume reset-export work")]
    ResetExport {
        #[arg(value_name = "NAME[@SNAPSHOT]", required_unless_present = "after_restore")]
        name: Option<VolumeOrSnapshot>,
        /// Permit every name that is refused only because the bucket is a restored or cloned copy
        #[arg(long, conflicts_with = "name")]
        after_restore: bool,
    },
    Import(image::ImportArguments),
    Export(image::ExportArguments),
}

/// End a volume's attachment
#[derive(clap::Args)]
#[command(after_help = "Example:\n  snapdisk detach work --force   # its host has crashed")]
pub struct DetachArguments {
    name: String,
    /// End it although its gateway is connected; the gateway's device then returns I/O errors
    #[arg(long)]
    force: bool,
}

pub async fn run(command: Command, options: &ClientOptions) -> Result<()> {
    let client = options.create_client()?;
    match command {
        Command::Create { name, size, sector_size, durability, tenancy } => {
            let (tenant, labels) = tenancy.parse_values()?;
            let sector_size_bytes = sector_size.map(SectorSize::get_bytes);
            let request = CreateVolumeRequest {
                name,
                size_bytes: size,
                sector_size_bytes,
                durability,
                tenant,
                labels,
            };
            options.print(&client.create_volume(&request).await?, format_volume)
        }
        Command::List(filter) if options.json => options
            .print(&client.list_selected_volumes(&filter.parse_filter()?).await?, |_| {
                String::new()
            }),
        Command::List(filter) => print_volume_table(&client, &filter.parse_filter()?).await,
        Command::Usage(filter) => tenancy::run_usage(filter, options).await,
        Command::Show { name } => options.print(&client.get_volume(&name).await?, format_volume),
        Command::Resize { name, size } => {
            let request = ResizeVolumeRequest { size_bytes: size };
            options.print(&client.resize_volume(&name, &request).await?, |volume| {
                format!("Resized {name} to {}.", format_size(volume.size_bytes))
            })
        }
        Command::Delete { name, with_snapshots, force } => {
            let request = DeleteVolumeRequest { with_snapshots, force };
            // The identifier keeps a late duplicate of the request from deleting the name's next volume.
            let result = match client.get_volume_without_space(&name).await {
                Ok(volume) => client.delete_volume_with_id(&name, &volume.id, &request).await,
                // The API does not show the identifier of a volume whose manifest is damaged.
                Err(error) if error.code == ErrorCode::DataLoss => {
                    client.delete_volume(&name, &request).await
                }
                Err(error) => Err(error),
            };
            result.map_err(|mut error| {
                if error.code == ErrorCode::InUse {
                    error.message += "; --force deletes it anyway";
                }
                error
            })?;
            options.print(&json!({ "deleted": name }), |_| format!("Deleted volume {name}."))
        }
        Command::Fork { source, expected_token, new, durability, tenancy } => {
            let (tenant, labels) = tenancy.parse_values()?;
            let request = ForkVolumeRequest {
                name: new,
                snapshot: source.snapshot,
                durability,
                tenant,
                labels,
            };
            let condition = TokenCondition { expected_token };
            let fork = client.fork_volume_if(&source.volume, &request, &condition).await?;
            options.print(&fork, format_volume)
        }
        Command::Restore { name, force } => {
            let request = RestoreVolumeRequest { snapshot: name.snapshot.clone(), force };
            options.print(&client.restore_volume(&name.volume, &request).await?, |response| {
                format!(
                    "Restored {name}. The previous content is in {}@{}.\nURI: {}",
                    name.volume, response.backup_snapshot, response.volume.uri
                )
            })
        }
        Command::Recover { name } => {
            options.print(&client.recover_volume(&name).await?, |volume| {
                format!(
                    "Recovered {name}. Its latest saved writes may be missing.\nURI: {}",
                    volume.uri
                )
            })
        }
        Command::ResetExport { name: None, .. } => {
            client.reset_exports_after_restore().await?;
            let message = "Export names are no longer refused because of a restore of the bucket.";
            options.print(&json!({ "reset": "*" }), |_| message.to_owned())
        }
        Command::ResetExport { name: Some(name), .. } => {
            let request = ResetExportRequest { snapshot: name.snapshot.clone() };
            client.reset_export(&name.volume, &request).await?;
            let result = json!({ "reset": name.to_string() });
            options.print(&result, |_| format!("The export name {name} is accepted."))
        }
        Command::Set(arguments) => set::run(arguments, options).await,
        Command::Import(arguments) => image::run_import(arguments, options).await,
        Command::Export(arguments) => image::run_export(arguments, options).await,
        Command::Move { name, to } => {
            let response = client.move_volume(&name, &MoveVolumeRequest { to }).await?;
            options.print(&response, |response| format!("Moved {name} to {}.", response.owner))
        }
    }
}

pub async fn run_detach(arguments: DetachArguments, options: &ClientOptions) -> Result<()> {
    let DetachArguments { name, force } = arguments;
    let client = options.create_client()?;
    let volume = client.get_volume_without_space(&name).await?;
    // The gateway of an expired attachment must not return after this command either.
    let message = match volume.attachment.map(|it| it.id).or(volume.expired_attachment_id) {
        Some(attachment_id) => {
            let request = DetachVolumeRequest { attachment_id, force };
            client.detach_volume(&name, &request).await?;
            format!("Detached {name}.")
        }
        None => format!("{name} is not attached."),
    };
    options.print(&json!({ "detached": name }), |_| message.clone())
}

/// Prints each page as it arrives.
async fn print_volume_table(client: &Client, filter: &VolumeFilter) -> Result<()> {
    let header =
        ["VOLUME", "SIZE", "OWNER", "ATTACHED", "SNAPSHOTS", "CREATED", "DURABILITY", "TENANT"];
    let mut is_header_printed = false;
    let print_page = |volumes: Vec<VolumeSummary>| {
        for volume in &volumes {
            if let Some(problem) = &volume.problem {
                writeln!(io::stderr(), "warning: cannot read volume {}: {problem}", volume.name)?;
            }
        }
        let table = format_table(header, volumes.iter().map(format_summary));
        match std::mem::replace(&mut is_header_printed, true) {
            false => print_line(&table),
            true => table.split_once('\n').map_or(Ok(()), |(_, rows)| print_line(rows)),
        }
    };
    client.visit_volumes(filter, print_page).await
}

fn format_summary(volume: &VolumeSummary) -> [String; 8] {
    if volume.problem.is_some() {
        return [&volume.name, "unreadable", "-", "-", "-", "-", "-", "-"].map(str::to_owned);
    }
    [
        volume.name.clone(),
        format_size(volume.size_bytes),
        volume.owner.as_deref().unwrap_or("-").to_owned(),
        if volume.is_attached { "yes" } else { "no" }.to_owned(),
        volume.snapshot_count.to_string(),
        format_time(volume.created_at_unix_seconds),
        volume.durability.to_string(),
        volume.tenant.as_deref().unwrap_or("-").to_owned(),
    ]
}

fn format_gateway_contact(contact: Option<&GatewayContact>) -> String {
    let Some(contact) = contact else { return "unknown".to_owned() };
    let mut text = if contact.is_connected { "connected" } else { "not connected" }.to_owned();
    text.extend(
        contact.last_contact_unix_seconds.map(|it| format!(", last contact {}", format_time(it))),
    );
    if contact.incoming_count > 0 {
        text += &format!(", {} incoming", contact.incoming_count);
    }
    text
}

fn format_volume(volume: &VolumeInfo) -> String {
    let mut fields = vec![
        ("Name", volume.name.clone()),
        ("Size", format_size(volume.size_bytes)),
        ("Sector size", volume.sector_size_bytes.map_or("not set".to_owned(), |it| it.to_string())),
        ("Durability", volume.durability.to_string()),
        ("Single writer", volume.single_writer.to_string()),
        ("URI", volume.uri.clone()),
        ("Owner", volume.owner.as_deref().unwrap_or("none").to_owned()),
        ("Created", format_time(volume.created_at_unix_seconds)),
        ("Snapshots", volume.snapshot_count.to_string()),
        ("Schedule", format_schedule(volume.schedule)),
    ];
    fields.extend(volume.tenant.clone().map(|tenant| ("Tenant", tenant)));
    fields.extend((!volume.labels.is_empty()).then(|| ("Labels", format_labels(&volume.labels))));
    fields.extend(volume.max_iops.map(|count| ("Max IOPS", count.to_string())));
    fields.extend(volume.max_bandwidth.map(|bytes| ("Max bandwidth", format_size(bytes) + "/s")));
    if let Some(attachment) = &volume.attachment {
        let state = if attachment.is_replay_pending { " (replay pending)" } else { "" };
        fields.push(("Attached by", format!("{}{state}", attachment.holder.escape_debug())));
        fields.push(("Gateway", format_gateway_contact(attachment.gateway.as_ref())));
    }
    if let Some(space) = &volume.space {
        let [referenced, inherited, stored] =
            [space.referenced_bytes, space.inherited_bytes, space.stored_bytes].map(format_size);
        fields.push(("Referenced", format!("{referenced}, of which {inherited} inherited")));
        fields.push(("Stored", format!("{stored}, snapshots included")));
    }
    format_fields(fields)
}
