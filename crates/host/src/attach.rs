//! The life cycle of one attachment, as a state machine.
//!
//! ```text
//! Resuming --> Attaching --> Connecting --> Preparing --> Serving <--> Reloading
//!    |                          ^               |            |             |
//!    +--------------------------+               +------> Detaching <-------+
//! ```
//!
//! `Resuming` repeats for each saved state that matches, and is skipped if none does. `Detaching`
//! leads to `Ended`, as does an error in an earlier state that must leave the attachment resumable.

mod credential_check;
mod discovery;
mod export_record;
mod frontend;
mod gateway_config;
mod interrupted_start;
mod mount_namespace;
mod options;
mod saved_state;
mod socket_mount;
mod start;
mod state_search;
mod temporary_files;

use futures::FutureExt;
use snapdisk_attach::kernel::DeviceError;
use snapdisk_attach::{AttachmentEnd, GatewayError, NbdGateway, ResumeState};

pub use self::credential_check::{check_agent_credentials, check_credentials};
use self::frontend::{DeviceFrontend, Failure, Frontend, SocketFrontend};
pub(crate) use self::interrupted_start::end_interrupted_starts;
pub use self::options::AttachOptions;
pub(crate) use self::saved_state::PROBE_TIMEOUT;
use self::saved_state::SavedState;
pub(crate) use self::state_search::is_same_endpoint;
use crate::error::{HostError, Result};
use crate::reload::ReloadRequest;
use crate::supervisor::{Inheritance, ReadyReport, Supervisor};

/// Attaches or resumes `options.target`, and serves it until it fails or `supervisor` stops it.
/// `inheritance` is `Some` after a reload.
pub async fn run_attachment(
    options: &AttachOptions,
    supervisor: &dyn Supervisor,
    inheritance: Option<Inheritance>,
) -> Result<()> {
    options.check_fork_source()?;
    let is_reloaded = inheritance.is_some();
    let open = SavedState::open(options, inheritance, supervisor.may_attach());
    let saved =
        if is_reloaded { open.await? } else { supervisor.run_until_stop_request(open).await? };
    supervisor.report_control_socket();
    let mut attachment = Attachment { options, supervisor, saved, is_reloaded };
    let result = match attachment.run_frontend().await {
        // Only a resume returns the error of a gateway without a context.
        Err(HostError::Gateway(cause)) if is_clean_end(&cause) => Ok(()),
        result => result,
    };
    if result.is_ok() {
        supervisor.report_clean_end();
    }
    result.and(attachment.saved.remove_if_unused())
}

fn is_clean_end(error: &GatewayError) -> bool {
    matches!(error.get_end(), Some(AttachmentEnd::Detached | AttachmentEnd::HandedOver))
}

enum State<F: Frontend> {
    /// Continues the attachment of a process that has died or has been reloaded.
    Resuming(F::Endpoint, ResumeState),
    /// Requests a new attachment from the cluster.
    Attaching(F::Endpoint),
    /// Connects the running gateway to its device or socket.
    Connecting(F::Endpoint, NbdGateway),
    /// Completes the set-up that must precede the ready report.
    Preparing(F),
    Serving(F),
    /// Passes the clients to the installed program.
    Reloading(F, Option<ReloadRequest>),
    /// Saves the writes and ends the attachment, because of the error if there is one.
    Detaching(F, Result<()>),
    Ended(Result<()>),
}

/// What all states of an attachment share.
struct Attachment<'a> {
    options: &'a AttachOptions,
    supervisor: &'a dyn Supervisor,
    saved: SavedState,
    /// True if the previous program of this process has served the same clients.
    is_reloaded: bool,
}

impl Attachment<'_> {
    async fn run_frontend(&mut self) -> Result<()> {
        match &self.options.socket {
            Some(path) => {
                let endpoint = SocketFrontend::open_endpoint(path, self)?;
                self.run_states::<SocketFrontend>(endpoint).await
            }
            None => self.run_states::<DeviceFrontend>(DeviceFrontend::open_endpoint(self)?).await,
        }
    }

    async fn run_states<F: Frontend>(&mut self, endpoint: F::Endpoint) -> Result<()> {
        let mut state = self.select_start::<F>(endpoint);
        loop {
            state = match state {
                State::Resuming(mut endpoint, resume_state) => {
                    match F::monitor_clients(&mut endpoint, self.resume_gateway(resume_state))
                        .await?
                    {
                        Some(gateway) => State::Connecting(endpoint, gateway),
                        None => self.select_start(endpoint),
                    }
                }
                // The inherited clients must not continue on another attachment.
                State::Attaching(_) if self.is_reloaded => {
                    State::Ended(Err(HostError::EndedDuringReload))
                }
                State::Attaching(_) if !self.supervisor.may_attach() => {
                    end_interrupted_starts(self.options, self.supervisor).await?;
                    State::Ended(Err(HostError::EndedBeforeResume))
                }
                State::Attaching(endpoint) => {
                    State::Connecting(endpoint, self.attach_gateway().await?)
                }
                State::Connecting(endpoint, gateway) => {
                    self.connect_frontend(endpoint, gateway).await
                }
                State::Preparing(frontend) => self.prepare_frontend(frontend).await,
                State::Serving(frontend) => self.serve_clients(frontend).await,
                State::Reloading(frontend, request) => self.reload_program(frontend, request).await,
                State::Detaching(frontend, cause) => {
                    State::Ended(self.detach_frontend(frontend, cause).await)
                }
                State::Ended(result) => return result,
            };
        }
    }

    fn select_start<F: Frontend>(&self, endpoint: F::Endpoint) -> State<F> {
        match self.saved.record.gateway.clone() {
            Some(resume_state) => State::Resuming(endpoint, resume_state),
            None => State::Attaching(endpoint),
        }
    }

    async fn connect_frontend<F: Frontend>(
        &mut self,
        endpoint: F::Endpoint,
        gateway: NbdGateway,
    ) -> State<F> {
        match F::connect_gateway(endpoint, gateway.clone(), self).await {
            Ok(frontend) => State::Preparing(frontend),
            Err(Failure::KeepAttachment(error)) => State::Ended(Err(error)),
            Err(Failure::Detach(error)) => {
                let detached = run_detach(self.supervisor, self.detach_gateway(&gateway)).await;
                State::Ended(match detached {
                    Ok(()) if self.supervisor.is_detach_pending() => Ok(()),
                    _ => Err(classify_connect_error(error, detached)),
                })
            }
        }
    }

    async fn prepare_frontend<F: Frontend>(&mut self, mut frontend: F) -> State<F> {
        let result = tokio::select! {
            biased;
            result = frontend.prepare_for_clients(self) => result,
            () = self.supervisor.wait_for_stop_request() => return stop_frontend(frontend).await,
        };
        match result {
            Err(Failure::KeepAttachment(error)) => return State::Ended(Err(error)),
            Err(Failure::Detach(error)) => return State::Detaching(frontend, Err(error)),
            Ok(()) => {}
        }
        if !self.is_reloaded {
            let export = frontend.get_gateway().get_export_info();
            let report = ReadyReport {
                size_bytes: export.size_bytes,
                is_read_only: export.is_read_only(),
                ..frontend.describe_endpoint()
            };
            if let Err(error) = self.supervisor.report_ready(report) {
                return State::Detaching(frontend, Err(error));
            }
        }
        self.supervisor.report_serving(frontend.get_gateway());
        State::Serving(frontend)
    }

    async fn serve_clients<F: Frontend>(&mut self, mut frontend: F) -> State<F> {
        let gateway = frontend.get_gateway().clone();
        tokio::select! {
            biased;
            error = gateway.wait_until_failed() => match error {
                GatewayError::HandedOver => {
                    tracing::info!("{error}");
                    stop_frontend(frontend).await
                }
                _ => State::Detaching(frontend, Ok(())),
            },
            () = self.supervisor.wait_for_stop_request() => stop_frontend(frontend).await,
            request = self.saved.wait_for_reload(&gateway, self.supervisor) => {
                State::Reloading(frontend, request)
            }
            () = frontend.serve_clients() => State::Detaching(frontend, Ok(())),
        }
    }

    async fn reload_program<F: Frontend>(
        &mut self,
        mut frontend: F,
        request: Option<ReloadRequest>,
    ) -> State<F> {
        let gateway = frontend.get_gateway().clone();
        tokio::select! {
            biased;
            // The new program would continue after the requests that this one has failed.
            _ = gateway.wait_until_failed() => State::Detaching(frontend, Ok(())),
            () = self.supervisor.wait_for_stop_request() => stop_frontend(frontend).await,
            result = frontend.transfer_clients(self) => match result {
                Ok(reload_error) => {
                    if let Some(request) = request {
                        request.report_failure(&reload_error);
                    }
                    State::Serving(frontend)
                }
                Err(error) => State::Ended(Err(error)),
            },
        }
    }

    /// Returns the first error of the detach, of `cause` and of the frontend's disconnect.
    async fn detach_frontend<F: Frontend>(
        &mut self,
        mut frontend: F,
        cause: Result<()>,
    ) -> Result<()> {
        let supervisor = self.supervisor;
        let detach = async {
            let drained = match frontend.drain_clients().await {
                Err(Failure::KeepAttachment(error)) => return Err(error),
                Err(Failure::Detach(error)) => Err(error),
                Ok(()) => Ok(()),
            };
            self.detach_gateway(frontend.get_gateway()).await.and(drained)
        };
        let detached = run_detach(supervisor, detach).await;
        let closed = frontend.close_endpoint(detached.is_ok(), self).await;
        detached.and(cause).and(closed)
    }

    async fn detach_gateway(&mut self, gateway: &NbdGateway) -> Result<()> {
        let result = gateway.detach().await;
        if self.options.target.snapshot.is_some()
            || result.as_ref().err().is_none_or(GatewayError::is_final)
        {
            self.saved.record.gateway = None;
        } else if self.saved.record.gateway.is_some() {
            tracing::warn!(
                "the unflushed writes remain in {}: the same command saves them, and `snapdisk host \
                 free` discards them",
                self.saved.directory.get_path().display()
            );
        }
        result?;
        self.options.records.record_detach(gateway.get_export());
        // The destination of a handover may be on this host, and its entry is the later one.
        if !matches!(gateway.wait_until_failed().now_or_never(), Some(GatewayError::HandedOver)) {
            self.update_history(gateway);
        }
        Ok(())
    }

    /// A kernel device has no export name, so it needs no history.
    fn update_history(&self, gateway: &NbdGateway) {
        if self.options.socket.is_some() {
            self.options.records.get_history().record_attachment(gateway);
        }
    }
}

async fn stop_frontend<F: Frontend>(mut frontend: F) -> State<F> {
    frontend.handle_stop_request().await;
    State::Detaching(frontend, Ok(()))
}

/// Abandons `detach` at the second stop request, also if no request has started it.
async fn run_detach(
    supervisor: &dyn Supervisor,
    detach: impl Future<Output = Result<()>>,
) -> Result<()> {
    tokio::select! {
        result = detach => result.map_err(|cause| HostError::AttachmentFailed(cause.into())),
        () = supervisor.wait_for_abort_request() => Err(HostError::InterruptedDetach),
    }
}

/// An outage that fails the sector size selection can also fail the detach, whose error has priority.
fn classify_connect_error(error: HostError, detached: Result<()>) -> HostError {
    use DeviceError::{SectorSizeRecord, UnreadableHeader};
    let is_selection_error =
        matches!(error, HostError::Device(SectorSizeRecord(_) | UnreadableHeader { .. }));
    let error = detached.err().unwrap_or(error);
    let is_timeout = matches!(
        error.get_root_cause(),
        HostError::Gateway(GatewayError::Stalled { .. })
            | HostError::Device(SectorSizeRecord(GatewayError::Stalled { .. }))
    );
    if is_selection_error && is_timeout {
        HostError::ClusterUnavailable(error.into())
    } else {
        error
    }
}
