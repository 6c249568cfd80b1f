//! Collects the evidence with which [`snapdisk_write_order`] refuses the abandoned writes of plain
//! connections, and performs the waits that avoid refusals.
//!
//! Each write has a resend time, before which its client cannot have abandoned it (see
//! `SocketMonitor`), unless its connection has ended. It is refused if another connection has
//! written an overlapping range since the resend time, or since the connection was last known to
//! be open. For a forwarded write, that knowledge is a [`confirmation`].
//!
//! A healthy client would meet the first condition if it rewrote a block on a connection that is
//! still processing a backlog. So while any connection has a backlog from before its resend time,
//! the volume's acknowledgements wait: the client then sends no rewrite until the backlog is gone.
//! That wait only avoids refusals, so it can have a timeout.
//!
//! Before its resend time, a write that waits in a server keeps its position by [`arrival_order`].
//!
//! A move delays the writes of all connections. One that its server had received before another's resend
//! time is no replacement of that other write, however late it is applied.
//!
//! [`AbandonedWriteFilter`] is the entry point. It gives each connection a [`WriteGuard`] on the
//! volume's owner, and a [`ForwardingGuard`] on a forwarder.

mod arrival_order;
mod clock_probes;
mod confirmation;
mod open_connections;
mod volume_order;
mod write_guard;

pub(super) use arrival_order::OrderGuard;
pub(crate) use clock_probes::ReadClock;
pub(super) use confirmation::ForwardingGuard;
pub(crate) use confirmation::{ConfirmConnection, ForwardedClients};
pub(super) use volume_order::WriteHistories;
pub(super) use write_guard::{AbandonedWriteFilter, AcknowledgementBarrier, WriteGuard};
