//! Membership, failure detection, recovery and the placement of volumes.

mod administration;
mod balancing;
mod eviction;
mod identity;
mod log_watch;
mod membership;
mod monitor;
mod moves;
mod placement;
mod record;
mod recovery;
mod settings;
mod shutdown;
mod successors;
mod upgrade;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{LogId, VolumeId};
use snapdisk_runtime::Watch;

pub(crate) use administration::{DetachVolume, Drain, GetStatus};
pub(crate) use eviction::VoteOnEviction;
pub(crate) use identity::IdentityError;
pub(crate) use log_watch::{ClosedLog, LogWatch};
pub(crate) use membership::add_member;
pub(crate) use moves::{MoveVolume, WarmVolume};
pub(crate) use placement::{AcquireVolume, Placement};
pub(crate) use record::ClusterRecordCache;
pub(crate) use recovery::ReportClosedLog;

#[derive(Default)]
pub(crate) struct ClusterState {
    members: Mutex<Arc<Vec<Incarnation>>>,
    identity: identity::IdentityState,
    log_watches: Mutex<BTreeMap<LogId, log_watch::WeakLogWatch>>,
    /// By server name, which outlasts an incarnation.
    eviction_backoffs: Mutex<BTreeMap<String, eviction::Backoff>>,
    /// The volumes that this server is handing over to another one.
    moving_volumes: Watch<BTreeSet<VolumeId>>,
}
