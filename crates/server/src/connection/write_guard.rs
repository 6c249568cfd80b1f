//! Applies one connection's writes, except those that its client may have given up on and replaced.
//!
//! [`write_history`](super::write_history) has the rules.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use snapdisk_engine::BufferPermit;
use snapdisk_engine::volume::{Session, VolumeError, Write, WriteData};
use snapdisk_format::WriteSequence;
use snapdisk_nbd::{Command, Request};
use snapdisk_runtime::Instant;

use super::SocketMonitor;
use super::confirmation::{Confirmation, ForwardedClient};
use super::in_flight::PendingRequest;
use super::write_history::{ConnectionId, RangeHold, SharedHistory, WriterState};
use crate::Server;

pub(super) struct WriteGuard {
    server: Server,
    history: SharedHistory,
    connection: ConnectionId,
    monitor: SocketMonitor,
    /// Present on a link.
    client: Option<ForwardedClient>,
    /// Set by the first write.
    writer: OnceLock<Arc<WriterState>>,
}

/// Why a write cannot be applied now.
#[derive(Clone, Copy)]
enum Veto {
    /// It would replace a write that its client may have sent after giving up on it.
    Superseded,
    /// The peer has closed, and is not known to have sent DISC.
    PeerClosed,
    /// Another connection has written to its range since the last confirmation.
    Unconfirmed,
}

impl WriteGuard {
    pub fn new(
        server: Server,
        history: SharedHistory,
        connection: ConnectionId,
        monitor: SocketMonitor,
        client: Option<ForwardedClient>,
    ) -> Self {
        Self { server, history, connection, monitor, client, writer: OnceLock::new() }
    }

    pub fn register_writer(&self) -> &WriterState {
        self.writer.get_or_init(|| {
            let monitor = self.monitor.clone();
            let state = Arc::new(WriterState { monitor, is_blocked: AtomicBool::new(false) });
            self.history.lock().add_writer(self.connection, state.clone());
            state
        })
    }

    /// Waits for the end of a [`RangeHold`] on the request's range. Call it before reserving memory,
    /// which the holder may need. Cancel-safe.
    pub async fn wait_for_range(&self, request: &Request) {
        let range = get_range(request);
        if self.history.lock().is_held(&range) {
            self.server.runtime.mark_coverage("write_delayed_by_confirmation");
            self.register_writer();
            self.history.wait_until(|history| !history.is_held(&range)).await;
        }
    }

    pub async fn reserve_buffer(
        &self,
        session: &Session,
        length: u32,
    ) -> Result<BufferPermit, VolumeError> {
        self.wait_as_writer(session.reserve_buffer(length)).await
    }

    /// Returns `None` if the peer has closed, and is not known to have sent DISC.
    pub async fn apply_write(
        &self,
        session: &Session,
        pending: &PendingRequest,
        mut permit: Option<BufferPermit>,
    ) -> Result<Option<WriteSequence>, VolumeError> {
        let Request { command, offset, length, .. } = pending.request;
        let range = get_range(&pending.request);
        let create_hold = || RangeHold::new(&self.history, self.connection, range.clone());
        let mut hold = None;
        loop {
            let data = match (command, permit.take()) {
                (Command::Write, Some(permit)) => WriteData::Bytes(pending.payload.clone(), permit),
                (Command::Write, None) => {
                    let permit = self.reserve_buffer(session, length).await?;
                    WriteData::Bytes(pending.payload.clone(), permit)
                }
                _ => WriteData::Zeros(length.into()),
            };
            let confirmed_until = match &self.client {
                Some(client) => Some(match self.check_confirmation(client, &range) {
                    Ok(confirmed_until) => confirmed_until,
                    Err(_) => {
                        Box::pin(self.confirm_write(client, session, pending, &mut hold)).await?
                    }
                }),
                None => None,
            };
            let veto = Mutex::new(None);
            let precondition = || {
                let result = self.record_write(&range, pending.resend_time, confirmed_until);
                result.inspect_err(|&cause| *veto.lock() = Some(cause)).is_ok()
            };
            let write = Write { offset, data, gateway_write_number: None };
            let result = self.wait_as_writer(session.apply_write(write, &precondition)).await;
            match veto.into_inner() {
                None => return result.map(Some),
                Some(Veto::PeerClosed) => return Ok(None),
                Some(Veto::Superseded) => return Err(self.refuse_write()),
                Some(Veto::Unconfirmed) => {
                    hold.get_or_insert_with(create_hold);
                }
            }
        }
    }

    /// Returns the history's end time: as `Ok` if no unconfirmed write before it overlaps `range`.
    fn check_confirmation(
        &self,
        client: &ForwardedClient,
        range: &Range<u64>,
    ) -> Result<Instant, Instant> {
        let history = self.history.lock();
        match history.has_conflict(self.connection, range, client.get_confirmed_time()) {
            false => Ok(history.get_end_time()),
            true => Err(history.get_end_time()),
        }
    }

    /// Asks the forwarder until [`Self::check_confirmation`] succeeds, and returns its result.
    async fn confirm_write<'a>(
        &'a self,
        client: &ForwardedClient,
        session: &Session,
        pending: &PendingRequest,
        hold: &mut Option<RangeHold<'a>>,
    ) -> Result<Instant, VolumeError> {
        let Self { server, history, connection, .. } = self;
        let (runtime, config) = (&server.runtime, &server.config);
        let range = get_range(&pending.request);
        let confirm = async {
            let mut last_confirmation = None;
            loop {
                let history_end = match self.check_confirmation(client, &range) {
                    Ok(confirmed_until) => return Some(confirmed_until),
                    Err(history_end) => history_end,
                };
                if history.lock().has_conflict(*connection, &range, pending.resend_time)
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
                            RangeHold::new(history, *connection, range.clone())
                        });
                    }
                    Some(Confirmation::Unanswered) => {
                        *hold = None;
                        runtime.sleep(config.connections.heartbeat_interval).await;
                    }
                }
                last_confirmation =
                    Some(client.confirm_connection(server, *connection, history_end).await);
            }
        };
        tokio::select! {
            biased;
            error = session.wait_until_ended() => Err(error),
            result = runtime.timeout(config.cluster.unreachable_timeout, confirm) => {
                result.ok().flatten().ok_or_else(|| self.refuse_write())
            }
        }
    }

    /// Runs under the volume's lock, just before the write is applied.
    fn record_write(
        &self,
        range: &Range<u64>,
        resend_time: Instant,
        confirmed_until: Option<Instant>,
    ) -> Result<(), Veto> {
        let mut history = self.history.lock();
        let now = self.server.runtime.now();
        let has_conflict = |since| history.has_conflict(self.connection, range, since);
        if has_conflict(resend_time) {
            return Err(Veto::Superseded);
        }
        let detector = self.monitor.get_close_detector();
        if detector.is_closed(now, has_conflict) {
            if !detector.has_pending_disconnect() {
                return Err(Veto::PeerClosed);
            } else if has_conflict(self.monitor.get_open_time()) {
                return Err(Veto::Superseded);
            }
        }
        if confirmed_until.is_some_and(has_conflict) {
            return Err(Veto::Unconfirmed);
        }
        history.record_write(self.connection, range.clone(), now);
        Ok(())
    }

    fn refuse_write(&self) -> VolumeError {
        self.server.runtime.mark_coverage("abandoned_write_refused");
        VolumeError::Abandoned
    }

    async fn wait_as_writer<T>(&self, future: impl Future<Output = T>) -> T {
        let is_blocked = &self.register_writer().is_blocked;
        is_blocked.store(true, Ordering::Relaxed);
        let output = future.await;
        is_blocked.store(false, Ordering::Relaxed);
        output
    }
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        self.history.lock().remove_writer(self.connection);
    }
}

fn get_range(request: &Request) -> Range<u64> {
    request.offset..request.offset + u64::from(request.length)
}
