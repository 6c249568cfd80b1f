//! The errors of a host's attachments.

use std::ffi::OsString;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use snapdisk_api::ApiError;
use snapdisk_attach::GatewayError;
use snapdisk_attach::kernel::{DeviceError, DevicePath};
use snapdisk_security::CredentialError;

pub(crate) type Result<T, E = HostError> = std::result::Result<T, E>;

/// Each message includes that of its cause.
#[derive(Debug, thiserror::Error)]
pub enum HostError {
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error(transparent)]
    Credential(#[from] CredentialError),
    #[error(transparent)]
    Device(#[from] DeviceError),
    #[error(transparent)]
    Gateway(#[from] GatewayError),
    #[error("{context}: {cause}")]
    Io { context: String, cause: io::Error },

    #[error(
        "cannot create {target} as a fork of {fork_of}: expected NAME --fork-of SOURCE@SNAPSHOT"
    )]
    InvalidForkSource { target: String, fork_of: String },

    // The selection of a saved state.
    #[error(
        "volume {0} already exists, and has an interrupted attachment from another command on this \
         host; resume that one without --fork-of"
    )]
    UnrelatedSavedState(String),
    #[error("--state-dir {} must belong to user {user_id}, and must not be writable by others", path.display())]
    UntrustedStateDirectory { path: PathBuf, user_id: u32 },
    #[error("another process has locked {}", .0.display())]
    StateLocked(PathBuf),
    #[error(
        "the gateway of {} neither answers nor exits within {timeout:?}; to discard its writes, run \
         `snapdisk detach {target} --force`, and attach without --force",
        path.display()
    )]
    UnresponsiveGateway { path: PathBuf, target: String, timeout: Duration },
    #[error(
        "a dead gateway of this snapshot in another sandbox has left {0}: pass --device with it to \
         resume it, or with a free one, or run `snapdisk host free`"
    )]
    DeviceOfOtherSandbox(DevicePath),
    #[error(
        "dead gateways of this volume or snapshot have left both {0} and {1}: pass --device with the \
         one to resume or with a free one, or run `snapdisk host free`"
    )]
    AmbiguousDevice(DevicePath, DevicePath),
    #[error("its servers are not those of this command, which may name a clone of its cluster")]
    AmbiguousCluster,

    // The start and the end of an attachment.
    #[error("--ephemeral needs a snapshot, such as {0}@nightly, not the volume {0}")]
    EphemeralVolume(String),
    #[error("cannot attach {target}: {cause}")]
    Attach { target: String, cause: Box<Self> },
    #[error(
        "cannot resume the gateway of {} (repeat its command, or discard its writes with `snapdisk \
         host free`): {cause}",
        path.display()
    )]
    Resume { path: PathBuf, cause: Box<Self> },
    #[error(
        "{0}. It is from an earlier boot of this host, or from the host that this one was cloned \
         from: wait for its expiry, or always attach with --host-id"
    )]
    AttachedByOtherBoot(Box<Self>),
    #[error("the cluster is unavailable: {0}")]
    ClusterUnavailable(Box<Self>),
    #[error("interrupted before the {0} was ready")]
    InterruptedStart(&'static str),
    #[error("interrupted before the detach completed: unflushed writes may be lost")]
    InterruptedDetach,
    #[error("the attachment failed: {0}")]
    AttachmentFailed(Box<Self>),

    // Reloads.
    #[error("with --ephemeral or --no-resume, an attachment ends with its process")]
    NotResumable,
    #[error("the cluster or its store did not answer within {0:?}")]
    ProbeTimeout(Duration),
    #[error("a client's request did not complete within {0:?}")]
    StalledRequest(Duration),
    #[error("no server accepts --credentials: {0}")]
    CredentialsRejected(GatewayError),
    #[error(
        "{program:?} cannot resume this gateway, whose state has version {state_version}: {output}"
    )]
    IncompatibleProgram { program: OsString, state_version: u32, output: String },
    #[error(
        "{0:?} is of an earlier release, which would not find this user's state directory: detach first"
    )]
    UnknownStateLocation(OsString),
    #[error("the attachment has ended during a reload")]
    EndedDuringReload,
    #[error("the gateway has exited: see its log, and repeat its command to resume it")]
    ExitedDuringReload,
    #[error("the device was disconnected during a reload")]
    DisconnectedDuringReload,
    #[error("no reply within {0:?}")]
    ReloadTimeout(Duration),
    /// The message comes from the gateway's process.
    #[error("{0}")]
    ReloadRefused(String),
    #[error("the agent has cancelled the reload")]
    ReloadCancelled,
    #[error("no gateway of {0} is running on this host")]
    NoRunningGateway(String),

    // The agent.
    #[error("another agent is running with --listen {}", .0.display())]
    AgentRunning(PathBuf),
    #[error("the attachment has ended while the agent was not running, or its saved state is lost")]
    EndedBeforeResume,
    #[error("the attachment has caused two panics of the agent, so it was not resumed")]
    RepeatedPanic,
    #[error(
        "the sockets of these attachments have stalled requests, and would lose their connections: {0}"
    )]
    StalledSockets(String),
    #[error(
        "a reload needs {required_count} file descriptors, but the agent's RLIMIT_NOFILE is {limit}: \
         raise it with `prlimit`"
    )]
    DescriptorLimit { required_count: u64, limit: u64 },

    // The inventory.
    #[error("this host has no attachment {0:?}; see `snapdisk host list`")]
    UnknownAttachment(String),
    #[error("the gateway of {0} is running: unmount, and send it SIGTERM")]
    GatewayRunning(String),
    #[error("its gateway is running again")]
    GatewayRestarted,
    /// An operation on several attachments has failed for the named ones.
    #[error("{}", format_failures(verb, failures))]
    Batch { verb: &'static str, failures: Vec<(String, Self)> },
}

impl HostError {
    /// Reports whether the same attach can succeed later, and has served no client.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::ClusterUnavailable(_) | Self::AttachedByOtherBoot(_))
    }

    pub(crate) fn get_root_cause(&self) -> &Self {
        match self {
            Self::Attach { cause, .. }
            | Self::Resume { cause, .. }
            | Self::AttachedByOtherBoot(cause)
            | Self::ClusterUnavailable(cause)
            | Self::AttachmentFailed(cause) => cause.get_root_cause(),
            _ => self,
        }
    }

    /// Marks an error of a gateway's start as retryable if an outage has caused it.
    pub(crate) fn classify_start_error(self) -> Self {
        let is_outage = match self.get_root_cause() {
            Self::Api(error) => error.is_retryable(),
            cause => matches!(cause, Self::Gateway(GatewayError::AttachTimeout { .. })),
        };
        if is_outage { Self::ClusterUnavailable(self.into()) } else { self }
    }

    /// Fails if `failures` is not empty.
    pub(crate) fn check_batch(verb: &'static str, failures: Vec<(String, Self)>) -> Result<()> {
        if failures.is_empty() { Ok(()) } else { Err(Self::Batch { verb, failures }) }
    }
}

fn format_failures(verb: &str, failures: &[(String, HostError)]) -> String {
    let lines = failures.iter().map(|(name, error)| format!("cannot {verb} {name}: {error}"));
    lines.collect::<Vec<_>>().join("\n")
}

pub(crate) trait IoContext<T> {
    /// `describe` names the operation and its path, which an `io::Error` lacks.
    fn with_context(self, describe: impl FnOnce() -> String) -> Result<T>;
}

impl<T, E: Into<io::Error>> IoContext<T> for Result<T, E> {
    fn with_context(self, describe: impl FnOnce() -> String) -> Result<T> {
        self.map_err(|cause| HostError::Io { context: describe(), cause: cause.into() })
    }
}
