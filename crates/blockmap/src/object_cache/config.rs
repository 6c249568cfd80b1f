//! Sizes of the caches, segments and pages.

use std::num::NonZeroU64;

use snapdisk_format::encryption::MasterKeys;

#[derive(Clone, Debug)]
pub struct ObjectCacheConfig {
    /// The budget of all memory caches, decoded pages included.
    pub memory_cache_bytes: u64,
    /// For the segments that checkpoints and compaction build and upload.
    pub segment_budget_bytes: usize,
    /// For the GETs of reads on the request threads, and separately on the background threads.
    pub demand_fetch_budget_bytes: usize,
    /// For the GETs of prefetching, checkpoints, compaction and checks.
    pub background_fetch_budget_bytes: usize,
    /// The size of the cache file. It has no effect without a disk.
    pub disk_cache_bytes: u64,
    /// A checkpoint starts a new segment once the current one has this length.
    pub segment_bytes: u64,
    pub is_compression_enabled: bool,
    /// They unwrap the keys of encrypted blocks. With at least one, new tenants are encrypted.
    pub master_keys: MasterKeys,
    /// A page of a new map has `1 << page_slot_bits` slots, with `page_slot_bits` from 1 to 8.
    /// An existing map keeps the value that its root page records.
    pub page_slot_bits: u8,
    /// The most segments in one page of a segment table, or inline in a root page. At least 1.
    pub table_page_entry_count: usize,
    /// The most bytes that each kind of warm-up loads for a volume that comes from another server.
    pub max_warm_up_bytes: u64,
    /// Whether a volume reads its inherited segments through other servers' caches.
    pub is_peer_fetch_enabled: bool,
    /// Paces the large transfers of checkpoints, maintenance and prefetching, so that they build no
    /// queue ahead of log entries. It is off by default, because it also limits cold reads and the
    /// link's bandwidth is unknown. Set it on a slow link. See `journal/isolation.md`.
    pub background_bytes_per_second: Option<NonZeroU64>,
}

impl Default for ObjectCacheConfig {
    fn default() -> Self {
        Self {
            memory_cache_bytes: 256 << 20,
            segment_budget_bytes: 128 << 20,
            demand_fetch_budget_bytes: 64 << 20,
            background_fetch_budget_bytes: 96 << 20,
            disk_cache_bytes: 8 << 30,
            segment_bytes: 16 << 20,
            is_compression_enabled: true,
            master_keys: MasterKeys::default(),
            page_slot_bits: 8,
            table_page_entry_count: 512,
            max_warm_up_bytes: 128 << 20,
            is_peer_fetch_enabled: true,
            background_bytes_per_second: None,
        }
    }
}
