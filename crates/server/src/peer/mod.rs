//! Typed calls between servers.

mod probes;
mod requests;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_engine::volume::Volume;
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::Owner;
use snapdisk_protocol::encode_message;

use crate::Server;
use crate::error::OwnerError;
pub(crate) use probes::{ConfirmOwnership, OwnerLoss};
use requests::{AnyServerRequest, AnyVolumeRequest};

/// A request that any server executes. Its type must be listed in `requests`.
pub(crate) trait ServerRequest: Into<AnyServerRequest> + Send {
    type Response: Serialize + DeserializeOwned + Send;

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
    Volume(VolumeId, AnyVolumeRequest),
}

impl Server {
    /// Makes one attempt, which fails as `Unavailable` if `member` dies or becomes unreachable.
    pub(crate) async fn call_peer<R: ServerRequest>(
        &self,
        member: &Owner,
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
        member: &Owner,
        request: R,
    ) -> Option<R::Response> {
        let call = self.send_server_request(member, request);
        self.runtime.timeout(self.config.cluster.peer_timeout, call).await.ok()?.ok()
    }

    /// Makes one attempt, with no timeout.
    pub(crate) async fn send_server_request<R: ServerRequest>(
        &self,
        member: &Owner,
        request: R,
    ) -> Result<R::Response, ApiError> {
        if self.is_self(member) {
            return request.execute(self).await;
        }
        let request = PeerRequest::Server(request.into());
        self.peers.call(&member.address, &request).await.map_err(|error| {
            ApiError::new(ErrorCode::Unavailable, format!("server {}: {error}", member.name))
        })?
    }

    /// Makes one attempt, with no timeout.
    pub(crate) async fn send_volume_request<R: VolumeRequest>(
        &self,
        owner: &Owner,
        id: VolumeId,
        request: R,
    ) -> Result<R::Response, OwnerError> {
        self.peers.call(&owner.address, &PeerRequest::Volume(id, request.into())).await?
    }

    /// Returns the encoded response.
    pub(crate) async fn answer_peer(&self, request: PeerRequest) -> Vec<u8> {
        match request {
            PeerRequest::Server(request) => request.execute(self).await,
            PeerRequest::Volume(id, request) => match self.get_owned_volume(id).await {
                Ok(volume) => request.execute(self, &volume).await,
                Err(error) => encode_message(&Err::<(), _>(error)),
            },
        }
    }
}
