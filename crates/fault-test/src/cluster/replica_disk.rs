//! The replica directory of one server.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use snapdisk_api::client::{Client, ClientConfig};
use tokio::time::{sleep, timeout};

/// The most disks of one set whose loss the `replicated` class survives.
const UNRELIABLE_DISK_COUNT: u16 = 2;
const DECLARATION_INTERVAL: Duration = Duration::from_millis(500);
const DECLARATION_TIMEOUT: Duration = Duration::from_secs(10);

pub struct ReplicaDisk {
    directory: PathBuf,
    server_index: u16,
    /// Set once a fault has wiped the replica file or rolled it back.
    pub damage_flag: Arc<AtomicBool>,
}

impl ReplicaDisk {
    pub fn new(output_directory: &Path, server_index: u16) -> Self {
        Self {
            directory: output_directory.join(format!("replicas-{server_index}")),
            server_index,
            damage_flag: Arc::default(),
        }
    }

    pub fn list_server_options(&self) -> [String; 3] {
        [
            format!("--replica-dir={}", self.directory.display()),
            "--replica-disk=32MiB".to_owned(),
            format!("--failure-domain=domain-{}", self.server_index),
        ]
    }

    /// Returns the replica file, if faults may wipe it or roll it back.
    pub fn get_unreliable_path(&self) -> Option<PathBuf> {
        (self.server_index < UNRELIABLE_DISK_COUNT).then(|| self.directory.join("replicas"))
    }
}

/// Acts as the operator once both unreliable disks have been damaged. Each call goes to the awaited
/// server itself, which refuses it if it has an intact replica.
/// `api_urls` is in the order of the servers' indexes.
pub async fn declare_unreliable_disks_lost(
    api_urls: Vec<String>,
    damage_flags: Vec<Arc<AtomicBool>>,
) -> Result<Infallible> {
    let urls = api_urls.into_iter().take(UNRELIABLE_DISK_COUNT.into());
    let clients = urls.map(|url| Client::new(ClientConfig::new(vec![url])));
    let clients = clients.collect::<Result<Vec<_>, _>>()?;
    loop {
        sleep(DECLARATION_INTERVAL).await;
        let damaged_count = damage_flags.iter().filter(|it| it.load(Ordering::Relaxed)).count();
        if damaged_count < UNRELIABLE_DISK_COUNT.into() {
            continue;
        }
        for (index, client) in clients.iter().enumerate() {
            let name = format!("server-{index}");
            let declare_if_awaited = async {
                if let Ok(status) = client.get_status().await
                    && status.waiting_logs.iter().any(|log| log.awaited_servers.contains(&name))
                {
                    let result = client.declare_server_lost(&name).await;
                    tracing::info!(name, ?result, "an unreliable disk is declared lost");
                }
            };
            timeout(DECLARATION_TIMEOUT, declare_if_awaited).await.ok();
        }
    }
}
