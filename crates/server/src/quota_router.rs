//! Sends all requests for one tenant's quota to one member, which commits them together.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, CatalogError, ErrorCode};
use snapdisk_catalog::tenants::{QuotaDecision, QuotaLedger, QuotaRequest};
use snapdisk_cluster::{Cluster, FailureDetector, Membership, Node, ServerRequest};

/// A server that has no answer by then commits the request itself. That is safe, but may conflict.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RequestQuota(QuotaRequest);

impl ServerRequest for RequestQuota {
    const NAME: &str = "RequestQuota";
    type Handler = QuotaCoordinator;
    type Response = QuotaDecision;

    async fn execute(self, coordinator: &QuotaCoordinator) -> Result<QuotaDecision, ApiError> {
        Ok(coordinator.ledger.decide_request(self.0).await?)
    }
}

#[derive(Clone)]
pub(crate) struct QuotaCoordinator {
    node: Arc<Node>,
    membership: Arc<Membership>,
    failure_detector: Arc<FailureDetector>,
    ledger: QuotaLedger,
}

impl QuotaCoordinator {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            node: cluster.node.clone(),
            membership: cluster.membership.clone(),
            failure_detector: cluster.failure_detector.clone(),
            ledger: QuotaLedger::new(cluster.node.runtime.clone(), cluster.node.store.clone()),
        }
    }

    pub async fn route_request(
        &self,
        request: QuotaRequest,
    ) -> Result<QuotaDecision, CatalogError> {
        let members = self.membership.get_members();
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let coordinator =
            members.iter().max_by_key(|it| hasher.hash_one((&request.tenant, it.log.0)));
        if let Some(peer) = coordinator.filter(|member| !self.node.is_self(member)) {
            let call = self.failure_detector.call_peer(peer, RequestQuota(request.clone()));
            match self.node.runtime.timeout(COORDINATOR_TIMEOUT, call).await {
                Ok(Ok(decision)) => return Ok(decision),
                Ok(Err(error)) if error.code == ErrorCode::NotFound => {
                    return Err(error.into_catalog_error());
                }
                _ => self.node.runtime.mark_coverage("quota_coordinator_bypassed"),
            }
        }
        self.ledger.decide_request(request).await
    }
}
