//! The clock of a shard, as the `Date` headers of its responses show it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::UNIX_EPOCH;

use object_store::client::HttpResponse;

use crate::date_observer::MAX_DATE_LAG;

/// Unix seconds, or zero before the first date.
#[derive(Debug, Default)]
pub(super) struct ResponseDate(AtomicU64);

impl ResponseDate {
    pub fn get_unix_seconds(&self) -> Option<u64> {
        Some(self.0.load(Ordering::Relaxed)).filter(|&seconds| seconds > 0)
    }

    /// Responses are processed in any order, so only a much earlier date replaces a later one.
    pub fn record_response(&self, response: &HttpResponse) {
        let Some(date) = parse_date(response) else { return };
        let replace = |last| (date > last || last - date > MAX_DATE_LAG.as_secs()).then_some(date);
        self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, replace).ok();
    }
}

fn parse_date(response: &HttpResponse) -> Option<u64> {
    let date = httpdate::parse_http_date(response.headers().get("date")?.to_str().ok()?).ok()?;
    Some(date.duration_since(UNIX_EPOCH).ok()?.as_secs())
}
