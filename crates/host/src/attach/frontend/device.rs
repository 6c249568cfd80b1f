//! Serves a gateway as `/dev/nbdN`.

use async_trait::async_trait;
use snapdisk_attach::NbdGateway;
use snapdisk_attach::kernel::{
    CommandFactory, Device, DeviceError, DeviceIdentity, Driver, PendingDevice, STOP_TIMEOUT,
    is_peer_closed, select_sector_size,
};
use snapdisk_runtime::Task;

use super::replaced_device::free_replaced_device;
use super::resume_deadline::ResumeDeadline;
use super::{Failure, Frontend};
use crate::attach::Attachment;
use crate::attach::saved_state::SavedState;
use crate::error::{HostError, IoContext, Result};
use crate::status::StatusPublisher;
use crate::supervisor::ReadyReport;

pub struct DeviceFrontend {
    _status: Option<StatusPublisher>,
    _deadline_renewal: Task<()>,
    device: Device,
    gateway: NbdGateway,
    create_command: CommandFactory,
    /// True if an earlier process has connected the device, which may therefore be mounted.
    is_resumed: bool,
}

impl DeviceFrontend {
    pub(in crate::attach) fn open_endpoint(attachment: &Attachment<'_>) -> Result<Driver> {
        let driver = Driver::open()?;
        let is_resumed = attachment.saved.record.gateway.is_some();
        ignore_error_if_resumed(attachment.supervisor.check_memory_protection(), is_resumed)?;
        Ok(driver)
    }
}

#[async_trait]
impl Frontend for DeviceFrontend {
    type Endpoint = Driver;

    async fn connect_gateway(
        driver: Driver,
        gateway: NbdGateway,
        attachment: &mut Attachment<'_>,
    ) -> Result<Self, Failure> {
        let saved = &mut attachment.saved;
        let identity = find_resumable_device(&driver, &gateway, saved)
            .await
            .map_err(Failure::KeepAttachment)?;
        let deadline = ResumeDeadline::open(&saved.directory, &gateway)
            .with_context(|| format!("cannot write to {}", saved.directory.get_path().display()))
            .map_err(Failure::KeepAttachment)?;
        let is_resumed = identity.is_some();
        let device = match identity {
            Some(identity) => {
                let socket = saved.inheritance.take().map(|it| it.socket.into());
                let result = driver.resume_device(&gateway, identity, socket).await;
                result.map_err(|error| Failure::KeepAttachment(error.into()))?
            }
            None => connect_new_device(&driver, &gateway, &deadline, attachment)
                .await
                .map_err(Failure::Detach)?,
        };
        let Attachment { options, supervisor, saved, .. } = attachment;
        let _deadline_renewal = deadline.start_renewal(device.get_socket_probe());
        let _status = options.records.publish_status(
            &gateway,
            device.get_path().to_string(),
            Some(device.get_identity().backend_identifier.clone()),
            &options.cluster,
        );
        // A resume must succeed also if the state directory is full.
        if !is_resumed {
            saved.record.device = Some(device.get_identity().clone());
            saved.save_record().map_err(Failure::KeepAttachment)?;
        }
        let create_command = supervisor.get_device_command_factory();
        Ok(Self { _status, _deadline_renewal, device, gateway, create_command, is_resumed })
    }

    fn get_gateway(&self) -> &NbdGateway {
        &self.gateway
    }

    async fn prepare_for_clients(&mut self, attachment: &Attachment<'_>) -> Result<(), Failure> {
        let result = match self.device.disable_scheduler(&self.gateway, self.create_command).await {
            result if attachment.is_reloaded && !self.device.has_scheduler() => result,
            Ok(()) if attachment.is_reloaded => Ok(()),
            // The device still has an I/O scheduler. Without a detach, its requests wait for the next resume.
            Err(error) if self.is_resumed => return Err(Failure::KeepAttachment(error.into())),
            Err(error) => Err(error),
            Ok(()) => self.device.scan_partitions(&self.gateway, self.create_command).await,
        };
        ignore_error_if_resumed(result, self.is_resumed).map_err(Failure::Detach)
    }

    fn describe_endpoint(&self) -> ReadyReport {
        ReadyReport {
            device: Some(self.device.get_path().to_string()),
            sector_size_bytes: Some(self.device.get_sector_size().get_bytes()),
            ..ReadyReport::default()
        }
    }

    async fn serve_clients(&mut self) {
        self.device.wait_until_disconnected(&self.gateway).await;
    }

    async fn transfer_clients(&mut self, attachment: &Attachment<'_>) -> Result<HostError> {
        let Attachment { supervisor, saved, .. } = attachment;
        let transfer = self.device.transfer_socket(&self.gateway, |socket| {
            supervisor.replace_program(&saved.create_inheritance(socket))
        });
        Ok(transfer.await?.unwrap_or(HostError::StalledRequest(STOP_TIMEOUT)))
    }

    async fn drain_clients(&mut self) -> Result<(), Failure> {
        let result = self.device.cancel_transfer(&self.gateway).await;
        result.map_err(|error| Failure::KeepAttachment(error.into()))?;
        let result = self.device.write_back(&self.gateway, self.create_command).await;
        result.map_err(|error| Failure::Detach(error.into()))
    }

    async fn close_endpoint(
        self,
        is_detached: bool,
        attachment: &mut Attachment<'_>,
    ) -> Result<()> {
        self.device.disconnect(is_detached, self.create_command).await?;
        if attachment.saved.record.gateway.is_some() {
            // The device has failed requests, so a resume must connect a new one.
            attachment.saved.record.device = None;
            attachment.saved.save_record().unwrap_or_else(|error| tracing::warn!("{error}"));
        }
        Ok(())
    }
}

/// Returns the device of `saved`, unless it may have failed a write. Such a device is disconnected.
async fn find_resumable_device(
    driver: &Driver,
    gateway: &NbdGateway,
    saved: &mut SavedState,
) -> Result<Option<DeviceIdentity>> {
    let Some(identity) = saved.record.find_configured_device()?.cloned() else {
        return Ok(None);
    };
    let has_open_socket = saved.inheritance.as_ref().is_some_and(|it| !is_peer_closed(&it.socket));
    if has_open_socket
        || gateway.get_export_info().is_read_only()
        || !ResumeDeadline::has_passed(&saved.directory)
    {
        return Ok(Some(identity));
    }
    let path = identity.get_path();
    tracing::warn!(
        "{path} may have failed requests, so it is not resumed: unmount it, and mount again"
    );
    driver.disconnect_device(path).await?;
    saved.record.device = None;
    Ok(None)
}

async fn connect_new_device(
    driver: &Driver,
    gateway: &NbdGateway,
    deadline: &ResumeDeadline,
    attachment: &mut Attachment<'_>,
) -> Result<Device> {
    if attachment.is_reloaded {
        return Err(HostError::DisconnectedDuringReload);
    }
    let Attachment { options, supervisor, saved, .. } = attachment;
    if supervisor.is_detach_pending() {
        return Err(HostError::InterruptedStart("device"));
    }
    let sector_size = tokio::select! {
        result = select_sector_size(gateway, options.sector_size) => result?,
        () = supervisor.wait_for_stop_request() => return Err(HostError::InterruptedStart("device")),
    };
    if let Some(path) = options.device.filter(|_| options.is_forced) {
        free_replaced_device(driver, &options.records, path, gateway.get_export()).await?;
    }
    let pending = PendingDevice::new(gateway, sector_size);
    saved.record.pending_device = Some(pending.clone());
    saved.save_record()?;
    saved.record.pending_device = None;
    deadline.renew_before_connect();
    let is_resumable = saved.record.gateway.is_some();
    Ok(driver.connect_device(gateway, options.device, pending, is_resumable).await?)
}

/// Only warns if `is_resumed`, since a refusal would fail the mount that an earlier process has served.
fn ignore_error_if_resumed(result: Result<(), DeviceError>, is_resumed: bool) -> Result<()> {
    match result {
        Err(error) if is_resumed => tracing::warn!("{error}"),
        result => result?,
    }
    Ok(())
}
