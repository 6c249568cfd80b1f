//! The owner's side of an incoming gateway's calls.

use serde::{Deserialize, Serialize};
use snapdisk_cluster::{Cluster, Node, OwnerError, VolumeRequest};
use snapdisk_protocol::gateway::{
    AttachRequest, Attached, HandoverRequest, HandoverTrigger, Refusal, TakenOver,
};
use snapdisk_runtime::{Instant, Runtime};
use snapdisk_volume::volume::{HandoverCondition, Reply, Volume, VolumeError};

/// The clocks of a gateway and an owner measure a write's age to within this fraction.
const CLOCK_DRIFT_DIVISOR: u32 = 1000;

/// Returns the answer to an incoming `request`, or `None` if the volume has no attachment of another
/// running gateway. It changes nothing, so a cancelled migration needs no cleanup.
pub(super) async fn find_handover_source(
    node: &Node,
    volume: &Volume,
    request: &AttachRequest,
) -> Result<Option<Attached>, VolumeError> {
    let manifest = volume.get_manifest();
    let source = manifest.attachment.as_ref().map(|current| current.position.attachment);
    let is_other_gateway = |id| id != request.attachment && !request.dead_attachments.contains(&id);
    if !request.is_incoming || !source.is_some_and(is_other_gateway) {
        return Ok(None);
    }
    let attached = Attached {
        owner: node.get_latest_engine().get_incarnation().clone(),
        gateway_token: manifest.gateway_token,
        name_salt: volume.compute_handover_name_salt(request.attachment),
        is_single_writer: manifest.settings.is_single_writer,
        sector_size: None,
        source,
    };
    volume.confirm_reply(Reply::ManifestLookup, Some(attached)).await
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "HandoverRequest", into = "HandoverRequest")]
pub(crate) struct HandOverAttachment {
    request: HandoverRequest,
    /// When this server received the gateway's call. The routing can wait for a whole outage.
    receipt: Option<(Runtime, Instant)>,
}

impl HandOverAttachment {
    pub(super) fn new(request: HandoverRequest, runtime: &Runtime) -> Self {
        Self { request, receipt: Some((runtime.clone(), runtime.now())) }
    }
}

impl From<HandoverRequest> for HandOverAttachment {
    fn from(request: HandoverRequest) -> Self {
        Self { request, receipt: None }
    }
}

/// Adds the time since the receipt to the age of the call's write.
impl From<HandOverAttachment> for HandoverRequest {
    fn from(HandOverAttachment { mut request, receipt }: HandOverAttachment) -> Self {
        if let Some((runtime, received_at)) = receipt {
            request.sent_at = request.sent_at.saturating_add(runtime.now() - received_at);
        }
        request
    }
}

impl VolumeRequest for HandOverAttachment {
    const NAME: &str = "HandOverAttachment";
    type Handler = Cluster;
    type Response = Result<TakenOver, Refusal>;

    async fn execute(
        self,
        cluster: &Cluster,
        volume: &Volume,
    ) -> Result<Self::Response, OwnerError> {
        let HandoverRequest {
            source,
            attachment,
            holder,
            endpoint,
            trigger,
            sent_at,
            follows_source_end,
            clock_samples,
            ..
        } = self.into();
        let Node { runtime, .. } = &*cluster.node;
        let log = cluster.node.get_latest_engine().get_incarnation().log;
        let request_sample = || Refusal::ClockSampleRequired { log, owner_time: runtime.now().0 };
        if trigger.is_some() {
            volume.record_handover_trigger(attachment);
        }
        let condition = match trigger {
            None => HandoverCondition::Always,
            Some(HandoverTrigger::Write { arrived_at, uncertainty }) => {
                let Some(sample) = clock_samples.iter().find(|it| it.log == log) else {
                    return Ok(Err(request_sample()));
                };
                let sample_age = sample.received_at.saturating_sub(arrived_at);
                let earliest_time = Instant(sample.owner_time.saturating_sub(sample_age));
                let age = sent_at.saturating_sub(arrived_at);
                let time = Instant(runtime.now().0.saturating_sub(age));
                // With `age`, a wait for the source's report would widen the tolerance.
                let uncertainty = uncertainty.saturating_add(sample_age / CLOCK_DRIFT_DIVISOR);
                HandoverCondition::SourceIdleSince {
                    time,
                    earliest_time,
                    uncertainty,
                    arrived_at,
                    follows_source_end,
                }
            }
            Some(HandoverTrigger::Detach) => HandoverCondition::SoleIncomingGateway,
            Some(HandoverTrigger::Lookup) => HandoverCondition::Never,
        };
        match volume.hand_over_attachment(source, attachment, holder, endpoint, condition).await {
            Ok(()) => Ok(Ok(TakenOver {
                owner: cluster.node.get_latest_engine().get_incarnation().clone(),
                source_idle_time: Some(volume.get_gateway_idle_time()),
            })),
            Err(VolumeError::AttachmentEnded) => Ok(Err(Refusal::AttachmentEnded)),
            Err(VolumeError::HandoverDeferred) => Ok(Err(Refusal::HandoverDeferred)),
            Err(VolumeError::SourceContinued) => Ok(Err(Refusal::SourceContinued)),
            Err(VolumeError::HandoverCallDelayed) => Ok(Err(request_sample())),
            Err(error) => Err(error.into()),
        }
    }
}
