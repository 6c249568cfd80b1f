//! This crate's event counters, which `docs/monitoring.md` describes.

snapdisk_runtime::declare_events! {
    pub LOG_ENTRY_REPEATED = "log_entry_repeated";
    pub SECONDARY_SHARD_ACTIVATED = "secondary_shard_activated";
}
