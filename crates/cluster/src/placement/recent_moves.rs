//! The new owners of volumes that have just moved, so that their clients follow without a read of the manifest.
//!
//! An entry is only a hint: the server that it names proves its ownership when a session opens.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::Incarnation;
use snapdisk_runtime::{Instant, Runtime};

use crate::request::ServerRequest;

/// Clients follow within a few round trips between hosts. Below the detection time of a failed owner.
const HINT_LIFETIME: Duration = Duration::from_millis(250);

pub struct RecentMoves {
    runtime: Runtime,
    owners: Mutex<BTreeMap<VolumeId, (Incarnation, Instant)>>,
}

impl RecentMoves {
    pub(super) fn new(runtime: Runtime) -> Arc<Self> {
        Arc::new(Self { runtime, owners: Mutex::default() })
    }

    pub(super) fn record_owner(&self, id: VolumeId, owner: Incarnation) {
        let (now, mut owners) = (self.runtime.now(), self.owners.lock());
        owners.retain(|_, (_, expiry)| now < *expiry);
        owners.insert(id, (owner, now + HINT_LIFETIME));
    }

    pub(super) fn remove_owner(&self, id: VolumeId) {
        self.owners.lock().remove(&id);
    }

    pub(crate) fn find_owner(&self, id: VolumeId) -> Option<Incarnation> {
        let (owner, expiry) = self.owners.lock().get(&id)?.clone();
        (self.runtime.now() < expiry).then_some(owner)
    }
}

/// Returns the server to which the recipient has just moved a volume. Needs
/// [`snapdisk_format::Feature::DirectMoves`].
#[derive(Serialize, Deserialize)]
pub struct FindMoveTarget(pub(super) VolumeId);

impl ServerRequest for FindMoveTarget {
    const NAME: &str = "FindMoveTarget";
    type Handler = Arc<RecentMoves>;
    type Response = Option<Incarnation>;

    async fn execute(self, moves: &Arc<RecentMoves>) -> Result<Option<Incarnation>, ApiError> {
        Ok(moves.find_owner(self.0))
    }
}
