//! Caches the addresses of the store's hosts, and keeps them while lookups fail or hang.
//!
//! S3 closes a connection after 100 requests, so without a cache an outage of the resolver stops all requests.

use std::net::IpAddr;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use moka::future::Cache;
use object_store::client::{DnsError, DnsFuture, DnsResolver};
use snapdisk_runtime::system::create_runtime;

/// The time from the end of one lookup of a host to the start of the next. S3's records last 5 s.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// How long a connection waits for a lookup before it uses the previous addresses.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(20);

/// Calls `getaddrinfo`, so that `/etc/hosts` and `nsswitch.conf` apply.
#[derive(Debug)]
pub(super) struct SystemResolver;

impl DnsResolver for SystemResolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let host = host.to_owned();
        Box::pin(async move {
            Ok(tokio::net::lookup_host((host, 0)).await?.map(|it| it.ip()).collect())
        })
    }
}

/// A panic aborts the process, so no caller observes a cache after one.
#[derive(Debug)]
pub(super) struct CachingResolver(AssertUnwindSafe<Arc<DnsCache>>);

#[derive(Debug)]
struct DnsCache {
    resolver: Arc<dyn DnsResolver>,
    /// The last successful result for each configured host. It never expires.
    addresses: Cache<String, Vec<IpAddr>>,
    /// Merges the concurrent lookups of a host, and limits their rate.
    recent_lookups: Cache<String, Result<Vec<IpAddr>, Arc<DnsError>>>,
}

impl CachingResolver {
    pub(super) fn new(resolver: Arc<dyn DnsResolver>) -> Self {
        Self(AssertUnwindSafe(Arc::new(DnsCache {
            resolver,
            addresses: Cache::builder().build(),
            recent_lookups: Cache::builder().time_to_live(LOOKUP_INTERVAL).build(),
        })))
    }
}

impl DnsResolver for CachingResolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        Box::pin(Arc::clone(&self.0).resolve_host(host.to_owned()))
    }
}

impl DnsCache {
    #[allow(clippy::disallowed_methods, reason = "the S3 client never runs in the simulator")]
    async fn resolve_host(self: Arc<Self>, host: String) -> Result<Vec<IpAddr>, DnsError> {
        // The task outlives this call, so a lookup that is slower than the timeout still updates the cache.
        let lookup = tokio::spawn(self.clone().look_up_host(host.clone()));
        let mut addresses = match self.addresses.get(&host).await {
            None => lookup.await??,
            Some(previous) => match tokio::time::timeout(REFRESH_TIMEOUT, lookup).await {
                Ok(Ok(Ok(current))) => current,
                _ => previous,
            },
        };
        // The client connects to the first address, so a random order spreads the connections.
        let runtime = create_runtime();
        addresses.sort_by_cached_key(|_| runtime.random_u64());
        Ok(addresses)
    }

    async fn look_up_host(self: Arc<Self>, host: String) -> Result<Vec<IpAddr>, DnsError> {
        let lookup = async {
            let addresses = self.resolver.resolve(&host).await?;
            self.addresses.insert(host.clone(), addresses.clone()).await;
            Ok(addresses)
        };
        Ok(self.recent_lookups.get_with_by_ref(&host, lookup).await.map_err(|it| it.to_string())?)
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, clippy::disallowed_types)]
mod tests {
    use std::net::Ipv4Addr;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;
    use crate::s3::connect_shards_with_resolver;
    use crate::{PacingPolicy, PutCondition, S3Config, StoreLocation, UploadPacer};

    /// Its second lookup fails, its third has a new address, and all later ones hang.
    #[derive(Debug, Default)]
    struct FailingResolver {
        lookup_count: AtomicUsize,
    }

    const ADDRESSES: [IpAddr; 2] =
        [IpAddr::V4(Ipv4Addr::LOCALHOST), IpAddr::V4(Ipv4Addr::new(127, 0, 0, 2))];

    impl DnsResolver for FailingResolver {
        fn resolve(&self, _host: &str) -> DnsFuture {
            let index = self.lookup_count.fetch_add(1, Ordering::Relaxed);
            Box::pin(async move {
                match index {
                    0 | 2 => Ok(vec![ADDRESSES[index / 2]]),
                    1 => Err("the resolver has failed".into()),
                    _ => std::future::pending().await,
                }
            })
        }
    }

    #[tokio::test]
    async fn keeps_the_last_addresses_while_lookups_fail_or_hang() {
        let resolver = Arc::new(FailingResolver::default());
        let cache = CachingResolver::new(resolver.clone());
        let mut results = Vec::new();
        while resolver.lookup_count.load(Ordering::Relaxed) < 4 {
            results.extend(cache.resolve("store.test").await.unwrap());
            tokio::time::sleep(REFRESH_TIMEOUT).await;
        }
        results.extend(cache.resolve("store.test").await.unwrap());
        results.dedup();
        assert_eq!(results, ADDRESSES);
        assert_eq!(
            resolver.lookup_count.load(Ordering::Relaxed),
            4,
            "a hanging lookup was repeated"
        );
    }

    #[tokio::test]
    async fn paced_and_unpaced_requests_open_connections_after_a_failed_lookup() {
        let listener = tokio::net::TcpListener::bind((ADDRESSES[0], 0)).await.unwrap();
        let endpoint = format!("http://localhost:{}", listener.local_addr().unwrap().port());
        let respond = async |_: bytes::Bytes| [("ETag", "\"1\""), ("Connection", "close")];
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(respond)).into_future());
        let locations = vec![StoreLocation::parse("s3://bucket", Some(&endpoint)).unwrap()];
        let get_variable = |name: &str| {
            ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"].contains(&name).then(|| "test".into())
        };
        let policy = PacingPolicy { max_duration: Duration::ZERO, is_awaited: Arc::new(|| false) };
        for is_paced in [false, true] {
            let config = S3Config { locations: locations.clone(), ..S3Config::default() };
            let resolver = Arc::new(FailingResolver::default());
            let shards = connect_shards_with_resolver(&config, get_variable, resolver.clone());
            let backend = shards.unwrap().remove(0).backend;
            for _ in 0..2 {
                let body = bytes::Bytes::from(vec![0; 1 << 20]);
                let pacer = UploadPacer::start(&create_runtime(), &policy, body.len()).unwrap();
                let result = match is_paced {
                    true => backend.put_paced("key", body, PutCondition::Always, pacer).await,
                    false => backend.put("key", body, PutCondition::Always).await,
                };
                result.unwrap();
                tokio::time::sleep(LOOKUP_INTERVAL).await;
            }
            assert_eq!(resolver.lookup_count.load(Ordering::Relaxed), 2);
        }
    }
}
