//! The HTTP API, as a client without snapdisk's library sees it.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use reqwest::{RequestBuilder, StatusCode};
use serde_json::{Value, json};
use snapdisk_api::{CreateSnapshotRequest, ErrorCode};

use crate::harness::{Cluster, connect_nbd, create_http_client, run_qemu_io, wait_until};

async fn send_request(request: RequestBuilder) -> (StatusCode, Value) {
    let response = request.send().await.unwrap();
    (response.status(), response.json().await.unwrap())
}

/// Set `UPDATE_OPENAPI=1` to rewrite the committed document.
#[tokio::test]
async fn committed_openapi_document_is_current() {
    let cluster = Cluster::start(1).await;
    let url = format!("{}/openapi.json", cluster.servers[0].api_url);
    let (_, document) = send_request(create_http_client().get(url)).await;
    let actual = format!("{document:#}\n");
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/openapi.json");
    if std::env::var_os("UPDATE_OPENAPI").is_some() {
        fs::write(&path, &actual).unwrap();
    }
    let is_current = fs::read_to_string(&path).unwrap() == actual;
    assert!(is_current, "docs/openapi.json is outdated; run this test with UPDATE_OPENAPI=1");
    for reference in actual.split("\"$ref\": \"#").skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(document.pointer(pointer).is_some(), "{pointer} does not resolve");
    }
}

#[tokio::test]
async fn retry_with_the_same_key_has_its_effect_once() {
    let cluster = Cluster::start(2).await;
    let post = |server_index: usize, path: &str, key: &str, body: &Value| {
        let url = format!("{}/v1/{path}", cluster.servers[server_index].api_url);
        send_request(create_http_client().post(url).header("Idempotency-Key", key).json(body))
    };
    for (path, body) in [
        ("volumes", json!({ "name": "work", "size_bytes": 4096 })),
        ("volumes/work/snapshots", json!({ "name": "first" })),
        ("volumes/work/fork", json!({ "name": "child" })),
    ] {
        assert_eq!(post(0, path, "first", &body).await.0, StatusCode::CREATED, "{path}");
        assert_eq!(post(1, path, "first", &body).await.0, StatusCode::CREATED, "{path}");
        let (status, error) = post(1, path, "second", &body).await;
        assert_eq!((status, &error["code"]), (StatusCode::CONFLICT, &json!("already_exists")));
    }
}

#[tokio::test]
async fn key_that_is_reused_with_another_query_is_not_a_retry() {
    let cluster = Cluster::start(1).await;
    for query in ["force=false", "force=true"] {
        cluster.create_volume("work", 4096).await;
        let url = format!("{}/v1/volumes/work?{query}", cluster.servers[0].api_url);
        let request = create_http_client().delete(url).header("Idempotency-Key", "same");
        assert_eq!(request.send().await.unwrap().status(), StatusCode::NO_CONTENT);
        assert!(cluster.create_client().get_volume("work").await.is_err(), "{query}");
    }
}

#[tokio::test]
async fn pages_list_each_volume_once() {
    let cluster = Cluster::start(1).await;
    let expected: BTreeSet<_> = (0..7).map(|index| format!("volume-{index}")).collect();
    for name in &expected {
        cluster.create_volume(name, 4096).await;
    }
    let mut names = Vec::new();
    let mut cursor = None;
    loop {
        let request =
            create_http_client().get(format!("{}/v1/volumes?limit=3", cluster.servers[0].api_url));
        let (_, page) = send_request(request.query(&[("cursor", &cursor)])).await;
        let items = page["items"].as_array().unwrap();
        assert!(items.len() <= 3);
        names.extend(items.iter().map(|item| item["name"].as_str().unwrap().to_owned()));
        cursor = page["next_cursor"].as_str().map(str::to_owned);
        if cursor.is_none() {
            break;
        }
    }
    names.sort();
    assert_eq!(names, Vec::from_iter(expected));
}

#[tokio::test]
async fn every_operation_refuses_unknown_parameters_and_fields() {
    let cluster = Cluster::start(1).await;
    let (client, base_url) = (create_http_client(), &cluster.servers[0].api_url);
    let (_, document) = send_request(client.get(format!("{base_url}/openapi.json"))).await;
    for (path, operations) in document["paths"].as_object().unwrap() {
        let url = format!("{base_url}{}", path.replace(['{', '}'], ""));
        for method in operations.as_object().unwrap().keys() {
            let request = || client.request(method.to_uppercase().parse().unwrap(), &url);
            for (request, expected_status, expected_text) in [
                (request().query(&[("unknown", true)]).json(&json!({})), 400, "unknown"),
                (request().json(&json!({ "unknown": true })), 422, "unknown"),
                (request().header("Content-Type", "text/plain").body("{}"), 415, "Content-Type"),
            ] {
                let response = request.send().await.unwrap();
                assert_eq!(response.status(), expected_status, "{method} {path}");
                let error: Value = response.json().await.unwrap();
                assert_eq!(error["code"], "invalid_argument");
                assert!(error["message"].as_str().unwrap().contains(expected_text), "{error}");
            }
        }
    }
}

#[tokio::test]
async fn refuses_web_pages_and_malformed_requests_with_typed_errors() {
    let cluster = Cluster::start(1).await;
    let client = create_http_client();
    let url = format!("{}/v1/volumes", cluster.servers[0].api_url);
    let body = json!({ "name": "work", "size_bytes": 4096 });
    let post = || client.post(&url);
    for (request, expected_status, expected_text) in [
        (post().json(&body).header("Origin", "http://page.invalid"), 403, "page.invalid"),
        (post().json(&body).header("Origin", "null"), 403, "Origin"),
        (client.get(&url).header("Host", "localhost.page.invalid"), 403, "Host"),
        (post().header("Content-Type", "text/plain").body(body.to_string()), 415, "Content-Type"),
        (post().header("Content-Type", "application/json").body("{"), 400, "JSON"),
        (post().json(&json!({ "name": "work", "size": 4096 })), 422, "unknown field `size`"),
        (post().json(&json!({ "name": "x".repeat(20_000) })), 400, "at most 16384 bytes"),
        (post().json(&body).header("Idempotency-Key", ""), 400, "Idempotency-Key"),
        (client.get(format!("{url}?limit=0")), 400, "limit is 0"),
        (client.get(format!("{url}/a%2Fb")), 400, "a/b"),
        (client.get(format!("{url}/a/b/c")), 404, "unknown path"),
        (client.patch(&url), 405, "Method Not Allowed"),
    ] {
        let (status, error) = send_request(request).await;
        assert_eq!(status, expected_status, "{error}");
        assert!(error["code"].is_string(), "{error}");
        assert!(error["message"].as_str().unwrap().contains(expected_text), "{error}");
    }
    let response = client.get(&url).header("Padding", "x".repeat(33_000)).send().await;
    // The server may reset the connection, since it does not read the whole request.
    assert!(response.map_or(true, |response| response.status() == 431));
    let (_, page) = send_request(client.get(&url).header("Host", "localhost:80")).await;
    assert_eq!(page["items"], json!([]));
}

#[tokio::test]
async fn probes_follow_the_lease_and_the_drain() {
    let mut cluster = Cluster::start(2).await;
    let base_url = cluster.servers[0].api_url.clone();
    let client = create_http_client();
    let is_ok =
        async |path| client.get(format!("{base_url}/{path}")).send().await.unwrap().status() == 200;
    assert!(is_ok("readyz").await);

    cluster.store.pause();
    wait_until("the lease expires", async || !is_ok("healthz").await).await;
    assert!(is_ok("livez").await);
    cluster.store.resume();
    wait_until("the lease is renewed", async || is_ok("healthz").await).await;

    cluster.run_cli("drain server-0").await.expect_success();
    assert!(!is_ok("readyz").await);
    wait_until("the drained server is healthy", async || is_ok("healthz").await).await;
}

#[tokio::test]
async fn metrics_count_the_work() {
    let cluster = Cluster::start(1).await;
    let uri = cluster.create_volume("work", 1 << 30).await.uri;
    run_qemu_io(&uri, &["write 0 8k", "flush", "read 0 4k"]).await.expect_success();
    let metrics = cluster.servers[0].get_metrics().await;
    let get_value = |name: &str| -> f64 {
        let value =
            metrics.lines().find_map(|line| line.strip_prefix(&format!("snapdisk_{name} ")));
        value.unwrap_or_else(|| panic!("{name} is missing from {metrics}")).parse().unwrap()
    };
    assert_eq!(get_value("written_bytes_total"), 8192.0);
    assert_eq!(get_value("read_bytes_total"), 4096.0);
    assert_eq!(get_value("volumes"), 1.0);
    assert_eq!(get_value("read_seconds_count"), 1.0);
    assert!(get_value("commit_seconds_count") >= 1.0);
    assert!(get_value("store_requests_total{operation=\"PUT\"}") >= 1.0);
}

#[tokio::test]
async fn request_that_a_server_reads_only_after_a_failover_is_refused() {
    let mut cluster = Cluster::start(3).await;
    cluster.create_volume("work", 4096).await;
    cluster.run_cli("volume move work").await.expect_success();
    let owner = cluster.find_owner("work").await.unwrap();
    let (recipient, third) = ((owner + 1) % 3, (owner + 2) % 3);
    let [paused_api, api] = [recipient, third].map(|index| cluster.servers[index].create_client());
    let get_export_name = async || api.get_volume("work").await.unwrap().export_name;
    let old_name = get_export_name().await;
    // A takeover records a loss only if the owner may have acknowledged an unflushed write.
    let client = connect_nbd(&cluster.servers[owner], &old_name).await.unwrap();
    client.write(0, vec![1; 4096].into()).await.unwrap();
    cluster.servers[recipient].process.pause();
    let request = CreateSnapshotRequest { name: "delayed".into() };
    let fail_over = async {
        cluster.servers[owner].process.kill();
        wait_until("the volume has failed over", async || {
            run_qemu_io(&cluster.servers[third].get_uri("work"), &["read 0 512"]).await;
            get_export_name().await != old_name
        })
        .await;
        // The request is now older than half a lease, however early the last renewal was.
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        cluster.servers[recipient].process.resume();
    };
    let (result, ()) = futures::join!(paused_api.create_snapshot("work", &request), fail_over);
    assert_eq!(result.unwrap_err().code, ErrorCode::FailedPrecondition);

    // This may be a retry whose first attempt went to the owner.
    let url = format!("{}/v1/volumes/work/fork", cluster.servers[third].api_url);
    let (_, error) =
        send_request(create_http_client().post(url).json(&json!({ "name": "a" }))).await;
    assert_eq!(error["code"], "failed_precondition");
    wait_until("a command succeeds", async || {
        cluster.run_cli("volume fork work b").await;
        api.get_volume("b").await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn refusals_without_a_key_store_nothing_for_free_names() {
    let cluster = Cluster::start(1).await;
    let count_objects =
        async || cluster.get_store_statistics().await["object_count"].as_u64().unwrap();
    let (initial_count, request_count) = (count_objects().await, 20);
    for index in 0..request_count {
        let url = format!("{}/v1/volumes/absent-{index}", cluster.servers[0].api_url);
        let reset = create_http_client().post(format!("{url}/reset-export")).json(&json!({}));
        for request in [reset, create_http_client().delete(url)] {
            assert_eq!(send_request(request).await.0, StatusCode::NOT_FOUND);
        }
    }
    assert!(count_objects().await < initial_count + request_count);
}
