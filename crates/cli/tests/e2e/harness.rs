//! Starts and disturbs real processes on loopback. Every function panics on failure.

mod cluster;
mod guest;
mod load;
mod ports;
mod process;
mod qemu;

use std::path::{Path, PathBuf};
use std::time::Duration;

pub use cluster::{Cluster, ClusterOptions, ServerProcess};
pub use guest::{Guest, ScriptOutput, create_qemu_command, enter_network_namespace};
pub use load::{VolumeLoad, connect_nbd};
pub use ports::PortRange;
pub use process::{CommandOutput, Process, create_snapdisk_command, run_command};
pub use qemu::QemuClient;
use tokio::time::{sleep, timeout};

/// Detects a hang. It is far longer than any step takes on a loaded machine.
pub const HANG_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Polls `condition` until it holds. `description` completes the sentence "waited until ...".
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let polling = async {
        while !condition().await {
            sleep(POLL_INTERVAL).await;
        }
    };
    let result = timeout(HANG_TIMEOUT, polling).await;
    assert!(result.is_ok(), "waited {HANG_TIMEOUT:?} until {description}");
}

pub fn get_repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

pub fn create_http_client() -> reqwest::Client {
    create_https_client(None)
}

/// Returns a client that trusts only the PEM certificate `authority`, and verifies host names.
pub fn create_https_client(authority: Option<&str>) -> reqwest::Client {
    let root = authority.map(|pem| reqwest::Certificate::from_pem(pem.as_bytes()).unwrap());
    reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only(root)
        .timeout(HANG_TIMEOUT)
        .build()
        .unwrap()
}

/// Runs `qemu-io` on an NBD URI. A `read -P` that finds other data makes it fail.
pub async fn run_qemu_io(uri: &str, commands: &[&str]) -> CommandOutput {
    let mut command = std::process::Command::new("qemu-io");
    command.args(["-f", "raw", uri]).args(commands.iter().flat_map(|text| ["-c", text]));
    run_command(command).await
}
