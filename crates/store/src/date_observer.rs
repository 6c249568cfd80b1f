//! Reports the `Date` of the store's responses.

use std::time::Duration;

use snapdisk_runtime::Instant;

/// After this time, dates that lag behind the earlier ones show that the store's clock was set back.
pub const MAX_DATE_LAG: Duration = Duration::from_secs(60);

pub trait DateObserver: Send + Sync {
    /// The clock of shard `shard_index` showed the Unix time `date` between `sent_at` and this call,
    /// which precedes the return of that request.
    fn record_date(&self, shard_index: usize, sent_at: Instant, date: Duration);
}
