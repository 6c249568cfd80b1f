//! This crate's event counters, which `docs/monitoring.md` describes.

snapdisk_runtime::declare_events! {
    pub(crate) CALL_FROM_OTHER_CLUSTER_REFUSED = "call_from_other_cluster_refused";
    pub(crate) FENCE_AWAITED = "fence_awaited";
    pub(crate) LOG_SHARD_DOWN = "log_shard_down";
    pub(crate) LOG_RELOCATED = "log_relocated";
    pub(crate) MOVED_FOR_CLASS = "moved_for_class";
    pub(crate) MOVED_FOR_COMMITS = "moved_for_commits";
    pub(crate) MOVED_FOR_LOAD = "moved_for_load";
    pub(crate) MOVED_FOR_STALLS = "moved_for_stalls";
    pub(crate) MOVED_FOR_SURPLUS = "moved_for_surplus";
    pub(crate) REPLICA_AWAITED = "replica_awaited";
    pub(crate) SERVER_EVICTED = "server_evicted";
    pub(crate) SERVER_EXIT_DETECTED = "server_exit_detected";
    pub(crate) SERVER_REJOINED = "server_rejoined";
    pub(crate) SLOW_PEER_REPLACED = "slow_peer_replaced";
    pub(crate) SERVER_SLOW = "server_slow";
    pub(crate) STORE_PATH_BROKEN = "store_path_broken";
    pub(crate) VOLUME_MOVED = "volume_moved";
    pub(crate) VOLUME_RECOVERED = "volume_recovered";
}
