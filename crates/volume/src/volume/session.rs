//! One client connection's use of a volume.

use std::sync::atomic::{AtomicBool, Ordering};

use snapdisk_format::manifest::GatewayPosition;
use snapdisk_format::{AttachmentId, ExportToken, WriteSequence};

use super::state::State;
use super::{Volume, VolumeError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SessionKind {
    /// It ends when the volume's token changes. `None` stands for the token at its start.
    Plain {
        token: Option<ExportToken>,
    },
    Gateway {
        attachment: AttachmentId,
    },
}

/// The numbers of a gateway's last applied and last durable write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GatewayProgress {
    pub applied: u64,
    pub durable: u64,
}

/// Counts as a user of the volume until it is dropped.
pub struct Session {
    pub(super) volume: Volume,
    pub(super) kind: SessionKind,
    /// Changed only while the volume's state is locked.
    is_writer: AtomicBool,
}

impl SessionKind {
    fn check_validity(self, state: &State) -> Result<(), VolumeError> {
        state.check_not_ended()?;
        let current_attachment =
            state.manifest.attachment.as_ref().map(|attachment| attachment.position.attachment);
        match self {
            Self::Plain { token: Some(token) } if token != state.manifest.token => {
                Err(VolumeError::TokenMismatch)
            }
            Self::Gateway { attachment } if current_attachment != Some(attachment) => {
                Err(VolumeError::AttachmentEnded)
            }
            _ => Ok(()),
        }
    }
}

impl Volume {
    pub async fn open_session(&self, kind: SessionKind) -> Result<Session, VolumeError> {
        let open = |state: &mut State| {
            kind.check_validity(state)?;
            // Otherwise a delayed write could be applied after a whole attachment.
            let kind = match kind {
                SessionKind::Plain { .. } => {
                    SessionKind::Plain { token: Some(state.manifest.token) }
                }
                gateway => gateway,
            };
            state.users.session_count += 1;
            state.users.gateway_count += usize::from(matches!(kind, SessionKind::Gateway { .. }));
            Ok(Session { volume: self.clone(), kind, is_writer: AtomicBool::new(false) })
        };
        let result =
            self.0.state.wait_for(|state| state.check_serving().map(|_| open(state))).await;
        if matches!(kind, SessionKind::Gateway { .. }) {
            // This stops the timer of the attachment's expiry.
            self.0.state.update(|_| ());
        }
        // A refusal needs the lease too: a fenced server does not know the current token.
        self.0.context.lease.wait_until_held().await?;
        result
    }
}

impl Session {
    pub fn get_volume(&self) -> &Volume {
        &self.volume
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.volume.0.state.lock().manifest.size_bytes
    }

    /// Makes a plain session block an attachment, as its first write does. For a connection that
    /// has written through the volume's previous owner.
    pub fn mark_as_writer(&self) {
        self.count_as_writer(&mut self.volume.0.state.lock());
    }

    /// Must succeed between [`Session::apply_write`] and the write's acknowledgement.
    pub async fn wait_for_lease(&self) -> Result<(), VolumeError> {
        Ok(self.volume.0.context.lease.wait_until_held().await?)
    }

    /// Makes all writes that the volume has applied so far durable.
    pub async fn flush(&self) -> Result<(), VolumeError> {
        let sequence = self.run_when_serving(|state| Ok(state.applied.sequence)).await?;
        self.wait_until_durable(sequence).await
    }

    /// Makes the write that returned `sequence`, and all earlier ones, durable.
    pub async fn wait_until_durable(&self, sequence: WriteSequence) -> Result<(), VolumeError> {
        self.volume.request_flush(sequence);
        let check = |state: &mut State| {
            if state.durable.sequence >= sequence {
                state.flush_count += 1;
                return Some(Ok(()));
            }
            // A release normally makes every write durable. One that deletes the volume does not,
            // and `Released` would make the caller repeat an applied write.
            state.check_not_ended().err().map(|_| Err(VolumeError::Fenced))
        };
        self.volume.wait_for_durability(check).await?;
        self.wait_for_lease().await
    }

    /// Returns zeros unless this is a gateway whose attachment the volume still has.
    pub fn get_gateway_progress(&self) -> GatewayProgress {
        let state = self.volume.0.state.lock();
        let get_number = |position: Option<GatewayPosition>| {
            let own_position = position.filter(|position| {
                self.kind == SessionKind::Gateway { attachment: position.attachment }
            });
            own_position.map_or(0, |position| position.write_number)
        };
        GatewayProgress {
            applied: get_number(state.applied.gateway),
            durable: get_number(state.durable.gateway),
        }
    }

    /// Records that the volume has every write that this gateway has acknowledged.
    pub fn finish_replay(&self) {
        self.volume.0.state.update(|state| {
            if matches!(self.kind, SessionKind::Gateway { .. })
                && self.kind.check_validity(state).is_ok()
            {
                state.is_replay_pending = false;
            }
        });
    }

    /// Returns the error that every further request would get.
    pub async fn wait_until_ended(&self) -> VolumeError {
        self.volume.0.state.wait_for(|state| self.kind.check_validity(state).err()).await
    }

    /// Returns the volume's size once it differs from `known_size_bytes`.
    pub async fn wait_for_resize(&self, known_size_bytes: u64) -> u64 {
        self.volume
            .0
            .state
            .wait_for(|state| {
                Some(state.manifest.size_bytes).filter(|&size| size != known_size_bytes)
            })
            .await
    }

    /// Runs `action` under the volume's lock, once this session may use the volume.
    pub(super) async fn run_when_serving<T>(
        &self,
        mut action: impl FnMut(&mut State) -> Result<T, VolumeError>,
    ) -> Result<T, VolumeError> {
        let check = |state: &mut State| {
            if let Err(error) =
                state.check_serving()?.and_then(|()| self.kind.check_validity(state))
            {
                return Some(Err(error));
            }
            (!self.must_wait_for_replay(state)).then(|| action(state))
        };
        self.volume.0.state.wait_for(check).await
    }

    /// Until the gateway has replayed, the volume lacks writes that were acknowledged.
    pub(super) fn must_wait_for_replay(&self, state: &State) -> bool {
        state.is_replay_pending && matches!(self.kind, SessionKind::Plain { .. })
    }

    pub(super) fn count_as_writer(&self, state: &mut State) {
        if matches!(self.kind, SessionKind::Plain { .. }) && !self.is_writer.load(Ordering::Relaxed)
        {
            self.is_writer.store(true, Ordering::Relaxed);
            state.users.writer_count += 1;
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let now = self.volume.0.context.runtime.now();
        self.volume.0.state.update(|State { users, .. }| {
            users.session_count -= 1;
            users.writer_count -= usize::from(self.is_writer.load(Ordering::Relaxed));
            users.last_session_end = now;
            if matches!(self.kind, SessionKind::Gateway { .. }) {
                users.gateway_count -= 1;
                users.last_gateway_end = now;
            }
        });
    }
}
