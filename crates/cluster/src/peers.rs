//! Typed calls between servers.

use std::sync::{Arc, Weak};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Serialize, Serializer};
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{LogId, VolumeId};
use snapdisk_protocol::{
    CallError, PEER_IDLE_TIMEOUT, PeerClient, Service, call_service, dial_member,
};
use tokio::io::AsyncReadExt;

use crate::error::OwnerError;
use crate::membership::identity::Identity;
use crate::node::Node;
use crate::probes::Ping;
use crate::request::{RequestHandlers, ServerRequest, VolumeRequest};

/// The encoding of a call. The recipient decodes the request as a variant of an enum of all requests.
#[derive(Serialize)]
enum PeerCall<R> {
    Server(NamedRequest<R>),
    /// The log names the incarnation that the caller takes for the owner.
    Volume(LogId, VolumeId, NamedRequest<R>),
}

struct NamedRequest<R>(&'static str, R);

impl<R: Serialize> Serialize for NamedRequest<R> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // MessagePack identifies a variant by its name, and ignores its index.
        serializer.serialize_newtype_variant("Request", 0, self.0, &self.1)
    }
}

/// Sends requests to members, including this server.
pub struct Peers {
    node: Arc<Node>,
    identity: Arc<Identity>,
    client: PeerClient,
    handlers: Weak<RequestHandlers>,
}

impl Peers {
    pub(crate) fn new(
        node: &Arc<Node>,
        identity: &Arc<Identity>,
        handlers: &Arc<RequestHandlers>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            identity: identity.clone(),
            client: PeerClient::new(node.runtime.clone(), node.network.clone()),
            handlers: Arc::downgrade(handlers),
        })
    }

    pub(crate) fn get_handler<H: Clone + 'static>(&self) -> Result<H, ApiError> {
        Ok(self.handlers.upgrade().ok_or_else(|| self.node.create_stopping_error())?.get_handler())
    }

    pub(crate) async fn is_reachable(&self, member: &Incarnation) -> bool {
        self.query_peer(member, Ping).await == Some(member.log)
    }

    /// An overloaded member may answer no ping within `peer_timeout`.
    pub(crate) async fn is_answering_late(&self, member: &Incarnation) -> bool {
        let (ping, timeout) =
            (self.send_server_request(member, Ping), self.node.config.unreachable_timeout);
        matches!(self.node.runtime.timeout(timeout, ping).await, Ok(Ok(log)) if log == member.log)
    }

    /// Returns once `member` has answered no ping for `duration`.
    pub(crate) async fn wait_until_unreachable(&self, member: &Incarnation, duration: Duration) {
        let interval = self.node.config.monitor_interval;
        let ping_until_answered = || async {
            while !self.is_reachable(member).await {
                self.node.runtime.sleep(interval).await;
            }
        };
        while self.node.runtime.timeout(duration, ping_until_answered()).await.is_ok() {
            self.node.runtime.sleep(interval).await;
        }
    }

    /// Uses a new connection, since an idle one may not show the exit of its process yet.
    pub(crate) async fn is_process_absent(&self, member: &Incarnation) -> bool {
        let dial = dial_member(&*self.node.network, self.get_own_log(), member);
        let result = self.node.runtime.timeout(self.node.config.peer_timeout, dial).await;
        matches!(result, Ok(Err(error)) if error.is_process_absent())
    }

    /// Connects to `member`, calls `on_connect`, and returns when the idle connection ends.
    pub(crate) async fn wait_for_disconnect(
        &self,
        member: &Incarnation,
        on_connect: impl FnOnce(),
    ) -> Result<(), CallError> {
        let Node { runtime, network, config, .. } = &*self.node;
        let connect = async {
            let mut handshake = dial_member(&**network, self.get_own_log(), member).await?;
            // After a call, the member applies the idle timeout of a peer.
            let ping = PeerCall::Server(NamedRequest(Ping::NAME, Ping));
            let _: Result<LogId, ApiError> =
                call_service(&mut handshake, Service::Peer, &ping).await?;
            Ok::<_, CallError>(handshake.into_connection())
        };
        let mut connection = runtime.timeout(config.peer_timeout, connect).await??;
        on_connect();
        drop(runtime.timeout(PEER_IDLE_TIMEOUT, connection.reader.read_u8()).await);
        Ok(())
    }

    fn get_own_log(&self) -> LogId {
        self.node.get_latest_engine().get_incarnation().log
    }

    /// Makes one attempt with `peer_timeout`, for a request that needs no store request.
    pub async fn query_peer<R: ServerRequest>(
        &self,
        member: &Incarnation,
        request: R,
    ) -> Option<R::Response> {
        let call = self.send_server_request(member, request);
        self.node.runtime.timeout(self.node.config.peer_timeout, call).await.ok()?.ok()
    }

    /// Makes one attempt, with no timeout.
    pub async fn send_server_request<R: ServerRequest>(
        &self,
        member: &Incarnation,
        request: R,
    ) -> Result<R::Response, ApiError> {
        if self.node.is_self(member) {
            return request.execute(&self.get_handler()?).await;
        }
        let result =
            self.call_member(member, PeerCall::Server(NamedRequest(R::NAME, request))).await;
        result.unwrap_or_else(|error| {
            let message = format!("server {}: {error}", member.name);
            R::WRONG_RECIPIENT_RESPONSE
                .filter(|_| matches!(error, CallError::WrongRecipient(_)))
                .ok_or(ApiError::new(ErrorCode::Unavailable, message))
        })
    }

    /// Makes one attempt, with no timeout.
    pub(crate) async fn send_volume_request<R: VolumeRequest>(
        &self,
        owner: &Incarnation,
        id: VolumeId,
        request: R,
    ) -> Result<R::Response, OwnerError> {
        self.call_member(owner, PeerCall::Volume(owner.log, id, NamedRequest(R::NAME, request)))
            .await?
    }

    async fn call_member<Response: DeserializeOwned>(
        &self,
        member: &Incarnation,
        request: PeerCall<impl Serialize>,
    ) -> Result<Response, CallError> {
        if self.identity.is_copied_log(member.log) {
            return Err(CallError::WrongRecipient(
                "it belongs to the original of this bucket".to_owned(),
            ));
        }
        self.node.runtime.mark_coverage("peer_called");
        let response = self.client.call(self.get_own_log(), member, &request).await?;
        if !matches!(request, PeerCall::Server(NamedRequest(Ping::NAME, _))) {
            self.identity.record_confirmed_member(member);
        }
        Ok(response)
    }
}

#[cfg(test)]
mod tests {
    use snapdisk_protocol::encode_message;

    use super::*;
    use crate::probes::ConfirmOwnership;

    /// The types from which the release of format version 1 derives its encoding.
    #[derive(Serialize)]
    enum ReleasedCall {
        Server(ReleasedRequest),
        Volume(LogId, VolumeId, ReleasedRequest),
    }

    #[derive(Serialize)]
    enum ReleasedRequest {
        ConfirmOwnership(Box<ConfirmOwnership>),
        Ping(Box<Ping>),
    }

    #[test]
    fn calls_have_the_released_encoding() {
        assert_eq!(
            encode_message(&PeerCall::Server(NamedRequest(Ping::NAME, Ping))),
            encode_message(&ReleasedCall::Server(ReleasedRequest::Ping(Box::new(Ping))))
        );
        let (log, id) = (LogId(7), VolumeId(9));
        let request = NamedRequest(ConfirmOwnership::NAME, ConfirmOwnership);
        let released_request = ReleasedRequest::ConfirmOwnership(Box::new(ConfirmOwnership));
        assert_eq!(
            encode_message(&PeerCall::Volume(log, id, request)),
            encode_message(&ReleasedCall::Volume(log, id, released_request))
        );
    }
}
