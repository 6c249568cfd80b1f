//! Serves the request queue of an ephemeral attachment, as a link and its server do for others.
//!
//! Writes go to an [`Overlay`]. Queries go to the gateway of the snapshot, and their results are
//! patched with the overlay's content at the time of the query.

use std::convert::Infallible;
use std::sync::Arc;

use snapdisk_nbd::{Response, build_extents};
use snapdisk_protocol::gateway::{Command, Progress, Query, QueryKind, WriteKind};

use crate::frontend::ClientReply;
use crate::gateway::Shared;
use crate::overlay::{Overlay, OverlayError};
use crate::queue::{Completion, RequestQueue};
use crate::supervisor::wait_for_stall;
use crate::{Gateway, GatewayError};

pub(crate) async fn run(shared: Arc<Shared>, snapshot: Gateway, overlay: Overlay) {
    let detach = async {
        shared.queue.wait_until(RequestQueue::is_drained).await;
        snapshot.detach().await
    };
    let outcome = tokio::select! {
        biased;
        error = snapshot.wait_until_failed() => Err(error),
        Err(error) = execute_commands(&shared, &snapshot, overlay) => Err(error),
        error = wait_for_stall(&shared) => Err(error),
        result = detach => result,
    };
    shared.end_attachment(outcome);
}

async fn execute_commands(
    shared: &Shared,
    snapshot: &Gateway,
    mut overlay: Overlay,
) -> Result<Infallible, GatewayError> {
    let size_bytes = snapshot.get_export_info().size_bytes;
    loop {
        let (command, payload) = shared.queue.wait_for(RequestQueue::take_command).await;
        match command {
            Command::Write { number, offset, kind } => {
                match kind {
                    WriteKind::Data => overlay.write_data(offset, payload).await?,
                    WriteKind::Zeros { length } => {
                        overlay.write_zeros(offset..offset + u64::from(length))?
                    }
                }
                // No write outlives the process, so a flush has nothing more to wait for.
                let progress = Progress { applied: number, durable: number, size_bytes };
                shared.queue.update(|queue| queue.apply_progress(&progress))?;
            }
            Command::Query { id, query } => {
                let range = query.offset..query.offset + u64::from(query.length);
                let is_modified = overlay.is_modified(&range);
                let patch = match query.kind {
                    QueryKind::Read if is_modified => Some(overlay.read_patch(&range).await?),
                    _ => None,
                };
                let pending = shared.queue.update(|queue| queue.take_query(id));
                let (_, reply) = pending.expect("only this task removes queries");
                match (query, patch) {
                    (_, Some(patch)) => {
                        let patched = ClientReply::with_callback(reply.request, |result| {
                            reply.complete(result.map(|response| match response {
                                Response::Data(data) => Response::Data(patch.apply(data)),
                                response => response,
                            }));
                        });
                        snapshot.push_query(query, patched);
                    }
                    // Any range may be reported as data.
                    (Query { kind: QueryKind::DataRanges, .. }, None) if is_modified => {
                        let extents = build_extents(&reply.request, &[range]);
                        reply.complete(Ok(Response::Extents(extents)));
                    }
                    (_, None) => snapshot.push_query(query, reply),
                }
            }
            _ => {}
        }
    }
}

impl From<OverlayError> for GatewayError {
    fn from(error: OverlayError) -> Self {
        Self::Overlay(error.to_string())
    }
}
