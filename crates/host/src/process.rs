//! Operations that affect the whole process: signals, `exec` and child processes.

pub(crate) mod inheritance;
pub(crate) mod signals;

use snapdisk_attach::kernel::{DeviceIdentity, DeviceOperation};

pub use self::inheritance::is_dry_run;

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
