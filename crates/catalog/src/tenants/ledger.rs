//! Commits the concurrent requests for one tenant's quota together.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use snapdisk_format::tenant::TenantRecord;
use snapdisk_model::CatalogError;
use snapdisk_records::{SwapOutcome, Versioned};
use snapdisk_runtime::{Backoff, Runtime};
use snapdisk_store::Store;
use tokio::sync::{mpsc, oneshot};

use super::request::{QuotaDecision, QuotaRequest};
use super::transaction::{Transaction, read_tenant_record, replace_tenant_record};
use crate::Router;

const MAX_BATCH_LENGTH: usize = 1000;
const MAX_QUEUE_LENGTH: usize = 10_000;
/// After this long without a request, a last transaction settles the reservations.
const SETTLEMENT_DELAY: Duration = Duration::from_secs(2);
const INITIAL_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

type DecisionResult = Result<QuotaDecision, CatalogError>;
type QueuedRequest = (QuotaRequest, oneshot::Sender<DecisionResult>);

/// Reaches a [`QuotaLedger`]. Any will do, but those of two servers conflict on a tenant's record.
#[async_trait]
pub trait QuotaRouter: Router {
    async fn request_quota(&self, request: QuotaRequest) -> DecisionResult;
}

/// One for each server. It runs a task for each tenant that has recent requests.
#[derive(Clone)]
pub struct QuotaLedger {
    runtime: Runtime,
    store: Store,
    queues: Arc<Mutex<BTreeMap<String, mpsc::Sender<QueuedRequest>>>>,
}

impl QuotaLedger {
    pub fn new(runtime: Runtime, store: Store) -> Self {
        Self { runtime, store, queues: Arc::default() }
    }

    pub async fn decide_request(&self, request: QuotaRequest) -> DecisionResult {
        let (tenant, (sender, receiver)) = (request.tenant.clone(), oneshot::channel());
        {
            let mut queues = self.queues.lock();
            let queue = queues.entry(tenant.clone()).or_insert_with(|| {
                let (queue, requests) = mpsc::channel(MAX_QUEUE_LENGTH);
                self.runtime.spawn_detached(self.clone().serve_tenant(tenant.clone(), requests));
                queue
            });
            // A full queue drops `sender`.
            drop(queue.try_send((request, sender)));
        }
        receiver.await.unwrap_or_else(|_| {
            Err(CatalogError::Unavailable(format!(
                "tenant {tenant} has too many requests in progress"
            )))
        })
    }

    async fn serve_tenant(self, tenant: String, mut queue: mpsc::Receiver<QueuedRequest>) {
        let mut cached_record = None;
        loop {
            let mut batch = Vec::new();
            let receive = queue.recv_many(&mut batch, MAX_BATCH_LENGTH);
            self.runtime.timeout(SETTLEMENT_DELAY, receive).await.ok();
            let is_idle = batch.is_empty();
            let requests: Vec<_> = batch.iter().map(|(request, _)| request).collect();
            let results = self.commit_requests(&tenant, &mut cached_record, &requests).await;
            let results = results.unwrap_or_else(|error| vec![Err(error); batch.len()]);
            for ((_, sender), result) in batch.into_iter().zip(results) {
                drop(sender.send(result));
            }
            let mut queues = self.queues.lock();
            if is_idle && queue.is_empty() {
                queues.remove(&tenant);
                return;
            }
        }
    }

    /// `cached_record` saves a round trip. The compare-and-swap fails if it is outdated.
    async fn commit_requests(
        &self,
        tenant: &str,
        cached_record: &mut Option<Versioned<TenantRecord>>,
        requests: &[&QuotaRequest],
    ) -> Result<Vec<DecisionResult>, CatalogError> {
        let Self { runtime, store, .. } = self;
        let mut backoff = Backoff::new(INITIAL_BACKOFF, MAX_BACKOFF);
        loop {
            let is_cached = cached_record.is_some();
            let current = match cached_record.take() {
                Some(record) => record,
                None => read_tenant_record(store, tenant).await?,
            };
            let mut transaction = Transaction::begin(runtime, store, &current, requests).await;
            let results = requests.iter().map(|it| transaction.decide_request(it)).collect();
            if transaction.record == current.value {
                // Without a swap, only a read that followed the requests justifies the results.
                if is_cached && !requests.is_empty() {
                    continue;
                }
                *cached_record = Some(current);
                return Ok(results);
            }
            match replace_tenant_record(runtime, store, tenant, &current, transaction.record)
                .await?
            {
                SwapOutcome::Applied(stored) => {
                    *cached_record = Some(stored);
                    return Ok(results);
                }
                SwapOutcome::Superseded(_) if is_cached => {}
                SwapOutcome::Superseded(_) => backoff.sleep_with_jitter(runtime).await,
            }
            runtime.mark_coverage("quota_transaction_superseded");
        }
    }
}
