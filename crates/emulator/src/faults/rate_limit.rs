//! Request-rate limits, overall and for each key prefix.

use std::collections::BTreeMap;
use std::time::Duration;

use snapdisk_runtime::{Instant, TokenBucket};

use super::FaultConfig;

/// After an idle period, the requests of this much time are admitted at once.
const BURST_DURATION: Duration = Duration::from_millis(250);
const PRUNE_INTERVAL: Duration = Duration::from_secs(1);

/// Any non-empty bucket grants a token, so that a rate below one per `BURST_DURATION` admits some.
fn try_take_token(bucket: &mut TokenBucket, now: Instant, tokens_per_second: u32) -> bool {
    let is_empty = bucket.get_full_time() - now >= BURST_DURATION;
    let cost = Duration::from_secs(1).checked_div(tokens_per_second).filter(|_| !is_empty);
    cost.map(|cost| bucket.take_tokens(now, cost)).is_some()
}

#[derive(Default)]
pub(super) struct RequestLimiter {
    overall: TokenBucket,
    /// The key is the prefix, and whether the bucket is for writes.
    by_prefix: BTreeMap<(Vec<u8>, bool), TokenBucket>,
    pruned_at: Instant,
}

impl RequestLimiter {
    pub(super) fn try_admit(
        &mut self,
        config: &FaultConfig,
        now: Instant,
        key: &str,
        is_write: bool,
    ) -> bool {
        if now - self.pruned_at >= PRUNE_INTERVAL {
            self.by_prefix.retain(|_, bucket| bucket.get_full_time() > now);
            self.pruned_at = now;
        }
        let prefix_limit = if is_write {
            config.max_prefix_writes_per_second
        } else {
            config.max_prefix_reads_per_second
        };
        prefix_limit.is_none_or(|limit| {
            let length = config.prefix_length.or(key.rfind('/')).unwrap_or(0).min(key.len());
            let prefix = key.as_bytes()[..length].to_vec();
            try_take_token(self.by_prefix.entry((prefix, is_write)).or_default(), now, limit)
        }) && config
            .max_requests_per_second
            .is_none_or(|limit| try_take_token(&mut self.overall, now, limit))
    }
}
