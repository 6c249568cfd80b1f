//! The settings of one attachment.

use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use async_trait::async_trait;
use snapdisk_block::MemoryPool;
use snapdisk_format::export::EndpointId;
use snapdisk_format::snapshot_hold::SnapshotHold;
use snapdisk_format::{AttachmentId, VolumeId};
use snapdisk_protocol::gateway::LastAttachment;

use crate::GatewayError;

/// A source of servers' addresses that does not depend on the servers that a gateway knows.
#[async_trait]
pub trait ServerDiscovery: Debug + Send + Sync {
    /// Returns NBD addresses, or `None` after a failure.
    async fn discover_servers(&self) -> Option<Vec<String>>;
}

/// A host's list of the snapshot holds of its gateways, which outlives their processes.
pub trait HoldRegistry: Debug + Send + Sync {
    /// Records `hold`, which counts as dead once this value is dropped or its process has ended.
    fn add_hold(&self, hold: SnapshotHold);
    fn list_dead_holds(&self, volume: VolumeId) -> Vec<SnapshotHold>;
    fn remove_hold(&self, hold: SnapshotHold);
}

/// A host's record of the last attachment of each volume, which outlives that attachment.
pub trait AttachmentHistory: Debug + Send + Sync {
    fn find_last_attachment(&self, volume: VolumeId) -> Option<LastAttachment>;
    /// Records that a resumed gateway has completed the detach of `attachment`.
    fn record_resumed_detach(&self, volume: VolumeId, attachment: AttachmentId);
}

#[derive(Clone, Debug)]
pub struct GatewayConfig {
    /// `NAME`, or `NAME@SNAPSHOT` for a read-only snapshot.
    pub target: String,
    /// `NAME@SNAPSHOT`, from which a new attachment creates `target` as a fork.
    pub fork_of: Option<String>,
    /// The NBD addresses of some servers. The gateway learns the others from them.
    pub servers: Vec<String>,
    /// Used while no known server answers.
    pub discovery: Option<Arc<dyn ServerDiscovery>>,
    /// Describes this host and process to whoever is refused because of this attachment.
    pub holder: String,
    /// An export name passes only from one attachment to the next with the same endpoint.
    pub endpoint: EndpointId,
    /// The identifier for all attempts of the attach, instead of a random one.
    pub attachment: Option<AttachmentId>,
    /// The gateway sets it before it requests an attachment. A start that fails later may leave one.
    pub is_attachment_requested: Arc<AtomicBool>,
    /// Ends an existing attachment instead of failing.
    pub is_forced: bool,
    /// Starts beside an existing attachment, and takes it over at the first write or at its detach.
    pub is_incoming: bool,
    /// Attachments of this host whose gateways are dead. They are replaced without `is_forced`.
    pub dead_attachments: Vec<AttachmentId>,
    /// Without it, only an operator releases the hold of a snapshot's gateway that has died.
    pub hold_registry: Option<Arc<dyn HoldRegistry>>,
    /// Without it, an export name can pass to this attachment from one of a clone of this host.
    pub history: Option<Arc<dyn AttachmentHistory>>,
    /// Limits the writes that are not yet durable. A single larger request is still accepted.
    pub write_buffer_bytes: u32,
    /// A limit on the writes and read replies of all gateways of this process.
    pub memory_pool: Option<Arc<MemoryPool>>,
    /// The gateway fails when a request has been incomplete for this long, and no earlier one has
    /// made progress meanwhile.
    pub stall_timeout: Duration,
    /// Limits the initial attach.
    pub attach_timeout: Duration,
    /// After this long without a message, the gateway asks other servers for the volume's owner.
    /// It keeps the connection meanwhile, so a false positive causes no stall.
    pub heartbeat_timeout: Duration,
    /// Limits one request to one server, which may have to wait for a lease to expire.
    pub call_timeout: Duration,
    /// While requests arrive at shorter intervals than this, the gateway polls instead of sleeping.
    /// It stops while other threads need its CPU. See `journal/gateway-throughput.md`.
    pub busy_poll_duration: Duration,
    /// A write to the socket that replaces another connection's data does not wait for a proxy's close.
    /// That saves 100 ms in the commit p99 of a lightly used volume with several connections. It is off
    /// because a stalled proxy can then replace saved data. Turn it on if all clients connect directly.
    /// See `journal/waits-of-several-connections.md`.
    pub skip_overwrite_waits: bool,
}

impl GatewayConfig {
    /// Outlasts a long outage of the store, since an I/O error forces a filesystem's users to restart.
    pub const DEFAULT_STALL_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
    pub const DEFAULT_BUSY_POLL_DURATION: Duration = Duration::from_millis(1);

    pub fn new(target: impl Into<String>, servers: Vec<String>, holder: impl Into<String>) -> Self {
        let holder = holder.into();
        Self {
            target: target.into(),
            fork_of: None,
            servers,
            discovery: None,
            endpoint: EndpointId::new(&holder),
            holder,
            attachment: None,
            is_attachment_requested: Arc::default(),
            is_forced: false,
            is_incoming: false,
            dead_attachments: Vec::new(),
            hold_registry: None,
            history: None,
            write_buffer_bytes: 192 << 20,
            memory_pool: None,
            stall_timeout: Self::DEFAULT_STALL_TIMEOUT,
            attach_timeout: Duration::from_secs(30),
            heartbeat_timeout: Duration::from_millis(500),
            call_timeout: Duration::from_secs(10),
            skip_overwrite_waits: false,
            busy_poll_duration: Self::DEFAULT_BUSY_POLL_DURATION,
        }
    }

    pub(crate) fn validate(&self) -> Result<(), GatewayError> {
        let problem = if self.servers.is_empty() {
            "servers is empty: give the NBD address of at least one server"
        } else if self.is_incoming && self.is_forced {
            "an incoming attachment cannot be forced"
        } else if self.write_buffer_bytes < 4096 {
            "the write buffer must be at least 4 KiB"
        } else if self.stall_timeout < Duration::from_secs(1) {
            "the stall timeout must be at least 1 s"
        } else {
            return Ok(());
        };
        Err(GatewayError::InvalidConfig(problem))
    }
}
