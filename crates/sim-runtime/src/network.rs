//! An in-memory network of named hosts, with TCP's semantics.
//!
//! A host's kernel keeps running while its process is paused: it accepts connections and fills
//! socket buffers. A partition delays bytes and never drops them, as retransmission would.

mod link;
mod socket;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use snapdisk_runtime::{Connection, Listener, Network, Watch};

use self::link::{Link, Side};
use crate::scheduler::Scheduler;
use crate::{Random, Simulation};

/// The interval at which a connection attempt is retransmitted across a partition.
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct NetworkConfig {
    /// The one-way delay of each write.
    pub latency: RangeInclusive<Duration>,
    /// The size of each send buffer and of each receive buffer.
    pub socket_buffer_bytes: usize,
    /// The probability that a write accepts only a random prefix of what would fit.
    pub short_write_probability: f64,
}

impl Default for NetworkConfig {
    fn default() -> Self {
        Self {
            latency: Duration::from_micros(50)..=Duration::from_micros(200),
            socket_buffer_bytes: 256 << 10,
            short_write_probability: 0.0,
        }
    }
}

#[derive(Clone)]
pub struct SimulatedNetwork(Arc<Shared>);

struct Shared {
    scheduler: Arc<Scheduler>,
    random: Random,
    config: NetworkConfig,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    listeners: BTreeMap<String, (String, Weak<Backlog>)>,
    links: Vec<Weak<Link>>,
    /// For a host and an address, the address that its connections reach instead.
    redirects: BTreeMap<(String, String), String>,
    /// Pairs of a source and a destination host, with the time at which they were blocked.
    blocked_routes: BTreeMap<(String, String), Duration>,
}

#[derive(Default)]
struct Backlog(Watch<VecDeque<Connection>>);

struct HostNetwork {
    network: SimulatedNetwork,
    host: String,
}

impl SimulatedNetwork {
    pub fn new(simulation: &Simulation, config: NetworkConfig) -> Self {
        Self(Arc::new(Shared {
            scheduler: simulation.scheduler.clone(),
            random: simulation.create_random(),
            config,
            state: Mutex::default(),
        }))
    }

    /// Returns the network as `host` uses it.
    pub fn get_host_network(&self, host: &str) -> Arc<dyn Network> {
        Arc::new(HostNetwork { network: self.clone(), host: host.to_owned() })
    }

    /// Binds `address`, which can be any text, on `host`. It replaces an earlier listener.
    pub fn listen(&self, host: &str, address: &str) -> Arc<dyn Listener> {
        let backlog = Arc::new(Backlog::default());
        let entry = (host.to_owned(), Arc::downgrade(&backlog));
        self.0.state.lock().listeners.insert(address.to_owned(), entry);
        backlog
    }

    /// Holds or releases everything that `source` sends to `destination`.
    pub fn set_route_blocked(&self, source: &str, destination: &str, is_blocked: bool) {
        let route = (source.to_owned(), destination.to_owned());
        if is_blocked {
            self.0.state.lock().blocked_routes.entry(route).or_insert(self.0.scheduler.get_time());
        } else if self.0.state.lock().blocked_routes.remove(&route).is_some() {
            for (link, side) in self.get_sockets(source) {
                if link.get_host(side.get_opposite()) == destination {
                    link.retransmit_packets(side);
                }
            }
        }
    }

    /// Returns for how long the route has been blocked, or zero.
    pub fn get_blocked_time(&self, source: &str, destination: &str) -> Duration {
        let start = self.find_block_start(source, destination);
        start.map_or(Duration::ZERO, |start| self.0.scheduler.get_time() - start)
    }

    /// Leads new connections from `host` to `address` to `target` instead, or with `None` stops that.
    pub fn set_redirect(&self, host: &str, address: &str, target: Option<String>) {
        let (key, redirects) =
            ((host.to_owned(), address.to_owned()), &mut self.0.state.lock().redirects);
        match target {
            Some(target) => redirects.insert(key, target),
            None => redirects.remove(&key),
        };
    }

    /// Aborts every connection between two hosts at both ends. Bytes in flight are lost.
    pub fn reset_connections(&self, host: &str, peer: &str) {
        for (link, side) in self.get_sockets(host) {
            if link.get_host(side.get_opposite()) == peer {
                link.reset();
            }
        }
    }

    /// Closes the sockets and listeners of `host`, as its kernel does when the process ends.
    pub fn close_sockets(&self, host: &str) {
        self.remove_listeners(host);
        self.get_sockets(host).into_iter().for_each(|(link, side)| link.close(side));
    }

    /// Forgets the sockets and listeners of `host`, as after a power loss. A peer learns of it
    /// only when it sends.
    pub fn discard_sockets(&self, host: &str) {
        self.remove_listeners(host);
        self.get_sockets(host).into_iter().for_each(|(link, side)| link.discard(side));
    }

    fn find_listener(&self, host: &str, address: &str) -> Option<(String, Weak<Backlog>)> {
        let state = self.0.state.lock();
        let target = state.redirects.get(&(host.to_owned(), address.to_owned()));
        state.listeners.get(target.map_or(address, String::as_str)).cloned()
    }

    fn remove_listeners(&self, host: &str) {
        for (listening_host, backlog) in self.0.state.lock().listeners.values_mut() {
            if listening_host == host {
                *backlog = Weak::new();
            }
        }
    }

    fn get_sockets(&self, host: &str) -> Vec<(Arc<Link>, Side)> {
        let mut state = self.0.state.lock();
        state.links.retain(|link| link.strong_count() > 0);
        let links = state.links.iter().filter_map(Weak::upgrade);
        let sockets = links.flat_map(|link| [(link.clone(), Side::Client), (link, Side::Server)]);
        sockets.filter(|(link, side)| link.get_host(*side) == host).collect()
    }

    fn is_route_blocked(&self, source: &str, destination: &str) -> bool {
        self.find_block_start(source, destination).is_some()
    }

    fn find_block_start(&self, source: &str, destination: &str) -> Option<Duration> {
        let state = self.0.state.lock();
        if state.blocked_routes.is_empty() {
            return None;
        }
        state.blocked_routes.get(&(source.to_owned(), destination.to_owned())).copied()
    }

    fn draw_latency(&self) -> Duration {
        self.0.random.draw_duration(self.0.config.latency.clone())
    }
}

#[async_trait]
impl Network for HostNetwork {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        let Self { network, host } = self;
        let (peer, backlog) = loop {
            network.0.scheduler.sleep(network.draw_latency() * 2).await;
            let listener = network.find_listener(host, address);
            let (peer, backlog) = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
            if !network.is_route_blocked(host, &peer) && !network.is_route_blocked(&peer, host) {
                break (peer, backlog.upgrade().ok_or(io::ErrorKind::ConnectionRefused)?);
            }
            network.0.scheduler.sleep(CONNECT_RETRY_INTERVAL).await;
        };
        let link = Link::new(network.clone(), [host.clone(), peer]);
        network.0.state.lock().links.push(Arc::downgrade(&link));
        let accepted = socket::open_connection(link.clone(), Side::Server, host);
        backlog.0.update(|connections| connections.push_back(accepted));
        Ok(socket::open_connection(link, Side::Client, address))
    }
}

#[async_trait]
impl Listener for Backlog {
    async fn accept(&self) -> io::Result<Connection> {
        Ok(self.0.wait_for(VecDeque::pop_front).await)
    }
}
