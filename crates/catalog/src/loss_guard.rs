//! Refuses a snapshot that may lack a write which was acknowledged before its request.
//!
//! The first manifest that an attempt reads names the volume's last loss of writes. The guard
//! requires that the cause of that loss precedes the request, and that no other loss follows it
//! until the snapshot is committed.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::write_loss::{WriteLoss, WriteLossId};
use snapdisk_format::{ExportToken, LogId};
use snapdisk_model::{CatalogError, MAX_REQUEST_DELAY, ObservedLoss, RequestContext, RequestId};
use snapdisk_records::Versioned;
use snapdisk_runtime::{Instant, Runtime};

use crate::errors::create_missing_volume_error;

const MAX_REMEMBERED_REQUEST_COUNT: usize = 8192;

/// A manifest has the age of its last loss as of its commit. Only the owner knows the current one.
#[async_trait]
pub trait WriteLossSource: Send + Sync {
    /// A volume without an owner gets a new one.
    async fn query_last_loss(
        &self,
        manifest: &Versioned<Manifest>,
    ) -> Result<WriteLoss, CatalogError>;

    /// Returns an upper bound on the pauses that this server's clock has omitted after `since`.
    async fn measure_clock_stops(&self, since: Instant) -> Result<Duration, CatalogError>;
}

/// A call that ends an attachment with a loss replies this late. A [`LossGuard`] can then prove that
/// the loss precedes the caller's next request, despite its margin for clock drift.
pub const LOSS_REPLY_DELAY: Duration = Duration::from_millis(250);

pub struct LossGuard {
    runtime: Runtime,
    start: RequestStart,
    observed_loss: Option<ObservedLoss>,
    expected_token: Option<ExportToken>,
    /// The recipient's earlier incarnations, if it is older than the request.
    earlier_logs: Vec<LogId>,
    loss_source: Option<Box<dyn WriteLossSource>>,
    last_loss: OnceLock<Option<WriteLossId>>,
    preceding_loss: PrecedingLoss,
}

/// The loss that an attempt has found to precede its request. All attempts on one server share it.
type PrecedingLoss = Arc<OnceLock<WriteLossId>>;

#[derive(Clone, Copy)]
struct RequestStart {
    received_at: Instant,
    age_when_received: Duration,
}

impl RequestStart {
    fn get_age(self, now: Instant) -> Duration {
        self.age_when_received.saturating_add(now - self.received_at)
    }
}

/// The most recent requests, oldest first, for retries that do not state their age.
#[derive(Default)]
pub(crate) struct RequestStarts(VecDeque<(RequestId, RequestStart, PrecedingLoss)>);

impl RequestStarts {
    /// Returns the earlier of `start` and the start that was recorded for `id`, and the request's
    /// [`PrecedingLoss`].
    fn record_attempt(
        &mut self,
        id: RequestId,
        start: RequestStart,
    ) -> (RequestStart, PrecedingLoss) {
        if let Some((_, known, loss)) = self.0.iter().rfind(|(known_id, ..)| *known_id == id) {
            let start = std::cmp::max_by_key(*known, start, |it| it.get_age(start.received_at));
            return (start, loss.clone());
        }
        if self.0.len() == MAX_REMEMBERED_REQUEST_COUNT {
            self.0.pop_front();
        }
        let loss = PrecedingLoss::default();
        self.0.push_back((id, start, loss.clone()));
        (start, loss)
    }
}

impl LossGuard {
    pub(crate) fn new(
        runtime: &Runtime,
        request_starts: &mut RequestStarts,
        RequestContext { id, age, expected_token, observed_loss }: &RequestContext,
    ) -> Result<Self, CatalogError> {
        let received_at = runtime.now();
        let start = RequestStart { received_at, age_when_received: *age };
        let (start, preceding_loss) = request_starts.record_attempt(*id, start);
        Ok(Self {
            runtime: runtime.clone(),
            expected_token: expected_token.as_deref().map(parse_token).transpose()?,
            start,
            observed_loss: *observed_loss,
            earlier_logs: Vec::new(),
            loss_source: None,
            last_loss: OnceLock::new(),
            preceding_loss,
        })
    }

    /// Lets the guard recognize a volume whose owner was an earlier incarnation of this server.
    /// Those of `earlier_logs` must have ended before `running_at`.
    pub fn with_recipient(self, earlier_logs: Vec<LogId>, running_at: Instant) -> Self {
        let RequestStart { received_at, age_when_received } = self.start;
        let is_older = running_at <= received_at
            && received_at - running_at >= add_drift_margin(age_when_received);
        if is_older && self.observed_loss.is_none() { Self { earlier_logs, ..self } } else { self }
    }

    pub fn with_loss_source(self, source: impl WriteLossSource + 'static) -> Self {
        Self { loss_source: Some(Box::new(source)), ..self }
    }

    /// Returns the token that the volume must still have when the snapshot is committed, if any.
    pub fn get_expected_token(&self) -> Option<ExportToken> {
        self.expected_token
    }

    /// Returns the loss that must still be the last one when the snapshot is committed, if any.
    /// `manifest` must have been read after the attempt was received.
    pub async fn check_manifest(
        &self,
        manifest: &Versioned<Manifest>,
    ) -> Result<Option<WriteLossId>, CatalogError> {
        if manifest.state != VolumeState::Ready {
            return Err(create_missing_volume_error(&manifest.name));
        }
        check_token(&self.runtime, manifest, self.expected_token)?;
        if self.last_loss.get().is_none() && self.expected_token.is_none() {
            self.check_first_manifest(manifest).await?;
            self.preceding_loss.get_or_init(|| manifest.last_write_loss.get_id());
        }
        let last_loss = *self.last_loss.get_or_init(|| {
            (!self.has_owner_ended(manifest)).then(|| manifest.last_write_loss.get_id())
        });
        check_last_loss(&self.runtime, manifest, last_loss).map(|()| last_loss)
    }

    /// Reports whether the only holder of the volume's unsaved writes had ended before the request.
    fn has_owner_ended(&self, manifest: &Manifest) -> bool {
        (manifest.has_earlier_incarnation_as_owner(&self.earlier_logs)
            || self.is_observed_before_request(get_pending_loss_id(manifest)))
            && self.expected_token.is_none()
    }

    async fn check_first_manifest(
        &self,
        manifest: &Versioned<Manifest>,
    ) -> Result<(), CatalogError> {
        let loss = &manifest.last_write_loss;
        let stop_duration = self.measure_clock_stops(loss).await?;
        // `has_owner_ended` proves nothing about `loss`: if the recipient was fenced during the
        // request, the owner can be a later incarnation, and `loss` the recipient's own.
        let mut is_failure_earlier = self.precedes_request(loss, stop_duration)
            || self.is_observed_before_request(get_pending_loss_id(manifest))
            || self.preceding_loss.get() == Some(&loss.get_id());
        if !is_failure_earlier
            && self.observed_loss.is_none()
            && let Some(source) = &self.loss_source
        {
            // A replaced owner may answer, and does not know of the loss that it has caused.
            let current = source.query_last_loss(manifest).await?;
            is_failure_earlier =
                current.get_id() == loss.get_id() && self.precedes_request(&current, stop_duration);
        }
        if !is_failure_earlier {
            self.runtime.mark_coverage("snapshot_refused_by_age");
            return Err(create_loss_error(manifest));
        }
        Ok(())
    }

    /// Returns zero unless `loss` is compared with an age from this server's clock.
    async fn measure_clock_stops(&self, loss: &WriteLoss) -> Result<Duration, CatalogError> {
        let needs_age = self.observed_loss.is_none() && loss.get_id() != WriteLossId::default();
        let Some(source) = self.loss_source.as_ref().filter(|_| needs_age) else {
            return Ok(Duration::ZERO);
        };
        let RequestStart { received_at, age_when_received } = self.start;
        source.measure_clock_stops(Instant(received_at.0.saturating_sub(age_when_received))).await
    }

    /// Reports whether the cause of `loss`, which has already been read, precedes the request.
    /// `stop_duration` is the part of the request's age that this server's clock may have omitted.
    fn precedes_request(&self, loss: &WriteLoss, stop_duration: Duration) -> bool {
        match self.observed_loss {
            // The reading may have named `loss` while it was pending.
            Some(_) => (std::iter::once(loss.get_id().0.0))
                .chain(loss.ended_token.map(|token| !token.0))
                .any(|id| self.is_observed_before_request(id)),
            None => {
                let age = self.start.get_age(self.runtime.now()).saturating_add(stop_duration);
                loss.is_older_than(add_drift_margin(age))
            }
        }
    }

    /// Reports whether the caller has read the loss `id`, and found it older than its request.
    fn is_observed_before_request(&self, id: u64) -> bool {
        self.observed_loss.is_some_and(|ObservedLoss { reading, request_age }| {
            reading.id == id && (id == 0 || reading.min_age > add_drift_margin(request_age))
        })
    }
}

/// Identifies, in a reading, the loss that the takeover from the ended owner of `manifest` will record.
pub fn get_pending_loss_id(manifest: &Manifest) -> u64 {
    !manifest.token.0
}

/// The margin exceeds the drift between the clocks that measure the ages of a request and a loss.
fn add_drift_margin(age: Duration) -> Duration {
    age.saturating_add(age / 8)
}

/// Reports whether the recorded age of the last loss refuses a caller who proves no age. That age
/// grows only while the volume has an owner.
pub fn has_recent_write_loss(manifest: &Manifest) -> bool {
    manifest.state == VolumeState::Ready
        && !manifest.last_write_loss.is_older_than(MAX_REQUEST_DELAY * 3 / 2)
}

/// A token never returns, so a manifest that has it proves the same of all earlier ones.
pub(crate) fn check_token(
    runtime: &Runtime,
    manifest: &Manifest,
    expected_token: Option<ExportToken>,
) -> Result<(), CatalogError> {
    match expected_token {
        Some(token) if token != manifest.token => {
            runtime.mark_coverage("snapshot_refused_by_token");
            let message = format!(
                "expected_token {token} is not the token of volume {}; a failover, a restore, an \
                 attach or a detach has replaced it",
                manifest.name
            );
            Err(CatalogError::FailedPrecondition(message))
        }
        _ => Ok(()),
    }
}

/// Fails if the volume has had a loss after `last_loss`.
pub(crate) fn check_last_loss(
    runtime: &Runtime,
    manifest: &Manifest,
    last_loss: Option<WriteLossId>,
) -> Result<(), CatalogError> {
    if last_loss.is_some_and(|id| id != manifest.last_write_loss.get_id()) {
        runtime.mark_coverage("snapshot_refused_by_write_loss");
        return Err(create_loss_error(manifest));
    }
    Ok(())
}

fn create_loss_error(manifest: &Manifest) -> CatalogError {
    let message = format!(
        "volume {} may have lost unflushed writes in a failover during this request, so the \
         request had no effect; a new command, or an API call with the current token as \
         expected_token, uses the content that remains",
        manifest.name
    );
    CatalogError::FailedPrecondition(message)
}

/// An unescaped `+` in a query is decoded as a space.
fn parse_token(text: &str) -> Result<ExportToken, CatalogError> {
    let text = text.trim();
    text.rsplit_once(['+', ' ']).map_or(text, |(_, token)| token).parse().map_err(|_| {
        let message = format!("expected_token {text:?} is neither TOKEN nor NAME+TOKEN");
        CatalogError::InvalidArgument(message)
    })
}
