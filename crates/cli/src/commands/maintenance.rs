//! `snapdisk gc`, `snapdisk check` and `snapdisk snapshot run-schedules`.

use anyhow::{Result, bail};
use snapdisk_api::{CheckRequest, GcRequest, Problem, Progress};

use crate::client::ClientOptions;
use crate::output::{create_progress_bar, format_fields, format_size};

/// Run compaction and garbage collection now, and wait until they are done
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  snapdisk gc --dry-run\n  snapdisk gc work")]
pub struct GcArguments {
    /// The volume [default: all volumes, deleted ones included]
    name: Option<String>,
    /// Report what would be reclaimed, and change nothing
    #[arg(long)]
    dry_run: bool,
}

/// Verify references and checksums; exits with a non-zero status on damage
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  snapdisk check\n  snapdisk check work --quick")]
pub struct CheckArguments {
    /// The volume [default: all volumes]
    name: Option<String>,
    /// Verify metadata and references only, without reading the data blocks
    #[arg(long)]
    quick: bool,
}

pub async fn run_gc(arguments: GcArguments, options: &ClientOptions) -> Result<()> {
    let request = GcRequest { volume: arguments.name, dry_run: arguments.dry_run };
    let report = options.create_client()?.run_gc(&request, show_progress("Collecting")?).await?;
    let [rewritten, deleted] =
        if request.dry_run { ["Would rewrite", "Would delete"] } else { ["Rewritten", "Deleted"] };
    let printed = options.print(&report, |report| {
        let fields = format_fields([
            ("Volumes", report.volume_count.to_string()),
            (rewritten, format_size(report.rewritten_bytes)),
            (deleted, format_objects(report.deleted_object_count, report.deleted_bytes)),
        ]);
        let notes = report.held_volumes.iter().map(|name| {
            format!(
                "\nGateways hold deleted snapshots of {name}; see `snapdisk snapshot holds {name}`."
            )
        });
        fields + &notes.collect::<String>()
    });
    report_problems("garbage collection failed", &report.problems).and(printed)
}

pub async fn run_check(arguments: CheckArguments, options: &ClientOptions) -> Result<()> {
    let request = CheckRequest { volume: arguments.name, verify_data: !arguments.quick };
    let report = options.create_client()?.run_check(&request, show_progress("Checking")?).await?;
    let printed = options.print(&report, |report| {
        format_fields([
            ("Volumes", report.volume_count.to_string()),
            ("Snapshots", report.snapshot_count.to_string()),
            ("Objects", report.object_count.to_string()),
            ("Unreferenced", format_objects(report.leaked_object_count, report.leaked_bytes)),
            ("Problems", report.problems.len().to_string()),
        ])
    });
    report_check_problems(report.problems).and(printed)
}

pub(super) fn report_check_problems(problems: Vec<Problem>) -> Result<()> {
    let (unverified, damaged): (Vec<_>, Vec<_>) =
        problems.into_iter().partition(|problem| problem.is_unverified);
    match (
        report_problems("the check found damage", &damaged),
        report_problems(
            "the check could not verify these objects, which may be intact",
            &unverified,
        ),
    ) {
        (Err(first), Err(second)) => bail!("{first}\n{second}"),
        (first, second) => first.and(second),
    }
}

pub async fn run_schedules(options: &ClientOptions) -> Result<()> {
    let report = options.create_client()?.run_schedules(show_progress("Snapshotting")?).await?;
    let printed = options.print(&report, |report| {
        format_fields([
            ("Volumes", report.volume_count.to_string()),
            ("Snapshots taken", report.created_snapshot_count.to_string()),
        ])
    });
    report_problems("scheduled snapshots failed", &report.problems).and(printed)
}

pub(super) fn show_progress(label: &str) -> Result<impl Fn(Progress)> {
    let bar = create_progress_bar(label, "{pos}/{len} volumes", 0)?;
    Ok(move |progress: Progress| {
        bar.set_length(progress.total_volume_count);
        bar.set_position(progress.completed_volume_count);
    })
}

pub(super) fn format_objects(count: u64, bytes: u64) -> String {
    format!("{count} objects, {}", format_size(bytes))
}

pub(super) fn report_problems(summary: &str, problems: &[Problem]) -> Result<()> {
    if problems.is_empty() {
        return Ok(());
    }
    let lines =
        problems.iter().map(|problem| format!("\n  {}: {}", problem.volume, problem.message));
    bail!("{summary}:{}", lines.collect::<String>())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unverified_objects_fail_a_check_but_are_not_damage() {
        for flags in [[true, true], [true, false], [false, false]] {
            let problems = flags.map(|is_unverified| Problem {
                volume: "a".into(),
                message: String::new(),
                is_unverified,
            });
            let message = report_check_problems(problems.into()).unwrap_err().to_string();
            assert_eq!(message.contains("found damage"), flags.contains(&false));
            assert_eq!(message.contains("could not verify"), flags.contains(&true));
        }
    }
}
