//! The HTTP API, health checks and metrics: a thin layer over the services of [`Server`].
// This module never runs in the simulator.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod attempt;
mod backups;
mod clock;
mod cluster;
mod error;
mod guard;
mod jobs;
mod listener;
mod metrics;
mod outage;
mod parameters;
mod snapshots;
mod temporary;
mod tenant_scope;
mod tenants;
mod volumes;

pub use self::error::{HttpError, HttpResult, convert_rejection};
use std::io;
use std::sync::Arc;

use axum::routing::get;
use axum::{Extension, Json, Router, middleware};
use snapdisk_api::{ApiError, IDEMPOTENCY_KEY_HEADER};
use snapdisk_security::ServerCredentials;
use snapdisk_store::CountingStore;
use tokio::net::TcpListener;
use utoipa::OpenApi;
use utoipa::openapi::path::{ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, ObjectBuilder, Ref, ResponseBuilder, Type};
use utoipa_axum::router::OpenApiRouter;

use crate::Server;

#[derive(OpenApi)]
#[openapi(
    info(title = "snapdisk", description = "Any server of a cluster answers any call."),
    components(schemas(ApiError)),
    // A server without credentials needs no token.
    security(("token" = []), ())
)]
struct DocumentHeader;

/// Serves the API until the future is dropped. With `credentials` it requires HTTPS and a token.
pub async fn serve_api(
    server: Server,
    store: Arc<CountingStore>,
    credentials: Option<Arc<ServerCredentials>>,
    listener: TcpListener,
) -> io::Result<()> {
    let is_loopback = listener.local_addr()?.ip().is_loopback();
    let admission = server.connections.api_admission.clone();
    let response_budget = server.connections.response_budget.clone();
    let guard =
        Arc::new(guard::Guard::new(credentials.clone(), is_loopback, admission, response_budget));
    let registry = metrics::create_registry(server.clone(), store);
    let runtime = &server.cluster.node.runtime;
    let _sampler = runtime.spawn(metrics::sample_scheduling_delay(runtime.clone()));
    let clock = clock::ServerClock::new(runtime.clone());
    let _ticker = runtime.spawn(clock.clone().record_ticks());
    let paths = Arc::new(create_openapi_document().paths);
    let router = Router::from(create_routes())
        .layer(middleware::from_fn_with_state(paths, parameters::refuse_unknown_input))
        .route("/openapi.json", get(async || Json(create_openapi_document())))
        .route("/metrics", get(metrics::get_metrics).with_state(registry))
        .layer(middleware::from_fn_with_state(server.clone(), tenant_scope::enforce_tenant_scope))
        .layer(middleware::from_fn_with_state(server.clone(), guard::register_keyless_request))
        .layer(Extension(credentials.clone()))
        .layer(Extension(clock))
        .layer(middleware::from_fn_with_state(guard, guard::admit_request))
        .layer(middleware::from_fn_with_state(
            server.cluster.node.clone(),
            outage::report_store_outage,
        ))
        // Probes need no token, and answer also when the server is at its request limit.
        .route("/healthz", get(cluster::check_health))
        .route("/readyz", get(cluster::check_readiness))
        .route("/livez", get(async || "ok\n"))
        .with_state(server);
    listener::serve_connections(listener, credentials, router).await
}

fn create_routes() -> OpenApiRouter<Server> {
    OpenApiRouter::with_openapi(DocumentHeader::openapi())
        .merge(volumes::create_routes())
        .merge(snapshots::create_routes())
        .merge(tenants::create_routes())
        .merge(backups::create_routes())
        .merge(cluster::create_routes())
}

/// Adds what the middleware gives all operations: the token, the idempotency key and the errors.
fn create_openapi_document() -> utoipa::openapi::OpenApi {
    let mut document = create_routes().into_openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    let error = ResponseBuilder::new()
        .description("A failure. Only the code `unavailable` (status 503) is worth a retry.")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ApiError"))))
        .build();
    let key = ParameterBuilder::new()
        .name(IDEMPOTENCY_KEY_HEADER)
        .parameter_in(ParameterIn::Header)
        .description(Some("A unique string. Retries that repeat it have their effect once."))
        .schema(Some(ObjectBuilder::new().schema_type(Type::String).min_length(Some(1))))
        .build();
    for item in document.paths.paths.values_mut() {
        for operation in [&mut item.post, &mut item.put, &mut item.delete].into_iter().flatten() {
            operation.parameters.get_or_insert_default().push(key.clone().into());
        }
        for operation in
            [&mut item.get, &mut item.post, &mut item.put, &mut item.delete].into_iter().flatten()
        {
            operation.responses.responses.insert("default".to_owned(), error.clone().into());
        }
    }
    document
}
