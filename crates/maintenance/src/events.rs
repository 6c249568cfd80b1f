//! This crate's event counters, which `docs/monitoring.md` describes.

snapdisk_runtime::declare_events! {
    pub(crate) COMPACTION_COMMITTED = "compaction_committed";
}
