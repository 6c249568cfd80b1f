//! Refuses a snapshot that may lack a write which was acknowledged before its request.
//!
//! The guard resolves a request to one [`Precondition`], with the first manifest that the attempt
//! reads. Unless the request names a token, the last loss in that manifest must precede the request,
//! and the precondition is that no other loss follows it.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use snapdisk_format::manifest::write_loss::WriteLossId;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::{ExportToken, LogId};
use snapdisk_model::{CatalogError, LossReadingId, ObservedLoss, RequestContext, RequestId};
use snapdisk_records::Versioned;
use snapdisk_runtime::{Instant, Runtime};

use crate::errors::create_missing_volume_error;
use crate::loss_age::{RequestStart, WriteLossSource, add_drift_margin};
use crate::precondition::{Precondition, create_loss_error};

const MAX_REMEMBERED_REQUEST_COUNT: usize = 8192;

pub struct LossGuard {
    runtime: Runtime,
    evidence: Evidence,
    history: RequestHistory,
    /// The recipient's incarnations that had ended before the request.
    earlier_logs: Vec<LogId>,
    loss_source: Option<Box<dyn WriteLossSource>>,
    precondition: OnceLock<Precondition>,
}

/// The strongest evidence in a request of the volume's state when the request was sent.
#[derive(Clone, Copy)]
enum Evidence {
    Token(ExportToken),
    Reading(ObservedLoss),
    Age,
}

/// The state that all attempts of a request on one server share.
#[derive(Clone)]
struct RequestHistory {
    start: RequestStart,
    /// The loss that an attempt has found to precede the request.
    preceding_loss: Arc<OnceLock<WriteLossId>>,
}

/// The most recent requests, oldest first, for retries that do not state their age.
#[derive(Default)]
pub(crate) struct RecentRequests(VecDeque<(RequestId, RequestHistory)>);

impl RecentRequests {
    fn record_attempt(&mut self, runtime: &Runtime, context: &RequestContext) -> RequestHistory {
        let (start, now) = (RequestStart::new(runtime, context.age), runtime.now());
        if let Some((_, known)) = self.0.iter().rfind(|(id, _)| *id == context.id) {
            let start = std::cmp::max_by_key(known.start, start, |it| it.get_max_age(now));
            return RequestHistory { start, ..known.clone() };
        }
        if self.0.len() == MAX_REMEMBERED_REQUEST_COUNT {
            self.0.pop_front();
        }
        let history = RequestHistory { start, preceding_loss: Arc::default() };
        self.0.push_back((context.id, history.clone()));
        history
    }
}

impl LossGuard {
    pub(crate) fn new(
        runtime: &Runtime,
        recent_requests: &mut RecentRequests,
        context: &RequestContext,
    ) -> Result<Self, CatalogError> {
        let evidence = match &context.expected_token {
            Some(token) => Evidence::Token(parse_token(token)?),
            None => context.observed_loss.map_or(Evidence::Age, Evidence::Reading),
        };
        Ok(Self {
            runtime: runtime.clone(),
            evidence,
            history: recent_requests.record_attempt(runtime, context),
            earlier_logs: Vec::new(),
            loss_source: None,
            precondition: OnceLock::new(),
        })
    }

    /// Lets the guard recognize a volume whose owner was an earlier incarnation of this server.
    /// Those of `earlier_logs` must have ended before `running_at`.
    pub fn with_recipient(self, earlier_logs: Vec<LogId>, running_at: Instant) -> Self {
        let now = self.runtime.now();
        let is_older = running_at <= now && now - running_at >= self.history.start.get_max_age(now);
        if is_older { Self { earlier_logs, ..self } } else { self }
    }

    /// Without a source, a request that has only its age is refused after any loss.
    pub fn with_loss_source(self, source: impl WriteLossSource + 'static) -> Self {
        Self { loss_source: Some(Box::new(source)), ..self }
    }

    /// Returns the request's precondition if `manifest` satisfies it. `manifest` must have been read
    /// after the attempt was received.
    pub async fn check_manifest(
        &self,
        manifest: &Versioned<Manifest>,
    ) -> Result<Precondition, CatalogError> {
        if manifest.state != VolumeState::Ready {
            return Err(create_missing_volume_error(&manifest.name));
        }
        let precondition = match self.precondition.get() {
            Some(&precondition) => precondition,
            None => self.resolve_precondition(manifest).await?,
        };
        self.precondition.get_or_init(|| precondition).check_manifest(&self.runtime, manifest)?;
        Ok(precondition)
    }

    async fn resolve_precondition(
        &self,
        manifest: &Versioned<Manifest>,
    ) -> Result<Precondition, CatalogError> {
        if let Evidence::Token(token) = self.evidence {
            return Ok(Precondition::Token(token));
        }
        let id = manifest.last_write_loss.get_id();
        let is_loss_earlier = self.history.preceding_loss.get() == Some(&id)
            || self.follows_last_loss(manifest).await?;
        if !is_loss_earlier {
            self.runtime.mark_coverage("snapshot_refused_by_age");
            return Err(create_loss_error(manifest));
        }
        self.history.preceding_loss.get_or_init(|| id);
        // If the owner had ended before the request, its takeover records a loss that precedes it.
        let has_owner_ended = match self.evidence {
            Evidence::Reading(_) => self.has_observed_end(manifest.token),
            _ => manifest.has_earlier_incarnation_as_owner(&self.earlier_logs),
        };
        Ok(if has_owner_ended { Precondition::None } else { Precondition::LastLoss(id) })
    }

    async fn follows_last_loss(
        &self,
        manifest: &Versioned<Manifest>,
    ) -> Result<bool, CatalogError> {
        let loss = &manifest.last_write_loss;
        match (self.evidence, &self.loss_source) {
            (Evidence::Reading(_), _) => Ok(self.has_observed_loss(convert_loss_id(loss.get_id()))
                || loss.ended_token.is_some_and(|token| self.has_observed_end(token))
                || self.has_observed_end(manifest.token)),
            (_, Some(source)) => {
                self.history.start.follows_last_loss(&self.runtime, &**source, manifest).await
            }
            (_, None) => Ok(loss.get_id() == WriteLossId::None),
        }
    }

    /// Reports whether the caller has read that the owner of `token` had ended before the request.
    fn has_observed_end(&self, token: ExportToken) -> bool {
        self.has_observed_loss(LossReadingId::Pending { ended_token: token.0 })
    }

    /// Reports whether the caller has read the loss `id`, and found it older than its request.
    fn has_observed_loss(&self, id: LossReadingId) -> bool {
        let Evidence::Reading(ObservedLoss { reading, request_age }) = self.evidence else {
            return false;
        };
        reading.id == id
            && (id == LossReadingId::None || reading.min_age > add_drift_margin(request_age))
    }
}

pub fn convert_loss_id(id: WriteLossId) -> LossReadingId {
    match id {
        WriteLossId::None => LossReadingId::None,
        WriteLossId::Recorded { new_token } => LossReadingId::Recorded { new_token: new_token.0 },
    }
}

/// An unescaped `+` in a query is decoded as a space.
fn parse_token(text: &str) -> Result<ExportToken, CatalogError> {
    let text = text.trim();
    text.rsplit_once(['+', ' ']).map_or(text, |(_, token)| token).parse().map_err(|_| {
        let message = format!("expected_token {text:?} is neither TOKEN nor NAME+TOKEN");
        CatalogError::InvalidArgument(message)
    })
}
