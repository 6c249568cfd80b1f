//! The list of members: one object per incarnation whose log has not been reclaimed.
//!
//! The key holds the whole entry, so one LIST reads a thousand members. An entry is created after
//! its log state, and deleted only after the log has been reclaimed. If a delayed duplicate
//! recreates it, its monitors find the log reclaimed and delete it again.
//!
//! The object has one byte for each format version after the first that the member supports.

pub(crate) mod identity;
pub(crate) mod log_placement;
pub(crate) mod member_names;
pub(crate) mod replicated_logs;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_format::keys::get_log_state_key;
use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{BASE_FORMAT_VERSION, FORMAT_VERSION, LogId, VolumeId};
use snapdisk_log::takeover::{CloseError, reclaim_log};
use snapdisk_records::{ObjectError, read_record};
use snapdisk_store::Store;

use crate::membership::replicated_logs::{ReplicatedLogCloser, has_had_replica_set};
use crate::node::Node;

pub(crate) const MEMBER_PREFIX: &str = "cluster/members/";

/// The number of members that monitor each member.
pub(crate) const MONITOR_COUNT: usize = 3;

const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);

const MEMBER_CONTENT: &[u8] = &[0; (FORMAT_VERSION - BASE_FORMAT_VERSION) as usize];

pub(crate) struct Member {
    pub incarnation: Incarnation,
    size_bytes: u64,
}

impl Member {
    pub fn parse_entry(key: &str, size_bytes: u64) -> Option<Self> {
        Some(Self { incarnation: parse_member_key(key)?, size_bytes })
    }

    /// Returns whether the member does not support [`FORMAT_VERSION`].
    pub fn is_outdated(&self) -> bool {
        !self.supports_format(FORMAT_VERSION)
    }

    pub fn supports_format(&self, version: u16) -> bool {
        self.size_bytes >= u64::from(version.saturating_sub(BASE_FORMAT_VERSION))
    }
}

/// Without that entry, no server monitors the incarnation's logs.
pub async fn has_member_entry(
    store: &Store,
    log: snapdisk_format::LogId,
) -> Result<bool, ObjectError> {
    let entries = store.list_all(MEMBER_PREFIX, None).await?;
    Ok(entries.iter().filter_map(|it| parse_member_key(&it.key)).any(|member| member.log == log))
}

pub(crate) async fn add_member(store: &Store, member: &Incarnation) -> Result<(), ObjectError> {
    Ok(store.create_immutable(&get_member_key(member), Bytes::from_static(MEMBER_CONTENT)).await?)
}

async fn remove_member(store: &Store, member: &Incarnation) -> Result<(), ObjectError> {
    Ok(store.delete(&[get_member_key(member)]).await?)
}

/// The address is hexadecimal, because it may contain characters that a key cannot.
fn get_member_key(Incarnation { log, name, address }: &Incarnation) -> String {
    format!("{MEMBER_PREFIX}{log}!{name}!{}", hex::encode(address))
}

pub(crate) fn parse_member_key(key: &str) -> Option<Incarnation> {
    let (log, rest) = key.strip_prefix(MEMBER_PREFIX)?.split_once('!')?;
    let (name, address) = rest.split_once('!')?;
    let address = String::from_utf8(hex::decode(address).ok()?).ok()?;
    Some(Incarnation { log: log.parse().ok()?, name: name.to_owned(), address })
}

/// Reports whether an operator's `NAME` or `NAME@ADDRESS` names `server`.
pub(crate) fn is_named(server: &Incarnation, text: &str) -> bool {
    text == server.name || text.split_once('@') == Some((&server.name, &server.address))
}

/// Returns the other members in ring order after `log`. A member monitors the first ones, and is
/// monitored by the last ones.
pub fn iterate_ring(
    members: &[Incarnation],
    log: LogId,
) -> impl DoubleEndedIterator<Item = &Incarnation> {
    let (before, after) = members.split_at(members.partition_point(|member| member.log < log));
    after.iter().chain(before).filter(move |member| member.log != log)
}

/// This server's copy of the member list.
pub struct Membership {
    node: Arc<Node>,
    pub(crate) replicated_logs: ReplicatedLogCloser,
    members: Mutex<Arc<Vec<Incarnation>>>,
    /// The members that do not support the active format version.
    incompatible_logs: Mutex<BTreeSet<LogId>>,
}

impl Membership {
    pub(crate) fn new(node: &Arc<Node>) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            replicated_logs: ReplicatedLogCloser::new(node),
            members: Mutex::default(),
            incompatible_logs: Mutex::default(),
        })
    }

    /// Returns the members in ascending order of log, as of the last refresh. A dead server stays
    /// a member until its volumes have been recovered.
    pub fn get_members(&self) -> Arc<Vec<Incarnation>> {
        self.members.lock().clone()
    }

    /// Returns false for a server of an older release that has rejoined after the activation of a
    /// format version. It cannot read the records of the others, so it must get no work and no client.
    pub fn is_compatible(&self, member: &Incarnation) -> bool {
        !self.incompatible_logs.lock().contains(&member.log)
    }

    /// The result is complete if it contains this server, as it does unless its log is reclaimed.
    pub(crate) async fn list_members(&self) -> Result<Vec<Member>, ObjectError> {
        let own_key = get_member_key(self.node.get_latest_engine().get_incarnation());
        let objects = self.node.store.list_with_known_key(MEMBER_PREFIX, &own_key).await?;
        Ok(objects.iter().filter_map(|it| Member::parse_entry(&it.key, it.size_bytes)).collect())
    }

    pub async fn refresh_members(&self) -> Result<Arc<Vec<Incarnation>>, ObjectError> {
        let (members, version) = (self.list_members().await?, self.node.store.get_format_version());
        let incompatible = members.iter().filter(|member| !member.supports_format(version));
        *self.incompatible_logs.lock() = incompatible.map(|it| it.incarnation.log).collect();
        let members = Arc::new(Vec::from_iter(members.into_iter().map(|it| it.incarnation)));
        *self.members.lock() = members.clone();
        Ok(members)
    }

    /// Like [`Self::refresh_members`], but keeps the previous list and returns `false` after an error or a
    /// timeout. So the outage of the list's shard stops no move of a volume on another.
    pub(crate) async fn try_refresh_members(&self) -> bool {
        let result = self.node.runtime.timeout(REFRESH_TIMEOUT, self.refresh_members()).await;
        let is_refreshed = matches!(result, Ok(Ok(_)));
        if !is_refreshed {
            tracing::warn!(?result, "using the previous list of members");
        }
        is_refreshed
    }

    /// Writes the entry of `member` again if it is lost. `status` and `declare-lost` find only the
    /// logs of members.
    pub(crate) async fn restore_member(&self, member: &Incarnation) -> Result<(), ObjectError> {
        if !self.get_members().contains(member) {
            add_member(&self.node.store, member).await?;
        }
        Ok(())
    }

    /// Closes the replicated log of `member`, whose own log is closed, and reclaims both logs unless
    /// volumes need them.
    pub(crate) async fn reclaim_member(&self, member: &Incarnation) -> Result<(), CloseError> {
        let close = self.replicated_logs.close_member_log(member);
        let (state, remaining) = futures::join!(close, self.reclaim_member_log(member, member.log));
        remaining?;
        if state?.is_some() {
            self.reclaim_member_log(member, member.log.get_replicated_log()).await?;
        }
        Ok(())
    }

    /// Returns the volumes that still need `log`, a closed log of `member`. The member leaves the
    /// cluster once both of its logs are reclaimed.
    pub(crate) async fn reclaim_member_log(
        &self,
        member: &Incarnation,
        log: LogId,
    ) -> Result<Vec<VolumeId>, ObjectError> {
        let Node { runtime, store, .. } = &*self.node;
        let other_log = if log == member.log { log.get_replicated_log() } else { member.log };
        let other_key = get_log_state_key(other_log);
        let remaining = reclaim_log(runtime, store, log).await?;
        // In this order, since the member can create its replicated log until its lease has expired.
        let read_other = read_record::<LogState>(store, &other_key);
        if !remaining.is_empty() {
            return Ok(remaining);
        }
        let is_other_log_reclaimed = match read_other.await? {
            Some(state) => state.phase == LogPhase::Reclaimed,
            // Only the logs of members are closed without a request, and shown as waiting.
            None => !has_had_replica_set(store, member).await?,
        };
        if is_other_log_reclaimed {
            remove_member(store, member).await?;
        }
        Ok(remaining)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_member(log: u64) -> Incarnation {
        Incarnation {
            log: LogId(log),
            name: "node-1.a".to_owned(),
            address: "[::1]:10809".to_owned(),
        }
    }

    #[test]
    fn member_key_round_trips() {
        let member = create_member(7);
        assert_eq!(parse_member_key(&get_member_key(&member)), Some(member));
        assert_eq!(parse_member_key("cluster/members/unrelated"), None);
    }

    #[test]
    fn ring_wraps_and_omits_its_start() {
        let members = [1, 3, 5, 7].map(create_member);
        let list_logs =
            |log| iterate_ring(&members, LogId(log)).map(|member| member.log.0).collect::<Vec<_>>();
        assert_eq!(list_logs(5), [7, 1, 3]);
        assert_eq!(list_logs(8), [1, 3, 5, 7]);
    }
}
