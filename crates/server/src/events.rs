//! This crate's event counters, which `docs/monitoring.md` describes.

snapdisk_runtime::declare_events! {
    pub(crate) API_CONNECTION_REFUSED = "api_connection_refused";
    pub(crate) BACKGROUND_COLLECTION_COMPLETED = "background_collection_completed";
    pub(crate) BACKGROUND_COLLECTION_FAILED = "background_collection_failed";
    pub(crate) CONNECTION_REFUSED = "connection_refused";
    pub(crate) INCOMPATIBLE_CALL_REFUSED = "incompatible_call_refused";
    pub(crate) SCHEDULED_SNAPSHOT_CREATED = "scheduled_snapshot_created";
}
