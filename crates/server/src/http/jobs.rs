//! Long calls, which answer with one line of JSON for each event.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::Serialize;
use snapdisk_api::{ApiError, ErrorCode, Grant, JobEvent, Progress};
use snapdisk_cluster::Node;
use tokio::time::timeout;

use super::outage::wait_for_outage;
use crate::Server;

/// Progress is sent also when it is unchanged, so that a client can detect a silent server.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

pub type ReportProgress = Box<dyn Fn(Progress) + Send + Sync>;

async fn wait_for_revocation(node: &Node, grant: &Grant) -> ApiError {
    let Some(authenticator) = &node.authenticator else { return std::future::pending().await };
    authenticator.wait_until_revoked(grant).await;
    ApiError::new(ErrorCode::Unauthenticated, format!("credential {:?} is revoked", grant.name))
}

/// Runs a job in a task, which a disconnect, a store outage or the revocation of `grant` cancels.
pub fn stream_job<T, F>(
    server: Server,
    grant: Grant,
    outage_timeout: Duration,
    start: impl FnOnce(Server, ReportProgress) -> F,
) -> Response
where
    T: Serialize + Send + 'static,
    F: Future<Output = Result<T, ApiError>> + Send + 'static,
{
    let progress = Arc::new(Mutex::new(Progress::default()));
    let latest = progress.clone();
    let node = server.cluster.node.clone();
    let job = start(server, Box::new(move |update| *latest.lock() = update));
    let job = async move {
        tokio::select! {
            biased;
            error = wait_for_revocation(&node, &grant) => Err(error),
            result = job => result,
            outage = wait_for_outage(&node, outage_timeout) => {
                Err(ApiError::new(ErrorCode::Unavailable, outage.to_string()))
            }
        }
    };
    let task = snapdisk_runtime::system::create_runtime().spawn(job);
    let events = stream::unfold(Some((task, progress)), |state| async {
        let (mut task, progress) = state?;
        Some(match timeout(PROGRESS_INTERVAL, &mut task).await {
            Ok(result) => (result.map_or_else(JobEvent::Error, JobEvent::Report), None),
            Err(_) => {
                let event = JobEvent::Progress(*progress.lock());
                (event, Some((task, progress)))
            }
        })
    });
    let lines = events.map(|event| serde_json::to_string(&event).map(|line| line + "\n"));
    ([(CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response()
}
