//! `snapdisk tenant`.

use anyhow::{Result, ensure};
use serde_json::json;
use snapdisk_api::{CreateTenantRequest, PurgeTenantReport, TenantInfo, UpdateTenantRequest};

use super::maintenance::show_progress;
use crate::arguments::parse_size;
use crate::client::ClientOptions;
use crate::output::{format_fields, format_size, format_table, format_time};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a tenant, to which volumes can then belong
    #[command(
        after_help = "Example:\n  snapdisk tenant create acme --max-volumes 500 --max-size 10TiB"
    )]
    Create {
        name: String,
        #[command(flatten)]
        quota: Quota,
    },
    /// List the tenants with their quotas
    List,
    /// Show a tenant's quota, stored bytes and cumulative I/O
    Show { name: String },
    /// Change a tenant's quota; one below the current use refuses only further growth
    #[command(
        after_help = "Example:\n  snapdisk tenant set acme --max-size 20TiB",
        group = clap::ArgGroup::new("changes")
            .args(["max_volumes", "max_size", "recount"])
            .required(true)
            .multiple(true)
    )]
    Set {
        name: String,
        #[command(flatten)]
        quota: Quota,
        /// Count its volumes again, after the deletion of one whose manifest was damaged
        #[arg(long)]
        recount: bool,
    },
    /// Delete a tenant that has no volumes
    Delete {
        name: String,
        /// Also delete its volumes and snapshots, even those in use, and destroy its encryption keys
        #[arg(long)]
        purge: bool,
    },
    /// Wrap the keys of all tenants with the servers' first --master-key alone; no data is rewritten
    RewrapKeys,
}

#[derive(clap::Args)]
pub struct Quota {
    /// The most volumes; 0 for no limit
    #[arg(long, value_name = "COUNT")]
    max_volumes: Option<u64>,
    /// The largest sum of its volumes' sizes, such as 10TiB; 0 for no limit
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    max_size: Option<u64>,
}

pub async fn run(command: Command, options: &ClientOptions) -> Result<()> {
    let client = options.create_client()?;
    match command {
        Command::Create { name, quota: Quota { max_volumes, max_size } } => {
            let request = CreateTenantRequest { name, max_volumes, max_size_bytes: max_size };
            options.print(&client.create_tenant(&request).await?, format_tenant)
        }
        Command::List => options.print(&client.list_tenants().await?, |tenants| {
            let header = ["TENANT", "VOLUMES", "MAX VOLUMES", "PROVISIONED", "MAX SIZE"];
            format_table(header, tenants.iter().map(format_row))
        }),
        Command::Show { name } => options.print(&client.get_tenant(&name).await?, format_tenant),
        Command::Set { name, quota: Quota { max_volumes, max_size }, recount } => {
            let request = UpdateTenantRequest { max_volumes, max_size_bytes: max_size, recount };
            options.print(&client.update_tenant(&name, &request).await?, format_tenant)
        }
        Command::Delete { name, purge: true } => {
            let report = client.purge_tenant(&name, show_progress("Deleting")?).await?;
            options.print(&report, format_purge_report)
        }
        Command::RewrapKeys => {
            let report = client.rewrap_keys().await?;
            options.print(&report, |it| {
                format!("Master key {} alone wraps {} key(s).", it.master_key, it.key_count)
            })?;
            ensure!(report.problems.is_empty(), "{}", report.problems.join("\n"));
            Ok(())
        }
        Command::Delete { name, purge: false } => {
            client.delete_tenant(&name).await?;
            options.print(&json!({ "deleted": name }), |_| format!("Deleted tenant {name}."))
        }
    }
}

fn format_purge_report(report: &PurgeTenantReport) -> String {
    let PurgeTenantReport { name, deleted_volume_count, is_unreadable } = report;
    let remainder = match is_unreadable {
        true => "Its keys are destroyed, so none of its data is readable in this cluster.",
        false => {
            "It had unencrypted data, which stays in the bucket until `snapdisk gc`, and in caches and \
             replica files until it is overwritten."
        }
    };
    format!(
        "Deleted tenant {name} and {deleted_volume_count} volume(s). {remainder}\nBackups keep its \
         data until they are pruned."
    )
}

fn format_row(tenant: &TenantInfo) -> [String; 5] {
    if tenant.problem.is_some() && tenant.io.is_none() {
        return [&tenant.name, "unreadable", "-", "-", "-"].map(str::to_owned);
    }
    [
        tenant.name.clone(),
        tenant.volume_count.to_string(),
        tenant.max_volumes.map_or("none".to_owned(), |count| count.to_string()),
        format_size(tenant.provisioned_bytes),
        tenant.max_size_bytes.map_or("none".to_owned(), format_size),
    ]
}

fn format_tenant(tenant: &TenantInfo) -> String {
    let names = ["Name", "Volumes", "Max volumes", "Provisioned", "Max size"];
    let mut fields: Vec<_> = names.into_iter().zip(format_row(tenant)).collect();
    fields.push(("Encrypted", tenant.is_encrypted.to_string()));
    fields.extend(tenant.is_purging.then(|| ("Purge", "unfinished".to_owned())));
    fields.push(("Created", format_time(tenant.created_at_unix_seconds)));
    fields.extend(tenant.stored_bytes.map(|bytes| ("Stored", format_size(bytes))));
    if let Some(io) = &tenant.io {
        fields.push(("Reads", format!("{} ({})", io.read_count, format_size(io.read_bytes))));
        fields.push(("Writes", format!("{} ({})", io.write_count, format_size(io.written_bytes))));
        fields.push(("Flushes", io.flush_count.to_string()));
    }
    fields.extend(tenant.problem.clone().map(|problem| ("Problem", problem)));
    format_fields(fields)
}
