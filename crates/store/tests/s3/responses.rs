//! Responses with a status of success that prove nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Query;
use axum::http::{Response, StatusCode};
use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_runtime::system::create_runtime;
use snapdisk_store::RequestError::{InvalidResponse, Rejected};
use snapdisk_store::{ListPage, PutCondition, Store, StoreBackend, StoreConfig};

use crate::{STATIC_KEYS, connect_backend, start_server};

const FOREIGN_DOCUMENTS: [&str; 2] = [
    "<?xml version=\"1.0\"?>\n<Error><Code>InternalError</Code><Message>m</Message></Error>",
    "<html><body>Maintenance</body></html>\n",
];
const FINAL: &str = "<IsTruncated>false</IsTruncated>";
const TRUNCATED: &str = "<IsTruncated>true</IsTruncated>";

/// Every response has the headers of a stored object.
async fn serve_response(status: u16, body: &str) -> Arc<dyn StoreBackend> {
    let body = body.to_owned();
    let respond = move || async move {
        let response = Response::builder()
            .status(status)
            .header("ETag", "\"1\"")
            .header("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
            .header("Content-Range", "bytes 0-9/100");
        response.body(Body::from(body)).unwrap()
    };
    connect_backend(&start_server(Router::new().fallback(respond)).await, &STATIC_KEYS)
}

fn format_listing(elements: &str, keys: &[&str]) -> String {
    let details = "<Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified>";
    let format_key = |key| format!("<Contents><Key>{key}</Key>{details}</Contents>");
    let contents: String = keys.iter().map(format_key).collect();
    format!("<ListBucketResult>{elements}{contents}</ListBucketResult>")
}

#[tokio::test]
async fn listing_must_be_complete_and_answer_its_request() {
    let bodies = [
        String::new(),
        format!("<ListVersionsResult>{FINAL}</ListVersionsResult>"),
        format!("<ListBucketResult>{FINAL}"),
        format_listing("", &[]),
        format_listing(TRUNCATED, &["a/2"]),
        format_listing(
            &format!("{TRUNCATED}<NextContinuationToken>t</NextContinuationToken>"),
            &[],
        ),
        format_listing(&format!("{FINAL}<KeyCount>2</KeyCount>"), &["a/2"]),
        format_listing(&format!("{FINAL}<Prefix>b/</Prefix>"), &[]),
        format_listing(FINAL, &["b/2"]),
        format_listing(FINAL, &["a/1"]),
        format_listing(FINAL, &["a/3", "a/2"]),
    ];
    for body in bodies.iter().map(String::as_str).chain(FOREIGN_DOCUMENTS) {
        let result = serve_response(200, body).await.list("a/", Some("a/1")).await;
        assert!(matches!(result, Err(InvalidResponse(_))), "{body}: {result:?}");
    }
    let backend = serve_response(200, &format_listing(FINAL, &[])).await;
    assert_eq!(backend.list("a/", None).await, Ok(ListPage::default()));
}

#[tokio::test]
async fn foreign_document_confirms_no_write_and_is_no_object() {
    for body in FOREIGN_DOCUMENTS {
        let backend = serve_response(200, body).await;
        for result in [
            backend.put("a/1", Bytes::new(), PutCondition::IfAbsent).await.map(drop),
            backend.get("a/1", None).await.map(drop),
            backend.delete(&["a/1".to_owned()]).await,
        ] {
            assert!(matches!(result, Err(InvalidResponse(_))), "{body}: {result:?}");
        }
        assert!(backend.get("a/1", Some(0..10)).await.unwrap_err().is_failure());
    }
}

#[tokio::test]
async fn accepted_write_is_not_confirmed() {
    let backend = serve_response(202, "").await;
    let result = backend.put("a/1", Bytes::new(), PutCondition::IfAbsent).await;
    assert!(matches!(result, Err(InvalidResponse(_))), "{result:?}");
}

#[tokio::test]
async fn short_response_does_not_prove_a_short_object() {
    let result = serve_response(206, "12345").await.get("a/1", Some(0..10)).await;
    assert!(result.unwrap_err().is_failure());
    let result = serve_response(416, FOREIGN_DOCUMENTS[1]).await.get("a/1", Some(0..10)).await;
    assert!(matches!(result, Err(Rejected(_))), "{result:?}");
}

#[tokio::test]
async fn status_416_proves_a_short_object_only_with_its_listed_size() {
    let respond = async |Query(query): Query<BTreeMap<String, String>>| match query.get("list-type")
    {
        Some(_) => (StatusCode::OK, format_listing(FINAL, &["a/1"])),
        None => {
            (StatusCode::RANGE_NOT_SATISFIABLE, "<Error><Code>InvalidRange</Code></Error>".into())
        }
    };
    let backend =
        connect_backend(&start_server(Router::new().fallback(respond)).await, &STATIC_KEYS);
    let store = Store::new(create_runtime(), backend, StoreConfig::default());
    let result = store.get_range("a/1", 0..10).await;
    assert!(result.as_ref().is_err_and(|error| error.to_string().contains("416")), "{result:?}");
    assert_eq!(store.get_range("a/1", 1000..1010).await.unwrap(), Some(Bytes::new()));
}

#[tokio::test]
async fn deletion_error_for_another_key_causes_no_panic() {
    let body = "<DeleteResult><Error><Key>other</Key><Code>AccessDenied</Code>\
                <Message>m</Message></Error></DeleteResult>";
    let backend = serve_response(200, body).await;
    assert!(matches!(backend.delete(&["a/1".to_owned()]).await, Err(InvalidResponse(_))));
    assert!(matches!(backend.delete(&["other".to_owned()]).await, Err(Rejected(_))));
}

#[tokio::test]
async fn listing_through_delete_markers_resumes_after_a_failure() {
    const MARKER_PAGE_COUNT: usize = 20;
    let request_count = Arc::new(Mutex::new(0_u32));
    let respond = move |Query(query): Query<BTreeMap<String, String>>| async move {
        let index = query.get("continuation-token").map_or(0, |token| token.parse().unwrap());
        let mut request_count = request_count.lock();
        *request_count += 1;
        if request_count.is_multiple_of(5) {
            return (StatusCode::INTERNAL_SERVER_ERROR, String::new());
        }
        let token = format!("<NextContinuationToken>{}</NextContinuationToken>", index + 1);
        match index {
            MARKER_PAGE_COUNT => (StatusCode::OK, format_listing(FINAL, &["a/1"])),
            _ => (StatusCode::OK, format_listing(&format!("{TRUNCATED}{token}"), &[])),
        }
    };
    let backend =
        connect_backend(&start_server(Router::new().fallback(respond)).await, &STATIC_KEYS);
    let store = Store::new(create_runtime(), backend, StoreConfig::default());
    let listing = tokio::time::timeout(Duration::from_secs(60), store.list_all("a/", None));
    assert_eq!(listing.await.unwrap().unwrap()[0].key, "a/1");
}
