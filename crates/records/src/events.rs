//! This crate's event counters, which `docs/monitoring.md` describes.

snapdisk_runtime::declare_events! {
    pub DAMAGED_RECORD_REPLACED = "damaged_record_replaced";
}
