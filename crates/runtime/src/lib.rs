//! Everything that differs between a real host and the deterministic simulator: clocks,
//! randomness, task scheduling, sockets and the cache disk.
//!
//! Code that runs in the simulator must also write `biased;` in every `tokio::select!`, because
//! the default branch order is random.

mod budget;
mod disk;
mod inline_wake;
mod network;
mod runtime;
pub mod system;
mod watch;

pub use budget::ByteBudget;
pub use disk::Disk;
pub use inline_wake::{BatchLimiter, run_with_inline_wakes};
pub use network::{
    Connection, KEEPALIVE_INTERVAL, Listener, Network, PeerCloseProbe, PeerIdleProbe, ReadHalf,
    TlsUpgrade, WriteHalf,
};
pub use runtime::{Instant, Platform, Runtime, Task, TimeoutError};
pub use watch::Watch;
