//! The S3 client, against mock HTTP servers on loopback.
#![allow(clippy::unwrap_used, clippy::disallowed_methods, clippy::disallowed_types)]

mod connections;
mod credentials;
mod pacing;
mod responses;
mod uploads;

use std::sync::Arc;

use axum::Router;
use snapdisk_store::{S3Config, StoreBackend, StoreLocation, connect_shards_with_variables};
use tokio::net::TcpListener;

const STATIC_KEYS: [(&str, &str); 2] =
    [("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")];

/// Returns the server's URL.
async fn start_server(router: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

fn connect_backend(endpoint: &str, variables: &[(&str, &str)]) -> Arc<dyn StoreBackend> {
    let locations = vec![StoreLocation::parse("s3://bucket", Some(endpoint)).unwrap()];
    let get_variable = |name: &str| {
        variables.iter().find(|variable| variable.0 == name).map(|variable| variable.1.to_owned())
    };
    let config = S3Config { locations, ..S3Config::default() };
    connect_shards_with_variables(&config, get_variable).unwrap().remove(0).backend
}
