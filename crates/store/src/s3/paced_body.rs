//! Sends the requests that have a [`StreamedBody`], since the library's request body cannot be a stream.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use object_store::client::{
    DnsResolver, HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpService, ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::sync::OnceCell;

use crate::{TransferProgress, UploadPacer};

/// A firewall can drop all pooled connections silently, and each one then costs an attempt's timeout.
/// This ends them within two attempts.
pub(super) const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(4);

/// The connection takes a body that is not paced in parts of this length.
const CHUNK_BYTES: usize = 128 << 10;

/// An extension of a request whose body is `bytes`.
#[derive(Clone)]
pub(super) struct StreamedBody {
    pub pacer: Option<UploadPacer>,
    pub progress: Option<TransferProgress>,
    pub bytes: Bytes,
}

impl StreamedBody {
    fn stream_chunks(self) -> impl Stream<Item = Bytes> {
        let Self { pacer, progress, bytes } = self;
        let chunks = match pacer {
            Some(pacer) => pacer.stream_body(bytes),
            None => stream::iter((0..bytes.len()).step_by(CHUNK_BYTES))
                .map(move |offset| bytes.slice(offset..bytes.len().min(offset + CHUNK_BYTES)))
                .boxed(),
        };
        chunks.inspect(move |chunk| {
            progress.iter().for_each(|progress| progress.record_bytes(chunk.len() as u64));
        })
    }
}

#[derive(Debug)]
struct PacingService {
    unpaced_client: HttpClient,
    /// Created on first use, since each client loads the system's certificates.
    paced_client: OnceCell<reqwest::Client>,
    is_proxy_disabled: bool,
    resolver: Option<Arc<dyn DnsResolver>>,
}

struct ResolverAdapter(Arc<dyn DnsResolver>);

impl Resolve for ResolverAdapter {
    fn resolve(&self, name: Name) -> Resolving {
        let lookup = self.0.resolve(name.as_str());
        // The client replaces port 0 with that of the URL.
        let add_port = |address| SocketAddr::new(address, 0);
        Box::pin(async move { Ok(Box::new(lookup.await?.into_iter().map(add_port)) as Addrs) })
    }
}

pub(super) fn create_http_client(options: &ClientOptions) -> object_store::Result<HttpClient> {
    Ok(HttpClient::new(PacingService {
        unpaced_client: ReqwestConnector::default().connect(options)?,
        paced_client: OnceCell::new(),
        // Only `disable_proxy` sets this option.
        is_proxy_disabled: options.get_config_value(&ClientConfigKey::ProxyExcludes).is_some(),
        resolver: options.dns_resolver().cloned(),
    }))
}

impl PacingService {
    #[allow(clippy::disallowed_methods, reason = "the S3 client never runs in the simulator")]
    async fn create_paced_client(&self) -> Result<reqwest::Client, HttpError> {
        let builder = reqwest::Client::builder()
            .user_agent("snapdisk")
            .http1_only()
            .pool_idle_timeout(POOL_IDLE_TIMEOUT);
        let mut builder = if self.is_proxy_disabled { builder.no_proxy() } else { builder };
        if let Some(resolver) = self.resolver.clone() {
            builder = builder.dns_resolver(ResolverAdapter(resolver));
        }
        let result = tokio::task::spawn_blocking(|| builder.build()).await;
        result.map_err(create_error)?.map_err(create_error)
    }
}

fn create_error(cause: impl std::error::Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, cause)
}

#[async_trait]
impl HttpService for PacingService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Some(body) = request.extensions_mut().remove::<StreamedBody>() else {
            return self.unpaced_client.execute(request).await;
        };
        let client = self.paced_client.get_or_try_init(|| self.create_paced_client()).await?;
        let (parts, _) = request.into_parts();
        let body = reqwest::Body::wrap_stream(body.stream_chunks().map(Ok::<_, Infallible>));
        // The headers include `Content-Length`, so the body has no chunked encoding.
        let request = client.request(parts.method, parts.uri.to_string()).headers(parts.headers);
        let response = request.body(body).send().await.map_err(create_error)?;
        let (status, headers) = (response.status(), response.headers().clone());
        let mut response = HttpResponse::new(response.bytes().await.map_err(create_error)?.into());
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        Ok(response)
    }
}
