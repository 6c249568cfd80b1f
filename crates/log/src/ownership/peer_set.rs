//! The owner's side of its peer set: the set's storage, and its rounds of heartbeats.

use std::convert::Infallible;
use std::pin::pin;

use parking_lot::Mutex;
use snapdisk_format::keys;
use snapdisk_format::log::peer_set::{PeerSet, SetMember};
use snapdisk_store::ETag;

use super::{ConfirmationRounds, PEER_TIMEOUT, RoundNumber, StoreCheck};
use crate::retried_writes::overwrite_owned_record;
use crate::set_copy::SetCopy;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum SetStatus {
    /// The log state names no set, or a change of the set is unresolved.
    #[default]
    Absent,
    OwnerOnly,
    Responsive,
    /// The last round has failed, or has exceeded [`PEER_TIMEOUT`].
    Unresponsive,
}

/// Shared by both logs of an incarnation.
#[derive(Default)]
pub(crate) struct PeerCheck {
    /// The set that the renewals store in the log state.
    pub named_set: SetCopy<PeerSet>,
    pub(super) rounds: ConfirmationRounds,
    pub(super) status: Mutex<SetStatus>,
    /// The version of the last set, and the ETag of its record. Locked while that set is in use.
    last_record: tokio::sync::Mutex<(u64, Option<ETag>)>,
}

/// Retires the set when it is dropped.
struct StatusGuard<'a>(&'a Mutex<SetStatus>);

impl Drop for StatusGuard<'_> {
    fn drop(&mut self) {
        *self.0.lock() = SetStatus::Absent;
    }
}

impl PeerCheck {
    pub(super) async fn use_set<F: Future<Output = usize>>(
        &self,
        store_check: &StoreCheck,
        owner: SetMember,
        peers: Vec<SetMember>,
        send_heartbeats: impl Fn() -> F,
    ) -> Infallible {
        let StoreCheck { runtime, store, incarnation, .. } = store_check;
        let (version, etag) = &mut *self.last_record.lock().await;
        *version += 1;
        let (peer_count, set) = (peers.len(), PeerSet { version: *version, owner, peers });
        // The record is first, so a takeover that reads it after the log's close has the last set.
        let key = keys::get_peer_set_key(*incarnation);
        *etag = Some(overwrite_owned_record(runtime, store, &key, etag.clone(), &set).await);
        self.named_set.store_set(set).await;
        let _guard = StatusGuard(&self.status);
        if peer_count == 0 {
            *self.status.lock() = SetStatus::OwnerOnly;
            return std::future::pending().await;
        }
        *self.status.lock() = SetStatus::Responsive;
        loop {
            self.rounds.wait_for_request(RoundNumber::default()).await;
            let round = self.rounds.start_round();
            let mut heartbeats = pin!(send_heartbeats());
            let answer_count = match runtime.timeout(PEER_TIMEOUT, &mut heartbeats).await {
                Ok(answer_count) => answer_count,
                Err(_) => {
                    *self.status.lock() = SetStatus::Unresponsive;
                    heartbeats.await
                }
            };
            // A successor fences only one member, so a round needs all of them.
            if answer_count == peer_count {
                runtime.mark_coverage("peer_set_round_confirmed");
                *self.status.lock() = SetStatus::Responsive;
                self.rounds.confirm_round(round);
            } else {
                *self.status.lock() = SetStatus::Unresponsive;
                // A refused connection fails at once, so this limits the rate of attempts.
                runtime.sleep(PEER_TIMEOUT).await;
            }
        }
    }
}
