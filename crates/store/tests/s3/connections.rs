//! The pool of connections.

use std::net::SocketAddr;
use std::time::Duration;

use axum::Router;
use axum::extract::ConnectInfo;
use tokio::net::TcpListener;

use crate::{STATIC_KEYS, connect_backend};

/// A firewall may have dropped an idle connection, and each one would then cost a request's timeout.
#[tokio::test]
async fn connection_is_not_reused_after_5_idle_seconds() {
    let respond = async |ConnectInfo(peer): ConnectInfo<SocketAddr>| {
        ([("etag", "1"), ("last-modified", "Thu, 01 Jan 2026 00:00:00 GMT")], peer.to_string())
    };
    let service =
        Router::new().fallback(respond).into_make_service_with_connect_info::<SocketAddr>();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let backend =
        connect_backend(&format!("http://{}", listener.local_addr().unwrap()), &STATIC_KEYS);
    tokio::spawn(axum::serve(listener, service).into_future());
    let first_address = backend.get("key", None).await.unwrap().bytes;
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_ne!(backend.get("key", None).await.unwrap().bytes, first_address);
}
