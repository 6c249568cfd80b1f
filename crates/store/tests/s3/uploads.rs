//! Uploads that are damaged in transit, or refused with a false 412.

mod damage_evidence;
mod staging;
mod takeover;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{HeaderMap, Method, Response, Uri};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use md5::{Digest, Md5};
use parking_lot::Mutex;
use snapdisk_runtime::system::create_runtime;
use snapdisk_store::{ETag, PutOutcome, Shard, Store, StoreConfig, open_backend};

use crate::{STATIC_KEYS, connect_backend, start_server};

const KEY: &str = "volumes/0000000000000001/segments/0000000000000001-0000000000000001";
const CONTENT: Bytes = Bytes::from_static(b"content");

/// A store that ignores checksums, unless `is_checksum_enforced`.
#[derive(Default)]
struct MockStore {
    objects: BTreeMap<String, Bytes>,
    /// The `x-amz-meta-` headers of each object.
    metadata: BTreeMap<String, HeaderMap>,
    /// The number of further uploads that are applied, but get status 503.
    lost_response_count: usize,
    is_checksum_enforced: bool,
    is_content_md5_enforced: bool,
    /// With a salt, ETags are not MD5 digests.
    etag_salt: &'static str,
    /// The number of further uploads of [`CONTENT`] that are damaged.
    damage_count: usize,
    /// The number of further uploads that get status 412, and are not applied.
    false_refusal_count: usize,
    get_count: usize,
    /// The next upload to this key is damaged. All later ones fail while `is_writer_cut_off`.
    interrupted_key: Option<String>,
    is_writer_cut_off: bool,
    refused_upload_count: usize,
    uploaded_keys: Vec<String>,
    /// Equal objects have different ETags.
    has_unique_etags: bool,
    /// The status of a CopyObject. Without one, the request counts as an empty upload.
    copy_status: Option<u16>,
}

impl MockStore {
    fn compute_etag(&self, key: &str) -> String {
        let salt = if self.has_unique_etags { key } else { self.etag_salt };
        let bytes = self.objects.get(key).cloned().unwrap_or_default();
        let digest = Md5::digest([salt.as_bytes(), &bytes].concat());
        format!("\"{:032x}\"", u128::from_be_bytes(digest.into()))
    }

    fn put_object(&mut self, key: &str, headers: &HeaderMap, mut body: Bytes) -> (u16, Bytes) {
        let has_checksum = headers.keys().any(|name| name.as_str().starts_with("x-amz-checksum-"));
        // Cloudflare R2 refuses this too.
        if has_checksum && headers.contains_key("Content-MD5") {
            return (400, "<Error><Code>InvalidRequest</Code></Error>".into());
        }
        if self.is_writer_cut_off {
            self.refused_upload_count += 1;
            return (500, Bytes::new());
        }
        if self.interrupted_key.take_if(|it| it == key).is_some() {
            (self.is_writer_cut_off, body) = (true, "damaged".into());
        }
        if let Some((source, status)) = headers.get("x-amz-copy-source").zip(self.copy_status) {
            if status != 200 {
                return (status, Bytes::new());
            }
            body = self.objects[source.to_str().unwrap().trim_start_matches("bucket/")].clone();
        }
        self.uploaded_keys.push(key.to_owned());
        if body == CONTENT && self.damage_count > 0 {
            (self.damage_count, body) = (self.damage_count - 1, "damaged".into());
        }
        let digest = BASE64_STANDARD.encode(Md5::digest(&body));
        let has_wrong_digest = headers.get("Content-MD5").is_some_and(|sent| *sent != digest);
        if self.is_checksum_enforced && body == "damaged"
            || self.is_content_md5_enforced && has_wrong_digest
        {
            return (400, "<Error><Code>BadDigest</Code></Error>".into());
        }
        let etag = self.objects.contains_key(key).then(|| self.compute_etag(key));
        if self.false_refusal_count > 0
            || headers.contains_key("If-None-Match") && etag.is_some()
            || headers.get("If-Match").is_some_and(|it| it.to_str().ok() != etag.as_deref())
        {
            self.false_refusal_count = self.false_refusal_count.saturating_sub(1);
            return (412, Bytes::new());
        }
        self.objects.insert(key.to_owned(), body);
        let metadata = headers.iter().filter(|(name, _)| name.as_str().starts_with("x-amz-meta-"));
        let metadata = metadata.map(|(name, value)| (name.clone(), value.clone()));
        self.metadata.insert(key.to_owned(), metadata.collect());
        let status = if self.lost_response_count > 0 { 503 } else { 200 };
        self.lost_response_count = self.lost_response_count.saturating_sub(1);
        (status, Bytes::new())
    }

    fn list_objects(&self, query: &str) -> Bytes {
        let query: BTreeMap<_, _> = url::form_urlencoded::parse(query.as_bytes()).collect();
        let start_after = query.get("start-after").map_or("", |key| key);
        let details = "<LastModified>2026-01-01T00:00:00Z</LastModified>";
        let contents: String = (self.objects.keys())
            .filter(|key| key.starts_with(&*query["prefix"]) && key.as_str() > start_after)
            .map(|key| (key, self.objects[key].len()))
            .map(|(key, size)| {
                format!("<Contents><Key>{key}</Key><Size>{size}</Size>{details}</Contents>")
            })
            .collect();
        format!("<ListBucketResult><IsTruncated>false</IsTruncated>{contents}</ListBucketResult>")
            .into()
    }

    fn answer_request(
        &mut self,
        method: &Method,
        uri: &Uri,
        headers: &HeaderMap,
        body: Bytes,
    ) -> Response<Body> {
        let key = uri.path().trim_start_matches("/bucket/");
        let (status, body) = match (method.as_str(), uri.query()) {
            ("PUT", _) => self.put_object(key, headers, body),
            ("POST", _) => {
                let request = String::from_utf8_lossy(&body);
                self.objects.retain(|key, _| !request.contains(&format!("<Key>{key}</Key>")));
                (200, "<DeleteResult><Deleted><Key>a</Key></Deleted></DeleteResult>".into())
            }
            (_, Some(query)) => (200, self.list_objects(query)),
            _ => {
                self.get_count += 1;
                let missing = (404, "<Error><Code>NoSuchKey</Code></Error>".into());
                self.objects.get(key).map_or(missing, |bytes| (200, bytes.clone()))
            }
        };
        let mut response = Response::builder()
            .status(status)
            .header("ETag", self.compute_etag(key))
            .header("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT");
        // The objects are shorter than any range that is requested.
        if status == 200 && headers.contains_key("Range") {
            let range = format!("bytes 0-{}/{}", body.len() - 1, body.len());
            response = response.status(206).header("Content-Range", range);
        }
        let mut response = response.body(body.into()).unwrap();
        response.headers_mut().extend(self.metadata.get(key).cloned().unwrap_or_default());
        response
    }
}

async fn open_store(mock: MockStore) -> (Store, Arc<Mutex<MockStore>>) {
    let mock = Arc::new(Mutex::new(mock));
    let served = mock.clone();
    let respond = move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| async move {
        served.lock().answer_request(&method, &uri, &headers, body)
    };
    let endpoint = start_server(Router::new().fallback(respond)).await;
    let shard =
        Shard { name: "mock".to_owned(), backend: connect_backend(&endpoint, &STATIC_KEYS) };
    let backend = open_backend(&create_runtime(), vec![shard], None).await;
    let request_timeout = Duration::from_secs(120);
    let config = StoreConfig { is_hedging_enabled: false, request_timeout, ..Default::default() };
    mock.lock().get_count = 0;
    (Store::new(create_runtime(), backend.unwrap(), config), mock)
}

#[tokio::test]
async fn damaged_upload_is_replaced_before_it_is_confirmed() {
    for (is_checksum_enforced, etag_salt) in [(true, "salt"), (false, ""), (false, "salt")] {
        let mock = MockStore { is_checksum_enforced, etag_salt, ..Default::default() };
        let (store, mock) = open_store(mock).await;
        mock.lock().damage_count = 2;
        store.compare_and_swap(KEY, None, CONTENT).await.unwrap();
        assert_eq!(mock.lock().objects[KEY], CONTENT);
    }
}

#[tokio::test]
async fn upload_is_read_back_only_without_a_checksum_or_a_digest() {
    for (is_checksum_enforced, etag_salt, expected_get_count) in
        [(true, "salt", 0), (false, "", 0), (false, "salt", 1)]
    {
        let mock = MockStore { is_checksum_enforced, etag_salt, ..Default::default() };
        let (store, mock) = open_store(mock).await;
        store.create_immutable(KEY, CONTENT).await.unwrap();
        assert_eq!(mock.lock().get_count, expected_get_count);
    }
}

#[tokio::test]
async fn status_412_confirms_an_immutable_object_only_with_its_content() {
    let (store, mock) = open_store(MockStore::default()).await;
    mock.lock().false_refusal_count = 2;
    store.create_immutable(KEY, CONTENT).await.unwrap();
    assert_eq!(mock.lock().objects.get(KEY), Some(&CONTENT));

    // An earlier attempt has stored a damaged body, and its response was lost.
    mock.lock().objects.insert(KEY.to_owned(), "damaged".into());
    store.create_immutable(KEY, CONTENT).await.unwrap();
    assert_eq!(mock.lock().objects[KEY], CONTENT);
}

#[tokio::test]
async fn retry_replaces_its_own_damaged_upload_but_no_other_object() {
    for etag_salt in ["", "salt"] {
        let (store, mock) = open_store(MockStore { etag_salt, ..Default::default() }).await;
        mock.lock().damage_count = 1;
        mock.lock().lost_response_count = 1;
        let outcome = store.compare_and_swap(KEY, None, CONTENT).await.unwrap();
        assert!(matches!(outcome, PutOutcome::Applied(_)), "{outcome:?}");
        let outcome = store.compare_and_swap(KEY, None, "other".into()).await.unwrap();
        assert!(matches!(outcome, PutOutcome::Superseded(_)), "{outcome:?}");
        assert_eq!(mock.lock().objects[KEY], CONTENT);
    }
}

#[tokio::test]
async fn store_that_verifies_only_content_md5_never_holds_a_damaged_upload() {
    interrupt_upload(MockStore { is_content_md5_enforced: true, ..Default::default() }, 5).await;
}

/// Cancels a CAS whose damaged upload the store has applied.
async fn interrupt_damaged_swap(
    store: &Store,
    mock: &Mutex<MockStore>,
    key: &str,
    expected: Option<&ETag>,
    bytes: Bytes,
) {
    mock.lock().interrupted_key = Some(key.to_owned());
    tokio::select! {
        () = wait_until(|| mock.lock().refused_upload_count > 0) => {}
        outcome = store.compare_and_swap(key, expected, bytes) => panic!("{outcome:?}"),
    }
    assert_eq!(mock.lock().objects[key], "damaged");
    mock.lock().is_writer_cut_off = false;
}

async fn wait_until(predicate: impl Fn() -> bool) {
    while !predicate() {
        create_runtime().sleep(Duration::from_millis(1)).await;
    }
}

/// Cancels an upload once the store has any object under its key.
async fn interrupt_upload(mock: MockStore, damage_count: usize) {
    let (store, mock) = open_store(mock).await;
    mock.lock().damage_count = damage_count;
    let wait_for_upload = wait_until(|| mock.lock().objects.contains_key(KEY));
    tokio::select! {
        biased;
        () = wait_for_upload => {}
        outcome = store.compare_and_swap(KEY, None, CONTENT) => drop(outcome.unwrap()),
    }
    assert!(mock.lock().objects[KEY] == CONTENT, "a damaged upload remains in the store");
}

#[tokio::test]
async fn retries_after_a_false_412_back_off() {
    let (store, mock) = open_store(MockStore::default()).await;
    mock.lock().false_refusal_count = 8;
    let runtime = create_runtime();
    let start = runtime.now();
    store.create_immutable(KEY, CONTENT).await.unwrap();
    assert!(runtime.now() - start >= Duration::from_secs(1));
}
