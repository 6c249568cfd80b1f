//! The known servers, and calls that any of them can answer.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use serde::de::{DeserializeOwned, IgnoredAny};
use snapdisk_format::LogId;
use snapdisk_format::manifest::Incarnation;
use snapdisk_protocol::gateway::{Call, Export, Refusal};
use snapdisk_protocol::{
    CallError, Introduction, Service, call_service, dial_server, send_introduction,
};
use snapdisk_runtime::{Backoff, Connection, Network, Runtime};

use crate::config::{GatewayConfig, ServerDiscovery};
use crate::rejection::{MISSING_LOG_TEXT, RejectionTracker};

const MAX_LEARNED_SERVER_COUNT: usize = 32;

// Released servers distinguish these refusals only by their messages.
const UNKNOWN_CALL_TEXT: &str = "cannot decode the request";
const NEWER_FORMAT_TEXT: &str = "but this release reads only versions up to";
const DELETION_TEXTS: [&str; 2] = ["the volume is in state", "the snapshot has been deleted"];

/// Bounds the load that a gateway adds while the store is down and no server can answer. A call
/// counts once its server has sent a greeting, so that unreachable servers cannot hide the others.
const MAX_CONCURRENT_CALL_COUNT: usize = 4;

/// A search for an owner tries this many servers in one hedge delay while none sends a greeting,
/// since servers that fail together are often adjacent in its list.
const SILENT_SERVERS_PER_HEDGE_DELAY: u32 = 8;

/// A fork takes five to seven round trips, and each duplicate of it stores a draft that is abandoned.
const FORK_HEDGE_FACTOR: u32 = 4;

/// Exceeds a jumbo frame.
const ECHO_PADDING_BYTES: usize = 10 << 10;

pub(crate) const RETRY_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(50), Duration::from_secs(1));

/// In a store outage, every gateway of the cluster uses its discovery.
const DISCOVERY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(5), Duration::from_secs(30));

pub(crate) struct Cluster {
    runtime: Runtime,
    network: Arc<dyn Network>,
    configured_servers: Vec<String>,
    /// The most recently reported first.
    learned_servers: Mutex<Vec<String>>,
    discovery: Option<Arc<dyn ServerDiscovery>>,
    /// They may belong to another cluster, so they displace no learned server.
    discovered_servers: Mutex<Vec<String>>,
    /// The log of the last server that has returned a result. It names the cluster in every call.
    cluster_log: Mutex<Option<LogId>>,
    hedge_delay: Duration,
    call_timeout: Duration,
    last_error: Mutex<String>,
    rejections: RejectionTracker,
}

impl Cluster {
    pub fn new(runtime: Runtime, network: Arc<dyn Network>, config: &GatewayConfig) -> Self {
        Self {
            runtime,
            network,
            configured_servers: config.servers.clone(),
            learned_servers: Mutex::default(),
            discovery: config.discovery.clone(),
            discovered_servers: Mutex::default(),
            cluster_log: Mutex::default(),
            hedge_delay: config.heartbeat_timeout,
            call_timeout: config.call_timeout,
            last_error: Mutex::new("none".to_owned()),
            rejections: RejectionTracker::default(),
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
        let (learned, discovered) = (self.learned_servers.lock(), self.discovered_servers.lock());
        let mut seen = BTreeSet::from_iter(excluded);
        let servers = learned.iter().chain(&*discovered).chain(&self.configured_servers);
        servers.filter(|address| seen.insert(address)).cloned().collect()
    }

    /// Returns `first_address`, and then every other known server.
    pub fn list_servers_from(&self, first_address: Option<&str>) -> Vec<String> {
        first_address
            .map(str::to_owned)
            .into_iter()
            .chain(self.list_servers(first_address))
            .collect()
    }

    /// Yields the result of each discovery, the first after a delay.
    fn discover_servers(&self) -> impl Stream<Item = Vec<String>> + Send {
        futures::stream::unfold(DISCOVERY_BACKOFF, move |mut backoff| async move {
            let discovery = self.discovery.as_ref()?;
            loop {
                self.runtime.sleep(take_retry_delay(&mut backoff, &self.runtime)).await;
                if let Some(servers) = discovery.discover_servers().await {
                    self.discovered_servers.lock().clone_from(&servers);
                    return Some((servers, backoff));
                }
            }
        })
        .fuse()
    }

    pub fn record_error(&self, address: &str, error: &dyn std::fmt::Display) {
        tracing::debug!(address, %error, "request to a server failed");
        *self.last_error.lock() = format!("server {address}: {error}");
    }

    pub fn get_last_error(&self) -> String {
        self.last_error.lock().clone()
    }

    /// Only that server's rejections count for [`Self::is_permanently_rejected`].
    pub fn set_last_owner(&self, owner: &Incarnation) {
        self.rejections.set_owner_address(&owner.address);
    }

    pub fn is_permanently_rejected(&self) -> bool {
        self.rejections.is_permanent(self.runtime.now())
    }

    /// Reports whether a connection to `address` gets neither a greeting nor an error in `timeout`, or
    /// does not carry large packets in as long again.
    pub async fn is_server_silent(&self, address: &str, export: Export, timeout: Duration) -> bool {
        let is_greeted = AtomicBool::new(false);
        let on_greeting = || is_greeted.store(true, Ordering::Relaxed);
        let mut echo = pin!(self.exchange_echo(address, export, on_greeting));
        let result = match self.runtime.timeout(timeout, &mut echo).await {
            Err(_) if is_greeted.load(Ordering::Relaxed) => {
                self.runtime.timeout(timeout, echo).await
            }
            result => result,
        };
        result.is_err()
    }

    /// Fails only at a timeout. Any other error is left to the next call.
    async fn exchange_echo(
        &self,
        address: &str,
        export: Export,
        on_greeting: impl FnOnce(),
    ) -> Result<(), CallError> {
        let call = Call::Echo { export, padding: "0".repeat(ECHO_PADDING_BYTES) };
        match self.exchange_call::<IgnoredAny>(address, None, &call, on_greeting).await {
            Err(error @ CallError::Timeout(_)) => Err(error),
            _ => Ok(()),
        }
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

    /// Like [`Self::call_server`], but returns `None` if the server rejects the call without decoding it.
    pub async fn call_server_if_supported<T: DeserializeOwned>(
        &self,
        server: &Incarnation,
        call: &Call,
    ) -> Result<Option<(T, Connection)>, Refusal> {
        match self.exchange_call(&server.address, Some(server.log), call, || {}).await {
            Ok(result) => result.map(Some),
            Err(error) if error.to_string().contains(UNKNOWN_CALL_TEXT) => Ok(None),
            Err(error) => Err(Refusal::Unavailable(error.to_string())),
        }
    }

    async fn exchange_call<T: DeserializeOwned>(
        &self,
        address: &str,
        recipient: Option<LogId>,
        call: &Call,
        on_greeting: impl FnOnce(),
    ) -> Result<Result<(T, Connection), Refusal>, CallError> {
        let mut is_greeted = false;
        let exchange = async {
            let mut handshake = dial_server(&*self.network, address).await?;
            is_greeted = true;
            on_greeting();
            let introduction = Introduction { recipient, cluster_log: *self.cluster_log.lock() };
            let server_log = send_introduction(&mut handshake, introduction).await?;
            let mut call = call.clone();
            if let Call::TakeOver(request) = &mut call {
                request.sent_at = self.runtime.now().0;
            }
            let result: Result<T, Refusal> =
                call_service(&mut handshake, Service::Gateway, &call).await?;
            if result.is_ok() {
                *self.cluster_log.lock() = Some(server_log);
            }
            let result = result.map_err(|refusal| classify_refusal(&call, refusal));
            Ok::<_, CallError>(result.map(|output| (output, handshake.into_connection())))
        };
        // These calls make several store requests in sequence.
        let factor = match call {
            Call::Resolve { .. }
            | Call::AttachFork(_)
            | Call::OpenSnapshot { is_confirmed: false, .. } => 2,
            _ => 1,
        };
        let result = self.runtime.timeout(self.call_timeout * factor, exchange).await;
        match &result {
            Ok(Err(error)) => self.rejections.record_error(address, error, self.runtime.now()),
            // In a store outage, a server that would accept the gateway does not answer.
            _ if is_greeted => self.rejections.record_acceptance(),
            _ => {}
        }
        result?
    }

    /// Reports whether the bucket of the servers holds the cluster log. It sets no timeout.
    pub async fn find_cluster_log(&self, call: &Call) -> bool {
        let mut backoff = RETRY_BACKOFF;
        loop {
            for address in self.list_servers(None) {
                match self.exchange_call::<IgnoredAny>(&address, None, call, || {}).await {
                    Ok(_) => return true,
                    Err(error) if error.to_string().contains(MISSING_LOG_TEXT) => return false,
                    Err(error) => self.record_error(&address, &error),
                }
            }
            self.runtime.sleep(take_retry_delay(&mut backoff, &self.runtime)).await;
        }
    }

    fn create_rejection(&self) -> Refusal {
        Refusal::Rejected(format!(
            "no server accepts this gateway; check its release and --credentials ({})",
            self.get_last_error()
        ))
    }

    /// Like [`Self::call_any_server`] for the owner of `export`. It also keeps asking the last owner,
    /// which in a store outage is the only server that can answer, while the others hold their calls.
    pub async fn locate_owner(
        &self,
        servers: &[String],
        export: Export,
        last_owner: &Incarnation,
    ) -> Result<Incarnation, Refusal> {
        let (call, address) = (&Call::Locate(export), &last_owner.address);
        let ask_last_owner = async {
            let mut backoff = Backoff::new(self.hedge_delay, self.hedge_delay * 2);
            loop {
                self.runtime.sleep(take_retry_delay(&mut backoff, &self.runtime)).await;
                if let Ok(Ok((owner, _))) = self.exchange_call(address, None, call, || {}).await {
                    return owner;
                }
            }
        };
        tokio::select! {
            biased;
            result = self.call_any_server(servers, call) => result,
            owner = ask_last_owner => Ok(owner),
        }
    }

    /// Tries `servers` in order, repeatedly, until one gives a result or a final refusal. Servers
    /// that are discovered meanwhile are tried next.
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
        let mut servers = servers.to_vec();
        let mut discoveries = pin!(self.discover_servers());
        loop {
            // A slow call keeps running beside the next one: it may be completing a takeover.
            let is_fork = matches!(call, Call::AttachFork(_));
            let mut delay = self.hedge_delay * if is_fork { FORK_HEDGE_FACTOR } else { 1 };
            let mut dialed_address = None;
            if next_index == servers.len() {
                next_index = 0;
                delay = take_retry_delay(&mut backoff, &self.runtime);
            } else if reached_servers.lock().len() < MAX_CONCURRENT_CALL_COUNT {
                let address = servers[next_index].clone();
                next_index += 1;
                if busy_servers.contains(&address) {
                    continue;
                }
                busy_servers.push(address.clone());
                dialed_address =
                    (is_fork || matches!(call, Call::Locate { .. })).then(|| address.clone());
                running.push(async move {
                    let on_greeting = || {
                        reached_servers.lock().insert(address.clone());
                    };
                    // The volume must not move to another broken path.
                    if let Call::Relocate { export, .. } = *call
                        && let Err(error) = self.exchange_echo(&address, export, || {}).await
                    {
                        return (address, Err(error));
                    }
                    let result = self.exchange_call(&address, None, call, on_greeting).await;
                    (address, result)
                });
            }
            let wait_for_next_call = async {
                let greeting_timeout = delay / SILENT_SERVERS_PER_HEDGE_DELAY;
                self.runtime.sleep(greeting_timeout).await;
                if dialed_address.is_none_or(|address| reached_servers.lock().contains(&address)) {
                    self.runtime.sleep(delay - greeting_timeout).await;
                }
            };
            tokio::select! {
                biased;
                Some((address, result)) = running.next() => {
                    busy_servers.retain(|busy| *busy != address);
                    reached_servers.lock().remove(&address);
                    match result {
                        Ok(Err(error @ (Refusal::Unavailable(_) | Refusal::NotOwner))) => {
                            self.record_error(&address, &error);
                        }
                        Ok(result) => return result.map(|(output, _)| output),
                        Err(error) => {
                            self.record_error(&address, &error);
                            if error.is_rejection() && matches!(call, Call::Resolve { .. } | Call::AttachFork(_)) {
                                rejecting_servers.insert(address);
                                if servers.iter().all(|it| rejecting_servers.contains(it)) {
                                    return Err(self.create_rejection());
                                }
                            }
                        }
                    }
                }
                Some(mut discovered) = discoveries.next() => {
                    discovered.retain(|address| !servers.contains(address));
                    servers.splice(next_index..next_index, discovered);
                }
                () = wait_for_next_call => {}
            }
        }
    }
}

/// An existing attachment has writes to protect, so only its end is final. Any other rejection
/// describes one server, or a credential that can be replaced.
fn classify_refusal(call: &Call, refusal: Refusal) -> Refusal {
    let Refusal::Rejected(message) = refusal else { return refusal };
    // `RecordSectorSize` precedes the device, so its rejection fails no request of a client.
    let is_attached = !matches!(
        call,
        Call::Resolve { .. }
            | Call::Attach(_)
            | Call::AttachFork(_)
            | Call::RecordSectorSize { .. }
    );
    if is_attached && DELETION_TEXTS.iter().any(|text| message.contains(text)) {
        Refusal::AttachmentEnded
    } else if is_attached || message.contains(NEWER_FORMAT_TEXT) {
        tracing::warn!("a server refused this gateway: {message}");
        Refusal::Unavailable(message)
    } else {
        Refusal::Rejected(message)
    }
}

/// Half of the delay is random, so that the gateways of a failed server do not retry together.
pub(crate) fn take_retry_delay(backoff: &mut Backoff, runtime: &Runtime) -> Duration {
    let half = backoff.take_delay() / 2;
    half + runtime.random_duration(half)
}
