//! Invariants of the states of replicated logs.

use std::collections::BTreeSet;

use snapdisk_format::log::{LogPhase, LogState};

/// A commit is on the owner and on this many peers.
const QUORUM_PEER_COUNT: usize = 2;

pub(super) fn check_replication_change(old: &LogState, new: &LogState) {
    let check = |is_valid: bool, violation: &str| {
        assert!(is_valid, "a log state {violation}\nold: {old:?}\nnew: {new:?}");
    };
    let Some(before) = old.replication.as_ref().filter(|_| !old.is_closed()) else { return };
    let Some(after) = &new.replication else { return check(false, "drops its replica set") };
    let members = &after.set.members;
    if after.set != before.set {
        check(new.phase == LogPhase::Open, "changes its set after the revocation");
        check(after.set.version > before.set.version, "changes its set without a higher version");
        let domains = BTreeSet::from_iter(members.iter().map(|member| &member.failure_domain));
        check(matches!(members.len(), 0 | 3 | 4), "has neither three nor four members");
        check(domains.len() == members.len(), "has two members in one failure domain");
    }
    if new.is_closed() {
        check(members.is_empty() || after.tail.is_some(), "is closed with a set but no tail");
        let mut declarations =
            members.iter().map(|it| after.lost_servers.contains(&it.server.name));
        let is_declared = declarations.next().unwrap_or(true)
            && declarations.filter(|&is_lost| is_lost).count() >= QUORUM_PEER_COUNT;
        let is_lossy = after.tail.as_ref().is_some_and(|tail| tail.is_lossy);
        check(!is_lossy || is_declared, "gives up records without an operator's declaration");
    }
}
