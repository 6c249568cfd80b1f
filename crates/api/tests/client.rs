//! The client's retries, against a scripted server.
#![allow(clippy::disallowed_methods, clippy::disallowed_types, clippy::unwrap_used)]

use std::cell::Cell;
use std::time::Duration;

use snapdisk_api::client::{Client, ClientConfig};
use snapdisk_api::{DeleteVolumeRequest, ErrorCode, GcRequest, Progress};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

const CONNECTION_CLOSED: &str = "";
const NO_CONTENT: &str = "HTTP/1.0 204 No Content\r\n\r\n";
const PROXY_ERROR: &str = "HTTP/1.0 502 Bad Gateway\r\n\r\n<html>";
const UNAVAILABLE: &str =
    "HTTP/1.0 503 Unavailable\r\n\r\n{\"code\":\"unavailable\",\"message\":\"no lease\"}";
const IN_USE: &str = "HTTP/1.0 409 Conflict\r\n\r\n{\"code\":\"in_use\",\"message\":\"attached\"}";

/// Answers one connection with each response. The task returns the requests' idempotency keys.
async fn start_server(
    responses: Vec<String>,
    retry_duration: Duration,
) -> (Client, JoinHandle<Vec<String>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoints = vec![format!(" http://{}/ ", listener.local_addr().unwrap())];
    let task = tokio::spawn(async move {
        let mut keys = Vec::new();
        for response in responses {
            let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
            let mut body_length = 0;
            while let Some(line) = lines.next_line().await.unwrap().filter(|line| !line.is_empty())
            {
                keys.extend(line.strip_prefix("idempotency-key: ").map(str::to_owned));
                if let Some(length) = line.strip_prefix("content-length: ") {
                    body_length = length.parse().unwrap();
                }
            }
            let mut stream = lines.into_inner();
            stream.read_exact(&mut vec![0; body_length]).await.unwrap();
            stream.write_all(response.as_bytes()).await.unwrap();
        }
        keys
    });
    (Client::new(ClientConfig { endpoints, retry_duration, credentials: None }).unwrap(), task)
}

#[tokio::test]
async fn retries_repeat_the_key_and_stop_at_a_final_error() {
    let responses = [CONNECTION_CLOSED, PROXY_ERROR, UNAVAILABLE, NO_CONTENT, IN_USE];
    let (client, server) = start_server(responses.map(Into::into).into(), Duration::MAX).await;
    let request = DeleteVolumeRequest::default();
    assert_eq!(client.delete_volume("work", &request).await, Ok(()));
    assert_eq!(client.delete_volume("work", &request).await.unwrap_err().code, ErrorCode::InUse);
    let keys = server.await.unwrap();
    assert_eq!(keys[..4], [keys[0].as_str(); 4]);
    assert_ne!(keys[4], keys[0]);
}

#[tokio::test]
async fn returns_the_last_error_after_the_retry_duration() {
    let (client, _server) = start_server(vec![UNAVAILABLE.into()], Duration::ZERO).await;
    assert_eq!(client.get_status().await.unwrap_err().message, "no lease");
}

#[tokio::test]
async fn refusal_of_an_older_server_asks_for_its_upgrade() {
    for message in [
        "unknown path; see /openapi.json",
        "unknown query parameter \"label\"; see /openapi.json",
        "Failed to deserialize the JSON body into the target type: tenant: unknown field `tenant`",
    ] {
        let body = serde_json::json!({ "code": "invalid_argument", "message": message });
        let response = format!("HTTP/1.0 400 Bad Request\r\n\r\n{body}");
        let (client, _server) = start_server(vec![response], Duration::ZERO).await;
        let error = client.get_status().await.unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidArgument);
        assert!(error.message.contains("upgrade that server") && error.message.contains(message));
    }
}

#[tokio::test]
async fn job_without_a_report_starts_again() {
    let truncated = "HTTP/1.0 200 OK\r\n\r\n{\"progress\":{\"completed_volume_count\":1,\"total_volume_count\":2}}\n";
    let complete =
        format!("{truncated}{{\"error\":{{\"code\":\"data_loss\",\"message\":\"missing\"}}}}\n");
    let (client, _server) = start_server(vec![truncated.into(), complete], Duration::MAX).await;
    let progress_sum = Cell::new(0);
    let add_progress =
        |progress: Progress| progress_sum.update(|sum| sum + progress.completed_volume_count);
    let error = client.run_gc(&GcRequest::default(), add_progress).await.unwrap_err();
    assert_eq!((error.code, progress_sum.get()), (ErrorCode::DataLoss, 2));
}

/// A server refuses a request with an unknown field, even if its value is null.
#[test]
fn requests_without_a_class_have_the_released_encoding() {
    let create = snapdisk_api::CreateVolumeRequest {
        name: "a".into(),
        size_bytes: 512,
        ..Default::default()
    };
    assert_eq!(serde_json::json!(create), serde_json::json!({ "name": "a", "size_bytes": 512 }));
    let fork =
        snapdisk_api::ForkVolumeRequest { name: "a".into(), snapshot: None, ..Default::default() };
    assert_eq!(serde_json::json!(fork), serde_json::json!({ "name": "a", "snapshot": null }));
}
