//! Request-rate limits, overall and for each key prefix.

use std::collections::BTreeMap;
use std::time::Duration;

use snapdisk_runtime::Instant;

use super::FaultConfig;

/// After an idle period, the requests of this much time are admitted at once.
const BURST_DURATION: Duration = Duration::from_millis(250);
const PRUNE_INTERVAL: Duration = Duration::from_secs(1);

/// A token bucket, kept as the time at which it is full again.
#[derive(Default)]
struct TokenBucket {
    full_at: Instant,
}

impl TokenBucket {
    fn try_take_token(&mut self, now: Instant, tokens_per_second: u32) -> bool {
        match Duration::from_secs(1).checked_div(tokens_per_second) {
            Some(interval) if self.full_at - now < BURST_DURATION => {
                self.full_at = self.full_at.max(now) + interval;
                true
            }
            _ => false,
        }
    }
}

#[derive(Default)]
pub(super) struct RateLimiter {
    overall: TokenBucket,
    /// The key is the prefix, and whether the bucket is for writes.
    by_prefix: BTreeMap<(Vec<u8>, bool), TokenBucket>,
    pruned_at: Instant,
}

impl RateLimiter {
    pub(super) fn try_admit(
        &mut self,
        config: &FaultConfig,
        now: Instant,
        key: &str,
        is_write: bool,
    ) -> bool {
        if now - self.pruned_at >= PRUNE_INTERVAL {
            self.by_prefix.retain(|_, bucket| bucket.full_at > now);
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
            self.by_prefix.entry((prefix, is_write)).or_default().try_take_token(now, limit)
        }) && config
            .max_requests_per_second
            .is_none_or(|limit| self.overall.try_take_token(now, limit))
    }
}
