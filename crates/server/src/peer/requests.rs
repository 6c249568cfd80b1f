//! The lists of all requests between servers.

use serde::{Deserialize, Serialize};
use snapdisk_engine::volume::Volume;
use snapdisk_protocol::encode_message;

use super::probes::{ConfirmOwnership, Ping};
use super::{ServerRequest, VolumeRequest};
use crate::Server;
use crate::cluster::{
    AcquireVolume, DetachVolume, Drain, GetStatus, MoveVolume, ReportClosedLog, VoteOnEviction,
    WarmVolume,
};
use crate::connection::ConfirmConnection;
use crate::gateway::AttachVolume;
use crate::maintenance::{RunJob, SummarizeVolumes};
use crate::operations::{CompactVolume, EditVolume};

/// Defines an enum with one variant per request type, which encodes that type's response.
macro_rules! define_requests {
    ($name:ident $parameters:tt => $arguments:tt { $($request:ident,)* }) => {
        #[derive(Serialize, Deserialize)]
        pub(crate) enum $name {
            $($request(Box<$request>),)*
        }

        $(impl From<$request> for $name {
            fn from(request: $request) -> Self {
                Self::$request(Box::new(request))
            }
        })*

        impl $name {
            define_requests!(@execute $parameters => $arguments { $($request,)* });
        }
    };
    (@execute ($($parameter:tt)*) => $arguments:tt { $($request:ident,)* }) => {
        pub(super) async fn execute(self, $($parameter)*) -> Vec<u8> {
            match self {
                $(Self::$request(request) => {
                    encode_message(&Box::pin((*request).execute $arguments).await)
                })*
            }
        }
    };
}

define_requests!(AnyServerRequest(server: &Server) => (server) {
    AcquireVolume,
    ConfirmConnection,
    Drain,
    GetStatus,
    Ping,
    ReportClosedLog,
    RunJob,
    SummarizeVolumes,
    VoteOnEviction,
    WarmVolume,
});

define_requests!(AnyVolumeRequest(server: &Server, volume: &Volume) => (server, volume) {
    AttachVolume,
    CompactVolume,
    ConfirmOwnership,
    DetachVolume,
    EditVolume,
    MoveVolume,
});
