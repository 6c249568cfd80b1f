//! Temporary adapters for the modules that still reach the cluster through `Server`.
#![allow(unused)]

use std::sync::{Arc, OnceLock};

use snapdisk_api::ApiError;
pub(crate) use snapdisk_cluster::*;
use snapdisk_cluster::{ServerRequest as S, VolumeRequest as V};
use snapdisk_engine::{Engine, error::ObjectError, records::Versioned, volume::Volume};
use snapdisk_format::manifest::{Incarnation, Manifest, Schedule};
use snapdisk_format::{Epoch, LogId, VolumeId};
use snapdisk_protocol::{decode_message, encode_message};

use crate::Server;
use crate::connection::ConfirmConnection;
use crate::gateway::AttachVolume;

use crate::maintenance::{RunJob, SummarizeVolumes};
use crate::operations::{CompactVolume, EditVolume};

pub(crate) trait Bridged: Into<Self::New> + Send {
    type New: S;
}
impl<R: S> Bridged for R {
    type New = R;
}

pub(crate) trait ServerRequest: Bridged {
    type Response: serde::de::DeserializeOwned + Send;
    const WRONG_RECIPIENT_RESPONSE: Option<Self::Response> = None;
    fn execute(
        self,
        server: &Server,
    ) -> impl Future<Output = Result<Self::Response, ApiError>> + Send;
}

pub(crate) trait VolumeRequest {
    type Response;
    fn execute(
        self,
        server: &Server,
        volume: &Volume,
    ) -> impl Future<Output = Result<Self::Response, OwnerError>> + Send;
}

macro_rules! bridge {
    ($request:ident, $new:ident, $old:ident, $error:ty $(, $volume:ident)? $(; $constant:ident)?) => {
        impl $new for $request {
            const NAME: &str = stringify!($request);
            $(const $constant: Option<Self::Response> = <Self as $old>::$constant;)?
            type Handler = Server;
            type Response = <Self as $old>::Response;
            async fn execute(self, server: &Server $(, $volume: &Volume)?) -> Result<<Self as $old>::Response, $error> {
                $old::execute(self, server $(, $volume)?).await
            }
        }
    };
}

bridge!(RunJob, S, ServerRequest, ApiError; WRONG_RECIPIENT_RESPONSE);

bridge!(SummarizeVolumes, S, ServerRequest, ApiError; WRONG_RECIPIENT_RESPONSE);

bridge!(CompactVolume, V, VolumeRequest, OwnerError, volume);

bridge!(EditVolume, V, VolumeRequest, OwnerError, volume);

impl Server {
    pub(crate) fn get_phase(&self) -> Phase {
        self.cluster.node.get_phase()
    }
    pub(crate) fn is_draining(&self) -> bool {
        self.cluster.node.is_draining()
    }
    pub(crate) async fn get_engine(&self) -> Engine {
        self.cluster.node.get_engine().await
    }
    pub(crate) fn get_latest_engine(&self) -> Engine {
        self.cluster.node.get_latest_engine()
    }
    pub(crate) fn is_self(&self, m: &Incarnation) -> bool {
        self.cluster.node.is_self(m)
    }
    pub(crate) fn create_stopping_error(&self) -> ApiError {
        self.cluster.node.create_stopping_error()
    }
    pub(crate) fn get_members(&self) -> Arc<Vec<Incarnation>> {
        self.cluster.membership.get_members()
    }
    pub(crate) async fn refresh_members(&self) -> Result<Arc<Vec<Incarnation>>, ObjectError> {
        self.cluster.membership.refresh_members().await
    }
    pub(crate) fn check_recipient(&self, l: Option<LogId>) -> Result<(), IdentityError> {
        self.cluster.identity.check_recipient(l)
    }
    pub(crate) async fn check_cluster(&self, l: Option<LogId>) -> Result<(), IdentityError> {
        self.cluster.identity.check_cluster(l).await
    }
    pub(crate) async fn check_peer_cluster(&self, l: Option<LogId>) -> Result<(), IdentityError> {
        self.cluster.identity.check_peer_cluster(l).await
    }
    pub(crate) fn select_confirmed_members<'a>(
        &self,
        m: &'a [Incarnation],
    ) -> Vec<&'a Incarnation> {
        self.cluster.identity.select_confirmed_members(m)
    }
    pub(crate) async fn query_peer<R: S>(&self, m: &Incarnation, r: R) -> Option<R::Response> {
        self.cluster.peers.query_peer(m, r).await
    }
    pub(crate) async fn send_server_request<R: S>(
        &self,
        m: &Incarnation,
        r: R,
    ) -> Result<R::Response, ApiError> {
        self.cluster.peers.send_server_request(m, r).await
    }
    pub(crate) async fn call_peer<R: ServerRequest>(
        &self,
        m: &Incarnation,
        r: R,
    ) -> Result<R::Response, ApiError> {
        let response = self.cluster.failure_detector.call_peer::<R::New>(m, r.into()).await?;
        Ok(decode_message(&encode_message(&response)).expect("the types are equal"))
    }
    pub(crate) async fn wait_until_lost(&self, m: &Incarnation) -> OwnerLoss {
        self.cluster.failure_detector.wait_until_lost(m).await
    }
    pub(crate) async fn confirm_member(&self, m: &Incarnation) -> bool {
        self.cluster.failure_detector.confirm_member(m).await
    }
    pub(crate) async fn is_taking_volumes(&self, m: &Incarnation) -> bool {
        self.cluster.placer.is_taking_volumes(m).await
    }
    pub(crate) async fn wait_for_move(&self, i: VolumeId) -> bool {
        self.cluster.mover.wait_for_move(i).await
    }
    pub(crate) async fn locate_volume(
        &self,
        i: VolumeId,
        p: Placement,
    ) -> Result<VolumeLocation, ApiError> {
        self.cluster.router.locate_volume(i, p).await
    }
    pub(crate) async fn call_owner<R: V>(
        &self,
        i: VolumeId,
        r: R,
        o: IfOwnerless,
    ) -> Result<Routed<R::Response>, ApiError> {
        self.cluster.router.call_owner(i, r, o).await
    }
    pub(crate) async fn call_known_owner<R: V>(
        &self,
        i: VolumeId,
        m: Option<Versioned<Manifest>>,
        r: R,
        o: IfOwnerless,
    ) -> Result<Routed<R::Response>, ApiError> {
        self.cluster.router.call_known_owner(i, m, r, o).await
    }
    pub(crate) async fn route<T, F: Future<Output = Result<T, OwnerError>>>(
        &self,
        i: VolumeId,
        m: Option<Versioned<Manifest>>,
        o: IfOwnerless,
        a: impl Fn(VolumeLocation) -> F,
    ) -> Result<Routed<T>, ApiError> {
        self.cluster.router.route(i, m, o, a).await
    }
    pub(crate) async fn execute_at<R: V>(
        &self,
        l: &VolumeLocation,
        i: VolumeId,
        r: R,
    ) -> Result<R::Response, OwnerError> {
        self.cluster.router.execute_at(l, i, r).await
    }
    pub(crate) async fn get_owned_volume(&self, i: VolumeId) -> Result<Volume, OwnerError> {
        self.cluster.router.get_owned_volume(i).await
    }
    pub(crate) async fn replace_departed_owner(&self, m: &Manifest) -> bool {
        self.cluster.router.replace_departed_owner(m).await
    }
    pub(crate) fn get_cluster_schedule(&self) -> Schedule {
        self.cluster.settings.get_cluster_schedule()
    }
    pub(crate) fn is_cluster_retention_confirmed(&self) -> bool {
        self.cluster.settings.is_cluster_retention_confirmed()
    }
    pub(crate) async fn answer_peer(&self, request: crate::peer::PeerRequest) -> Vec<u8> {
        request.answer(&self.cluster).await
    }
}

pub(crate) type VolumeLister = Server;

pub(crate) fn format_export_uri(node: &Node, address: &str, export_name: &str) -> String {
    let (address, export_name) = (address.to_owned(), export_name.to_owned());
    snapdisk_nbd::NbdUri { address, export_name, requires_tls: node.authenticator.is_some() }
        .to_string()
}
