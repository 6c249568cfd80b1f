//! Keeps a link to the volume's current owner, and decides when the attachment has ended.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_format::manifest::Incarnation;
use snapdisk_protocol::gateway::{Call, Export, Refusal};
use snapdisk_runtime::Instant;

use crate::GatewayError;
use crate::cluster::Backoff;
use crate::gateway::Shared;
use crate::link::{self, LinkError, Liveness};
use crate::queue::RequestQueue;

/// The resolution of the stall timeout.
const TICK_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) async fn run(shared: Arc<Shared>, owner: Incarnation) {
    let outcome = tokio::select! {
        biased;
        error = follow_owner(&shared, owner) => match error {
            GatewayError::AttachmentEnded if shared.queue.lock().is_drained() => Ok(()),
            error => Err(error),
        },
        error = wait_for_stall(&shared) => Err(error),
        () = wait_for_snapshot_detach(&shared) => Ok(()),
    };
    shared.end_attachment(outcome);
}

/// No server keeps state for a snapshot, so its detach needs none.
async fn wait_for_snapshot_detach(shared: &Shared) {
    match shared.export {
        Export::Snapshot { .. } => shared.queue.wait_until(RequestQueue::is_drained).await,
        Export::Volume { .. } => std::future::pending().await,
    }
}

pub(crate) async fn wait_for_stall(shared: &Shared) -> GatewayError {
    let timeout = shared.config.stall_timeout;
    let tick_limit = timeout.div_duration_f64(TICK_INTERVAL).ceil() as u64;
    while shared.queue.lock().advance_tick() <= tick_limit {
        shared.runtime.sleep(TICK_INTERVAL).await;
    }
    GatewayError::Stalled { timeout, last_error: shared.cluster.get_last_error() }
}

async fn follow_owner(shared: &Shared, mut owner: Incarnation) -> GatewayError {
    let Shared { runtime, cluster, config, export, .. } = shared;
    let mut backoff = Backoff::default();
    // Since when the cluster has confirmed an owner that this gateway cannot open a link to.
    let mut unreachable_since = None;
    loop {
        let liveness = Liveness::new(runtime.clone());
        let result = tokio::select! {
            biased;
            error = link::run(shared, &owner, &liveness) => Err(error),
            result = replace_silent_owner(shared, &owner, &liveness) => result.map_err(LinkError::Ended),
        };
        let located = match result {
            Ok(located) => Some(located),
            Err(LinkError::Fatal(error)) => return error,
            Err(LinkError::Ended(refusal @ (Refusal::AttachmentEnded | Refusal::Rejected(_)))) => {
                return refusal.into();
            }
            Err(error) => {
                tracing::info!(server = owner.name, %error, "lost the link to the server");
                cluster.record_error(&owner.address, &error);
                None
            }
        };
        if !liveness.get_lifetime().is_zero() {
            unreachable_since = None;
        }
        let was_stable = liveness.get_lifetime() >= config.silence_timeout;
        if was_stable {
            backoff = Backoff::default();
        }
        let has_failed_early = !was_stable && located.is_none();
        let mut servers = cluster.list_servers(Some(&owner.address));
        let is_overdue = |since: &mut Instant| runtime.now() - *since >= config.call_timeout;
        let result = match (located, unreachable_since.take_if(is_overdue)) {
            (Some(located), None) => Ok(located),
            (_, Some(_)) => {
                runtime.mark_coverage("gateway_relocated_volume");
                servers.push(owner.address.clone());
                let call = Call::Relocate { export: *export, unreachable: owner.log };
                cluster.call_any_server(&servers, &call).await
            }
            (None, None) => {
                // A dead server refuses at once, and a live one knows where it moved the volume.
                servers.insert(0, owner.address.clone());
                cluster.call_any_server(&servers, &Call::Locate(*export)).await
            }
        };
        match result {
            Ok(next) if next == owner => {
                unreachable_since.get_or_insert(runtime.now());
                if has_failed_early {
                    runtime.sleep(backoff.take_delay(runtime)).await;
                }
            }
            Ok(next) => (owner, unreachable_since, backoff) = (next, None, Backoff::default()),
            Err(refusal) => return refusal.into(),
        }
    }
}

/// Returns the server to connect to instead of a silent `owner`.
///
/// A server is silent if it is paused, unreachable or without a lease. The link stays open during
/// the search, so a store outage, in which no server can answer, causes no reconnection.
async fn replace_silent_owner(
    shared: &Shared,
    owner: &Incarnation,
    liveness: &Liveness,
) -> Result<Incarnation, Refusal> {
    let Shared { runtime, cluster, config, .. } = shared;
    loop {
        liveness.wait_for_silence(config.silence_timeout).await;
        runtime.mark_coverage("gateway_owner_silent");
        cluster.record_error(&owner.address, &"silent, or without a lease");
        let mut servers = cluster.list_servers(Some(&owner.address));
        servers.push(owner.address.clone());
        let search = async {
            loop {
                let located: Incarnation =
                    cluster.call_any_server(&servers, &Call::Locate(shared.export)).await?;
                // If the owner stays the same for this long, the connection itself is broken.
                if located != *owner || liveness.get_silence() > config.call_timeout {
                    tracing::info!(server = owner.name, "replacing the link to a silent server");
                    return Ok(located);
                }
                runtime.sleep(liveness.get_silence() / 8).await;
            }
        };
        tokio::select! {
            biased;
            () = liveness.wait_for_message() => {}
            result = search => return result,
        }
    }
}
