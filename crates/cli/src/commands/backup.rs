//! `snapdisk backup`.

mod schedule;

use anyhow::Result;
use snapdisk_api::{
    BackupInfo, BackupList, BackupLocation, CreateBackupRequest, PruneBackupsRequest,
    RestoreBackupRequest, VerifyBackupRequest,
};

use super::maintenance::{format_objects, report_check_problems, report_problems, show_progress};
use crate::client::ClientOptions;
use crate::output::{format_fields, format_size, format_table, format_time};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy volumes, their snapshots and their settings to another bucket, while they are in use
    ///
    /// It transfers only what the location lacks, and continues an interrupted backup of the same
    /// volumes. The servers use their SNAPDISK_BACKUP_AWS_* variables. A location in the store's own
    /// service can also use the store's credentials.
    #[command(after_help = "Examples:
  snapdisk backup create --location s3://backups/disks
  snapdisk backup create --location s3://backups --endpoint https://s3.example.com work")]
    Create {
        #[command(flatten)]
        location: LocationArguments,
        /// The volumes [default: all volumes]
        names: Vec<String>,
        /// Copy everything again, and share no object with an earlier backup
        #[arg(long)]
        full: bool,
        /// Complete the backup without the volumes that cannot be copied
        #[arg(long)]
        omit_failed: bool,
    },
    /// List the backups of a location, or the volumes of one backup
    #[command(after_help = "Examples:
  snapdisk backup list --location s3://backups/disks
  snapdisk backup list --location s3://backups/disks --backup 12")]
    List {
        #[command(flatten)]
        location: LocationArguments,
        /// List the volumes of this backup
        #[arg(long, value_name = "ID")]
        backup: Option<u64>,
    },
    /// Read a backup and verify every checksum; exits with a non-zero status on damage
    #[command(after_help = "Examples:\n  snapdisk backup verify --location s3://backups/disks")]
    Verify {
        #[command(flatten)]
        location: LocationArguments,
        #[command(flatten)]
        selection: SelectionArguments,
    },
    /// Create volumes from a backup, in the cluster of --api
    ///
    /// It never replaces a volume. A repetition skips the volumes that it has already restored.
    #[command(after_help = "Examples:
  snapdisk backup restore --location s3://backups/disks
  snapdisk backup restore --location s3://backups/disks --backup 12 work --as work-old")]
    Restore {
        #[command(flatten)]
        location: LocationArguments,
        #[command(flatten)]
        selection: SelectionArguments,
        /// Restore the one named volume under this name
        #[arg(long = "as", value_name = "NEW_NAME", requires = "names")]
        new_name: Option<String>,
        /// Confirm that this existing tenant is the same customer as the backup's tenant of its name
        #[arg(long = "merge-tenant", value_name = "TENANT")]
        merged_tenants: Vec<String>,
    },
    /// Remove backups, and delete the objects that no other backup needs
    #[command(after_help = "Examples:
  snapdisk backup prune --location s3://backups/disks --keep 7
  snapdisk backup prune --location s3://backups/disks 12 13")]
    Prune {
        #[command(flatten)]
        location: LocationArguments,
        /// The complete or incomplete backups to remove
        #[arg(value_name = "ID")]
        backups: Vec<u64>,
        /// Remove each backup that this many later ones of the same cluster and volumes supersede
        #[arg(long, value_name = "COUNT")]
        keep: Option<u32>,
        /// Report what would be deleted, and change nothing
        #[arg(long)]
        dry_run: bool,
    },
    Schedule(schedule::Arguments),
}

#[derive(clap::Args)]
pub struct LocationArguments {
    /// The bucket of the backups
    #[arg(long, value_name = "s3://BUCKET[/PREFIX]")]
    location: String,
    /// The URL of its S3-compatible service [default: the servers'
    /// $SNAPDISK_BACKUP_AWS_ENDPOINT_URL, or that of their store]
    #[arg(long, value_name = "URL")]
    endpoint: Option<String>,
    /// Its region [default: the servers' $SNAPDISK_BACKUP_AWS_REGION, or that of their store]
    #[arg(long)]
    region: Option<String>,
}

impl From<LocationArguments> for BackupLocation {
    fn from(LocationArguments { location, endpoint, region }: LocationArguments) -> Self {
        Self { url: location, endpoint, region }
    }
}

#[derive(clap::Args)]
pub struct SelectionArguments {
    /// The volumes [default: all volumes]
    names: Vec<String>,
    /// The backup [default: the newest that has the volumes]
    #[arg(long, value_name = "ID")]
    backup: Option<u64>,
}

pub async fn run(command: Command, options: &ClientOptions) -> Result<()> {
    match command {
        Command::Create { location, names: volumes, full, omit_failed } => {
            let request =
                CreateBackupRequest { location: location.into(), volumes, full, omit_failed };
            create_backup(&request, options).await
        }
        Command::List { location, backup: None } => {
            let list = options.create_client()?.list_backups(&location.into()).await?;
            options.print(&list, format_backups)
        }
        Command::List { location, backup: Some(id) } => {
            let volumes =
                options.create_client()?.list_backup_volumes(&location.into(), id).await?;
            options.print(&volumes, |volumes| {
                let rows = volumes.iter().map(|it| {
                    [it.name.clone(), format_size(it.size_bytes), it.snapshot_count.to_string()]
                });
                format_table(["NAME", "SIZE", "SNAPSHOTS"], rows)
            })
        }
        Command::Verify { location, selection: SelectionArguments { names: volumes, backup } } => {
            let request = VerifyBackupRequest { location: location.into(), backup, volumes };
            verify_backup(&request, options).await
        }
        Command::Restore { location, selection, new_name, merged_tenants } => {
            let SelectionArguments { names: volumes, backup } = selection;
            let request = RestoreBackupRequest {
                location: location.into(),
                backup,
                volumes,
                new_name,
                merged_tenants,
            };
            restore_backup(&request, options).await
        }
        Command::Prune { location, backups, keep, dry_run } => {
            let request = PruneBackupsRequest { location: location.into(), backups, keep, dry_run };
            prune_backups(&request, options).await
        }
        Command::Schedule(arguments) => schedule::run(arguments, options).await,
    }
}

async fn create_backup(request: &CreateBackupRequest, options: &ClientOptions) -> Result<()> {
    let report = options.create_client()?.create_backup(request, show_progress("Copying")?).await?;
    let printed = options.print(&report, |report| match &report.backup {
        Some(backup) => format_fields([
            ("Backup", format_identity(backup)),
            ("Volumes", backup.volume_count.to_string()),
            ("Snapshots", backup.snapshot_count.to_string()),
            ("Transferred", format_size(backup.transferred_bytes)),
        ]),
        None => {
            "The backup is incomplete. Repeat the command to continue it, or add --omit-failed."
                .to_owned()
        }
    });
    report_problems("these volumes could not be copied", &report.problems).and(printed)
}

async fn verify_backup(request: &VerifyBackupRequest, options: &ClientOptions) -> Result<()> {
    let progress = show_progress("Verifying")?;
    let report = options.create_client()?.verify_backup(request, progress).await?;
    let printed = options.print(&report, |report| {
        format_fields([
            ("Backup", format_identity(&report.backup)),
            ("Volumes", report.volume_count.to_string()),
            ("Verified", format_size(report.verified_bytes)),
            ("Problems", report.problems.len().to_string()),
        ])
    });
    report_check_problems(report.problems).and(printed)
}

async fn restore_backup(request: &RestoreBackupRequest, options: &ClientOptions) -> Result<()> {
    let progress = show_progress("Restoring")?;
    let report = options.create_client()?.restore_backup(request, progress).await?;
    let printed = options.print(&report, |report| {
        let fields = format_fields([
            ("Backup", format_identity(&report.backup)),
            ("Restored volumes", report.restored_volume_count.to_string()),
            ("Restored earlier", report.existing_volume_count.to_string()),
            ("Transferred", format_size(report.transferred_bytes)),
        ]);
        let note = "\nNames without a token are refused until you have stopped the original \
                    cluster's clients, and run `snapdisk volume reset-export --after-restore`.";
        fields
            + if report.needs_export_reset { note } else { "" }
            + &format_skipped_settings(&report.skipped_settings)
    });
    report_problems("these volumes could not be restored", &report.problems).and(printed)
}

async fn prune_backups(request: &PruneBackupsRequest, options: &ClientOptions) -> Result<()> {
    let report = options.create_client()?.prune_backups(request).await?;
    let [removed, deleted] =
        if request.dry_run { ["Would remove", "Would delete"] } else { ["Removed", "Deleted"] };
    let format_ids = |ids: &[u64]| match ids {
        [] => "none".to_owned(),
        ids => Vec::from_iter(ids.iter().map(u64::to_string)).join(", "),
    };
    options.print(&report, |report| {
        format_fields([
            (removed, format_ids(&report.removed_backups)),
            ("Kept for an incomplete backup", format_ids(&report.deferred_backups)),
            ("Damaged, so not counted", format_ids(&report.damaged_backups)),
            (deleted, format_objects(report.deleted_object_count, report.deleted_bytes)),
        ])
    })
}

fn format_skipped_settings(names: &[String]) -> String {
    if names.is_empty() {
        return String::new();
    }
    format!(
        "\nThese settings of the original cluster were not applied: {}. Only a restore of all \
         volumes into a cluster without volumes applies them; see `snapdisk settings`.",
        names.join(", ")
    )
}

fn format_start(backup: &BackupInfo) -> String {
    match backup.started_at_unix_seconds {
        0 => "an unknown time".to_owned(),
        time => format_time(time),
    }
}

fn format_identity(backup: &BackupInfo) -> String {
    format!("{}, as of {}", backup.id, format_start(backup))
}

fn format_backups(list: &BackupList) -> String {
    let complete = list.backups.iter().map(|backup| {
        let scope = match (backup.omitted_volume_count, backup.has_all_volumes) {
            (0, _) if backup.is_recovered => "recovered".to_owned(),
            (0, true) => "all".to_owned(),
            (0, false) => "named".to_owned(),
            (count, _) => format!("{count} omitted"),
        };
        [
            backup.id.to_string(),
            backup.cluster.clone(),
            format_start(backup),
            format!("{} ({scope})", backup.volume_count),
            backup.snapshot_count.to_string(),
            format_size(backup.transferred_bytes),
        ]
    });
    let incomplete = list.incomplete_backups.iter().map(|run| {
        let [volumes, snapshots, transferred] = ["incomplete", "-", "-"].map(str::to_owned);
        let started = format_time(run.started_at_unix_seconds);
        [run.id.to_string(), run.cluster.clone(), started, volumes, snapshots, transferred]
    });
    let header = ["ID", "CLUSTER", "STARTED", "VOLUMES", "SNAPSHOTS", "TRANSFERRED"];
    format_table(header, complete.chain(incomplete))
}
