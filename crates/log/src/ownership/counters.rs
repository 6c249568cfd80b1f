//! The number of replies that each source has confirmed, which `docs/monitoring.md` describes.

/// The rest of a counter's name is its source.
pub const NAME_PREFIX: &str = "reply_confirmed_by_";

snapdisk_runtime::declare_events! {
    pub(super) OWNER = "reply_confirmed_by_owner";
    pub(super) PEERS = "reply_confirmed_by_peers";
    pub(super) REPLICAS = "reply_confirmed_by_replicas";
    pub(super) STORE = "reply_confirmed_by_store";
}
