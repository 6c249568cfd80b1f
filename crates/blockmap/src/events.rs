//! This crate's event counters, which `docs/monitoring.md` describes.

snapdisk_runtime::declare_events! {
    pub(crate) STORED_BYTES_FAILED_VERIFICATION = "stored_bytes_failed_verification";
}
