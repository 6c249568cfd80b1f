//! The files and counters that a run leaves.

use std::collections::BTreeMap;
use std::io::{self, LineWriter, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use file_rotate::compression::Compression;
use file_rotate::suffix::AppendCount;
use file_rotate::{ContentLimit, FileRotate};
use parking_lot::Mutex;
use tracing::Level;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

const HISTORY_FILE_BYTES: usize = 128 << 20;
const ROTATED_FILE_COUNT: usize = 3;

/// Sends requests, replies and faults to `history.jsonl`, and the faults also to standard error.
pub fn start_recording(output_directory: &Path) -> Result<()> {
    create_empty_directory(output_directory)?;
    let file = open_rotated_file(&output_directory.join("history.jsonl"), HISTORY_FILE_BYTES);
    let targets = Targets::new()
        .with_target("snapdisk_workload", Level::TRACE)
        .with_target("snapdisk_fault_test", Level::DEBUG);
    let history = tracing_subscriber::fmt::layer()
        .json()
        .flatten_event(true)
        .with_level(false)
        .with_target(false)
        .with_writer(std::sync::Mutex::new(file));
    let console = tracing_subscriber::fmt::layer().with_ansi(false).with_target(false);
    tracing_subscriber::registry()
        .with(history.with_filter(targets))
        .with(console.with_writer(io::stderr).with_filter(LevelFilter::INFO))
        .try_init()?;
    Ok(())
}

/// Only the newest lines are kept, so that a run of any duration uses bounded space.
pub fn open_rotated_file(path: &Path, file_bytes: usize) -> impl Write + Send + use<> {
    let (suffix, limit) =
        (AppendCount::new(ROTATED_FILE_COUNT), ContentLimit::BytesSurpassed(file_bytes));
    LineWriter::new(FileRotate::new(path, suffix, limit, Compression::None, None))
}

/// Counts what a run has exercised.
#[derive(Default)]
pub struct Report(Mutex<BTreeMap<String, u64>>);

impl Report {
    pub fn get_counters(&self) -> BTreeMap<String, u64> {
        self.0.lock().clone()
    }

    pub(crate) fn add(&self, name: &str, amount: u64) {
        *self.0.lock().entry(name.to_owned()).or_default() += amount;
    }

    pub(crate) fn record_maximum(&self, name: &str, duration: Duration) {
        let mut counters = self.0.lock();
        let maximum = counters.entry(name.to_owned()).or_default();
        *maximum = (*maximum).max(duration.as_millis() as u64);
    }
}

/// Refuses a directory with content, since the test overwrites and deletes files in it.
fn create_empty_directory(path: &Path) -> Result<()> {
    let describe_error = || format!("cannot use --output-directory {}", path.display());
    std::fs::create_dir_all(path).with_context(describe_error)?;
    let is_empty = path.read_dir().with_context(describe_error)?.next().is_none();
    is_empty.then_some(()).context("it is not empty").with_context(describe_error)
}
