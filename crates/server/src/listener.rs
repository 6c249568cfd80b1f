//! Accepts every incoming connection, and determines its kind from its handshake.

use std::sync::Arc;

use snapdisk_api::Access;
use snapdisk_cluster::{IdentityError, Node};
use snapdisk_nbd::option::{OptionCode, ReplyType};
use snapdisk_nbd::{HandshakeEvent, ServerHandshake};
use snapdisk_protocol::{
    AuthenticatedClient, IncompatibleCall, Introduction, PEER_IDLE_TIMEOUT, Service,
    WRONG_RECIPIENT_REPLY, accept_client, encode_message,
};
use snapdisk_runtime::{Connection, Listener};

use crate::connection::{
    ClientService, ConnectionContext, ConnectionError, LinkRequest, SocketMonitor, serve_forwarder,
};
use crate::connection_slots::{ConnectionSlot, ConnectionSlots};
use crate::gateway::GatewayService;
use crate::listing::VolumeLister;
use crate::operations::VolumeOperations;
use crate::peer::PeerRequest;

/// Sockets beyond the connection limit, so that peers and handshakes work when clients reach it.
const SPARE_SOCKET_COUNT: usize = 1024;

pub(crate) struct ConnectionAcceptor {
    context: Arc<ConnectionContext>,
    node: Arc<Node>,
    clients: ClientService,
    gateways: GatewayService,
}

impl ConnectionAcceptor {
    pub fn new(
        context: Arc<ConnectionContext>,
        lister: VolumeLister,
        volumes: Arc<VolumeOperations>,
    ) -> Arc<Self> {
        let node = context.cluster.node.clone();
        let admission = context.handshake_admission.clone();
        let clients = ClientService::new(context.clone(), admission.clone(), lister);
        let gateways = GatewayService::new(context.clone(), admission, volumes);
        Arc::new(Self { context, node, clients, gateways })
    }

    pub async fn accept_connections(self: Arc<Self>, listener: Arc<dyn Listener>) {
        let socket_count = self.context.config.max_connection_count + SPARE_SOCKET_COUNT;
        let mut slots = ConnectionSlots::new(socket_count);
        loop {
            let connection = match listener.accept().await {
                Ok(connection) => connection,
                Err(error) => {
                    // Usually the file descriptor limit, so an immediate retry would fail too.
                    tracing::warn!(%error, "cannot accept a connection");
                    self.node.runtime.sleep(self.context.config.heartbeat_interval).await;
                    continue;
                }
            };
            let Some(slot) = slots.acquire_slot().await else {
                self.node.runtime.record_event(&crate::events::CONNECTION_REFUSED);
                continue;
            };
            let acceptor = self.clone();
            self.node.runtime.spawn_detached(async move {
                let peer = connection.peer_address.clone();
                // The connection is a task of its own, so that its wake-ups do not poll the phase.
                let task = acceptor
                    .node
                    .runtime
                    .spawn(acceptor.clone().serve_connection(connection, slot.clone()));
                tokio::select! {
                    biased;
                    () = acceptor.node.wait_until_stopped() => {}
                    () = slot.wait_for_eviction() => {
                        acceptor.node.runtime.record_event(&crate::events::CONNECTION_REFUSED);
                    }
                    result = task => match result {
                        Ok(()) => {}
                        Err(error @ ConnectionError::Transport(_)) => {
                            tracing::debug!(peer, %error, "a connection failed");
                        }
                        Err(error) => tracing::info!(peer, %error, "closed a connection"),
                    },
                }
            });
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        connection: Connection,
        slot: Arc<ConnectionSlot>,
    ) -> Result<(), ConnectionError> {
        let (connection, monitor) = self.context.install_monitor(connection);
        let timeout = self.context.config.handshake_timeout;
        let accept = accept_client(connection, self.node.authenticator.as_deref());
        let Some((handshake, client)) = self.node.runtime.timeout(timeout, accept).await?? else {
            return Ok(());
        };
        slot.mark_authenticated();
        let Some(authenticator) = &self.node.authenticator else {
            return self.serve_options(handshake, client, monitor).await;
        };
        let grant = client.grant.clone();
        // A separate task, so that its wake-ups do not poll the revoked names.
        let task = self.node.runtime.spawn(self.clone().serve_options(handshake, client, monitor));
        tokio::select! {
            biased;
            () = authenticator.wait_until_revoked(&grant) => Err(ConnectionError::Revoked(grant.name.clone())),
            result = task => result,
        }
    }

    async fn serve_options(
        self: Arc<Self>,
        mut handshake: ServerHandshake,
        AuthenticatedClient { grant, mut expiry_unix_seconds }: AuthenticatedClient,
        monitor: SocketMonitor,
    ) -> Result<(), ConnectionError> {
        let identity = &self.context.cluster.identity;
        let mut timeout = self.context.config.handshake_timeout;
        // A caller of a release without introductions names no cluster.
        let mut cluster_log = None;
        loop {
            let event = match self.node.runtime.timeout(timeout, handshake.read_event()).await {
                Ok(event) => event?,
                Err(_) => None,
            };
            let now_unix_seconds = self.node.runtime.get_unix_time().as_secs();
            match event {
                None => return Ok(()),
                // Options can keep a connection in its handshake for any time.
                Some(_) if expiry_unix_seconds.is_some_and(|expiry| now_unix_seconds > expiry) => {
                    let error = ConnectionError::Expired(grant.name);
                    handshake.reject(ReplyType::ERR_POLICY, &error.to_string()).await?;
                    return Err(error);
                }
                Some(HandshakeEvent::List) => {
                    self.clients.list_exports(&mut handshake, &grant).await?
                }
                Some(HandshakeEvent::Info { export_name }) => {
                    self.clients.describe_export(&mut handshake, &grant, &export_name).await?;
                }
                Some(HandshakeEvent::Open { export_name }) => {
                    if let Some(export) = self
                        .clients
                        .open_export(&mut handshake, &grant, &export_name, &monitor)
                        .await?
                    {
                        return self.clients.serve_client(handshake, export).await;
                    }
                }
                Some(HandshakeEvent::Other { code: OptionCode::STARTTLS, .. }) => {
                    self.reject_starttls(&mut handshake).await?;
                }
                Some(HandshakeEvent::Other { code, data }) => match Service::from_option_code(code)
                {
                    // A peer has already applied its own client's grant to what it forwards.
                    Some(Service::Peer | Service::Forward | Service::Replica)
                        if let Err(error) = grant.authorize_cluster(Access::Peer) =>
                    {
                        handshake.reject(ReplyType::ERR_POLICY, &error.message).await?;
                    }
                    Some(service @ Service::Introduction) => {
                        match service.decode_request(code, &data) {
                            Ok(Introduction { recipient, cluster_log: named_log }) => {
                                if let Err(error) = identity.check_recipient(recipient) {
                                    return self.reject_caller(handshake, error).await;
                                }
                                cluster_log = named_log;
                                let response = encode_message(
                                    &self.node.get_latest_engine().get_incarnation().log,
                                );
                                handshake.send_reply(ReplyType::ACK, &response).await?;
                            }
                            Err(error) => self.reject_call(&mut handshake, error).await?,
                        }
                    }
                    Some(service @ Service::Peer) => match service.decode_request(code, &data) {
                        Ok(request) => {
                            if !PeerRequest::is_ping(&request)
                                && let Err(error) = identity.check_peer_cluster(cluster_log).await
                            {
                                return self.reject_caller(handshake, error).await;
                            }
                            let is_peer_closed = handshake.get_connection().is_peer_closed.clone();
                            let cluster = &self.context.cluster;
                            let Some(response) =
                                request.answer_unless_cancelled(cluster, is_peer_closed).await
                            else {
                                return Ok(());
                            };
                            handshake.send_reply(ReplyType::ACK, &response).await?;
                            // From its first call on, it is an established connection.
                            (timeout, expiry_unix_seconds) = (PEER_IDLE_TIMEOUT, None);
                        }
                        Err(error) => self.reject_call(&mut handshake, error).await?,
                    },
                    Some(service @ Service::Forward) => match service.decode_request(code, &data) {
                        Ok(request) => {
                            let LinkRequest { forwarder, .. } = &request;
                            if let Err(error) = identity.check_cluster(Some(forwarder.log)).await {
                                return self.reject_caller(handshake, error).await;
                            }
                            return serve_forwarder(&self.context, handshake, request, monitor)
                                .await;
                        }
                        Err(error) => self.reject_call(&mut handshake, error).await?,
                    },
                    Some(service @ Service::Replica) => match service.decode_request(code, &data) {
                        Ok(call) => {
                            if let Err(error) = identity.check_peer_cluster(cluster_log).await {
                                return self.reject_caller(handshake, error).await;
                            }
                            self.node.replicas.serve_call(handshake, call).await;
                            return Ok(());
                        }
                        Err(error) => self.reject_call(&mut handshake, error).await?,
                    },
                    Some(service @ Service::Gateway) => match service.decode_request(code, &data) {
                        Ok(call) => {
                            if let Err(error) = identity.check_cluster(cluster_log).await {
                                return self.reject_caller(handshake, error).await;
                            }
                            return self
                                .gateways
                                .serve_gateway(handshake, &grant, call, monitor)
                                .await;
                        }
                        Err(error) => self.reject_call(&mut handshake, error).await?,
                    },
                    None => reject_option(&mut handshake, code).await?,
                },
            }
        }
    }

    async fn reject_caller(
        &self,
        mut handshake: ServerHandshake,
        error: IdentityError,
    ) -> Result<(), ConnectionError> {
        let message = format!("server {} {error}", self.node.name);
        let reply_type = match error {
            // It follows every restart, until the previous incarnation has left the cluster.
            IdentityError::WrongRecipient(_) => WRONG_RECIPIENT_REPLY,
            _ => {
                let peer = &handshake.get_connection().peer_address;
                tracing::warn!(peer, "refused a call: {message}");
                ReplyType::ERR_POLICY
            }
        };
        Ok(handshake.reject(reply_type, &message).await?)
    }

    async fn reject_call(
        &self,
        handshake: &mut ServerHandshake,
        error: IncompatibleCall,
    ) -> Result<(), ConnectionError> {
        let (name, release) = (&self.node.name, env!("CARGO_PKG_VERSION"));
        let message = format!("server {name} runs snapdisk {release}, and {error}");
        self.node.runtime.record_event(&crate::events::INCOMPATIBLE_CALL_REFUSED);
        tracing::warn!(peer = handshake.get_connection().peer_address, "{message}");
        Ok(handshake.reject(ReplyType::ERR_UNSUP, &message).await?)
    }

    async fn reject_starttls(
        &self,
        handshake: &mut ServerHandshake,
    ) -> Result<(), ConnectionError> {
        let (error, message) = match self.node.authenticator {
            Some(_) => (ReplyType::ERR_INVALID, "TLS has already started"),
            None => (ReplyType::ERR_POLICY, "the server runs without credentials, so without TLS"),
        };
        Ok(handshake.reject(error, message).await?)
    }
}

async fn reject_option(
    handshake: &mut ServerHandshake,
    code: OptionCode,
) -> Result<(), ConnectionError> {
    Ok(handshake.reject(ReplyType::ERR_UNSUP, &format!("unknown option {}", code.0)).await?)
}
