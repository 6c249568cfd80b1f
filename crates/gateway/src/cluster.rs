//! The known servers, and calls that any of them can answer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use snapdisk_format::LogId;
use snapdisk_format::manifest::Incarnation;
use snapdisk_protocol::gateway::{Call, Refusal};
use snapdisk_protocol::{
    CallError, Introduction, Service, call_service, dial_server, send_introduction,
};
use snapdisk_runtime::{Backoff, Connection, Network, Runtime};

use crate::GatewayConfig;

const MAX_LEARNED_SERVER_COUNT: usize = 32;

/// Bounds the load that a gateway adds while the store is down and no server can answer. A call
/// counts once its server has sent a greeting, so that unreachable servers cannot hide the others.
const MAX_CONCURRENT_CALL_COUNT: usize = 4;

pub(crate) const RETRY_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(50), Duration::from_secs(1));

pub(crate) struct Cluster {
    runtime: Runtime,
    network: Arc<dyn Network>,
    configured_servers: Vec<String>,
    /// The most recently reported first.
    learned_servers: Mutex<Vec<String>>,
    /// The log of the last server that has returned a result. It names the cluster in every call.
    cluster_log: Mutex<Option<LogId>>,
    hedge_delay: Duration,
    call_timeout: Duration,
    last_error: Mutex<String>,
}

impl Cluster {
    pub fn new(runtime: Runtime, network: Arc<dyn Network>, config: &GatewayConfig) -> Self {
        Self {
            runtime,
            network,
            configured_servers: config.servers.clone(),
            learned_servers: Mutex::default(),
            cluster_log: Mutex::default(),
            hedge_delay: config.heartbeat_timeout,
            call_timeout: config.call_timeout,
            last_error: Mutex::new("none".to_owned()),
        }
    }

    pub fn get_cluster_log(&self) -> Option<LogId> {
        *self.cluster_log.lock()
    }

    pub fn set_cluster_log(&self, log: Option<LogId>) {
        *self.cluster_log.lock() = log;
    }

    pub fn learn_servers(&self, mut servers: Vec<String>) {
        // A restarted server is a member twice for a while.
        let mut seen = BTreeSet::new();
        servers.retain(|address| seen.insert(address.clone()));
        let mut learned = self.learned_servers.lock();
        if servers.iter().any(|address| !learned.contains(address)) {
            tracing::info!(?servers, "learned the addresses of servers");
        }
        learned.retain(|address| !servers.contains(address));
        servers.append(&mut learned);
        servers.truncate(MAX_LEARNED_SERVER_COUNT);
        *learned = servers;
    }

    /// Returns every known server except `excluded`.
    pub fn list_servers(&self, excluded: Option<&str>) -> Vec<String> {
        let learned = self.learned_servers.lock();
        let others = self.configured_servers.iter().filter(|address| !learned.contains(address));
        learned
            .iter()
            .chain(others)
            .filter(|address| Some(address.as_str()) != excluded)
            .cloned()
            .collect()
    }

    pub fn record_error(&self, address: &str, error: &dyn std::fmt::Display) {
        tracing::debug!(address, %error, "request to a server failed");
        *self.last_error.lock() = format!("server {address}: {error}");
    }

    pub fn get_last_error(&self) -> String {
        self.last_error.lock().clone()
    }

    /// Calls one server. A failure of the connection is [`Refusal::Unavailable`].
    pub async fn call_server<T: DeserializeOwned>(
        &self,
        server: &Incarnation,
        call: &Call,
    ) -> Result<(T, Connection), Refusal> {
        let result = self.exchange_call(&server.address, Some(server.log), call, || {}).await;
        result.unwrap_or_else(|error| Err(Refusal::Unavailable(error.to_string())))
    }

    async fn exchange_call<T: DeserializeOwned>(
        &self,
        address: &str,
        recipient: Option<LogId>,
        call: &Call,
        on_greeting: impl FnOnce(),
    ) -> Result<Result<(T, Connection), Refusal>, CallError> {
        let exchange = async {
            let mut handshake = dial_server(&*self.network, address).await?;
            on_greeting();
            let introduction = Introduction { recipient, cluster_log: *self.cluster_log.lock() };
            let server_log = send_introduction(&mut handshake, introduction).await?;
            let result: Result<T, Refusal> =
                call_service(&mut handshake, Service::Gateway, call).await?;
            if let Some(log) = server_log.or(recipient).filter(|_| result.is_ok()) {
                *self.cluster_log.lock() = Some(log);
            }
            Ok::<_, CallError>(result.map(|output| (output, handshake.into_connection())))
        };
        self.runtime.timeout(self.call_timeout, exchange).await?
    }

    fn create_rejection(&self) -> Refusal {
        Refusal::Rejected(format!(
            "no server accepts this gateway; check its release and --credentials ({})",
            self.get_last_error()
        ))
    }

    /// Tries `servers` in order, repeatedly, until one gives a result or a final refusal.
    ///
    /// The first call of an attach also fails once all have rejected the protocol or the credentials.
    /// A later one has writes to protect, so it waits for a server that accepts them.
    pub async fn call_any_server<T: DeserializeOwned>(
        &self,
        servers: &[String],
        call: &Call,
    ) -> Result<T, Refusal> {
        let mut backoff = RETRY_BACKOFF;
        let reached_servers = &Mutex::new(BTreeSet::new());
        let mut running = FuturesUnordered::new();
        let mut busy_servers = Vec::new();
        let mut rejecting_servers = BTreeSet::new();
        let mut next_index = 0;
        loop {
            // A slow call keeps running beside the next one: it may be completing a takeover.
            let mut delay = self.hedge_delay;
            if next_index == servers.len() {
                next_index = 0;
                delay = take_retry_delay(&mut backoff, &self.runtime);
            } else if reached_servers.lock().len() < MAX_CONCURRENT_CALL_COUNT {
                let address = &servers[next_index];
                next_index += 1;
                if busy_servers.contains(&address) {
                    continue;
                }
                busy_servers.push(address);
                let on_greeting = move || {
                    reached_servers.lock().insert(address);
                };
                running.push(async move {
                    (address, self.exchange_call(address, None, call, on_greeting).await)
                });
            }
            tokio::select! {
                biased;
                Some((address, result)) = running.next() => {
                    busy_servers.retain(|busy| *busy != address);
                    reached_servers.lock().remove(address);
                    match result {
                        Ok(Err(error @ (Refusal::Unavailable(_) | Refusal::NotOwner))) => {
                            self.record_error(address, &error);
                        }
                        Ok(result) => return result.map(|(output, _)| output),
                        Err(error) => {
                            self.record_error(address, &error);
                            if error.is_rejection() && matches!(call, Call::Resolve { .. }) {
                                rejecting_servers.insert(address);
                                if servers.iter().all(|it| rejecting_servers.contains(it)) {
                                    return Err(self.create_rejection());
                                }
                            }
                        }
                    }
                }
                () = self.runtime.sleep(delay) => {}
            }
        }
    }
}

/// Half of the delay is random, so that the gateways of a failed server do not retry together.
pub(crate) fn take_retry_delay(backoff: &mut Backoff, runtime: &Runtime) -> Duration {
    let half = backoff.take_delay() / 2;
    half + runtime.random_duration(half)
}
