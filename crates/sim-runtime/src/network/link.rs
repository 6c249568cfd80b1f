//! The state of one connection, in both directions.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::io::ReadBuf;

use super::SimulatedNetwork;

#[derive(Clone, Copy)]
pub(super) enum Side {
    Client,
    Server,
}

impl Side {
    pub(super) fn get_opposite(self) -> Self {
        match self {
            Self::Client => Self::Server,
            Self::Server => Self::Client,
        }
    }
}

enum Packet {
    Data(Bytes),
    Finish,
    Reset,
}

#[derive(Default)]
struct Endpoint {
    /// Packets that the peer has yet to receive, with their earliest arrival times.
    outgoing: VecDeque<(Duration, Packet)>,
    outgoing_bytes: usize,
    received: VecDeque<Bytes>,
    received_bytes: usize,
    /// The arrival time of the last packet.
    received_at: Duration,
    has_sent_finish: bool,
    has_sent_reset: bool,
    has_received_finish: bool,
    has_received_reset: bool,
    is_closed: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl Endpoint {
    fn drop_outgoing_packets(&mut self) {
        self.outgoing.clear();
        self.outgoing_bytes = 0;
    }

    fn receive_reset(&mut self) {
        self.has_received_reset = true;
        self.drop_outgoing_packets();
        [self.reader.take(), self.writer.take()].into_iter().flatten().for_each(Waker::wake);
    }
}

pub(super) struct Link {
    network: SimulatedNetwork,
    hosts: [String; 2],
    endpoints: Mutex<[Endpoint; 2]>,
}

/// A timer wakes the link at each packet's arrival time, so delivery needs no task.
impl Wake for Link {
    fn wake(self: Arc<Self>) {
        self.deliver_packets();
    }
}

impl Link {
    pub(super) fn new(network: SimulatedNetwork, hosts: [String; 2]) -> Arc<Self> {
        Arc::new(Self { network, hosts, endpoints: Mutex::default() })
    }

    pub(super) fn get_host(&self, side: Side) -> &str {
        &self.hosts[side as usize]
    }

    /// As on Linux, bytes that arrived before a reset can still be read.
    pub(super) fn poll_read(
        self: &Arc<Self>,
        side: Side,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut endpoints = self.endpoints.lock();
        let endpoint = &mut endpoints[side as usize];
        if endpoint.received.is_empty() {
            if endpoint.has_received_finish {
                return Poll::Ready(Ok(()));
            } else if endpoint.has_received_reset || endpoint.is_closed {
                return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
            }
            endpoint.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        let was_full = endpoint.received_bytes >= self.network.0.config.socket_buffer_bytes;
        while let Some(data) = endpoint.received.front_mut().filter(|_| output.remaining() > 0) {
            let length = data.len().min(output.remaining());
            output.put_slice(&data[..length]);
            data.advance(length);
            endpoint.received_bytes -= length;
            endpoint.received.pop_front_if(|data| data.is_empty());
        }
        if was_full {
            // The sender needs a round trip to learn that the window has opened.
            let arrival = self.schedule_delivery(Duration::ZERO);
            if let Some(packet) = endpoints[side.get_opposite() as usize].outgoing.front_mut() {
                packet.0 = packet.0.max(arrival);
            }
        }
        Poll::Ready(Ok(()))
    }

    pub(super) fn poll_write(
        self: &Arc<Self>,
        side: Side,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let super::Shared { config, random, .. } = &*self.network.0;
        let endpoint = &mut self.endpoints.lock()[side as usize];
        if endpoint.has_received_reset || endpoint.has_sent_finish || endpoint.is_closed {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        let free_bytes = config.socket_buffer_bytes - endpoint.outgoing_bytes;
        if free_bytes == 0 {
            endpoint.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        let mut length = free_bytes.min(slices.iter().map(|slice| slice.len()).sum());
        if length == 0 {
            return Poll::Ready(Ok(0));
        } else if random.draw_bool(config.short_write_probability) {
            length = 1 + random.draw_index(length);
        }
        let mut data = Vec::with_capacity(length);
        for slice in slices {
            data.extend_from_slice(&slice[..slice.len().min(length - data.len())]);
        }
        endpoint.outgoing_bytes += length;
        self.send_packet(endpoint, Packet::Data(data.into()));
        Poll::Ready(Ok(length))
    }

    pub(super) fn is_peer_closed(&self, side: Side) -> bool {
        let endpoints = self.endpoints.lock();
        let (endpoint, peer) =
            (&endpoints[side as usize], &endpoints[side.get_opposite() as usize]);
        // Within a host this is a Unix socket, whose close does not wait behind unread bytes.
        let is_local = self.hosts[0] == self.hosts[1];
        endpoint.has_received_finish || endpoint.has_received_reset || is_local && peer.is_closed
    }

    pub(super) fn count_unread_bytes(&self, side: Side) -> u64 {
        self.endpoints.lock()[side as usize].received_bytes as u64
    }

    /// Keepalive probes are answered unless a route is blocked in either direction.
    pub(super) fn get_peer_idle_time(&self, side: Side) -> Duration {
        let [client, server] = &self.hosts;
        let blocked_time = (self.network.get_blocked_time(client, server))
            .max(self.network.get_blocked_time(server, client));
        let received_at = self.endpoints.lock()[side as usize].received_at;
        blocked_time.min(self.network.0.scheduler.get_time() - received_at)
    }

    /// Sends the packets that a partition has held. They arrive one after the other.
    pub(super) fn retransmit_packets(self: &Arc<Self>, side: Side) {
        let mut earliest = Duration::ZERO;
        for (arrival, _) in &mut self.endpoints.lock()[side as usize].outgoing {
            earliest = self.schedule_delivery(earliest);
            *arrival = earliest;
        }
    }

    pub(super) fn finish_writing(self: &Arc<Self>, side: Side) {
        let endpoint = &mut self.endpoints.lock()[side as usize];
        if !endpoint.is_closed && !std::mem::replace(&mut endpoint.has_sent_finish, true) {
            self.send_packet(endpoint, Packet::Finish);
        }
    }

    /// Bytes that were already written still arrive, however late.
    pub(super) fn close(self: &Arc<Self>, side: Side) {
        self.finish_writing(side);
        let mut endpoints = self.endpoints.lock();
        let endpoint = &mut endpoints[side as usize];
        if !std::mem::replace(&mut endpoint.is_closed, true) && endpoint.received_bytes > 0 {
            self.send_reset(endpoint);
        }
    }

    pub(super) fn discard(self: &Arc<Self>, side: Side) {
        let endpoint = &mut self.endpoints.lock()[side as usize];
        endpoint.is_closed = true;
        endpoint.has_sent_reset = false;
        endpoint.drop_outgoing_packets();
        self.schedule_delivery(Duration::ZERO);
    }

    pub(super) fn reset(&self) {
        self.endpoints.lock().iter_mut().for_each(Endpoint::receive_reset);
    }

    pub(super) fn deliver_packets(self: &Arc<Self>) {
        let [client, server] = &mut *self.endpoints.lock();
        self.deliver_from(Side::Client, client, server);
        self.deliver_from(Side::Server, server, client);
    }

    fn deliver_from(self: &Arc<Self>, side: Side, sender: &mut Endpoint, receiver: &mut Endpoint) {
        let now = self.network.0.scheduler.get_time();
        let is_due = |(arrival, _): &(Duration, Packet)| *arrival <= now;
        if !sender.outgoing.front().is_some_and(is_due)
            || self
                .network
                .is_route_blocked(self.get_host(side), self.get_host(side.get_opposite()))
        {
            return;
        }
        // A full receive buffer also holds back the close that follows unsent bytes.
        let capacity = self.network.0.config.socket_buffer_bytes;
        while let Some((_, packet)) = sender.outgoing.pop_front_if(|packet| {
            let has_capacity = receiver.is_closed || receiver.received_bytes < capacity;
            is_due(packet) && (has_capacity || !matches!(packet.1, Packet::Data(_)))
        }) {
            receiver.received_at = now;
            match packet {
                Packet::Data(data) => {
                    sender.outgoing_bytes -= data.len();
                    sender.writer.take().into_iter().for_each(Waker::wake);
                    if receiver.is_closed {
                        self.send_reset(receiver);
                    } else {
                        receiver.received_bytes += data.len();
                        receiver.received.push_back(data);
                    }
                }
                Packet::Finish => receiver.has_received_finish = true,
                Packet::Reset => receiver.receive_reset(),
            }
            receiver.reader.take().into_iter().for_each(Waker::wake);
        }
    }

    /// A reset discards the bytes that the sender still holds.
    fn send_reset(self: &Arc<Self>, endpoint: &mut Endpoint) {
        if !std::mem::replace(&mut endpoint.has_sent_reset, true) {
            endpoint.drop_outgoing_packets();
            self.send_packet(endpoint, Packet::Reset);
        }
    }

    fn send_packet(self: &Arc<Self>, endpoint: &mut Endpoint, packet: Packet) {
        let earliest = endpoint.outgoing.back().map_or(Duration::ZERO, |(arrival, _)| *arrival);
        endpoint.outgoing.push_back((self.schedule_delivery(earliest), packet));
    }

    fn schedule_delivery(self: &Arc<Self>, earliest: Duration) -> Duration {
        let scheduler = &self.network.0.scheduler;
        let arrival = earliest.max(scheduler.get_time() + self.network.draw_latency());
        scheduler.add_timer(arrival, self.clone().into());
        arrival
    }
}
