//! Finds the state that a dead process of the same command has left, and saves that of this one.

use std::os::fd::BorrowedFd;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use snapdisk_attach::NbdGateway;

use super::Arguments;
use super::inheritance::{Inheritance, check_installed_program, take_inheritance};
use crate::attachment_state::{STATE_VERSION, StateDirectory, StateRecord};
use crate::client::ClientOptions;
use crate::commands::reload::{ControlSocket, ReloadRequest};

/// Other commands hold a lock for a moment, and so does a killed process until it has exited.
const LOCK_ATTEMPT_COUNT: usize = 10;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(20);
const SAVE_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);

pub struct SavedState {
    pub directory: StateDirectory,
    pub record: StateRecord,
    /// `Some` after a reload.
    pub inheritance: Option<Inheritance>,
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
            target: arguments.target.to_string(),
            cluster_addresses: addresses.clone(),
            socket: arguments.socket.as_deref().map(std::path::absolute).transpose()?,
            device: None,
            gateway: None,
        };
        let inheritance = take_inheritance()?;
        let (directory, record) =
            match find_dead_attachment(arguments, &record, inheritance.as_ref()).await? {
                Some((directory, saved)) => (
                    directory,
                    StateRecord { device: saved.device, gateway: saved.gateway, ..record },
                ),
                None => (arguments.state.create_directory()?, record),
            };
        Ok(Self { control: ControlSocket::bind(&directory)?, directory, record, inheritance })
    }

    pub fn save_record(&self) -> Result<()> {
        self.directory.write_record(&self.record)
    }

    pub fn create_inheritance<'a>(&self, socket: BorrowedFd<'a>) -> Inheritance<BorrowedFd<'a>> {
        let directory_name = self.directory.get_path().file_name().unwrap_or_default().into();
        Inheritance { directory_name, socket, clients: Vec::new(), default_name_client_count: None }
    }

    /// Returns a request once the installed program can resume. Meanwhile it saves the addresses of
    /// the servers that the gateway learns.
    pub async fn wait_for_reload(&mut self, gateway: &NbdGateway) -> ReloadRequest {
        loop {
            let Self { directory, record, control, .. } = self;
            let save_addresses = async {
                loop {
                    tokio::time::sleep(SAVE_INTERVAL).await;
                    update_addresses(directory, record, gateway);
                }
            };
            let request = tokio::select! {
                request = control.accept_reload() => request,
                never = save_addresses => never,
            };
            match self.prepare_reload(gateway).await {
                Ok(()) => return request,
                Err(error) => request.report_failure(&error),
            }
        }
    }

    async fn prepare_reload(&mut self, gateway: &NbdGateway) -> Result<()> {
        ensure!(
            self.record.gateway.is_some(),
            "with --ephemeral or --no-resume, an attachment ends with its process"
        );
        check_installed_program().await?;
        // The new program would stall in an outage that this one may survive without a stall.
        tokio::time::timeout(PROBE_TIMEOUT, gateway.probe_cluster()).await.with_context(
            || format!("the cluster or its store did not answer within {PROBE_TIMEOUT:?}"),
        )??;
        update_addresses(&self.directory, &mut self.record, gateway);
        Ok(())
    }
}

/// A failure leaves older addresses, which stay valid.
fn update_addresses(directory: &StateDirectory, record: &mut StateRecord, gateway: &NbdGateway) {
    let current = record.gateway.as_ref().map(|_| gateway.get_resume_state());
    if current != record.gateway {
        record.gateway = current;
        directory.write_record(record).unwrap_or_else(|error| tracing::warn!("{error:#}"));
    }
}

async fn find_dead_attachment(
    arguments: &Arguments,
    expected: &StateRecord,
    inheritance: Option<&Inheritance>,
) -> Result<Option<(StateDirectory, StateRecord)>> {
    let is_same_command = |path: &Path| {
        StateDirectory::read_record(path).is_ok_and(|saved| {
            let device = saved.device.map(|device| device.get_path());
            (&saved.target, &saved.socket) == (&expected.target, &expected.socket)
                && saved.cluster_addresses.iter().any(|it| expected.cluster_addresses.contains(it))
                && arguments.device.zip(device).is_none_or(|(requested, saved)| requested == saved)
        })
    };
    for _ in 0..LOCK_ATTEMPT_COUNT {
        let mut paths = arguments.state.list_directories()?;
        paths.retain(|path| {
            inheritance
                .map_or_else(|| is_same_command(path), |it| path.ends_with(&it.directory_name))
        });
        if paths.is_empty() {
            break;
        }
        for path in paths {
            let Ok(Some(directory)) = StateDirectory::try_lock(&path) else { continue };
            let Ok(saved) = StateDirectory::read_record(&path) else { continue };
            if saved.gateway.is_none() || saved.boot_id != expected.boot_id {
                directory.remove()?;
            } else if saved.version == expected.version && !arguments.ephemeral {
                return Ok(Some((directory, saved)));
            }
        }
        tokio::time::sleep(LOCK_RETRY_DELAY).await;
    }
    Ok(None)
}
