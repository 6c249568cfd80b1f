//! The owner's side of a replicated log, which also commits through the disks of a replica set.

mod active_set;
mod backlog;
mod committer;
mod encoded_blocks;
mod entry_delay;
mod evicted;
mod interface;
mod peer_lag;
mod set_manager;

use std::sync::Arc;

use parking_lot::Mutex;
use snapdisk_format::keys;
use snapdisk_format::replication::Replication;
use snapdisk_records::{SwapOutcome, swap_record};

use self::committer::Committer;
pub use self::interface::{ReplicaCandidate, ReplicaProvider, ReplicationStatus};
use self::set_manager::SetManager;
use crate::handle::Log;
use crate::interface::EntrySink;
pub use crate::interface::EvictedBlocks;
use crate::lease::Fenced;
use crate::renewal::delete_trimmed_entries;
use crate::retried_writes::retry_write;
use crate::start::{FenceGuard, create_initial_state};
use crate::writer::write_entries;

/// The second log of an incarnation. It shares the lease of the first, so both are fenced together.
pub struct ReplicatedLog {
    committer: Arc<Committer>,
    set_manager: Arc<SetManager>,
}

impl ReplicatedLog {
    /// Creates the replicated log of the incarnation that writes `store_log`. Call it once, and
    /// cancel it only if the lease is fenced.
    pub async fn start(store_log: &Log, sink: Box<dyn EntrySink>) -> Result<Self, Fenced> {
        let log = store_log.create_replicated_log();
        let key = keys::get_log_state_key(log.get_id());
        let mut state = create_initial_state(&log.runtime, &log.config);
        state.replication = Some(Replication::new(store_log.get_id()));
        let create = || swap_record(&log.store, &key, None, state.clone());
        let guard = FenceGuard(log.clone());
        let SwapOutcome::Applied(state) = retry_write(&log.runtime, create).await else {
            return Err(Fenced);
        };
        let confirmed_state = Arc::new(Mutex::new(Arc::new(state)));
        let committer = Arc::new(Committer::new(log.clone()));
        let set_manager = Arc::new(SetManager::new(committer.clone(), confirmed_state.clone()));
        let this = Self { committer: committer.clone(), set_manager: set_manager.clone() };
        log.runtime.spawn_detached(async move {
            let log = &guard.0;
            let _tasks = [
                log.runtime.spawn(delete_trimmed_entries(log.clone(), confirmed_state)),
                // An entry has megabytes, whose compression and upload would delay the commits.
                log.runtime.spawn_auxiliary(write_entries(
                    log.clone(),
                    committer.clone().create_paced_store(),
                    committer.clone(),
                    sink,
                )),
                log.runtime.spawn(committer.clone().start_peer_rounds()),
                log.runtime.spawn(committer.clone().sample_peer_lag()),
                log.runtime.spawn(committer.clone().evict_records()),
                log.runtime.spawn(committer.clone().reload_records()),
                log.runtime.spawn(committer.stream_batches()),
            ];
            tokio::select! {
                biased;
                () = log.get_lease().wait_until_fenced() => {}
                _ = set_manager.maintain_set() => {}
                _ = set_manager.trim_periodically() => {}
            }
            drop(guard);
        });
        Ok(this)
    }

    pub fn get_log(&self) -> &Arc<Log> {
        &self.committer.log
    }

    pub fn get_status(&self) -> ReplicationStatus {
        self.committer.get_status(self.set_manager.get_change_count())
    }

    /// Reports whether the set grants the lease and acknowledges records. A member with a full disk only grants.
    pub fn is_set_committing(&self) -> bool {
        self.get_log().get_ownership().has_grants() && !self.committer.is_set_stalled()
    }

    /// Without a provider, the log commits through the store.
    pub fn set_provider(&self, provider: Arc<dyn ReplicaProvider>) {
        self.set_manager.set_provider(provider);
    }

    /// Starts to form a set, if the log has none, for a source that is about to be added.
    pub fn request_set(&self) {
        self.set_manager.mark_used();
    }

    /// Follows [`Self::request_set`]. Returns once the log has a set, or cannot form one now.
    pub async fn wait_for_set_attempt(&self) {
        self.set_manager.wait_for_attempt().await;
    }

    /// Returns once the log state names no set, or the log is fenced. No further set is formed.
    pub async fn clear_set(&self) {
        tokio::select! {
            biased;
            () = self.get_log().get_lease().wait_until_fenced() => {}
            () = self.set_manager.clear_set() => {}
        }
    }

    /// While `is_needed`, entries are sent without delay, since only that frees their memory.
    pub fn set_memory_needed(&self, is_needed: bool) {
        self.committer.set_memory_needed(is_needed);
    }
}
