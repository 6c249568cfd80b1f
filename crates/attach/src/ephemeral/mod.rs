//! Executes the requests of an ephemeral attachment, as a link and its server do for others.
//!
//! Writes go to an [`Overlay`]. Queries go to the gateway of the snapshot, and their results are
//! patched with the overlay's content at the time of the query.

mod overlay;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use snapdisk_block::{BlockDevice, Completion, Output, Query, QueryKind, WriteKind};
use snapdisk_gateway::{Gateway, GatewayError, QueuedDevice};
use snapdisk_protocol::gateway::{Command, Progress};
use snapdisk_runtime::{Disk, Runtime, Task};

use self::overlay::{Overlay, OverlayError};
use crate::client_reply::ClientReply;

/// Covers the release of a hold, but not reads of the snapshot that wait for an outage.
const FAILED_DETACH_TIMEOUT: Duration = Duration::from_secs(4);

/// Returns a writable device above `snapshot`, and the task that executes its requests.
pub(crate) fn start_ephemeral_device(
    runtime: &Runtime,
    snapshot: Arc<Gateway<ClientReply>>,
    overlay_file: Arc<dyn Disk>,
) -> (Arc<QueuedDevice<ClientReply>>, Task<()>) {
    let device = Arc::new(QueuedDevice::new(runtime.clone(), snapshot.get_config(), false));
    device.set_size_bytes(snapshot.get_device().get_info().size_bytes);
    let executor = runtime.spawn(run_executor(
        runtime.clone(),
        device.clone(),
        snapshot,
        Overlay::new(overlay_file),
    ));
    (device, executor)
}

async fn run_executor(
    runtime: Runtime,
    device: Arc<QueuedDevice<ClientReply>>,
    gateway: Arc<Gateway<ClientReply>>,
    overlay: Overlay,
) {
    let snapshot = &**gateway.get_device();
    let detach = async {
        device.wait_until_drained().await;
        snapshot.detach().await
    };
    let outcome = tokio::select! {
        biased;
        error = snapshot.wait_until_failed() => Err(error),
        Err(error) = execute_commands(&device, snapshot, overlay) => Err(error),
        () = device.wait_for_stall(|| false) => Err(gateway.create_stall_error()),
        result = detach => result,
    };
    if outcome.is_err() {
        device.fail_requests();
        // It releases the snapshot's hold, and must not replace the error.
        runtime.timeout(FAILED_DETACH_TIMEOUT, snapshot.detach()).await.ok();
    }
    device.end_attachment(outcome);
}

async fn execute_commands(
    device: &QueuedDevice<ClientReply>,
    snapshot: &impl BlockDevice<ClientReply>,
    mut overlay: Overlay,
) -> Result<Infallible, GatewayError> {
    let size_bytes = snapshot.get_info().size_bytes;
    loop {
        let (command, payload) = device.take_command().await;
        match command {
            Command::Write { number, offset, kind, .. } => {
                match kind {
                    WriteKind::Data => overlay.write_data(offset, payload).await?,
                    WriteKind::Zeros { length } => {
                        overlay.write_zeros(offset..offset + u64::from(length))?
                    }
                }
                // No write outlives the process, so a flush has nothing more to wait for.
                let progress = Progress { applied: number, durable: number, size_bytes };
                device.apply_progress(&progress)?;
            }
            Command::Query { id, query } => {
                let range = query.get_range();
                let is_modified = overlay.is_modified(&range);
                let patch = match query.kind {
                    QueryKind::Read if is_modified => Some(overlay.read_patch(&range).await?),
                    _ => None,
                };
                let (_, reply) = device.take_query(id).expect("only this task removes queries");
                match (query, patch) {
                    (_, Some(patch)) => {
                        let patched = ClientReply::from_callback(|result| {
                            reply.complete(result.map(|output| match output {
                                Output::Data(data) => Output::Data(patch.apply(data)),
                                output => output,
                            }));
                        });
                        snapshot.submit_query(query, patched);
                    }
                    // Any range may be reported as data.
                    (Query { kind: QueryKind::DataRanges, length, .. }, None) if is_modified => {
                        reply.complete(Ok(Output::DataRanges { length, ranges: vec![range] }));
                    }
                    (_, None) => snapshot.submit_query(query, reply),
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
