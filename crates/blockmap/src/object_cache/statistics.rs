//! Counters of the caches and of the requests that fill them.

use std::sync::atomic::{AtomicU64, Ordering};

#[derive(Default)]
pub(super) struct Counter(AtomicU64);

impl Counter {
    pub(super) fn add(&self, amount: usize) {
        if amount > 0 {
            self.0.fetch_add(amount as u64, Ordering::Relaxed);
        }
    }
}

macro_rules! define_counters {
    ($($(#[$attribute:meta])* $name:ident,)*) => {
        /// Totals since the process started.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct ObjectCacheStatistics {
            $($(#[$attribute])* pub $name: u64,)*
        }

        #[derive(Default)]
        pub(super) struct Counters {
            $(pub(super) $name: Counter,)*
        }

        impl Counters {
            pub(super) fn get_statistics(&self) -> ObjectCacheStatistics {
                ObjectCacheStatistics { $($name: self.$name.0.load(Ordering::Relaxed),)* }
            }
        }
    };
}

define_counters! {
    /// Stored blocks and pages that were read from memory.
    memory_hit_count,
    /// Stored blocks and pages that were read from the disk.
    disk_hit_count,
    /// Stored blocks and pages that had to wait for the store.
    miss_count,
    /// Pages that were not in the cache of decoded pages.
    page_decode_count,
    demand_get_count,
    demand_fetched_bytes,
    prefetch_get_count,
    prefetch_fetched_bytes,
    /// Bytes of inherited segments that came from other servers instead of the store.
    peer_fetched_bytes,
    uploaded_segment_count,
    uploaded_segment_bytes,
    /// Bytes that were not cached on the disk, because it was slow or failed.
    disk_dropped_bytes,
}
