//! The replies of a session that the peer set may confirm.

use snapdisk_log::ownership::{Proof, Unconfirmed};

use super::{Reply, Session, SessionKind};

impl Session {
    /// The peer set confirms only the requests of a volume's possible writers. A later owner serves
    /// the gateway without a fence, so a plain or incoming reader of an attached volume needs the store.
    fn select_proof(&self, reply: Reply) -> Proof {
        if !matches!(reply, Reply::Query | Reply::UnflushedWrite | Reply::PlainFlush) {
            return reply.select_proof();
        }
        self.volume.0.state.read(|state| match self.kind {
            _ if !state.is_mark_usable() || self.check_validity(state).is_err() => Proof::Round,
            SessionKind::Gateway { .. } => Proof::GatewayRound,
            SessionKind::Incoming { .. } => Proof::Round,
            SessionKind::Plain { .. } if state.get_manifest().attachment.is_some() => Proof::Round,
            // Another connection may hold a write that its client abandoned during a stop of this
            // server's clock. The date of the store's response reveals that stop before the reply.
            _ if reply == Reply::UnflushedWrite && state.get_session_count() > 1 => Proof::Round,
            SessionKind::Plain { .. } => Proof::PeerRound,
        })
    }

    /// Starts the proof that a `reply` with the content `value` needs.
    pub fn start_proof<T>(&self, reply: Reply, value: T) -> Unconfirmed<'_, T> {
        let ownership = self.volume.0.log.get_ownership();
        ownership.start_proof(self.select_proof(reply), value).accept_release(&self.volume)
    }
}
