//! Replica sets: the choice of their members, and the logs that wait for a missing one.

pub(crate) mod replica_sets;
pub(crate) mod unknown_sets;
pub(crate) mod waiting_logs;
