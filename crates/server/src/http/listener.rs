//! Accepts HTTP connections, with limits on their number and on the time of their handshakes.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Request, StatusCode};
use futures::TryFutureExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_security::ServerCredentials;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, timeout_at};
use tokio_rustls::TlsAcceptor;

use super::error::HttpError;
use crate::connection_slots::{ConnectionSlot, ConnectionSlots};

const MAX_CONNECTION_COUNT: usize = 8192;
const MAX_HEADER_BYTES: usize = 32 << 10;
/// The content type with which a TLS connection starts.
const TLS_HANDSHAKE_RECORD: u8 = 22;
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Also the time after which an idle connection is closed.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds the time for which a client that does not read keeps the memory of its response.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn serve_connections(
    mut listener: TcpListener,
    credentials: Option<Arc<ServerCredentials>>,
    router: Router,
) -> ! {
    let mut slots = ConnectionSlots::new(MAX_CONNECTION_COUNT);
    loop {
        // This `accept` logs an error, such as a lack of descriptors, and retries after a delay.
        let (stream, peer) = axum::serve::Listener::accept(&mut listener).await;
        let Some(slot) = slots.acquire_slot().await else {
            record_refusal();
            continue;
        };
        let acceptor = credentials.as_deref().map(ServerCredentials::get_api_acceptor);
        let router = router.clone();
        tokio::spawn(async move {
            let result = tokio::select! {
                biased;
                () = slot.wait_for_eviction() => {
                    record_refusal();
                    Err("evicted before its authentication".into())
                }
                result = serve_connection(stream, acceptor, router, &slot) => result,
            };
            if let Err(error) = result {
                tracing::debug!(%peer, %error, "API connection failed");
            }
        });
    }
}

fn record_refusal() {
    snapdisk_runtime::system::create_runtime().record_event(&crate::events::API_CONNECTION_REFUSED);
}

async fn serve_connection(
    stream: TcpStream,
    acceptor: Option<TlsAcceptor>,
    router: Router,
    slot: &Arc<ConnectionSlot>,
) -> Result<(), axum::BoxError> {
    stream.set_nodelay(true)?;
    snapdisk_runtime::system::set_send_timeout(&stream, SEND_TIMEOUT)?;
    let Some(acceptor) = acceptor else { return serve_stream(stream, router, slot).await };
    let deadline = Instant::now() + TLS_HANDSHAKE_TIMEOUT;
    let mut first_byte = [0];
    timeout_at(deadline, stream.peek(&mut first_byte)).await??;
    if first_byte != [TLS_HANDSHAKE_RECORD] {
        return serve_stream(stream, Router::new().fallback(refuse_plaintext), slot).await;
    }
    serve_stream(timeout_at(deadline, acceptor.accept(stream)).await??, router, slot).await
}

/// A TLS alert would look like a broken connection to an HTTP client, which would retry.
async fn refuse_plaintext() -> HttpError {
    let message = "the server requires TLS: use an https URL, and --credentials";
    ApiError::new(ErrorCode::InvalidArgument, message).into()
}

async fn serve_stream(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    slot: &Arc<ConnectionSlot>,
) -> Result<(), axum::BoxError> {
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request: Request<Incoming>| {
        // Weak, since a change can outlast its connection.
        request.extensions_mut().insert(Arc::downgrade(slot));
        router.call(request).map_ok(|mut response| {
            if response.status() == StatusCode::UNAUTHORIZED {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            response
        })
    });
    Ok(http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_header_size(MAX_HEADER_BYTES)
        .max_buf_size(MAX_HEADER_BYTES)
        .serve_connection(TokioIo::new(stream), service)
        .await?)
}
