//! One successor of a closed log reads it, and sends each other successor the records of its volume.
//!
//! Otherwise ten servers would send the same GETs to one shard, for every log of a correlated failure.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use snapdisk_api::ApiError;
use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::manifest::{Durability, Incarnation, Manifest};
use snapdisk_format::{Feature, LogId, VolumeId, WriteSequence};
use snapdisk_log::recovery::SuppliedRecords;

use crate::node::Node;
use crate::peers::Peers;
use crate::request::ServerRequest;

/// The read of a longer log can outlast `peer_timeout`, after which each successor would start its own.
const MAX_SHARED_ENTRY_COUNT: u64 = 4096;
const MAX_RESPONSE_BYTES: usize = 1 << 20;

/// Returns the encoded records of `volume` after `covered_sequence`, or `None` if the caller must read
/// the log itself. Needs [`Feature::SharedLogReads`].
#[derive(Serialize, Deserialize)]
pub struct ReadLoggedWrites {
    log: LogId,
    state: LogState,
    volume: VolumeId,
    covered_sequence: WriteSequence,
}

impl ServerRequest for ReadLoggedWrites {
    const NAME: &str = "ReadLoggedWrites";
    type Handler = Arc<Node>;
    type Response = Option<ByteBuf>;

    async fn execute(self, node: &Arc<Node>) -> Result<Option<ByteBuf>, ApiError> {
        let engine = node.get_latest_engine();
        engine.prefetch_closed_log(self.log, self.state);
        let closed_log = engine.get_closed_logs().read_log(self.log).await?;
        let bytes = closed_log.encode_records(self.log, self.volume, self.covered_sequence);
        Ok(bytes.filter(|it| it.len() <= MAX_RESPONSE_BYTES).map(|it| ByteBuf::from(it.to_vec())))
    }
}

/// Until the result is dropped, an acquisition from `manifest` uses the records that `reader` has sent.
pub(super) async fn fetch_logged_writes(
    node: &Node,
    peers: &Peers,
    reader: &Incarnation,
    (log, state): (LogId, &LogState),
    manifest: &Manifest,
) -> Option<Arc<SuppliedRecords>> {
    let LogPhase::Closed { end } = state.phase else { return None };
    // A replicated log has a tenth of the entries.
    if !node.store.is_feature_active(Feature::SharedLogReads)
        || node.is_self(reader)
        || manifest.epoch_durability != Durability::Store
        || end.0.saturating_sub(state.trim_point.0) > MAX_SHARED_ENTRY_COUNT
    {
        return None;
    }
    let (volume, covered_sequence) = (manifest.id, manifest.covered_sequence);
    let request = ReadLoggedWrites { log, state: state.clone(), volume, covered_sequence };
    let bytes = peers.query_peer(reader, request).await??;
    node.runtime.mark_coverage("logged_writes_read_by_peer");
    let engine = node.get_latest_engine();
    engine.get_closed_logs().supply_records(log, state, volume, covered_sequence, &bytes)
}
