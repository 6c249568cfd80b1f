//! Executes reads of a snapshot. Any server can, because a snapshot never changes.

use snapdisk_engine::reader::SnapshotReader;
use snapdisk_nbd::{Command, ErrorCode, Request, Response, build_extents};

use super::backend::{Origin, Reservation};
use super::in_flight::{InFlight, PendingRequest};
use super::shorten_status_request;
use crate::Server;

pub(super) struct SnapshotBackend {
    pub server: Server,
    pub reader: SnapshotReader,
    pub origin: Origin,
}

impl SnapshotBackend {
    pub async fn reserve(&self, request: &Request) -> Reservation {
        self.origin.reserve_request(&self.server, request).await
    }

    /// The export is read-only, so validation has refused every modification.
    pub fn submit(&self, in_flight: &InFlight, pending: PendingRequest) {
        let (server, reader, request) = (self.server.clone(), self.reader.clone(), pending.request);
        in_flight.run_request(&self.server.runtime, pending, async move {
            let Request { offset, length, .. } = request;
            let result = match request.command {
                Command::Read => reader.read(offset, length).await.map(|data| {
                    server.metrics.record_read(length);
                    Response::Data(data)
                }),
                Command::BlockStatus => {
                    let request = shorten_status_request(request, reader.get_size_bytes());
                    let ranges =
                        Box::pin(reader.get_data_ranges(offset, request.length.into())).await;
                    ranges.map(|ranges| Response::Extents(build_extents(&request, &ranges)))
                }
                Command::Cache => {
                    Box::pin(reader.prefetch(offset, length.into())).await;
                    Ok(Response::Done)
                }
                _ => Ok(Response::Done),
            };
            Ok(result.map_err(|error| {
                tracing::error!(?request, %error, "a snapshot request failed");
                server.metrics.error_count.inc();
                ErrorCode::Io
            }))
        });
    }
}
