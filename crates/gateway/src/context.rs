//! State shared by the supervisor and the links of one attachment.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use snapdisk_block::Completion;
use snapdisk_format::manifest::{HandoverSource, Incarnation};
use snapdisk_protocol::gateway::Export;
use snapdisk_runtime::Runtime;

use crate::cluster::Cluster;
use crate::config::GatewayConfig;
use crate::device::QueuedDevice;
use crate::error::GatewayError;
use crate::rejection::REJECTION_TIMEOUT;
use crate::snapshot_hold::HoldState;

pub(crate) struct Context<C> {
    pub runtime: Runtime,
    pub config: GatewayConfig,
    pub cluster: Cluster,
    pub export: Export,
    /// Another process has started the attachment.
    pub is_resumed: bool,
    /// The server of the latest link.
    pub last_owner: Mutex<Incarnation>,
    /// `None` for a volume.
    pub hold: Option<HoldState>,
    pub device: Arc<QueuedDevice<C>>,
    /// `Some` while this gateway is incoming.
    pub handover_source: Mutex<Option<HandoverSource>>,
    /// The source has detached, and the owner has deferred the handover.
    pub is_handover_deferred: AtomicBool,
}

impl<C: Completion> Context<C> {
    /// Reports whether this process continues the attachment of another, and has had no link yet.
    pub fn is_resuming(&self) -> bool {
        self.is_resumed && self.device.get_statistics().link_count == 0
    }

    pub fn set_handover_source(&self, source: Option<HandoverSource>) {
        *self.handover_source.lock() = source;
        self.device.set_incoming(source.is_some());
    }
}

impl<C> Context<C> {
    pub fn get_handover_source(&self) -> Option<HandoverSource> {
        *self.handover_source.lock()
    }

    pub fn get_current_export(&self) -> Export {
        select_current_export(self.export, self.get_handover_source())
    }

    pub fn create_stall_error(&self) -> GatewayError {
        let last_error = self.cluster.get_last_error();
        match self.cluster.is_permanently_rejected() {
            true => GatewayError::RejectionTimeout { timeout: REJECTION_TIMEOUT, last_error },
            false => GatewayError::Stalled { timeout: self.config.stall_timeout, last_error },
        }
    }
}

/// Returns the export that the cluster knows, which is the source's while a gateway is incoming.
pub(crate) fn select_current_export(export: Export, source: Option<HandoverSource>) -> Export {
    match (export, source) {
        (Export::Volume { volume, .. }, Some(HandoverSource { attachment, .. })) => {
            Export::Volume { volume, attachment }
        }
        _ => export,
    }
}
