//! The table of all requests between servers, which decodes them and assigns their handlers.

use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;
use snapdisk_cluster::{
    AcquireOfferedVolume, AcquireVolume, Cluster, ConfirmOwnership, DetachVolume, Drain, FenceLog,
    FindMoveTarget, FindOpenConnections, GetStatus, ImportHistory, JoinPeerSet, ListCachedPieces,
    MoveVolume, PeerHeartbeat, Ping, PrepareAcquisition, ProbeStore, ReadCachedPieces, ReadExtent,
    ReadLoggedWrites, RepairOwnedManifest, ReportClosedLog, RequestHandlers, VoteOnEviction,
    VoteOnExit, WarmVolume,
};
use snapdisk_format::{LogId, VolumeId};
use snapdisk_protocol::encode_message;
use snapdisk_runtime::PeerCloseProbe;

use crate::backups::{BackupService, CheckpointFlushedWrites, RunBackupTasks};
use crate::connection::{ConfirmConnection, ForwardedClients, ReadClock};
use crate::cumulative_usage::{GetIoTotals, MeasureVolumes, UsageReporter};
use crate::edit_router::{CompactVolume, EditRouter, EditVolume, IsSnapshotOpen};
use crate::gateway::{AttachVolume, HandOverAttachment, RecordSectorSize};
use crate::gateway_contact::GetGatewayContact;
use crate::listing::{SummarizeVolumes, VolumeLister};
use crate::loss_source::GetLastWriteLoss;
use crate::maintenance::{ChangeReporter, JobRunner, ReportChanges, RunJob};
use crate::member_credentials::GetCredentialName;
use crate::operations::{CreateAttachedFork, VolumeOperations};
use crate::quota_router::{QuotaCoordinator, RequestQuota};
use crate::usage::{SampleUsage, UsageSampler};

const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The components that execute this crate's requests.
pub(crate) struct Handlers {
    pub backups: BackupService,
    pub jobs: JobRunner,
    pub change_reporter: ChangeReporter,
    pub usage: UsageSampler,
    pub usage_reporter: UsageReporter,
    pub quota_coordinator: QuotaCoordinator,
    pub lister: VolumeLister,
    pub edit_router: EditRouter,
    pub volumes: Arc<VolumeOperations>,
    pub cluster: Cluster,
    pub forwarded_clients: ForwardedClients,
}

/// Defines an enum with one variant per request type. `=> field` names the request's handler in
/// [`Handlers`]; the cluster registers the handlers of its own requests.
macro_rules! define_requests {
    (
        server { $($server_request:ident $(=> $server_handler:ident)?,)* }
        volume { $($volume_request:ident $(=> $volume_handler:ident)?,)* }
    ) => {
        #[derive(Deserialize)]
        pub(crate) enum AnyServerRequest {
            $($server_request(Box<$server_request>),)*
        }

        #[derive(Deserialize)]
        pub(crate) enum AnyVolumeRequest {
            $($volume_request(Box<$volume_request>),)*
        }

        impl Handlers {
            pub fn register_handlers(&self, registry: &RequestHandlers) {
                use snapdisk_cluster::{ServerRequest, VolumeRequest};
                $($(registry.register_handler::<<$server_request as ServerRequest>::Handler>(
                    &self.$server_handler,
                );)?)*
                $($(registry.register_handler::<<$volume_request as VolumeRequest>::Handler>(
                    &self.$volume_handler,
                );)?)*
            }
        }

        impl PeerRequest {
            /// Returns the encoded response.
            async fn answer(self, cluster: &Cluster) -> Vec<u8> {
                match self {
                    $(Self::Server(AnyServerRequest::$server_request(request)) => {
                        encode_message(&Box::pin(cluster.answer_server_request(*request)).await)
                    })*
                    $(Self::Volume(log, id, AnyVolumeRequest::$volume_request(request)) => {
                        let response = Box::pin(cluster.answer_volume_request(log, id, *request));
                        encode_message(&response.await)
                    })*
                }
            }
        }

        #[test]
        fn sent_request_names_equal_decoded_names() {
            use snapdisk_cluster::{ServerRequest, VolumeRequest};
            $(assert_eq!(<$server_request as ServerRequest>::NAME, stringify!($server_request));)*
            $(assert_eq!(<$volume_request as VolumeRequest>::NAME, stringify!($volume_request));)*
        }
    };
}

define_requests! {
    server {
        AcquireOfferedVolume,
        AcquireVolume,
        ConfirmConnection => forwarded_clients,
        CreateAttachedFork => volumes,
        Drain,
        FenceLog,
        FindMoveTarget,
        FindOpenConnections,
        GetCredentialName => forwarded_clients,
        GetIoTotals => usage_reporter,
        GetGatewayContact => cluster,
        GetStatus,
        ImportHistory,
        IsSnapshotOpen => edit_router,
        JoinPeerSet,
        ListCachedPieces,
        MeasureVolumes => usage_reporter,
        PeerHeartbeat,
        Ping,
        PrepareAcquisition,
        ProbeStore,
        ReadCachedPieces,
        ReadClock,
        RepairOwnedManifest,
        ReportChanges => change_reporter,
        ReadExtent,
        ReadLoggedWrites,
        ReportClosedLog,
        RequestQuota => quota_coordinator,
        RunBackupTasks => backups,
        RunJob => jobs,
        SampleUsage => usage,
        SummarizeVolumes => lister,
        VoteOnEviction,
        VoteOnExit,
        WarmVolume,
    }
    volume {
        AttachVolume => cluster,
        CheckpointFlushedWrites => backups,
        ConfirmOwnership,
        DetachVolume,
        HandOverAttachment => cluster,
        MoveVolume,
        RecordSectorSize => cluster,
        CompactVolume => edit_router,
        EditVolume => edit_router,
        GetLastWriteLoss => edit_router,
    }
}

#[derive(Deserialize)]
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

    /// Returns the encoded response. A share of a long call instead ends with its caller's
    /// connection, so that the cancellation of that call reaches every server.
    pub async fn answer_unless_cancelled(
        self,
        cluster: &Cluster,
        is_peer_closed: PeerCloseProbe,
    ) -> Option<Vec<u8>> {
        use AnyServerRequest::{RunBackupTasks, RunJob};
        if !matches!(self, Self::Server(RunBackupTasks(_) | RunJob(_))) {
            return Some(self.answer(cluster).await);
        }
        let wait_until_closed = async {
            while !is_peer_closed() {
                cluster.node.runtime.sleep(CLOSE_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_until_closed => None,
            response = Box::pin(self.answer(cluster)) => Some(response),
        }
    }
}
