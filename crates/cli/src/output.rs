//! Text for people: tables, sizes, times and progress bars.

use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// The last second of the year 9999, which is the last that RFC 3339 can express.
const MAX_UNIX_SECONDS: u64 = 253_402_300_799;

#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct OutputClosed;

/// Unlike `println!`, returns an error instead of panicking.
pub fn print_line(text: &str) -> Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(OutputClosed.into()),
        result => result.context("cannot write to standard output"),
    }
}

/// Prints a line of a service, which keeps running even if its standard output is closed.
pub fn print_notice(text: &str) {
    let _ = print_line(text);
}

pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    align_columns([header.map(str::to_owned)].into_iter().chain(rows))
}

/// Formats one line for each name and value.
pub fn format_fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> String {
    align_columns(fields.into_iter().map(|(name, value)| [format!("{name}:"), value]))
}

fn align_columns<const N: usize>(rows: impl Iterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

pub fn format_size(bytes: u64) -> String {
    ByteSize(bytes).display().iec().to_string()
}

pub fn format_time(unix_seconds: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_secs(unix_seconds.min(MAX_UNIX_SECONDS));
    humantime::format_rfc3339_seconds(time).to_string()
}

/// Returns a bar on standard error, which is hidden unless that is a terminal and cleared when it
/// is dropped. `counts` is the part of the `indicatif` template that follows the bar.
pub fn create_progress_bar(label: &str, counts: &str, length: u64) -> Result<ProgressBar> {
    let style =
        ProgressStyle::with_template(&format!("{label} {{wide_bar}} {counts} ({{eta}} left)"))?;
    Ok(ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear))
}
