//! Process-wide set-up: the async runtime, logging, signals and resource limits.

mod affinity;
mod log_writer;

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
pub use snapdisk_host::get_host_name;
pub use snapdisk_host::process::ignore_incidental_signals;
use tokio::net::{TcpSocket, lookup_host};
use tokio::runtime::Builder;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

pub use self::affinity::pin_busy_workers;
use self::log_writer::LogWriter;

const STOP_TIMEOUT: Duration = Duration::from_secs(30);

/// Runs `future` without starting a thread.
pub fn run_single_threaded(future: impl Future<Output = Result<()>>) -> Result<()> {
    run_to_completion(Builder::new_current_thread(), future)
}

/// Runs `future` with one worker thread for each CPU that the process may use, and with mimalloc.
pub fn run_multi_threaded(future: impl Future<Output = Result<()>>) -> Result<()> {
    run_with_workers(|_| (), future)
}

/// Like [`run_multi_threaded`], after `configure` has changed the settings of the threads.
pub fn run_with_workers(
    configure: impl FnOnce(&mut Builder),
    future: impl Future<Output = Result<()>>,
) -> Result<()> {
    crate::allocator::select_mimalloc();
    let mut builder = Builder::new_multi_thread();
    configure(&mut builder);
    run_to_completion(builder, future)
}

fn run_to_completion(mut builder: Builder, future: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = builder.enable_all().build().context("cannot start the async runtime")?;
    let result = runtime.block_on(future);
    // The process exits next. A shutdown would wait for blocking work, and would drop tasks that
    // other threads still await, which makes those threads panic.
    std::mem::forget(runtime);
    result
}

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    clap::ValueEnum,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// Sends logs to standard error. `RUST_LOG` selects the levels, by default `info`.
pub fn start_logging(format: LogFormat) {
    let filter =
        EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(LogWriter::lock)
        .log_internal_errors(false)
        .with_ansi(io::stderr().is_terminal());
    match format {
        LogFormat::Text => builder.with_target(false).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
}

/// Raises the soft limit on open files, often 1,024, to the hard limit.
pub fn raise_file_limit() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the limit on open files")
}

/// Binds the first address of `HOST:PORT`. Connections are refused until the socket listens.
pub async fn bind_socket(text: &str) -> Result<TcpSocket> {
    let address = lookup_host(text.trim()).await?.next().context("the host has no address")?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

/// Tells systemd, if it started this process, that the units that depend on it may start.
pub fn notify_ready() {
    if let Err(error) = sd_notify::notify(false, &[sd_notify::NotifyState::Ready]) {
        tracing::warn!(%error, "cannot use NOTIFY_SOCKET");
    }
}

/// Keeps systemd, if it started this process, from ending the start while `future` runs.
pub async fn extend_start_timeout<T>(future: impl Future<Output = T>) -> T {
    const INTERVAL: Duration = Duration::from_secs(5);
    const EXTENSION_MICROSECONDS: u32 = 60_000_000;
    let mut future = std::pin::pin!(future);
    loop {
        if let Ok(output) = tokio::time::timeout(INTERVAL, &mut future).await {
            return output;
        }
        let extension = sd_notify::NotifyState::ExtendTimeoutUsec(EXTENSION_MICROSECONDS);
        // `notify_ready` reports a socket that cannot be used.
        sd_notify::notify(false, &[extension]).ok();
    }
}

/// With an inherited `SIG_IGN`, the kernel would discard the exit status of child processes.
/// Call it before any child is started.
#[allow(unsafe_code)]
pub fn reset_child_signal() {
    // SAFETY: no handler is installed, and this process has none yet.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
}

/// SIGTERM and SIGINT. From its creation on, neither they nor incidental signals end the process.
pub struct TerminationSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl TerminationSignals {
    pub fn install() -> Result<Self> {
        ignore_incidental_signals();
        let signals = Self {
            terminate: signal(SignalKind::terminate()).context("cannot handle SIGTERM")?,
            interrupt: signal(SignalKind::interrupt()).context("cannot handle SIGINT")?,
        };
        Ok(signals)
    }

    pub async fn wait_for_signal(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}

/// Makes the kernel kill the child when the thread that spawns it ends, even by SIGKILL.
#[allow(unsafe_code)]
pub fn kill_with_parent(command: &mut tokio::process::Command) {
    use rustix::process::{Signal, set_parent_process_death_signal};
    // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
}

/// Sends SIGTERM and waits for the exit, or kills the child after [`STOP_TIMEOUT`].
pub async fn stop_child(child: &mut tokio::process::Child) {
    use rustix::process::{Pid, Signal, kill_process};
    // `id` is `None` once the child has been reaped, so the signal can't reach another process.
    if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
        // The user may have paused it. A signal fails only if the child has exited.
        for signal in [Signal::TERM, Signal::CONT] {
            let _ = kill_process(pid, signal);
        }
        if tokio::time::timeout(STOP_TIMEOUT, child.wait()).await.is_err() {
            let _ = child.kill().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn end_of_the_main_future_drops_no_task_that_another_thread_awaits() {
        let mut task = None;
        run_single_threaded(async {
            let runtime = snapdisk_runtime::system::create_runtime();
            task = Some(runtime.spawn(std::future::pending::<()>()));
            Ok(())
        })
        .unwrap();
        // The handle of a dropped task panics, which aborts a release build.
        assert_eq!(task.unwrap().now_or_never(), None);
    }
}
