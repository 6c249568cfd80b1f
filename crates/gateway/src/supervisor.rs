//! Keeps a link to the volume's current owner, and decides when the attachment has ended.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use snapdisk_block::Completion;
use snapdisk_format::manifest::Incarnation;
use snapdisk_protocol::gateway::{Call, Refusal};
use snapdisk_runtime::Instant;

use crate::cluster::{RETRY_BACKOFF, take_retry_delay};
use crate::context::Context;
use crate::error::GatewayError;
use crate::handover::{classify_attachment_end, wait_for_handover};
use crate::link::{self, LinkError};
use crate::liveness::Liveness;

/// After this silence of an owner that other servers confirm, the gateway probes its path to it.
const PATH_PROBE_DELAY: Duration = Duration::from_secs(2);
/// Allows for one retransmission of a SYN.
const PATH_PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A snapshot's detach must also complete while the cluster is unreachable.
const HOLD_RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) async fn supervise_links(
    context: Arc<Context<impl Completion + Send + 'static>>,
    owner: Incarnation,
) {
    let outcome = tokio::select! {
        biased;
        outcome = serve_attachment(&context, owner) => outcome,
        () = context.device.wait_for_stall(|| context.cluster.is_permanently_rejected()) => {
            Err(context.create_stall_error())
        }
        () = wait_for_snapshot_detach(&context) => Ok(()),
    };
    if let Some(hold) = &context.hold {
        context.device.fail_requests();
        let release = async {
            match outcome {
                Err(GatewayError::AttachmentEnded) => {
                    hold.discard_refused_hold(&context.cluster, &context.config).await
                }
                _ => hold.release_all_holds(&context.cluster, &context.config).await,
            }
        };
        if context.runtime.timeout(HOLD_RELEASE_TIMEOUT, release).await.is_err() {
            tracing::warn!(
                "no server released the hold of {} within {HOLD_RELEASE_TIMEOUT:?}; `snapdisk \
                 snapshot release` or this host's next attach of that snapshot does",
                context.config.target
            );
        }
    }
    context.device.end_attachment(outcome);
}

async fn serve_attachment(
    context: &Context<impl Completion + Send + 'static>,
    mut owner: Incarnation,
) -> Result<(), GatewayError> {
    context.cluster.set_last_owner(&owner);
    if context.get_handover_source().is_some() {
        match wait_for_handover(context, &mut owner, |context, owner| {
            Box::pin(follow_owner(context, owner))
        })
        .await
        {
            Ok(true) => {}
            Ok(false) => return Ok(()),
            // The saved state precedes the handover, and the attachment may only have expired.
            Err(GatewayError::AttachmentEnded) if context.is_resuming() => {
                context.set_handover_source(None);
            }
            Err(GatewayError::AttachmentEnded) => return classify_attachment_end(context).await,
            Err(error) => return Err(error),
        }
    }
    match follow_owner(context, &mut owner).await {
        GatewayError::AttachmentEnded => classify_attachment_end(context).await,
        error => Err(error),
    }
}

/// A snapshot has no owner, so its detach needs no link.
async fn wait_for_snapshot_detach(context: &Context<impl Completion>) {
    let Some(hold) = &context.hold else { return std::future::pending().await };
    tokio::select! {
        biased;
        () = context.device.wait_until_drained() => {}
        never = hold.replace_holds(&context.cluster, &context.config) => match never {},
    }
}

async fn follow_owner(
    context: &Context<impl Completion + Send + 'static>,
    owner: &mut Incarnation,
) -> GatewayError {
    let Context { runtime, cluster, config, .. } = context;
    let export = context.get_current_export();
    let mut backoff = RETRY_BACKOFF;
    // Since when the cluster has confirmed an owner that this gateway cannot open a link to.
    let mut unreachable_since = None;
    loop {
        cluster.set_last_owner(owner);
        let liveness = Liveness::new(runtime.clone());
        let unapplied_number = context.device.get_first_unapplied_number();
        let query_id = context.device.get_first_query_id();
        let result = tokio::select! {
            biased;
            error = link::run_link(context, owner, &liveness) => Err(error),
            result = replace_unresponsive_owner(context, owner, &liveness) => result.map_err(LinkError::Ended),
        };
        // A path that drops only large packets delivers heartbeats until the server closes the link.
        let is_write_blocked = matches!(result, Err(LinkError::Io(_)))
            && liveness.get_lifetime() >= config.call_timeout / 2
            && (unapplied_number.is_some()
                && unapplied_number == context.device.get_first_unapplied_number()
                || query_id.is_some() && query_id == context.device.get_first_query_id());
        let located = match result {
            Ok(located) => Some(located),
            Err(LinkError::Fatal(error)) => return error,
            Err(error @ LinkError::WriteFailed(_)) => {
                tracing::error!(server = owner.name, "{error}");
                unreachable_since = None;
                continue;
            }
            Err(LinkError::Ended(Refusal::AttachmentEnded)) => {
                return GatewayError::AttachmentEnded;
            }
            Err(error) => {
                tracing::info!(server = owner.name, %error, "lost the link to the server");
                cluster.record_error(&owner.address, &error);
                // A server that acquires the volume again counts as a new owner. If the attachment
                // has ended, it could release the idle volume during each long delay.
                if matches!(error, LinkError::Ended(Refusal::NotOwner)) {
                    backoff.reset_delay();
                }
                None
            }
        };
        if !liveness.get_lifetime().is_zero() {
            unreachable_since = None;
        }
        let was_stable = liveness.get_lifetime() >= config.heartbeat_timeout;
        if was_stable {
            backoff.reset_delay();
        }
        let has_failed_early = !was_stable && located.is_none();
        let mut servers = cluster.list_servers(Some(&owner.address));
        let is_overdue = |since: &mut Instant| runtime.now() - *since >= config.call_timeout;
        let is_unreachable = unreachable_since.take_if(is_overdue).is_some() || is_write_blocked;
        let result = match (located, is_unreachable) {
            (Some(located), false) => Ok(located),
            (_, true) => relocate_volume(context, owner).await,
            (None, false) => {
                // A dead server refuses at once, and a live one knows where it moved the volume.
                servers.insert(0, owner.address.clone());
                cluster.locate_owner(&servers, export, owner).await
            }
        };
        match result {
            Ok(next) if next == *owner => {
                unreachable_since.get_or_insert(runtime.now());
                if has_failed_early {
                    runtime.sleep(take_retry_delay(&mut backoff, runtime)).await;
                }
            }
            Ok(next) => (*owner, unreachable_since, backoff) = (next, None, RETRY_BACKOFF),
            Err(refusal) => return refusal.into(),
        }
    }
}

/// Asks a reachable server to take the volume from `owner`, by a planned move.
async fn relocate_volume(
    context: &Context<impl Completion>,
    owner: &Incarnation,
) -> Result<Incarnation, Refusal> {
    context.runtime.mark_coverage("gateway_relocated_volume");
    let mut servers = context.cluster.list_servers(Some(&owner.address));
    servers.push(owner.address.clone());
    let call = Call::Relocate { export: context.get_current_export(), unreachable: owner.log };
    context.cluster.call_any_server(&servers, &call).await
}

/// Returns the server to connect to instead of an unresponsive `owner`.
///
/// A server is unresponsive if it is paused, unreachable or without a lease. The link stays open
/// during the search, so a store outage, in which no server can answer, causes no reconnection.
async fn replace_unresponsive_owner(
    context: &Context<impl Completion>,
    owner: &Incarnation,
    liveness: &Liveness,
) -> Result<Incarnation, Refusal> {
    let Context { runtime, cluster, config, .. } = context;
    if let Some(hold) = &context.hold {
        // `Open` reads the store, and every server offers itself for a snapshot. A search would
        // cancel each `Open` that takes longer than `heartbeat_timeout`.
        let timeout = config.call_timeout * if hold.is_confirmed() { 1 } else { 2 };
        runtime.timeout(timeout, liveness.wait_for_message()).await.ok();
    }
    loop {
        liveness.wait_until_idle(config.heartbeat_timeout).await;
        runtime.mark_coverage("gateway_owner_silent");
        cluster.record_error(&owner.address, &"unresponsive, or without a lease");
        let mut servers = cluster.list_servers(Some(&owner.address));
        servers.push(owner.address.clone());
        let is_path_silent = AtomicBool::new(false);
        // It runs beside the search, so that it does not delay the discovery of a takeover.
        let probe_path = async {
            liveness.wait_until_idle(PATH_PROBE_DELAY).await;
            let is_silent =
                cluster.is_server_silent(&owner.address, context.export, PATH_PROBE_TIMEOUT).await;
            is_path_silent.store(is_silent, Ordering::Relaxed);
            std::future::pending().await
        };
        let search = async {
            loop {
                let located = cluster.locate_owner(&servers, context.export, owner).await?;
                // If the owner stays the same for this long, the connection itself is broken.
                if located != *owner || liveness.get_idle_duration() > config.call_timeout {
                    tracing::info!(
                        server = owner.name,
                        "replacing the link to an unresponsive server"
                    );
                    return Ok(located);
                }
                if is_path_silent.load(Ordering::Relaxed) {
                    return relocate_volume(context, owner).await;
                }
                runtime.sleep(liveness.get_idle_duration() / 8).await;
            }
        };
        tokio::select! {
            biased;
            () = liveness.wait_for_message() => {}
            result = search => return result,
            () = probe_path => {}
        }
    }
}
