//! The calls that a tenant's credential may make. Every other route refuses it.

use axum::Extension;
use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use futures::FutureExt;
use snapdisk_api::{Access, ApiError, ErrorCode, Grant};

use super::error::HttpResult;
use crate::Server;
use crate::grant_scope::GrantScope;

/// Each call with the access that it needs to the volumes whose names it resolves. A handler may be
/// added only if it resolves them through the catalog, and in the task of the request.
const PERMITTED_CALLS: &[(&str, &str, Access)] = &[
    ("GET", "/openapi.json", Access::Read),
    ("GET", "/v1/addresses", Access::Read),
    ("GET", "/v1/status", Access::Read),
    ("GET", "/v1/tenants", Access::Read),
    ("GET", "/v1/tenants/{name}", Access::Read),
    ("GET", "/v1/usage/volumes", Access::Read),
    ("GET", "/v1/volumes", Access::Read),
    ("GET", "/v1/volumes/{name}", Access::Read),
    ("GET", "/v1/volumes/{name}/holds", Access::Read),
    ("GET", "/v1/volumes/{name}/snapshots", Access::Read),
    ("GET", "/v1/volumes/{name}/snapshots/{snapshot}/diff/{newer}", Access::Read),
    ("GET", "/v1/volumes/{name}/write-loss", Access::Read),
    ("POST", "/v1/volumes", Access::Write),
    ("POST", "/v1/volumes/{name}/detach", Access::Write),
    ("POST", "/v1/volumes/{name}/fork", Access::Read),
    ("POST", "/v1/volumes/{name}/recover", Access::Write),
    ("POST", "/v1/volumes/{name}/reset-export", Access::Write),
    ("POST", "/v1/volumes/{name}/resize", Access::Write),
    ("POST", "/v1/volumes/{name}/restore", Access::Write),
    ("POST", "/v1/volumes/{name}/settings", Access::Write),
    ("POST", "/v1/volumes/{name}/snapshots", Access::Write),
    ("PUT", "/v1/volumes/{name}/schedule", Access::Write),
    ("DELETE", "/v1/volumes/{name}", Access::Write),
    ("DELETE", "/v1/volumes/{name}/holds/{id}", Access::Write),
    ("DELETE", "/v1/volumes/{name}/snapshots/{snapshot}", Access::Write),
];

/// The routes of [`PERMITTED_CALLS`] that reveal nothing of a tenant.
const CLUSTER_ROUTES: [&str; 3] = ["/openapi.json", "/v1/addresses", "/v1/status"];

/// Must follow `admit_request`, which authenticates the caller.
pub async fn enforce_tenant_scope(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    mut request: Request,
    next: Next,
) -> HttpResult<Response> {
    let Some(tenant) = grant.get_tenant() else { return Ok(next.run(request).await) };
    let method = request.method().as_str();
    let route = request.extensions().get::<MatchedPath>().map(MatchedPath::as_str);
    let Some(&(_, route, access)) =
        PERMITTED_CALLS.iter().find(|it| (it.0, Some(it.1)) == (method, route))
    else {
        let (name, path) = (&grant.name, request.uri().path());
        let message = format!(
            "credential {name:?} is limited to tenant {tenant}, and may not call {method} {path}"
        );
        return Err(ApiError::new(ErrorCode::PermissionDenied, message).into());
    };
    // This server may have missed the deletion of the tenant, whose name another customer then has.
    if let Some(authenticator) = &server.cluster.node.authenticator
        && !CLUSTER_ROUTES.contains(&route)
    {
        server.tenants.refresh_revocations().await?;
        if authenticator.wait_until_revoked(&grant).now_or_never().is_some() {
            let message = format!("credential {:?} is revoked", grant.name);
            return Err(ApiError::new(ErrorCode::Unauthenticated, message).into());
        }
    }
    let scope = GrantScope::new(&grant, access);
    request.extensions_mut().insert(scope.grant.clone());
    Ok(scope.run_request(next.run(request)).await)
}
