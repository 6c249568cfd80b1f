//! The dependence of a manifest's tokens on the cluster generation.

use super::Manifest;
use crate::{ExportToken, Generation};

impl Manifest {
    /// Replaces every token of another generation with one that all servers of `generation` derive alike.
    /// So a copy of the bucket refuses the original's clients before any manifest is rewritten.
    pub(super) fn derive_tokens(&mut self, generation: Generation) {
        if self.generation == generation {
            return;
        }
        let mask = self.generation.0 ^ generation.0;
        self.generation = generation;
        self.token = ExportToken(self.token.0 ^ mask);
        self.gateway_token = Some(self.token);
        self.connections.clear();
        // The volume stays attached, so that only a forced request gives up the gateway's writes.
        if let Some(attachment) = &mut self.attachment {
            attachment.position.attachment.0 ^= mask;
        }
        if let Some(latest) = &mut self.latest_attachment {
            latest.id.0 ^= mask;
        }
    }
}
