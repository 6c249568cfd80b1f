//! Endpoint selection, retries and response decoding.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use reqwest::{Certificate, Method, RequestBuilder, Response, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    ApiCredentials, ApiError, ErrorCode, IDEMPOTENCY_KEY_HEADER, JobEvent, Progress,
    REQUEST_AGE_HEADER, TEMPORARY_HEADER, TokenCondition, WRITE_LOSS_HEADER, WriteLossInfo,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Outlasts a failover. It doubles after each round over the endpoints, for calls that are slow.
const INITIAL_RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub struct ClientConfig {
    /// `http://HOST:PORT` or `https://HOST:PORT`.
    pub endpoints: Vec<String>,
    /// No attempt starts later than this after the call's first failure.
    pub retry_duration: Duration,
    /// Required for `https` endpoints, and refused for others.
    pub credentials: Option<ApiCredentials>,
}

impl ClientConfig {
    pub fn new(endpoints: Vec<String>) -> Self {
        let retry_duration = Duration::from_secs(60);
        Self { endpoints, retry_duration, credentials: None }
    }
}

#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    endpoints: Arc<[Url]>,
    /// The endpoint that last answered, where the next call starts.
    preferred_index: Arc<AtomicUsize>,
    retry_duration: Duration,
    bearer_token: Option<String>,
    creates_temporary_objects: bool,
}

enum AttemptError {
    /// The request was not sent.
    Connect(String),
    Api(ApiError),
}

impl Client {
    pub fn new(config: ClientConfig) -> Result<Self, ApiError> {
        let endpoints: Arc<[Url]> =
            config.endpoints.iter().map(|text| parse_endpoint(text)).collect::<Result<_, _>>()?;
        if endpoints.is_empty() {
            return Err(ApiError::new(ErrorCode::InvalidArgument, "the list of API URLs is empty"));
        }
        let ClientConfig { retry_duration, credentials, .. } = config;
        let has_tls = credentials.is_some();
        if let Some(url) = endpoints.iter().find(|url| (url.scheme() == "https") != has_tls) {
            let message = match has_tls {
                true => format!("API URL {url} must use https, because credentials are given"),
                false => format!("API URL {url} uses https, so it needs --credentials"),
            };
            return Err(ApiError::new(ErrorCode::InvalidArgument, message));
        }
        let convert_error =
            |error| ApiError::new(ErrorCode::InvalidArgument, describe_error(&error));
        let authority = credentials.as_ref().map(|credentials| {
            Certificate::from_pem(credentials.authority_certificate_pem.as_bytes())
        });
        let http = reqwest::Client::builder()
            .tls_certs_only(authority.transpose().map_err(convert_error)?)
            // The authority belongs to one cluster, and certifies only its servers for this purpose.
            .tls_danger_accept_invalid_hostnames(has_tls)
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(CONNECT_TIMEOUT)
            .build()
            .map_err(convert_error)?;
        let bearer_token = credentials.map(|credentials| credentials.bearer_token);
        Ok(Self {
            http,
            endpoints,
            preferred_index: Arc::default(),
            retry_duration,
            bearer_token,
            creates_temporary_objects: false,
        })
    }

    /// Returns a client whose new empty volumes and snapshots are temporary.
    pub fn with_temporary_objects(&self) -> Self {
        Self { creates_temporary_objects: true, ..self.clone() }
    }

    pub(super) async fn send_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ApiError> {
        self.send_with_retries(method, path, None, |request| request.json(body), read_json).await
    }

    /// Sends a call that a loss of writes of `guarded_volume` refuses.
    pub(super) async fn post_json_with_query<T: DeserializeOwned>(
        &self,
        path: &str,
        guarded_volume: Option<&str>,
        query: &TokenCondition,
        body: &impl Serialize,
    ) -> Result<T, ApiError> {
        // The server compares `expected_token` instead of the age of the last loss.
        let guarded_volume = guarded_volume.filter(|_| query.expected_token.is_none());
        let add_parameters = |request: RequestBuilder| request.query(query).json(body);
        self.send_with_retries(Method::POST, path, guarded_volume, add_parameters, read_json).await
    }

    pub(super) async fn send_query<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        query: &impl Serialize,
    ) -> Result<T, ApiError> {
        self.send_with_retries(method, path, None, |request| request.query(query), read_json).await
    }

    /// Sends a GET in which `header` has the value `true`.
    pub(super) async fn get_with_header<T: DeserializeOwned>(
        &self,
        path: &str,
        header: &str,
    ) -> Result<T, ApiError> {
        let add_header = |request: RequestBuilder| request.header(header, "true");
        self.send_with_retries(Method::GET, path, None, add_header, read_json).await
    }

    pub(super) async fn send_deletion(
        &self,
        path: &str,
        volume_id: &str,
        query: &impl Serialize,
    ) -> Result<(), ApiError> {
        let add_parameters = |request: RequestBuilder| {
            request.query(query).header(crate::VOLUME_ID_HEADER, volume_id)
        };
        self.send_with_retries(Method::DELETE, path, None, add_parameters, read_json).await
    }

    /// Calls an endpoint that answers with lines of [`JobEvent`]. A retry starts the job again.
    pub(super) async fn run_job<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        report_progress: impl Fn(Progress),
    ) -> Result<T, ApiError> {
        let outage_timeout = self.retry_duration.as_millis() as u64;
        let read = |response, limit| read_job_events(response, limit, &report_progress);
        self.send_with_retries(
            Method::POST,
            path,
            None,
            |request| request.json(body).header(crate::OUTAGE_TIMEOUT_HEADER, outage_timeout),
            read,
        )
        .await
    }

    async fn send_with_retries<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        method: Method,
        path: &str,
        guarded_volume: Option<&str>,
        add_parameters: impl Fn(RequestBuilder) -> RequestBuilder,
        read_response: impl Fn(Response, Duration) -> F,
    ) -> Result<T, ApiError> {
        let idempotency_key = format!("{:032x}", rand::random::<u128>());
        let started_at = Instant::now();
        let first_index = self.preferred_index.load(Ordering::Relaxed);
        let mut response_timeout = INITIAL_RESPONSE_TIMEOUT;
        let mut first_failure = None;
        let mut last_error = None;
        loop {
            let mut connect_errors = Vec::new();
            for index in (first_index..self.endpoints.len()).chain(0..first_index) {
                let url = format!("{}v1/{path}", self.endpoints[index]);
                let request = self.http.request(method.clone(), url);
                let mut request =
                    add_parameters(request.header(IDEMPOTENCY_KEY_HEADER, &idempotency_key));
                let send = async {
                    if let Some(volume) = guarded_volume
                        && let Some(reading) =
                            self.read_write_loss(index, volume, response_timeout).await?
                    {
                        request = request.header(WRITE_LOSS_HEADER, reading);
                    }
                    let age = started_at.elapsed().as_millis() as u64;
                    self.send_attempt(request.header(REQUEST_AGE_HEADER, age), response_timeout)
                        .await
                };
                let result = match send.await {
                    Ok(response) => read_response(response, response_timeout).await,
                    Err(AttemptError::Api(error)) => Err(error),
                    Err(AttemptError::Connect(cause)) => {
                        connect_errors.push(format!("{} ({cause})", self.endpoints[index]));
                        continue;
                    }
                };
                match result {
                    Err(error) if error.is_retryable() => last_error = Some(error),
                    result => {
                        self.preferred_index.store(index, Ordering::Relaxed);
                        return result;
                    }
                }
                if has_expired(&mut first_failure, self.retry_duration) {
                    break;
                }
            }
            // With no server reached yet, the addresses are probably wrong: fail at once.
            let Some(error) = &last_error else {
                let message = format!("cannot connect to {}", connect_errors.join(", "));
                return Err(ApiError::new(ErrorCode::Unavailable, message));
            };
            if has_expired(&mut first_failure, self.retry_duration) {
                return Err(error.clone());
            }
            response_timeout =
                (response_timeout * 2).min(self.retry_duration.max(response_timeout));
            sleep(RETRY_DELAY).await;
        }
    }

    /// Returns `None` if the server has no reading. The attempt itself reports a permanent error.
    async fn read_write_loss(
        &self,
        endpoint_index: usize,
        volume: &str,
        response_timeout: Duration,
    ) -> Result<Option<String>, AttemptError> {
        let url = format!("{}v1/volumes/{volume}/write-loss", self.endpoints[endpoint_index]);
        let response = match self.send_attempt(self.http.get(url), response_timeout).await {
            Err(AttemptError::Api(error)) if !error.is_retryable() => return Ok(None),
            result => result?,
        };
        let info = read_json::<WriteLossInfo>(response, response_timeout).await;
        Ok(info.map_err(AttemptError::Api)?.reading)
    }

    async fn send_attempt(
        &self,
        mut request: RequestBuilder,
        response_timeout: Duration,
    ) -> Result<Response, AttemptError> {
        if self.creates_temporary_objects {
            request = request.header(TEMPORARY_HEADER, "true");
        }
        if let Some(token) = &self.bearer_token {
            request = request.bearer_auth(token);
        }
        let response = send_request(request, response_timeout).await?;
        if response.status().is_success() {
            return Ok(response);
        }
        // A load balancer's own error page is not an `ApiError`.
        let status = response.status();
        let code =
            if status.is_server_error() { ErrorCode::Unavailable } else { ErrorCode::Internal };
        let fallback = ApiError::new(code, format!("{} returned status {status}", response.url()));
        let server = response.url().origin().ascii_serialization();
        let error = read_json(response, response_timeout).await.unwrap_or(fallback);
        Err(AttemptError::Api(explain_unknown_request(error, &server)))
    }
}

/// The client sends only the paths, parameters and fields of its own release, so a `server` that
/// does not know one of them runs another release.
fn explain_unknown_request(error: ApiError, server: &str) -> ApiError {
    let prefixes = ["unknown path;", "unknown query parameter ", "Failed to deserialize the JSON"];
    if !prefixes.iter().any(|prefix| error.message.starts_with(prefix)) {
        return error;
    }
    let message = format!(
        "{server} does not support this request; upgrade that server if it is older than this \
         program ({})",
        error.message
    );
    ApiError { message, ..error }
}

async fn send_request(
    request: RequestBuilder,
    response_timeout: Duration,
) -> Result<Response, AttemptError> {
    match timeout(response_timeout, request.send()).await {
        Ok(Err(error)) if error.is_connect() => Err(AttemptError::Connect(describe_error(&error))),
        Ok(result) => result.map_err(|error| AttemptError::Api(convert_transport_error(error))),
        Err(_) => Err(AttemptError::Api(create_timeout_error(response_timeout))),
    }
}

/// Counts `duration` from the first call.
fn has_expired(start: &mut Option<Instant>, duration: Duration) -> bool {
    start.get_or_insert_with(Instant::now).elapsed() >= duration
}

/// Returns a URL that ends with a slash.
fn parse_endpoint(text: &str) -> Result<Url, ApiError> {
    Url::parse(&format!("{}/", text.trim().trim_end_matches('/')))
        .ok()
        .filter(|url| matches!(url.scheme(), "http" | "https"))
        .ok_or_else(|| {
            let message = format!("API URL {text:?} is not http://HOST:PORT or https://HOST:PORT");
            ApiError::new(ErrorCode::InvalidArgument, message)
        })
}

async fn read_json<T: DeserializeOwned>(
    response: Response,
    response_timeout: Duration,
) -> Result<T, ApiError> {
    let body = receive(response_timeout, response.bytes()).await?;
    // An empty body stands for `()`.
    parse_json(if body.is_empty() { b"null" } else { &body })
}

async fn read_job_events<T: DeserializeOwned>(
    mut response: Response,
    response_timeout: Duration,
    report_progress: impl Fn(Progress),
) -> Result<T, ApiError> {
    let mut line = Vec::new();
    // The server repeats its progress periodically, so a timeout means that it has stopped.
    while let Some(chunk) = receive(response_timeout, response.chunk()).await? {
        for part in chunk.split_inclusive(|&byte| byte == b'\n') {
            line.extend_from_slice(part);
            if part.ends_with(b"\n") {
                match parse_json(&std::mem::take(&mut line))? {
                    JobEvent::Progress(progress) => report_progress(progress),
                    JobEvent::Report(report) => return Ok(report),
                    JobEvent::Error(error) => return Err(error),
                }
            }
        }
    }
    Err(ApiError::new(ErrorCode::Unavailable, "the response ended before the job's report"))
}

async fn receive<T>(
    response_timeout: Duration,
    future: impl Future<Output = reqwest::Result<T>>,
) -> Result<T, ApiError> {
    let result = timeout(response_timeout, future).await;
    result.map_err(|_| create_timeout_error(response_timeout))?.map_err(convert_transport_error)
}

fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    serde_json::from_slice(body).map_err(|error| {
        ApiError::new(ErrorCode::Internal, format!("the response is malformed: {error}"))
    })
}

fn create_timeout_error(duration: Duration) -> ApiError {
    let message = format!("the server did not respond within {duration:?}; the outcome is unknown");
    ApiError::new(ErrorCode::Unavailable, message)
}

fn convert_transport_error(error: reqwest::Error) -> ApiError {
    let origin = error.url().map(|url| format!(" to {}", url.origin().ascii_serialization()));
    let message = format!(
        "the connection{} failed ({}); the outcome is unknown",
        origin.unwrap_or_default(),
        describe_error(&error)
    );
    ApiError::new(ErrorCode::Unavailable, message)
}

/// Returns the root cause, since reqwest's own message is generic.
fn describe_error(mut error: &dyn Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}
