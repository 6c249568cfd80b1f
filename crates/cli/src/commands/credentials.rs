//! `snapdisk credentials`.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use serde_json::json;
use snapdisk_api::{Access, Grant, validate_name};
use snapdisk_security::{Authority, is_valid_host};

use crate::client::ClientOptions;
use crate::output::format_fields;

const MAX_VALIDITY: Duration = Duration::from_hours(19 * 8766);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a cluster's authority, its servers' credentials and an administrator's
    #[command(
        after_help = "Example:\n  snapdisk credentials create ./pki --host '*.storage.example.com'"
    )]
    Create {
        /// Receives the directories authority, server and admin
        directory: PathBuf,
        #[command(flatten)]
        server: ServerOptions,
    },
    /// Issue a client's credential, optionally limited to a tenant, to some volumes, to attaching or to reading
    #[command(after_help = "Examples:
  snapdisk credentials issue host-7 --authority ./pki/authority --attach-only --volume 'team-a-*'
  snapdisk credentials issue acme --authority ./pki/authority --tenant acme --template 'base-*'
  snapdisk credentials issue backup --authority ./pki/authority --read-only")]
    Issue {
        #[command(flatten)]
        target: Target,
        /// A volume name, or a prefix followed by '*'; repeatable [default: all volumes]
        #[arg(long = "volume", value_name = "PATTERN", value_delimiter = ',')]
        volumes: Vec<String>,
        /// Cover only this tenant's volumes
        #[arg(long, value_name = "NAME")]
        tenant: Option<String>,
        /// Also permit reading and forking the volumes without a tenant that match; repeatable
        #[arg(
            long = "template",
            value_name = "PATTERN",
            value_delimiter = ',',
            requires = "tenant"
        )]
        templates: Vec<String>,
        /// Permit only reading
        #[arg(long)]
        read_only: bool,
        /// Permit attaching, reading and writing, but no command that changes a volume or its snapshots
        #[arg(long, conflicts_with = "read_only")]
        attach_only: bool,
        /// The time until it expires
        #[arg(long, value_name = "DURATION", default_value = "1year", value_parser = parse_expiry)]
        valid_for: SystemTime,
    },
    /// Issue new credentials for the servers, to replace expiring ones or to change their hosts
    #[command(
        after_help = "Example:\n  snapdisk credentials issue-server server-2030 --authority ./pki/authority"
    )]
    IssueServer {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        server: ServerOptions,
    },
}

#[derive(clap::Args)]
pub struct Target {
    /// Identifies the credential in logs and in `revoked_credentials`
    name: String,
    /// The authority directory from `snapdisk credentials create`
    #[arg(long, value_name = "DIR")]
    authority: PathBuf,
    /// The directory to create [default: NAME, beside the authority directory]
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
}

impl Target {
    fn get_output_directory(&self) -> Result<PathBuf> {
        validate_name("credential", &self.name)?;
        Ok(match (&self.output, self.authority.file_name()) {
            (Some(output), _) => output.clone(),
            (None, Some(_)) => self.authority.with_file_name(&self.name),
            (None, None) => self.authority.join("..").join(&self.name),
        })
    }
}

#[derive(clap::Args)]
pub struct ServerOptions {
    /// A name, wildcard name or IP address by which QEMU, libnbd or curl will reach the servers;
    /// repeatable. snapdisk itself needs none
    #[arg(long = "host", value_name = "HOST", value_delimiter = ',', value_parser = parse_host)]
    hosts: Vec<String>,
    /// The time until they expire
    #[arg(long, value_name = "DURATION", default_value = "10years", value_parser = parse_expiry)]
    valid_for: SystemTime,
}

pub fn run(command: Command, options: &ClientOptions) -> Result<()> {
    let output = match command {
        Command::Create { directory, server } => {
            return create_cluster(&directory, &server, options);
        }
        Command::Issue {
            target,
            volumes,
            tenant,
            templates,
            read_only,
            attach_only,
            valid_for,
        } => {
            let access = match (read_only, attach_only) {
                (true, _) => Access::Read,
                (_, true) => Access::Attach,
                _ => Access::Write,
            };
            let mut grant = Grant::new(&target.name, access, volumes)?;
            if let Some(tenant) = tenant {
                grant = grant.limit_to_tenant(&tenant, templates)?;
            }
            let output = target.get_output_directory()?;
            Authority::load(&target.authority)?
                .issue_client_credentials(&output, &grant, valid_for)?;
            output
        }
        Command::IssueServer { target, server } => {
            let output = target.get_output_directory()?;
            let authority = Authority::load(&target.authority)?;
            authority.issue_server_credentials(
                &output,
                &target.name,
                &server.hosts,
                server.valid_for,
            )?;
            output
        }
    };
    let output = output.display().to_string();
    options.print(&json!({ "directory": output }), |_| {
        format!("Created {output}; pass it as --credentials.")
    })
}

fn create_cluster(directory: &Path, server: &ServerOptions, options: &ClientOptions) -> Result<()> {
    let paths = ["authority", "server", "admin"].map(|name| directory.join(name));
    let authority = Authority::create(&paths[0])?;
    authority.issue_server_credentials(&paths[1], "server", &server.hosts, server.valid_for)?;
    let grant = Grant::new("admin", Access::Write, Vec::new())?;
    authority.issue_client_credentials(&paths[2], &grant, server.valid_for)?;
    let [authority, server, admin] = paths.map(|path| path.display().to_string());
    options.print(&json!({ "authority": authority, "server": server, "admin": admin }), |_| {
        format_fields([
            ("Authority", format!("{authority} (issues credentials; keep it off the servers)")),
            ("Servers", format!("{server} (copy it to each server, and pass it as --credentials)")),
            ("Administrator", format!("{admin} (pass it to client commands as --credentials)")),
        ])
    })
}

fn parse_host(text: &str) -> Result<String> {
    let host = text.trim();
    ensure!(is_valid_host(host), "expected a DNS name, *.DOMAIN or an IP address, without a port");
    Ok(host.to_owned())
}

fn parse_expiry(text: &str) -> Result<SystemTime> {
    let validity = humantime::parse_duration(text)?;
    ensure!(validity.as_secs() > 0, "expected at least 1s");
    ensure!(validity <= MAX_VALIDITY, "the limit is 19 years, within the authority's lifetime");
    Ok(SystemTime::now() + validity)
}
