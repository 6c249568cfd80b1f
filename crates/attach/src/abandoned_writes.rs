//! Observes the sockets of a gateway's clients for a [`SocketOrder`], and performs its waits.
//!
//! The sockets are local, so they contain everything that their clients have sent. Their lengths are
//! sampled every [`SAMPLE_INTERVAL`], also during a reload.
//!
//! A stalled proxy hides a write's age, but delivers the client's close right after the write. So
//! after a silence, a write that would replace another connection's data first waits for a close.
//! Meanwhile the input is read ahead, since a proxy cannot close before it has sent its backlog.

mod input_counter;
mod read_ahead;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdisk_nbd::Request;
use snapdisk_runtime::{
    Connection, Instant, PeerCloseProbe, ReadHalf, Runtime, UnreadBytesProbe, Watch,
};
use snapdisk_write_order::{
    ConnectionId, ConnectionStatus, SavedSocketState, SocketOrder, WriteOrder, WriteRefusal,
};

use self::input_counter::InputCounter;
pub use self::read_ahead::SpillFileFactory;
use self::read_ahead::{ChunkStorage, ReadAhead};

/// A sample costs one system call for each connection.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// The interval at which a connection checks that its client has not closed it, and takes a sample.
const OPEN_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The same for a sole connection, whose samples matter only if a second one opens soon afterwards.
const SOLE_OPEN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The time by which a proxy may deliver a close after the writes that precede it.
const CLOSE_DELAY: Duration = Duration::from_millis(100);
/// That wait is repeated while each one receives this much input.
const MIN_BACKLOG_GROWTH_BYTES: u64 = 32 << 10;
/// A connection that needs more waits is closed.
const MAX_CLOSE_WAIT_COUNT: u32 = 600;

/// The state that the connections of one device share.
pub(crate) struct AbandonedWriteFilter {
    runtime: Runtime,
    /// Waiters are woken only by a new connection.
    state: Watch<FilterState>,
    chunk_storage: ChunkStorage,
    pub is_single_writer: bool,
    skip_overwrite_waits: bool,
}

#[derive(Default)]
struct FilterState {
    order: SocketOrder,
    connections: BTreeMap<ConnectionId, Arc<ConnectionState>>,
    sampled_at: Instant,
}

struct ConnectionState {
    input: InputCounter,
    /// Its next write waits for the device or for another backlog, not for its client.
    is_blocked: AtomicBool,
}

/// The part of a [`WriteGuard`] that the next program needs after a reload.
#[derive(Clone, Serialize, Deserialize)]
pub struct InheritedGuard {
    last_write_number: u64,
    #[serde(flatten)]
    socket: SavedSocketState,
}

/// One connection's membership in an [`AbandonedWriteFilter`].
pub(crate) struct WriteGuard {
    filter: Arc<AbandonedWriteFilter>,
    id: ConnectionId,
    connection: Arc<ConnectionState>,
    read_ahead: ReadAhead,
    /// The device's last write when this connection last wrote as a current one, or was accepted.
    pub last_write_number: AtomicU64,
}

impl AbandonedWriteFilter {
    pub fn new(
        runtime: Runtime,
        create_spill_file: Option<SpillFileFactory>,
        is_single_writer: bool,
        skip_overwrite_waits: bool,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime,
            state: Watch::default(),
            chunk_storage: ChunkStorage::new(create_spill_file),
            is_single_writer,
            skip_overwrite_waits,
        })
    }

    /// See [`ChunkStorage::limit_uncharged_memory`].
    pub fn limit_uncharged_memory(&self) {
        self.chunk_storage.limit_uncharged_memory();
    }

    /// Keeps the arrival times exact while `future` runs, and no connection is served.
    pub async fn sample_sockets_during<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = std::pin::pin!(future);
        loop {
            self.state.lock().sample_sockets(&self.runtime);
            if let Ok(output) = self.runtime.timeout(SAMPLE_INTERVAL, &mut future).await {
                return output;
            }
        }
    }

    /// For a connection whose requests all follow the device's write `last_write_number`.
    pub fn create_guard(
        self: &Arc<Self>,
        count_unread_bytes: UnreadBytesProbe,
        last_write_number: u64,
    ) -> WriteGuard {
        let socket = SavedSocketState::new(self.runtime.now());
        self.restore_guard(count_unread_bytes, InheritedGuard { last_write_number, socket })
    }

    pub fn restore_guard(
        self: &Arc<Self>,
        count_unread_bytes: UnreadBytesProbe,
        inherited: InheritedGuard,
    ) -> WriteGuard {
        let input = InputCounter::new(count_unread_bytes);
        let connection = Arc::new(ConnectionState { input, is_blocked: AtomicBool::new(false) });
        let id = self.state.update(|state| {
            let id = state.order.add_socket(inherited.socket);
            state.connections.insert(id, connection.clone());
            id
        });
        WriteGuard {
            filter: self.clone(),
            id,
            connection,
            read_ahead: ReadAhead::default(),
            last_write_number: inherited.last_write_number.into(),
        }
    }
}

impl FilterState {
    /// Returns a current time, which is at most [`SAMPLE_INTERVAL`] after the last sample.
    fn sample_sockets(&mut self, runtime: &Runtime) -> Instant {
        // A pause within a sample needs another one, or later requests would seem to precede it.
        loop {
            let now = runtime.now();
            if now - self.sampled_at < SAMPLE_INTERVAL {
                return now;
            }
            let connections = self.connections.values();
            let offsets: Vec<_> = connections.map(|it| it.input.count_arrived_bytes()).collect();
            let period = now..runtime.now();
            for (&id, offset) in self.connections.keys().zip(offsets) {
                self.order.get_socket(id).add_sample(offset, period.clone());
            }
            self.sampled_at = now;
        }
    }

    fn should_delay_write(&mut self, id: ConnectionId, runtime: &Runtime) -> bool {
        let is_blocked = |id| self.connections[&id].is_blocked.load(Ordering::Relaxed);
        self.connections.len() > 1 && self.order.should_delay_write(id, runtime.now(), is_blocked)
    }
}

impl WriteGuard {
    /// All input of the socket must be read through the result.
    pub fn monitor_connection(&self, connection: Connection) -> Connection {
        let reader = self.connection.input.wrap_reader(connection.reader);
        Connection { reader: self.read_ahead.wrap_reader(reader), ..connection }
    }

    /// See [`SocketOrder::record_handshake`].
    pub fn record_handshake(&self) {
        self.filter.state.lock().order.record_handshake(self.id);
    }

    /// Records that the next unread byte starts a request.
    pub fn start_transmission(&self) {
        let mut state = self.filter.state.lock();
        // Otherwise a slow handshake would count as a pause.
        state.sample_sockets(&self.filter.runtime);
        state
            .order
            .get_socket(self.id)
            .start_transmission(self.connection.input.count_read_bytes());
    }

    /// Returns when [`Self::clear_recent_ranges_if_open`] and [`Self::sample_sockets`] are due.
    pub async fn wait_for_open_check(&self) {
        let AbandonedWriteFilter { runtime, state, .. } = &*self.filter;
        tokio::select! {
            biased;
            () = state.wait_until(|state| state.connections.len() > 1) => {
                runtime.sleep_aligned(OPEN_CHECK_INTERVAL).await;
            }
            () = runtime.sleep_aligned(SOLE_OPEN_CHECK_INTERVAL) => {}
        }
    }

    /// Keeps the arrival times exact while no connection reads a request.
    pub fn sample_sockets(&self) {
        self.filter.state.lock().sample_sockets(&self.filter.runtime);
    }

    /// Forgets the writes of other connections that precede this connection's close.
    pub fn clear_recent_ranges_if_open(&self, is_peer_closed: &PeerCloseProbe) {
        let mut state = self.filter.state.lock();
        let socket = state.order.get_socket(self.id);
        if socket.has_recent_writes() && !is_peer_closed() {
            socket.record_open();
        }
    }

    /// Call it for each request, once its header has been read.
    pub fn begin_request(&self, request: &Request) {
        let mut state = self.filter.state.lock();
        let now = state.sample_sockets(&self.filter.runtime);
        let length = Request::HEADER_BYTES as u64 + u64::from(request.get_payload_length());
        state.order.get_socket(self.id).begin_request(
            length,
            request.command.is_modification(),
            now,
        );
    }

    /// Call it once the current request has been submitted or answered.
    pub fn end_request(&self) {
        self.filter.state.lock().order.get_socket(self.id).end_request();
    }

    /// Waits until the current write overtakes no backlog. It must hold no memory of the device.
    pub async fn wait_for_older_backlogs(&self) {
        let AbandonedWriteFilter { runtime, state, .. } = &*self.filter;
        while state.lock().should_delay_write(self.id, runtime) {
            runtime.mark_coverage("gateway_write_delayed_by_backlog");
            self.wait_as_writer(runtime.sleep(SocketOrder::BACKLOG_POLL_INTERVAL)).await;
        }
    }

    /// Awaits `future`, which must end whatever this connection's client does.
    pub async fn wait_as_writer<T>(&self, future: impl Future<Output = T>) -> T {
        self.connection.is_blocked.store(true, Ordering::Relaxed);
        let output = future.await;
        self.connection.is_blocked.store(false, Ordering::Relaxed);
        output
    }

    /// Reports whether `range` was written during this connection's silence, and a close follows.
    pub async fn detect_delayed_close(
        &self,
        range: &Range<u64>,
        is_peer_closed: &PeerCloseProbe,
    ) -> io::Result<bool> {
        if self.filter.skip_overwrite_waits
            || !self.filter.state.lock().order.get_socket(self.id).take_rewritten_ranges(range)
        {
            return Ok(false);
        }
        // Other connections wait meanwhile, since overtaking this one could close it.
        self.wait_as_writer(self.wait_for_close(is_peer_closed)).await
    }

    /// Reads ahead until the client has closed the connection (`true`), or has stopped sending.
    async fn wait_for_close(&self, is_peer_closed: &PeerCloseProbe) -> io::Result<bool> {
        let runtime = &self.filter.runtime;
        let wait = async {
            for _ in 0..MAX_CLOSE_WAIT_COUNT {
                let previous_bytes = self.count_backlog_bytes();
                let _coverage = CloseWaitCoverage(runtime);
                runtime.sleep(CLOSE_DELAY).await;
                if self.count_backlog_bytes() < previous_bytes + MIN_BACKLOG_GROWTH_BYTES {
                    return true;
                }
            }
            false
        };
        match self.fill_read_ahead(wait).await? {
            Some(false) => {
                let timeout = CLOSE_DELAY * MAX_CLOSE_WAIT_COUNT;
                Err(io::Error::other(format!("a backlog of requests kept growing for {timeout:?}")))
            }
            Some(true) => Ok(is_peer_closed()),
            // A reload ends the input too, and a close can still follow.
            None => {
                runtime.sleep(CLOSE_DELAY).await;
                Ok(is_peer_closed())
            }
        }
    }

    /// Awaits `future`, and meanwhile reads ahead, so that a proxy can deliver its client's close.
    pub async fn read_ahead_during(&self, future: impl Future<Output = ()>) -> io::Result<()> {
        let mut future = std::pin::pin!(future);
        if self.fill_read_ahead(&mut future).await?.is_none() {
            future.await;
        }
        Ok(())
    }

    /// Returns a copy of the input that the connection's reader has yet to read. The client must have
    /// closed the connection.
    pub async fn peek_remaining_input(&self) -> io::Result<ReadHalf> {
        self.fill_read_ahead(std::future::pending::<()>()).await?;
        Ok(self.read_ahead.peek_buffer())
    }

    async fn fill_read_ahead<T>(&self, stop: impl Future<Output = T>) -> io::Result<Option<T>> {
        let result = self.read_ahead.fill_buffer(&self.filter.chunk_storage, stop).await;
        result.inspect_err(|error| tracing::warn!(%error, "cannot buffer a client's backlog"))
    }

    /// Reports whether every request that has arrived has been submitted.
    pub fn is_idle(&self) -> bool {
        let has_request =
            self.filter.state.lock().order.get_socket(self.id).get_earliest_arrival().is_some();
        !has_request && self.count_backlog_bytes() == 0
    }

    /// Returns a lower bound for the arrival of the requests that have not been submitted.
    pub fn get_earliest_arrival(&self) -> Instant {
        let mut state = self.filter.state.lock();
        let socket = state.order.get_socket(self.id);
        socket.get_earliest_arrival().unwrap_or_else(|| socket.get_earliest_unread_time())
    }

    fn count_backlog_bytes(&self) -> u64 {
        let offset = self.filter.state.lock().order.get_socket(self.id).get_next_request_offset();
        self.connection.input.count_arrived_bytes().saturating_sub(offset)
    }

    /// See [`WriteOrder::try_record_write`]. [`ConnectionStatus::Open`] means that no write of
    /// another connection can have followed this connection's close.
    pub fn try_record_write(
        &self,
        range: &Range<u64>,
        status: ConnectionStatus,
    ) -> Result<(), WriteRefusal> {
        let order = &mut self.filter.state.lock().order;
        if self.filter.is_single_writer {
            order.check_single_writer(self.id)?;
        }
        let evidence = order.create_evidence(self.id, range.clone(), status);
        order.try_record_write(&evidence)
    }

    /// No connection of the device may submit a write afterwards.
    pub fn export_state(&self) -> InheritedGuard {
        InheritedGuard {
            last_write_number: self.last_write_number.load(Ordering::Relaxed),
            socket: self.filter.state.lock().order.save_socket(self.id),
        }
    }
}

/// Marks the end of one [`CLOSE_DELAY`], also if the wait is cancelled.
struct CloseWaitCoverage<'a>(&'a Runtime);

impl Drop for CloseWaitCoverage<'_> {
    fn drop(&mut self) {
        self.0.mark_coverage("gateway_close_awaited");
    }
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        let mut state = self.filter.state.lock();
        state.order.remove_socket(self.id);
        state.connections.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use snapdisk_runtime::system::create_runtime;

    use super::*;

    #[test]
    fn unsampled_input_of_a_new_connection_has_arrived_after_its_accept() {
        let runtime = create_runtime();
        let filter = AbandonedWriteFilter::new(runtime.clone(), None, false, false);
        let start_time = runtime.now();
        let guard = filter.create_guard(Arc::new(|| Request::HEADER_BYTES as u64), 0);
        assert!(!guard.is_idle());
        assert!((start_time..=runtime.now()).contains(&guard.get_earliest_arrival()));
    }
}
