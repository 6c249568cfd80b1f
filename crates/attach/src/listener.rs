//! Accepts the NBD clients of a socket, and negotiates the export with them.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use snapdisk_block::BlockDevice;
use snapdisk_gateway::{ClientKind, QueuedDevice};
use snapdisk_nbd::option::ReplyType;
use snapdisk_nbd::{
    ExportInfo, Features, HandshakeEvent, ReplyQueue, ServerHandshake, ServerTransmission,
    TransportError,
};
use snapdisk_runtime::{Connection, Listener, Runtime, UnreadBytesProbe};

use crate::abandoned_writes::{AbandonedWriteFilter, InheritedGuard, WriteGuard};
use crate::client_reply::ClientReply;
use crate::export_names::ExportNames;
use crate::transmission::{ConnectionEnd, serve_requests};

pub(crate) const MAX_CLIENT_COUNT: usize = 64;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A handshake counts towards [`MAX_CLIENT_COUNT`].
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(60);

/// The result of a client's handshake.
#[derive(Clone, Serialize, Deserialize)]
pub struct Negotiation {
    export_name: String,
    has_structured_replies: bool,
    has_block_status: bool,
    /// Set for a reload, except by earlier releases. It can be large, so it is passed separately.
    #[serde(skip)]
    pub guard: Option<InheritedGuard>,
}

#[derive(Clone)]
pub(crate) struct SocketServer {
    pub runtime: Runtime,
    pub device: Arc<QueuedDevice<ClientReply>>,
    pub names: Arc<ExportNames>,
    pub filter: Arc<AbandonedWriteFilter>,
}

impl SocketServer {
    pub async fn accept_clients(&self, listener: &dyn Listener) {
        let mut clients = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(_) = clients.next() => {}
                result = listener.accept(), if clients.len() < MAX_CLIENT_COUNT => match result {
                    Ok(connection) => {
                        let guard = Arc::new(self.create_guard(connection.count_unread_bytes.clone()));
                        let serve = self.clone().serve_client(connection, Arc::default(), guard, |_| {});
                        clients.push(self.runtime.spawn(serve));
                    }
                    Err(error) => self.handle_accept_error(error).await,
                },
            }
        }
    }

    /// For a connection that has just been accepted.
    pub fn create_guard(&self, count_unread_bytes: UnreadBytesProbe) -> WriteGuard {
        self.filter.create_guard(count_unread_bytes, self.device.get_last_write_number())
    }

    pub async fn handle_accept_error(&self, error: io::Error) {
        tracing::warn!(%error, "accepting a client failed");
        self.runtime.sleep(ACCEPT_RETRY_DELAY).await;
    }

    /// Sets `negotiation` after the handshake. If it is set already, there is no handshake.
    pub async fn serve_client(
        self,
        connection: Connection,
        negotiation: Arc<OnceLock<Negotiation>>,
        guard: Arc<WriteGuard>,
        on_transmission: impl FnOnce(&ReplyQueue),
    ) -> ConnectionEnd {
        let Self { runtime, device, names, .. } = &self;
        let connection = guard.monitor_connection(connection);
        let Some((transmission, export_name)) =
            self.start_transmission(connection, negotiation.get().cloned(), &guard).await
        else {
            return ConnectionEnd::Failure;
        };
        let Features { has_structured_replies, has_block_status } = transmission.features;
        let Negotiation { export_name, .. } = negotiation.get_or_init(|| Negotiation {
            export_name,
            has_structured_replies,
            has_block_status,
            guard: None,
        });
        on_transmission(&transmission.replies);
        let end = serve_requests(runtime, device, transmission, &guard, ClientKind::Socket).await;
        if end == ConnectionEnd::Disconnect {
            names.record_disconnect(export_name);
        }
        end
    }

    async fn start_transmission(
        &self,
        connection: Connection,
        inherited: Option<Negotiation>,
        guard: &WriteGuard,
    ) -> Option<(ServerTransmission, String)> {
        if let Some(Negotiation { export_name, has_structured_replies, has_block_status, .. }) =
            inherited
        {
            let features = Features { has_structured_replies, has_block_status };
            return Some((ServerTransmission::new(connection, features), export_name));
        }
        match self
            .runtime
            .timeout(HANDSHAKE_TIMEOUT, self.negotiate_export(connection, guard))
            .await
        {
            Ok(Ok(opened)) => return opened,
            Ok(Err(error)) => tracing::info!(%error, "a client's handshake failed"),
            Err(error) => tracing::info!(%error, "a client's handshake failed"),
        }
        None
    }

    fn get_export_info(&self) -> ExportInfo {
        ExportInfo::from(self.device.get_info()).with_multi_conn(!self.filter.is_single_writer)
    }

    /// Also returns the export name that the client has used.
    async fn negotiate_export(
        &self,
        connection: Connection,
        guard: &WriteGuard,
    ) -> Result<Option<(ServerTransmission, String)>, TransportError> {
        let names = &self.names;
        let mut handshake = ServerHandshake::start(connection).await?;
        while let Some(event) = handshake.read_event().await? {
            match event {
                HandshakeEvent::List => {
                    handshake.send_export_list(&[names.get_full_name()]).await?
                }
                HandshakeEvent::Info { export_name } if names.is_accepted(&export_name) => {
                    handshake.send_export_info(&self.get_export_info()).await?;
                }
                HandshakeEvent::Open { export_name } if names.is_accepted(&export_name) => {
                    names.record_open(&export_name);
                    guard.record_handshake();
                    let transmission = handshake.accept_export(&self.get_export_info()).await?;
                    return Ok(Some((transmission, export_name)));
                }
                HandshakeEvent::Info { export_name } | HandshakeEvent::Open { export_name } => {
                    let message = names.describe_rejection(&export_name);
                    tracing::warn!("refused a client: {message}");
                    handshake.reject(ReplyType::ERR_UNKNOWN, &message).await?;
                }
                HandshakeEvent::Other { .. } => {
                    handshake.reject(ReplyType::ERR_UNSUP, "unsupported option").await?;
                }
            }
        }
        Ok(None)
    }
}
