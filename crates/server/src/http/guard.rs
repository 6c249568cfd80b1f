//! The checks and limits that precede every handler.

use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Extension;
use axum::body::{Bytes, HttpBody, to_bytes};
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Method};
use axum::middleware::Next;
use axum::response::Response;
use futures::future::OptionFuture;
use percent_encoding::percent_decode_str;
use snapdisk_api::{
    ApiError, CreateVolumeRequest, ErrorCode, Grant, IDEMPOTENCY_KEY_HEADER, RequestId,
};
use snapdisk_runtime::system::create_runtime;
use snapdisk_runtime::{FairBudget, FairPermit, TenantId};
use snapdisk_security::ServerCredentials;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::attempt::ReceiptTime;
use super::error::{HttpResult, convert_rejection};
use crate::Server;
use crate::admission::{CallAdmission, CallSubject};
use crate::connection_slots::ConnectionSlot;
use crate::yield_gate::YieldGate;

const MAX_BODY_BYTES: usize = 16 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_REQUESTS_IN_FLIGHT: usize = 8192;
/// A response of up to this length counts as a buffer of its connection.
const MAX_UNRESERVED_RESPONSE_BYTES: u64 = 32 << 10;

/// Keeps the reservation of a response's body until it has been sent.
struct ReservedBody {
    bytes: Bytes,
    _permit: FairPermit,
}

impl AsRef<[u8]> for ReservedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub struct Guard {
    credentials: Option<Arc<ServerCredentials>>,
    is_loopback: bool,
    requests: Arc<Semaphore>,
    response_budget: FairBudget,
    admission: Arc<CallAdmission>,
    /// Keeps a burst of calls from delaying commits on the processor.
    gate: YieldGate,
}

impl Guard {
    pub fn new(
        credentials: Option<Arc<ServerCredentials>>,
        is_loopback: bool,
        admission: Arc<CallAdmission>,
        response_budget: FairBudget,
    ) -> Self {
        Self {
            credentials,
            is_loopback,
            admission,
            gate: YieldGate::new(create_runtime()),
            requests: Arc::new(Semaphore::new(MAX_REQUESTS_IN_FLIGHT)),
            response_budget,
        }
    }

    /// Fails instead of waiting, since `response` is in memory already.
    async fn reserve_response(&self, response: Response) -> Result<Response, ApiError> {
        let length = response.body().size_hint().lower();
        if length <= MAX_UNRESERVED_RESPONSE_BYTES {
            return Ok(response);
        }
        let limit_bytes = self.response_budget.get_capacity_bytes();
        let byte_count = length.min(limit_bytes) as u32;
        let _permit =
            self.response_budget.try_reserve(TenantId::default(), byte_count).ok_or_else(|| {
                let message = format!(
                    "unsent responses have reached the server's limit of {limit_bytes} bytes"
                );
                ApiError::new(ErrorCode::Unavailable, message)
            })?;
        let (parts, body) = response.into_parts();
        let bytes = to_bytes(body, usize::MAX).await;
        let bytes = bytes.map_err(|error| ApiError::new(ErrorCode::Internal, error.to_string()))?;
        Ok(Response::from_parts(parts, Bytes::from_owner(ReservedBody { bytes, _permit }).into()))
    }

    fn authenticate(&self, headers: &HeaderMap) -> Result<Grant, ApiError> {
        let Some(credentials) = &self.credentials else {
            self.refuse_web_page(headers)?;
            return Ok(Grant::create_unrestricted());
        };
        let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        match header.and_then(|text| text.split_once(' ')) {
            Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => {
                credentials.verify_token(token.trim())
            }
            _ => Err(ApiError::new(
                ErrorCode::Unauthenticated,
                "the request has no `Authorization: Bearer` header",
            )),
        }
    }

    /// A browser sends `Origin` with every request that changes something. A page that has rebound
    /// its own DNS name to loopback can read without `Origin`, but sends that name as `Host`.
    fn refuse_web_page(&self, headers: &HeaderMap) -> Result<(), ApiError> {
        let message = match (headers.get(ORIGIN), headers.get(HOST)) {
            (Some(origin), _) => {
                format!("requests from web pages are refused: Origin is {origin:?}")
            }
            (None, Some(host)) if self.is_loopback && !is_loopback_host(host.as_bytes()) => {
                format!("Host is {host:?}; expected localhost or a loopback address")
            }
            _ => return Ok(()),
        };
        Err(ApiError::new(ErrorCode::PermissionDenied, message))
    }
}

fn is_loopback_host(header: &[u8]) -> bool {
    Authority::try_from(header).is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost")
            || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}

/// Returns `None` for a call that reads no manifest, or that limits its own concurrency.
fn find_call_subject(method: &Method, path: &str, body: &[u8]) -> Option<CallSubject> {
    let Some(name) = path.strip_prefix("/v1/volumes")?.split('/').nth(1) else {
        if method.is_safe() {
            return Some(CallSubject::AllVolumes);
        }
        // A creation reads the manifest of an existing volume with that name.
        let request: CreateVolumeRequest = serde_json::from_slice(body).ok()?;
        return Some(CallSubject::VolumeName(request.name));
    };
    Some(CallSubject::VolumeName(percent_decode_str(name).decode_utf8_lossy().into_owned()))
}

/// Gives the handler its [`Grant`], [`RequestId`] and [`ReceiptTime`] as extensions.
pub async fn admit_request(
    State(guard): State<Arc<Guard>>,
    request: Request,
    next: Next,
) -> HttpResult<Response> {
    let (mut parts, body) = request.into_parts();
    parts.extensions.insert(ReceiptTime(Instant::now()));
    let grant = guard.authenticate(&parts.headers)?;
    if let Some(slot) = parts.extensions.get().and_then(Weak::<ConnectionSlot>::upgrade) {
        slot.mark_authenticated();
    }
    let permit = guard.requests.clone().try_acquire_owned().map_err(|_| {
        ApiError::new(
            ErrorCode::Unavailable,
            format!("the server has reached its limit of {MAX_REQUESTS_IN_FLIGHT} requests"),
        )
    })?;
    let Ok(Ok(body)) = timeout(BODY_TIMEOUT, to_bytes(body, MAX_BODY_BYTES)).await else {
        let message = format!(
            "the body must have at most {MAX_BODY_BYTES} bytes, and arrive within {BODY_TIMEOUT:?}"
        );
        return Err(ApiError::new(ErrorCode::InvalidArgument, message).into());
    };
    let (method, path, credential) =
        (parts.method.clone(), parts.uri.path().to_owned(), grant.name.clone());
    let query = parts.uri.query().unwrap_or_default();
    let request_id = match parts.headers.get(IDEMPOTENCY_KEY_HEADER) {
        // An unset variable in a script would make each repetition of a call look like a retry.
        Some(key) if key.is_empty() => {
            let message = "the Idempotency-Key header is empty; expected a unique string";
            return Err(ApiError::new(ErrorCode::InvalidArgument, message).into());
        }
        // A key that is reused for another call must not make that call look like a retry.
        Some(key) => xxh3_64(
            &[format!("{credential} {method} {path}?{query} ").as_bytes(), key.as_bytes(), &body]
                .concat(),
        ),
        None => create_runtime().random_u64(),
    };
    parts.extensions.insert(RequestId(request_id));
    parts.extensions.insert(grant);
    let is_read_only = method.is_safe();
    let memory = find_call_subject(&method, &path, &body).map(|it| guard.admission.admit_call(it));
    let permit = (permit, OptionFuture::from(memory).await);
    guard.gate.yield_to_other_tasks().await;
    let handle = async move {
        let response = next.run(Request::from_parts(parts, body.into())).await;
        drop(permit);
        if !is_read_only {
            tracing::info!(%method, path, credential, status = response.status().as_u16(), "API call");
        }
        convert_rejection(response).await
    };
    if is_read_only {
        return Ok(guard.reserve_response(handle.await).await?);
    }
    // A change runs to completion although its client disconnects.
    let result = tokio::spawn(handle).await;
    Ok(result.map_err(|error| ApiError::new(ErrorCode::Unavailable, error.to_string()))?)
}

/// Must follow [`admit_request`], which gives a request without a key a random identifier.
pub async fn register_keyless_request(
    State(server): State<Server>,
    Extension(request_id): Extension<RequestId>,
    request: Request,
    next: Next,
) -> Response {
    let is_keyless = !request.headers().contains_key(IDEMPOTENCY_KEY_HEADER);
    let _registration = is_keyless.then(|| server.volumes.register_keyless_request(request_id));
    next.run(request).await
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use axum::routing::{get, post};
    use axum::{Router, middleware};
    use futures::FutureExt;
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;
    use snapdisk_api::{MAX_REQUEST_DELAY, REQUEST_AGE_HEADER};
    use snapdisk_emulator::MemoryStore;
    use snapdisk_store::{Store, StoreConfig};

    use super::*;
    use crate::http::attempt::Attempt;
    use crate::http::clock::ServerClock;

    const RESPONSE_BUDGET_BYTES: usize = 128 << 20;

    fn create_guard() -> Arc<Guard> {
        let store =
            Store::new(create_runtime(), Arc::new(MemoryStore::new()), StoreConfig::default());
        let admission = Arc::new(CallAdmission::new(store, 32, 64 << 20));
        Arc::new(Guard::new(None, false, admission, FairBudget::new(RESPONSE_BUDGET_BYTES)))
    }

    #[tokio::test]
    async fn unsent_responses_are_bounded() {
        let guard = create_guard();
        let router = Router::new()
            .route("/large", get(async || vec![0_u8; RESPONSE_BUDGET_BYTES / 2]))
            .route("/small", get(async || "ok"))
            .layer(middleware::from_fn_with_state(guard, admit_request));
        let service = TowerToHyperService::new(router);
        let call = async |path| {
            service.call(Request::get(path).body(Body::empty()).unwrap()).await.unwrap()
        };
        let responses = [
            call("/large").await,
            call("/large").await,
            call("/large").await,
            call("/small").await,
        ];
        assert_eq!(responses.map(|response| response.status()), [200, 200, 503, 200]);
        assert_eq!(call("/large").await.status(), 200);
    }

    #[tokio::test]
    async fn request_age_includes_the_wait_for_admission() {
        let guard = create_guard();
        let admit_call = || {
            // An invalid name needs no store request, and takes the smallest reservation.
            let subject = CallSubject::VolumeName(String::new());
            tokio::task::unconstrained(guard.admission.admit_call(subject)).now_or_never()
        };
        let permits: Vec<_> = std::iter::from_fn(admit_call).collect();
        let get_age = async |Attempt(context)| context.age.as_millis().to_string();
        let clock = ServerClock::new(create_runtime());
        let router = Router::new()
            .route("/v1/volumes/a/snapshots", post(get_age))
            .layer(Extension(clock))
            .layer(middleware::from_fn_with_state(guard.clone(), admit_request));
        let request = Request::post("/v1/volumes/a/snapshots").header(REQUEST_AGE_HEADER, 1000);
        let call = TowerToHyperService::new(router).call(request.body(Body::empty()).unwrap());
        let release = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            drop(permits);
        };
        let (response, ()) = tokio::join!(biased; call, release);
        let body = to_bytes(response.unwrap().into_body(), MAX_BODY_BYTES).await.unwrap();
        let age_milliseconds: u128 = serde_json::from_slice(&body).unwrap();
        assert!(
            age_milliseconds >= MAX_REQUEST_DELAY.as_millis() + 1100,
            "the age is {age_milliseconds} ms"
        );
    }
}
