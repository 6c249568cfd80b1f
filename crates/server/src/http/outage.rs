//! Names the object store as the cause of a call that its outage delays.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_cluster::Node;
use snapdisk_store::Outage;

use super::error::HttpResult;

/// Below the API client's first timeout, whose message would name this server as the cause.
const REPORT_DELAY: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// It must enclose the guard, which runs a change to completion in a task of its own.
pub async fn report_store_outage(
    State(node): State<Arc<Node>>,
    request: Request,
    next: Next,
) -> HttpResult<Response> {
    let suffix = if request.method().is_safe() { "" } else { "; the change may still take effect" };
    tokio::select! {
        biased;
        response = next.run(request) => Ok(response),
        outage = wait_for_outage(&node, Duration::ZERO) => {
            Err(ApiError::new(ErrorCode::Unavailable, format!("{outage}{suffix}")).into())
        }
    }
}

/// Ignores an outage that is shorter than both `timeout` and the call's time before it, which a
/// retry would have to repeat.
pub async fn wait_for_outage(node: &Node, timeout: Duration) -> Outage {
    let started_at = node.runtime.now();
    node.runtime.sleep(REPORT_DELAY).await;
    loop {
        let max_duration = timeout.min((node.runtime.now() - started_at) / 2);
        match node.store.get_outage().filter(|outage| outage.duration >= max_duration) {
            Some(outage) => return outage,
            None => node.runtime.sleep(POLL_INTERVAL).await,
        }
    }
}
