//! Invariants of the states of replicated logs.

use std::collections::BTreeSet;

use snapdisk_format::log::{LogPhase, LogState};

const MEMBER_COUNT: usize = 3;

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
        check(members.is_empty() || domains.len() == MEMBER_COUNT, "lacks three failure domains");
    }
    if new.is_closed() {
        check(members.is_empty() || after.tail.is_some(), "is closed with a set but no tail");
        let is_declared = members.iter().all(|it| after.lost_servers.contains(&it.server.name));
        let is_lossy = after.tail.as_ref().is_some_and(|tail| tail.is_lossy);
        check(!is_lossy || is_declared, "gives up records without an operator's declaration");
    }
}
