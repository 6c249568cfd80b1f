//! Finds the state that a dead process of the same command has left, and saves that of this one.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use snapdisk_attach::NbdGateway;

use super::Arguments;
use crate::attachment_state::{STATE_VERSION, StateDirectory, StateRecord};
use crate::client::ClientOptions;
use crate::commands::reload::{ControlSocket, get_inheritance};

/// Other commands hold a lock for a moment, and so does a killed process until it has exited.
const LOCK_ATTEMPT_COUNT: usize = 10;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(20);
const SAVE_INTERVAL: Duration = Duration::from_secs(2);

pub struct SavedState {
    pub directory: StateDirectory,
    pub record: StateRecord,
    control: ControlSocket,
}

impl SavedState {
    /// `record.gateway` is set if there is an attachment to resume.
    pub async fn open(arguments: &Arguments, options: &ClientOptions) -> Result<Self> {
        let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id");
        let addresses = if arguments.server.is_empty() { &options.api } else { &arguments.server };
        let record = StateRecord {
            version: STATE_VERSION,
            boot_id: boot_id.context("cannot read the kernel's boot_id")?,
            pid: std::process::id(),
            target: arguments.target.to_string(),
            cluster_addresses: addresses.clone(),
            socket: arguments.socket.as_deref().map(std::path::absolute).transpose()?,
            device: None,
            gateway: None,
        };
        let (directory, record) = match find_dead_attachment(arguments, &record).await? {
            Some((directory, saved)) => {
                (directory, StateRecord { device: saved.device, gateway: saved.gateway, ..record })
            }
            None => (arguments.state.create_directory()?, record),
        };
        Ok(Self { control: ControlSocket::bind(&directory)?, directory, record })
    }

    pub fn save_record(&self) -> Result<()> {
        self.directory.write_record(&self.record)
    }

    /// Meanwhile it saves the addresses of the servers that the gateway learns.
    pub async fn wait_for_reload(&mut self, gateway: &NbdGateway) {
        let Self { directory, record, control } = self;
        let mut reload = std::pin::pin!(control.wait_for_reload(record.gateway.is_some()));
        let mut is_requested = false;
        while !is_requested {
            is_requested = tokio::time::timeout(SAVE_INTERVAL, &mut reload).await.is_ok();
            let current = record.gateway.as_ref().map(|_| gateway.get_resume_state());
            if current != record.gateway {
                record.gateway = current;
                directory.write_record(record).unwrap_or_else(|error| tracing::warn!("{error:#}"));
            }
        }
    }
}

async fn find_dead_attachment(
    arguments: &Arguments,
    expected: &StateRecord,
) -> Result<Option<(StateDirectory, StateRecord)>> {
    let inherited_path = get_inheritance().map(|(path, _)| path);
    let is_same_command = |path: &Path| {
        StateDirectory::read_record(path).is_ok_and(|saved| {
            let device = saved.device.map(|device| device.get_path());
            (&saved.target, &saved.socket) == (&expected.target, &expected.socket)
                && saved.cluster_addresses.iter().any(|it| expected.cluster_addresses.contains(it))
                && arguments.device.is_none_or(|path| Some(path) == device)
        })
    };
    for _ in 0..LOCK_ATTEMPT_COUNT {
        let mut paths = arguments.state.list_directories()?;
        paths.retain(|path| {
            is_same_command(path)
                && inherited_path
                    .as_ref()
                    .is_none_or(|it| Path::new(it).file_name() == path.file_name())
        });
        if paths.is_empty() {
            break;
        }
        for path in paths {
            let Ok(Some(directory)) = StateDirectory::try_lock(&path) else { continue };
            let Ok(saved) = StateDirectory::read_record(&path) else { continue };
            let is_replaced = arguments.force && inherited_path.is_none();
            if is_replaced || saved.gateway.is_none() || saved.boot_id != expected.boot_id {
                directory.remove()?;
            } else if saved.version == expected.version && !arguments.ephemeral {
                return Ok(Some((directory, saved)));
            }
        }
        tokio::time::sleep(LOCK_RETRY_DELAY).await;
    }
    Ok(None)
}
