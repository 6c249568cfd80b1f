//! Refuses a response with a status of success that is not S3's answer to its request.
//!
//! S3 can send an `<Error>` document with status 200, and a proxy any page. The library would take
//! either for an empty listing, a stored object or the content of one.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use serde::Deserialize;

use super::paced_body::create_http_client;
use super::response_date::ResponseDate;

const MAX_QUOTED_BYTES: usize = 200;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct InvalidResponse(pub String);

impl InvalidResponse {
    fn new(cause: &str, body: &[u8]) -> Self {
        let start = String::from_utf8_lossy(&body[..body.len().min(MAX_QUOTED_BYTES)]);
        Self(format!("{cause}; the body starts with {start:?}"))
    }
}

/// An extension of a request, which replaces its body after the checksum has been computed.
#[derive(Clone)]
pub(super) struct DamagedBody(pub Bytes);

/// An extension of a request, which adds the header `Content-MD5`.
#[derive(Clone)]
pub(super) struct ContentMd5(pub [u8; 16]);

/// All clients of one connector share one pool of connections.
#[derive(Debug)]
pub(super) struct ValidatingConnector {
    date: Arc<ResponseDate>,
    client: OnceLock<HttpClient>,
}

impl ValidatingConnector {
    pub(super) fn new(date: &Arc<ResponseDate>) -> Self {
        Self { date: date.clone(), client: OnceLock::new() }
    }
}

impl HttpConnector for ValidatingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        if let Some(client) = self.client.get() {
            return Ok(client.clone());
        }
        let service = ValidatingService(create_http_client(options)?, self.date.clone());
        Ok(self.client.get_or_init(|| HttpClient::new(service)).clone())
    }
}

#[derive(Debug)]
struct ValidatingService(HttpClient, Arc<ResponseDate>);

#[async_trait]
impl HttpService for ValidatingService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(DamagedBody(bytes)) = request.extensions_mut().remove() {
            *request.body_mut() = bytes.into();
        }
        if let Some(ContentMd5(digest)) = request.extensions_mut().remove() {
            let value = BASE64_STANDARD.encode(digest).parse().expect("Base64 is printable ASCII");
            request.headers_mut().insert("content-md5", value);
        }
        let call = Call::from_request(&request);
        let response = self.0.execute(request).await?;
        self.1.record_response(&response);
        let Some(call) = call.filter(|_| response.status().is_success()) else {
            return Ok(response);
        };
        let (parts, body) = response.into_parts();
        let (status, body) = (parts.status.as_u16(), body.bytes().await?);
        call.check_response(status, &body).map_err(|cause| {
            let error = InvalidResponse::new(&format!("status {status}, but {cause}"), &body);
            HttpError::new(HttpErrorKind::Decode, error)
        })?;
        Ok(HttpResponse::from_parts(parts, body.into()))
    }
}

/// A request other than GetObject, whose body is streamed: see [`check_object`].
enum Call {
    Put,
    List { prefix: String, start_after: String },
    Delete { request_body: Bytes },
}

/// The variant is the name of the root element.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Document {
    ListBucketResult(Listing),
    /// The request of DeleteObjects.
    Delete {
        object: Vec<KeyedElement>,
    },
    DeleteResult {
        #[serde(default)]
        error: Vec<KeyedElement>,
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listing {
    is_truncated: bool,
    next_continuation_token: Option<String>,
    prefix: Option<String>,
    key_count: Option<usize>,
    #[serde(default)]
    contents: Vec<KeyedElement>,
}

#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "PascalCase")]
struct KeyedElement {
    key: String,
}

impl Call {
    fn from_request(request: &HttpRequest) -> Option<Self> {
        match request.method().as_str() {
            // Its caller reads the copy.
            "PUT" if request.headers().contains_key("x-amz-copy-source") => None,
            "PUT" => Some(Self::Put),
            "POST" => Some(Self::Delete { request_body: request.body().as_bytes()?.clone() }),
            _ => {
                let query = request.uri().query()?.as_bytes();
                let mut parameters: BTreeMap<_, _> =
                    url::form_urlencoded::parse(query).into_owned().collect();
                parameters.contains_key("list-type").then(|| Self::List {
                    prefix: parameters.remove("prefix").unwrap_or_default(),
                    start_after: parameters.remove("start-after").unwrap_or_default(),
                })
            }
        }
    }

    fn check_response(&self, status: u16, body: &[u8]) -> Result<(), &'static str> {
        require(matches!(status, 200 | 201 | 204), "that does not confirm completion")?;
        let parse = |body: &[u8]| quick_xml::de::from_reader::<_, Document>(body).ok();
        match self {
            Self::Put => require(body.trim_ascii().is_empty(), "a PUT's response has a body"),
            Self::List { prefix, start_after } => match parse(body) {
                Some(Document::ListBucketResult(listing)) => listing.check(prefix, start_after),
                _ => Err("it is not a complete ListBucketResult with IsTruncated"),
            },
            Self::Delete { request_body } => match (parse(request_body), parse(body)) {
                // The library panics on an error for another key.
                (Some(Document::Delete { object }), Some(Document::DeleteResult { error })) => {
                    let is_requested = error.iter().all(|failed| object.contains(failed));
                    require(is_requested, "it reports a key that the request did not name")
                }
                _ => Err("it is not a complete DeleteResult"),
            },
        }
    }
}

impl Listing {
    fn check(&self, prefix: &str, start_after: &str) -> Result<(), &'static str> {
        let token = self.next_continuation_token.as_deref().unwrap_or_default();
        let keys = || self.contents.iter().map(|object| object.key.as_str());
        require(
            !self.is_truncated || !token.is_empty(),
            "a truncated LIST has no NextContinuationToken",
        )?;
        require(
            self.key_count.is_none_or(|key_count| key_count <= self.contents.len()),
            "a LIST has fewer keys than its KeyCount",
        )?;
        require(
            self.prefix.as_deref().is_none_or(|listed_prefix| listed_prefix == prefix)
                && keys().all(|key| key.starts_with(prefix)),
            "a LIST is for another prefix",
        )?;
        require(
            [start_after].into_iter().chain(keys()).is_sorted_by(|left, right| left < right),
            "the keys of a LIST are not in ascending order after `start-after`",
        )
    }
}

fn require(condition: bool, cause: &'static str) -> Result<(), &'static str> {
    condition.then_some(()).ok_or(cause)
}

/// Checks the body of a GET without a range. Every object of a cluster that is not empty has a
/// zero byte in its format version. The library verifies the `Content-Range` of other GETs.
pub(super) fn check_object(body: &[u8]) -> Result<(), InvalidResponse> {
    match body.trim_ascii() {
        [b'<', text @ .., b'>'] if !text.contains(&0) => {
            Err(InvalidResponse::new("status 200, but a GET returned an XML or HTML page", body))
        }
        _ => Ok(()),
    }
}
