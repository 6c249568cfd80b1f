//! One client connection's use of a volume.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::try_join;
use snapdisk_format::manifest::{
    ClientConnection, GatewayPosition, HandoverSource, IoLimits, IoTotals, WriteHash,
};
use snapdisk_format::{AttachmentId, ExportToken, Feature, WriteSequence};
use snapdisk_runtime::Instant;

use super::checkpoint::keep_manifest;
use super::state::State;
use super::{DetachKind, Reply, UpdateKind, Volume, VolumeError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SessionKind {
    /// It ends when the volume's token changes. `None` stands for the token at its start.
    Plain { token: Option<ExportToken> },
    /// It ends with the attachment, and when the attachment's next session opens.
    Gateway { attachment: AttachmentId },
    /// An incoming gateway, which only reads. It ends with the attachment `source` or, with
    /// `detached_source`, once another client has followed that one's detach.
    Incoming { source: AttachmentId, detached_source: Option<HandoverSource> },
}

/// The numbers of a gateway's last applied and last durable write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GatewayProgress {
    pub applied: u64,
    pub durable: u64,
    pub applied_hash: Option<WriteHash>,
}

/// Counts as a user of the volume until it is dropped.
pub struct Session {
    pub(super) volume: Volume,
    pub(super) kind: SessionKind,
    pub(super) connection_id: Option<u64>,
    /// Only meaningful for a gateway. See [`State::check_link`].
    link_number: u64,
    /// Changed only while the volume's state is locked.
    is_writer: AtomicBool,
    /// The session is plain, and may acknowledge a write before it is durable.
    is_write_back: bool,
}

impl SessionKind {
    fn is_gateway(self) -> bool {
        matches!(self, Self::Gateway { .. })
    }

    fn is_incoming(self) -> bool {
        matches!(self, Self::Incoming { .. })
    }

    fn check_validity(self, state: &State) -> Result<(), VolumeError> {
        state.check_not_ended()?;
        let current_attachment = state
            .get_manifest()
            .attachment
            .as_ref()
            .map(|attachment| attachment.position.attachment);
        match self {
            Self::Plain { token: Some(token) } if token != state.get_manifest().token => {
                Err(VolumeError::TokenMismatch)
            }
            Self::Gateway { attachment } if current_attachment != Some(attachment) => {
                Err(VolumeError::AttachmentEnded)
            }
            Self::Incoming { detached_source: Some(source), .. }
                if source.is_detached_from(
                    state.get_manifest(),
                    state.get_applied_position().sequence,
                ) =>
            {
                Ok(())
            }
            Self::Incoming { source, .. } if current_attachment != Some(source) => {
                Err(VolumeError::AttachmentEnded)
            }
            _ => Ok(()),
        }
    }
}

impl Volume {
    pub async fn open_session(&self, kind: SessionKind) -> Result<Session, VolumeError> {
        self.open_connection_session(kind, None, matches!(kind, SessionKind::Plain { .. })).await
    }

    /// After a release, `connection` counts as a user of the volume on the next owner too.
    /// Without `is_write_back`, the caller must set FUA on each write of a plain session.
    pub async fn open_connection_session(
        &self,
        kind: SessionKind,
        connection: Option<&ClientConnection>,
        is_write_back: bool,
    ) -> Result<Session, VolumeError> {
        let open = |state: &mut State| {
            kind.check_validity(state)?;
            // Otherwise a delayed write could be applied after a whole attachment.
            let kind = match kind {
                SessionKind::Plain { .. } => {
                    SessionKind::Plain { token: Some(state.get_manifest().token) }
                }
                gateway => gateway,
            };
            state.add_session(kind.is_gateway());
            if kind.is_incoming() {
                state.add_incoming_session();
            }
            if is_write_back {
                state.add_write_back_session();
            }
            let (connection_id, is_writer) = (connection.map(|it| it.id), AtomicBool::new(false));
            let link_number = state.get_link_number();
            let session = Session {
                volume: self.clone(),
                kind,
                connection_id,
                link_number,
                is_writer,
                is_write_back,
            };
            if let Some(connection) = connection {
                state.connections.add_session(connection.clone());
                if connection.has_written || state.connections.has_written(connection.id) {
                    session.count_as_writer(state);
                }
            }
            Ok(session)
        };
        let runtime = &self.0.context.runtime;
        let try_open = |state: &mut State| match state.get_reservation_end(runtime.now()) {
            Some(end) if matches!(kind, SessionKind::Plain { .. }) => Err(end),
            _ => Ok(open(state)),
        };
        let result = loop {
            match self.0.state.update_when(|it| it.check_serving().map(|_| try_open(it))).await {
                Ok(result) => break result,
                Err(reservation_end) => runtime.sleep_until(reservation_end).await,
            }
        };
        if result.is_ok()
            && !kind.is_gateway()
            && is_write_back
            && self.0.state.read(State::may_write_cache_be_disabled)
        {
            self.0.context.runtime.mark_coverage("write_cache_enabled");
            let Ok(()) = self.update_manifest(UpdateKind::Metadata, keep_manifest).await?;
        }
        // A replaced owner does not know the current token, and a gateway must not return to it.
        let result = self.confirm_reply(Reply::ManifestLookup, result).await?;
        tokio::select! {
            biased;
            saved = self.0.acquired_version.clone() => saved.map_err(|_| VolumeError::Fenced)?,
            error = self.wait_until_ended() => return Err(error),
        }
        if result.is_ok() {
            self.start_marking();
        }
        result
    }

    /// Reports whether the gateway's last session has timed out, and its host still answers for it.
    pub fn is_gateway_host_connected(&self) -> bool {
        self.0.state.read(State::is_gateway_host_connected)
    }

    /// Reports whether a connected incoming gateway could take over without the source.
    pub fn is_handover_possible(&self) -> bool {
        self.0.state.read(State::is_handover_possible)
    }

    /// Returns the connections that have a session, or have yet to follow the volume.
    pub fn list_connections(&self) -> Vec<ClientConnection> {
        self.0.state.read(|state| state.connections.list_connections())
    }

    /// Returns the connections that were open at the last release, and have yet to follow the volume.
    pub fn list_absent_connections(&self) -> Vec<ClientConnection> {
        self.0.state.read(|state| state.connections.list_absent_connections())
    }

    /// `is_open` is the answer of the server of connection `id`, or `None` if it gave none.
    pub fn record_connection_report(&self, id: u64, is_open: Option<bool>) {
        self.0.state.update(|state| state.connections.record_report(id, is_open));
    }

    /// Waits until the volume has no attachment, or its gateway's clients see `size_bytes`.
    pub(crate) async fn wait_for_gateway_size(&self, size_bytes: u64) -> Result<(), VolumeError> {
        let get_result =
            |state: &State| match state.get_gateway_size().is_some_and(|it| it < size_bytes) {
                true => state.check_serving().filter(Result::is_err),
                false => Some(Ok(())),
            };
        self.0.state.read_when(get_result).await
    }
}

impl Session {
    pub fn get_volume(&self) -> &Volume {
        &self.volume
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.volume.0.state.read(|state| state.get_manifest().size_bytes)
    }

    pub fn get_limits(&self) -> IoLimits {
        self.volume.0.state.read(|state| state.get_manifest().settings.limits)
    }

    /// Declares that the client's connection ends if this session ends before the epoch does.
    pub fn mark_as_established(&self) {
        if let Some(id) = self.connection_id {
            self.volume.0.state.update(|state| state.connections.stop_expecting(id));
        }
    }

    /// Declares that the client sent the write `sequence` after all earlier writes of other
    /// connections were applied.
    pub fn mark_as_sole_writer(&self, sequence: WriteSequence) {
        let Some(id) = self.connection_id else { return };
        self.volume.0.state.update(|state| {
            let later_write_count = state.get_applied_position().sequence.0 - sequence.0;
            state.connections.mark_as_sole_writer(id, later_write_count);
        });
    }

    /// Reports whether, on this owner and all earlier ones, no other connection has written since
    /// this session's client can have sent its next write.
    pub fn is_sole_writer(&self) -> bool {
        let is_sole_writer = |id| self.volume.0.state.read(|it| it.connections.is_sole_writer(id));
        self.connection_id.is_some_and(is_sole_writer)
    }

    /// Makes all writes that the volume has applied so far durable.
    pub async fn flush(&self) -> Result<(), VolumeError> {
        self.wait_for_commit(self.start_flush().await?.0).await
    }

    /// Starts to commit the applied writes before their flush, if a replica set can do that and no
    /// commit has been requested for them. The result completes once they are durable, or never can be.
    pub fn start_early_commit(&self) -> Option<impl Future<Output = ()> + use<>> {
        self.volume.0.log.get_ownership().has_grants().then_some(())?;
        let sequence = self.volume.0.state.update(|state| {
            let sequence = state.get_last_unflushed_write()?;
            state.start_write_back(sequence);
            Some(sequence)
        })?;
        let volume = self.volume.clone();
        Some(async move {
            volume.0.state.wait_until_durable(sequence).await;
        })
    }

    /// Returns the last applied write, and whether its batch was still open.
    async fn start_flush(&self) -> Result<(WriteSequence, bool), VolumeError> {
        let flush = |state: &mut State| {
            // A release stores the counts before it completes the flushes in flight.
            if !self.kind.is_gateway() || state.accept_gateway_flush() {
                self.volume.record_io(IoTotals { flush_count: 1, ..IoTotals::default() });
            }
            Ok((state.flush_applied_writes(), state.has_open_batch()))
        };
        self.update_when_serving(flush).await
    }

    /// Like [`Session::flush`], and also proves that no other server had acquired the volume before
    /// this call. If a batch is still open, its commit is that proof, as for a FUA write: its record
    /// is sent after this call, and a takeover stops the log's commits before it acquires the volume.
    pub async fn flush_with_proof(&self) -> Result<(), VolumeError> {
        let (sequence, has_open_batch) = self.start_flush().await?;
        if has_open_batch {
            return self.wait_for_commit(sequence).await;
        }
        self.volume.0.context.runtime.mark_coverage("plain_flush_confirmed");
        let proof = async { Ok(self.start_proof(Reply::PlainFlush, ()).confirm().await?) };
        try_join(self.wait_for_commit(sequence), proof).await.map(drop)
    }

    /// Makes the write that returned `sequence`, and all earlier ones, durable.
    pub async fn wait_until_durable(&self, sequence: WriteSequence) -> Result<(), VolumeError> {
        self.volume.0.state.update(|state| state.request_flush(sequence));
        self.wait_for_commit(sequence).await
    }

    async fn wait_for_commit(&self, sequence: WriteSequence) -> Result<(), VolumeError> {
        if !self.volume.0.state.wait_until_durable(sequence).await {
            // A release normally makes every write durable. One that deletes the volume does not,
            // and `Released` would make the caller repeat an applied write.
            return Err(VolumeError::Fenced);
        }
        self.volume.0.flush_count.add(1);
        self.volume.confirm_reply(Reply::Commit, ()).await
    }

    /// Returns zeros unless this is a gateway whose attachment the volume still has.
    pub fn get_gateway_progress(&self) -> GatewayProgress {
        let is_own = |position: &GatewayPosition| {
            self.kind == SessionKind::Gateway { attachment: position.attachment }
        };
        let [applied, durable] = self.volume.0.state.read(|state| {
            [state.get_applied_position(), state.get_durable_position()]
                .map(|position| position.gateway.filter(is_own))
        });
        GatewayProgress {
            applied: applied.map_or(0, |position| position.write_number),
            durable: durable.map_or(0, |position| position.write_number),
            applied_hash: applied.and_then(|position| position.write_hash),
        }
    }

    /// Ends `attachment` cleanly, unless a later link has replaced this session.
    pub async fn detach_gateway(&self, attachment: AttachmentId) -> Result<(), VolumeError> {
        self.volume.detach(DetachKind::Clean { attachment, link_number: self.link_number }).await
    }

    /// Records that the gateway may be running, and paused or cut off from this server. `host_probe`
    /// reports whether its host still keeps the connection open, which one that has rebooted does not.
    pub fn record_gateway_timeout(&self, host_probe: Arc<dyn Fn() -> bool + Send + Sync>) {
        self.update_as_gateway(|state| state.record_gateway_timeout(host_probe));
    }

    /// Records the volume's size that the gateway's clients see.
    pub fn record_gateway_size(&self, size_bytes: u64) {
        self.update_as_gateway(|state| state.record_gateway_size(size_bytes));
    }

    /// Records that the gateway has just sent a message.
    pub fn record_gateway_contact(&self) {
        let now = self.volume.0.context.runtime.now();
        self.update_as_gateway(|state| state.record_gateway_contact(now));
    }

    /// Records the gateway's report that its clients have sent no write for `idle_time`.
    pub fn record_gateway_idle_time(&self, idle_time: Duration) {
        let time = Instant(self.volume.0.context.runtime.now().0.saturating_sub(idle_time));
        self.update_as_gateway(|state| {
            // A replaced link's report can omit writes that the current link replays.
            if self.check_validity(state).is_ok() {
                state.record_reported_gateway_write(time);
            }
        });
    }

    /// Counts the flushes of the gateway's clients, instead of the gateway's own, which merge those.
    pub fn record_client_flush_count(&self, count: u64) {
        if self.volume.0.context.store.is_feature_active(Feature::FlushReports) {
            self.update_as_gateway(|state| {
                if self.check_validity(state).is_ok() {
                    let flush_count = state.replace_reported_flush_count(count);
                    self.volume.record_io(IoTotals { flush_count, ..IoTotals::default() });
                }
            });
        }
    }

    /// Does nothing for an incoming gateway, whose messages say nothing about the attachment.
    fn update_as_gateway(&self, change: impl FnOnce(&mut State)) {
        if self.kind.is_gateway() {
            self.volume.0.state.update(change);
        }
    }

    /// Records that the volume has every write that this gateway has acknowledged.
    pub fn finish_replay(&self) {
        self.volume.0.state.update(|state| {
            if self.kind.is_gateway() && self.check_validity(state).is_ok() {
                state.finish_replay();
                if state.get_unfenced_log().is_some() {
                    self.volume.0.context.runtime.mark_coverage("gateway_left_unfenced_owner");
                }
                // Unlike `Open`, this proves that the gateway has left every earlier owner.
                state.release_inherited_mark();
            }
        });
        self.volume.start_marking();
    }

    /// Returns the error that every further request would get.
    pub async fn wait_until_ended(&self) -> VolumeError {
        self.volume.0.state.read_when(|state| self.check_validity(state).err()).await
    }

    /// Returns the volume's size once it differs from `known_size_bytes`.
    pub async fn wait_for_resize(&self, known_size_bytes: u64) -> u64 {
        self.volume
            .0
            .state
            .read_when(|state| {
                Some(state.get_manifest().size_bytes).filter(|&size| size != known_size_bytes)
            })
            .await
    }

    /// Runs `query` under the volume's lock, once this session may use the volume.
    pub(super) async fn read_when_serving<T>(
        &self,
        query: impl Fn(&State) -> Result<T, VolumeError>,
    ) -> Result<T, VolumeError> {
        let try_read = |state: &State| Some(self.check_access(state)?.and_then(|()| query(state)));
        self.volume.0.state.read_when(try_read).await
    }

    /// Like [`Session::read_when_serving`], for an update.
    pub(super) async fn update_when_serving<T>(
        &self,
        mut change: impl FnMut(&mut State) -> Result<T, VolumeError>,
    ) -> Result<T, VolumeError> {
        let try_update =
            |state: &mut State| Some(self.check_access(state)?.and_then(|()| change(state)));
        self.volume.0.state.update_when(try_update).await
    }

    pub(super) fn check_validity(&self, state: &State) -> Result<(), VolumeError> {
        self.kind.check_validity(state)?;
        if self.kind.is_gateway() { state.check_link(self.link_number) } else { Ok(()) }
    }

    /// Returns `None` while this session's requests have to wait.
    pub(super) fn check_access(&self, state: &State) -> Option<Result<(), VolumeError>> {
        let result = state.check_serving()?.and_then(|()| self.check_validity(state));
        (result.is_err() || !self.must_wait_for_replay(state)).then_some(result)
    }

    /// Until the gateway has replayed, the volume lacks writes that were acknowledged.
    pub(super) fn must_wait_for_replay(&self, state: &State) -> bool {
        state.is_replay_pending() && !self.kind.is_gateway()
    }

    pub(super) fn count_as_writer(&self, state: &mut State) {
        if !self.kind.is_gateway() && !self.is_writer.load(Ordering::Relaxed) {
            self.is_writer.store(true, Ordering::Relaxed);
            state.add_plain_writer();
            self.connection_id.inspect(|&id| state.connections.mark_as_writer(id));
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let now = self.volume.0.context.runtime.now();
        let (is_gateway, is_writer) = (self.kind.is_gateway(), *self.is_writer.get_mut());
        self.volume.0.state.update(|state| {
            state.remove_session(is_gateway, is_writer, now);
            if self.kind.is_incoming() {
                state.remove_incoming_session();
            }
            if self.is_write_back {
                state.remove_write_back_session();
            }
            self.connection_id.inspect(|&id| state.connections.remove_session(id));
        });
    }
}
