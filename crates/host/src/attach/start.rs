//! The states `Resuming` and `Attaching`, which start a gateway.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use snapdisk_attach::kernel::Driver;
use snapdisk_attach::{
    ClusterMatch, GatewayConfig, GatewayError, NbdGateway, ResumeState, StartMode,
};
use snapdisk_format::AttachmentId;
use snapdisk_runtime::system::create_runtime;

use super::discovery::{list_servers, sample_servers};
use super::gateway_config::create_config;
use super::state_search::lock_interrupted_starts;
use super::temporary_files::create_overlay_file;
use super::{Attachment, is_clean_end};
use crate::error::{HostError, Result};

/// A resume that takes this long checks whether its addresses lead to another cluster by now.
const CLUSTER_CHECK_DELAY: Duration = Duration::from_secs(3);

impl Attachment<'_> {
    /// Returns `None` if `resume_state` is not this command's to serve. `self.saved` is then the next state.
    /// If the command cannot attach anew, a detach or a handover fails it with the gateway's own error.
    pub(super) async fn resume_gateway(
        &mut self,
        resume_state: ResumeState,
    ) -> Result<Option<NbdGateway>> {
        let result = match self.is_reloaded {
            true => {
                self.supervisor.defer_stop_request(self.start_saved_gateway(&resume_state)).await
            }
            false => {
                self.supervisor
                    .run_until_stop_request(self.resume_in_same_cluster(&resume_state))
                    .await
            }
        };
        match result {
            Ok(Some(gateway)) => {
                tracing::info!("resumed the attachment");
                self.saved.record_adoption();
                return Ok(Some(gateway));
            }
            Ok(None) => {}
            Err(error) => match error.get_root_cause() {
                HostError::Gateway(cause) if cause.is_final() => {
                    self.discard_attachment(cause).await?;
                    if self.saved.is_same_endpoint && is_clean_end(cause) {
                        self.options.records.record_detach(resume_state.export);
                        if self.is_reloaded || !self.supervisor.may_attach() {
                            return Err(cause.clone().into());
                        }
                    }
                }
                _ => return Err(error.classify_start_error()),
            },
        }
        if self.is_reloaded {
            return Err(HostError::EndedDuringReload);
        }
        let has_ended = self.saved.record.gateway.is_none();
        let directory =
            self.supervisor.run_until_stop_request(self.saved.open_next(self.options)).await?;
        if has_ended {
            directory.remove()?;
        }
        Ok(None)
    }

    /// Keeps the state of another endpoint, since this command must not disconnect its device.
    async fn discard_attachment(&mut self, cause: &GatewayError) -> Result<()> {
        if !self.saved.is_same_endpoint {
            return Ok(());
        }
        let device_path = self.saved.record.find_configured_device()?.map(|it| it.get_path());
        tracing::warn!("cannot resume the previous attachment: {cause}");
        (self.saved.record.gateway, self.saved.record.device) = (None, None);
        // Its filesystem relies on writes that may be lost.
        if let Some(path) = device_path {
            Driver::open()?.disconnect_device(path).await?;
        }
        Ok(())
    }

    /// Like [`Self::start_saved_gateway`], but returns `None` for the state of another cluster. It
    /// starts with the saved addresses, so that an unavailable API causes no delay.
    async fn resume_in_same_cluster(
        &self,
        resume_state: &ResumeState,
    ) -> Result<Option<NbdGateway>> {
        let resume = self.start_saved_gateway(resume_state);
        let result = if self.saved.has_common_address {
            tokio::select! {
                result = resume => result,
                () = self.wait_for_other_cluster(resume_state) => Ok(None),
            }
        } else {
            let comparison = self.compare_cluster(resume_state).await;
            match comparison.map_err(|cause| self.create_attach_error(cause))? {
                ClusterMatch::Same => resume.await,
                ClusterMatch::Ambiguous if self.options.is_forced => {
                    Err(HostError::AmbiguousCluster)
                }
                ClusterMatch::Ambiguous | ClusterMatch::Other => Ok(None),
            }
        };
        let path = self.saved.directory.get_path().to_owned();
        result.map_err(|cause| HostError::Resume { path, cause: cause.into() })
    }

    async fn compare_cluster(&self, resume_state: &ResumeState) -> Result<ClusterMatch> {
        let options = self.options;
        let config =
            create_config(options, list_servers(&options.servers, &options.cluster).await?);
        let network = options.cluster.create_network()?;
        Ok(resume_state.compare_cluster(create_runtime(), network, &config).await?)
    }

    async fn wait_for_other_cluster(&self, resume_state: &ResumeState) {
        for attempt_index in 1.. {
            tokio::time::sleep(CLUSTER_CHECK_DELAY * attempt_index).await;
            if let Ok(ClusterMatch::Other) = self.compare_cluster(resume_state).await {
                break;
            }
        }
    }

    /// For the state of another endpoint, it only saves the writes, and returns `None`.
    async fn start_saved_gateway(&self, resume_state: &ResumeState) -> Result<Option<NbdGateway>> {
        let mode = StartMode::Resume(resume_state.clone(), self.saved.directory.open_writes()?);
        let config = create_config(self.options, self.options.servers.clone());
        let gateway = self.start_gateway(config, mode).await?;
        if !self.saved.is_same_endpoint {
            gateway.flush_writes().await?;
            return Ok(None);
        }
        // A reload, and an agent's restart, can only mean the snapshot that they have served.
        let is_new_command = !self.is_reloaded && self.supervisor.may_attach();
        if self.options.target.snapshot.is_some() && is_new_command {
            let has_device = self.saved.record.find_configured_device()?.is_some();
            check_snapshot_name(&gateway, has_device).await?;
        }
        Ok(Some(gateway))
    }

    pub(super) async fn attach_gateway(&mut self) -> Result<NbdGateway> {
        let Self { options, supervisor, .. } = *self;
        let is_resumable = options.is_resumable && !options.is_ephemeral;
        let mode = match is_resumable {
            true => StartMode::Resumable(self.saved.directory.open_writes()?),
            false => StartMode::Volatile,
        };
        let overlay_file =
            options.is_ephemeral.then(|| create_overlay_file(options)).transpose()?;
        let servers = supervisor
            .run_until_stop_request(sample_servers(&options.servers, &options.cluster))
            .await;
        let mut config = create_config(options, servers.map_err(HostError::classify_start_error)?);
        let interrupted_starts = lock_interrupted_starts(options)?;
        config.dead_attachments =
            options.records.find_dead_attachments(&config.target, &options.host, options.is_forced);
        config
            .dead_attachments
            .extend(interrupted_starts.iter().map(|(attachment, _)| *attachment));
        config.attachment = Some(AttachmentId(create_runtime().random_u64()));
        self.saved.record.starting_attachment = config.attachment;
        let is_requested = config.is_attachment_requested.clone();
        let start = async {
            self.saved.save_record()?;
            self.start_gateway(config, mode).await
        };
        let result = supervisor.defer_stop_request(start).await;
        // After a second stop request or a timeout, the next `attach` must replace a possible attachment.
        let is_outcome_unknown = is_requested.load(Ordering::Relaxed)
            && result.as_ref().is_err_and(|error| match error.get_root_cause() {
                HostError::Gateway(cause) => matches!(cause, GatewayError::AttachTimeout { .. }),
                _ => true,
            });
        self.saved.record.starting_attachment.take_if(|_| !is_outcome_unknown);
        let mut gateway = result.map_err(HostError::classify_start_error)?;
        for (_, directory) in interrupted_starts {
            directory.remove().unwrap_or_else(|error| tracing::warn!("{error}"));
        }
        if let Some(file) = overlay_file {
            gateway = gateway.into_ephemeral(Arc::new(file));
        }
        self.saved.record.gateway = is_resumable.then(|| gateway.get_resume_state());
        self.saved.save_record().map(|()| gateway)
    }

    async fn start_gateway(&self, config: GatewayConfig, mode: StartMode) -> Result<NbdGateway> {
        let options = self.options;
        match NbdGateway::start(create_runtime(), options.cluster.create_network()?, config, mode)
            .await
        {
            Ok(gateway) => {
                options.records.save_record(&gateway, &options.host);
                self.update_history(&gateway);
                Ok(gateway)
            }
            Err(cause) => {
                let target = options.target.to_string();
                let is_other_boot =
                    options.records.is_refusal_for_other_boot(&target, &options.host, &cause);
                let error = self.create_attach_error(cause.into());
                Err(if is_other_boot {
                    HostError::AttachedByOtherBoot(error.into())
                } else {
                    error
                })
            }
        }
    }

    fn create_attach_error(&self, cause: HostError) -> HostError {
        HostError::Attach { target: self.options.target.to_string(), cause: cause.into() }
    }
}

/// Fails if the target of `gateway` names another snapshot, or names none while no device waits for the
/// deleted one. It then detaches, which releases the holds of this process and of the dead one.
async fn check_snapshot_name(gateway: &NbdGateway, has_device: bool) -> Result<(), GatewayError> {
    let timeout = gateway.get_config().attach_timeout;
    let result = tokio::time::timeout(timeout, gateway.probe_cluster()).await.map_err(|_| {
        let last_error = "no server resolved the snapshot's name".to_owned();
        GatewayError::AttachTimeout { timeout, last_error }
    })?;
    match result {
        Err(GatewayError::SnapshotNameReused(_)) => gateway.detach().await.and(result),
        Err(GatewayError::Rejected(message)) if has_device => {
            tracing::warn!("resuming the device of a deleted snapshot: {message}");
            Ok(())
        }
        Err(GatewayError::Rejected(_)) => {
            gateway.detach().await.and(Err(GatewayError::AttachmentEnded))
        }
        result => result,
    }
}
