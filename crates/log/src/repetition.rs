//! Repeats the late entries of a log on its [secondary shard](crate::secondary), and activates that shard.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_format::log::{SecondaryUse, encode_seal};
use snapdisk_format::{EntryNumber, Feature, RecordNumber, keys};
use snapdisk_store::ETag;

use crate::cleanup::compute_cleanup_start;
use crate::entry_copy::upload_pair;
use crate::handle::Log;
use crate::lease::Fenced;
use crate::retried_writes::overwrite_owned_record;
use crate::secondary::SecondaryShard;
use crate::secondary::policy::UPLOAD_TIMEOUT;

/// Multiplies `max_entries_in_flight`, so that with the defaults commits continue for as long as the lease.
const WINDOW_FACTOR: usize = 3;
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// Follows a deactivation or a failed probe.
const MIN_ACTIVATION_INTERVAL: Duration = Duration::from_secs(5);
/// Each activation without a successful upload doubles that interval, since a shard may refuse only entries.
const MAX_ACTIVATION_INTERVAL: Duration = Duration::from_secs(320);
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub(crate) struct SentEntry {
    pub number: EntryNumber,
    /// The first record of the next entry.
    pub end: RecordNumber,
    pub bytes: Bytes,
}

/// Returns the limit on the entries that are sent, but not stored.
pub(crate) fn get_max_upload_count(log: &Log) -> usize {
    let is_ahead = log.find_acknowledged_end(log.get_stored_end()).is_some();
    log.config.max_entries_in_flight * if is_ahead { WINDOW_FACTOR } else { 1 }
}

/// Awaits the primary `upload` of `entry`, which must not be cancelled unless the log is fenced.
pub(crate) async fn repeat_late_upload(
    log: &Arc<Log>,
    secondary: &Arc<SecondaryShard>,
    entry: SentEntry,
    upload: impl Future<Output = Result<(), Fenced>>,
) -> Result<(), Fenced> {
    let (runtime, size_bytes) = (&log.runtime, entry.bytes.len() as u64);
    let (sent_at, delay) = (runtime.now(), secondary.state.lock().policy.find_delay(size_bytes));
    let deadline = delay.map(|delay| sent_at + delay);
    let mut is_late = false;
    let count_late_upload = async {
        if let Some(deadline) = deadline {
            runtime.sleep_until(deadline).await;
            is_late = true;
            secondary.state.update(|state| state.policy.late_upload_count += 1);
        }
        pending().await
    };
    let repeat = async {
        let start = secondary.state.wait_for(|state| {
            let now = runtime.now();
            let is_due = state.is_active
                && (state.policy.is_sample_due(now)
                    || deadline.is_some_and(|it| state.policy.is_repeat_due(now >= it)))
                && !log.store.is_congested(&secondary.objects.prefix);
            (is_due && state.policy.try_start_repeat(now, size_bytes)).then(|| {
                state.repeated_end = state.repeated_end.max(entry.number.add_entries(1));
            })
        });
        start.await;
        runtime.spawn_detached(repeat_upload(log.clone(), secondary.clone(), entry.clone()));
        pending().await
    };
    tokio::select! {
        biased;
        result = upload => result?,
        never = count_late_upload => match never as Infallible {},
        never = repeat => match never as Infallible {},
    }
    let now = runtime.now();
    secondary.state.update(|state| {
        state.policy.late_upload_count -= usize::from(is_late);
        state.policy.record_primary_upload(now, size_bytes, now - sent_at);
    });
    confirm_entry(log, secondary, &entry);
    Ok(())
}

async fn repeat_upload(log: Arc<Log>, secondary: Arc<SecondaryShard>, entry: SentEntry) {
    let (runtime, keys) = (&log.runtime, secondary.objects.get_keys(entry.number));
    let sent_at = runtime.now();
    runtime.record_event(&crate::events::LOG_ENTRY_REPEATED);
    let upload = async {
        upload_pair(runtime, &log.store, &keys, &entry.bytes).await?;
        log.ownership.store_check.confirm_upload(&keys[0]).await
    };
    let result = runtime.timeout(UPLOAD_TIMEOUT, upload).await;
    match result {
        Ok(Ok(())) if confirm_entry(&log, &secondary, &entry) => {
            runtime.mark_coverage("log_entry_acknowledged_by_secondary");
        }
        Ok(Err(Fenced)) => log.get_lease().fence(),
        _ => {}
    }
    let (now, size_bytes) = (runtime.now(), entry.bytes.len() as u64);
    let latency = result.is_ok().then(|| now - sent_at);
    secondary.state.update(|state| state.policy.finish_repeat(now, size_bytes, latency));
}

/// Returns whether this has acknowledged `entry`.
fn confirm_entry(log: &Log, secondary: &SecondaryShard, entry: &SentEntry) -> bool {
    let end = secondary.state.lock().confirm_entry(entry.number, entry.end);
    end.map(|end| log.acknowledge_records(end)).is_some()
}

/// Runs until it is cancelled.
pub(crate) async fn manage_secondary(log: Arc<Log>, secondary: Arc<SecondaryShard>) {
    tokio::select! {
        biased;
        never = activate_on_demand(&log, &secondary) => match never {},
        never = delete_stored_entries(&log, &secondary) => match never {},
    }
}

/// See `models/secondary-use.pml`.
async fn activate_on_demand(log: &Log, secondary: &SecondaryShard) -> Infallible {
    let (runtime, state) = (&log.runtime, &secondary.state);
    let (mut record, mut interval) = (UseRecord::default(), MIN_ACTIVATION_INTERVAL);
    loop {
        let is_permitted = || log.store.is_feature_active(Feature::SecondaryShard);
        state.wait_until(|it| it.policy.is_secondary_needed(runtime.now()) && is_permitted()).await;
        if probe_writes(log, secondary).await {
            record.store_use(log, true).await;
            log.secondary_use.store_set(true).await;
            runtime.record_event(&crate::events::SECONDARY_SHARD_ACTIVATED);
            interval = match repeat_entries_while_needed(log, secondary).await {
                true => MIN_ACTIVATION_INTERVAL,
                false => MAX_ACTIVATION_INTERVAL.min(interval * 2),
            };
            let repeated_end = state.lock().repeated_end;
            while log.get_stored_end() < repeated_end {
                runtime.sleep(BACKLOG_POLL_INTERVAL).await;
            }
            log.secondary_use.store_set(false).await;
            record.store_use(log, false).await;
            runtime.mark_coverage("secondary_shard_deactivated");
        }
        runtime.sleep(interval).await;
    }
}

/// Reports whether the secondary shard stores a seal, as a takeover would need. No entry has its number.
async fn probe_writes(log: &Log, secondary: &SecondaryShard) -> bool {
    let [key, _] = secondary.objects.get_keys(EntryNumber::MAX);
    let write = log.store.put_hint(&key, encode_seal(&key));
    matches!(log.runtime.timeout(PROBE_TIMEOUT, write).await, Ok(Ok(())))
}

/// Returns whether any upload has succeeded.
async fn repeat_entries_while_needed(
    log: &Log,
    SecondaryShard { state, .. }: &SecondaryShard,
) -> bool {
    let (runtime, activated_at) = (&log.runtime, log.runtime.now());
    state.update(|state| {
        state.is_active = true;
        state.policy.record_activation(activated_at);
    });
    let get_active_end = || state.lock().policy.get_active_end();
    while runtime.now() < get_active_end() {
        runtime.sleep_until(get_active_end()).await;
    }
    let mut state = state.lock();
    state.is_active = false;
    state.policy.record_deactivation();
    state.policy.has_succeeded_after(activated_at)
}

/// The last [`SecondaryUse`] that the log has stored.
#[derive(Default)]
struct UseRecord {
    version: u64,
    etag: Option<ETag>,
}

impl UseRecord {
    async fn store_use(&mut self, log: &Log, is_enabled: bool) {
        self.version += 1;
        let (key, record) = (
            keys::get_secondary_use_key(log.get_id()),
            SecondaryUse { version: self.version, is_enabled },
        );
        let write =
            overwrite_owned_record(&log.runtime, &log.store, &key, self.etag.take(), &record);
        self.etag = Some(write.await);
    }
}

async fn delete_stored_entries(log: &Log, secondary: &SecondaryShard) -> Infallible {
    let mut deleted_end = EntryNumber::default();
    loop {
        secondary.state.wait_until(|state| state.repeated_end > deleted_end).await;
        let repeated_end = secondary.state.lock().repeated_end;
        // The repeated uploads below `repeated_end` end meanwhile.
        log.runtime.sleep(log.config.cleanup_interval).await;
        let (start, end) = (compute_cleanup_start(deleted_end, &[]), log.get_stored_end());
        match secondary.objects.delete_entries(start, end).await {
            Ok(()) => deleted_end = end.min(repeated_end),
            Err(error) => tracing::warn!(%error, "could not delete repeated log entries"),
        }
    }
}
