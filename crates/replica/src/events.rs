//! The events that this crate counts.

snapdisk_runtime::declare_events! {
    pub(crate) REPLICA_DAMAGED = "replica_damaged";
    pub(crate) REPLICA_DISK_FULL = "replica_disk_full";
    pub(crate) REPLICA_READ_FAILED = "replica_read_failed";
    pub(crate) REPLICA_WRITE_FAILED = "replica_write_failed";
}
