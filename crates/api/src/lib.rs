//! Request and response types of the administration API, and its HTTP client.
//!
//! Servers also send these types to each other, so they use no serde attribute that needs a
//! self-describing encoding.

mod backups;
#[cfg(feature = "client")]
pub mod client;
mod cluster;
mod condition;
mod durability;
mod error;
mod grant;
mod maintenance;
mod snapshots;
mod tenant_revocation;
mod tenants;
mod usage;
mod volumes;

pub use backups::*;
pub use cluster::*;
pub use condition::*;
pub use durability::*;
pub use error::*;
pub use grant::*;
pub use maintenance::*;
pub use snapdisk_model::*;
pub use snapshots::*;
pub use tenant_revocation::*;
pub use tenants::*;
pub use usage::*;
pub use volumes::*;

/// The HTTP header from which a server derives the [`RequestId`].
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";

/// The HTTP header that limits a deletion to the volume with this `id`.
pub const VOLUME_ID_HEADER: &str = "snapdisk-volume-id";

/// The HTTP header whose value `true` makes a new volume or snapshot temporary, so that garbage
/// collection deletes it. A server of an earlier release ignores a header, but refuses a field.
pub const TEMPORARY_HEADER: &str = "snapdisk-temporary";

/// The HTTP header whose value `true` omits a volume's `space`, whose measurement lists its objects.
pub const WITHOUT_SPACE_HEADER: &str = "snapdisk-without-space";
