//! The handover of an attachment, as its incoming gateway and its source see it.
//!
//! An incoming gateway has no attachment. It reads through a link that is valid as long as the source's
//! attachment is, and takes over at its first write or after the source's clean detach. It leaves
//! nothing in the cluster before that, so its end or its crash does not affect the source.

use std::time::Duration;

use snapdisk_block::Completion;
use snapdisk_format::manifest::Incarnation;
use snapdisk_protocol::gateway::{Call, Export, HandoverRequest, Resolved};

use crate::context::Context;
use crate::error::GatewayError;

/// A gateway whose attachment has ended fails its requests after at most this delay.
const END_LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the volume's owner once this gateway has the attachment. It sets no timeout.
pub(crate) async fn take_over_attachment(
    context: &Context<impl Completion>,
    owner: &Incarnation,
) -> Result<Incarnation, GatewayError> {
    let Context { cluster, config, .. } = context;
    let (Export::Volume { volume, attachment }, Some(source)) =
        (context.export, context.get_handover_source())
    else {
        return Ok(owner.clone());
    };
    let (holder, endpoint) = (config.holder.clone(), config.endpoint);
    let call = Call::TakeOver(HandoverRequest { volume, source, attachment, holder, endpoint });
    let servers = cluster.list_servers_from(Some(&owner.address));
    let owner = cluster.call_any_server(&servers, &call).await?;
    context.set_handover_source(None);
    context.runtime.mark_coverage("gateway_took_over");
    tracing::info!(source = %source.attachment, "took the attachment over");
    Ok(owner)
}

/// Returns the outcome of an attachment that a server has reported as ended. The manifest shows
/// whether a handover has ended it, or this gateway's detach, whose answer was lost.
pub(crate) async fn classify_attachment_end(
    context: &Context<impl Completion>,
) -> Result<(), GatewayError> {
    let Context { runtime, cluster, config, device, .. } = context;
    let mut error = GatewayError::AttachmentEnded;
    if let Export::Volume { attachment, .. } = context.export
        && !device.is_detach_confirmed()
    {
        let (servers, call) =
            (cluster.list_servers(None), Call::Resolve { target: config.target.clone() });
        let lookup = cluster.call_any_server::<Resolved>(&servers, &call);
        if let Ok(Ok(Resolved { clean_ends, .. })) =
            runtime.timeout(END_LOOKUP_TIMEOUT, lookup).await
        {
            if let Some(end) = clean_ends.last_detach.filter(|end| end.attachment == attachment) {
                device.confirm_recorded_detach(end);
            }
            if let Some(end) = clean_ends.find_handover(attachment)
                && device.complete_handover(end)
            {
                error = GatewayError::HandedOver;
            }
        }
    }
    if device.is_drained() { Ok(()) } else { Err(error) }
}
