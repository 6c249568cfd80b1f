//! Request and response types of the administration API, and its HTTP client.
//!
//! Servers also send these types to each other, so they use no serde attribute that needs a
//! self-describing encoding.

#[cfg(feature = "client")]
pub mod client;
mod cluster;
mod condition;
mod error;
mod grant;
mod maintenance;
mod names;
mod paging;
mod snapshots;
mod temporary;
mod volumes;

pub use cluster::*;
pub use condition::*;
pub use error::*;
pub use grant::*;
pub use maintenance::*;
pub use names::*;
pub use paging::*;
pub use snapshots::*;
pub use temporary::*;
pub use volumes::*;

/// Chosen at random by the client for each mutating call, and repeated in its retries, so that the
/// call has its effect once.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct RequestId(pub u64);

/// The HTTP header from which a server derives the [`RequestId`].
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
