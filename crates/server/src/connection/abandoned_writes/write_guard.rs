//! Applies one connection's writes, except those that its client may have abandoned and replaced.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use snapdisk_block::{Operation, WriteKind};
use snapdisk_clock::ClockMonitor;
use snapdisk_cluster::{Cluster, ConnectionId, Peers};
use snapdisk_format::manifest::{Durability, Incarnation, Manifest};
use snapdisk_format::{Epoch, WriteSequence};
use snapdisk_nbd::{Command, Request};
use snapdisk_runtime::{Instant, Runtime, Task};
use snapdisk_volume::BufferPermit;
use snapdisk_volume::volume::{OrderCheck, Reply, Volume, VolumeError, Write, WriteData};
use snapdisk_write_order::{
    ConnectionStatus, EpochTime, WriteEvidence, WriteHistory, WriteOrder, WriteRefusal,
};

use super::arrival_order::OrderGuard;
use super::clock_probes::ClockProbes;
use super::confirmation::{Confirmation, ForwardedClient, ForwardedClients, ForwardingGuard};
use super::volume_order::{RangeHold, VolumeOrder, WriteHistories, WriterState};
use crate::connection::config::ConnectionConfig;
use crate::connection::in_flight::PendingRequest;
use crate::connection::socket_monitor::SocketMonitor;
use crate::export::{Export, Reservation};

/// The time in which a proxy passes on a close that has been waiting behind its last bytes.
const PROXY_CLOSE_DELAY: Duration = Duration::from_millis(25);

/// After this many attempts with outdated evidence, a write makes other writes to its range wait.
const MAX_UNHELD_ATTEMPT_COUNT: u32 = 8;

/// As the `opened_at` of a correction, this makes each relevant clock stop move the resend time back.
const AFTER_ALL_STOPS: Instant = Instant(Duration::MAX);

/// Creates the guards of one server's connections.
pub(in crate::connection) struct AbandonedWriteFilter {
    runtime: Runtime,
    config: ConnectionConfig,
    peers: Arc<Peers>,
    clock_monitor: Arc<ClockMonitor>,
    pub clock_probes: Arc<ClockProbes>,
    _sampling_task: Task<()>,
    _date_task: Task<()>,
    confirmation_timeout: Duration,
    histories: Arc<WriteHistories>,
    forwarded_clients: ForwardedClients,
}

impl AbandonedWriteFilter {
    pub fn new(
        config: ConnectionConfig,
        cluster: &Cluster,
        histories: Arc<WriteHistories>,
    ) -> Self {
        let runtime = cluster.node.runtime.clone();
        let clock_probes = Arc::new(ClockProbes::new(cluster));
        Self {
            _date_task: runtime.spawn(clock_probes.clone().fetch_dates()),
            _sampling_task: runtime.spawn(clock_probes.clone().sample_clocks(histories.clone())),
            clock_monitor: cluster.node.clock_monitor.clone(),
            clock_probes,
            forwarded_clients: ForwardedClients::new(
                runtime.clone(),
                cluster.node.authenticator.clone(),
            ),
            runtime,
            config,
            peers: cluster.peers.clone(),
            confirmation_timeout: cluster.node.config.unreachable_timeout,
            histories,
        }
    }

    /// For a connection to the volume of `manifest`, which this server owns.
    pub fn create_write_guard(
        self: &Arc<Self>,
        manifest: &Manifest,
        connection: ConnectionId,
        monitor: SocketMonitor,
        forwarder: Option<Incarnation>,
    ) -> WriteGuard {
        let opened_at = self.runtime.now();
        monitor.get_close_detector().probe_close(opened_at);
        WriteGuard {
            filter: self.clone(),
            order: self.histories.get_order(manifest.id, manifest.epoch),
            connection,
            monitor,
            client: forwarder.map(ForwardedClient::new),
            needs_store_dates: !self.config.skip_overwrite_waits
                && manifest.epoch_durability == Durability::Replicated,
            writer: OnceLock::new(),
            epoch: manifest.epoch,
            opened_at,
            imported_open_time: None,
            start_time: Instant::default(),
            preceding_write_time: Mutex::default(),
            arrivals: Mutex::new(WriteArrivals { last_time: opened_at, silence: Range::default() }),
        }
    }

    pub fn create_order_guard(
        &self,
        volume: &Volume,
        connection: ConnectionId,
        monitor: SocketMonitor,
        is_link: bool,
    ) -> OrderGuard {
        let manifest = volume.get_manifest();
        let order = self.histories.get_order(manifest.id, manifest.epoch);
        let (runtime, volume) = (self.runtime.clone(), volume.clone());
        OrderGuard::new(runtime, &self.config, volume, order, connection, monitor, is_link)
    }

    /// For a connection that this server forwards to the volume's owner.
    pub fn create_forwarding_guard(
        &self,
        connection: ConnectionId,
        monitor: SocketMonitor,
        credential_name: Option<String>,
    ) -> ForwardingGuard {
        ForwardingGuard::new(self.get_forwarded_clients(), connection, monitor, credential_name)
    }

    /// Makes `resend_time` include a pause that has stopped this server's clock. The connection of
    /// `monitor` has had its current backend since `opened_at`.
    pub fn correct_resend_time(
        &self,
        monitor: &SocketMonitor,
        opened_at: Instant,
        resend_time: Instant,
    ) -> Instant {
        let (handshake_at, stall_limit) = (monitor.get_start_time(), self.config.stall_limit);
        self.clock_monitor.correct_resend_time(resend_time, handshake_at, opened_at, stall_limit)
    }

    /// Reports whether a request with `resend_time` can have waited during a stop of this server's clock.
    fn has_clock_stopped(&self, monitor: &SocketMonitor, resend_time: Instant) -> bool {
        self.correct_resend_time(monitor, AFTER_ALL_STOPS, resend_time) < resend_time
    }

    pub fn get_forwarded_clients(&self) -> ForwardedClients {
        self.forwarded_clients.clone()
    }
}

/// The part of a [`WriteGuard`] that its writes in flight share.
pub(in crate::connection) struct AcknowledgementBarrier {
    filter: Arc<AbandonedWriteFilter>,
    order: Arc<VolumeOrder>,
    connection: ConnectionId,
    monitor: SocketMonitor,
    opened_at: Instant,
}

impl AcknowledgementBarrier {
    /// Follows the commit or confirmation of an applied write, which may have revealed a stop of
    /// the clock. An abandoned write may then have replaced this one, so it gets no reply.
    pub fn check_clock_stop(
        &self,
        request: &Request,
        resend_time: Instant,
        is_delayed_by_move: bool,
    ) -> Result<(), VolumeError> {
        // The age of such a write can include a stop that has followed the opening of its link.
        let opened_at = if is_delayed_by_move { AFTER_ALL_STOPS } else { self.opened_at };
        let time = self.filter.correct_resend_time(&self.monitor, opened_at, resend_time);
        if time >= resend_time {
            return Ok(());
        }
        let mut history = self.order.history.lock();
        // Otherwise a write whose evidence lacks the stop could still follow the acknowledgement.
        history.expire_evidence(self.filter.runtime.now());
        if history.has_conflict(self.connection, &get_range(request), time) {
            self.filter.runtime.mark_coverage("acknowledgement_refused_after_clock_stop");
            return Err(WriteRefusal::Superseded.into());
        }
        Ok(())
    }

    /// Waits until an applied write may be acknowledged: the server holds its lease, and no
    /// connection has a backlog from before its resend time, unless the export has ended.
    pub async fn wait_until_acknowledgeable(&self, export: &Export) -> Result<(), VolumeError> {
        let AbandonedWriteFilter { runtime, config, .. } = &*self.filter;
        let (interval, timeout) = (config.get_tick_interval(), config.stall_limit);
        loop {
            export.confirm_reply(Reply::Heartbeat, ()).await?;
            let now = runtime.now();
            let has_backlog =
                self.order.waits.lock().should_delay_acknowledgement(now, interval, timeout);
            if !has_backlog || is_export_ended(export) {
                return Ok(());
            }
            runtime.mark_coverage("acknowledgement_delayed_by_backlog");
            runtime.sleep(interval).await;
        }
    }
}

pub(in crate::connection) struct WriteGuard {
    filter: Arc<AbandonedWriteFilter>,
    order: Arc<VolumeOrder>,
    connection: ConnectionId,
    monitor: SocketMonitor,
    /// Present on a link.
    client: Option<ForwardedClient>,
    /// The volume's writes are acknowledged without a response of the store.
    needs_store_dates: bool,
    /// Set by the first write.
    writer: OnceLock<Arc<WriterState>>,
    epoch: Epoch,
    opened_at: Instant,
    /// A time of the imported history at which the client's connection was still open.
    imported_open_time: Option<Instant>,
    /// Other connections' writes before this time of the history precede this connection.
    start_time: Instant,
    /// The last write of another connection that is known to precede the sending of one of these.
    preceding_write_time: Mutex<Option<Instant>>,
    arrivals: Mutex<WriteArrivals>,
}

struct WriteArrivals {
    last_time: Instant,
    /// The last period without a write that was long enough for a client to abandon one.
    silence: Range<Instant>,
}

impl WriteGuard {
    /// Exempts the connection from conflicts with the writes so far if `is_sole_writer`, which
    /// reports that no other connection has written since this one was opened.
    pub fn skip_earlier_writes_if(&mut self, is_sole_writer: impl FnOnce() -> bool) {
        // In this order, so that the answer covers all writes before `end_time`.
        let end_time = self.order.history.lock().get_end_time();
        if is_sole_writer() {
            self.start_time = end_time;
        }
    }

    /// `time` is the result of [`Self::export_open_time`] on the previous owner, or its forwarder's equivalent.
    pub fn import_open_time(&mut self, time: EpochTime) {
        let time = self.order.history.lock().convert_imported_time(time);
        match &self.client {
            Some(client) => client.record_confirmed_time(time.unwrap_or_default()),
            None => self.imported_open_time = time,
        }
    }

    pub fn export_open_time(&self) -> Option<EpochTime> {
        self.monitor.get_close_detector().probe_close(self.filter.runtime.now());
        Some(EpochTime { epoch: self.epoch, time: self.get_open_time()?.0 })
    }

    /// The history's times before `opened_at` are ages on another clock, and this one may have stopped
    /// since the connection was last open. So an earlier time does not count.
    fn get_open_time(&self) -> Option<Instant> {
        Some(self.monitor.get_open_time()).filter(|&time| time >= self.opened_at)
    }

    fn has_conflict(&self, history: &WriteHistory, range: &Range<u64>, since: Instant) -> bool {
        history.has_conflict(self.connection, range, since.max(self.start_time))
    }

    /// Ignores clock stops, so only a positive result is final.
    fn has_replacement(&self, range: &Range<u64>, resend_time: Instant) -> bool {
        let (history, since) = (self.order.history.lock(), resend_time.max(self.start_time));
        history.has_conflict_sent_after(self.connection, range, since, Some(resend_time))
    }

    fn correct_resend_time(&self, resend_time: Instant) -> Instant {
        self.filter.correct_resend_time(&self.monitor, self.opened_at, resend_time)
    }

    /// Registers the connection's backlog, as its first write does.
    pub fn register_writer(&self) {
        self.get_or_register_writer();
    }

    fn get_or_register_writer(&self) -> &WriterState {
        self.writer.get_or_init(|| {
            let monitor = self.monitor.clone();
            let state = Arc::new(WriterState { monitor, is_blocked: AtomicBool::new(false) });
            self.order.add_writer(self.connection, state.clone());
            state
        })
    }

    /// Admits the modification `request`, decoded as `operation`. It first waits for the end of a
    /// [`RangeHold`] on its range, since the holder may need the memory. Cancel-safe.
    pub async fn admit_write(
        &self,
        export: &Export,
        request: &Request,
        operation: Operation,
        resend_time: Option<Instant>,
    ) -> Result<Reservation, VolumeError> {
        let range = get_range(request);
        if self.order.waits.lock().is_held(&range) {
            self.filter.runtime.mark_coverage("write_delayed_by_confirmation");
            self.register_writer();
            let resend_time = resend_time.unwrap_or_else(|| self.monitor.get_resend_time());
            Box::pin(self.wait_for_holds(&range, resend_time)).await;
        }
        let admission = export.admit_request(operation, request.get_payload_length());
        match request.command {
            Command::Write => self.wait_as_writer(admission).await,
            _ => admission.await,
        }
    }

    /// A write that may no longer wait for the store's date overtakes the holders that wait for it.
    async fn wait_for_holds(&self, range: &Range<u64>, resend_time: Instant) {
        let runtime = &self.filter.runtime;
        let timeout = self.get_date_wait_deadline(resend_time) - runtime.now();
        let release = self.order.waits.wait_until(|waits| !waits.is_held(range));
        if runtime.timeout(timeout, release).await.is_err() {
            self.order.waits.wait_until(|waits| !waits.is_held_without_date_wait(range)).await;
        }
    }

    pub fn create_acknowledgement_barrier(&self) -> AcknowledgementBarrier {
        AcknowledgementBarrier {
            filter: self.filter.clone(),
            order: self.order.clone(),
            connection: self.connection,
            monitor: self.monitor.clone(),
            opened_at: self.opened_at,
        }
    }

    /// Returns `None` if the peer has closed, and is not known to have sent DISC.
    pub async fn apply_write(
        &self,
        export: &Export,
        pending: &PendingRequest,
        mut permit: Option<BufferPermit>,
    ) -> Result<Option<WriteSequence>, VolumeError> {
        let Request { command, offset, length, .. } = pending.request;
        let range = get_range(&pending.request);
        let create_hold = || RangeHold::new(&self.order, self.connection, range.clone());
        let mut hold = None;
        if let Some(time) = self.get_close_deadline(&range) {
            self.filter.runtime.mark_coverage("write_waited_for_close");
            self.wait_as_writer(Box::pin(self.filter.runtime.sleep_until(time))).await;
        }
        loop {
            let data = match (command, permit.take()) {
                (Command::Write, Some(permit)) => WriteData::Bytes(pending.payload.clone(), permit),
                (Command::Write, None) => {
                    let is_fua = pending.request.is_fua();
                    let operation = Operation::Write { offset, kind: WriteKind::Data, is_fua };
                    let admission = export.admit_request(operation, length);
                    self.wait_as_writer(admission).await?.into_write_data(pending.payload.clone())
                }
                _ => WriteData::Zeros(length.into()),
            };
            let confirmed_until = match &self.client {
                Some(client) => Some(match self.check_confirmation(client, &range) {
                    Ok(confirmed_until) => confirmed_until,
                    Err(_) => {
                        Box::pin(self.confirm_write(client, export, pending, &mut hold)).await?
                    }
                }),
                None => None,
            };
            let write = Write { offset, data, gateway_position: None };
            let submit = self.submit_write(export, write, pending, confirmed_until);
            let refusal = match self.wait_as_writer(submit).await {
                Err(VolumeError::WriteRefused(refusal)) => refusal,
                result => return result.map(Some),
            };
            match refusal {
                WriteRefusal::ConnectionClosed => return Ok(None),
                WriteRefusal::Superseded => return Err(self.refuse_write()),
                WriteRefusal::OtherWriter => return Err(refusal.into()),
                WriteRefusal::Unconfirmed | WriteRefusal::EvidenceOutdated => {
                    hold.get_or_insert_with(create_hold);
                }
                WriteRefusal::ClockUnchecked => {
                    let hold = hold.get_or_insert_with(create_hold);
                    hold.set_waiting_for_date(true);
                    self.wait_as_writer(Box::pin(self.wait_for_date(pending.resend_time))).await;
                    hold.set_waiting_for_date(false);
                }
            }
        }
    }

    /// A stalled proxy hides a write's age, but delivers the client's close right after it. So after
    /// a silence, a write that would replace another connection's data waits until the result.
    fn get_close_deadline(&self, range: &Range<u64>) -> Option<Instant> {
        let (now, stall_limit) = (self.filter.runtime.now(), self.filter.config.stall_limit);
        let WriteArrivals { last_time, silence } = &mut *self.arrivals.lock();
        let previous_time = std::mem::replace(last_time, now);
        if now - previous_time >= stall_limit {
            *silence = previous_time..now;
        }
        Some(silence.end + PROXY_CLOSE_DELAY).filter(|&deadline| {
            now < deadline
                && !self.filter.config.skip_overwrite_waits
                && !silence.is_empty()
                && self.has_conflict(&self.order.history.lock(), range, silence.start + stall_limit)
        })
    }

    /// Reports whether an applied write is the first that was sent after all those of other connections.
    fn has_become_sole_writer(&self, resend_time: Instant) -> bool {
        let other_time = self.order.history.lock().get_other_time(self.connection);
        other_time + self.filter.config.stall_limit < self.correct_resend_time(resend_time)
            && self.preceding_write_time.lock().replace(other_time) != Some(other_time)
    }

    /// Returns the history's end time: as `Ok` if no unconfirmed write before it overlaps `range`.
    fn check_confirmation(
        &self,
        client: &ForwardedClient,
        range: &Range<u64>,
    ) -> Result<Instant, Instant> {
        let history = self.order.history.lock();
        match self.has_conflict(&history, range, client.get_confirmed_time()) {
            false => Ok(history.get_end_time()),
            true => Err(history.get_end_time()),
        }
    }

    /// Asks the forwarder until [`Self::check_confirmation`] succeeds, and returns its result.
    async fn confirm_write<'a>(
        &'a self,
        client: &ForwardedClient,
        export: &Export,
        pending: &PendingRequest,
        hold: &mut Option<RangeHold<'a>>,
    ) -> Result<Instant, VolumeError> {
        let Self { filter, order, connection, .. } = self;
        let AbandonedWriteFilter { runtime, config, peers, .. } = &**filter;
        let range = get_range(&pending.request);
        let confirm = async {
            let mut last_confirmation = None;
            loop {
                let history_end = match self.check_confirmation(client, &range) {
                    Ok(confirmed_until) => return Some(confirmed_until),
                    Err(history_end) => history_end,
                };
                if self.has_replacement(&range, pending.resend_time)
                    || self.monitor.get_close_detector().probe_close(runtime.now())
                {
                    return None;
                }
                // Only a forwarder that answers may delay other connections.
                match last_confirmation {
                    None => {}
                    Some(Confirmation::Ended) => return None,
                    Some(Confirmation::Open) => {
                        hold.get_or_insert_with(|| {
                            RangeHold::new(order, *connection, range.clone())
                        });
                    }
                    Some(Confirmation::Unanswered) => {
                        *hold = None;
                        runtime.sleep(config.heartbeat_interval).await;
                    }
                }
                let (confirmation, ()) = futures::join!(
                    client.confirm_connection(runtime, peers, *connection, history_end),
                    filter.clock_probes.refresh_overdue_sample(&client.forwarder),
                );
                last_confirmation = Some(confirmation);
            }
        };
        tokio::select! {
            biased;
            error = export.wait_until_ended() => Err(error),
            result = runtime.timeout(filter.confirmation_timeout, confirm) => {
                result.ok().flatten().ok_or_else(|| self.refuse_write())
            }
        }
    }

    /// Passes `write` to the volume, with new evidence after each wait.
    async fn submit_write(
        &self,
        export: &Export,
        write: Write,
        pending: &PendingRequest,
        confirmed_until: Option<Instant>,
    ) -> Result<WriteSequence, VolumeError> {
        let session = export.get_writable_session();
        let mut write = session.prepare_write(write).await?;
        let mut attempt_count = 1;
        let sequence = loop {
            let evidence = self.collect_evidence(pending, confirmed_until);
            let order_check = OrderCheck { history: &self.order.history, evidence };
            match session.try_apply_write(&mut write, Some(order_check)) {
                Ok(Some(sequence)) => break sequence,
                Ok(None) => session.wait_until_applicable(&mut write).await?,
                Err(VolumeError::WriteRefused(WriteRefusal::EvidenceOutdated))
                    if attempt_count < MAX_UNHELD_ATTEMPT_COUNT =>
                {
                    attempt_count += 1
                }
                Err(error) => return Err(error),
            }
        };
        export.count_write(write.get_payload_length());
        if self.needs_store_dates && self.order.waits.lock().has_several_writers() {
            self.filter.clock_monitor.date_requests.request_prefetch();
        }
        if self.has_become_sole_writer(pending.resend_time) {
            session.mark_as_sole_writer(sequence);
        }
        Ok(sequence)
    }

    fn collect_evidence(
        &self,
        pending: &PendingRequest,
        confirmed_until: Option<Instant>,
    ) -> WriteEvidence<Instant> {
        let (now, range) = (self.filter.runtime.now(), get_range(&pending.request));
        // In this order, so that the correction includes the stops before `checked_at`.
        let checked_at = self.get_clock_check_time(pending.resend_time);
        let has_clock_stopped = self.filter.has_clock_stopped(&self.monitor, pending.resend_time);
        let resend_time = match has_clock_stopped {
            true => self.correct_resend_time(pending.resend_time),
            false => pending.resend_time,
        };
        let detector = self.monitor.get_close_detector();
        let history = self.order.history.lock();
        let end_time = history.get_end_time();
        let is_probe_outdated = self.has_conflict(&history, &range, detector.get_open_time());
        drop(history);
        // The probe follows the read of `end_time`, so an open connection was open after those writes.
        let is_closed = detector.is_closed(now, is_probe_outdated);
        let (status, open_at) = match is_closed {
            false => (ConnectionStatus::Open, end_time),
            true if detector.has_pending_disconnect() => {
                let open_at = self.get_open_time().or(self.imported_open_time);
                (ConnectionStatus::Disconnected, open_at.unwrap_or_default())
            }
            true => (ConnectionStatus::Closed, Instant::default()),
        };
        let skip_earlier_writes = |time: Instant| time.max(self.start_time);
        WriteEvidence {
            writer: self.connection,
            range,
            received_at: now,
            resend_at: skip_earlier_writes(resend_time),
            sent_before: pending.get_sent_before(),
            resend_time: (!has_clock_stopped).then_some(resend_time),
            status,
            open_at: skip_earlier_writes(open_at),
            confirmed_at: confirmed_until.map(skip_earlier_writes),
            clock_checked_at: checked_at.map(skip_earlier_writes),
        }
    }

    /// Returns `None` if a write with `resend_time` must not wait for the store's date. Such waits
    /// would let a backlog reach the stall limit, which closes a healthy connection.
    fn get_clock_check_time(&self, resend_time: Instant) -> Option<Instant> {
        let AbandonedWriteFilter { runtime, clock_monitor, .. } = &*self.filter;
        let can_wait =
            self.needs_store_dates && runtime.now() < self.get_date_wait_deadline(resend_time);
        can_wait.then(|| clock_monitor.date_requests.get_checked_time()).flatten()
    }

    /// The connection's socket is not read during this wait. If that lasted for half the stall limit,
    /// the [`SocketMonitor`] would give the next write this one's age. Its clock lags by two ticks,
    /// so the wait ends two ticks after the deadline for starting it.
    async fn wait_for_date(&self, resend_time: Instant) {
        let AbandonedWriteFilter { runtime, clock_monitor, config, .. } = &*self.filter;
        let end_time = self.get_date_wait_deadline(resend_time) + config.get_tick_interval() * 2;
        runtime.mark_coverage("write_waited_for_date");
        let date = clock_monitor.date_requests.wait_for_date();
        runtime.timeout(end_time - runtime.now(), date).await.ok();
    }

    fn get_date_wait_deadline(&self, resend_time: Instant) -> Instant {
        Instant(resend_time.0.saturating_sub(self.filter.config.stall_limit / 2))
    }

    fn refuse_write(&self) -> VolumeError {
        self.filter.runtime.mark_coverage("abandoned_write_refused");
        WriteRefusal::Superseded.into()
    }

    async fn wait_as_writer<T>(&self, future: impl Future<Output = T>) -> T {
        let is_blocked = &self.get_or_register_writer().is_blocked;
        is_blocked.store(true, Ordering::Relaxed);
        let output = future.await;
        is_blocked.store(false, Ordering::Relaxed);
        output
    }
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        if let Some(state) = self.writer.get() {
            self.order.waits.lock().remove_writer(self.connection, state);
        }
    }
}

/// After a release or a deletion, a connection reads no request until it has sent its replies. A reply
/// that waited for that connection's backlog would keep it from following the volume.
fn is_export_ended(export: &Export) -> bool {
    export.wait_until_ended().now_or_never().is_some()
}

fn get_range(request: &Request) -> Range<u64> {
    request.offset..request.offset + u64::from(request.length)
}
