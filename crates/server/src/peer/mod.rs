//! Typed calls between servers.

mod probes;
mod requests;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_engine::volume::Volume;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{LogId, VolumeId};
use snapdisk_protocol::{CallError, encode_message};

use crate::Server;
use crate::error::OwnerError;
pub(crate) use probes::{ConfirmOwnership, OwnerLoss};
use requests::{AnyServerRequest, AnyVolumeRequest};

/// A request that any server executes. Its type must be listed in `requests`.
pub(crate) trait ServerRequest: Into<AnyServerRequest> + Send {
    type Response: Serialize + DeserializeOwned + Send;

    /// The result if another process has the recipient's address. `None` makes that an error.
    const WRONG_RECIPIENT_RESPONSE: Option<Self::Response> = None;

    fn execute(
        self,
        server: &Server,
    ) -> impl Future<Output = Result<Self::Response, ApiError>> + Send;
}

/// An idempotent request that a volume's owner executes. Its type must be listed in `requests`.
pub(crate) trait VolumeRequest: Into<AnyVolumeRequest> + Clone + Send + Sync {
    type Response: Serialize + DeserializeOwned + Send;

    fn execute(
        self,
        server: &Server,
        volume: &Volume,
    ) -> impl Future<Output = Result<Self::Response, OwnerError>> + Send;
}

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    Server(AnyServerRequest),
    /// The log names the incarnation that the caller takes for the owner.
    Volume(LogId, VolumeId, AnyVolumeRequest),
}

impl PeerRequest {
    /// A ping changes nothing, so it is answered without a check of the caller's cluster. That
    /// check can need the store, and a ping must not.
    pub fn is_ping(&self) -> bool {
        matches!(self, Self::Server(AnyServerRequest::Ping(_)))
    }
}

impl Server {
    /// Makes one attempt, which fails as `Unavailable` if `member` dies or becomes unreachable.
    pub(crate) async fn call_peer<R: ServerRequest>(
        &self,
        member: &Incarnation,
        request: R,
    ) -> Result<R::Response, ApiError> {
        tokio::select! {
            biased;
            result = self.send_server_request(member, request) => result,
            loss = self.wait_until_lost(member) => {
                Err(ApiError::new(ErrorCode::Unavailable, loss.to_string()))
            }
        }
    }

    /// Like [`Server::call_peer`], for a request that needs no store request and so returns at once.
    pub(crate) async fn query_peer<R: ServerRequest>(
        &self,
        member: &Incarnation,
        request: R,
    ) -> Option<R::Response> {
        let call = self.send_server_request(member, request);
        self.runtime.timeout(self.config.cluster.peer_timeout, call).await.ok()?.ok()
    }

    /// Makes one attempt, with no timeout.
    pub(crate) async fn send_server_request<R: ServerRequest>(
        &self,
        member: &Incarnation,
        request: R,
    ) -> Result<R::Response, ApiError> {
        if self.is_self(member) {
            return request.execute(self).await;
        }
        let result = self.call_member(member, PeerRequest::Server(request.into())).await;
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
        self.call_member(owner, PeerRequest::Volume(owner.log, id, request.into())).await?
    }

    async fn call_member<Response: DeserializeOwned>(
        &self,
        member: &Incarnation,
        request: PeerRequest,
    ) -> Result<Response, CallError> {
        let caller = self.get_latest_engine().get_incarnation().log;
        let response = self.peers.call(caller, member, &request).await?;
        if !request.is_ping() {
            self.record_confirmed_member(member);
        }
        Ok(response)
    }

    /// A caller abandons its attempt once `log` is closed. If a later incarnation at the same address
    /// executed it, a request could take effect after the caller's next attempt was refused.
    async fn get_addressed_volume(&self, log: LogId, id: VolumeId) -> Result<Volume, OwnerError> {
        let volume = self.get_owned_volume(id).await?;
        if volume.get_manifest().owner.as_ref().is_none_or(|owner| owner.log != log) {
            self.runtime.mark_coverage("request_to_former_owner_refused");
            return Err(OwnerError::Retry(format!("incarnation {log} does not own volume {id}")));
        }
        Ok(volume)
    }

    /// Returns the encoded response.
    pub(crate) async fn answer_peer(&self, request: PeerRequest) -> Vec<u8> {
        match request {
            PeerRequest::Server(request) => request.execute(self).await,
            PeerRequest::Volume(log, id, request) => match self.get_addressed_volume(log, id).await
            {
                Ok(volume) => request.execute(self, &volume).await,
                Err(error) => encode_message(&Err::<(), _>(error)),
            },
        }
    }
}
