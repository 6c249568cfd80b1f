//! The handover of an attachment, as its incoming gateway and its source see it.
//!
//! An incoming gateway has no attachment. It reads through a link that is valid as long as the handover
//! is possible, and takes over for a write of an open client, or after the source's clean detach if it has
//! a client. It leaves nothing in the cluster before that, so its end or its crash does not affect the source.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::BoxFuture;
use snapdisk_block::Completion;
use snapdisk_format::manifest::{CleanEnds, Incarnation};
use snapdisk_protocol::gateway::{
    Call, Export, HandoverRequest, HandoverTrigger, OwnerClockSample, Refusal, Resolved, TakenOver,
};
use snapdisk_runtime::Instant;

use crate::cluster::{RETRY_BACKOFF, take_retry_delay};
use crate::context::Context;
use crate::error::GatewayError;
use crate::handover_gate::Arrival;

/// Once all writes are durable, only the next export name depends on how the attachment has ended.
const DRAINED_LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
/// A replaced owner can still ask for a sample, which must not displace that of its successor.
const MAX_CLOCK_SAMPLE_COUNT: usize = 8;

/// Returns `true` once this gateway has the attachment, and `false` if it has detached without one.
/// `follow_owner` serves reads until the link's attachment ends.
pub(crate) async fn wait_for_handover<C: Completion>(
    context: &Context<C>,
    owner: &mut Incarnation,
    follow_owner: for<'a> fn(&'a Context<C>, &'a mut Incarnation) -> BoxFuture<'a, GatewayError>,
) -> Result<bool, GatewayError> {
    let (device, gate) = (&context.device, context.device.get_handover_gate());
    let (mut is_write_required, mut has_withdrawn_call) = (false, false);
    let mut source_ended_at = None;
    loop {
        let may_follow_detach =
            context.is_handover_deferred.load(Ordering::Relaxed) && !is_write_required;
        let trigger = tokio::select! {
            biased;
            () = device.wait_until_drained() => {
                return Ok(has_withdrawn_call && find_completed_handover(context, owner).await);
            }
            Some(Arrival { time, uncertainty }) = gate.wait_for_first_arrival(None) => {
                HandoverTrigger::Write { arrived_at: time.0, uncertainty }
            }
            // A write from before the source's end must be compared with the source's last one.
            () = gate.wait_for_idle_clients(source_ended_at.unwrap_or_default()), if may_follow_detach => {
                HandoverTrigger::Detach
            }
            error = follow_owner(context, owner) => match error {
                GatewayError::AttachmentEnded => HandoverTrigger::Lookup,
                error => return Err(error),
            },
        };
        let follows_source_end = match trigger {
            HandoverTrigger::Write { arrived_at, .. } => {
                source_ended_at.is_some_and(|time| time <= Instant(arrived_at))
            }
            HandoverTrigger::Detach | HandoverTrigger::Lookup => {
                source_ended_at.get_or_insert(context.runtime.now());
                false
            }
        };
        let result = tokio::select! {
            biased;
            () = wait_for_withdrawal(context, trigger) => {
                context.runtime.mark_coverage("handover_withdrawn");
                has_withdrawn_call = true;
                continue;
            }
            result = take_over_attachment(context, owner, trigger, follows_source_end) => result,
        };
        match result {
            Ok(()) => return Ok(true),
            Err(Refusal::HandoverDeferred) => {
                context.runtime.mark_coverage("handover_deferred");
                context.is_handover_deferred.store(true, Ordering::Relaxed);
                is_write_required |= trigger == HandoverTrigger::Detach;
            }
            Err(refusal) => return Err(refusal.into()),
        }
    }
}

/// Returns once no client needs the call with `trigger`. A copy that has been sent can still apply.
async fn wait_for_withdrawal(context: &Context<impl Completion>, trigger: HandoverTrigger) {
    let gate = context.device.get_handover_gate();
    tokio::select! {
        biased;
        () = context.device.wait_until_drained() => {}
        () = async {
            match trigger {
                HandoverTrigger::Write { arrived_at, uncertainty } => {
                    let arrival = Arrival { time: Instant(arrived_at), uncertainty };
                    gate.wait_for_first_arrival(Some(arrival)).await;
                }
                HandoverTrigger::Detach => gate.wait_until_no_client().await,
                HandoverTrigger::Lookup => std::future::pending().await,
            }
        } => {}
    }
}

/// Reports whether a withdrawn call has given this gateway the attachment, which it must then end.
async fn find_completed_handover(
    context: &Context<impl Completion>,
    owner: &mut Incarnation,
) -> bool {
    let lookup = async {
        // A server of format version 4 ignores the trigger, and would displace a running source.
        let source = context.get_handover_source()?.attachment;
        let clean_ends = read_clean_ends(context).await?;
        let detach = clean_ends.last_detach.filter(|end| end.attachment == source);
        detach.or(clean_ends.find_handover(source))?;
        take_over_attachment(context, owner, HandoverTrigger::Lookup, false).await.ok()
    };
    context.runtime.timeout(DRAINED_LOOKUP_TIMEOUT, lookup).await == Ok(Some(()))
}

/// Returns `None` if the servers refuse the call, as after the volume's deletion. It sets no timeout.
async fn read_clean_ends(context: &Context<impl Completion>) -> Option<CleanEnds> {
    let Context { cluster, config, .. } = context;
    let call = Call::Resolve { target: config.target.clone() };
    let result = cluster.call_any_server::<Resolved>(&cluster.list_servers(None), &call).await;
    result.ok().map(|resolved| resolved.clean_ends)
}

/// Updates `owner` once this gateway has the attachment. It sets no timeout.
async fn take_over_attachment(
    context: &Context<impl Completion>,
    owner: &mut Incarnation,
    trigger: HandoverTrigger,
    follows_source_end: bool,
) -> Result<(), Refusal> {
    let config = &context.config;
    let (Export::Volume { volume, attachment }, Some(source)) =
        (context.export, context.get_handover_source())
    else {
        return Ok(());
    };
    let request = HandoverRequest {
        volume,
        source,
        attachment,
        holder: config.holder.clone(),
        endpoint: config.endpoint,
        trigger: Some(trigger),
        sent_at: Duration::ZERO,
        follows_source_end,
        clock_samples: Vec::new(),
    };
    let taken_over = send_handover_request(context, owner, request).await?;
    *owner = taken_over.owner;
    // The answer's delay and the margin for the drift of two clocks make this time too late, not too early.
    let get_start =
        |time: Duration| Instant(context.runtime.now().0.saturating_sub(time - time / 8));
    let last_source_write = taken_over.source_idle_time.map(get_start);
    context.device.get_handover_gate().set_last_source_write(last_source_write);
    context.set_handover_source(None);
    context.runtime.mark_coverage("gateway_took_over");
    tracing::info!("took the attachment over");
    Ok(())
}

/// Repeats `request` with each sample of its clock that an owner asks for.
async fn send_handover_request(
    context: &Context<impl Completion>,
    owner: &Incarnation,
    mut request: HandoverRequest,
) -> Result<TakenOver, Refusal> {
    let Context { runtime, cluster, .. } = context;
    let mut backoff = RETRY_BACKOFF;
    loop {
        let servers = cluster.list_servers_from(Some(&owner.address));
        let result = cluster.call_any_server(&servers, &Call::TakeOver(request.clone())).await;
        let Err(Refusal::ClockSampleRequired { log, owner_time }) = result else { return result };
        let samples = &mut request.clock_samples;
        let is_repeated = samples.iter().any(|it| it.log == log);
        samples.retain(|it| it.log != log);
        samples.insert(0, OwnerClockSample { log, owner_time, received_at: runtime.now().0 });
        samples.truncate(MAX_CLOCK_SAMPLE_COUNT);
        if is_repeated {
            runtime.mark_coverage("handover_call_delayed");
            runtime.sleep(take_retry_delay(&mut backoff, runtime)).await;
        }
    }
}

/// Returns the outcome of an attachment that a server has reported as ended. The manifest shows
/// whether a handover has ended it, or this gateway's detach, whose answer was lost. Until a server can
/// read it, the end is unknown, and requests stall.
pub(crate) async fn classify_attachment_end(
    context: &Context<impl Completion>,
) -> Result<(), GatewayError> {
    let Context { runtime, device, .. } = context;
    let mut error = GatewayError::AttachmentEnded;
    if let Export::Volume { attachment, .. } = context.export
        && !device.is_detach_confirmed()
    {
        let wait_for_drained_timeout = async {
            device.wait_until_drained().await;
            runtime.sleep(DRAINED_LOOKUP_TIMEOUT).await;
        };
        let clean_ends = tokio::select! {
            biased;
            clean_ends = read_clean_ends(context) => clean_ends,
            () = wait_for_drained_timeout => None,
        };
        if let Some(clean_ends) = clean_ends {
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
