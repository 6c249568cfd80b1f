//! What an attachment needs from the process that runs it.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::path::PathBuf;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use snapdisk_attach::kernel::{CommandFactory, DeviceError};
use snapdisk_attach::{NbdGateway, Negotiation};

use crate::error::{HostError, Result};

/// Controls one attachment, and owns everything that is process-wide: signals, output, memory
/// locking and `exec`. A process with several attachments gives each its own supervisor.
#[async_trait]
pub trait Supervisor: Sync {
    /// Returns at once from the first stop request on, which starts a detach. Cancel-safe.
    async fn wait_for_stop_request(&self);

    /// Returns at once from the second stop request on, which abandons the detach. Cancel-safe.
    async fn wait_for_abort_request(&self);

    /// Returns true if a detach has been requested, which may wait for the end of a resume.
    fn is_detach_pending(&self) -> bool {
        false
    }

    /// Called once the attachment has locked its state directory and bound its control socket.
    fn report_control_socket(&self) {}

    /// Returns false if an earlier process has received the command. It may then only be resumed.
    fn may_attach(&self) -> bool {
        true
    }

    /// Called once clients may use the attachment, but not again after a reload. After an error, the
    /// attachment detaches.
    fn report_ready(&self, report: ReadyReport) -> Result<()>;

    /// Called once the attachment has ended with all of its writes saved, before its state is removed.
    fn report_clean_end(&self) {}

    /// Called after [`Self::report_ready`], and also after a reload.
    fn report_serving(&self, _gateway: &NbdGateway) {}

    /// Returns while the process reloads for a reason other than this attachment's control socket.
    /// The attachment then stops its clients, and calls [`Self::replace_program`]. Cancel-safe.
    async fn wait_for_transfer_request(&self) {
        std::future::pending().await
    }

    /// Returns once the process has given up the reload that it has requested. Cancel-safe.
    async fn wait_for_transfer_cancellation(&self) {
        std::future::pending().await
    }

    /// Fails if this process could deadlock under memory pressure while it serves a kernel device.
    fn check_memory_protection(&self) -> Result<(), DeviceError>;

    /// Returns the factory of the child processes that open a kernel device.
    fn get_device_command_factory(&self) -> CommandFactory;

    /// Fails unless the program that [`Self::replace_program`] would start can resume the attachment.
    async fn check_installed_program(&self) -> Result<()>;

    /// Passes `inheritance` to the installed program. Returns only if that fails.
    fn replace_program(&self, inheritance: &Inheritance<BorrowedFd<'_>>) -> HostError;
}

impl dyn Supervisor + '_ {
    /// Fails at the first stop request.
    pub(crate) async fn run_until_stop_request<T>(
        &self,
        step: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            result = step => result,
            () = self.wait_for_stop_request() => Err(HostError::InterruptedStart("gateway")),
        }
    }

    /// Fails at the second stop request. A single one takes effect after `step`.
    pub(crate) async fn defer_stop_request<T>(
        &self,
        step: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut step = std::pin::pin!(step);
        tokio::select! {
            biased;
            result = &mut step => return result,
            () = self.wait_for_stop_request() => {}
        }
        tracing::info!("completing the attach in order to detach; a second signal exits at once");
        tokio::select! {
            biased;
            result = step => result,
            () = self.wait_for_abort_request() => Err(HostError::InterruptedStart("gateway")),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReadyReport {
    pub device: Option<String>,
    pub uri: Option<String>,
    pub size_bytes: u64,
    pub sector_size_bytes: Option<u64>,
    pub is_read_only: bool,
}

/// What a reload passes from one program to the next, beside the saved state.
#[derive(Serialize, Deserialize)]
pub struct Inheritance<Descriptor = OwnedFd> {
    /// The name of the attachment's directory in `--state-dir`.
    pub directory_name: PathBuf,
    /// The device's connection, or the listener.
    pub socket: Descriptor,
    pub clients: Vec<(Descriptor, Negotiation)>,
    /// `Some` if the gateway has created its socket's export record.
    pub default_name_client_count: Option<u64>,
    /// Keeps other processes from taking the attachment's directory.
    pub reload_lock: Option<Descriptor>,
}

impl<Descriptor> Inheritance<Descriptor> {
    pub(crate) fn map_descriptors<T>(
        &self,
        convert: impl Fn(&Descriptor) -> io::Result<T>,
    ) -> io::Result<Inheritance<T>> {
        let clients = self.clients.iter().map(|(socket, it)| Ok((convert(socket)?, it.clone())));
        Ok(Inheritance {
            directory_name: self.directory_name.clone(),
            socket: convert(&self.socket)?,
            clients: clients.collect::<io::Result<_>>()?,
            default_name_client_count: self.default_name_client_count,
            reload_lock: self.reload_lock.as_ref().map(&convert).transpose()?,
        })
    }
}
