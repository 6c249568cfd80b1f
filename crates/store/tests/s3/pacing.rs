//! Requests whose bodies are paced or tracked.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::IntoResponse;
use bytes::Bytes;
use snapdisk_runtime::system::create_runtime;
use snapdisk_store::{
    ETag, PacingPolicy, PutCondition, RequestError, TransferProgress, UploadPacer,
};

use crate::{STATIC_KEYS, connect_backend, start_server};

#[tokio::test]
async fn paced_put_is_an_ordinary_request_that_takes_longer() {
    let bytes: Bytes = (0..1_000_000_u32).map(|index| (index % 251) as u8).collect();
    let expected_body = bytes.clone();
    let respond = async move |uri: Uri, headers: HeaderMap, body: Bytes| {
        assert!(body == expected_body && !headers.contains_key("transfer-encoding"));
        assert!(headers["if-none-match"] == "*" && headers.contains_key("authorization"));
        let is_new = uri.path() == "/bucket/new";
        (if is_new { StatusCode::OK } else { StatusCode::PRECONDITION_FAILED }, [("etag", "1")])
    };
    let url = start_server(Router::new().fallback(respond)).await;
    let backend = connect_backend(&url, &STATIC_KEYS);
    let policy =
        PacingPolicy { max_duration: Duration::from_millis(200), is_awaited: Arc::new(|| false) };
    for (key, expected) in
        [("new", Ok(ETag("1".to_owned()))), ("existing", Err(RequestError::PreconditionFailed))]
    {
        let start = Instant::now();
        let pacer = UploadPacer::start(&create_runtime(), &policy, bytes.len()).unwrap();
        let result = backend.put_paced(key, bytes.clone(), PutCondition::IfAbsent, pacer).await;
        assert_eq!(result, expected);
        assert!(start.elapsed() >= policy.max_duration * 9 / 10);
    }
}

#[tokio::test]
async fn large_bodies_report_their_progress() {
    let bytes: Bytes = (0..1_000_000_u32).map(|index| (index % 251) as u8).collect();
    let expected_body = bytes.clone();
    let respond = async move |method: Method, headers: HeaderMap, body: Bytes| {
        if method == Method::GET {
            let date = "Thu, 01 Jan 2026 00:00:00 GMT";
            return ([("etag", "1"), ("last-modified", date)], expected_body).into_response();
        }
        assert!(body == expected_body && !headers.contains_key("transfer-encoding"));
        [("etag", "1")].into_response()
    };
    let url = start_server(Router::new().fallback(respond)).await;
    let backend = connect_backend(&url, &STATIC_KEYS);
    let [upload, download] = [(); 2].map(|()| TransferProgress::new(create_runtime(), 1_000_000));
    let put = backend.put("key", bytes.clone(), PutCondition::IfAbsent);
    TransferProgress::track_request(Some(upload.clone()), put).await.unwrap();
    let get = TransferProgress::track_request(Some(download.clone()), backend.get("key", None));
    assert!(get.await.unwrap().bytes == bytes);
    assert_eq!([upload.get_byte_count(), download.get_byte_count()], [1_000_000; 2]);
}
