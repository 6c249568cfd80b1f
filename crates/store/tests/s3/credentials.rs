//! Temporary credentials from a mock of the container credential service.

use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, StatusCode};
use bytes::Bytes;
use snapdisk_store::PutCondition;
use tokio::sync::{mpsc, oneshot};

use crate::{connect_backend, start_server};

/// The expiry has passed, so the library fetches again whenever it is asked.
fn format_credential(key_id: &str) -> (StatusCode, String) {
    let fields = r#""SecretAccessKey": "s", "Token": "t", "Expiration": "2020-01-01T00:00:00Z""#;
    (StatusCode::OK, format!(r#"{{"AccessKeyId": "{key_id}", {fields}}}"#))
}

#[tokio::test]
async fn requests_use_the_previous_credential_while_a_refresh_hangs_or_fails() {
    let (sender, mut fetches) = mpsc::channel(16);
    let serve_credential = move || async move {
        let (responder, response) = oneshot::channel::<(StatusCode, String)>();
        sender.send(responder).await.unwrap();
        response.await.unwrap()
    };
    let credential_url = start_server(Router::new().fallback(serve_credential)).await;
    let return_key_id = async |headers: HeaderMap| {
        let (_, scope) = headers["authorization"].to_str().unwrap().split_once('=').unwrap();
        [("ETag", scope.split('/').next().unwrap().to_owned())]
    };
    let token_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&token_file, "token").unwrap();
    let backend = connect_backend(
        &start_server(Router::new().fallback(return_key_id)).await,
        &[
            ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &credential_url),
            ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token_file.path().to_str().unwrap()),
        ],
    );
    let get_key_id =
        async |key| backend.put(key, Bytes::new(), PutCondition::Always).await.unwrap().0;

    let scenario = async {
        let answer = async { fetches.recv().await.unwrap().send(format_credential("first")) };
        assert_eq!(tokio::join!(get_key_id("names/0/a"), answer).0, "first");

        // Leases have their own client, which shares the credential.
        let hanging_fetch = fetches.recv().await.unwrap();
        assert_eq!(get_key_id("logs/1/state").await, "first");
        hanging_fetch.send((StatusCode::FORBIDDEN, String::new())).unwrap();
        let next_fetch = fetches.recv().await.unwrap();
        assert_eq!(get_key_id("logs/1/state").await, "first");

        next_fetch.send(format_credential("second")).unwrap();
        let _later_fetch = fetches.recv().await.unwrap();
        assert_eq!(get_key_id("logs/1/state").await, "second");
    };
    tokio::time::timeout(Duration::from_secs(60), scenario).await.unwrap();
}
