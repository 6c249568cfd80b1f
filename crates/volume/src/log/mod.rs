//! The writer and the lease renewal of this incarnation's log.

mod pacer;
pub(crate) mod renewal;
pub(crate) mod writer;
