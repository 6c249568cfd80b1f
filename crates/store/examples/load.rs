//! Measures a store's throughput and latency through the S3 client, without retries or hedges.
#![allow(clippy::disallowed_methods)]

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::Parser;
use futures::future::try_join_all;
use snapdisk_store::{PutCondition, S3Config, StoreBackend, StoreLocation, connect_shards};

/// Creates, reads and deletes objects under `load/`, and prints the figures of each phase.
#[derive(Clone, Parser)]
struct Arguments {
    #[arg(long)]
    store: String,
    #[arg(long)]
    store_endpoint: Option<String>,
    #[arg(long)]
    object_bytes: usize,
    #[arg(long)]
    object_count: usize,
    #[arg(long)]
    concurrency: usize,
}

fn get_key(index: usize) -> String {
    format!("load/{}/{index}", index % 1000)
}

async fn measure_phase<F: Future<Output = Result<()>> + Send>(
    name: &str,
    arguments: &Arguments,
    send_request: impl Fn(String) -> F + Clone + Send + 'static,
) -> Result<()> {
    let &Arguments { object_bytes, object_count, concurrency, .. } = arguments;
    let start = Instant::now();
    let workers = (0..concurrency).map(|worker| {
        let send_request = send_request.clone();
        tokio::spawn(async move {
            let mut latencies = Vec::new();
            for index in (worker..object_count).step_by(concurrency) {
                let start = Instant::now();
                send_request(get_key(index)).await?;
                latencies.push(start.elapsed());
            }
            Ok(latencies)
        })
    });
    let results: Result<Vec<Vec<Duration>>> = try_join_all(workers).await?.into_iter().collect();
    let rate = object_count as f64 / start.elapsed().as_secs_f64();
    let mut latencies = results?.concat();
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies[object_count * percent / 100]);
    let mib_per_second = rate * object_bytes as f64 / f64::from(1 << 20);
    println!(
        "{name}: {rate:.0} requests/s, {mib_per_second:.0} MiB/s, p50 {p50:.2?}, p99 {p99:.2?}"
    );
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    ensure!(arguments.object_count > 0 && arguments.concurrency > 0, "counts must be positive");
    let location = StoreLocation::parse(&arguments.store, arguments.store_endpoint.as_deref())?;
    let config = S3Config { locations: vec![location], ..S3Config::default() };
    let store: Arc<dyn StoreBackend> = connect_shards(&config)?.remove(0).backend;
    let content: Bytes = (0..arguments.object_bytes).map(|index| (index % 251) as u8).collect();

    let context = (store.clone(), content);
    let put_context = context.clone();
    let put_object = move |key: String| {
        let (store, content) = put_context.clone();
        async move { Ok(store.put(&key, content, PutCondition::IfAbsent).await.map(drop)?) }
    };
    measure_phase("PUT", &arguments, put_object).await?;
    let get_object = move |key: String| {
        let (store, content) = context.clone();
        async move {
            ensure!(store.get(&key, None).await?.bytes == content, "{key} has wrong content");
            Ok(())
        }
    };
    measure_phase("GET", &arguments, get_object).await?;
    let keys: Vec<_> = (0..arguments.object_count).map(get_key).collect();
    for keys in keys.chunks(1000) {
        store.delete(keys).await?;
    }
    Ok(())
}
