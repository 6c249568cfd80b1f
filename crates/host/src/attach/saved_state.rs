//! The state that an attachment saves for a later process, and its control socket for reloads.

use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::PathBuf;
use std::time::Duration;

use snapdisk_attach::{NbdGateway, ResumeState};
use snapdisk_runtime::Task;
use snapdisk_runtime::system::create_runtime;
use tokio::time::{Instant, sleep, timeout};

use super::mount_namespace::identify_mount_namespace;
use super::options::AttachOptions;
use super::socket_mount::identify_private_mount;
use super::state_search::{find_dead_attachment, is_same_endpoint, lock_inherited_state};
use crate::error::{HostError, IoContext, Result};
use crate::identity::read_boot_id;
use crate::reload::{ControlSocket, ReloadRequest};
use crate::state::{STATE_VERSION, StateDirectory, StateRecord};
use crate::supervisor::{Inheritance, Supervisor};

const SAVE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_STATISTICS_AGE: Duration = Duration::from_secs(1);
const STALL_POLL_INTERVAL: Duration = Duration::from_millis(100);
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(20);

pub struct SavedState {
    pub directory: StateDirectory,
    pub record: StateRecord,
    /// `Some` after a reload.
    pub inheritance: Option<Inheritance>,
    /// False for the state of another socket or device, whose attachment `--force` is about to end.
    pub is_same_endpoint: bool,
    /// Whether the state's command and this one have a value of `--server` or `--api` in common.
    pub has_common_address: bool,
    control: ControlSocket,
    reload_lock: Option<File>,
    /// True if the saved record names another agent than `record`.
    is_adopted: bool,
    /// See [`Supervisor::may_attach`].
    may_attach: bool,
    /// The states that have been considered before this one.
    skipped_paths: Vec<PathBuf>,
}

impl SavedState {
    /// `record.gateway` is set if there is an attachment to resume.
    pub async fn open(
        options: &AttachOptions,
        inheritance: Option<Inheritance>,
        may_attach: bool,
    ) -> Result<Self> {
        Self::select_state(options, inheritance, may_attach, Vec::new()).await
    }

    /// Removes the directory unless a later process must resume or replace the attachment.
    pub fn remove_if_unused(self) -> Result<()> {
        let is_needed = self.record.gateway.is_some() || self.record.starting_attachment.is_some();
        if is_needed { Ok(()) } else { self.directory.remove() }
    }

    /// Continues with the next dead attachment, or else with a new state. Returns the directory that
    /// it has left.
    pub async fn open_next(&mut self, options: &AttachOptions) -> Result<StateDirectory> {
        let skipped_paths = [&self.skipped_paths[..], &[self.directory.get_path().into()]].concat();
        let next = Self::select_state(options, None, self.may_attach, skipped_paths).await?;
        Ok(std::mem::replace(self, next).directory)
    }

    async fn select_state(
        options: &AttachOptions,
        mut inheritance: Option<Inheritance>,
        may_attach: bool,
        skipped_paths: Vec<PathBuf>,
    ) -> Result<Self> {
        let socket = options.socket.as_deref().map(std::path::absolute).transpose();
        let addresses =
            if options.servers.is_empty() { &options.cluster.api } else { &options.servers };
        let is_snapshot_device = options.target.snapshot.is_some() && options.socket.is_none();
        let record = StateRecord {
            version: STATE_VERSION,
            boot_id: read_boot_id().with_context(|| "cannot read the kernel's boot_id".into())?,
            target: options.target.to_string(),
            fork_of: options.fork_of.as_ref().map(ToString::to_string),
            agent: options.agent.clone(),
            is_agent_known: true,
            cluster_addresses: addresses.clone(),
            socket: socket.with_context(|| "cannot use --socket".into())?,
            socket_mount: options.socket.as_deref().map(identify_private_mount),
            mount_namespace: is_snapshot_device.then(identify_mount_namespace).flatten(),
            device: None,
            pending_device: None,
            gateway: None,
            starting_attachment: None,
        };
        let found = match &inheritance {
            Some(inheritance) => lock_inherited_state(options, inheritance).await?,
            None => find_dead_attachment(options, &record, may_attach, &skipped_paths).await?,
        };
        let (directory, saved) = match found {
            Some(found) => found,
            None => (options.state.create_directory(&record.target)?, record.clone()),
        };
        inheritance.iter_mut().for_each(|inheritance| inheritance.reload_lock = None);
        Ok(Self {
            control: ControlSocket::bind(&directory)?,
            directory,
            is_same_endpoint: inheritance.is_some() || is_same_endpoint(options, &saved),
            has_common_address: saved.cluster_addresses.iter().any(|it| addresses.contains(it)),
            is_adopted: saved.agent != options.agent,
            record: StateRecord {
                fork_of: saved.fork_of,
                device: saved.device,
                gateway: saved.gateway,
                ..record
            },
            inheritance,
            reload_lock: None,
            may_attach,
            skipped_paths,
        })
    }

    pub fn save_record(&self) -> Result<()> {
        self.directory.write_record(&self.record)
    }

    /// Call it after a resume, which must succeed also if the state directory is full.
    pub fn record_adoption(&self) {
        if self.is_adopted {
            self.save_record().unwrap_or_else(|error| tracing::warn!("{error}"));
        }
    }

    pub fn create_inheritance<'a>(&'a self, socket: BorrowedFd<'a>) -> Inheritance<BorrowedFd<'a>> {
        let directory_name = self.directory.get_path().file_name().unwrap_or_default().into();
        Inheritance {
            directory_name,
            socket,
            clients: Vec::new(),
            default_name_client_count: None,
            reload_lock: self.reload_lock.as_ref().map(File::as_fd),
        }
    }

    /// Returns a request once the installed program can resume. Meanwhile it saves the addresses of
    /// the servers that the gateway learns. It returns `None` for a request of `supervisor`.
    pub async fn wait_for_reload(
        &mut self,
        gateway: &NbdGateway,
        supervisor: &dyn Supervisor,
    ) -> Option<ReloadRequest> {
        loop {
            let Self { directory, record, control, .. } = self;
            let save_addresses = async {
                loop {
                    wait_for_new_addresses(gateway.clone(), record.gateway.clone()).await;
                    update_addresses(directory, record, gateway);
                }
            };
            let request = tokio::select! {
                request = control.accept_reload() => request,
                never = save_addresses => never,
                () = supervisor.wait_for_transfer_request() => {
                    update_addresses(directory, record, gateway);
                    // Without the lock, only `snapdisk host free` during the reload can end the attachment.
                    self.reload_lock = directory.lock_for_reload().ok();
                    return None;
                }
            };
            match self.prepare_reload(gateway, supervisor).await {
                Ok(()) => return Some(request),
                Err(error) => request.report_failure(&error),
            }
        }
    }

    async fn prepare_reload(
        &mut self,
        gateway: &NbdGateway,
        supervisor: &dyn Supervisor,
    ) -> Result<()> {
        if self.record.gateway.is_none() {
            return Err(HostError::NotResumable);
        }
        supervisor.check_installed_program().await?;
        // The new program would stall in an outage that this one may survive without a stall.
        let (probe, requests) = tokio::join!(
            timeout(PROBE_TIMEOUT, gateway.probe_cluster()),
            timeout(PROBE_TIMEOUT, wait_for_earlier_requests(gateway)),
        );
        probe.map_err(|_| HostError::ProbeTimeout(PROBE_TIMEOUT))??;
        requests.map_err(|_| HostError::StalledRequest(PROBE_TIMEOUT))?;
        update_addresses(&self.directory, &mut self.record, gateway);
        self.reload_lock = Some(self.directory.lock_for_reload()?);
        Ok(())
    }
}

/// A stalled request would otherwise stop the later ones, which the transfer does not read.
async fn wait_for_earlier_requests(gateway: &NbdGateway) {
    let start = Instant::now();
    // The statistics lag by up to `MAX_STATISTICS_AGE`.
    let is_earlier = |age: Duration| !age.is_zero() && age + MAX_STATISTICS_AGE > start.elapsed();
    while is_earlier(gateway.get_statistics().current_stall_duration) {
        sleep(STALL_POLL_INTERVAL).await;
    }
}

/// Polls in a task, so that it does not wake the thread that an agent runs the caller on.
fn wait_for_new_addresses(gateway: NbdGateway, saved: Option<ResumeState>) -> Task<()> {
    create_runtime().spawn(async move {
        let Some(saved) = saved else { return std::future::pending().await };
        let runtime = create_runtime();
        while gateway.get_resume_state() == saved {
            runtime.sleep_aligned(SAVE_INTERVAL).await;
        }
    })
}

/// A failure leaves older addresses, which stay valid.
fn update_addresses(directory: &StateDirectory, record: &mut StateRecord, gateway: &NbdGateway) {
    let current = record.gateway.as_ref().map(|_| gateway.get_resume_state());
    if current != record.gateway {
        record.gateway = current;
        directory.write_record(record).unwrap_or_else(|error| tracing::warn!("{error}"));
    }
}
