//! Child processes that never outlive their test.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tempfile::NamedTempFile;

use super::{HANG_TIMEOUT, wait_until};

const SHOWN_LOG_LINE_COUNT: usize = 60;

/// Returns a `snapdisk` command with test credentials and none of the caller's environment.
pub fn create_snapdisk_command(arguments: &[&str]) -> Command {
    create_program_command(Path::new(env!("CARGO_BIN_EXE_snapdisk")), arguments)
}

pub(super) fn create_program_command(program: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(program);
    command
        .args(arguments)
        .env_clear()
        .envs(std::env::var_os("RUST_LOG").map(|value| ("RUST_LOG", value)))
        .env("AWS_ACCESS_KEY_ID", "test-access-key")
        .env("AWS_SECRET_ACCESS_KEY", "test-secret-key");
    command
}

#[derive(Debug)]
pub struct CommandOutput {
    pub status: ExitStatus,
    pub stdout: String,
    pub stderr: String,
}

impl CommandOutput {
    /// Returns the standard output.
    #[track_caller]
    pub fn expect_success(self) -> String {
        assert!(self.status.success(), "expected success: {self:#?}");
        self.stdout
    }

    /// Requires a non-zero exit code, and `expected_text` on standard error.
    #[track_caller]
    pub fn expect_failure(self, expected_text: &str) {
        assert!(self.status.code().is_some_and(|code| code != 0), "expected failure: {self:#?}");
        assert!(self.stderr.contains(expected_text), "expected {expected_text:?}: {self:#?}");
    }
}

/// Runs any program to completion.
pub async fn run_command(mut command: Command) -> CommandOutput {
    kill_with_parent(command.stdin(Stdio::null()));
    let description = format!("{:?} {:?}", command.get_program(), command.get_args());
    let output = tokio::process::Command::from(command).kill_on_drop(true).output();
    let output = tokio::time::timeout(HANG_TIMEOUT, output)
        .await
        .unwrap_or_else(|_| panic!("{description} did not exit within {HANG_TIMEOUT:?}"))
        .unwrap_or_else(|error| panic!("cannot run {description}: {error}"));
    CommandOutput {
        status: output.status,
        stdout: String::from_utf8_lossy(&output.stdout).into_owned(),
        stderr: String::from_utf8_lossy(&output.stderr).into_owned(),
    }
}

/// A background process. Dropping it kills it and, in a failing test, prints the end of its log.
/// It is also killed when the thread that started it ends.
pub struct Process {
    name: String,
    command: Command,
    child: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

impl Process {
    pub fn spawn(name: &str, mut command: Command) -> Self {
        let [stdout, stderr] =
            [(); 2].map(|()| tempfile::Builder::new().append(true).tempfile().unwrap());
        command
            .stdin(Stdio::null())
            .stdout(stdout.as_file().try_clone().unwrap())
            .stderr(stderr.as_file().try_clone().unwrap());
        kill_with_parent(&mut command);
        let child = command.spawn().unwrap_or_else(|error| panic!("cannot start {name}: {error}"));
        Self { name: name.to_owned(), command, child, stdout, stderr }
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    pub fn send_signal(&mut self, signal: Signal) {
        assert!(self.is_running(), "cannot send {signal:?} to {}, which has exited", self.name);
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub fn pause(&mut self) {
        self.send_signal(Signal::STOP);
    }

    pub fn resume(&mut self) {
        self.send_signal(Signal::CONT);
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }

    /// Sends SIGTERM and waits for the exit.
    pub async fn terminate(&mut self) -> ExitStatus {
        self.send_signal(Signal::TERM);
        self.wait_for_exit().await
    }

    pub async fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until(&format!("{} exits", self.name), async || !self.is_running()).await;
        self.child.wait().unwrap()
    }

    /// Kills the process if it runs, and starts the same command again. Its output is appended.
    pub fn respawn(&mut self) {
        self.kill();
        self.child = self.command.spawn().unwrap();
    }

    /// Kills the process if it runs, and starts `program` with its arguments and `extra_arguments`.
    pub fn respawn_as(&mut self, program: &Path, extra_arguments: &[&str]) {
        self.kill();
        let mut command = create_program_command(program, &[]);
        command.args(self.command.get_args()).args(extra_arguments);
        *self = Self::spawn(&self.name, command);
    }

    pub fn read_stdout(&self) -> String {
        read_text(&self.stdout)
    }

    pub fn read_stderr(&self) -> String {
        read_text(&self.stderr)
    }

    /// Returns the first complete line of standard output that contains `text`.
    pub async fn wait_for_line(&mut self, text: &str) -> String {
        let find_line = |process: &Self| {
            let output = process.read_stdout();
            let mut lines = output.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n'));
            lines.find(|line| line.contains(text)).map(str::to_owned)
        };
        let description = format!("{} prints {text:?}", self.name);
        wait_until(&description, async || !self.is_running() || find_line(self).is_some()).await;
        find_line(self).unwrap_or_else(|| panic!("{} exited without printing {text:?}", self.name))
    }

    pub async fn wait_for_http_success(&mut self, client: &reqwest::Client, url: &str) {
        wait_until(&format!("{url} returns success"), async || {
            assert!(self.is_running(), "{} exited while starting", self.name);
            client.get(url).send().await.is_ok_and(|response| response.status().is_success())
        })
        .await;
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let earlier_status = self.child.try_wait().unwrap();
        self.kill();
        let has_panicked = self.read_stderr().contains("panicked at");
        if std::thread::panicking() || has_panicked {
            let log = self.read_stdout() + &self.read_stderr();
            let lines: Vec<_> = log.lines().collect();
            let last_lines = lines[lines.len().saturating_sub(SHOWN_LOG_LINE_COUNT)..].join("\n");
            eprintln!("--- {} (exit status: {earlier_status:?}) ---\n{last_lines}", self.name);
        }
        assert!(std::thread::panicking() || !has_panicked, "{} panicked", self.name);
    }
}

fn read_text(file: &NamedTempFile) -> String {
    String::from_utf8_lossy(&fs::read(file).unwrap()).into_owned()
}

#[allow(unsafe_code)]
fn kill_with_parent(command: &mut Command) {
    // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
}
