//! Everything that affects the whole process: signals, memory locking, `exec` and child processes.

mod agent;
mod inheritance;
mod panic_restart;
mod signals;

use std::os::fd::BorrowedFd;

use async_trait::async_trait;
use parking_lot::Mutex;
use snapdisk_attach::kernel::{
    CommandFactory, DeviceError, DeviceIdentity, DeviceOperation, protect_from_memory_reclaim,
};
use snapdisk_runtime::system::reserve_gateway_threads;

pub use self::agent::run_agent;
pub use self::inheritance::get_dry_run_reply;
use self::signals::PendingSignals;
use crate::attach::{AttachOptions, run_attachment};
use crate::error::{HostError, Result};
use crate::state::StateRoot;
use crate::supervisor::{Inheritance, ReadyReport, Supervisor};

/// Runs the only attachment of this process. SIGTERM and SIGINT stop it, and a reload replaces the
/// program. Call it once, before any thread is started, since threads inherit its settings.
pub async fn run_only_attachment(
    options: &AttachOptions,
    report_ready: &(dyn Fn(ReadyReport) + Sync),
) -> Result<()> {
    let protection = if options.socket.is_none() { protect_from_memory_reclaim() } else { Ok(()) };
    let supervisor = ProcessSupervisor {
        signals: PendingSignals::install()?,
        signal_count: tokio::sync::Mutex::new(0),
        protection_error: Mutex::new(protection.err()),
        state: &options.state,
        report_ready,
    };
    let inheritance = inheritance::take_inheritance()?;
    reserve_gateway_threads().await;
    run_attachment(options, &supervisor, inheritance).await
}

struct ProcessSupervisor<'a> {
    signals: PendingSignals,
    /// The signals that have been read. No reload starts after the first.
    signal_count: tokio::sync::Mutex<u32>,
    protection_error: Mutex<Option<DeviceError>>,
    state: &'a StateRoot,
    report_ready: &'a (dyn Fn(ReadyReport) + Sync),
}

impl ProcessSupervisor<'_> {
    async fn wait_for_signal_count(&self, min_count: u32) {
        let mut signal_count = self.signal_count.lock().await;
        while *signal_count < min_count {
            self.signals.wait_for_signal().await;
            *signal_count += 1;
        }
    }
}

#[async_trait]
impl Supervisor for ProcessSupervisor<'_> {
    async fn wait_for_stop_request(&self) {
        self.wait_for_signal_count(1).await;
    }

    async fn wait_for_abort_request(&self) {
        self.wait_for_signal_count(2).await;
    }

    fn report_ready(&self, report: ReadyReport) -> Result<()> {
        (self.report_ready)(report);
        Ok(())
    }

    fn check_memory_protection(&self) -> Result<(), DeviceError> {
        self.protection_error.lock().take().map_or(Ok(()), Err)
    }

    fn get_device_command_factory(&self) -> CommandFactory {
        create_device_command
    }

    async fn check_installed_program(&self) -> Result<()> {
        inheritance::check_installed_program(self.state).await
    }

    fn replace_program(&self, inheritance: &Inheritance<BorrowedFd<'_>>) -> HostError {
        inheritance::replace_program(inheritance)
    }
}

/// Ignores the signals that would end or stop the process although nobody has asked for that: those
/// of a closed terminal or pipe, of log rotation, of background output, and of a file size limit.
#[allow(unsafe_code)]
pub fn ignore_incidental_signals() {
    for signal in
        [libc::SIGHUP, libc::SIGPIPE, libc::SIGUSR1, libc::SIGUSR2, libc::SIGTTOU, libc::SIGXFSZ]
    {
        // SAFETY: no handler is installed, and none of this process is replaced.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
}

pub fn create_device_command(
    identity: &DeviceIdentity,
    operation: DeviceOperation,
) -> std::process::Command {
    let request_json = serde_json::json!([identity, operation]).to_string();
    let mut command = std::process::Command::new("/proc/self/exe");
    command.args(["host", "run-device-operation", &request_json]);
    command
}
