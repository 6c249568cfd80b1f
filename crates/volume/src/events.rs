//! This crate's event counters, which `docs/monitoring.md` describes.

snapdisk_runtime::declare_events! {
    pub(crate) VOLUME_BACKGROUND_OPERATION_FAILED = "volume_background_operation_failed";
}
