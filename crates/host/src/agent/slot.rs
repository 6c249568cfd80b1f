//! One attachment of an agent: its status, and the [`Supervisor`] of its state machine.

use std::os::fd::BorrowedFd;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use async_trait::async_trait;
use serde::Serialize;
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_attach::kernel::{CommandFactory, DeviceError};
use snapdisk_attach::{GatewayError, GatewayStatistics, NbdGateway};
use snapdisk_runtime::Watch;

use super::error_codes::convert_error;
use super::registry::{Registration, Registry};
use super::request::AttachmentRequest;
use crate::error::{HostError, IoContext, Result};
use crate::supervisor::{Inheritance, ReadyReport, Supervisor};

/// What the process provides for kernel devices.
#[derive(Clone, Copy)]
pub(crate) struct DeviceSupport {
    /// Why the process cannot protect them from memory reclaim.
    pub missing_capability: Option<&'static str>,
    pub create_command: CommandFactory,
}

#[derive(Clone)]
pub(super) enum Phase {
    Attaching,
    /// Only a saved state may be continued. `has_inheritance` is true after a reload.
    Resuming {
        has_inheritance: bool,
    },
    Running(NbdGateway),
    Ended(Result<(), ApiError>),
}

/// The slot's part in a reload of the agent.
#[derive(Default)]
pub(super) enum Transfer {
    #[default]
    None,
    Requested,
    /// The attachment has stopped reading requests. It continues when the sender is dropped.
    Stopped(Option<Inheritance>, #[expect(dead_code)] mpsc::Sender<()>),
}

pub(super) struct SlotStatus {
    pub registration: Registration,
    pub phase: Phase,
    pub transfer: Transfer,
    pub has_control_socket: bool,
    /// A forced `DELETE` has given up the detach.
    pub is_abandoned: bool,
}

impl SlotStatus {
    pub fn is_starting(&self) -> bool {
        matches!(self.phase, Phase::Attaching | Phase::Resuming { .. })
    }

    /// True while it runs beside the attachment of another gateway, which its first write would end.
    pub fn is_incoming(&self) -> bool {
        matches!(&self.phase, Phase::Running(it) if it.get_resume_state().handover_source.is_some())
    }

    /// True while a restart resumes or ends the attach of a `PUT` that has had no answer.
    pub fn is_interrupted_start(&self) -> bool {
        matches!(self.phase, Phase::Resuming { .. }) && self.registration.report.is_none()
    }
}

pub(super) struct Slot {
    pub status: Watch<SlotStatus>,
    /// The parent of the attachment's log events, and of its tasks.
    pub span: tracing::Span,
    registry: Arc<Registry>,
    device_support: DeviceSupport,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AttachmentState {
    Attaching,
    Resuming,
    Running,
    Detaching,
    Failed,
}

/// The body of `GET /v1/attachments/NAME`.
#[derive(Serialize)]
pub struct AttachmentInfo {
    pub name: String,
    pub state: AttachmentState,
    pub request: AttachmentRequest,
    #[serde(flatten)]
    pub report: Option<ReadyReport>,
    pub statistics: Option<GatewayStatistics>,
    pub error: Option<ApiError>,
}

impl Slot {
    pub fn new(
        registration: Registration,
        phase: Phase,
        registry: Arc<Registry>,
        device_support: DeviceSupport,
    ) -> Self {
        Self {
            span: tracing::error_span!(parent: None, "attachment", name = %registration.name),
            status: Watch::new(SlotStatus {
                registration,
                phase,
                transfer: Transfer::None,
                has_control_socket: false,
                is_abandoned: false,
            }),
            registry,
            device_support,
        }
    }

    pub fn describe_attachment(&self) -> AttachmentInfo {
        let status = self.status.lock();
        let Registration { name, request, mut report, is_detaching, .. } =
            status.registration.clone();
        let (mut statistics, mut error) = (None, None);
        let mut state = match &status.phase {
            Phase::Attaching => AttachmentState::Attaching,
            Phase::Resuming { .. } => AttachmentState::Resuming,
            Phase::Running(gateway) => {
                statistics = Some(gateway.get_statistics());
                if let Some(report) = &mut report {
                    report.size_bytes = gateway.get_export_info().size_bytes;
                }
                AttachmentState::Running
            }
            Phase::Ended(Ok(())) => AttachmentState::Detaching,
            Phase::Ended(Err(cause)) => {
                error = Some(cause.clone());
                AttachmentState::Failed
            }
        };
        if is_detaching && error.is_none() {
            state = AttachmentState::Detaching;
        }
        AttachmentInfo { name, state, request, report, statistics, error }
    }

    /// An attachment that has failed before it was ready has had no writes.
    pub fn has_been_ready(&self) -> bool {
        self.status.lock().registration.report.is_some()
    }

    /// Has no effect on an attachment that is detaching or has ended.
    pub fn start_detach(&self) {
        self.status.update(|status| {
            if !status.registration.is_detaching && !matches!(status.phase, Phase::Ended(_)) {
                status.registration.is_detaching = true;
                self.save_registration(&status.registration);
            }
        });
    }

    /// Keeps a restart from resuming the attachment. After a resume that has failed before the stall
    /// timeout, its clients still wait, so the next restart repeats that resume.
    pub fn record_failure(&self, error: &HostError, stall_timeout: Duration) {
        use GatewayError::{AttachTimeout, Stalled};
        let is_timeout = matches!(error.get_root_cause(), HostError::Gateway(AttachTimeout { timeout, .. } | Stalled { timeout, .. }) if *timeout >= stall_timeout);
        let SlotStatus { registration, phase, .. } = &mut *self.status.lock();
        let has_waiting_clients = matches!(phase, Phase::Resuming { .. }) && !is_timeout;
        if registration.report.is_some() && !registration.has_ended_cleanly && !has_waiting_clients
        {
            registration.failure = Some(convert_error(error));
            self.save_registration(registration);
        }
    }

    pub async fn wait_until_ended(&self) -> Result<(), ApiError> {
        let get_result = |status: &mut SlotStatus| match &status.phase {
            Phase::Ended(result) => Some(result.clone()),
            _ => None,
        };
        self.status.wait_for(get_result).await
    }

    pub async fn wait_until_ready(&self) -> Result<ReadyReport, ApiError> {
        let get_result = |status: &mut SlotStatus| match &status.phase {
            Phase::Running(_) => status.registration.report.clone().map(Ok),
            Phase::Ended(Err(error)) => Some(Err(error.clone())),
            Phase::Ended(Ok(())) => Some(Err(ApiError::new(
                ErrorCode::FailedPrecondition,
                format!("{} was detached before it was ready", status.registration.name),
            ))),
            Phase::Attaching | Phase::Resuming { .. } => None,
        };
        self.status.wait_for(get_result).await
    }

    /// After a failure the earlier registration remains, from which a restart also resumes.
    fn save_registration(&self, registration: &Registration) {
        if let Err(error) = self.registry.save_registration(registration) {
            tracing::warn!(parent: &self.span, "{error}");
        }
    }
}

#[async_trait]
impl Supervisor for Slot {
    /// A resume completes before the detach, since only that saves the retained writes.
    async fn wait_for_stop_request(&self) {
        let is_requested = |status: &SlotStatus| {
            let is_resuming = matches!(status.phase, Phase::Resuming { .. });
            (status.registration.is_detaching && !is_resuming) || status.is_abandoned
        };
        self.status.wait_until(is_requested).await;
    }

    async fn wait_for_abort_request(&self) {
        self.status.wait_until(|status| status.is_abandoned).await;
    }

    fn is_detach_pending(&self) -> bool {
        self.status.lock().registration.is_detaching
    }

    fn report_control_socket(&self) {
        self.status.update(|status| status.has_control_socket = true);
    }

    /// A snapshot's attach excludes nobody, and releases the hold of an interrupted one.
    fn may_attach(&self) -> bool {
        let status = self.status.lock();
        matches!(status.phase, Phase::Attaching)
            || (status.is_interrupted_start() && status.registration.is_snapshot())
    }

    /// A restart that finds no report, or a clean end, assumes that no write can be lost. One that
    /// finds a failure takes the earlier report for the endpoint of the retained writes.
    fn report_ready(&self, report: ReadyReport) -> Result<()> {
        let registration = &mut self.status.lock().registration;
        let mut updated =
            Registration { report: Some(report), failure: None, ..registration.clone() };
        (updated.request.force, updated.has_ended_cleanly) = (false, false);
        if registration.report.is_none()
            || registration.has_ended_cleanly
            || registration.failure.is_some()
        {
            self.registry.save_registration(&updated)?;
        } else if updated != *registration {
            self.save_registration(&updated);
        }
        *registration = updated;
        Ok(())
    }

    fn report_clean_end(&self) {
        let registration = &mut self.status.lock().registration;
        registration.has_ended_cleanly = true;
        self.save_registration(registration);
    }

    fn report_serving(&self, gateway: &NbdGateway) {
        self.status.update(|status| status.phase = Phase::Running(gateway.clone()));
    }

    fn check_memory_protection(&self) -> Result<(), DeviceError> {
        self.device_support
            .missing_capability
            .map_or(Ok(()), |name| Err(DeviceError::MissingCapability(name)))
    }

    fn get_device_command_factory(&self) -> CommandFactory {
        self.device_support.create_command
    }

    async fn wait_for_transfer_request(&self) {
        self.status.wait_until(|status| matches!(status.transfer, Transfer::Requested)).await;
    }

    async fn wait_for_transfer_cancellation(&self) {
        self.status.wait_until(|status| matches!(status.transfer, Transfer::None)).await;
    }

    async fn check_installed_program(&self) -> Result<()> {
        Err(HostError::ReloadRefused(
            "its agent reloads all attachments at once: run `snapdisk reload` in the agent's PID \
             namespace"
                .into(),
        ))
    }

    /// Blocks the attachment's own thread until the agent has executed the program or has given up.
    fn replace_program(&self, inheritance: &Inheritance<BorrowedFd<'_>>) -> HostError {
        let (sender, receiver) = mpsc::channel();
        let duplicates = inheritance.map_descriptors(BorrowedFd::try_clone_to_owned);
        match duplicates.with_context(|| "cannot duplicate the attachment's sockets".into()) {
            Ok(duplicates) => self.status.update(|status| {
                if matches!(status.transfer, Transfer::Requested) {
                    status.transfer = Transfer::Stopped(Some(duplicates), sender);
                }
            }),
            Err(error) => {
                self.status.update(|status| status.transfer = Transfer::None);
                return error;
            }
        }
        receiver.recv().ok();
        HostError::ReloadCancelled
    }
}
