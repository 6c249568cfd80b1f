//! `snapdisk` child processes and their logs.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::SetOnce;

use crate::Options;
use crate::record::open_rotated_file;

const LOG_FILE_BYTES: usize = 16 << 20;
/// Protects nothing: the store listens on loopback only.
pub const STORE_CREDENTIAL: &str = "snapdisk-fault-test";

pub struct Launcher {
    program: PathBuf,
    /// Replaces `program` in the processes that are not in `upgraded_names`.
    old_program: Option<PathBuf>,
    upgraded_names: Mutex<BTreeSet<String>>,
    pub output_directory: PathBuf,
    first_panic: Arc<SetOnce<String>>,
}

impl Launcher {
    pub fn new(options: &Options) -> Self {
        Self {
            program: options.snapdisk.clone(),
            old_program: options.upgrade_from.clone(),
            upgraded_names: Mutex::default(),
            output_directory: options.output_directory.clone(),
            first_panic: Arc::default(),
        }
    }

    /// Takes effect at the next start of the process `log_name`.
    pub fn upgrade_process(&self, log_name: &str) {
        self.upgraded_names.lock().insert(log_name.to_owned());
    }

    pub fn has_old_gateways(&self) -> bool {
        self.old_program.is_some()
    }

    /// Returns where the gateway `log_name` keeps its state for a resume.
    pub fn get_state_directory(&self, log_name: &str) -> PathBuf {
        self.output_directory.join(format!("{log_name}.state"))
    }

    /// Starts `snapdisk` with its log in `LOG_NAME.log`. Dropping the result kills it.
    pub fn spawn_process(&self, log_name: &str, arguments: &[&str]) -> Result<Child> {
        let is_upgraded = self.upgraded_names.lock().contains(log_name);
        let program = self.old_program.as_ref().filter(|_| !is_upgraded).unwrap_or(&self.program);
        let mut command = Command::new(program);
        let mut child = kill_with_parent(&mut command)
            .args(arguments)
            .env_clear()
            .envs(std::env::var_os("RUST_LOG").map(|value| ("RUST_LOG", value)))
            .env("AWS_ACCESS_KEY_ID", STORE_CREDENTIAL)
            .env("AWS_SECRET_ACCESS_KEY", STORE_CREDENTIAL)
            .env("SNAPDISK_STATE_DIR", self.get_state_directory(log_name))
            .env("SNAPDISK_RECORD_DIR", self.output_directory.join("attachments"))
            .env("TOKIO_WORKER_THREADS", "4")
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            // A paused member would bring SIGHUP on this process's group if its shell exited.
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot start {}", program.display()))?;
        let mut lines = BufReader::new(child.stderr.take().expect("stderr is piped")).lines();
        let path = self.output_directory.join(format!("{log_name}.log"));
        let first_panic = self.first_panic.clone();
        tokio::spawn(async move {
            let mut log = open_rotated_file(&path, LOG_FILE_BYTES);
            let mut panic_line = None;
            while let Ok(Some(line)) = lines.next_line().await {
                // A full disk loses only the log.
                let _ = writeln!(log, "{line}");
                // The message is on the line after the location.
                if let Some(location) = panic_line.take() {
                    let _ = first_panic.set(format!("{}: {location} {line}", path.display()));
                }
                panic_line = line.contains("panicked at").then_some(line);
            }
        });
        Ok(child)
    }

    /// In a debug build a panic ends only its task, so exit codes do not reveal it.
    pub async fn wait_for_panic(&self) -> anyhow::Error {
        anyhow!("{}", self.first_panic.wait().await)
    }
}

pub fn send_signal(child: &Child, signal: Signal) -> Result<()> {
    let pid = child.id().and_then(|id| Pid::from_raw(id.cast_signed()));
    Ok(kill_process(pid.context("the process has exited")?, signal)?)
}

#[allow(unsafe_code)]
fn kill_with_parent(command: &mut Command) -> &mut Command {
    // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) }
}
